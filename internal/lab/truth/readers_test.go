package truth_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	asking "example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// unshownDrifts returns the keys that drifted on the way to a moment, and that no record in view has given or hashed since.
func unshownDrifts(m *sim.Moment, view truth.View) map[string]bool {
	unshown, given := map[string]bool{}, map[string]bool{}
	for ; m != nil; m = m.Prev {
		if r := m.Record; r != nil && r.Pos > view.Expired[m.Replica] {
			if r.Kind != history.Event && !r.Whole() {
				break
			}
			for _, c := range r.Changes {
				given[c.Key] = true
			}
		}
		for _, key := range m.Wrong {
			if m.Fault == sim.Drift && !given[key] && key != sim.Unrecorded {
				unshown[key] = true
			}
		}
	}
	return unshown
}

func hasDrifted(m *sim.Moment) bool { return m != nil && (m.Fault == sim.Drift || hasDrifted(m.Prev)) }

// heldAt returns the events that a moment's state holds, and whether it has all their parents.
func heldAt(m *sim.Moment) (held map[history.ID]bool, closed bool) {
	held = map[history.ID]bool{}
	var parents []history.ID
	for ; m != nil; m = m.Prev {
		if r := m.Record; r != nil && r.Kind == history.Event {
			held[r.ID], parents = true, append(append(parents, r.Parents...), history.ID{Origin: r.ID.Origin, Seq: r.ID.Seq - 1})
		}
	}
	return held, !slices.ContainsFunc(parents, func(id history.ID) bool { return id.Seq > 0 && !held[id] })
}

func (t *trial) lastMoment(replica string) *sim.Moment {
	return t.room.At(history.Place{Replica: replica, Pos: history.Pos(len(t.room.Log(replica)))})
}

// readers holds `state`, `diff` and `show` to the real states.
type readers struct {
	*trial
	asker *asking.Asker
	view  truth.View
}

func (t *trial) askReaders(ctx context.Context, view truth.View) (failed *failure) {
	if t.style.Whole > 0 || len(view.Gaps) > 0 {
		return noRoom
	}
	view.Expired = maps.Clone(view.Expired)
	r := readers{t, &asking.Asker{Source: expect.Must(t.capture(ctx, view, pick(t.plan, unswept, swept))), Reducer: t.room.Reducer}, view}
	for i, replica := range t.room.Replicas {
		last := t.lastMoment(replica)
		some := t.room.At(history.Place{Replica: replica, Pos: 1 + history.Pos(t.IntN(int(last.Record.Pos)))})
		failed = worse(failed, worse(worse(r.checkState(ctx, last), r.checkState(ctx, some)), r.checkShow(ctx, some.Record)))
		for _, other := range t.room.Replicas[:i] {
			failed = worse(failed, r.checkDiff(ctx, last, t.lastMoment(other)))
		}
	}
	return failed.asked(ofReaders)
}

func cutAt(moments ...*sim.Moment) asking.Cut {
	cut := asking.Cut{Room: roomName}
	for _, m := range moments {
		cut.Replicas, cut.At = append(cut.Replicas, m.Replica), append(cut.At, source.Bound{Replica: m.Replica, Pos: m.Record.Pos})
	}
	return cut
}

// checkFailure accepts a refusal unless each state comes of whole and sound records, with no snapshot on the way.
func (r readers) checkFailure(verb string, err error, moments ...*sim.Moment) *failure {
	if !inspect.IsRefusal(err) {
		return fail(r.room, r.view, verb+": an error", "%v at %v", err, cutAt(moments...).At)
	}
	for _, m := range moments {
		for ; m != nil; m = m.Prev {
			if len(r.view.Expired) > 0 || m.Fault == sim.Drift || m.Record != nil && m.Record.Kind == history.Restore {
				return nil
			}
		}
	}
	failed := fail(r.room, r.view, verb+": a needless refusal", "%v at %v", err, cutAt(moments...).At)
	failed.Miss = true
	return failed
}

func (r readers) checkState(ctx context.Context, m *sim.Moment) *failure {
	if _, closed := heldAt(m); !closed { // a bound there may take in a parent that comes later
		return nil
	}
	values, _, err := asking.ReadAt(ctx, r.asker, cutAt(m), func(at []*inspect.Point) ([]inspect.Value, error) {
		return inspect.State(at[0], inspect.StateQuery{})
	})
	given, held, unshown := sim.State{}, realState(m), unshownDrifts(m, r.view)
	for _, v := range values {
		given[v.Key] = v.Value
	}
	for _, key := range unequalKeys(given, held) {
		if !unshown[key] && (err == nil || given[key] != nil) {
			return fail(r.room, r.view, "state: another value", "%q at %v is %s, not %s (%v)", key, cutAt(m).At, held[key], given[key], err)
		}
	}
	if err != nil {
		return r.checkFailure("state", err, m)
	}
	return nil
}

