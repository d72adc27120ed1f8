package block

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
)

const room = "room-12345"

func simulate(t testing.TB, config sim.Config, spanSize int) (*memory.Source, []source.Log) {
	logs, truth, err := sim.Generate(config)
	src := &memory.Source{SpanSize: spanSize}
	for i := range logs {
		err = errors.Join(err, src.Append(room, truth.Replicas[i], logs[i]...))
	}
	if err != nil {
		t.Fatal(err)
	}
	return src, Must(src.Head(t.Context(), room)).Logs
}

func readAll(t testing.TB, src source.Source, logs []source.Log, from, to int) []history.Span {
	var ranges []source.Range
	for _, log := range logs {
		ranges = append(ranges, source.Range{Replica: log.Replica, From: history.Pos(from), To: min(history.Pos(to), log.End)})
	}
	return Must(src.Read(t.Context(), room, ranges))
}

// eventful returns a room in which everything happens that can.
func eventful(t testing.TB, seed, events uint64) []history.Span {
	config := sim.Config{
		Seed: seed, Replicas: 2 + int(seed%4), Events: events, Origins: int(seed % 3 * 20), Rate: []float64{1, 700}[seed%2],
		Keys: 50, Batches: 0.2, Puts: 0.1, Repeats: 0.05, CheckEvery: events / 3, Listed: true,
		Partitions: []sim.Partition{{Event: events / 4, Lasts: time.Second, Side: []int{0}}},
		Lives:      []sim.Life{{Kind: sim.Rollback, Event: events / 2, Back: events / 3}},
	}
	for i, kind := range sim.Kinds {
		config.Faults = append(config.Faults, sim.Fault{Kind: kind, Event: events/2 + 2*uint64(i+1), Replicas: []int{1}})
	}
	src, logs := simulate(t, config, int(events/2))
	return readAll(t, src, logs, 1, math.MaxInt32)
}

// spell lists all that the spans hold, with nil and empty alike.
func spell(spans []history.Span) (lines []string) {
	for _, span := range spans {
		lines = append(lines, fmt.Sprintf("%q %v %v %v %v %v", span.Replica, span.Epoch, span.Gap, span.Prev, span.Chain, span.Checkpoints))
		for _, r := range span.Records {
			lines = append(lines, fmt.Sprintf("%d %d %q", r.Pos, r.Time, r.AppendContent(nil)))
		}
	}
	return lines
}

func roundTrip(t *testing.T, spans []history.Span) *Block {
	t.Helper()
	encoded := Must(Append([]byte("before"), room, spans))[len("before"):]
	b := Must(Open(bytes.Clone(encoded)))
	decoded := Must(Decode(encoded))
	clear(encoded) // nothing may alias it
	got, want := spell(decoded), spell(spans)
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			t.Fatalf("line %d differs:\n got %.500v\nwant %.500v", i, got[i:][:min(1, len(got)-i)], want[i:][:min(1, len(want)-i)])
		}
	}
	return b
}

