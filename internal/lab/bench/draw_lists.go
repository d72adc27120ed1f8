package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// eachLine decodes lines of JSON to their end.
func eachLine[T any](r io.Reader, visit func(T)) error {
	for decoder := json.NewDecoder(r); ; {
		var line T
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(line)
	}
}

func (d *drawer) rooms() *call {
	type line struct {
		Room     string
		Replicas []string
		Whole    bool
	}
	return &call{args: []string{"rooms", "--json"}, read: func(r io.Reader) error {
		var got line
		err := eachLine(r, func(l line) {
			if l.Room == d.Room {
				got = l
			}
		})
		if err == nil && (!got.Whole || !slices.Equal(got.Replicas, d.Replicas)) {
			return fmt.Errorf("want a whole room of %v, got %+v", d.Replicas, got)
		}
		return err
	}}
}

func (d *drawer) replicas() *call {
	type line struct {
		Replica  string
		From, To history.Pos
		Missing  []json.RawMessage
	}
	return &call{args: []string{"replicas", "--json", d.Room}, read: func(r io.Reader) error {
		var whole []string
		err := eachLine(r, func(l line) {
			end := d.Logs[l.Replica].End
			endsRight := l.To == end || d.Live && l.To > end
			if l.From == 1 && endsRight && len(l.Missing) == 0 {
				whole = append(whole, l.Replica)
			}
		})
		if err == nil && !slices.Equal(whole, d.Replicas) {
			return fmt.Errorf("want whole logs of %v, got those of %v", d.Replicas, whole)
		}
		return err
	}}
}

// listedSplit is an entry of `splits --json`.
type listedSplit struct {
	Kind    sim.Kind
	ID      history.ID
	Replica string
	Keys    []string
}

func (l listedSplit) is(s *sim.Split) bool {
	switch {
	case !s.Effect || l.Kind != s.Kind:
		return false
	case s.Kind == sim.Drift:
		return l.Replica == s.Replica && (len(l.Keys) == 0 || slices.Equal(l.Keys, s.Keys))
	case s.Kind == sim.Order:
		return l.ID == *s.ID || l.ID == *s.With
	default:
		return l.ID == *s.ID && (s.Kind == sim.Content || l.Replica == s.Replica)
	}
}

// splits expects only real splits, with the room's earliest among them.
func (d *drawer) splits() *call {
	if !d.onCluster {
		return nil
	}
	q := d.aboutWholeRoom()
	return &call{args: []string{"splits", "--json", d.Room}, read: func(r io.Reader) error {
		var got struct{ Splits []listedSplit }
		if err := json.NewDecoder(r).Decode(&got); err != nil {
			return err
		}
		hasEarliest := len(q.want.Earliest) == 0
		for _, listed := range got.Splits {
			if !slices.ContainsFunc(d.Splits, listed.is) {
				return fmt.Errorf("%+v is no split", listed)
			}
			hasEarliest = hasEarliest || slices.ContainsFunc(q.want.Earliest, listed.is)
		}
		if !hasEarliest {
			return fmt.Errorf("%s is not listed", q.wanted())
		}
		return nil
	}}
}
