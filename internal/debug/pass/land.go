package pass

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/collate"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// To land is to move a pass past a flight's leaves, to just the state that feeding their records and a Settle would have left.
// A rule that is added to those must hold here too, or keep the pass from jumping. audit.go checks that.
//
// Cuts, sums and waiting steps come from the checkpoints and the records at the far end, so the leaves needn't have them.

func (f *flight) land(stands []collate.Standing) error {
	clear(f.damaged)
	compared := map[[2]int][]collate.Comparison{} // each pair's last two, which are all that the judge keeps of like ones
	for _, leaf := range f.leaves {
		f.Examined, f.Tried = f.Examined+int64(leaf.Events), f.Tried+int64(leaf.Replays)
		for i := range leaf.Damaged {
			f.damaged[leaf.Damaged[i].Key] = &leaf.Damaged[i]
		}
		for _, c := range leaf.Owns {
			pair := [2]int{c.At[0].Lane, c.At[1].Lane}
			compared[pair] = append(compared[pair][max(len(compared[pair])-1, 0):], c)
		}
		f.noteRecords(leaf)
	}
	for _, d := range f.damaged {
		f.followDamage(d)
	}
	matched := make([]uint64, len(f.lanes))
	for i := range f.lanes {
		if err := f.landOwns(i, f.ownsToKeep(i, stands, compared)); err != nil {
			return err
		}
		matched[i] = f.advance(i, &stands[i])
	}
	err := f.settle()
	for i, l := range f.lanes { // only now, or the steps that wait would seem to have been passed over by an earlier match
		l.Matched = max(l.Matched, matched[i])
	}
	return err
}

// nAt is the N of a record in the lane's life.
func (l *lane) nAt(pos history.Pos) uint64 { return l.N + uint64(pos) - uint64(l.At.Pos) }

// noteRecords tells the lanes of a leaf's checks, and the pass's owner of its times.
func (f *flight) noteRecords(leaf *collate.Leaf) {
	for _, check := range leaf.Checks {
		l := f.lanes[check.Lane]
		l.Stated, l.Checked = cmp.Or(l.Stated, l.nAt(check.Pos)+1), l.life.Place(check.Pos)
		l.LastCheck, l.Found = check.Pos, 0
	}
	for i, l := range f.lanes {
		if l.Owned = l.Owned || leaf.Owned>>i&1 != 0; f.opt.Jumped != nil {
			f.opt.Jumped(l.life.Place(leaf.From[i]+1), leaf.Times[i])
		}
	}
}

func (p *Pass) followDamage(d *collate.Damage) {
	for i, l := range p.lanes {
		at := l.life.Place(d.Last[i])
		l.hold(d.Key, lineage.Value{Hash: d.End[i], At: at, Known: true})
		for _, other := range p.lanes {
			if pair := p.pairs[pairOf(l, other)]; pair != nil {
				pair.StillDiffers(d.Key, slices.Index(pair.Lanes[:], l.ID), l.nAt(at.Pos), at)
			}
		}
	}
}

// ownsToKeep lists a lane's records with the own hashes of each pair's last comparisons, and with those that another lane has yet to pass.
func (f *flight) ownsToKeep(lane int, stands []collate.Standing, compared map[[2]int][]collate.Comparison) (places []history.Pos) {
	for pair, comparisons := range compared {
		for side := range pair {
			for i := 0; i < len(comparisons) && pair[side] == lane; i++ {
				places = append(places, comparisons[i].At[side].Pos)
			}
		}
	}
	least := ^uint64(0)
	for _, stand := range stands {
		least = min(least, stand.Had.Size())
	}
	applied, ahead := stands[lane].Applied, int(stands[lane].Cut.Filled().Size()-least)
	unpassed := applied[max(len(applied)-1-ahead, 0):]
	for _, e := range slices.Concat(unpassed, stands[lane].Others) { // a repeat or a check may give an own hash again
		if e.Pos >= unpassed[0].Pos && e.Extra != nil && e.Extra.OwnHash != "" {
			places = append(places, e.Pos)
		}
	}
	slices.Sort(places)
	return slices.DeleteFunc(slices.Compact(places), func(pos history.Pos) bool { return pos <= f.lanes[lane].At.Pos })
}

// landOwns gives a lane the own hashes of some of the records that it jumps.
func (f *flight) landOwns(lane int, places []history.Pos) error {
	if len(places) == 0 {
		return nil
	}
	l, progress := f.lanes[lane], f.takeOffs[lane]
	base := judge.Events{Size: l.Size, Digest: l.Digest}.Sub(eventsOf(progress.Cut))
	for _, pos := range places {
		e, err := l.life.Log.At(pos)
		if err != nil {
			return err
		}
		if pos > progress.Pos+f.course.RunUp { // a checkpoint is nearer
			progress, err = l.life.Log.ProgressAt(pos)
		} else {
			progress, err = l.life.Log.Advance(progress, pos)
		}
		if err != nil {
			return err
		}
		own := judge.Own{Applied: base.Add(eventsOf(progress.Cut)), Skipped: l.Skips, Unlogged: l.unlogged(), N: l.nAt(pos), At: l.life.Place(pos)}
		own.Hash, own.Sum = xxh3.HashString(e.Extra.OwnHash), progress.State.Lo+f.shift(lane)
		f.noteOwn(l, own, e.Kind)
	}
	return nil
}

// advance is feed for all the records that a lane jumps. It returns the N of the last that was matched.
func (f *flight) advance(lane int, stand *collate.Standing) (matched uint64) {
	l, takeOff := f.lanes[lane], f.takeOffs[lane]
	sum, waiting := stand.State.Lo+f.shift(lane), stand.Waiting
	l.keep(f.opt.Growing) // any that a restore has added since the last match
	waited := map[history.Dot]*judge.Step{}
	l.Steps = slices.DeleteFunc(l.Steps, func(step *judge.Step) bool {
		if !step.Floats() {
			waited[step.Dot] = step
		}
		return !step.Floats()
	})
	for _, e := range stand.Applied {
		if len(waiting) == 0 || waiting[0] != e {
			matched = l.nAt(e.Pos)
			continue
		}
		step := waited[e.Dot]
		if step == nil {
			step = &judge.Step{Dot: e.Dot, N: l.nAt(e.Pos), At: l.life.Place(e.Pos), Payload: xxh3.Hash(e.Payload), Entry: e}
			for i := range e.Changes {
				step.Uses = append(step.Uses, l.use(&e.Changes[i]))
			}
		}
		l.Steps, waiting = append(l.Steps, step), waiting[1:]
	}
	l.sort()
	l.Tied = map[string]uint64{}
	for key, pos := range stand.Tied {
		l.Tied[strings.Clone(key)] = l.nAt(pos)
	}
	records, applied := stand.Pos-l.At.Pos, eventsOf(stand.Cut).Sub(eventsOf(takeOff.Cut))
	l.N, l.At.Pos, l.Sum, l.fed = l.nAt(stand.Pos), stand.Pos, sum, l.fed || records > 0
	l.Cut, l.Size, l.Digest = l.Cut.Union(stand.Cut.Without(takeOff.Cut)), l.Size+applied.Size, l.Digest+applied.Digest
	l.cursor = l.life.Log.Cursor(l.At.Pos+1, l.life.Stop)
	f.Records, f.unkept = f.Records+int64(records), f.unkept+int(records)
	return matched
}
