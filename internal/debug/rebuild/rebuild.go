// Package rebuild works out the state that a replica should have. It applies the events of its lineage again, each
// once, with a state of its own: so no wrong outcome, repeat, drift or spoilt snapshot on the way leaves a trace.
//
// It can't add an event that the lineage never had. The result's cut says which those are.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// ErrUnknown is the refusal for a state that the records and the reducer don't settle.
var ErrUnknown = errors.New("the state is unknown")

// Query names the state.
type Query struct {
	Room, Replica string
	// Since, unless it is zero, is the caller's word that the lineage was sound up to there.
	Since    source.Bound
	Replayer *replay.Replayer
	Progress func(done, total int64) // optional
}

// Result is a state that has been rebuilt.
type Result struct {
	Restore *history.Record // has the state and its cut
	From    history.Place   // the last record that was taken as it is; position zero is a log's start
	Through history.Place
	Events  int64 // that were applied
	// Departs is the first event that came out otherwise than its record says, or nil.
	Departs *history.ID
	Notes   []string
}

// state is a replica's state, by keys or whole.
type state interface {
	// foresee is told of the events that apply will get next.
	foresee(events []*timeline.Entry) error
	// apply fails unless the replay's outcome is sure.
	apply(e *timeline.Entry) (replay.Result, error)
	// try returns the values that apply would change, and leaves the state as it is.
	try(e *timeline.Entry) (map[string]string, error)
	// hashes returns those of its keys, in a map that is the caller's.
	hashes() map[string]history.StateHash
	// fill gives a restore the state.
	fill(restore *history.Record) error
}

const (
	// A batch of records is foreseen together. These bound it.
	batchRecords, batchBytes = 4 * replay.Seats, 16 << 20
	// mostRepeated bounds the events that come out otherwise than recorded, and are repeated to see whether that is luck.
	mostRepeated = 16
)

// rebuilder goes along a path.
type rebuilder struct {
	*path
	Query
	Result
	state      state
	applied    *history.Cut // the events that the state holds. A snapshot's cut may claim one that was skipped.
	firstBuild string
	drifts     *drifts
	rivals     rivals
	departures int
	// startIsTaken says that the start isn't empty, that no record leads to it, and that the caller has named no position.
	startIsTaken bool
	// mayRepeat has the origins of which a log that began in a running room has only ignored events so far.
	// It may have had those before it began. Once a record has stated the cut, it is nil.
	mayRepeat map[uint32]bool
}

// Replica rebuilds the state that a replica has now, or had at its close.
func Replica(ctx context.Context, src source.Source, q Query) (rebuilt *Result, err error) {
	span := verdict.Span{Room: q.Room, Replicas: []string{q.Replica}, AtItsEnd: true, HearsPeers: true}
	err = inspect.ReadCovered(source.InBulk(source.ForQuestion(ctx, nil)), src, span, func(room *timeline.Room, covered *verdict.Coverage) error {
		if _, err := ask.FindLogs(room, q.Replica); err != nil {
			return err
		} else if err := covered.Require(); err != nil {
			return err
		}
		p, err := findPath(room, q)
		if err != nil {
			return err
		}
		r := &rebuilder{path: p, Query: q, Result: Result{Through: p.end}}
		if err := r.requireSoundStart(covered); err != nil {
			return err
		}
		rebuilt, err = r.rebuild()
		return err
	})
	return rebuilt, err
}

// requireSoundStart fails if the path begins with a state that nobody vouches for, and that may not be what the events made.
func (r *rebuilder) requireSoundStart(covered *verdict.Coverage) error {
	for _, root := range r.unsourced {
		if root.Start == timeline.Restored && (root != r.root || !r.isVouched) {
			if err := covered.RequireLoad(root.Begins); err != nil {
				return err
			}
		}
	}
	if r.isVouched || r.root.Start == timeline.Born && !r.root.Attached && !r.opensWithList {
		return nil
	}
	if first, err := r.root.First(); err != nil {
		return err
	} else if r.root.Blind() || r.opensWithList || first.State != (history.StateHash{}) {
		r.startIsTaken = r.Since.Replica == ""
		r.Notes = append(r.Notes, fmt.Sprintf("no saved record leads to the state at position %d of replica %q, so it is taken to be sound", r.start.Pos, r.start.Replica))
	}
	return r.requireUnrefuted(r.Replayer)
}

