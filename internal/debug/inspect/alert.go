package inspect

import (
	"errors"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// AlertQuery is what a page at night says: two hashes that differ, and perhaps when.
type AlertQuery struct {
	Hashes   [2]string // each HASH or REPLICA=HASH; our state hash or the product's own
	Around   time.Time // the search starts here, or else at the logs' ends
	Replayer *replay.Replayer
	Progress func(done, total int64)
}

// Meaning is what lies behind two reported hashes.
type Meaning string

// The meanings of an alert.
const (
	Behind       Meaning = "behind"       // the replicas held different events, and match once they hold the same
	Diverged     Meaning = "diverged"     // they differ even with the same events
	Same         Meaning = "same"         // the two hashes stand for one state
	NotFound     Meaning = "not found"    // a hash is nowhere in the saved history
	Incomparable Meaning = "incomparable" // the history in between is not whole, or doesn't replay
)

// Alert explains two reported hashes.
type Alert struct {
	Meaning Meaning     `json:"meaning"`
	Hashes  [2]Sighting `json:"hashes"`
}

// Sighting is where a replica had a hash. Pos is zero if none did.
type Sighting struct {
	Hash    string      `json:"hash"`
	Replica string      `json:"replica,omitempty"`
	Pos     history.Pos `json:"pos,omitempty"`
	Time    time.Time   `json:"time,omitzero"`
	Ahead   uint64      `json:"ahead"` // events that it had applied and the other had not
}

// Explain finds two hashes on two of the logs, and says why they differ.
func Explain(logs []*timeline.Log, q AlertQuery) (*Alert, error) {
	s := &search{hashes: [2]*wanted{want(logs, q.Hashes[0]), want(logs, q.Hashes[1])}}
	if err := s.run(logs, q); err != nil {
		return nil, err
	}
	alert := &Alert{Meaning: NotFound}
	var found bool
	if alert.Hashes, found = s.pair(); !found {
		return alert, nil
	}
	err := alert.compare(logs[0].Room, q.Replayer)
	if errors.As(err, new(*source.MissingError)) || errors.As(err, new(unreachableError)) {
		alert.Meaning, err = Incomparable, nil
	}
	return alert, err
}

// compare brings both replicas back to the events that they shared, and on to
// those that either had. Matching at the first alone wouldn't do, since the
// event that one was ahead by may be the one that it got wrong.
func (a *Alert) compare(room *timeline.Room, r *replay.Replayer) error {
	var logs [2]*timeline.Log
	var at [2]*history.Progress
	for i, sighting := range a.Hashes {
		var err error
		if logs[i], err = room.Log(sighting.Replica); err != nil {
			return err
		}
		if at[i], err = logs[i].ProgressAt(sighting.Pos); err != nil {
			return err
		}
	}
	x, y := at[0].Cut.Filled(), at[1].Cut.Filled() // to have skipped an event is not to be behind
	shared, either := x.Intersect(y), x.Union(y)
	a.Hashes[0].Ahead, a.Hashes[1].Ahead = x.Size()-shared.Size(), y.Size()-shared.Size()
	switch {
	case at[0].Blind || at[1].Blind:
		a.Meaning = Incomparable
		return nil
	case strings.EqualFold(a.Hashes[0].Hash, a.Hashes[1].Hash) && at[0].State == at[1].State:
		a.Meaning = Same
		return nil
	case shared.Size() == either.Size():
		a.Meaning = Diverged
		return nil
	}
	back, err := bringAll(logs[:], []history.Pos{at[0].Pos, at[1].Pos}, shared, r)
	if err != nil {
		return err
	}
	// One that never caught up is taken as far as it got.
	ends := make([]history.Pos, len(logs))
	for i, log := range logs {
		ends[i] = lifeAround(log, at[i].Pos).End
		last, err := log.ProgressAt(ends[i])
		if err != nil {
			return err
		}
		either = either.Intersect(last.Cut.Filled())
	}
	on, err := bringAll(logs[:], ends, either, r)
	if errors.As(err, new(unreachableError)) {
		on, err = back, nil
	}
	if err != nil {
		return err
	}
	switch {
	case !back[0].Sure || !back[1].Sure || !on[0].Sure || !on[1].Sure:
		a.Meaning = Incomparable
	case back[0].Hash == back[1].Hash && on[0].Hash == on[1].Hash:
		a.Meaning = Behind
	default:
		a.Meaning = Diverged
	}
	return nil
}

// lifeAround returns the life that holds a saved position.
func lifeAround(log *timeline.Log, pos history.Pos) *timeline.Life {
	lives := log.Lives(log.End)
	for _, life := range lives {
		if pos <= life.End {
			return life
		}
	}
	return lives[len(lives)-1]
}
