package skim

import (
	"bytes"
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/timeline"
)

// walk compares a pair's sides in side 0's order, and moves its boundary to the
// last place where no key is tangled. It reports whether shared events lie past that.
//
// Side 0's n-th touch of a key is set against side 1's n-th. Where the furthest
// event that side 1 has then applied to the key is side 0's present one, both
// have applied the same, and their values must be equal.
func (x *reading) walk(p *Pair, window history.Pos, replayer *replay.Replayer) (ragged bool, err error) {
	a, b := &x.logs[p.Logs[0]], &x.logs[p.Logs[1]]
	i, cleared, seen := int32(p.From[0]+1-a.first), int32(p.From[1]+1-b.first), int32(p.Seen+1-b.first)
	began := p.Progress[0].Cut
	prior := func(j int32) bool { return began.Has(began.Origins().Dot(b.records[j].ID)) }
	if !x.link(b, cleared, seen, prior) {
		return false, ErrNotCalm
	}
	x.reach = blank(x.reach, len(x.keys))
	for reach, priorsEnd := int32(none), seen; int(i) < len(a.records); i++ {
		j := b.index[a.notes[i].event]
		if j == none {
			break
		}
		if err := compareRecords(a, b, i, j, replayer); err != nil {
			return false, err
		}
		for c := range a.records[i].Changes {
			key := a.touches[int(a.notes[i].firstTouch)+c].key
			t := x.latest[key]
			if t == none {
				return false, ErrNotCalm
			}
			mate := a.index[b.notes[b.touches[t].record].event]
			if mate == none {
				mate = math.MaxInt32
			}
			opens := x.reach[key] < i
			x.latest[key], x.reach[key], reach = x.later[t], max(x.reach[key], mate), max(reach, mate)
			mine, theirs := &a.records[i].Changes[c], b.change(t)
			if opens && !bytes.Equal(mine.Before, theirs.Before) || x.reach[key] <= i && !bytes.Equal(mine.After, theirs.After) {
				return false, ErrNotCalm
			}
		}

		for seen = max(seen, j+1); cleared < seen; cleared++ {
			if mate := a.index[b.notes[cleared].event]; mate > i || mate == none && (cleared >= priorsEnd || !prior(cleared)) {
				break
			}
		}
		pos := a.first + history.Pos(i)
		if reach > i || history.Pos(seen-cleared) > window/2 {
			if pos-p.From[0] > 2*window {
				return false, ErrNotCalm // a query needs boundaries closer than this
			}
			continue
		}
		at := examine.Boundary{From: [2]history.Pos{pos, b.first + history.Pos(cleared) - 1}, Seen: b.first + history.Pos(seen) - 1}
		if pos/window > p.From[0]/window {
			p.Passed = append(p.Passed, at)
		}
		p.Boundary = at
	}
	return slices.ContainsFunc(a.notes[p.From[0]+1-a.first:], func(n note) bool { return b.index[n.event] != none }), nil
}

// link chains side 1's touches of each key, from latest on through later. It
// leaves out those of prior events, which lie before the record at priorsEnd,
// and reports false if one of them follows another touch of its key.
func (x *reading) link(b *numbered, from, priorsEnd int32, prior func(int32) bool) bool {
	if int(priorsEnd) > len(b.records) {
		return false
	}
	x.latest, x.reach, x.later = blank(x.latest, len(x.keys)), blank(x.reach, len(x.keys)), resized(x.later, len(b.touches))
	for t := int32(len(b.touches) - 1); t >= 0 && b.touches[t].record >= from; t-- {
		switch touch := b.touches[t]; {
		case touch.record < priorsEnd && prior(touch.record):
			x.reach[touch.key] = t
		case x.reach[touch.key] != none:
			return false
		default:
			x.later[t], x.latest[touch.key] = x.latest[touch.key], t
		}
	}
	return true
}

// compareRecords accepts an event's two records if they are alike, or if they
// differ only in their values, and the reducer gives both.
func compareRecords(a, b *numbered, i, j int32, replayer *replay.Replayer) error {
	mine, theirs := &a.records[i], &b.records[j]
	if len(mine.Changes) != len(theirs.Changes) || !bytes.Equal(mine.Payload, theirs.Payload) {
		return ErrNotCalm
	}
	alike := true
	for c := range mine.Changes {
		x, y := &mine.Changes[c], &theirs.Changes[c]
		if x.Key != y.Key {
			return ErrNotCalm
		}
		alike = alike && bytes.Equal(x.Before, y.Before) && bytes.Equal(x.After, y.After)
	}
	if alike {
		return nil
	}
	if err := a.reproduce(i, replayer); err != nil {
		return err
	}
	return b.reproduce(j, replayer)
}

func (l *numbered) reproduce(i int32, replayer *replay.Replayer) error {
	if l.notes[i].reproduced {
		return nil
	}
	record := &l.records[i]
	if record.Whole() {
		return ErrNotCalm // its replay starts from a snapshot further back
	}
	verdict, _, err := replayer.Check(&timeline.Entry{Record: record, Dot: history.Dot{Seq: record.ID.Seq}})
	if l.notes[i].reproduced = verdict == replay.Right; err == nil && verdict != replay.Right {
		return ErrNotCalm
	}
	return err
}
