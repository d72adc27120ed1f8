package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// Unrecorded is the key in a real State for what only own_hash covers.
const Unrecorded = "(unrecorded)"

// Style is how a story's replicas are built, and what they write down.
type Style struct {
	Product Product // KV
	Listed  bool    // restores and checks list the state, besides its hash
	From    bool    // a restore says where its snapshot was taken
	Checked bool    // a replica logs a check where it takes a snapshot
	Unaware bool    // a cut gives only each origin's last applied event, and says nothing of skipped ones
	Members bool    // the replicas that haven't left are declared
	OwnHash bool    // each event carries the product's own hash
	// OwnHashOnChecks has each check carry the product's own hash, whether or not events do.
	OwnHashOnChecks bool `json:",omitzero"`
	// TwoBuilds has each replica that misapplies an event run a second build, which
	// always does that. The reducer is then both builds.
	TwoBuilds bool
	// Whole records only the hash of the whole state, and that state at every so many events.
	Whole int
	Pad   int // so many events that do nothing follow each real one
}

// Reality is an enacted story: the records, and the truth that lies behind them.
type Reality struct {
	Style
	Reducer  reducer.Reducer // the right one to give the debugger
	Members  []string        // nil unless they are declared
	Replicas []string        // those with records
	Blank    []Part          // those with a log and no record
	Moments  map[string][]*Moment
}

// Moment is one change to a replica's real state, or one record of it.
type Moment struct {
	Replica  string
	Prev     *Moment          // the state that it began from: for a restore, where the snapshot was really taken
	Record   *history.Record  // nil for a drift
	After    history.Pos      // the replica's last position before it
	Writes   []history.Change // what really happened to the state
	Fault    Kind             // empty unless one was planted here and, but for Content, had an effect
	Wrong    []string         // the keys that the fault left other than they should be
	Migrates bool             // the drift is a change that every loader is meant to make
}

// Log returns a replica's records.
func (r *Reality) Log(replica string) (log []history.Record) {
	for _, m := range r.Moments[replica] {
		if m.Record != nil {
			log = append(log, *m.Record)
		}
	}
	return log
}

// At returns the moment of a record.
func (r *Reality) At(place history.Place) *Moment {
	moments := r.Moments[place.Replica]
	return moments[slices.IndexFunc(moments, func(m *Moment) bool { return m.Record != nil && m.Record.Pos == place.Pos })]
}

// Enact has a story's replicas do their parts.
func Enact(story Story, style Style) *Reality {
	if style.Product == nil {
		style.Product = KV{}
	}
	s := &stage{
		Reality:   &Reality{Style: style, Reducer: style.Product, Moments: map[string][]*Moment{}},
		snapshots: map[int]standing{}, parents: map[history.ID][]history.ID{}, bugs: map[history.ID]*Act{},
	}
	var actors []*actor
	for _, part := range story {
		actors = append(actors, s.cast(part))
	}
	// Each goes on until it needs a snapshot that another has yet to take.
	for moved := true; moved; {
		moved = false
		for _, a := range actors {
			for ; len(a.Acts) > 0 && a.do(a.Acts[0]); a.Acts = a.Acts[1:] {
				moved = true
			}
		}
	}
	for _, a := range actors {
		if len(a.Acts) > 0 {
			panic(fmt.Sprintf("sim: %s waits for snapshot %d, which nobody takes", a.Replica, a.Acts[0].Snapshot))
		}
		if a.pos > 0 {
			s.Replicas = append(s.Replicas, a.Replica)
		}
		if a.Blank {
			s.Blank = append(s.Blank, a.Part)
		}
		if a.pos > 0 && style.Members && !a.Left {
			s.Members = append(s.Members, a.Replica)
		}
	}
	switch {
	case style.Whole > 0:
		s.Reducer = whole{style.Product}
	case style.TwoBuilds:
		s.Reducer = reducer.ByBuild{Builds: map[string]reducer.Reducer{badBuildName: badBuild{style.Product, s.bugs}}, Default: style.Product}
	}
	return s.Reality
}

const badBuildName = "v2"

// stage is what a story's replicas share.
type stage struct {
	*Reality
	origins   history.Origins
	snapshots map[int]standing
	parents   map[history.ID][]history.ID // only for padding
	bugs      map[history.ID]*Act         // of the second build
}

// standing is where a replica stands, and so also a snapshot.
type standing struct {
	state State
	cut   *history.Cut
	last  *Moment
	place history.Place // of a snapshot
}

type actor struct {
	*stage
	Part
	standing
	pos      history.Pos
	time     int64
	build    string
	sinceAll int // events since it last recorded its whole state
}

