package verdict

import (
	"bytes"
	"math"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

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

// mend replays the lineage of a life's guessed source, and returns the keys that come out otherwise.
func (f *facts) mend(life *lineage.Life) (map[string]*mending, error) {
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
	if f.ownsBook && sound != life.Sound {
		life.Sound = sound
		f.book.Links = f.extent.Links()
	}
	f.mendings[life] = mended
	return mended, nil
}

// soundPart returns the record up to which the marks spare a guessed source its replay, if they do, and the events that it had by then.
func (f *facts) soundPart(life *lineage.Life) (history.Place, *history.Cut, error) {
	at := life.Sound
	from, err := life.Root().First()
	if f.trust != math.MaxUint64 || !f.book.SignedOnlyBy(f.Reducer) || f.extent.expired(at) || !life.Source.Through(life.From.Pos, at) {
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
func (f *facts) mendBy(e *timeline.Entry, fresh bool, mended map[string]*mending) (err error) {
	var cause *fault
	values := replay.Before(e)
	for i, c := range e.Changes {
		if m := mended[c.Key]; m != nil {
			values[i] = m.Value
			if cause == nil || f.leadsTo(m.fault.at, cause.at) {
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
