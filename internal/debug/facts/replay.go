package facts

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
	Recorded uint64 // the lineage.Hash of what it had
	Fault    *Fault // the first
}

// Fault is an event that a lineage's own records show it to have got wrong.
type Fault struct {
	Kind judge.Kind
	Id   history.ID
	At   history.Place
	Keys []string
}

// Mend replays the lineage of a life's guessed source, and returns the keys that come out otherwise.
func (f *Facts) Mend(life *lineage.Life) (map[string]*mending, error) {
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
	for e, err := range f.Extent.Between(sound, life.From) {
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
	if f.OwnsBook && sound != life.Sound {
		life.Sound = sound
		f.Book.Links = f.Extent.Links()
	}
	f.mendings[life] = mended
	return mended, nil
}

// soundPart returns the record up to which the marks spare a guessed source its replay, if they do, and the events that it had by then.
func (f *Facts) soundPart(life *lineage.Life) (history.Place, *history.Cut, error) {
	at := life.Sound
	from, err := life.Root().First()
	if f.Trust != math.MaxUint64 || !f.Book.SignedOnlyBy(f.Reducer) || f.Extent.HasExpired(at) || !life.Source.Through(life.From.Pos, at) {
		at = history.Place{}
	} else if err == nil {
		from, err = f.Extent.At(at).Log.ProgressAt(at.Pos)
	}
	if err != nil {
		return at, nil, err
	}
	return at, from.Cut.Clone(), nil
}

// mendBy takes one event, which is a first delivery or a repeat.
func (f *Facts) mendBy(e *timeline.Entry, fresh bool, mended map[string]*mending) (err error) {
	var cause *Fault
	values := replay.Before(e)
	for i, c := range e.Changes {
		if m := mended[c.Key]; m != nil {
			values[i] = m.Value
			if cause == nil || f.LeadsTo(m.Fault.At, cause.At) {
				cause = m.Fault
			}
		}
	}
	own := &Fault{Kind: judge.Duplicate, Id: f.Origins.ID(e.Dot), At: history.Place{Replica: e.Log.Replica, Pos: e.Pos}}
	if fresh {
		own.Kind = judge.Misapplied
		if values, err = f.Replayer.Apply(e, values); err != nil {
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
		key, m := strings.Clone(c.Key), &mending{Value: values[i], Recorded: lineage.Hash(c.Key, c.After), Fault: cause}
		m.Seen, mended[key], own.Keys = bytes.Clone(m.Seen), m, append(own.Keys, key)
	}
	return nil
}