func (r *rebuilder) rebuild() (*Result, error) {
	p, q := r.path, r.Query
	if err := r.begin(); err != nil {
		return nil, err
	}
	var batch []*timeline.Entry
	var read int64
	weight := 0
	for e, err := range p.records() {
		if err != nil {
			return nil, err
		}
		if batch, weight = append(batch, e), weight+int(e.Weight); len(batch) < batchRecords && weight < batchBytes && e.Kind != history.Restore {
			continue
		}
		if err := r.take(batch); err != nil {
			return nil, err
		}
		if read, batch, weight = read+int64(len(batch)), batch[:0], 0; q.Progress != nil {
			q.Progress(read, p.length())
		}
	}
	if err := r.take(batch); err != nil {
		return nil, err
	}
	if p.root.Attached && r.applied.HasHoles() {
		return nil, fmt.Errorf("%w, and no restore or check with a cut says which events the replica had then", inspect.ErrLateStart)
	}
	r.Notes = append(r.Notes, r.drifts.notes()...)
	r.Restore = &history.Record{Kind: history.Restore, Extra: &history.Extra{Cut: r.applied.Bytes()}}
	return &r.Result, r.state.fill(r.Restore)
}

func (r *rebuilder) begin() error {
	whole, err := r.isWhole()
	if err != nil {
		return err
	}
	if whole {
		r.state, err = startWhole(r.path, r.Replayer)
	} else {
		r.state, err = startKeyed(r.path, r.Replayer)
	}
	if err != nil {
		return err
	}
	stood, err := r.progressAt(r.start)
	if err != nil {
		return err
	}
	if r.rivals, err = r.findRivals(); err != nil {
		return err
	}
	r.From, r.applied, r.drifts = r.start, stood.Cut.Clone(), newDrifts(r.state.hashes(), whole)
	if r.root.Attached {
		r.mayRepeat = map[uint32]bool{}
	}
	if k, isKeyed := r.state.(*keyed); isKeyed {
		for _, value := range k.values {
			r.drifts.rules.hadPoint = r.drifts.rules.hadPoint || hasPoint(value)
		}
	}
	if log := r.legs[0].Log; r.start.Pos > log.Expired && len(log.Lacks(r.start.Pos, r.start.Pos)) == 0 {
		first, err := log.At(r.start.Pos)
		if err != nil {
			return err
		}
		r.drifts.rules.meet(first)
	}
	return nil
}

// take applies those of some records that are new events. Only the last may be a restore.
func (r *rebuilder) take(records []*timeline.Entry) error {
	var events []*timeline.Entry
	var changedLoad *timeline.Entry
	isDoubtful := map[*timeline.Entry]bool{}
	for _, e := range records {
		if r.drifts.take(e) && e.Kind == history.Restore {
			changedLoad = e
		}
		if err := r.drifts.mayBeRounding; err != nil {
			return err
		}
		if e.Kind != history.Event {
			if err := r.passState(e); err != nil {
				return err
			}
		} else if !r.predatesCapture(e) {
			if r.noteMayRepeat(e) {
				isDoubtful[e] = true
			}
			if r.applied.Apply(e.Dot, e.ParentDots) {
				events = append(events, e)
			}
		}
	}
	if err := r.state.foresee(events); err != nil {
		return err
	}
	for _, e := range events {
		if err := r.apply(e, isDoubtful[e]); err != nil {
			return fmt.Errorf("event %q, at position %d of replica %q: %w", e.ID, e.Pos, e.Log.Replica, err)
		}
	}
	if changedLoad == nil {
		return nil
	}
	return r.requireStartOutweighs(changedLoad)
}

