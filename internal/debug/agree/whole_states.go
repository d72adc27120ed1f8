package agree

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// requireWholeStatesCompared refuses to agree on a whole state that starts blind, and was never held against another's.
// Its hashes say nothing but at the very same events, and to construct those takes a snapshot.
func (a *Agreement) requireWholeStatesCompared() error {
	if err := cmp.Or(a.refuseHashlessMerges(), a.requireExplainedSnapshots(), a.requireIdleStatesEqual()); err != nil {
		return err
	}
	sweptWhatIsGone := a.swept && !a.Extent.Intact()
	someCutIsUnknown := slices.ContainsFunc(a.InUse, func(e *facts.End) bool { return e.Life.Root().Attached })
	if sweptWhatIsGone || someCutIsUnknown {
		return nil
	}
	var met map[*lineage.Life]bool
	for _, e := range a.InUse {
		if e.Lost == nil {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(a.InUse), func(other *facts.End) bool { return other.Life.Log == e.Life.Log })
		whole, err := e.Life.Whole()
		if whole && len(others) > 0 && met == nil {
			met, err = rootsThatMeet(a.Extent)
		}
		if err != nil {
			return err
		}
		compared := !whole || len(others) == 0 || met[e.Life.Root()]
		for i := 0; i < len(others) && !compared; i++ {
			p, err := a.ProbeAt([2]*facts.End{e, others[i]}, facts.AllEvents)
			if err != nil {
				return err
			}
			if compared = p.Sure(); compared {
				a.Probes = append(a.Probes, p.Reported())
			}
		}
		if !compared {
			return a.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(
				"the records of replica %q never have the same events as another's, and no snapshot lets replay bring it there", e.Life.Begins.Replica)})
		}
	}
	return nil
}

// requireIdleStatesEqual refuses to agree on a whole state that has had no event, and has another hash than a peer's first event found.
// The judge compares hashes only at events that both sides have.
func (a *Agreement) requireIdleStatesEqual() error {
	ends, err := a.lineUp()
	if err != nil || len(ends) == 0 || ends[0].Cut.Size() > 0 {
		return err
	}
	busiest := ends[len(ends)-1].Life.Root()
	if whole, err := busiest.Whole(); !whole || busiest.Blind() || busiest.Size > 0 {
		return err
	}
	var first *timeline.Entry
	for first, err = range busiest.Log.Scan(busiest.FirstRecord(), busiest.End) {
		if err != nil || first.Kind == history.Event {
			break
		}
	}
	if err != nil || first == nil || first.Kind != history.Event {
		return err
	}
	for _, e := range slices.DeleteFunc(ends, func(e *facts.End) bool { return e.Cut.Size() > 0 }) {
		last, err := a.Retained(e.Place())
		if err != nil {
			return err
		} else if last != nil && last.Whole() && len(last.Changes) > 0 && !bytes.Equal(last.Changes[0].After, proof.ValueFound(first, history.WholeKey)) {
			return ruling.Earlier("replica %q has had no event, and has another hash than %q had before its first", last.Log.Replica, first.Log.Replica)
		}
	}
	return nil
}

// refuseHashlessMerges refuses to agree on a whole state whose last record may be a merge, and gives no hash. Any source fits that.
func (a *Agreement) refuseHashlessMerges() error {
	for _, e := range a.InUse {
		for life, pos := e.Life, e.Pos; life != nil && pos == life.Base; life, pos = life.Source, life.From.Pos {
			if !a.MayBeAMerge(life) {
				continue
			}
			restore, err := a.Extent.Entry(life.Begins)
			if err != nil {
				return err
			} else if restore.Whole() && len(restore.Changes) == 0 {
				return &ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf(
					"the restore of replica %q at position %d has neither a `from` nor a `whole.hash`, and no later record says what it loaded",
					life.Begins.Replica, life.Base)}
			}
		}
	}
	return nil
}

// rootsThatMeet returns the roots of the lives that pass through a cut which another replica's does too.
func rootsThatMeet(x *facts.Extent) (map[*lineage.Life]bool, error) {
	seed, met, holders := maphash.MakeSeed(), map[*lineage.Life]bool{}, map[uint64]*lineage.Life{}
	for _, life := range x.Lives {
		if !life.Needed || life.FollowsGap() {
			continue
		}
		first, err := life.First()
		if err != nil {
			return nil, err
		}
		var sum uint64 // stands for the cut, with its holes filled
		tops := map[uint32]history.Dot{}
		raise := func(dot history.Dot) {
			if top, known := tops[dot.Origin]; !known {
				sum, tops[dot.Origin] = sum+maphash.Comparable(seed, dot), dot
			} else if top.Seq < dot.Seq {
				sum, tops[dot.Origin] = sum+maphash.Comparable(seed, dot)-maphash.Comparable(seed, top), dot
			}
		}
		pass := func() {
			if holder := holders[sum]; holder == nil {
				holders[sum] = life
			} else if holder.Log != life.Log {
				met[holder.Root()], met[life.Root()] = true, true
			}
		}
		for top := range first.Cut.Tops() {
			raise(top)
		}
		pass()
		for e, err := range life.Log.Scan(life.Base+1, life.Stop) {
			if err != nil {
				return nil, err
			} else if e.Kind == history.Event {
				for _, parent := range e.ParentDots {
					raise(parent)
				}
				raise(e.Dot)
				pass()
			}
		}
	}
	return met, nil
}
