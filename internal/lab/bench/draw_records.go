package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

func (d *drawer) show() *call {
	type applied struct {
		Replica string
		Pos     history.Pos
		Hash    history.StateHash
	}
	s, found := d.spotIn(connected)
	if isRepeat := s.Before == s.Cut; !found || isRepeat {
		return nil
	}
	return &call{args: []string{"show", "--json", d.Room, s.seen.ID.String()}, read: func(r io.Reader) error {
		var got struct{ Replicas []applied }
		want := applied{s.Replica, s.Pos, s.seen.Hash}
		err := json.NewDecoder(r).Decode(&got)
		if err == nil && !slices.Contains(got.Replicas, want) {
			return fmt.Errorf("want %v among %v", want, got.Replicas)
		}
		return err
	}}
}

func (d *drawer) cat() *call { return d.stretchOf("cat", connected) }

// replay keeps to stretches without a fault, where it must give the recorded hashes.
func (d *drawer) replay() *call {
	return d.stretchOf("replay", func(d *drawer, s spot) bool {
		inStretch := func(split *sim.Split) bool {
			pos := split.Positions[sim.ReplicaNumber(s.Replica)]
			return split.Replica == s.Replica && s.Pos < pos && pos <= s.Pos+stretch
		}
		return connected(d, s) && !slices.ContainsFunc(d.Splits, inStretch)
	})
}

func (d *drawer) stretchOf(command string, where region) *call {
	before, found := d.spotIn(where)
	if !found {
		return nil
	}
	last, _ := d.at(before.Replica, before.Pos+stretch)
	return &call{
		args: []string{command, d.Room, last.Replica, "--since", fmt.Sprintf("%s:%d", last.Replica, before.Pos+1), "--until", last.bound()},
		read: expectEvents(last.seen.Digest - before.seen.Digest),
	}
}

// catAll reads a log up to its last landmark.
func (d *drawer) catAll() *call {
	replica := d.replica()
	sightings := d.Logs[replica].Sightings
	last := sightings[len(sightings)-1]
	return &call{args: []string{"cat", d.Room, replica, "--until", fmt.Sprintf("%s:%d", replica, last.Pos)}, read: expectEvents(last.Digest)}
}

// expectEvents checks the position, id and hash of every event that cat or replay prints.
// Decoding the lines whole would be slower than the command that is timed.
func expectEvents(want uint64) func(io.Reader) error {
	return func(r io.Reader) error {
		var got uint64
		lines := bufio.NewScanner(r)
		lines.Buffer(make([]byte, 1<<20), 64<<20)
		for lines.Scan() {
			posText, rest := between(lines.Bytes(), `"pos":`, `,`)
			if !bytes.HasPrefix(rest, []byte(`"id":"`)) {
				continue // a check or a restore
			}
			idText, rest := between(rest, `"id":"`, `"`)
			hashText, _ := between(rest, `"hash":"`, `"`)
			var id history.ID
			var hash history.StateHash
			pos, err := strconv.ParseUint(string(posText), 10, 64)
			if err := errors.Join(err, id.UnmarshalText(idText), hash.UnmarshalText(hashText)); err != nil {
				return err
			}
			got += eventDigest(history.Pos(pos), id, hash)
		}
		if lines.Err() == nil && got != want {
			return errors.New("the positions, ids and hashes are not those that were recorded")
		}
		return lines.Err()
	}
}

func between(text []byte, opening, closing string) (inner, rest []byte) {
	_, rest, _ = bytes.Cut(text, []byte(opening))
	inner, rest, _ = bytes.Cut(rest, []byte(closing))
	return inner, rest
}
