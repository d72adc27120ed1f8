package agree

import (
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
)

// A log with no opening restore shows its stored state only in its first hash. That is no change, unless another log shows another.

// showsOnlyAStoredState reports whether a hash is the first of such a log, in a room that had a state,
// gives no key otherwise than a record had left it, and fits the hashes of some other lineages.
func (a *Agreement) showsOnlyAStoredState(at history.Place, checked *history.Cut, others []*facts.End) (bool, error) {
	if a.Unstarted(at) == nil {
		return false, nil
	} else if had, err := a.gate.RoomHadAState(); !had || err != nil {
		return false, err
	} else if first, err := a.isFirstHashWithNoDrift(at); !first || err != nil {
		return false, err
	}
	own, err := a.ledgerThrough(at)
	if err != nil {
		return false, err
	}
	for _, other := range others {
		if facts.Unwritten(other.Place()) {
			continue
		}
		peer, err := a.ledgerThrough(other.Place())
		if err != nil || own.hashed && peer.hashed && own.untouched(peer, checked) != peer.untouched(own, other.Cut) {
			return false, err
		}
	}
	return true, nil
}

func (a *Agreement) isFirstHashWithNoDrift(at history.Place) (bool, error) {
	state, drifted := lineage.State{Values: map[string]uint64{}}, false
	for e, err := range a.Extent.Between(history.Place{}, at) {
		if err != nil {
			return false, err
		}
		if state.Take(e, func(string, uint64, uint64) { drifted = true }); e.Kind != history.Event {
			return !drifted && e.Log.Replica == at.Replica && e.Pos == at.Pos, nil
		}
	}
	return false, nil
}

// A ledger has a lineage's state hash, and the terms in it of the keys that its events touched.
type ledger struct {
	hash   history.StateHash
	hashed bool // a record has stated it, by keys
	keys   map[string]*keyTerms
}

type keyTerms struct {
	last  uint64
	found []foundTerm
}

type foundTerm struct {
	by   history.Dot
	term uint64
}

func (a *Agreement) ledgerThrough(at history.Place) (*ledger, error) {
	if l := a.ledgers[at]; l != nil {
		return l, nil
	}
	l := &ledger{keys: map[string]*keyTerms{}}
	for e, err := range a.Extent.Between(history.Place{}, at) {
		if err != nil {
			return nil, err
		} else if e.Whole() {
			l.hashed = false
			break
		}
		if l.hash = l.hash.After(e.Record); e.Kind != history.Event {
			l.hashed = true
			continue
		}
		for _, c := range e.Changes {
			k := l.keys[c.Key]
			if k == nil {
				k = new(keyTerms)
				l.keys[strings.Clone(c.Key)] = k
			}
			k.last, k.found = lineage.Hash(c.Key, c.After), append(k.found, foundTerm{e.Dot, lineage.Hash(c.Key, c.Before)})
		}
	}
	if a.ledgers == nil {
		a.ledgers = map[history.Place]*ledger{}
	}
	a.ledgers[at] = l
	return l, nil
}

// untouched returns the hash of the keys that neither lineage's events touched, given this one's cut.
// A key that only the other's touched is taken to be as the first event outside that cut found it.
func (l *ledger) untouched(other *ledger, cut *history.Cut) uint64 {
	rest, held := l.hash.Lo, cut.Filled()
	for _, k := range l.keys {
		rest -= k.last
	}
	for key, k := range other.keys {
		if l.keys[key] == nil {
			rest -= k.at(held)
		}
	}
	return rest
}

func (k *keyTerms) at(cut *history.Cut) uint64 {
	for _, f := range k.found {
		if !cut.Has(f.by) {
			return f.term
		}
	}
	return k.last
}
