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
	// mostTraits bounds those at one depth. So a table of ids doesn't crowd out the word beside it.
	mostTraits   = 1024
	longestWord  = 48
	deepestField = 3
	// firstElements of an array are places of their own, as in ["merge","id7"]. The others share one.
	firstElements = 3
)

// kinds has the traits of the payloads that a query has met: each a field, or a word in one. It is safe for concurrent use.
type kinds struct {
	// met has the marks of those, and of the places that take no more. It spares nearly all events the lock.
	met soundSet

	mu           sync.Mutex
	traits       map[uint64]bool
	alternatives map[uint64]int // by place
	atDepth      [deepestField + 1]int
}

func newKinds() *kinds {
	return &kinds{met: newSoundSet(16 * deepestField * mostTraits), traits: map[uint64]bool{}, alternatives: map[uint64]int{}}
}

// isNew reports whether a payload has a trait that none before it had.
func (k *kinds) isNew(payload []byte) bool { return k.walk(payload, 1, 0) }

func (k *kinds) walk(value []byte, place uint64, depth int) (isNew bool) {
	switch {
	case depth > deepestField:
	case canon.IsObject(value):
		for name, member := range canon.Members(value) {
			field := xxh3.HashSeed(name, place+1)
			isKnown, isFirst := k.note(field, place, depth)
			isNew = isKnown && k.walk(member, field, depth+1) || isFirst || isNew
		}
	case canon.IsArray(value):
		nth := 0
		for element := range canon.Elements(value) {
			isNew = k.walk(element, xxh3.HashSeed([]byte{byte(min(nth, firstElements))}, place), depth+1) || isNew
			nth++
		}
	case !canon.IsNumber(value) && len(value) <= longestWord:
		_, isNew = k.note(xxh3.HashSeed(value, place), place, depth)
	}
	return isNew
}

// note takes in a trait, if its place has room for it.
func (k *kinds) note(trait, place uint64, depth int) (isKnown, isFirst bool) {
	full := ^place
	if isKnown = k.met.has(trait); isKnown || k.met.has(full) {
		return isKnown, false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if isFirst = !k.traits[trait]; isFirst {
		if k.alternatives[place] == mostAlternatives || k.atDepth[depth] == mostTraits {
			k.met.add(full)
			return false, false
		}
		k.traits[trait] = true
		k.alternatives[place]++
		k.atDepth[depth]++
	}
	k.met.add(trait)
	return true, isFirst
}
