package recorder_test

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestACutWithHolesReachesRestoresAndSnapshots(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{TrackCuts: true})
		a, b := w.open(rec, "r"), Must(rec.Log("r", "b"))
		empty := map[string][]byte{}
		state := &recorder.State{Values: empty, Cut: map[string]uint64{"u": 9, "v": 2}, Except: []recorder.Hole{
			{Origin: "u", First: 7, Last: 7}, {Origin: "u", First: 3, Last: 4}, {Origin: "stranger", First: 1, Last: 5}, {Origin: "u", First: 1, Last: 3},
		}}
		w.must(a.Restore(state))
		provenance := Must(a.Snapshot(state))
		w.must(errors.Join(b.Restore(&recorder.State{Values: empty, Provenance: provenance}), b.Append(bare("u", 7))))
		Must(b.Snapshot(&recorder.State{Values: empty}))
		w.must(rec.Close(w.soon()))

		const cut = `"cut":{"u":9,"v":2},"except":[["u:1","u:4"],["u:7","u:7"]],"state":{}`
		Equal(w.T, "the restore", w.line("r", "a", 1), `1,"restore":{`+cut+`}}`)
		Equal(w.T, "the check", w.line("r", "a", 2), `2,"check":{`+cut+`}}`)
		Equal(w.T, "the snapshot's restore", w.line("r", "b", 1), `1,"restore":{`+cut+`,"from":{"replica":"a","pos":2}}}`)
		Equal(w.T, "with a hole filled", w.line("r", "b", 3), `3,"check":{"cut":{"u":9,"v":2},"except":[["u:1","u:4"]],"state":{}}}`)
	})
}

func TestAHoleThatMakesNoSenseIsNeverDroppedFromItsCut(t *testing.T) {
	cut := map[string]uint64{"u": 9}
	for _, state := range []*recorder.State{
		{Except: []recorder.Hole{{Origin: "u", First: 1, Last: 1}}},
		{Cut: cut, Except: []recorder.Hole{{Origin: "u", First: 3}}},
		{Cut: cut, Except: []recorder.Hole{{Origin: "u", Last: 3}}},
		{Cut: cut, Except: []recorder.Hole{{First: 3, Last: 3}}},
		{Cut: cut, Except: []recorder.Hole{{Origin: "u", First: 3, Last: 1 << 63}}},
	} {
		inWorld(t, 3, func(w *world) {
			rec := w.start(recorder.Options{TrackCuts: true})
			log := w.open(rec, "r")
			provenance, err := log.Snapshot(state)
			Equal(w.T, "the snapshot has no cut", hasNoCut("r", provenance) && errors.Is(err, recorder.ErrNoCut), true)
			Equal(w.T, "the restore is invalid", errors.Is(log.Restore(state), recorder.ErrInvalid), true)
			w.must(errors.Join(log.Append(bare("u", 10)), rec.Close(w.soon())))
			w.expect("r", "1-1 3-3 closed")
		})
	}
}

func TestAProvenanceTakesThePlaceOfExcept(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		rec := w.start(recorder.Options{})
		log := w.open(rec, "r")
		state := &recorder.State{Values: map[string][]byte{}, Cut: map[string]uint64{"u": 3}, Except: []recorder.Hole{{Origin: "u", First: 2, Last: 2}}}
		state.Provenance = Must(log.Snapshot(state))
		state.Cut = nil
		w.must(errors.Join(log.Restore(state), rec.Close(w.soon())))
		Equal(w.T, "the restore", w.line("r", "a", 2), `2,"restore":{"cut":{"u":3},"except":[["u:2","u:2"]],"state":{},"from":{"replica":"a","pos":1}}}`)
	})
}
