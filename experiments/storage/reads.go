package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store"
)

// probe times a debugger's step in the busiest room until ctx ends: the
// summary, a checkpoint and 1,024 positions of one replica, as blocks. Every
// other step is at the newest records.
func probe(ctx context.Context, s *store.Store) error {
	var took [2][]time.Duration
	for step := 0; ctx.Err() == nil; step++ {
		time.Sleep(20 * time.Millisecond)
		began := time.Now()
		room, err := s.Room("room-0")
		if err != nil {
			return err
		} else if len(room.Logs) == 0 {
			continue
		}
		id, pos := store.RunID{Room: "room-0", Replica: room.Logs[0].Replica, Epoch: epoch}, room.Logs[0].Runs[0].Extents[0].To
		if step%2 == 0 {
			pos = 1 + rand.N(pos)
		}
		_, err = s.Checkpoint(id, pos)
		_, readErr := s.Read(id.Room, []store.Want{{Replica: id.Replica, Epoch: epoch, From: max(pos, 1024) - 1023, To: pos}}, math.MaxInt)
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		took[step%2] = append(took[step%2], time.Since(began))
	}
	for i, name := range []string{"anywhere", "at the end"} {
		if slices.Sort(took[i]); len(took[i]) > 0 {
			fmt.Printf("reads %s: p50 %v, p99 %v\n", name, took[i][len(took[i])/2], took[i][len(took[i])*99/100])
		}
	}
	return nil
}

// refill copies all of one store's blocks into another, as repair does.
func refill(from, to string) error {
	source, err := store.Open(store.Options{Dir: from})
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := store.Open(store.Options{Dir: to})
	if err != nil {
		return err
	}
	defer target.Close()
	var batch []store.Block
	began, before, bytes, imported := time.Now(), cpu(), 0, 0
	for name, err := range source.Rooms("") {
		room, roomErr := source.Room(name)
		var wants []store.Want
		for _, log := range room.Logs {
			wants = append(wants, store.Want{Replica: log.Replica, Epoch: epoch, From: 1, To: history.MaxPos})
		}
		blocks, readErr := source.Read(name, wants, math.MaxInt)
		if err = cmp.Or(err, roomErr, readErr); err != nil {
			return err
		}
		for _, b := range blocks {
			if batch, bytes = append(batch, b), bytes+len(b.Data); bytes-imported > 8<<20 {
				if err := target.Import(batch); err != nil {
					return err
				}
				batch, imported = nil, bytes
			}
		}
	}
	err = target.Import(batch)
	fmt.Printf("copied %d MB in %v, with %v of CPU for both sides\n", bytes>>20, time.Since(began), cpu()-before)
	return err
}
