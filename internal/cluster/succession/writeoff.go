package succession

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// pause is a time in which a log had no known writer, in Unix microseconds, and the position that a run from then would take.
type pause struct {
	pos         history.Pos
	from, until int64
}

// Lapses are the times that recorders were written off for, as they bear on one room.
type Lapses struct {
	writeOffs []protocol.WriteOff
	uses      []use // in order of epoch
}

// use is a run's opening, and the last record of that run or any that was opened before it.
type use struct {
	opened time.Time
	last   int64
}

// NewLapses takes all of the room's logs.
func NewLapses(room []*Log, writeOffs []protocol.WriteOff) *Lapses {
	all := &Lapses{writeOffs: writeOffs}
	for i := 0; i < len(room) && len(writeOffs) > 0; i++ {
		for _, r := range room[i].Runs {
			all.uses = append(all.uses, use{protocol.TimeOf(r.Epoch), r.lastRecord()})
		}
	}
	slices.SortFunc(all.uses, func(x, y use) int { return x.opened.Compare(y.opened) })
	for i := 1; i < len(all.uses); i++ {
		all.uses[i].last = max(all.uses[i].last, all.uses[i-1].last)
	}
	return all
}

// WrittenOff is source.Log.WrittenOff, for one of the room's logs: the places of those of its pauses that meet a lapse.
func (all *Lapses) WrittenOff(l *Log) (places []source.WriteOff) {
	if len(all.writeOffs) == 0 {
		return nil
	}
	for _, p := range l.pauses(all.uses) {
		place, met := source.WriteOff{Pos: p.pos}, false
		for _, w := range all.writeOffs {
			// A first snapshot may be of a session of which a restore of all nodes has left nothing.
			mayBeOlder := w.Restored && p.pos == 1 && l.opensWithRestore()
			if w.Accounted || p.from > w.Through && !mayBeOlder || p.until < w.From-clockSlack.Microseconds() {
				continue
			}
			met, place.Restored = true, place.Restored || w.Restored
			if w.Recorder != (protocol.Recorder{}) {
				place.Recorders = append(place.Recorders, w.Recorder.Label())
			}
		}
		if met {
			place.Recorders = source.SomeRecorders(place.Recorders)
			places = append(places, place)
		}
	}
	return places
}

// Undone is source.Head.Undone.
func Undone(room []*Log, writeOffs []protocol.WriteOff) (undone source.Period) {
	for _, w := range writeOffs {
		from, through := time.UnixMicro(w.From), time.UnixMicro(w.Through)
		isOlder := func(l *Log) bool { return l.Expired > 0 || protocol.TimeOf(l.Runs[0].Epoch).Before(through) }
		if !w.Restored || !slices.ContainsFunc(room, isOlder) {
			continue
		}
		if undone.Through.IsZero() || from.Before(undone.From) {
			undone.From = from
		}
		if through.After(undone.Through) {
			undone.Through = through
		}
	}
	return undone
}

func (l *Log) opensWithRestore() bool {
	return len(l.Pieces) > 0 && slices.Contains(l.Pieces[0].restores(l.Expired), 1)
}

// pauses lists those before each run with automatic positions, and the one after a log that has no writer.
// Before a run whose host numbers its positions, a gap would show what is lost.
func (l *Log) pauses(room []use) (pauses []pause) {
	var lastUse int64 // zero if the run before has expired
	for _, p := range l.Pieces {
		if r := p.Run; r.counts() && p.From == r.start()+1+p.Move.By && p.From > l.Expired {
			pauses = append(pauses, r.pauseBefore(p.From, lastUse, room))
		}
		lastUse = p.Run.lastRecord()
	}
	switch newest := l.Newest(); {
	case newest.EndsAtSeal(): // its own seal says that its end is unknown
	case !newest.written():
		pauses = append(pauses, pause{l.End + 1, newest.lastRecord(), math.MaxInt64})
	case newest.reach() == 0:
		pauses = append(pauses, newest.pauseBefore(l.End+1, lastUse, room))
	}
	return pauses
}

// pauseBefore returns the pause that a run ended. Before a log's first, the replica may have had another
// name, so that counts from the last use of the room's earlier runs. A new room has had no pause.
func (r *Run) pauseBefore(pos history.Pos, lastUse int64, room []use) pause {
	opened := protocol.TimeOf(r.Epoch)
	if pos > 1 {
		return pause{pos, lastUse, opened.UnixMicro()}
	}
	// Runs that were opened within MaxLag loaded the room together.
	if earlier := sort.Search(len(room), func(i int) bool { return opened.Sub(room[i].opened) <= protocol.MaxLag }); earlier > 0 {
		lastUse = max(lastUse, room[earlier-1].last)
	}
	return pause{pos, min(cmp.Or(lastUse, opened.UnixMicro()), opened.UnixMicro()), opened.UnixMicro()}
}
