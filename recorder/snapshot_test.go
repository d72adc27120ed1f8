package recorder_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// line returns a saved record's line, from its position on.
func (w *world) line(room, replica string, pos history.Pos) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	store := w.logs[protocol.LogID{Room: room, Replica: replica}]
	var logs []*succession.Log
	for _, name := range []string{"a", "b"} {
		if l := w.logs[protocol.LogID{Room: room, Replica: name}]; l != nil {
			logs = append(logs, l.resolve(room))
		}
	}
	spans := Must(succession.Read(w.Context(), store, logs, []source.Range{{Replica: replica, From: pos, To: pos}}, true))
	span := spans[slices.IndexFunc(spans, func(s history.Span) bool { return s.First() <= pos && pos <= s.Last() })]
	record := &span.Records[pos-span.First()]
	_, line, _ := strings.Cut(string(lines.Append(nil, room, replica, record, nil)), `"pos":`)
	return strings.TrimSpace(line)
}

func bare(origin string, seq uint64, parents ...history.ID) *recorder.Event {
	return &recorder.Event{ID: history.ID{Origin: origin, Seq: seq}, Parents: parents}
}

func TestASnapshotSuppliesTheCheckTheCutAndTheSource(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec, state := w.start(recorder.Options{TrackCuts: true}), recorder.State{Values: map[string][]byte{"k": []byte("1")}}
		a := w.open(rec, "r")
		w.must(errors.Join(a.Append(bare("u", 1)), a.Close()))
		a = w.open(rec, "r") // a second run, whose positions don't start at 1
		w.must(errors.Join(
			a.Restore(&recorder.State{Cut: map[string]uint64{"u": 1}}),
			a.Append(bare("u", 2, history.ID{Origin: "skipped", Seq: 1})), rec.Flush(w.soon())))
		state.Provenance = Must(a.Snapshot(&state))
		b, other := Must(rec.Log("r", "b")), Must(rec.Log("copy", "b"))
		w.must(errors.Join(b.Restore(&state), b.Append(bare("v", 1)), other.Restore(&state)))
		Must(b.Snapshot(&recorder.State{Whole: &recorder.WholeState{Hash: "h"}}))
		w.must(rec.Close(w.soon()))

		const cut = `"cut":{"skipped":1,"u":2},"except":[["skipped:1","skipped:1"]],"state":{"k":1}`
		Equal(w.T, "the check", w.line("r", "a", 4), `4,"check":{`+cut+`}}`)
		Equal(w.T, "the restore", w.line("r", "b", 1), `1,"restore":{`+cut+`,"from":{"replica":"a","pos":4}}}`)
		Equal(w.T, "one in another room", w.line("copy", "b", 1), `1,"restore":{"cut":{},"state":{"k":1}}}`)
		Equal(w.T, "a check after it", w.line("r", "b", 3),
			`3,"check":{"cut":{"skipped":1,"u":2,"v":1},"except":[["skipped:1","skipped:1"]],"whole":{"hash":"h"}}}`)
	})
}

// hasNoCut reports whether a restore learns from a provenance that its cut is unknown.
func hasNoCut(room string, p recorder.Provenance) bool {
	return errors.Is(p.Read(room), recorder.ErrNoCut)
}

func TestTheRestoreOfASnapshotWithNoCutIsAGap(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{TrackCuts: true})
		log := w.open(rec, "r")
		w.must(errors.Join(log.Append(counted(1)), log.Skip(0)))
		state := &recorder.State{Values: map[string][]byte{}}
		state.Provenance, _ = log.Snapshot(state)
		Equal(w.T, "the host is told", errors.Is(log.Restore(state), recorder.ErrNoCut), true)
		state.Cut = map[string]uint64{"a": 2}
		w.must(errors.Join(log.Restore(state), rec.Close(w.soon())))
		w.expect("r", "1-1 3-3 5-5 closed")
	})
}

func TestASnapshotNeverGuessesItsCut(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{TrackCuts: true})
		w.must(errors.Join(w.open(rec, "continued").Append(counted(1)), w.open(rec, "continued").Close(),
			w.open(rec, "continued").Append(counted(2)), w.open(rec, "skipped").Skip(0), rec.Flush(w.soon())))
		for pos, log := range map[history.Pos][]*recorder.Log{
			0: {w.open(rec, "continued"), w.open(rec, "skipped"), w.open(w.start(recorder.Options{}), "untracked")},
			9: {w.write(rec, "jumped", 7, 8), w.write(rec, "jumps", 1, 7)},
		} {
			for _, l := range log {
				if p, err := l.Snapshot(&recorder.State{Pos: pos}); !hasNoCut(l.Room(), p) || !errors.Is(err, recorder.ErrNoCut) {
					w.Errorf("%s: got %q, %v", l.Room(), p, err)
				}
			}
		}
		Must(w.open(rec, "continued").Snapshot(&recorder.State{Cut: map[string]uint64{"a": 2}}))
	})
}

// storedProvenance is of version 1, and must never be written again.
const storedProvenance recorder.Provenance = "sp1.AXIBYggFAQF1BwBxJYUm"

func TestProvenanceOfVersion1AndADamagedOne(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		for _, damaged := range []recorder.Provenance{storedProvenance[:len(storedProvenance)-4], "sp2" + storedProvenance[3:], "sp1."} {
			if err := log.Restore(&recorder.State{Provenance: damaged}); !errors.Is(err, recorder.ErrInvalid) {
				w.Errorf("%q: got %v", damaged, err)
			}
		}
		w.must(errors.Join(log.Restore(&recorder.State{Provenance: storedProvenance, Values: map[string][]byte{}}), rec.Close(w.soon())))
		w.expect("r", "4-4 closed")
		Equal(w.T, "the restore", w.line("r", "a", 4), `4,"restore":{"cut":{"u":7},"state":{},"from":{"replica":"b","pos":8}}}`)
	})
}
