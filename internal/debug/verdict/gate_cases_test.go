package verdict_test

import (
	"context"
	"encoding/json"
	"math/big"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// In each of these rooms just one premise of the gate stands between a split and its being named.

// Replica b rejects a payload as it closes. Its writer may then have used the id for another, by which b is only behind.
func TestAnIdThatWasRejectedAtACloseMayHaveBeenFree(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "n+1", a, b)
	rejected := a.make("n+1")
	rejected.payload = "nothing"
	b.apply(rejected)
	strict := reducer.Func("play", func(event reducer.Event, state reducer.State) error {
		if words(event)[0] != rejected.payload {
			return compute(event, state)
		} else if event.Threw != nil {
			*event.Threw = true
		}
		return reducer.ErrRejected
	})
	Equal(t, "the answer", doubts(ask(t, p.capture(), verdict.Query{Reducer: strict})), "undecided; suspect content a:1 [n]")
}

// Replica b had u:1 before its log began, and a gets it only after the two events that they order differently.
// So they had the same events at no time before an overwrite.
func TestAnOrderIsNotNamedAtAMatchThatALateLogNeverHad(t *testing.T) {
	p, a, b := newPlay()
	early := b.makeAs("u", "j+1")
	beginCapture(b)
	x, y := deed{id: history.ID{Origin: "x", Seq: 1}, payload: "k=1"}, deed{id: history.ID{Origin: "y", Seq: 1}, payload: "k=2"}
	a.apply(x, y)
	b.apply(y, x)
	overwrite := deed{id: history.ID{Origin: "x", Seq: 2}, parents: []string{"y:1"}, payload: "k=9"}
	a.apply(overwrite, early)
	b.apply(overwrite)
	b.apply(a.makeAs("u", "j+1"))
	p.wantDoubts(t, "earlier; suspect order x:1 with y:1 [k] healed")
}

// Replica b's snapshot lacks a parent that its cut claims. That comes after an event which a lacks, so no match shows a duplicate.
func TestASnapshotIsNoDriftIfAnEventThatItClaimsThenChangesIt(t *testing.T) {
	p, a, b := newPlay()
	run(3, "n+1", a, b)
	parent := a.make("k=1")
	b.apply(a.make("j+1"))
	beginCapture(a, b)
	a.log("restore", "state")
	b.log("restore", "state")
	b.make("z+1")
	b.apply(parent)
	p.wantDoubts(t, "undecided; suspect drift [k] between [0 1]")
}

// All three come to hold k = 5, so that is no split. Replica c has it first, in a snapshot with no `from`, which may be all that its own hash shows.
func TestOwnHashesThatDifferJustPastAGuessedSourceAreNoDrift(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	openEmpty(a, b)
	ownHashes := func(ofTheFirst, ofC string) {
		a.own("%s", ofTheFirst)
		b.own("%s", ofTheFirst)
		c.own("%s", ofC)
	}
	run(2, "n+1", a, b)
	c.restores(a, "k=5", "state", false)
	a.secretly("k=5")
	b.secretly("k=5")
	run(1, "n+1", a, b, c)
	ownHashes("x", "y")
	run(1, "k=7", a, b, c)
	ownHashes("z", "z")
	p.wantDoubts(t, "undecided; suspect drift [] between [1 2] healed")
}

// roundedOn is a source whose runs are of today's release, but for one replica's, if any, which release 98968dba recorded.
// Those of a plain memory.Source pass for the first release's.
type roundedOn struct {
	*memory.Source
	replica string
}

func (s roundedOn) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := s.Source.Read(ctx, room, ranges)
	for i := range spans {
		spans[i].Epoch = laterEpoch
	}
	return spans, err
}

// laterEpoch is one for which history.RoundedIn doesn't hold.
const laterEpoch = 1 << 60

func (s roundedOn) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, l := range head.Logs {
		if head.Logs[i].Epoch = laterEpoch; l.Replica == s.replica {
			head.Logs[i].Rounded = history.Between(1, l.End)
		}
	}
	return head, err
}

// addExactly adds its payload to x, to three decimal places.
var addExactly = reducer.Func("exact", func(event reducer.Event, state reducer.State) error {
	sum, _ := new(big.Rat).SetString(string(event.Payload))
	if held, isSet := new(big.Rat).SetString(string(state.Get("x"))); isSet {
		sum.Add(sum, held)
	}
	state.Set("x", []byte(sum.FloatString(3)))
	return nil
})

// adds has a replica record an event of addExactly.
func (a *actor) adds(id, payload, before, after string) {
	a.records = append(a.records, object{
		"id": id, "payload": json.RawMessage(payload), "before": object{"x": json.RawMessage(before)}, "after": object{"x": json.RawMessage(after)},
	})
}

// Both replicas add an exact decimal, which the older recorder stored as its nearest double. Rounded alike, the sound one's records don't add up.
func TestARoomThatIsRoundedAsBeforeConvictsNobodyByReplay(t *testing.T) {
	p, a, b := newPlay()
	a.adds("p:1", "12345678901234.567", "null", "12345678901234.567")
	a.adds("q:1", "1", "12345678901234.567", "12345678901235.567")
	a.adds("r:1", "-12345678901234", "12345678901235.567", "1.567")
	b.adds("p:1", "12345678901234.566", "null", "12345678901234.566")
	b.adds("r:1", "-12345678901234", "12345678901234.566", "9")
	b.adds("q:1", "1", "9", "10")
	Equal(t, "the answer", doubts(ask(t, roundedOn{p.capture(), "b"}, verdict.Query{Reducer: addExactly})), "earlier; suspect misapplied r:1 on b [x]")
}

// Replica b's sum is off in its last digit, from an input that may have been stored as a double. No record has the same inputs.
func TestAReplayThatMissesOnlyALastDigitConvictsNobody(t *testing.T) {
	p, a, b := newPlay()
	a.adds("p:1", "12345678901234.566", "null", "12345678901234.566")
	a.adds("q:1", "1", "12345678901234.566", "12345678901235.566")
	b.adds("q:1", "1", "null", "1")
	b.adds("p:1", "12345678901234.566", "1", "12345678901235.567")
	Equal(t, "the answer", doubts(ask(t, roundedOn{p.capture(), ""}, verdict.Query{Reducer: addExactly})), "undecided; suspect misapplied p:1 on b [x]")
}
