package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// levelWholeStates plays two whole states that have had equal hashes throughout.
func levelWholeStates(events int) (p *play, a, b *actor) {
	p, a, b = newPlay()
	a.whole, b.whole = true, true
	run(events, "n+1", a, b)
	return p, a, b
}

func forgetSnapshots(replicas ...*actor) {
	for _, replica := range replicas {
		for _, record := range replica.records {
			delete(record["whole"].(object), "state")
		}
	}
}

func TestAnEventThatBothRecordedAlikeHidesNoDrift(t *testing.T) {
	p, a, b := levelWholeStates(5)
	b.secretly("q=1")
	run(5, "n+1", a, b)
	forgetSnapshots(a, b)
	Equal(t, "the outcome", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, verdict.Split)
}

func TestOpenBugAPeersSnapshotServesCrossingEnds(t *testing.T) {
	OpenBug(t, "peers-snapshots-dont-keep-a-busy-room-from-refusal")
	p, a, b := levelWholeStates(5)
	b.make("k+1")
	b.apply(a.make("n+1"))
	forgetSnapshots(b)
	p.want(t, "agree")
}

func TestOpenBugAnIdleWholeStateAgreesWithAnExpiredLog(t *testing.T) {
	OpenBug(t, "idle-whole-room-is-refused-once-a-log-expires")
	p, a, _ := levelWholeStates(64)
	a.log("check", "")
	src := p.capture()
	for _, replica := range []string{"a", "b"} {
		src.Expire(room, replica, 64)
		src.SetTail(room, replica, source.Live)
	}
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
}

func TestOpenBugASkipNeedsNoSnapshot(t *testing.T) {
	OpenBug(t, "skip-of-a-whole-state-exits-2")
	p, a, b := levelWholeStates(5)
	a.make("k+3")
	run(8, "n+1", a, b)
	forgetSnapshots(a, b)
	Equal(t, "the outcome", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, verdict.Split)
}
