package inspect

import (
	"bytes"
	"cmp"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// wanted is a hash in each of the forms that a record may hold it.
type wanted struct {
	replica, text string
	ours          *history.StateHash
	asValue       []byte
	sightings     []Sighting // the nearest on each replica, in the order found
}

// want splits off a replica's name only if there is such a replica, since both may hold "=".
func want(logs []*timeline.Log, text string) *wanted {
	w := &wanted{text: text}
	for _, log := range logs {
		if hash, named := strings.CutPrefix(text, log.Replica+"="); named && hash != "" {
			w.replica, w.text = log.Replica, hash
		}
	}
	if ours := new(history.StateHash); ours.UnmarshalText([]byte(w.text)) == nil {
		w.ours = ours
	}
	w.asValue = canon.AppendText(nil, w.text)
	return w
}

func (w *wanted) matches(e *timeline.Entry, state history.StateHash) bool {
	if w.ours != nil && *w.ours == state {
		return true
	}
	return e.Extra != nil && (e.Extra.OwnHash == w.text || e.Whole() && len(e.Changes) == 1 && bytes.Equal(e.Changes[0].After, w.asValue))
}

func (w *wanted) seeks(log *timeline.Log) bool {
	for _, s := range w.sightings {
		if s.Replica == log.Replica {
			return false
		}
	}
	return w.replica == "" || w.replica == log.Replica
}

type search struct{ hashes [2]*wanted }

// pair picks sightings on two different replicas.
func (s *search) pair() (pair [2]Sighting, found bool) {
	for _, x := range s.hashes[0].sightings {
		for _, y := range s.hashes[1].sightings {
			if x.Replica != y.Replica {
				return [2]Sighting{x, y}, true
			}
		}
	}
	for i, w := range s.hashes {
		if pair[i] = (Sighting{Hash: w.text, Replica: w.replica}); len(w.sightings) > 0 {
			pair[i] = w.sightings[0]
		}
	}
	return pair, false
}

// run reads outward from the likeliest place, so a rough time only saves work,
// and a wrong clock can't hide a hash.
func (s *search) run(logs []*timeline.Log, q AlertQuery) error {
	centres := make([]history.Pos, len(logs))
	var done, total int64
	for i, log := range logs {
		if centres[i] = log.End + 1; !q.Around.IsZero() {
			var err error
			if centres[i], err = log.SeekTime(q.Around); err != nil {
				return err
			}
		}
		total += int64(log.End - log.Expired)
	}
	for near, far := history.Pos(0), history.Pos(history.DefaultInterval); done < total; near, far = far, far+min(3*far, 1<<22) {
		for i, log := range logs {
			centre := max(centres[i], log.Expired+1)
			room := centre - log.Expired - 1
			for _, part := range [][2]history.Pos{{centre - min(far, room), centre - 1 - min(near, room)}, {centre + near, min(centre+far-1, log.End)}} {
				if part[0] > part[1] {
					continue
				}
				if err := s.scan(log, part[0], part[1], centre); err != nil {
					return err
				}
				done += int64(part[1] + 1 - part[0])
			}
			if _, found := s.pair(); found {
				return nil
			}
			if q.Progress != nil {
				q.Progress(done, total)
			}
		}
	}
	return nil
}

// scan looks through one side of the centre. A state can last or recur, so it keeps the sighting nearest to it.
func (s *search) scan(log *timeline.Log, from, to, centre history.Pos) error {
	seeks := [2]bool{s.hashes[0].seeks(log), s.hashes[1].seeks(log)}
	if !cmp.Or(seeks[:]...) {
		return nil
	}
	var nearest [2]*timeline.Entry
	err := Walk(log, from, to, func(e *timeline.Entry, state history.StateHash) error {
		for i, w := range s.hashes {
			if seeks[i] && (nearest[i] == nil || to < centre) && w.matches(e, state) {
				nearest[i] = e
			}
		}
		return nil
	})
	for i, w := range s.hashes {
		if e := nearest[i]; e != nil {
			w.sightings = append(w.sightings, Sighting{Hash: w.text, Replica: log.Replica, Pos: e.Pos, Time: time.Unix(0, e.Time).UTC()})
		}
	}
	return err
}