func (s *stage) cast(part Part) *actor {
	a := &actor{stage: s, Part: part, standing: standing{state: State{}, cut: history.NewCut(&s.origins)}}
	if s.Whole > 0 {
		a.state[history.WholeKey] = a.state.WholeHash()
	}
	for i, act := range part.Acts {
		if s.TwoBuilds && (act.Slip == Ignored || act.Slip == Mistaken) {
			s.bugs[act.ID], a.build = &part.Acts[i], badBuildName
		}
		if s.Pad > 0 && len(act.Parents) > 0 && act.Kind == Apply {
			s.parents[act.ID] = act.Parents
		}
	}
	return a
}

// do reports whether the act could be done yet.
func (a *actor) do(act Act) bool {
	a.time = cmp.Or(act.Time, a.time)
	switch act.Kind {
	case Apply:
		a.apply(act)
		a.pad(act.ID)
	case Mutate:
		a.commit(a.drift(act))
	case Inspect:
		var cut []byte
		if act.Traced {
			cut = a.statedCut()
		}
		a.check(cut, act)
	case Save:
		if a.Checked {
			a.check(a.statedCut(), act)
		}
		a.snapshots[act.Snapshot] = standing{maps.Clone(a.state), a.cut.Clone(), a.last, history.Place{Replica: a.Replica, Pos: a.pos}}
	case Load:
		saved, taken := a.snapshots[act.Snapshot]
		if taken {
			a.restore(saved, act)
		}
		return taken
	case Open:
		a.open(act)
	}
	return true
}

func (a *actor) apply(act Act) {
	if bug := a.bugs[act.ID]; bug != nil && a.build != "" && (act.Slip == 0 || act.Slip == Corrupt) {
		act.Slip, act.Other = bug.Slip, bug.Other
	}
	m := &Moment{Writes: a.outcome(act)}
	var proper []history.Change // nothing, for a repeat
	switch dot := a.origins.Dot(act.ID); {
	case !a.cut.Add(dot):
		m.Fault = Duplicate
	case act.Slip == Corrupt:
		m.Fault, proper = Content, Effect(a.Product, act.ID, act.Other, a.state)
	case act.Slip != 0:
		m.Fault, proper = Misapplied, Effect(a.Product, act.ID, act.Payload, a.state)
	}
	for _, parent := range act.Parents {
		if !a.Unaware {
			a.cut.Mention(a.origins.Dot(parent))
		}
	}
	if m.Fault != "" {
		m.Wrong = Differences(a.state, m.Writes, proper)
	}
	m.Record = &history.Record{ID: act.ID, Parents: act.Parents, Payload: act.Payload, Changes: m.Writes}
	extra := history.Extra{Build: a.build, Whole: a.Whole > 0}
	if extra.Whole {
		if a.sinceAll%a.Whole == 0 {
			extra.Snapshot = a.state.text()
		}
		a.sinceAll++
	}
	if a.commit(m); extra.Whole {
		m.Record.Changes = m.Writes[len(m.Writes)-1:]
	}
	if a.OwnHash {
		extra.OwnHash = a.state.OwnHash()
	}
	if extra.Build != "" || extra.Whole || extra.OwnHash != "" {
		m.Record.Extra = &extra
	}
}

// outcome is what an act's payload does to the state, slip and all.
func (a *actor) outcome(act Act) []history.Change {
	named, reached := a.Product.Keys(act.Payload, a.state)
	switch act.Slip {
	case Dropped, Ignored:
		return listing(nil, a.state, append(named, reached...)...)
	case Mistaken:
		return listing(Effect(a.Product, act.ID, act.Other, a.state), a.state, append(named, reached...)...)
	case Shallow, Unlisted:
		changes := slices.DeleteFunc(Effect(a.Product, act.ID, act.Payload, a.state), func(c history.Change) bool { return slices.Contains(reached, c.Key) })
		if act.Slip == Shallow {
			changes = listing(changes, a.state, reached...)
		}
		return changes
	default:
		return Effect(a.Product, act.ID, act.Payload, a.state)
	}
}

