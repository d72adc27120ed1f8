package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
)

// results are the files of all machines.
type results struct {
	machines []*machine
	loads    []*bench.Result
	fleets   []*fleet.Figures
	halves   [2][]*bench.Watched
	listings []*listing
	bigRoom  string // what its questions and its read-back printed
	failures []error
}

type machine struct {
	Index, Of int
	Role      string
}

// listing is what `splits --json` prints.
type listing struct{ Splits []struct{ Room string } }

func gather(folder fs.FS) (*results, error) {
	r := new(results)
	return r, fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return r.take(folder, name)
	})
}

func (r *results) take(folder fs.FS, name string) error {
	switch path.Base(name) {
	case "machine.json":
		r.failures = append(r.failures, failureIn(folder, path.Dir(name)))
		return appendFile(&r.machines, folder, name)
	case "load.json":
		return appendFile(&r.loads, folder, name)
	case "fleet.json":
		return appendFile(&r.fleets, folder, name)
	case "first-half.json":
		return appendFile(&r.halves[0], folder, name)
	case "second-half.json":
		return appendFile(&r.halves[1], folder, name)
	case "splits.json":
		return appendFile(&r.listings, folder, name)
	case "verdicts.txt", "verify.txt":
		text, err := fs.ReadFile(folder, name)
		r.bigRoom += string(text)
		return err
	default:
		return nil
	}
}

// appendFile passes over an empty file, which a command leaves that has failed or still runs.
func appendFile[T any](list *[]*T, folder fs.FS, name string) error {
	text, err := fs.ReadFile(folder, name)
	if err != nil || len(text) == 0 {
		return err
	}
	value := new(T)
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	*list = append(*list, value)
	return nil
}

// failureIn returns nil only if a machine has come to the end of its part.
func failureIn(folder fs.FS, dir string) error {
	code, err := fs.ReadFile(folder, path.Join(dir, "offer.exit"))
	if err != nil {
		return fmt.Errorf("%s has not ended", dir)
	}
	if string(code) == "0\n" {
		return nil
	}
	log, err := fs.ReadFile(folder, path.Join(dir, "offer.log"))
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return errors.Join(fmt.Errorf("%s: %.300s", dir, lines[len(lines)-1]), err)
}

// lateLoad fails if a machine was measured before all the traffic flowed, which would understate a record's cost.
func (r *results) lateLoad() error {
	for _, load := range r.loads {
		for _, watched := range r.halves[0] {
			if late := load.Began.Sub(watched.Began); late > 0 {
				return fmt.Errorf("a shard's traffic began %.0f s after the measuring: give a longer warm_up", late.Seconds())
			}
		}
	}
	return nil
}

func (r *results) err() error {
	if len(r.machines) == 0 {
		return errors.New("no machine's results are there")
	}
	failed := errors.Join(errors.Join(r.failures...), r.lateLoad())
	if planned := r.machines[0].Of; len(r.machines) != planned {
		failed = errors.Join(failed, fmt.Errorf("these are the results of %d machines, and the plan has %d", len(r.machines), planned))
	}
	for _, l := range r.listings {
		for _, split := range l.Splits {
			if !strings.HasPrefix(split.Room, fleet.RoomPrefix) {
				return errors.Join(failed, fmt.Errorf("the sweepers list a split in the healthy room %q", split.Room))
			}
		}
	}
	return failed
}
