package compare

import (
	"bytes"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// listsAllKeys reports whether a record has its replica's entire state.
func listsAllKeys(r *history.Record) bool { return r.Change(reducer.AllKeys) != nil }

// foundBy returns the state that such a record found.
func foundBy(r *history.Record) replay.Known {
	state := make(replay.Known, len(r.Changes))
	for _, c := range r.Changes {
		state[c.Key] = c.Before
	}
	return state
}

// recordedState is the replay.Keys of one log, for the events that need keys which their records don't list.
// It reads nothing until it is asked. Its user holds examination.deciding, for the forest.
type recordedState struct {
	*examination
	event    *timeline.Entry
	wasAsked bool // about that event

	life     *lineage.Life
	at       history.Pos
	values   map[string][]byte // unless it is complete, with nothing for a key that is known to be absent
	complete bool
	unfound  map[string]bool // the keys that have been sought in vain
	sum      uint64          // of the values' hashes
}

// before returns the state that an event found. The events must come in order.
func (s *recordedState) before(e *timeline.Entry) replay.Keys {
	if s.event, s.wasAsked = e, false; listsAllKeys(e.Record) {
		return foundBy(e.Record)
	}
	return s
}

// fingerprint is that of the event's record and all of the state, if that is known.
func (s *recordedState) fingerprint() (_ uint64, known bool, _ error) {
	err := s.catchUp()
	return fingerprint(^s.seed+s.sum, s.event.Record), s.complete && err == nil, err
}

// All implements replay.Keys.
func (s *recordedState) All() (map[string][]byte, error) {
	if err := s.catchUp(); err != nil || !s.complete {
		return nil, err
	}
	return s.values, nil
}

// Get implements replay.Keys.
func (s *recordedState) Get(key string) (value []byte, known bool, _ error) {
	if err := s.catchUp(); err != nil {
		return nil, false, err
	}
	if value, known = s.values[key]; known || s.complete || s.unfound[key] {
		return value, known || s.complete, nil
	}
	known, err := s.read(key)
	if known {
		s.set(key, s.values[key]) // also if it is absent
	} else {
		s.unfound[strings.Clone(key)] = true
	}
	return s.values[key], known, err
}

// catchUp follows the log to just before the event.
func (s *recordedState) catchUp() error {
	if s.wasAsked {
		return nil
	}
	forest, err := s.forest()
	if err != nil {
		return err
	}
	e, from := s.event, s.at+1
	life := forest.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos})
	isSameLife := life == s.life
	if s.wasAsked, s.life, s.at = true, life, e.Pos-1; !isSameLife {
		return s.load()
	}
	for record, err := range e.Log.Scan(from, s.at) {
		if err != nil {
			return err
		} else if !s.take(record) {
			return s.load()
		}
	}
	return nil
}

// take follows a record, unless that is a hash which may show a change to any key.
func (s *recordedState) take(e *timeline.Entry) bool {
	if e.Kind != history.Event && !e.Extra.Listed {
		return s.complete && e.Extra.State.Lo == s.sum
	} else if e.Kind != history.Event {
		s.values, s.sum, s.complete = map[string][]byte{}, 0, true
	}
	for _, c := range e.Changes {
		s.set(c.Key, c.After)
	}
	return true
}

func (s *recordedState) load() (err error) {
	s.values, s.sum, s.complete, s.unfound = map[string][]byte{}, 0, false, map[string]bool{}
	s.complete, err = s.read()
	return err
}

// read takes what the earlier records give of some keys, or of all. It reports whether the others are known to be absent.
func (s *recordedState) read(keys ...string) (bool, error) {
	forest, err := s.forest()
	if err != nil {
		return false, err
	}
	held, err := inspect.StateAt(forest, s.life.Place(s.at), s.replayer, keys...)
	for _, v := range held {
		s.set(v.Key, v.Value)
	}
	if inspect.IsRefusal(err) {
		return false, nil
	}
	return err == nil, err
}

// set copies what it is given, so as to hold on to no page of the log.
func (s *recordedState) set(key string, value []byte) {
	s.sum += lineage.Hash(key, value) - lineage.Hash(key, s.values[key])
	if len(value) == 0 && s.complete {
		delete(s.values, key)
	} else {
		s.values[strings.Clone(key)] = bytes.Clone(value)
	}
}
