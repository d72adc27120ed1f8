package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// handedOver returns a room of 100 events that are skimmed and not yet saved, with 10 more after those.
func handedOver(t *testing.T) (*register, []byte) {
	r := newRegister(t)
	r.put(100, nil)
	r.SetTail(room, "a", source.Live)
	handover := r.sweep(verdict.NewSweeper(r, r, kv.Reducer{})).Handover
	r.put(10, nil)
	return r, handover
}

func TestAHandoverSparesTheSameReducerUnsavedWork(t *testing.T) {
	for heir, want := range map[reducer.Reducer]int64{kv.Reducer{}: 10, versioned{version: "2"}: 110} {
		r, handover := handedOver(t)
		sweeper := verdict.NewSweeper(r, r, heir)
		if sweeper.TakeOver(room, handover); r.sweep(sweeper).Examined != want {
			t.Errorf("%#v didn't examine %d events", heir, want)
		}
		r.sweep(sweeper)
		if report := r.ask(heir); report.Outcome != verdict.Agree || report.Examined > 0 || report.Background.Examined != 110 {
			t.Errorf("%#v: %s, with %d events examined now and %d before", heir, gist(report), report.Examined, report.Background.Examined)
		}
	}
}

func FuzzHandover(f *testing.F) {
	f.Add([]byte{0})
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3})
	f.Fuzz(func(t *testing.T, flips []byte) {
		r, handover := handedOver(t)
		for i := range min(len(flips), len(handover)) {
			handover[i] ^= flips[i]
		}
		sweeper := verdict.NewSweeper(r, r, kv.Reducer{})
		sweeper.TakeOver(room, handover)
		if split := Must(sweeper.Sweep(t.Context(), room)).Split; split != nil {
			t.Errorf("listed %+v", split)
		}
	})
}
