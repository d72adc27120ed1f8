// Package table is a product's registry in memory, which tests and benchmarks can slow down, stop or make anew.
package table

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/recorder"
)

// ErrDown is what every call returns while the table is down.
var ErrDown = errors.New("the database is down")

// Table is a recorder.Registry.
type Table struct {
	Adds, Lists atomic.Int64 // that have taken effect

	mu         sync.Mutex
	generation string
	rooms      map[string]map[recorder.Row]bool
	delay      time.Duration
	down       bool
}

// New returns an empty one.
func New() *Table {
	t := new(Table)
	t.Recreate()
	return t
}

// Recreate drops all rows, and begins a new generation.
func (t *Table) Recreate() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.generation, t.rooms = rand.Text(), map[string]map[recorder.Row]bool{}
}

// Restart begins a new generation that continues the present one. It returns a function that puts back a copy from just before.
func (t *Table) Restart() (putBack func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last, copied := t.generation, map[string]map[recorder.Row]bool{}
	for room, rows := range t.rooms {
		copied[room] = maps.Clone(rows)
	}
	t.generation = rand.Text() + recorder.Continues + last
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.generation, t.rooms = rand.Text()+recorder.Continues+last, copied
	}
}

// FailOver drops all rows, and begins a generation that continues only the table's first.
func (t *Table) FailOver() {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := strings.Split(t.generation, recorder.Continues)
	t.generation, t.rooms = rand.Text()+recorder.Continues+names[len(names)-1], map[string]map[recorder.Row]bool{}
}

// Set has each call take some time, with its effect in the middle, or fail.
func (t *Table) Set(delay time.Duration, down bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.delay, t.down = delay, down
}

// Generation is the present one.
func (t *Table) Generation() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.generation
}

// Len counts the rows.
func (t *Table) Len() (rows int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, room := range t.rooms {
		rows += len(room)
	}
	return rows
}

func (t *Table) call(ctx context.Context, effect func()) (generation string, _ error) {
	t.mu.Lock()
	delay, down := t.delay, t.down
	t.mu.Unlock()
	if down {
		return "", ErrDown
	} else if err := wait.For(ctx, delay/2); err != nil {
		return "", err
	}
	t.mu.Lock()
	effect()
	generation = t.generation
	t.mu.Unlock()
	return generation, wait.For(ctx, delay/2)
}

// Add implements recorder.Registry.
func (t *Table) Add(ctx context.Context, row recorder.Row) (string, error) {
	return t.call(ctx, func() {
		if t.Adds.Add(1); t.rooms[row.Room] == nil {
			t.rooms[row.Room] = map[recorder.Row]bool{}
		}
		t.rooms[row.Room][row] = true
	})
}

// Remove implements recorder.Registry.
func (t *Table) Remove(ctx context.Context, rows []recorder.Row) error {
	_, err := t.call(ctx, func() {
		for _, row := range rows {
			if delete(t.rooms[row.Room], row); len(t.rooms[row.Room]) == 0 {
				delete(t.rooms, row.Room)
			}
		}
	})
	return err
}

// List implements recorder.Registry.
func (t *Table) List(ctx context.Context, room string) (generation string, rows []recorder.Row, err error) {
	generation, err = t.call(ctx, func() {
		t.Lists.Add(1)
		for name, held := range t.rooms {
			if room != "" && room != name {
				continue
			}
			for row := range held {
				rows = append(rows, row)
			}
		}
	})
	return generation, rows, err
}
