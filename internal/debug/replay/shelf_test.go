package replay

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	stored "example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// adder's state is a number, and so is each payload. A negative one doubles the state first, so that orders matter.
type adder struct {
	hides bool // its hash is only the state's last digit

	loads, calls, open int
	loseEvery          int // calls
}

func (*adder) Name() string { return "adder" }

func (a *adder) hash(n int) []byte {
	if a.hides {
		n %= 10
	}
	return fmt.Appendf(nil, `"%d"`, n)
}

func number(text []byte) (n int) {
	Must(fmt.Sscan(string(text), &n))
	return n
}

func add(n int, payload []byte) int {
	if by := number(payload); by < 0 {
		return (2*n - by + n/10) % 1_000_003
	}
	return n + number(payload)
}

func (a *adder) Apply(event reducer.Event, keys []history.Change) error {
	n := add(number(keys[0].Before), event.Payload)
	keys[0].After, keys[1].After = fmt.Append(nil, n), a.hash(n)
	return nil
}

type holder struct{ *adder }

type heldNumber struct {
	*adder
	n int
}

func (h holder) Load(_ string, state []byte) (reducer.Held, error) {
	h.loads, h.open = h.loads+1, h.open+1
	return &heldNumber{h.adder, number(state)}, nil
}

func (h *heldNumber) Apply(events ...reducer.Event) (hashes [][]byte, err error) {
	if h.calls++; h.loseEvery > 0 && h.calls%h.loseEvery == 0 {
		return nil, reducer.ErrUnloaded
	}
	for _, event := range events {
		h.n = add(h.n, event.Payload)
		hashes = append(hashes, h.hash(h.n))
	}
	return hashes, nil
}

func (h *heldNumber) Save() ([]byte, error) { return fmt.Append(nil, h.n), nil }
func (h *heldNumber) Close()                { h.open-- }

// record returns a log of payloads, with a snapshot now and then. The replica gets the event at wrong wrong.
func record(t *testing.T, a *adder, payloads []int, snapshotEvery, wrong int) []*timeline.Entry {
	src, n := &stored.Source{}, 0
	for i, p := range payloads {
		extra, payload, before := &history.Extra{Whole: true}, fmt.Append(nil, p), a.hash(n)
		if i%snapshotEvery == 0 {
			extra.Snapshot = fmt.Append(nil, n)
		}
		if n = add(n, payload); i == wrong {
			n++
		}
		Check(src.Append("r", "a", history.Record{
			ID: history.ID{Origin: "a", Seq: uint64(i + 1)}, Payload: payload, Extra: extra,
			Changes: []history.Change{{Key: history.WholeKey, Before: before, After: a.hash(n)}},
		}))
	}
	return Must(Must(timeline.Open(t.Context(), src, "r")).Logs[0].Range(1, history.Pos(len(payloads))))
}

func TestHeldStatesGiveWhatSentOnesDo(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 0))
		a, payloads := &adder{hides: seed%2 == 1, loseEvery: []int{0, 3, 17}[seed%3]}, make([]int, 300)
		for i := range payloads {
			payloads[i] = []int{1, 2, 7, -1, -5}[dice.IntN(5)]
		}
		log := record(t, a, payloads, 1+dice.IntN(200), dice.IntN(600))
		sent, held := New(a), New(holder{a})
		for range 200 {
			e := log[dice.IntN(len(log))]
			want, got := Must(sent.Verify(&timeline.Entry{Record: e.Record, Log: e.Log})), Must(held.Verify(&timeline.Entry{Record: e.Record, Log: e.Log}))
			if got != want && (!a.hides || got == Wrong || want == Right) { // a hash that hides may only acquit
				t.Fatalf("seed %d: position %d is %v, want %v", seed, e.Pos, got, want)
			}
			order := make([]*timeline.Entry, dice.IntN(20))
			for i := range order {
				order[i] = log[dice.IntN(len(log))]
			}
			from := BeforeKey(e, 0)
			if a.hides {
				from = WholeValue(a.hash(int(e.Pos)), fmt.Append(nil, e.Pos))
			}
			x, y := Must(sent.ApplyWhole(from, order...)), Must(held.ApplyWhole(from, order...))
			xState, _, xErr := sent.State(x)
			yState, _, yErr := held.State(y)
			if x.Status != y.Status || !bytes.Equal(x.Seen, y.Seen) || !bytes.Equal(xState, yState) || xErr != nil || yErr != nil {
				t.Fatalf("seed %d: from position %d it reached %s (%s, %v), want %s (%s, %v)", seed, e.Pos, yState, y.Seen, yErr, xState, x.Seen, xErr)
			}
		}
		if held.Close(); a.open != 0 {
			t.Fatalf("seed %d: %d states are still held", seed, a.open)
		}
	}
}