func TestSimulatedRoomsComeBack(t *testing.T) {
	for seed := range uint64(12) {
		if err := roundTrip(t, eventful(t, seed, 40+seed*seed*25)).Verify(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// awkward are pieces of text at the edges of what templates understand.
var awkward = []string{
	`"`, `\`, `\"`, `":`, `:`, `,`, `{"n":`, `}`, `0`, `00`, `-`, `-0`, `-7`, `1.05`, `1e-07`, `123`, `"o:1"`, `"o:01"`, `"k"`, `""`, `"abc"`,
	`9223372036854775807`, `-9223372036854775808`, `922337203685477579`, `99999999999999999999999`, "\xff\x00", strings.Repeat(`1,`, maxSlots-1),
}

// arbitrarySpans draws from few enough choices that every prediction both hits and misses.
func arbitrarySpans(random *rand.Rand) []history.Span {
	text := func() (b []byte) {
		for range random.IntN(4) {
			b = append(b, awkward[random.IntN(len(awkward))]...)
		}
		return b
	}
	id := func() history.ID {
		return history.ID{Origin: []string{"o", "", "o:1"}[random.IntN(3)], Seq: []uint64{1, 2, 3, history.MaxPos}[random.IntN(4)]}
	}
	few := func() int { return []int{0, 1, 1, 2, 14, 15, 40}[random.IntN(7)] }
	events := make([]history.Record, 1+random.IntN(8))
	for i := range events {
		events[i] = history.Record{ID: id(), Payload: text()}
		for range few() {
			events[i].Parents = append(events[i].Parents, id())
		}
		for j := range few() {
			events[i].Changes = append(events[i].Changes, history.Change{Key: strings.Repeat("k", j), Before: text(), After: text()})
		}
	}
	unit := []int64{1, 1000, millisecond, 1 << 58}[random.IntN(4)]
	spans := make([]history.Span, random.IntN(4))
	for i := range spans {
		spans[i] = history.Span{Replica: string(text()), Epoch: random.Uint64(), Gap: random.Uint64N(3), Prev: history.ChainHash{byte(i)}}
		first := []history.Pos{1, 77, history.MaxPos - 20}[random.IntN(3)]
		for j := range history.Pos(1 + random.IntN(20)) {
			r := events[random.IntN(len(events))]
			r.Pos, r.Time, r.Stamped, r.Changes = first+j, (random.Int64N(1000)-500)*unit, random.IntN(2) == 0, slices.Clone(r.Changes)
			if len(r.Changes) > 0 {
				c := &r.Changes[random.IntN(len(r.Changes))]
				c.Before, c.After = [][]byte{c.Before, c.After, text()}[random.IntN(3)], [][]byte{c.Before, c.After, text()}[random.IntN(3)]
			}
			switch random.IntN(8) {
			case 0, 1:
				r.Extra = &history.Extra{Build: "v2"}
			case 2:
				r.Kind, r.Extra = history.Kind(random.IntN(3)), &history.Extra{
					Build: string(text()), OwnHash: string(text()), Snapshot: text(), Cut: text(),
					Whole: random.IntN(2) == 0, Listed: random.IntN(2) == 0, State: history.StateHash{Hi: random.Uint64(), Lo: 1},
				}
				if random.IntN(2) == 0 {
					r.Extra.From = history.Place{Replica: string(text()), Pos: history.Pos(1 + random.Uint64N(history.MaxPos))}
				}
			}
			spans[i].Records = append(spans[i].Records, r)
		}
	}
	return spans
}

func TestArbitraryRecordsComeBack(t *testing.T) {
	for seed := range uint64(3000) {
		roundTrip(t, arbitrarySpans(rand.New(rand.NewPCG(seed, 0))))
	}
}

func TestBlocksShareAMemoryUntilItIsReset(t *testing.T) {
	var m Memory
	for round := range uint64(3) {
		var want, got [][]history.Span
		for seed := range uint64(3) {
			spans := eventful(t, 3*round+seed, 300+100*seed)
			decoded, err := roundTrip(t, spans).SpansIn(&m)
			if want, got = append(want, spans), append(got, decoded); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(spell(slices.Concat(got...)), spell(slices.Concat(want...))) {
			t.Fatalf("round %d: the records differ", round)
		}
		m.Reset()
	}
}

func spanOf(payload, before, after []byte) []history.Span {
	r := history.Record{Pos: 1, ID: history.ID{Origin: "o", Seq: 1}, Payload: payload, Changes: []history.Change{{Key: "k", Before: before, After: after}}}
	return []history.Span{{Replica: "a", Records: []history.Record{r}}}
}

func TestLargeValuesComeBack(t *testing.T) {
	noise := make([]byte, 20<<20)
	Must(rand.NewChaCha8([32]byte{}).Read(noise))
	roundTrip(t, spanOf(noise[:1<<20], bytes.Repeat([]byte("7"), 1<<20), []byte("["+strings.Repeat(`"x",`, 1<<18)+"1]")))
	decoded := Must(Decode(Must(Append(nil, room, spanOf(noise, nil, noise)))))
	if r := decoded[0].Records[0]; !bytes.Equal(r.Payload, noise) || !bytes.Equal(r.Changes[0].After, noise) {
		t.Error("20 MB did not come back")
	}
}

func TestHeaderAndCheckpointsNeedNoRecords(t *testing.T) {
	spans := eventful(t, 1, 3000)
	b := Must(Open(Must(Append(nil, room, spans))))
	b.records = nil
	checkpoints, restores := 0, 0
	for i, span := range spans {
		want := Extent{Replica: span.Replica, Epoch: span.Epoch, First: span.First(), Last: span.Last(), Prev: span.Prev, Chain: span.Chain}
		for _, r := range span.Records {
			if want.LastTime, want.MaxTime = r.Time, max(want.MaxTime, r.Time); r.Kind == history.Restore {
				want.Restores = append(want.Restores, r.Pos)
			}
		}
		for _, c := range span.Checkpoints {
			if want.Checkpoints = append(want.Checkpoints, c.Pos); !reflect.DeepEqual(Must(b.Checkpoint(c.Pos, func(e *Extent) bool { return e == &b.Extents[i] })), c) {
				t.Errorf("the checkpoint at %s:%d differs", span.Replica, c.Pos)
			}
		}
		if !reflect.DeepEqual(b.Extents[i], want) {
			t.Errorf("extent is %+v, want %+v", b.Extents[i], want)
		}
		checkpoints, restores = checkpoints+len(want.Checkpoints), restores+len(want.Restores)
	}
	if b.Room != room || checkpoints < 6 || restores == 0 {
		t.Errorf("room %q has %d checkpoints and %d restores", b.Room, checkpoints, restores)
	}
}

func TestEveryFlippedBitAndCutIsCaught(t *testing.T) {
	encoded := Must(Append(nil, room, eventful(t, 0, 40)))
	for i := range encoded {
		for bit := range 8 {
			encoded[i] ^= 1 << bit
			if _, err := Open(encoded); !errors.Is(err, ErrDamaged) {
				t.Fatalf("bit %d of byte %d: %v", bit, i, err)
			}
			encoded[i] ^= 1 << bit
		}
		if _, err := Open(encoded[:i]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%d bytes: %v", i, err)
		}
	}
}

func TestVerifyFindsWhatTheChecksumCannot(t *testing.T) {
	for name, spoil := range map[string]func(*history.Span){
		"record":     func(s *history.Span) { s.Records[3].Payload = []byte("1") },
		"start":      func(s *history.Span) { s.Prev[0]++ },
		"end":        func(s *history.Span) { s.Chain[0]++ },
		"checkpoint": func(s *history.Span) { s.Checkpoints[0].Chain[0]++ },
	} {
		spans := eventful(t, 0, 2100)
		spoil(&spans[0])
		if err := Must(Open(Must(Append(nil, room, spans)))).Verify(); !errors.Is(err, ErrDamaged) {
			t.Errorf("a wrong %s: %v", name, err)
		}
	}
}

func TestAppendRefuses(t *testing.T) {
	for name, span := range map[string]history.Span{
		"no records":            {},
		"position 0":            {Records: []history.Record{{}}},
		"a jump":                {Records: []history.Record{{Pos: 1}, {Pos: 3}}},
		"a stray checkpoint":    {Records: []history.Record{{Pos: 1}}, Checkpoints: []history.Checkpoint{{Pos: 2}}},
		"a restore of no state": {Records: []history.Record{{Pos: 1, Kind: history.Restore}}},
	} {
		if _, err := Append(nil, room, []history.Span{span}); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestSizeTarget(t *testing.T) {
	for _, w := range workloads() {
		if w.name == "mixed" || w.events < 25 {
			continue
		}
		w.blocks = max(1, w.blocks/8)
		blocks, records := w.spans(t)
		var encoded []byte
		for _, spans := range blocks {
			encoded = Must(Append(encoded, room, spans))
		}
		if len(encoded) > 20*records {
			t.Errorf("%v takes %d bytes for %d records", w, len(encoded), records)
		}
	}
}

// The files were written by version 1. Their chains prove that they still mean the same.
func TestVersion1StillOpens(t *testing.T) {
	for _, name := range []string{"testdata/v1-busy.block", "testdata/v1-quiet.block"} {
		if b := Must(Open(Must(os.ReadFile(name)))); b.Verify() != nil || len(b.Extents) == 0 {
			t.Errorf("%s: %v", name, b.Verify())
		}
	}
}

func withChecksum(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(b), crc32.Checksum(b, castagnoli))
}

func TestLaterVersionIsNotDamage(t *testing.T) {
	if _, err := Open(withChecksum([]byte{shortVersion + 1})); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// FuzzDecode mends the checksum, to reach the parsers behind it.
func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		for _, spans := range [][]history.Span{eventful(f, seed, 30), arbitrarySpans(rand.New(rand.NewPCG(seed, 0)))} {
			encoded := Must(Append(nil, room, spans))
			f.Add(encoded[:len(encoded)-checksumBytes])
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if spans, err := Decode(withChecksum(body)); err == nil {
			roundTrip(t, spans)
		}
	})
}

func FuzzValues(f *testing.F) {
	f.Add([]byte(`{"key":"k","ts":123,"value":"abc"}`), []byte(`{"count":5}`), []byte(`{"count":6,"id":"o:1","ts":123,"value":"abc"}`))
	f.Fuzz(func(t *testing.T, payload, before, after []byte) { roundTrip(t, spanOf(payload, before, after)) })
}
