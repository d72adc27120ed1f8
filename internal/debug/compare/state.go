package compare

import (
	"bytes"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// recordedState follows all the keys of one log, for a reducer that can't tell which of them an event has read.
type recordedState struct {
	*examination
	values map[string][]byte // nil if they aren't known
	sum    uint64            // of their hashes
	life   *lineage.Life
	at     history.Pos
}

// replay checks an event on all that its replica held. The events must come in order.
func (s *recordedState) replay(e *timeline.Entry) (finding, error) {
	if err := s.moveBefore(e); err != nil || s.values == nil {
		return finding{verdict: replay.Unknown}, err
	}
	return s.checkOnce(fingerprint(^s.seed+s.sum, e.Record), func() *timeline.Entry { return replay.Widen(e, s.values, true) })
}

func (s *recordedState) moveBefore(e *timeline.Entry) error {
	forest, err := s.forest()
	if err != nil {
		return err
	}
	before := history.Place{Replica: e.Log.Replica, Pos: e.Pos - 1}
	life, from := forest.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos}), s.at+1
	isSameLife := life == s.life
	s.life, s.at = life, before.Pos
	if !isSameLife || len(e.Log.Lacks(from, e.Pos)) > 0 {
		return s.load(forest, before)
	}
	for record, err := range e.Log.Scan(from, before.Pos) {
		switch {
		case err != nil:
			return err
		case record.Kind != history.Event && record.Extra.Listed:
			s.values, s.sum = map[string][]byte{}, 0
		case s.values == nil:
			continue
		}
		for _, c := range record.Changes {
			s.set(c.Key, c.After)
		}
	}
	return nil
}

func (s *recordedState) load(forest *lineage.Forest, at history.Place) error {
	s.deciding.Lock() // for the forest
	defer s.deciding.Unlock()
	held, err := inspect.StateAt(forest, at, s.replayer)
	if s.values, s.sum = nil, 0; inspect.IsRefusal(err) {
		return nil
	}
	s.values = make(map[string][]byte, len(held))
	for _, v := range held {
		s.set(v.Key, v.Value)
	}
	return err
}

// set copies what it is given, so as to hold on to no page of the log.
func (s *recordedState) set(key string, value []byte) {
	s.sum += lineage.Hash(key, value) - lineage.Hash(key, s.values[key])
	if len(value) == 0 {
		delete(s.values, key)
	} else {
		s.values[strings.Clone(key)] = bytes.Clone(value)
	}
}
