package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"example.com/splitpoint/history"
)

func eventful(seed uint64) Config {
	return Config{
		Seed: seed, Replicas: 4, Events: 6000, Origins: 50, Rate: 661, Keys: 40, Batches: 0.1, Repeats: 0.02, CheckEvery: 900,
		Lag:        []time.Duration{0, time.Second},
		Partitions: []Partition{{Event: 1000, Lasts: 2 * time.Second, Side: []int{0}}},
		Lives: []Life{
			{Kind: Join, Event: 500, Replica: 3}, {Kind: Restart, Event: 1500, Replica: 1},
			{Kind: Rollback, Event: 3000, Replica: 2, Back: 2500}, {Kind: Resync, Event: 4000, Replica: 0, Peer: 1},
		},
	}
}

func TestHealthyReplicasDeliverCausallyAndConverge(t *testing.T) {
	logs, _, err := Generate(eventful(1))
	if err != nil {
		t.Fatal(err)
	}
	var states []history.StateHash
	for replica, log := range logs {
		progress, _ := history.Resume(new(history.Origins), history.Checkpoint{})
		for i := range log {
			before := progress.State
			if _, err := progress.Advance(&log[i]); err != nil || progress.Blind || progress.Cut.HasHoles() {
				t.Fatalf("replica %d, record %d: a gap or a missing parent (%v)", replica, i+1, err)
			}
			if log[i].Kind == history.Check && before != progress.State {
				t.Fatalf("replica %d: the check at %d fails", replica, i+1)
			}
		}
		if states = append(states, progress.State); progress.Cut.Size() != 6000 || progress.State != states[0] {
			t.Errorf("replica %d ends with %d events and state %v, not %v", replica, progress.Cut.Size(), progress.State, states[0])
		}
	}
}

func TestEveryDriverGivesTheSameRecords(t *testing.T) {
	config := eventful(2)
	for i, kind := range Kinds {
		config.Faults = append(config.Faults, Fault{Kind: kind, Event: 600 + 800*uint64(i), Replicas: []int{1}, Every: 7, Times: 20})
	}
	logs, truth, _ := Generate(config)
	for name, drive := range map[string]func(*Room, Emit) error{
		"Run":  func(room *Room, emit Emit) error { return room.Run(t.Context(), emit) },
		"Play": func(room *Room, emit Emit) error { return Play(t.Context(), []Track{{room, emit}}, 0) },
	} {
		room, _ := NewRoom(config)
		err := drive(room, func(replica int, r *history.Record) error {
			if !bytes.Equal(r.AppendContent(nil), logs[replica][r.Pos-1].AppendContent(nil)) {
				return fmt.Errorf("replica %d differs at %d", replica, r.Pos)
			}
			return nil
		})
		if err != nil || !reflect.DeepEqual(room.Truth().Splits, truth.Splits) {
			t.Errorf("%s: other records (%v) or another truth", name, err)
		}
	}
}

func TestRunStopsAtAnError(t *testing.T) {
	room, _ := NewRoom(eventful(3))
	full := errors.New("full")
	if err := room.Run(t.Context(), func(int, *history.Record) error { return full }); !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}

func TestSmallPayloadsAverage48Bytes(t *testing.T) {
	logs, _, _ := Generate(Config{Replicas: 1, Events: 5000})
	total := 0
	for _, r := range logs[0] {
		total += len(r.Payload)
	}
	if mean := float64(total) / 5000; math.Abs(mean-48) > 2 {
		t.Errorf("the mean payload is %.1f bytes", mean)
	}
}

func TestBadConfigsAreRefused(t *testing.T) {
	for _, config := range []Config{
		{Replicas: 6}, {Rate: -1}, {Faults: []Fault{{Kind: "typo", Event: 1, Replicas: []int{0}}}},
		{Events: 5, Faults: []Fault{{Kind: Skipped, Event: 6, Replicas: []int{0}}}},
		{Faults: []Fault{{Kind: Drift, Event: 1, Replicas: []int{3}}}}, {Lives: []Life{{Kind: Rollback, Event: 5}}},
	} {
		if _, err := NewRoom(config); err == nil {
			t.Errorf("%+v is accepted", config)
		}
	}
}

func discard(int, *history.Record) error { return nil }

func BenchmarkBigRoom(b *testing.B) {
	room, _ := NewRoom(Config{Events: uint64(b.N), Rate: 661, Origins: 5000, Keys: 2_000_000})
	b.ReportAllocs()
	if err := room.Run(context.Background(), discard); err != nil {
		b.Fatal(err)
	}
}

func BenchmarkManyRooms(b *testing.B) {
	var tracks []Track
	for _, config := range Zipf(Config{Events: uint64(b.N), Replicas: 4, Rate: 250_000, Keys: 100}, 60_000, 0.6) {
		room, _ := NewRoom(config)
		tracks = append(tracks, Track{room, discard})
	}
	b.ReportAllocs()
	b.ResetTimer()
	if err := Play(context.Background(), tracks, 0); err != nil {
		b.Fatal(err)
	}
}
