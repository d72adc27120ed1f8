package inspect

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// ErrNoEvent says that an event is in none of the records that could be read.
var ErrNoEvent = errors.New("no replica's saved history has the event")

// Event is what became of one event on each replica.
type Event struct {
	ID       history.ID `json:"id"`
	Outcomes []Outcome  `json:"replicas"`
}

// Fate is whether a replica has an event.
type Fate string

// The fates of an event.
const (
	Applied    Fate = "applied"
	NotApplied Fate = "not applied"
	Inherited  Fate = "inherited" // the replica has it, from a snapshot or from history that is gone
	Unknown    Fate = "unknown"   // it may lie in a missing range, before the log, or past the end of what is saved
)

// Outcome is an event on one replica. A replica that was rolled back, or applied it twice, may have several.
type Outcome struct {
	Replica string `json:"replica"`
	Fate    Fate   `json:"fate"`
	*Application
}

// Application is an event as one replica applied it.
type Application struct {
	Pos     history.Pos       `json:"pos"`
	Time    time.Time         `json:"time"`
	Build   string            `json:"reducer"`
	Parents []history.ID      `json:"parents"`
	Payload json.RawMessage   `json:"payload"`
	Keys    []Key             `json:"keys"`
	Hash    history.StateHash `json:"hash"`
	// Replayed says that the reducer gave an outcome, and Reproduced that it is the recorded one.
	Replayed   bool `json:"replayed"`
	Reproduced bool `json:"reproduced"`
	// Repeat says that the replica already had the event.
	Repeat bool `json:"repeat,omitempty"`
}

// Key is one key around an event. Replayed is what the reducer makes of Before.
type Key struct {
	Key      string          `json:"key"`
	Before   json.RawMessage `json:"before"`
	After    json.RawMessage `json:"after"`
	Replayed json.RawMessage `json:"replayed"`
}

// FindEvent looks an event up on every replica, and replays it on each.
// It waits for a flush of the logs that lack it.
func FindEvent(room *timeline.Room, id history.ID, r *replay.Replayer) (*Event, error) {
	var awaited []string
	var hint history.Pos
	for _, log := range room.Logs {
		if log.Tail != source.Live && log.Tail != source.Silent && !log.Unwritten() {
			continue
		}
		positions, has, err := locate(log, id, hint, false)
		if hint = cmp.Or(cmp.Or(positions...), hint); err != nil {
			return nil, err
		} else if !has {
			awaited = append(awaited, log.Replica)
		}
	}
	if len(awaited) > 0 {
		var err error
		if room, err = room.Heard(awaited, source.SomeSilent); err != nil {
			return nil, err
		}
	}
	event, err := findEvent(room, id, r)
	if err != nil {
		return nil, err
	}
	return event, event.addRepeats(room, r)
}

func findEvent(room *timeline.Room, id history.ID, r *replay.Replayer) (*Event, error) {
	event, known := &Event{ID: id}, false
	var hint history.Pos
	var missing []source.Missing
	trace := sync.OnceValues(func() (*scope.Sequel, error) {
		forest, err := lineage.Trace(room)
		return &scope.Sequel{Forest: forest}, err
	})
	for _, log := range room.Logs {
		fate := NotApplied
		if lacking := scope.Unknowns(log); len(lacking) > 0 {
			fate, missing = Unknown, append(missing, lacking...)
		}
		positions, has, err := locate(log, id, hint, false)
		if err != nil {
			return nil, err
		}
		if known = known || has; len(positions) == 0 && (has || fate == NotApplied) {
			var unseen bool
			sequel, err := trace()
			if err == nil && has {
				positions, has, err = behindClaims(sequel, log, room.Origins.Dot(id))
				if err == nil && !has {
					unseen, err = sequel.At(history.Place{Replica: log.Replica, Pos: log.End}).MayComeFromOneWith(room.Origins.Dot(id))
				}
			} else if err == nil {
				unseen, err = sequel.MayHaveHad(log, room.Origins.Dot(id))
			}
			if err != nil {
				return nil, err
			} else if unseen {
				fate = Unknown
			}
		}
		if has {
			fate = Inherited
		}
		for _, pos := range positions {
			application, err := applicationAt(log, pos, r)
			if err != nil {
				return nil, err
			}
			event.Outcomes = append(event.Outcomes, Outcome{log.Replica, Applied, application})
			fate, hint = Applied, pos
		}
		if fate != Applied {
			event.Outcomes = append(event.Outcomes, Outcome{Replica: log.Replica, Fate: fate})
		}
	}
	for _, member := range room.Members {
		if _, err := room.Log(member); err != nil {
			event.Outcomes = append(event.Outcomes, Outcome{Replica: member, Fate: Unknown})
			missing = append(missing, source.Missing{Range: source.Range{Replica: member, From: 1}, Reason: source.Gap})
		}
	}
	if !known {
		for _, log := range room.Logs { // no later cut has an event that a rollback took back
			if log.Expired > 0 {
				missing = append(missing, log.Lacks(1, 1)...)
			}
		}
		return nil, errors.Join(fmt.Errorf("%w %q", ErrNoEvent, id), Lacking(missing))
	}
	return event, nil
}

