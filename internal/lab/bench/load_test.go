package bench

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
)

// slowTarget saves each record after a fixed delay, and can spoil one.
type slowTarget struct {
	delay   time.Duration
	expired history.Pos // in the log that is spoilt
	spoil   func(*Tally)
	logs    map[LogName]*slowLog
}

type slowLog struct {
	delay    time.Duration
	contents [][]byte
	mu       sync.Mutex
	saved    history.Pos
	due      []time.Time
}

func (s *slowTarget) NewSender() (Sender, error)  { return s, nil }
func (s *slowTarget) Copies() int                 { return 1 }
func (s *slowTarget) Close(context.Context) error { return nil }

func (s *slowTarget) Log(name LogName, _ []string) (Log, error) {
	s.logs[name] = &slowLog{delay: s.delay}
	return s.logs[name], nil
}

func (s *slowTarget) ReadBack(_ context.Context, rooms []string) (map[LogName]*Tally, error) {
	tallies := map[LogName]*Tally{}
	chosen := LogName{Room: rooms[0], Replica: "b"}
	for name, log := range s.logs {
		tally := new(Tally)
		if tallies[name] = tally; name == chosen {
			tally.Expired = s.expired
		}
		for pos := tally.Expired + 1; int(pos) <= len(log.contents); pos++ {
			tally.Add(pos, log.contents[pos-1])
		}
	}
	if s.spoil != nil {
		s.spoil(tallies[chosen])
	}
	return tallies, nil
}

func (l *slowLog) AppendRecord(r *history.Record) error {
	l.contents = append(l.contents, r.AppendContent(nil))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.due = append(l.due, time.Now().Add(l.delay))
	return nil
}

func (l *slowLog) Saved() history.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	for int(l.saved) < len(l.due) && !l.due[l.saved].After(time.Now()) {
		l.saved++
	}
	return l.saved
}

var testTraffic = Traffic{Rate: 8000, Senders: 4, Rooms: 20, Replicas: []int{3, 5}, Keys: 10, Skew: 0.7, Seed: 1, Shards: 1, Workers: 2, Duration: 2 * time.Second}

func TestLoadMeasuresTheRateAndTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := startLoad(t.Context(), testTraffic, &slowTarget{delay: 80 * time.Millisecond, logs: map[LogName]*slowLog{}}, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		got, err := l.measure(Meter{}, func(ctx context.Context) error { return wait.For(ctx, 2*time.Second) })
		if stopErr := l.stop(); err != nil || stopErr != nil {
			t.Fatal(err, stopErr)
		}
		if got.Records < 15_000 || got.Records > 17_000 {
			t.Errorf("saved %d records, want about 16,000", got.Records)
		}
		if got.Waits.P50 < 80*time.Millisecond || got.Waits.Max > 86*time.Millisecond {
			t.Errorf("waits are %+v, want just over 80 ms", got.Waits)
		}
	})
}

func TestLoadFailsUnlessEverythingReadsBack(t *testing.T) {
	for name, c := range map[string]struct {
		expired history.Pos
		spoil   func(*Tally)
		fails   bool
	}{
		"whole":                        {0, nil, false},
		"a lost record":                {0, func(t *Tally) { t.Records-- }, true},
		"a changed record":             {0, func(t *Tally) { t.Digest++ }, true},
		"expiry":                       {50, nil, false},
		"expiry and loss":              {50, func(t *Tally) { t.Records-- }, true},
		"expiry and a changed record":  {50, func(t *Tally) { t.Digest++ }, true},
		"expiry of more than was sent": {history.MaxPos, nil, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			target := &slowTarget{expired: c.expired, spoil: c.spoil, logs: map[LogName]*slowLog{}}
			_, err := Load(t.Context(), Output{io.Discard, io.Discard}, testTraffic, target, Meter{})
			if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "replica b") {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

func TestShardsAddUpToTheRate(t *testing.T) {
	traffic, rate, rooms := testTraffic, 0.0, 0
	for traffic.Shards = 3; traffic.Shard < 3; traffic.Shard++ {
		for _, room := range traffic.rooms(time.Time{}) {
			rate, rooms = rate+room.Rate*float64(room.Replicas), rooms+1
		}
	}
	if rooms != traffic.Rooms || rate < traffic.Rate-1 || rate > traffic.Rate+1 {
		t.Errorf("got %d rooms and %v records a second", rooms, rate)
	}
}

func TestSpreadTakesNearestRanks(t *testing.T) {
	var values []int
	for i := 200; i > 0; i-- {
		values = append(values, i)
	}
	if got, want := SpreadOf(values), (Spread[int]{Count: 200, P50: 100, P99: 198, Max: 200}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
