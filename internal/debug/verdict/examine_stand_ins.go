package verdict

import (
	"runtime"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
)

// replayStandIns passes again over the stretches that a reducer of another name has cleared in place of the records' own build.
// If this one doesn't give a record that the other did, the query trusts no mark from there on.
func (in *inquiry) replayStandIns() error {
	stretches := in.book.StandInsFor(in.Reducer)
	if len(stretches) == 0 {
		return nil
	}
	newest, err := in.newestState()
	if newest == nil {
		return err
	}
	wasCleared := in.book.Cleared(newest)
	for _, stretch := range stretches {
		doubted, err := in.replayStretch(stretch, wasCleared)
		if err != nil {
			return err
		}
		for _, at := range doubted {
			cut, err := in.extent.CutAt(at.Replica, at.Pos)
			if err != nil {
				return err
			}
			in.trust = min(in.trust, cut.Size())
		}
		if len(doubted) > 0 {
			in.book.SuspectAll()
		}
	}
	in.book.StandIns = nil
	in.report.NoteAside("some of the sweeper's work was replayed, since its reducer has another name than this one and than the records' build")
	return nil
}

// reproduces reports whether the reducer is seen to give a record, or has nothing to say of it.
func (in *inquiry) reproduces(at history.Place) bool {
	e, err := in.extent.Entry(at)
	if err != nil || e.Kind != history.Event {
		return err == nil
	}
	verdict, err := in.replayer.Verify(e)
	return err == nil && verdict == replay.Right
}

// replayStretch stops at the first cleared record that the reducer doesn't give. It returns that, and the oldest that it has yet to judge.
func (in *inquiry) replayStretch(stretch marks.StandIn, wasCleared func(history.Place) bool) (doubted []history.Place, err error) {
	x := in.extent
	options := in.passOptions(in.book.Hints(in.origins), func() (*lineage.Forest, error) { return x.Forest, nil })
	options.Limit, options.Patience, options.Collators = x.Until, options.Pace, x.Collators(runtime.GOMAXPROCS(0))
	options.Evidence = &pass.Evidence{Reducer: in.Reducer, Exam: new(replay.Exam), Suspect: func(at history.Place) {
		if wasCleared(at) && !in.reproduces(at) { // a split's stretch may take in other records than the sweeper's did
			doubted = append(doubted, at)
		}
	}}
	p := pass.New(nil, options)
	defer p.Close()
	defer func(trust uint64) { in.trust = trust }(in.trust)
	in.trust = min(in.trust, stretch.From)
	_, err = in.resume(p, in.lastSnapshot(), func(*marks.Snapshot) (err error) {
		more := true
		for doubted = nil; more && err == nil && len(doubted) == 0 && p.Reach() <= stretch.To+in.book.Stride; {
			more, err = p.Round(0)
		}
		if !more && err == nil {
			_, err = p.Finish()
		} else if len(doubted) > 0 {
			doubted = append(doubted, p.Oldest()...)
		}
		return err
	})
	return doubted, err
}