func TestOrdersThatComeToOneHashCostNoLoadEach(t *testing.T) {
	a, payloads := &adder{}, make([]int, 4000)
	for i := range payloads {
		payloads[i] = i + 1
	}
	log, r := record(t, a, payloads, 1000, -1), New(holder{a})
	for stretch := range slices.Chunk(log, 4) {
		reversed := slices.Clone(stretch)
		slices.Reverse(reversed)
		for _, order := range [][]*timeline.Entry{stretch, reversed} {
			if got := Must(r.ApplyWhole(BeforeKey(stretch[0], 0), order...)); !bytes.Equal(got.Seen, stretch[3].Changes[0].After) {
				t.Fatalf("position %d: got %s", stretch[3].Pos, got.Seen)
			}
		}
	}
	if a.loads > 8 || r.Calls() > 3*int64(len(log)) {
		t.Errorf("%d loads and %d events for 1,000 stretches of four", a.loads, r.Calls())
	}
}

func TestARebasedHashGoesByTheWholeStateAlone(t *testing.T) {
	log := record(t, &adder{}, []int{1, 2, 3}, 1, -1)[0].Log
	life := log.Lives(log.End)[0]
	at := Must(New(&adder{}).HashAt(life, Must(life.Last()).Cut, log.End))
	if Check(at.Rebase(life)); !at.Sure || at.Hash != history.KeyHash(history.WholeKey, []byte(`"6"`)) {
		t.Errorf("got %+v, which is not the hash of a restore of that state", at)
	}
}

// ownHolder's states also give what their hash hides.
type ownHolder struct{ holder }

type ownNumber struct {
	*heldNumber
	own [][]byte
}

func (h ownHolder) Load(build string, state []byte) (reducer.Held, error) {
	held, err := h.holder.Load(build, state)
	return &ownNumber{heldNumber: held.(*heldNumber)}, err
}

func (h *ownNumber) Apply(events ...reducer.Event) (hashes [][]byte, _ error) {
	h.own = nil
	for _, event := range events {
		hashes, h.own = append(hashes, Must(h.heldNumber.Apply(event))...), append(h.own, fmt.Append(nil, h.n/10))
	}
	return hashes, nil
}

func (h *ownNumber) OwnHashes() [][]byte { return h.own }

func TestStatesThatDifferOnlyInTheirOwnHashDoNotStandInForEachOther(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		a, payloads := &adder{hides: true}, make([]int, 60)
		for i := range payloads {
			payloads[i] = []int{1, 2, 7, -1, -5}[dice.IntN(5)]
		}
		log := record(t, a, payloads, 1+dice.IntN(20), -1)
		sent, held := New(a), New(ownHolder{holder{a}})
		for range 200 {
			from, order := BeforeKey(log[dice.IntN(len(log))], 0), []*timeline.Entry{log[dice.IntN(9)], log[dice.IntN(9)]}
			want, got := Must(sent.ApplyWhole(from, order...)), Must(held.ApplyWhole(from, order...))
			Equal(t, fmt.Sprint("the hash, with seed ", seed), string(got.Seen), string(want.Seen))
		}
	}
}
