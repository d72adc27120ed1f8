package pack_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/short"
)

func TestShortRunsSpellTheirLog(t *testing.T) {
	l, known, rested := packtest.NewKeyedLog("r", "a", 1, 5000), short.Values{}, 0
	var sender packtest.Sender
	var decoder pack.Decoder
	for from, step := history.Pos(1), history.Pos(0); from <= l.End(); from, step = from+step+1, step*3%2500+1 {
		to := min(from+step, l.End())
		run := Must(decoder.Decode(packtest.PackShort(sender.Shorten(l, 7, from, to))))[0]
		if run.Room != "r" || run.Replica != "a" || run.Epoch != 7 || run.First != from || !run.Follows(l.After[from-1].Chain) || run.Follows(l.After[from].Chain) {
			t.Fatalf("%d-%d came as %+v", from, to, run)
		}
		if want := (from-1)/packtest.Interval*packtest.Interval + 1; run.Since != want {
			t.Fatalf("%d rests on %d, want %d", from, run.Since, want)
		} else if run.Rests() {
			rested++
		}
		for i, content := range run.Contents {
			pos, got := from+history.Pos(i), history.Record{}
			Check(got.ReadContent(Must(known.Spell(nil, content))))
			if got.Time = run.Times[i]; got.Time != l.Records[pos].Time || !slices.Equal(got.AppendContent(nil), l.Records[pos].AppendContent(nil)) {
				t.Fatalf("position %d is %+v, want %+v", pos, got, l.Records[pos])
			}
			chain, isStated := run.ChainAt(pos)
			if isStated != (pos == to || pos%packtest.Interval == 0) || isStated && chain != l.After[pos].Chain {
				t.Fatalf("the chain at %d is %v, %v", pos, chain, isStated)
			}
			if pos%packtest.Interval == 0 {
				clear(known)
			}
			if slices.Contains(run.Restores, pos) != (got.Kind == history.Restore) {
				t.Fatalf("restores %v at %d", run.Restores, pos)
			}
		}
	}
	if rested == 0 {
		t.Error("no run rests on another")
	}
}

func TestAShortRunThatChangesOnceMadeIsRefused(t *testing.T) {
	l := packtest.NewKeyedLog("r", "a", 1, 1100)
	for name, spoil := range map[string]func(*pack.Run){
		"a bit of a content": func(r *pack.Run) { r.Contents[3][len(r.Contents[3])-12] ^= 2 },
		"two contents":       func(r *pack.Run) { r.Contents[0], r.Contents[1] = r.Contents[1], r.Contents[0] },
		"a time":             func(r *pack.Run) { r.Times[2]++ },
		"its place":          func(r *pack.Run) { r.First++ },
		"its basis":          func(r *pack.Run) { r.Since++ },
		"its link":           func(r *pack.Run) { r.Prev[1]++ },
		"its end":            func(r *pack.Run) { r.Chain[15]++ },
		"a checkpoint":       func(r *pack.Run) { r.Checkpoints[0].Chain[0]++ },
	} {
		var sender packtest.Sender
		sender.Shorten(l, 1, 1, 999)
		run := sender.Shorten(l, 1, 1000, 1100)
		spoil(&run)
		if _, err := new(pack.Decoder).Decode(packtest.PackShort(run)); !errors.Is(err, pack.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestWhenABasisIsForgotten(t *testing.T) {
	l := packtest.NewKeyedLog("r", "a", 1, 60)
	var basis pack.Basis
	now := packtest.Start
	for i, step := range []struct {
		wait, lap time.Duration
		first     func()
		rests     bool
	}{
		{}, {wait: 3 * time.Minute, rests: true}, {wait: 2 * time.Minute}, {rests: true},
		{wait: 30 * time.Second, lap: 30 * time.Second}, {first: basis.Drop}, {rests: true},
		{wait: 9 * time.Second, first: basis.Doubt, rests: true}, {wait: time.Second}, {wait: time.Minute, rests: true},
	} {
		if step.first != nil {
			step.first()
		}
		if step.lap == 0 {
			step.lap = time.Hour
		}
		whole := l.Run(255, history.Pos(i+1), history.Pos(i+1))
		now = now.Add(step.wait)
		if run := new(pack.Shortener).Shorten(&whole, &basis, now, step.lap); run.Rests() != step.rests {
			t.Errorf("run %d rests on %d", run.First, run.Since)
		}
	}
}

func FuzzShortPack(f *testing.F) {
	l := packtest.NewKeyedLog("r", "a", 1, 1030)
	var sender packtest.Sender
	packed := packtest.PackShort(sender.Shorten(l, 1, 1020, 1021), sender.Shorten(l, 1, 1022, 1025))
	f.Add(packed[:len(packed)-4])
	f.Fuzz(func(t *testing.T, packed []byte) {
		runs, _ := new(pack.Decoder).Decode(withChecksum(packed))
		for _, run := range runs {
			for pos := run.First; pos <= run.Last(); pos++ {
				if run.ChainAt(pos); run.Short && run.Footing(pos) > pos {
					t.Fatalf("%d rests on %d", pos, run.Footing(pos))
				}
			}
		}
	})
}
