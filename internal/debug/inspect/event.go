package inspect

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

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
	Unknown    Fate = "unknown"   // it may lie in a missing range
)

// Outcome is an event on one replica. A replica that was rolled back may have several.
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
}

// Key is one key around an event. Replayed is what the reducer makes of Before.
type Key struct {
	Key      string          `json:"key"`
	Before   json.RawMessage `json:"before"`
	After    json.RawMessage `json:"after"`
	Replayed json.RawMessage `json:"replayed"`
}

// FindEvent looks an event up on every replica, and replays it on each.
func FindEvent(room *timeline.Room, id history.ID, r *replay.Replayer) (*Event, error) {
	event, known := &Event{ID: id}, false
	var hint history.Pos
	var missing []source.Missing
	for _, log := range room.Logs {
		fate := NotApplied
		if lacking := log.Lacks(log.Expired+1, log.End); len(lacking) > 0 {
			fate, missing = Unknown, append(missing, lacking...)
		}
		for _, life := range log.Lives(log.End) {
			pos, found, err := life.Locate(id, hint, false)
			if err != nil {
				return nil, err
			}
			if known = known || found; found && pos > life.Base {
				application, err := applicationAt(log, pos, r)
				if err != nil {
					return nil, err
				}
				event.Outcomes = append(event.Outcomes, Outcome{log.Replica, Applied, application})
				fate, hint = Applied, pos
			} else if found && fate != Applied {
				fate = Inherited
			}
		}
		if fate != Applied {
			event.Outcomes = append(event.Outcomes, Outcome{Replica: log.Replica, Fate: fate})
		}
	}
	if !known {
		return nil, errors.Join(fmt.Errorf("no replica's saved history has the event %q", id), Lacking(missing))
	}
	return event, nil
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
