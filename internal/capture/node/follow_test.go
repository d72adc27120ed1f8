package node_test

import (
	"errors"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func TestFollowGivesWhatReadDoesWhicheverNodeIsFaulty(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 5000, "x") // some of these are in blocks, and some are loose
		sequels := []source.Sequel{{Replica: "a", Epoch: Must(r.reader.Head(r.soon(), "r")).Logs[0].Epoch}}
		expect := func(from history.Pos) {
			t.Helper()
			sequels[0] = source.Sequel{Replica: "a", Epoch: sequels[0].Epoch, From: from}
			defer Must(source.Follow(r.soon(), r.reader, "r", sequels))()
			log := Must(r.reader.Head(r.soon(), "r")).Logs[0]
			if got := sequels[0]; got.Next() != log.End+1 || got.Chain != log.Chain {
				t.Fatalf("from %d: got as far as %d, want %d", from, got.Next()-1, log.End)
			}
			for _, span := range Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: from, To: log.End}})) {
				for _, want := range span.Records {
					if want.Pos >= from && string(sequels[0].Records[want.Pos-from].AppendContent(nil)) != string(want.AppendContent(nil)) {
						t.Fatalf("from %d: record %d differs", from, want.Pos)
					}
				}
			}
		}
		for _, from := range []history.Pos{1, 2048, 4097, 4990, 5000} {
			expect(from)
		}
		end := 5000
		for _, faulty := range r.names() {
			for _, from := range []string{"recorder", "*"} { // it answers but lags, and then doesn't answer
				r.cut(faulty, append(r.names(), from)...)
				r.save(rec, "r", end+1, end+10, "x")
				end += 10
				for back := range 15 { // the first node asked is a random one
					expect(history.Pos(end - back))
				}
				r.heal()
				r.awaitWhole()
			}
		}

		Check(rec.Close(r.soon()))
		r.record("r", end+1, end+5, "y")
		if _, err := source.Follow(r.soon(), r.reader, "r", sequels); !errors.Is(err, source.ErrNotPlain) {
			t.Errorf("after a new run: got %v", err)
		}
	})
}

func TestAMarkIsAbsentOnlyIfItsHomesSaySo(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.cut("n0", "*")
		if mark, err := r.reader.Mark(r.soon(), "r", "k", 0); mark.Value != nil || err != nil {
			t.Errorf("with one home cut off: %v, %v", mark, err)
		}
		r.cut("n1", "*")
		if _, err := r.reader.Mark(r.soon(), "r", "k", 0); !errors.Is(err, source.ErrUnavailable) {
			t.Errorf("with two: %v", err)
		}
	})
}

func TestFollowNoticesALateTail(t *testing.T) {
	closing := func(rec *recorder.Recorder) { Check(Must(rec.Log("r", "a")).Close()) }
	for name, c := range map[string]struct {
		write func(rec *recorder.Recorder, from, to int, letter string)
		next  int // the second run's first position
		end   func(*recorder.Recorder)
	}{
		"moves the next run":     {func(rec *recorder.Recorder, from, to int, letter string) { count(rec, false, to-from+1, letter) }, 12, closing},
		"moves it and goes on":   {func(rec *recorder.Recorder, from, to int, letter string) { count(rec, false, to-from+1, letter) }, 12, func(*recorder.Recorder) {}},
		"fills a gap":            {func(rec *recorder.Recorder, from, to int, letter string) { give(rec, "r", from, to, letter) }, 16, closing},
		"differs from the other": {func(rec *recorder.Recorder, from, to int, letter string) { give(rec, "r", from, to, letter) }, 11, closing},
	} {
		withCluster(t, 3, func(r *rig) {
			old, next := r.recorder("old"), r.recorder("next")
			c.write(old, 1, 10, "x")
			r.flush(old)
			r.cut("old", "*")
			c.write(old, 11, 15, "x")
			c.end(old)
			c.write(next, c.next, 30, "y")
			r.flush(next)
			known := Must(r.reader.Head(r.soon(), "r")).Logs[0]
			sequel := func() []source.Sequel {
				return []source.Sequel{{Replica: "a", Epoch: known.Epoch, From: known.End + 1}}
			}

			c.write(next, 31, 40, "y")
			r.flush(next)
			grown := sequel()
			Must(r.reader.Follow(r.soon(), "r", grown))() // the cheap way
			Equal(t, name+": records that only follow", len(grown[0].Records), 10)

			r.heal()
			r.flush(old)
			if _, err := source.Follow(r.soon(), r.reader, "r", sequel()); !errors.Is(err, source.ErrNotPlain) {
				t.Errorf("a tail that %s: got %v", name, err)
			}
		})
	}
}
