package calm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// That a room which a visit would list raises an alarm is tested on generated rooms, in package truth.

const blockEvery = 15 * time.Second

// arrivalsOf cuts a room into blocks by its records' times.
func arrivalsOf(config sim.Config) []Arrival {
	logs, truth, err := sim.Generate(config)
	Check(err)
	return cut(truth.Replicas, logs)
}

func cut(replicas []string, logs [][]history.Record) (arrivals []Arrival) {
	var chainer history.Chainer
	chains, opened := make([]history.ChainHash, len(logs)), map[string]bool{}
	for at := time.Unix(0, logs[0][0].Time); slices.ContainsFunc(logs, func(log []history.Record) bool { return len(log) > 0 }); {
		at = at.Add(blockEvery)
		var spans []history.Span
		for i := range logs {
			span := history.Span{Replica: replicas[i], Prev: chains[i]}
			for ; len(logs[i]) > 0 && logs[i][0].Time < at.UnixNano(); logs[i] = logs[i][1:] {
				span.Records, chains[i] = append(span.Records, logs[i][0]), span.Next(&chainer, chains[i], &logs[i][0])
			}
			if span.Chain = chains[i]; len(span.Records) > 0 {
				spans, opened[span.Replica] = append(spans, span), true
			}
		}
		if len(spans) > 0 {
			arrivals = append(arrivals, Arrival{Block: Must(block.Append(nil, "room", spans)), At: at, Logs: len(opened)})
		}
	}
	return arrivals
}

func take(r *Room, a Arrival, with reducer.Reducer) (Outcome, error) {
	var replays Replays
	out, err := r.Take(a, &replays)
	if out.Differs != "" {
		return out, out.Differs
	} else if err != nil {
		return out, err
	}
	return out, replays.Check(with, out.Owed)
}

// takeAll demands that nothing is in doubt, or waits for longer than a block.
func takeAll(t testing.TB, r *Room, arrivals []Arrival) (all struct{ Records, Replays int }) {
	t.Helper()
	for i, a := range arrivals {
		out, err := take(r, a, kv.Reducer{})
		if since := r.WaitsSince(); err != nil || out.Doubt != "" || !since.IsZero() && a.At.Sub(since) > blockEvery {
			t.Fatalf("block %d, at %v: %+v, %v, with a wait since %v", i, a.At, out, err, since)
		}
		all.Records, all.Replays = all.Records+out.Records, all.Replays+out.Owed.Len()
	}
	return all
}

func TestAHealthyRoomRaisesNoAlarmAndStaysSmall(t *testing.T) {
	for seed := range uint64(6) {
		r := new(Room)
		all := takeAll(t, r, arrivalsOf(sim.Config{
			Seed: seed, Replicas: 4, Events: 6000, Rate: 20, Keys: 50, Origins: int(seed % 3 * 10), Batches: 0.2,
			CheckEvery: 100, Listed: seed%2 == 0, OwnHash: true,
			Lives: []sim.Life{{Kind: sim.Join, Event: 1000, Replica: 3, Peer: 1}, {Kind: sim.Restart, Event: 2000, Replica: 2, Checked: true}},
		}))
		if all.Replays == 0 || all.Replays > all.Records/2 || !r.WaitsSince().IsZero() || r.Bytes() > 256<<10 {
			t.Errorf("seed %d: %+v, with %d bytes and a wait since %v", seed, all, r.Bytes(), r.WaitsSince())
		}
	}
}

func TestBlocksMayComeTwiceAndOutOfOrder(t *testing.T) {
	config := sim.Config{Events: 1000}
	a, r := arrivalsOf(config), new(Room)
	for i := 1; i+1 < len(a); i += 2 {
		a[i], a[i+1] = a[i+1], a[i]
		a[i].At, a[i+1].At = a[i+1].At, a[i].At
	}
	Equal(t, "records", takeAll(t, r, slices.Concat(a, a[:3])).Records, 3000)
}

func TestALostBlockWaits(t *testing.T) {
	a, r := arrivalsOf(sim.Config{Events: 1000}), new(Room)
	for _, arrival := range slices.Delete(slices.Clone(a), 5, 6) {
		Must(take(r, arrival, kv.Reducer{}))
	}
	if since := r.WaitsSince(); since.IsZero() || since.After(a[6].At) {
		t.Errorf("it waits since %v", since)
	}
	if _, err := take(new(Room), a[1], kv.Reducer{}); !errors.Is(err, ErrUnseeded) {
		t.Errorf("with no first block: %v", err)
	}
	a[0].Others = 1
	if _, err := take(new(Room), a[0], kv.Reducer{}); !errors.Is(err, ErrUnseeded) {
		t.Errorf("with an earlier log: %v", err)
	}
}

func TestALogThatNoBlockHasShownWaits(t *testing.T) {
	a, r := arrivalsOf(sim.Config{Events: 10})[0], new(Room)
	a.Logs++
	Must(take(r, a, kv.Reducer{}))
	Equal(t, "the wait", r.WaitsSince(), a.At)
}

func TestAGapRaisesAnAlarm(t *testing.T) {
	spans := Must(block.Decode(arrivalsOf(sim.Config{Events: 10})[0].Block))
	spans[0].Gap, spans[0].Records = 1, spans[0].Records[1:]
	if _, err := take(new(Room), Arrival{Block: Must(block.Append(nil, "room", spans))}, kv.Reducer{}); !errors.Is(err, errRearranged) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyALogThatHasClosedWithACheckIsLetGoAtAMove(t *testing.T) {
	for _, c := range []struct{ checked, closed bool }{{true, true}, {true, false}, {false, true}} {
		logs, _, err := sim.Generate(sim.Config{Replicas: 2, Events: 400})
		Check(err)
		progress := Must(history.Resume(new(history.Origins), history.Checkpoint{}))
		before, after := logs[1][:200:200], logs[1][200:]
		for i := range before {
			Must(progress.Advance(&before[i]))
		}
		snapshot := history.Record{Pos: 201, Kind: history.Check, Time: after[0].Time, Extra: &history.Extra{State: progress.State, Cut: progress.Cut.Bytes()}}
		if c.checked {
			before = append(before, snapshot)
		}
		snapshot.Kind = history.Restore
		heir := append([]history.Record{snapshot}, after...)
		for i := range heir {
			heir[i].Pos = history.Pos(i + 1)
		}
		r, end := new(Room), history.Place{Replica: "b", Pos: history.Pos(len(before))}
		for _, a := range cut([]string{"a", "b", "heir"}, [][]history.Record{logs[0], before, heir}) {
			if c.closed {
				a.Closed = []history.Place{end}
			}
			Must(take(r, a, kv.Reducer{}))
		}
		Equal(t, "nothing waits", r.WaitsSince().IsZero(), c.checked && c.closed)
	}
}

func BenchmarkTake(b *testing.B) {
	arrivals, records := arrivalsOf(sim.Config{Events: 20_000, Rate: 7}), 0
	for b.Loop() {
		records += takeAll(b, new(Room), arrivals).Records
	}
	b.ReportMetric(float64(b.Elapsed())/float64(records), "ns/record")
}
