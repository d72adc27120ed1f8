package pass

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

var auditing atomic.Bool

// Audited counts the landings that have been audited, and of those the ones that took each short cut.
var Audited struct{ Landings, Damage, Unsure, Owns, Mismatches, Checks, Repeats, Partitions atomic.Int64 }

// Audit has every pass of this process do each landing again, by feeding the records to a copy, and panic unless
// that leaves the same state. It is for tests.
func Audit() { auditing.Store(true) }

func (p *Pass) auditLeap(w *window) error {
	entries := make([][]*timeline.Entry, len(p.lanes))
	for i, l := range p.lanes {
		read, err := l.life.Log.Range(l.At.Pos+1, l.At.Pos+history.Pos(w.lanes[i].records))
		if err != nil {
			return err
		}
		entries[i] = read
	}
	if uint64(w.lanes[0].records) > p.span() {
		Audited.Partitions.Add(1)
	}
	return p.landAudited(w, entries)
}

// landAudited is land, given each lane's records in the window.
func (p *Pass) landAudited(w *window, entries [][]*timeline.Entry) error {
	options := p.opt
	options.Replayer, options.Evidence = p.opt.Replayer.Fork(), nil
	slow := New(p.Clone(), options)
	slow.forest, slow.foreknown, slow.lead.judge.Hasty = p.forest, p.foreknown, p.Hasty()
	for i, l := range slow.lanes {
		l.life, l.fed = p.lanes[i].life, p.lanes[i].fed
	}
	slowErr, err := slow.feedAll(entries), p.land(w)
	if isWrongGuess(slowErr) != isWrongGuess(err) {
		panic(fmt.Sprintf("audit: a round gives %v, and a landing %v", slowErr, err))
	}
	if slowErr == nil && err == nil { // either may have failed to read
		compareStates(slow.State, p.State)
		w.count()
	}
	return err
}

func (p *Pass) feedAll(entries [][]*timeline.Entry) error {
	for i, l := range p.lanes {
		for _, e := range entries[i] {
			p.Records++
			if err := p.feed(l, e); err != nil {
				return err
			}
		}
	}
	return p.settle()
}

func (w *window) count() {
	note := func(counter *atomic.Int64, happened bool) {
		if happened {
			counter.Add(1)
		}
	}
	note(&Audited.Landings, true)
	note(&Audited.Damage, len(w.damaged) > 0)
	note(&Audited.Unsure, w.unsure > 0)
	note(&Audited.Owns, w.ownsThinned)
	note(&Audited.Mismatches, w.ownsThinned && len(w.mismatches) > 0)
	note(&Audited.Checks, len(w.lanes[0].checks) > 0)
	note(&Audited.Repeats, len(w.lanes[0].repeats) > 0)
}

func compareStates(slow, quick *State) {
	if bytes.Equal(encodeForAudit(slow), encodeForAudit(quick)) {
		return
	}
	diagnosis := must(cbor.DiagOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 26, ByteStringText: true}.DiagMode())
	want, got := must(diagnosis.Diagnose(encodeForAudit(slow))), must(diagnosis.Diagnose(encodeForAudit(quick)))
	same := 0
	for same < min(len(want), len(got)) && want[same] == got[same] {
		same++
	}
	panic(fmt.Sprintf("audit: at %v, after\n%s\na round gives\n%.600s\nand a landing\n%.600s", quick.Lanes(), want[max(same-600, 0):same], want[same:], got[same:]))
}

var auditEncoding = must(cbor.EncOptions{Sort: cbor.SortCanonical, NilContainers: cbor.NilContainerAsEmpty, String: cbor.StringToByteString}.EncMode())

// encodeForAudit leaves out the counts of replays, and those parts of a kept record that its step doesn't use, which twins may swap.
func encodeForAudit(s *State) []byte {
	stored := s.Store()
	stored.Tried, stored.Failed = 0, 0
	slices.SortFunc(stored.Pairs, func(x, y *pairing) int { return slices.Compare(x.Lanes[:], y.Lanes[:]) })
	for _, l := range stored.Lanes {
		for i, step := range l.Steps {
			if r := step.Record; r != nil {
				l.Steps[i].Record = &history.Record{ID: r.ID, Parents: r.Parents, Payload: r.Payload, Changes: r.Changes, Extra: &history.Extra{Build: r.MarkedBuild()}}
			}
		}
	}
	return must(auditEncoding.Marshal([]any{stored, s.differing}))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
