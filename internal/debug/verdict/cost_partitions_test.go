package verdict_test

import (
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// keyCounter counts the keys that a reducer is given.
type keyCounter struct {
	reducer.Reducer
	given *atomic.Int64
	mute  bool // it doesn't say which keys it asks for, as a command can't
}

func (c keyCounter) Apply(event reducer.Event, keys []history.Change) error {
	if c.given.Add(int64(len(keys))); c.mute {
		event.Confined = nil
	}
	return c.Reducer.Apply(event, keys)
}

func TestAWidePartitionTakesNoTimeByTheSquare(t *testing.T) {
	const events = 2000
	for name, c := range map[string]struct {
		work    string // what b does for one event, which is "k1000+1 k1001+1"
		expired history.Pos
		behind  int // events that a has yet to get
		mute    bool
		want    report.Outcome
	}{
		"a fault writes another key":      {"k0+3", 0, 0, true, report.Split},
		"a fault leaves out a key":        {"k1000+1", 0, 500, true, report.Split},
		"a blind start":                   {"", 208, 500, true, report.Agree},
		"a record lists an untouched key": {"k1000+1 k1001+1 k5+0", 0, 500, false, report.Agree},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, a, b := newPlay()
			var toA, toB []deed
			for i := range events {
				toA, toB = append(toA, b.make("k%d+1 k%d+1", i, (7*i+1)%events)), append(toB, a.make("k%d+1 k%d+1", i, (3*i+1)%events))
			}
			a.apply(toA[:events-c.behind]...)
			for i, d := range toB {
				if i == events/2 && c.work != "" {
					b.botch(d, c.work)
				} else {
					b.apply(d)
				}
			}
			src := p.capture()
			src.Expire(room, "a", c.expired)
			src.Expire(room, "b", c.expired)
			counter := keyCounter{p.reducer(), new(atomic.Int64), c.mute}
			Equal(t, "the outcome", ask(t, src, verdict.Query{Reducer: counter}).Outcome, c.want)
			if given := counter.given.Load(); given > 40*events {
				t.Errorf("the reducer was given %d keys for each event", given/(2*events))
			}
		})
	}
}
