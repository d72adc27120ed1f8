package verdict

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// A fault is no split while no other log holds a sound record of its event. A log that opens later with no `from`
// is taken for a copy of the faulty one, so the fault shows only as a drift of that opening restore.

// mending is a key that a lineage would have had otherwise, but for a fault that its own records show.
type mending struct {
	replay.Value
	recorded uint64 // the lineage.Hash of what it had
	fault    *fault // the first
}

type fault struct {
	kind judge.Kind
	id   history.ID
	at   history.Place
	keys []string
}

// beforeTheLoader returns a drift as it is, unless it is that of a snapshot whose source is a guess, and
// the loader holds just what the source would have but for a fault. Then that fault is the split.
func (f *findings) beforeTheLoader(drift *judge.Split, incident *judge.Incident, life *lineage.Life) (*judge.Split, error) {
	mended, err := f.mend(life)
	if err != nil {
		return nil, err
	}
	var first *fault
	var change uint64
	for key, m := range mended {
		if len(drift.Keys) > 0 && key != drift.Keys[0] {
			continue
		} else if m.Status != replay.Sure {
			return drift, nil
		}
		if change += lineage.Hash(key, m.Seen) - m.recorded; first == nil || f.leadsTo(m.fault.at, first.at) {
			first = m.fault
		}
	}
	if first == nil || change != drift.Change {
		return drift, nil
	}
	at, err := f.sameFault(first, incident.Sides[1-drift.Side])
	if at.Pos == 0 || err != nil {
		return drift, err
	}
	arose := &judge.Split{Kind: first.kind, Side: 1 - drift.Side, ID: first.id, Keys: first.keys, Change: drift.Change, Witnessed: true, Aside: drift.Aside}
	arose.At[arose.Side] = at
	return arose, nil
}

// sameFault returns a lineage's record of a fault, or nothing. It may have got the event just as wrong by itself, since the source is a guess.
func (f *findings) sameFault(wrong *fault, end history.Place) (history.Place, error) {
	life := f.extent.At(end)
	switch {
	case life.Through(end.Pos, wrong.at):
		return wrong.at, nil
	case life == nil || wrong.kind != judge.Misapplied:
		return history.Place{}, nil
	}
	at, err := locate(life, wrong.id, end.Pos+1)
	if at.Pos == 0 || err != nil {
		return history.Place{}, err
	}
	own, failed := f.extent.Entry(at)
	theirs, err := f.extent.Entry(wrong.at)
	alike := func(x, y history.Change) bool {
		return x.Key == y.Key && bytes.Equal(x.Before, y.Before) && bytes.Equal(x.After, y.After)
	}
	switch {
	case failed != nil || err != nil:
		return history.Place{}, cmp.Or(failed, err)
	case own.Build() != theirs.Build() || !bytes.Equal(own.Payload, theirs.Payload) || !slices.EqualFunc(own.Changes, theirs.Changes, alike):
		return history.Place{}, nil
	}
	return at, nil
}

// keptByTheLoader reports whether a fault that only a loader's drift shows still has the two apart on one key. Each key heals by itself.
func (f *findings) keptByTheLoader(s sighting) bool {
	return (s.Kind == judge.Misapplied || s.Kind == judge.Duplicate) && s.Change != 0 && f.inSight(s.incident, 0) && f.inSight(s.incident, 1)
}

// spoiledSource reports whether a guessed source's own records show a fault that bears on its loader's drift.
// One that the other replicas share makes no split, and they would outvote the only sound one.
func (f *findings) spoiledSource(life *lineage.Life, drift *finding) bool {
	mended, err := f.mend(life)
	return err != nil || len(mended) > 0 && slices.ContainsFunc(drift.sightings, func(s sighting) bool { // nothing unread convicts
		return len(s.Keys) == 0 || mended[s.Keys[0]] != nil
	})
}

// mend replays the lineage of a life's guessed source, and returns the keys that come out otherwise.
func (f *findings) mend(life *lineage.Life) (map[string]*mending, error) {
	if mended, known := f.mendings[life]; known || life.Root().Attached {
		return mended, nil
	} else if f.mendings == nil {
		f.mendings = map[*lineage.Life]map[string]*mending{}
	}
	sound, applied, err := f.soundPart(life)
	if err != nil {
		return nil, err
	}
	mended := map[string]*mending{}
	for e, err := range f.extent.Between(sound, life.From) {
		if err != nil || e.Whole() {
			return nil, err
		} else if e.Kind != history.Event {
			continue
		}
		if err := f.mendBy(e, applied.Add(e.Dot), mended); err != nil {
			return nil, err
		} else if len(mended) == 0 {
			sound = history.Place{Replica: e.Log.Replica, Pos: e.Pos}
		}
	}
	if f.sweeps && sound != life.Sound {
		life.Sound = sound
		f.book.Links = f.extent.Links()
	}
	f.mendings[life] = mended
	return mended, nil
}

// soundPart returns the record up to which the marks spare a guessed source its replay, if they do, and the events that it had by then.
func (f *findings) soundPart(life *lineage.Life) (history.Place, *history.Cut, error) {
	at := life.Sound
	from, err := life.Root().First()
	if f.trust != math.MaxUint64 || !f.book.SignedOnlyBy(f.Reducer.Name()) || f.extent.expired(at) || !life.Source.Through(life.From.Pos, at) {
		at = history.Place{}
	} else if err == nil {
		from, err = f.extent.At(at).Log.ProgressAt(at.Pos)
	}
	if err != nil {
		return at, nil, err
	}
	return at, from.Cut.Clone(), nil
}

// mendBy takes one event, which is a first delivery or a repeat.
func (f *findings) mendBy(e *timeline.Entry, fresh bool, mended map[string]*mending) (err error) {
	var cause *fault
	values := replay.Before(e)
	for i, c := range e.Changes {
		if m := mended[c.Key]; m != nil {
			if values[i] = m.Value; cause == nil || f.leadsTo(m.fault.at, cause.at) {
				cause = m.fault
			}
		}
	}
	own := &fault{kind: judge.Duplicate, id: f.origins.ID(e.Dot), at: history.Place{Replica: e.Log.Replica, Pos: e.Pos}}
	if fresh {
		own.kind = judge.Misapplied
		if values, err = f.replayer.Apply(e, values); err != nil {
			return err
		}
	}
	if cause == nil {
		cause = own
	}
	for i, c := range e.Changes {
		if values[i].Status == replay.Sure && bytes.Equal(values[i].Seen, c.After) {
			delete(mended, c.Key)
			continue
		}
		key, m := strings.Clone(c.Key), &mending{Value: values[i], recorded: lineage.Hash(c.Key, c.After), fault: cause}
		m.Seen, mended[key], own.keys = bytes.Clone(m.Seen), m, append(own.keys, key)
	}
	return nil
}