// Differences returns the keys that two sets of changes to a state leave different.
func Differences(state State, x, y []history.Change) (keys []string) {
	after := func(changes []history.Change, key string) []byte {
		if c := (&history.Record{Changes: changes}).Change(key); c != nil {
			return c.After
		}
		return state[key]
	}
	for _, c := range slices.Concat(x, y) {
		if !bytes.Equal(after(x, c.Key), after(y, c.Key)) {
			keys = append(keys, c.Key)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// pad applies an event's padding, and that of any ancestor which the replica
// skipped. Padding has no parents and no children, so it changes no event's rank.
func (a *actor) pad(id history.ID) {
	for i := range a.Pad {
		filler := history.ID{Origin: fmt.Sprint("~", id, "~", i), Seq: 1}
		if a.cut.Has(a.origins.Dot(filler)) {
			return
		}
		a.apply(Act{ID: filler, Payload: []byte(`{"op":"batch","ops":[]}`)})
	}
	for _, parent := range a.parents[id] {
		a.pad(parent)
	}
}

func (a *actor) drift(act Act) *Moment {
	m := &Moment{Fault: Drift, Writes: []history.Change{{Key: Unrecorded, Before: a.state[Unrecorded], After: []byte("1")}}}
	if act.Payload != nil {
		m.Writes = a.outcome(act)
	}
	m.Wrong = Differences(a.state, m.Writes, nil)
	return m
}

func (a *actor) check(cut []byte, act Act) {
	if a.Whole == 0 { // there each event's hashes say as much
		m := &Moment{Record: &history.Record{Kind: history.Check, Extra: &history.Extra{Cut: cut}}}
		a.commit(m)
		if a.describe(m.Record, act); a.OwnHashOnChecks {
			m.Record.Extra.OwnHash = a.state.OwnHash()
		}
	}
}

func (a *actor) restore(saved standing, act Act) {
	a.state, a.cut, a.last, a.sinceAll = maps.Clone(saved.state), saved.cut.Clone(), saved.last, 0
	m := new(Moment)
	if act.Payload != nil {
		m = a.drift(act)
		m.Migrates = act.Migrates
	}
	m.Record = &history.Record{Kind: history.Restore, Extra: &history.Extra{Cut: a.statedCut()}}
	if (a.From || act.Traced) && saved.place.Pos > 0 {
		m.Record.Extra.From = saved.place
	}
	a.commit(m)
	a.describe(m.Record, act)
}

// open gives the stored keys as writes that change nothing, since no replica ever lacked them.
func (a *actor) open(act Act) {
	a.state = State{}
	if act.Payload != nil {
		a.state.Write(Effect(a.Product, act.ID, act.Payload, a.state))
	}
	m := &Moment{Writes: listing(nil, a.state, slices.Collect(maps.Keys(a.state))...)}
	if a.Whole > 0 {
		a.state[history.WholeKey] = a.state.WholeHash()
	}
	m.Record = &history.Record{Kind: history.Restore, Extra: &history.Extra{Cut: a.statedCut()}}
	a.commit(m)
	a.describe(m.Record, act)
}

func (a *actor) statedCut() []byte {
	if a.Unaware {
		return a.cut.Filled().Bytes()
	}
	return a.cut.Bytes()
}

// describe makes a record a statement of the whole state.
func (a *actor) describe(r *history.Record, act Act) {
	switch x := r.Extra; {
	case a.Whole == 0:
		if x.State, x.Listed = a.state.RecordedHash(), a.Listed || act.Listed; x.Listed {
			r.Changes = a.state.listed()
		}
	case a.Listed:
		hash := a.state[history.WholeKey]
		x.Whole, x.Snapshot, x.Listed, x.State = true, a.state.text(), true, history.KeyHash(history.WholeKey, hash)
		r.Changes = []history.Change{{Key: history.WholeKey, After: hash}}
	default:
		x.Whole = true
	}
}

// OwnHash is the product's own hash, which covers the Unrecorded key too.
func (s State) OwnHash() string {
	return s.RecordedHash().Add(history.KeyHash(Unrecorded, s[Unrecorded])).String()
}

// RecordedHash is the state hash that a check gives.
func (s State) RecordedHash() (hash history.StateHash) {
	for key, value := range s {
		if key != Unrecorded {
			hash = hash.Add(history.KeyHash(key, value))
		}
	}
	return hash
}

// commit makes a moment the replica's present. In a Whole room the state's hash is one more key, which is written last.
func (a *actor) commit(m *Moment) {
	if a.state.Write(m.Writes); len(m.Wrong) == 0 && m.Fault != Content {
		m.Fault = ""
	}
	if a.Whole > 0 {
		m.Writes = append(m.Writes, history.Change{Key: history.WholeKey, Before: a.state[history.WholeKey], After: a.state.WholeHash()})
		if a.state.Write(m.Writes); len(m.Wrong) > 0 {
			m.Wrong = []string{history.WholeKey}
		}
	}
	m.Replica, m.Prev, m.After, a.last = a.Replica, a.last, a.pos, m
	if m.Record != nil {
		a.pos++
		m.Record.Pos, m.Record.Time = a.pos, a.time
	}
	a.Moments[a.Replica] = append(a.Moments[a.Replica], m)
}

// Opening returns the restore with which a log would open, if its capture began after some record.
func (r *Reality) Opening(after history.Place) history.Record {
	var path []*Moment
	for m := r.At(after); m != nil; m = m.Prev {
		path = append(path, m)
	}
	s := &stage{Reality: r}
	a := s.cast(Part{})
	for _, m := range slices.Backward(path) {
		if a.state.Write(m.Writes); m.Record != nil && m.Record.Kind == history.Event {
			a.cut.Add(s.origins.Dot(m.Record.ID))
			for _, parent := range m.Record.Parents {
				a.cut.Mention(s.origins.Dot(parent))
			}
		}
	}
	restore := history.Record{Kind: history.Restore, Pos: after.Pos, Time: path[0].Record.Time, Extra: &history.Extra{Cut: a.statedCut()}}
	a.describe(&restore, Act{})
	return restore
}
