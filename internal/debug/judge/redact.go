package judge

import (
	"crypto/sha256"
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// What is known of a key may outlive its records, but its name must not. It then goes by its veil, a digest of the name.
const veilMark = "\xfe" // which begins no valid UTF-8

// Veil returns a key's veil. A veil, and a key that no user chose, are their own.
func Veil(key string) string {
	if IsVeil(key) || key == history.WholeKey || key == ownKey || key == stateKey {
		return key
	}
	digest := sha256.Sum256([]byte(key))
	return veilMark + string(digest[:16])
}

// IsVeil reports whether a key stands for one whose name has expired.
func IsVeil(key string) bool { return strings.HasPrefix(key, veilMark) }

// Age is what retention has left of the records behind one mention of a key.
type Age uint8

// The ages.
const (
	Retained  Age = iota // a retained record names the key
	Lingering            // they have expired, but later records may still bear on the key
	Past                 // they have expired, and so have those by which it healed
)

// Redactor goes through all the keys and values in a stored state, and changes it in place.
type Redactor struct {
	Expired func(history.Place) bool
	Rename  func(key string, age Age) string // to rename twice must be to rename once
	Dropped func()                           // is told when values go
}

// AgeAt returns the age of a key that some record gave, or that none did.
func (r Redactor) AgeAt(at history.Place) Age {
	if at.Replica == "" || r.Expired(at) {
		return Lingering
	}
	return Retained
}

// Incident renames an incident's keys, and drops the values of its expired splits, which can't be named any more.
func (r Redactor) Incident(incident *Incident) {
	ifExpired, damageAge := Lingering, Retained
	if incident.Healed() && r.Expired(incident.Sides[0]) && r.Expired(incident.Sides[1]) {
		ifExpired = Past
	}
	for _, split := range incident.Splits {
		age := Retained
		if r.Expired(split.Shown()) {
			age, damageAge = ifExpired, ifExpired
		}
		if age != Retained && split.From != nil {
			split.From = nil
			r.Dropped()
		}
		split.Keys = r.keys(split.Keys, age)
		for side, keys := range split.Unlisted {
			split.Unlisted[side] = r.keys(keys, age)
		}
	}
	incident.Damage = r.keys(incident.Damage, damageAge)
	slices.Sort(incident.Damage)
}

// keys returns a new slice, since splits and incidents share theirs.
func (r Redactor) keys(keys []string, age Age) []string {
	keys = slices.Clone(keys)
	for i, key := range keys {
		keys[i] = r.Rename(key, age)
	}
	return keys
}

// Uses renames the keys of the step at some place.
func (r Redactor) Uses(uses []Use, at history.Place) {
	for i := range uses {
		if key := r.Rename(uses[i].Key, r.AgeAt(at)); key != uses[i].Key {
			uses[i].Key, uses[i].Name = key, [2]uint64{}
		}
	}
	slices.SortStableFunc(uses, func(x, y Use) int { return strings.Compare(x.Key, y.Key) })
}
