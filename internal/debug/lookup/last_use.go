package lookup

import (
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// fewKeys is how many are sought in all the lists at once. Each takes a part of each list, which more would mostly not need.
const fewKeys = 2

// lastValues returns what the lists have of some keys. It reads only their parts.
func (r *Reader) lastValues(keys []Term) (map[Term]value, error) {
	last, keys := map[Term]value{}, slices.Clone(keys)
	if len(keys) <= fewKeys {
		r.fetchParts(keys)
	}
	for _, list := range slices.Backward(r.index.Ledger.Lists) {
		if list.Len == 0 {
			continue
		}
		parts := make([]values, len(keys))
		var reading errgroup.Group
		reading.SetLimit(readsAtOnce)
		for i, key := range keys {
			reading.Go(func() (err error) {
				parts[i], err = r.partWith(list, key)
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return nil, err
		}
		for i, key := range keys {
			if v, found := parts[i].find(key); found {
				last[key] = v
			}
		}
		keys = slices.DeleteFunc(keys, func(key Term) bool { return last[key].pos != 0 })
	}
	return last, nil
}

func (r *Reader) partWith(list *List, key Term) (values, error) {
	ref := list.ref(list.partOf(key))
	return r.parts.Get(ref, func() (values, error) { return get(r.shelf, ref, decodeValues) })
}

func (r *Reader) fetchParts(keys []Term) {
	var reading sync.WaitGroup
	for _, list := range r.index.Ledger.Lists {
		for i := 0; i < len(keys) && list.Len > 0; i++ {
			reading.Go(func() { _, _ = r.partWith(list, keys[i]) }) // whoever needs it is told
		}
	}
	reading.Wait()
}

// LastBearingOn returns the last part of a range that may say what one of some keys holds. It is zero if none does.
func (r *Reader) LastBearingOn(keys []string, from, to history.Pos) (history.Interval, error) {
	x := r.index
	if to > x.Through {
		return history.Interval{From: max(from, x.Through+1), To: to}, nil
	}
	last, unplaced := r.placeLastUses(keys, from, to)
	// A search reads a row of each run in its range, so it takes in more of them only as it must.
	for floor, span := max(from, last), fanOut*x.Segment; to >= floor; span *= 4 {
		first := to + 1 - min(span, to+1-floor)
		if part, err := r.lastInRuns(unplaced, first, to); part.To != 0 || err != nil {
			return part, err
		}
		to = first - 1
	}
	return history.Interval{From: last, To: last}, nil
}

// placeLastUses returns the last record in a range that the lists give for one of some keys, and the keys of which they can't tell.
func (r *Reader) placeLastUses(keys []string, from, to history.Pos) (last history.Pos, unplaced []string) {
	lists := r.index.Ledger.Lists
	found, err := r.lastValues(texts(keys))
	if err != nil || len(lists) == 0 { // the runs say the same, more slowly
		return 0, keys
	}
	for _, key := range keys {
		switch pos := found[Text(key)].pos; {
		case pos > to, pos == 0 && lists[0].From > from:
			unplaced = append(unplaced, key)
		case pos >= from:
			r.log.Expect(pos, pos)
			last = max(last, pos)
		}
	}
	return last, unplaced
}

func (r *Reader) lastInRuns(keys []string, from, to history.Pos) (history.Interval, error) {
	segment := r.index.Segment
	unusual := r.Narrow(Query{From: from, To: to, everyKey: true})
	for _, part := range slices.Backward(r.Narrow(Query{Terms: texts(keys), From: from, To: to, everyKey: true})) {
		for last := part.To; last >= part.From; {
			first := max(part.From, (last-1)/segment*segment+1)
			if unusual.Has(first) {
				return history.Interval{From: first, To: last}, nil
			}
			blocks, err := r.log.Naming(keys, first, last)
			if err != nil {
				return history.Interval{}, err
			} else if n := len(blocks); n > 0 {
				return history.Interval{From: blocks[n-1].From, To: blocks[n-1].To}, nil
			}
			last = first - 1
		}
	}
	return history.Interval{}, nil
}

// Spares reports whether no record of a range bears on a key.
func (r *Reader) Spares(key string, from, to history.Pos) bool {
	if to > r.index.Through {
		tail, err := r.tail(r.log.End)
		if err != nil || tail.traits&^hasTexts != 0 || tail.lastValue(Text(key)).pos >= from {
			return false
		}
	}
	part, err := r.LastBearingOn([]string{key}, from, min(to, r.index.Through))
	return err == nil && part.To == 0
}

func texts(keys []string) []Term {
	terms := make([]Term, len(keys))
	for i, key := range keys {
		terms[i] = Text(key)
	}
	return terms
}