func unequalKeys(x, y sim.State) (keys []string) {
	for _, key := range slices.Concat(slices.Collect(maps.Keys(x)), slices.Collect(maps.Keys(y))) {
		if key != sim.Unrecorded && !bytes.Equal(x[key], y[key]) {
			keys = append(keys, key)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// checkDiff asks only about two moments with the same events, since no state at a constructed cut is a fact.
func (r readers) checkDiff(ctx context.Context, x, y *sim.Moment) *failure {
	ours, closed := heldAt(x)
	if theirs, _ := heldAt(y); !closed || !maps.Equal(ours, theirs) {
		return nil
	}
	found, _, err := asking.ReadAt(ctx, r.asker, cutAt(x, y), func(at []*inspect.Point) ([]inspect.Difference, error) {
		return inspect.Diff(at[0], at[1], inspect.StateQuery{})
	})
	a, b, unshown := realState(x), realState(y), unshownDrifts(x, r.view)
	maps.Copy(unshown, unshownDrifts(y, r.view))
	for _, d := range found {
		if !unshown[d.Key] && (!isValue(d.Values[0], a[d.Key]) || !isValue(d.Values[1], b[d.Key])) {
			return fail(r.room, r.view, "diff: other values", "%q at %v is %s and %s, not %s (%v)", d.Key, cutAt(x, y).At, a[d.Key], b[d.Key], d.Values, err)
		}
	}
	if err != nil {
		return r.checkFailure("diff", err, x, y)
	}
	for _, key := range unequalKeys(a, b) {
		if !unshown[key] && !slices.ContainsFunc(found, func(d inspect.Difference) bool { return d.Key == key }) {
			return fail(r.room, r.view, "diff: leaves a key out", "%q at %v", key, cutAt(x, y).At)
		}
	}
	return nil
}

func isValue(given, held []byte) bool {
	return bytes.Equal(given, held) || len(held) == 0 && string(given) == "null"
}

func (r readers) checkShow(ctx context.Context, of *history.Record) *failure {
	if of.Kind != history.Event {
		return nil
	}
	event, err := r.asker.Event(ctx, roomName, of.ID)
	if event == nil {
		return r.checkFailure("show", err, r.lastMoment(r.room.Replicas[0]))
	}
	for _, o := range event.Outcomes {
		if !slices.Contains(r.room.Replicas, o.Replica) {
			continue
		}
		if !r.isFate(o, of.ID) {
			return fail(r.room, r.view, "show: falsely "+string(o.Fate), "%s on %s", of.ID, o.Replica)
		}
	}
	return nil
}

func (r readers) isFate(o inspect.Outcome, id history.ID) bool {
	switch held, _ := heldAt(r.lastMoment(o.Replica)); o.Fate {
	case inspect.Applied:
		record := r.room.At(history.Place{Replica: o.Replica, Pos: o.Pos}).Record
		return record.ID == id && slices.EqualFunc(o.Keys, record.Changes, func(k inspect.Key, c history.Change) bool {
			return k.Key == c.Key && isValue(k.Before, c.Before) && isValue(k.After, c.After)
		})
	case inspect.NotApplied:
		return !held[id]
	case inspect.Inherited:
		return r.style.Unaware || slices.ContainsFunc(r.room.Moments[o.Replica], func(m *sim.Moment) bool {
			held, _ := heldAt(m)
			return held[id]
		})
	default:
		return true
	}
}

// examineByHashes gives a page as a host has it: two real hashes, also where restores have no "from".
func (t *trial) examineByHashes(ctx context.Context) (failed *failure) {
	if t.gaps || t.style.Whole > 0 {
		return noRoom
	}
	for range 3 {
		if view, found := t.anyPage(); found {
			failed = worse(failed, t.askByHashes(ctx, truth.View{States: view.States}))
		}
	}
	return failed
}

func (t *trial) askByHashes(ctx context.Context, view truth.View) *failure {
	search, findable := inspect.AlertQuery{Room: roomName}, true
	hashAt := func(at history.Place) string {
		if t.style.OwnHash {
			return realState(t.room.At(at)).OwnHash()
		}
		return realState(t.room.At(at)).RecordedHash().String()
	}
	for i, at := range view.States {
		search.Hashes[i], findable = fmt.Sprint(at.Replica, "=", hashAt(at)), findable && (t.style.OwnHash || !hasDrifted(t.room.At(at)))
	}
	got, err := inspect.AnswerPage(ctx, expect.Must(t.capture(ctx, view, pick(t.plan, unswept, swept))), search, query(t.room, truth.View{}))
	isElsewhere := func() bool { // no record of its own replica shows its drift, and a copy of that state gives the hash
		var hash, replica string
		var at history.Place
		_, failed := fmt.Sscanf(err.Error(), "the hash %q is not on replica %q, but at position %d of replica %q", &hash, &replica, &at.Pos, &at.Replica)
		hasDriftedToIt := func(state history.Place) bool {
			return state.Replica == replica && hashAt(state) == hash && hasDrifted(t.room.At(state))
		}
		return failed == nil && slices.ContainsFunc(view.States, hasDriftedToIt) && hashAt(at) == hash
	}
	if err != nil && (findable || !strings.Contains(err.Error(), "is nowhere in") && !isElsewhere()) {
		failed := fail(t.room, view, "an error", "%v", err)
		failed.Miss = !findable && strings.Contains(err.Error(), "a state that had drifted")
		return failed.asked(byHashes)
	}
	if got.Alert == nil || got.Alert.Hashes[0].Pos == 0 || got.Alert.Hashes[1].Pos == 0 {
		if !findable {
			return nil
		}
		failed := fail(t.room, view, "a real hash isn't found", "%v: %s", search.Hashes, answer(got.Report))
		failed.Miss = got.Alert == nil || got.Alert.Meaning != inspect.NotFound
		return failed.asked(byHashes)
	}
	found := truth.View{States: got.Alert.States(), Hashed: true}
	for i, at := range found.States {
		if hashAt(at) != hashAt(view.States[i]) && !hasDrifted(t.room.At(at)) && !hasDrifted(t.room.At(view.States[i])) {
			return fail(t.room, view, "a hash is found in another state", "%v", at).asked(byHashes)
		}
	}
	return t.rejected(t.judge.Check(got.Report, found), view, fmt.Sprint(answer(got.Report), "\nfound at ", found.States)).asked(byHashes)
}
