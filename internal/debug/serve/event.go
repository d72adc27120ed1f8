package serve

import (
	"bytes"
	"cmp"
	"context"
	"net/http"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
)

const (
	valueWidth = 2000 // bytes of a value on a page
	mostKeys   = 200  // in one table; the JSON has all
)

// roomName is a room, in the heading of a page about it.
type roomName struct {
	Room string `json:"-"`
}

// Report is the address of the room's own report.
func (r roomName) Report() string { return ask.Question{Room: r.Room}.Call().Address() }

// event is show's answer.
type event struct {
	roomName
	*inspect.Event
}

func (s *Server) show(r *http.Request) (answer, error) {
	params := r.URL.Query()
	if err := ask.CheckParams(params, []string{"room", "event"}); err != nil {
		return nil, err
	}
	id, err := history.ParseID(params.Get("event"))
	if err != nil {
		return nil, ask.WrongCallf("event: %w", err)
	}
	found := event{roomName: roomName{params.Get("room")}}
	err = s.Ask(r.Context(), found.Room, func(ctx context.Context, asker *ask.Asker) (err error) {
		found.Event, err = asker.Event(ctx, found.Room, id)
		return err
	})
	return found, err
}

type eventPage struct {
	roomName
	ID       string
	Content  *eventContent // as the first replica has it
	Outcomes []eventOutcome
}

type eventContent struct{ Parents, Payload string }

type eventOutcome struct {
	inspect.Outcome
	Absence      string        // why it has no Application
	OtherContent *eventContent // where that isn't the page's
	Changes      []keyChange
	MoreKeys     int
}

type keyChange struct {
	Key           string
	Before, After render.Excerpt
	Expected      *render.Excerpt // where the reducer gives another outcome
}

func (found event) page(*http.Request) (view, error) {
	page := eventPage{roomName: found.roomName, ID: found.ID.String()}
	for _, o := range found.Outcomes {
		row := eventOutcome{Outcome: o, Absence: render.Absence(o.Fate)}
		if o.Application != nil {
			_, payload := render.Contrast(found.payloadUnlike(o.Payload), o.Payload, valueWidth)
			content := &eventContent{render.EventNames(o.Parents), payload.String()}
			page.Content = cmp.Or(page.Content, content)
			if *content != *page.Content {
				row.OtherContent = content
			}
			row.Changes, row.MoreKeys = changesOf(o.Application), max(len(o.Keys)-mostKeys, 0)
		}
		page.Outcomes = append(page.Outcomes, row)
	}
	return view{Template: "event", Title: "Event " + render.Name(page.ID), Data: page}, nil
}

// payloadUnlike returns the first payload that differs from one, or else that one.
func (found event) payloadUnlike(payload []byte) []byte {
	for _, o := range found.Outcomes {
		if o.Application != nil && !bytes.Equal(o.Payload, payload) {
			return o.Payload
		}
	}
	return payload
}

// changesOf leaves out sound keys before any on which the reducer differs.
func changesOf(applied *inspect.Application) (changes []keyChange) {
	isWrong := func(i int) bool {
		return applied.Replayed && !bytes.Equal(applied.Keys[i].After, applied.Keys[i].Replayed)
	}
	spare := mostKeys
	for i := range applied.Keys {
		if isWrong(i) {
			spare--
		}
	}
	for i, key := range applied.Keys {
		if !isWrong(i) {
			spare--
		}
		if len(changes) == mostKeys || spare < 0 && !isWrong(i) {
			continue
		}
		change := keyChange{Key: key.Key}
		change.Before, change.After = render.Contrast(key.Before, key.After, valueWidth)
		if isWrong(i) {
			change.Expected = new(render.Excerpt)
			change.After, *change.Expected = render.Contrast(key.After, key.Replayed, valueWidth)
		}
		changes = append(changes, change)
	}
	return changes
}
