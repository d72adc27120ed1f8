package verdict

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/pass"
)

const (
	// relistAfter is how stale the listing of a live room may get.
	relistAfter = 10 * time.Second
	// listedSplits is the most that are listed of one room: its earliest, and its newest.
	listedSplits = 64
)

// Listing is what the sweeper has to say of a room.
type Listing struct {
	Splits       []*Culprit `json:",omitempty"` // the first split of each of the room's incidents, the earliest first
	Lagging      []Behind   `json:",omitempty"` // as in Report.Behind
	WrongReducer bool       `json:",omitempty"` // the reducer doesn't reproduce what the replicas agree on, so Splits rests on the records alone
}

// listed is a listing, and what it was made from.
type listed struct {
	Listing
	Stir uint64 // as pass.State.Stir gave it
	Read int64  // records

	at           time.Time
	took         time.Duration
	oldest       []history.Place // the steps that had waited longest at the last visit
	owed         bool
	savedPending int
	named        map[identity]*Culprit
}

func readListed(stored []byte) (l listed) {
	if json.Unmarshal(stored, &l) != nil {
		return listed{}
	}
	return l
}

// list ends a copy of the pass, if that may show something new. It reports whether it did.
func (r *sweptRoom) list(grew, behind bool) (changed bool, err error) {
	l := &r.listed
	stir, suspense := r.Stir()
	if r.book.Head != nil {
		stir += uint64(len(r.book.Head.Pages)) << 48
	}
	oldest := r.Oldest()
	stuck := !grew || slices.ContainsFunc(oldest, func(at history.Place) bool { return slices.Contains(l.oldest, at) })
	stranger := r.Failed >= trialFailures && 2*r.Failed > r.Tried
	unsettled := suspense && stuck || len(l.Lagging) > 0 || slices.ContainsFunc(l.Splits, func(c *Culprit) bool { return !c.Healed })
	l.oldest, l.owed = oldest, stir != l.Stir || stranger && !l.WrongReducer || unsettled && r.Read() != l.Read || suspense && grew
	switch since := time.Since(l.at); {
	case stir == l.Stir && (!stranger || l.WrongReducer) && (!unsettled || r.Read() == l.Read):
		return false, nil
	case behind && (stir == l.Stir || len(l.Splits) > 0):
		return false, nil
	case grew && (since < 10*l.took || since < relistAfter && stir == l.Stir):
		return false, nil
	}
	began, before := time.Now(), l.Listing
	if err := r.listAgain(stranger, behind); errors.Is(err, pass.ErrWrongGuess) {
		r.logs, r.dirty, l.owed = nil, true, true
		return false, nil // the next visit's pass goes back, with the hint
	} else if err != nil {
		return false, err
	}
	l.Stir, l.Read, l.at, l.took, l.owed = stir, r.Read(), time.Now(), time.Since(began), false
	if behind {
		l.Stir++ // so that it is listed again
	}
	r.book.Listing, err = json.Marshal(l)
	return !reflect.DeepEqual(before, l.Listing), err
}

func (r *sweptRoom) listAgain(stranger, behind bool) error {
	if _, err := r.forest(); err != nil {
		return err
	}
	ending := &pass.Pass{State: r.Clone(), Options: pass.Options{
		Judge: &judge.Judge{Origins: r.origins, Replayer: r.replayer, Forest: r.forest}, Hints: r.Hints, Replayer: r.replayer, Pace: r.Pass.Pace,
	}}
	// The logs may have grown since, and the lineages end where the lanes do.
	for _, at := range ending.Lanes() {
		for _, e := range r.extent.ends {
			if r.extent.At(at) == e.life {
				e.pos, e.life.Stop = at.Pos, at.Pos
			}
		}
	}
	if behind { // what waits would pass for skipped
		ending.Abandon()
	}
	cuts, err := ending.Finish()
	if err != nil {
		return err
	}
	f, err := r.gather(r.book.Head, ending.Tally, cuts)
	if err != nil {
		return err
	}
	if changed, err := f.doubtLinks(); changed || err != nil {
		return cmp.Or(err, pass.ErrWrongGuess)
	}
	current, _, err := f.sortOut()
	if err == nil {
		err = r.listSplits(f, current, stranger)
	}
	if err == nil && !behind {
		r.listed.Lagging, err = f.lagging()
	}
	return err
}

// listSplits leaves out what only a wrong reducer shows before it chooses, since that would crowd out the real splits.
func (r *sweptRoom) listSplits(f *findings, current []*finding, stranger bool) error {
	l, firsts := &r.listed, map[*finding]bool{}
	current = slices.DeleteFunc(current, func(found *finding) bool {
		needsReducer := !found.SameInputs && (found.Kind == judge.Misapplied || found.Kind == judge.Order || !found.Witnessed)
		return found.Kind == judge.Unexplained || stranger && needsReducer
	})
	named := map[*finding]bool{}
	for _, found := range current {
		named[found] = true
	}
	for _, incident := range f.incidents {
		if i := slices.IndexFunc(incident.Splits, func(s *judge.Split) bool { return named[f.bySplit[s]] }); i >= 0 {
			firsts[f.bySplit[incident.Splits[i]]] = true
		}
	}
	earliest, err := f.earliest(current)
	if err != nil {
		return err
	}
	delete(firsts, earliest)
	events := func(found *finding) uint64 {
		life := r.extent.At(found.Shown())
		return life.Size + uint64(found.Shown().Pos-life.Base)
	}
	chosen := slices.SortedFunc(maps.Keys(firsts), func(x, y *finding) int { return cmp.Or(cmp.Compare(events(x), events(y)), x.Compare(y.Split)) })
	if chosen = chosen[max(len(chosen)-listedSplits+1, 0):]; earliest != nil {
		chosen = slices.Insert(chosen, 0, earliest)
	}
	known := l.named
	l.Listing, l.named = Listing{WrongReducer: stranger}, map[identity]*Culprit{}
	for _, found := range chosen {
		c := known[identify(found.Split)]
		if c == nil || stranger {
			if c, err = f.describeBriefly(found, stranger); !stranger && errors.As(err, new(*refusal)) {
				return r.listSplits(f, current, true)
			} else if err != nil {
				return err
			}
		}
		if c != nil {
			again := *c
			again.Healed = f.healed(found)
			l.Splits, l.named[identify(found.Split)] = append(l.Splits, &again), c
		}
	}
	return nil
}

// describeBriefly returns nil for a split that can't be proved.
func (f *findings) describeBriefly(found *finding, stranger bool) (*Culprit, error) {
	describe := f.name
	if stranger {
		describe = f.dispute
	}
	c, err := describe(found)
	if errors.Is(err, errUnproved) {
		return nil, nil // the marks are an earlier reducer's
	} else if err != nil {
		return nil, err
	}
	// Every query reads the book, so it must stay small.
	c.Evidence, c.Proof = Evidence{Pair: c.Evidence.Pair, Builds: c.Evidence.Builds, Shape: c.Evidence.shape()}, nil
	for i := range c.Outcomes {
		c.Outcomes[i].After = nil
	}
	// Its text may lie in the blocks that it was read from.
	text, err := json.Marshal(c)
	if c = new(Culprit); err != nil {
		return nil, err
	}
	return c, json.Unmarshal(text, c)
}