// behindClaims is locate for a log whose cuts have an event though it never adds it. A restore's may claim one that its snapshot lacks.
func behindClaims(sequel *scope.Sequel, log *timeline.Log, dot history.Dot) (positions []history.Pos, has bool, _ error) {
	for _, life := range sequel.Of(log.Replica) {
		if first, err := life.First(); err != nil {
			return nil, false, err
		} else if !first.Cut.Has(dot) {
			continue
		}
		holes, err := sequel.Holes(life, life.Base)
		if err != nil {
			return nil, false, err
		} else if has = has || !holes.Has(dot); !holes.Has(dot) {
			continue
		}
		e, err := life.FirstSince(life.Begins, life.End, func(d history.Dot) bool { return d == dot })
		if err != nil {
			return nil, false, err
		} else if e != nil {
			positions = append(positions, e.Pos)
		}
	}
	return positions, has, nil
}

// Applications finds where a replica applied an event. One that was rolled back may have done so several times.
func Applications(log *timeline.Log, id history.ID, hint history.Pos) ([]history.Pos, error) {
	positions, _, err := locate(log, id, hint, false)
	return positions, err
}

// locate is Life.Locate over a whole log. It also says whether the log has the event in any way, as from a snapshot.
func locate(log *timeline.Log, id history.ID, hint history.Pos, mentioned bool) (positions []history.Pos, has bool, err error) {
	for lives := log.Lives(log.End); len(lives) > 0 && err == nil; {
		// Across gaps a cut only grows, so of the lives up to the next restore only the first to have the event matters.
		end := 1
		for end < len(lives) && lives[end].Start == timeline.AfterGap {
			end++
		}
		var first history.Pos
		sort.Search(end, func(i int) bool {
			pos, found, failed := lives[i].Locate(id, hint, mentioned)
			if err, has = cmp.Or(err, failed), has || found; found && pos > lives[i].Base {
				first = pos
			}
			return found
		})
		if lives = lives[end:]; first != 0 {
			positions = append(positions, first)
		}
	}
	return positions, has, err
}

func applicationAt(log *timeline.Log, pos history.Pos, r *replay.Replayer) (*Application, error) {
	var a *Application
	err := Walk(log, pos, pos, func(e *timeline.Entry, state history.StateHash) error {
		a = &Application{
			Pos: pos, Time: time.Unix(0, e.Time).UTC(), Build: e.Build(), Hash: state,
			Parents: append([]history.ID{}, e.Parents...), Payload: e.Payload,
		}
		result, after, err := r.Check(e)
		if err != nil {
			return err
		}
		a.Reproduced = result == replay.Right
		for i, c := range e.Changes {
			a.Keys = append(a.Keys, Key{c.Key, raw(c.Before), raw(c.After), raw(after[i].Seen)})
			a.Replayed = after[i].Status == replay.Sure
		}
		return nil
	})
	return a, err
}

// raw makes an absent value encode as null.
func raw(value []byte) json.RawMessage {
	if len(value) == 0 {
		return nil
	}
	return value
}
