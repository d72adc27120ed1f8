package lineage

import (
	"maps"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// lookupCost is about how many records are read in the time that it takes to look up a key whose last use isn't near.
const lookupCost = 2048

// Values follows the keys of a lineage from some place on, as the State there would. But it reads nothing before
// that place until a record needs a key, so its cost goes by the records that it takes, and not by the room's age.
// It may outlive a forest, so each call is given one.
type Values struct {
	state *State
	// unread is the place through which state lacks the lineage's records, or zero once it lacks none that matter.
	unread history.Place
	sought map[string]bool // the keys that even those records don't give
	credit history.Pos     // what lookups may yet cost, before it is cheaper to read them all
}

// ValuesAt begins just after a place.
func (f *Forest) ValuesAt(at history.Place) (*Values, error) {
	v := &Values{sought: map[string]bool{}}
	life := f.At(at)
	if life != nil {
		v.credit = history.Pos(life.Size-min(life.Root().Size, life.Size)) + at.Pos - life.Base
	}
	if life == nil || at.Pos < life.FirstRecord() {
		var err error
		v.state, err = f.StateAt(at)
		return v, err
	}
	v.state, v.unread = &State{Values: map[string]uint64{}, At: at}, at
	e, err := f.Entry(at)
	if err == nil && lists(e) {
		v.Skip(e)
	}
	return v, err
}

// ValuesAtStart begins before the first record of a place's lineage.
func (f *Forest) ValuesAtStart(of history.Place) *Values { return &Values{state: f.Beginning(of)} }

// Of returns what the lineage has left in a key that has been prepared for, if that is known.
func (v *Values) Of(key string) (hash uint64, known bool) {
	hash, known = v.state.Values[key]
	return hash, known || v.state.Complete
}

func lists(e *timeline.Entry) bool { return e.Kind != history.Event && e.Extra.Listed && !e.Whole() }

// Skip takes a record with no regard to what it found.
func (v *Values) Skip(e *timeline.Entry) {
	if v.state.Take(e, nil); lists(e) {
		v.unread = history.Place{}
	}
}

// Advance takes the records through a later place in the same lineage.
func (v *Values) Advance(f *Forest, through history.Place) error {
	for e, err := range f.Between(v.state.At, through) {
		if err != nil {
			return err
		}
		v.Skip(e)
	}
	v.state.At = through
	return nil
}

// Prepare finds what the lineage had left in the keys of its next record. It comes before Take.
func (v *Values) Prepare(f *Forest, e *timeline.Entry) error {
	if v.unread.Replica != "" && lists(e) { // it also says which keys are gone
		return v.readAll(f)
	}
	for _, c := range e.Changes {
		if _, known := v.state.Values[c.Key]; known || v.sought[c.Key] || v.unread.Replica == "" {
			continue
		}
		if c.Key == history.WholeKey || v.credit < lookupCost {
			return v.readAll(f)
		}
		left, _, err := f.search(c.Key, v.unread)
		if err != nil {
			return err
		}
		if left.At.Replica != v.unread.Replica || v.unread.Pos-left.At.Pos > lookupCost {
			v.credit -= lookupCost
		}
		if key := strings.Clone(c.Key); left.Known {
			v.state.Values[key] = left.Hash
		} else {
			v.sought[key] = true
		}
	}
	return nil
}

func (v *Values) readAll(f *Forest) error {
	all, err := f.StateAt(v.unread)
	if err != nil {
		return err
	}
	maps.Copy(all.Values, v.state.Values)
	all.At = v.state.At
	v.state, v.unread = all, history.Place{}
	return nil
}

// Take follows the record at a place, once it has been prepared for, and tells drifted of each key that it doesn't find as it was left.
func (v *Values) Take(e *timeline.Entry, at history.Place, drifted func(key string, left, found uint64)) {
	v.state.Take(e, drifted)
	v.state.At = at
}

// At is the last record that has been taken.
func (v *Values) At() history.Place { return v.state.At }

// TakeForAbsent says that a key of a record which has been prepared for was absent, unless the lineage has given it.
func (v *Values) TakeForAbsent(key string) {
	if _, known := v.state.Values[key]; !known {
		v.state.Values[strings.Clone(key)] = 0
	}
}

// valuesIfUndrifted returns a life's values at a position, if it has stated its hash not long before and no event has shown
// a drift since. Its running hash is then that of its state. Otherwise it returns nil.
func (f *Forest) valuesIfUndrifted(life *Life, pos history.Pos) (*Values, error) {
	const farthest = 1 << 15
	var stated history.Pos
	for e, err := range life.Log.Backward(max(life.FirstRecord(), pos-min(pos, farthest)), pos) {
		if err != nil || e.Whole() {
			return nil, err
		} else if e.Kind != history.Event {
			stated = e.Pos
			break
		}
	}
	if whole, err := life.Root().Whole(); stated == 0 || whole || err != nil {
		return nil, err
	}
	values, err := f.ValuesAt(life.Place(stated))
	if err != nil {
		return nil, err
	}
	drifted := false
	for e, err := range life.Log.Scan(stated+1, pos) {
		if err == nil {
			err = values.Prepare(f, e)
		}
		if err != nil {
			return nil, err
		}
		if values.Take(e, life.Place(e.Pos), func(string, uint64, uint64) { drifted = true }); drifted {
			return nil, nil
		}
	}
	return values, nil
}