// requireStartOutweighs fails if a load that has changed the state may be right, and the path's start wrong.
func (r *rebuilder) requireStartOutweighs(load *timeline.Entry) error {
	isOpening := load.Pos == 1 && sourceOf(r.forest.At(history.Place{Replica: load.Log.Replica, Pos: load.Pos})) == nil
	isStartInDoubt := r.startsAtExpiry || r.startIsTaken && isOpening
	switch {
	case !isStartInDoubt || sumOf(r.state.hashes()) == r.drifts.sum:
		return nil
	case r.startsAtExpiry:
		return fmt.Errorf("%w: the load at position %d of replica %q changes the state, and may mend what went wrong before retention begins; give --since to say which state was sound",
			ErrUnknown, load.Pos, load.Log.Replica)
	}
	return fmt.Errorf("%w: replica %q opens with another state than position %d of replica %q leads to, and no saved record leads to either; give --since to say which state was sound",
		ErrUnknown, load.Log.Replica, r.start.Pos, r.start.Replica)
}

func (r *rebuilder) apply(e *timeline.Entry, mayBeRepeat bool) error {
	if err := r.requireOneEffect(e); err != nil {
		return err
	}
	result, err := r.state.apply(e)
	if r.Events++; r.Events == 1 {
		r.firstBuild = e.Build()
	}
	if err != nil || result.Verdict() == replay.Right {
		return err
	} else if mayBeRepeat {
		return fmt.Errorf("%w: the replica ignored it, and may have had it before its log began; give a --since after a check with the state and the cut", ErrUnknown)
	}
	var deadline time.Time // the first gets all its repeats, and the next a round each
	if r.departures++; r.departures > 1 {
		deadline = time.Now()
	}
	if r.departures <= mostRepeated {
		err = r.Replayer.RequireOneOutcome(result, deadline)
	}
	if err != nil || r.Departs != nil {
		return err
	}
	if r.Departs = new(e.ID); r.startsAtExpiry && e.Build() == r.firstBuild {
		return fmt.Errorf("%w: build %q got it wrong, and ran before retention begins too; give --since if the state was sound then", ErrUnknown, e.Build())
	}
	return nil
}

// predatesCapture reports whether a record is of an event that a log which began in a running room had before it began.
func (r *rebuilder) predatesCapture(e *timeline.Entry) bool {
	return r.root.Attached && r.applied.Reaches(e.Dot) && !e.Changed()
}

// noteMayRepeat reports whether the same may be true of a record that the cut doesn't reach.
func (r *rebuilder) noteMayRepeat(e *timeline.Entry) bool {
	switch origin := e.Dot.Origin; {
	case r.mayRepeat == nil:
	case e.Changed():
		delete(r.mayRepeat, origin)
	case !r.applied.Reaches(history.Dot{Origin: origin, Seq: 1}):
		r.mayRepeat[origin] = true
	}
	return r.mayRepeat[e.Dot.Origin]
}

// passState goes on with the rebuilt state in place of a restore's or a check's. In a log that
// began in a running room, their cuts say which events came before. In any other, a snapshot must bring none.
func (r *rebuilder) passState(e *timeline.Entry) error {
	stated, err := history.ReadCut(r.applied.Origins(), e.Extra.Cut)
	switch {
	case err != nil:
		return err
	case r.root.Attached:
		r.applied = r.applied.Union(beforeFirsts(stated, r.applied, r.mayRepeat))
		if len(e.Extra.Cut) > 0 {
			r.mayRepeat = nil
		}
	case e.Kind == history.Restore && !r.applied.Filled().Contains(stated):
		return fmt.Errorf("%w: the snapshot at position %d of replica %q has events that its source's records don't", ErrUnknown, e.Pos, e.Log.Replica)
	}
	return nil
}

// beforeFirsts returns the events of a cut that precede all that another has of their origins, and all of some origins.
func beforeFirsts(cut, other *history.Cut, wholly map[uint32]bool) *history.Cut {
	firsts, earlier := map[uint32]uint64{}, history.NewCut(cut.Origins())
	for first := range other.Firsts() {
		firsts[first.Origin] = first.Seq
	}
	for top := range cut.Tops() {
		if first, has := firsts[top.Origin]; has && !wholly[top.Origin] {
			top.Seq = min(top.Seq, first-1)
		}
		if top.Seq > 0 {
			earlier.AddThrough(top)
		}
	}
	return earlier.Intersect(cut)
}
