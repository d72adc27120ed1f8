package block

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
)

// wishes are the ways to choose the keys that must be loud.
var wishes = map[string]func(uint64) bool{
	"no key":    func(uint64) bool { return false },
	"some keys": func(hash uint64) bool { return hash%5 == 0 },
	"every key": nil,
}

// checkOutline holds a block's outlines against its decoding, and returns how many of their keys were quiet.
func checkOutline(t *testing.T, o *Outline, spans []history.Span) (quiet int) {
	t.Helper()
	b := Must(Open(Must(Append(nil, room, spans))))
	decoded := Must(b.Spans())
	for wish, wanted := range wishes {
		o.Reset()
		earlier := o.Add([]byte("earlier"), 7)
		Check(o.Read(b, wanted))
		if flaw := outlineFlaw(o, decoded, Must(o.AppendTimes(nil, b))); flaw != "" {
			t.Fatalf("with %s wanted: %s", wish, flaw)
		}
		Equal(t, "a text from before", string(o.Bytes(earlier)), "earlier")
		for _, k := range o.Keys {
			if !k.Loud && (wanted == nil || wanted(k.Hash)) {
				t.Fatalf("with %s wanted, %q is quiet", wish, k.Name)
			} else if !k.Loud {
				quiet++
			}
		}
	}
	return quiet
}

// outlineFlaw demands that each record is the decoder's, and that a quiet key has the same unbroken records in every span.
func outlineFlaw(o *Outline, spans []history.Span, times []int64) string {
	cell, uses, extras, extra := 0, o.Uses, o.Extras, OutlineExtra{}
	idOf := func(dot OutlineDot) history.ID { return history.ID{Origin: o.Origins[dot.Origin], Seq: dot.Seq} }
	var firstSpans map[int32]string
	for s, span := range spans {
		quiet, left := map[int32]string{}, map[int32][]byte{}
		for _, r := range span.Records {
			e := &o.Events[o.Cells[cell]]
			if len(extras) > 0 && int(extras[0].Cell) == cell {
				extra, extras = extras[0], extras[1:]
			}
			got := history.Record{ID: idOf(e.OutlineDot), Time: times[cell], Kind: extra.Kind, Payload: r.Payload}
			if cell++; e.Loud {
				got.Payload = o.Bytes(e.Payload)
			}
			for _, parent := range o.ParentsOf(e) {
				got.Parents = append(got.Parents, idOf(parent))
			}
			for i, id := range o.KeysOf(e) {
				k, c := &o.Keys[id], r.Changes[i]
				last, used := left[id]
				if k.Loud != e.Loud || k.Spans>>s&1 == 0 || !used && (k.Found>>s&1 != 0) != (len(c.Before) > 0) {
					return fmt.Sprintf("%+v doesn't fit %+v", k, r)
				}
				if left[id], c.Key = c.After, k.Name; e.Loud {
					c.Before, c.After = o.Bytes(uses[0].Before), o.Bytes(uses[0].After)
					if o.Hash(uses[0].After) != history.KeyHash(c.Key, c.After).Lo || o.Hash(uses[0].Before) != history.KeyHash(c.Key, c.Before).Lo {
						return fmt.Sprintf("wrong hashes for %+v", r)
					}
					uses = uses[1:]
				} else if quiet[id] += fmt.Sprintf("%v %q %q;", r.ID, r.Payload, c); used && !bytes.Equal(last, c.Before) {
					return fmt.Sprintf("the quiet key %q isn't as it was left", k.Name)
				}
				got.Changes = append(got.Changes, c)
			}
			if r.Extra == nil {
				r.Extra = new(history.Extra)
			}
			got.Extra = &history.Extra{Whole: extra.Whole, Listed: extra.Listed, Build: extra.Build, OwnHash: extra.OwnHash, State: extra.State, Cut: extra.Cut}
			if spellOutlined(&got) != spellOutlined(&r) {
				return fmt.Sprintf("got %s\nwant %s", spellOutlined(&got), spellOutlined(&r))
			}
		}
		if s == 0 {
			firstSpans = quiet
		} else if fmt.Sprint(quiet) != fmt.Sprint(firstSpans) {
			return fmt.Sprintf("span %d has other records on a quiet key", s)
		}
	}
	if len(uses) > 0 || cell != len(o.Cells) {
		return "it has too much"
	}
	return ""
}

