package compare

import (
	"sync"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/format/canon"
)

// Luck passes only a kind of event that is rare, and so one that an even sample misses. A reducer tells kinds apart by a
// payload's fields and by short words in them, such as "op":"merge". So the first event with each of those is sampled too.

const (
	// mostAlternatives bounds the fields of one object, and the words of one field. So ids and names use up only their own share.
	mostAlternatives = 64
	mostTraits       = 1024
	longestWord      = 48
	deepestField     = 3
)

// kinds has the traits of the payloads that a query has met: each a field, or a word in one. It is safe for concurrent use.
type kinds struct {
	// met has the marks of those, and of the places that take no more. It spares nearly all events the lock.
	met soundSet

	mu           sync.Mutex
	traits       map[uint64]bool
	alternatives map[uint64]int // by place
}

func newKinds() *kinds {
	return &kinds{met: newSoundSet(16 * mostTraits), traits: map[uint64]bool{}, alternatives: map[uint64]int{}}
}

// isNew reports whether a payload has a trait that none before it had.
func (k *kinds) isNew(payload []byte) bool { return k.walk(payload, 1, 0) }

func (k *kinds) walk(value []byte, place uint64, depth int) (isNew bool) {
	switch {
	case depth > deepestField:
	case canon.IsObject(value):
		for name, member := range canon.Members(value) {
			field := xxh3.HashSeed(name, place+1)
			isKnown, isFirst := k.note(field, place)
			isNew = isKnown && k.walk(member, field, depth+1) || isFirst || isNew
		}
	case canon.IsArray(value):
		for element := range canon.Elements(value) {
			isNew = k.walk(element, place, depth+1) || isNew
		}
	case !canon.IsNumber(value) && len(value) <= longestWord:
		_, isNew = k.note(xxh3.HashSeed(value, place), place)
	}
	return isNew
}

// note takes in a trait, if its place has room for it.
func (k *kinds) note(trait, place uint64) (isKnown, isFirst bool) {
	full := ^place
	if isKnown = k.met.has(trait); isKnown || k.met.has(full) {
		return isKnown, false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if isFirst = !k.traits[trait]; isFirst {
		if k.alternatives[place] == mostAlternatives || len(k.traits) == mostTraits {
			k.met.add(full)
			return false, false
		}
		k.traits[trait] = true
		k.alternatives[place]++
	}
	k.met.add(trait)
	return true, isFirst
}
