package lookup

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
)

// A live log has records past its index. To know all the drifts that those show takes the last value of every key,
// which may be millions. So there are also ledgers that are sure of only the keys that a question needs.

// mostLookups is how many keys are worth reading one by one.
const mostLookups = 512

// Ledger returns one that has all the drifts of the log's retained records through a position, or nil if the index can't tell.
func (r *Reader) Ledger(through history.Pos) *Ledger {
	ledger, _ := r.ledgers.Get(through, func() (*Ledger, error) { // which doesn't fail
		return r.settled(through, func(g *Ledger, tail *segment) error {
			if err := r.loadLists(); err != nil {
				return err
			}
			g.settle(tail, tail.uses, g.find)
			return nil
		}), nil
	})
	return ledger
}

// LedgerOf is Ledger, but past the index it may lack the drifts that events show in other keys than some.
func (r *Reader) LedgerOf(keys []string, through history.Pos) *Ledger {
	return r.ledgerOf(texts(keys), through)
}

func (r *Reader) ledgerOf(keys []Term, through history.Pos) *Ledger {
	if len(keys) > mostLookups {
		return r.Ledger(through)
	}
	keys = slices.Sorted(slices.Values(keys))
	return r.settled(through, func(g *Ledger, tail *segment) error {
		var uses []use
		var used []Term
		for _, u := range tail.uses {
			if _, wanted := slices.BinarySearch(keys, u.key); wanted {
				uses, used = append(uses, u), append(used, u.key)
			}
		}
		last, err := r.lastValues(used)
		g.settle(tail, uses, func(key Term) (value, bool) { return last[key], last[key].pos != 0 })
		return err
	})
}

// LedgersBeside is LedgerOf for two logs. To some keys it adds those that their records past the indexes don't leave alike.
func LedgersBeside(readers [2]*Reader, keys []string, through [2]history.Pos) (ledgers [2]*Ledger) {
	var tails [2]*segment
	for side, r := range readers {
		if !r.knowsItsDrifts() {
			return ledgers
		}
		tail, err := r.tail(through[side])
		if err != nil { // a scan meets it again
			return ledgers
		}
		tails[side] = tail
	}
	var reading sync.WaitGroup
	for side, r := range readers {
		unlike := texts(keys)
		for _, u := range tails[side].uses {
			ours, theirs := tails[side].lastValue(u.key), tails[1-side].lastValue(u.key)
			if ours.pos == 0 || theirs.pos == 0 || ours.hash != theirs.hash {
				unlike = append(unlike, u.key)
			}
		}
		reading.Go(func() { ledgers[side] = r.ledgerOf(unlike, through[side]) })
	}
	reading.Wait()
	return ledgers
}

func (r *Reader) knowsItsDrifts() bool {
	return r.index.Through > r.log.Expired && r.index.Ledger.Unsure <= r.log.Expired && len(r.log.Missing) == 0
}

// settled returns a copy of the index's ledger, to which settle has added the records since, if there are any.
func (r *Reader) settled(through history.Pos, settle func(*Ledger, *segment) error) *Ledger {
	if !r.knowsItsDrifts() {
		return nil
	}
	ledger := r.index.Ledger
	ledger.expire(r.log.Expired)
	if through <= r.index.Through {
		return &ledger
	}
	tail, err := r.tail(through)
	if err != nil || settle(&ledger, tail) != nil || ledger.Unsure > r.log.Expired { // a scan meets any error that matters again
		return nil
	}
	return &ledger
}

// tail reads the records past the index, through a position.
func (r *Reader) tail(through history.Pos) (*segment, error) {
	return r.tails.Get(through, func() (*segment, error) {
		if through <= r.index.Through {
			return new(segment), nil
		}
		tail, err := newSegment(r.log, r.index.Through+1, through, fingerprintBits(r.index.Segment))
		if err != nil {
			return nil, err
		}
		return tail, tail.readCached()
	})
}