func spellOutlined(r *history.Record) string {
	x := r.Extra
	return fmt.Sprintf("%v %v %v %v %q %q %v %v %q %q %v %q", r.Kind, r.Time, r.ID, r.Parents, r.Payload, r.Changes, x.Whole, x.Listed, x.Build, x.OwnHash, x.State, x.Cut)
}

// nearCopies returns spans that are the first of some others, each with up to one record dropped, moved, repeated or changed.
func nearCopies(random *rand.Rand, of []history.Span) (spans []history.Span) {
	for i := 0; i < 3 && len(of) > 0; i++ {
		records := slices.Clone(of[0].Records)
		x, y := random.IntN(len(records)), random.IntN(len(records))
		switch r := &records[x]; random.IntN(8) {
		case 0:
			records = slices.Delete(records, x, min(x+1, len(records)-1))
		case 1:
			records[x], records[y] = records[y], records[x]
		case 2:
			records = slices.Insert(records, y, *r)
		case 3:
			r.Payload = []byte("other")
		case 4, 5:
			if r.Changes = slices.Clone(r.Changes); len(r.Changes) > 0 {
				c := &r.Changes[random.IntN(len(r.Changes))]
				*[]*[]byte{&c.Before, &c.After}[y%2] = [][]byte{nil, []byte("1")}[x%2]
			}
		}
		for j := range records {
			records[j].Pos = history.Pos(j + 1)
		}
		spans = append(spans, history.Span{Replica: fmt.Sprint(i), Records: records})
	}
	return spans
}

func TestOutlinesAgreeWithTheDecoder(t *testing.T) {
	o, quiet := new(Outline), 0
	for seed := range uint64(8) {
		quiet += checkOutline(t, o, eventful(t, seed, 40+seed*seed*10))
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		src, logs := simulate(t, sim.Config{Seed: seed, Replicas: 3, Events: 40, Keys: 30, Batches: 0.2, Puts: 0.1, OwnHash: seed%2 == 0}, 64)
		quiet += checkOutline(t, o, nearCopies(random, readAll(t, src, logs, 1, 64)))
		checkOutline(t, o, arbitrarySpans(random))
		checkOutline(t, o, nearCopies(random, arbitrarySpans(random)))
	}
	if quiet < 1000 {
		t.Errorf("only %d keys were quiet", quiet)
	}
}

func TestALongChainOfSharedKeysIsLoudThroughout(t *testing.T) {
	spans := []history.Span{{Replica: "a"}, {Replica: "b"}}
	for i := range 20 * spreadRounds {
		for s := range spans {
			changes := []history.Change{{Key: fmt.Sprint("k", 1000+i)}, {Key: fmt.Sprint("k", 1001+i)}}
			spans[s].Records = append(spans[s].Records, history.Record{Pos: history.Pos(i + 1), ID: history.ID{Origin: "o", Seq: uint64(i + 1)}, Changes: changes})
		}
	}
	spans[1].Records[20*spreadRounds-1].Changes[1].After = []byte("1")
	Equal(t, "the quiet keys", checkOutline(t, new(Outline), spans), 0)
}

// FuzzOutline demands no panic for any bytes, and a true outline once the encoder has written what they decode to.
func FuzzOutline(f *testing.F) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		for _, spans := range [][]history.Span{eventful(f, seed, 30), arbitrarySpans(random), nearCopies(random, eventful(f, seed, 30))} {
			encoded := Must(Append(nil, room, spans))
			f.Add(encoded[:len(encoded)-checksumBytes])
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		b, err := Open(withChecksum(body))
		if err != nil || len(b.Extents) > MaxOutlinedSpans {
			return
		}
		o := new(Outline)
		for _, wanted := range wishes {
			if o.Read(b, wanted) == nil {
				_, _ = o.AppendTimes(nil, b) // either outcome will do
			}
		}
		if spans, err := b.Spans(); err == nil {
			checkOutline(t, o, spans)
		}
	})
}
