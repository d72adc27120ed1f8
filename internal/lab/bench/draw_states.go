package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/lab/sim"
)

// coldKey draws a key that only a fault's events wrote. It is empty if the dice found none.
func (d *drawer) coldKey() string {
	if len(d.Splits) == 0 {
		return ""
	}
	keys := d.Splits[d.random.IntN(len(d.Splits))].Keys
	if len(keys) == 0 || !strings.HasPrefix(keys[0], "planted") {
		return ""
	}
	return keys[0]
}

func (d *drawer) state() *call {
	replica := d.replica()
	return d.stateCall(replica, d.Logs[replica].State)
}

func (d *drawer) stateOfKey(key string) *call {
	if key == "" {
		return nil
	}
	replica := d.replica()
	return d.stateCall(replica, history.KeyHash(key, []byte(d.Logs[replica].Values[key])), "--key", key)
}

// stateCall expects keys and values with a certain hash, at the end of the room's history.
func (d *drawer) stateCall(replica string, want history.StateHash, flags ...string) *call {
	type line struct {
		Key   string
		Value json.RawMessage
	}
	if d.Live {
		flags = append(flags, "--at", fmt.Sprintf("%s:%d", replica, d.Logs[replica].End))
	}
	return &call{args: append([]string{"state", d.Room, replica}, flags...), read: func(r io.Reader) error {
		var got history.StateHash
		err := eachLine(r, func(l line) { got = got.Add(history.KeyHash(l.Key, l.Value)) })
		if err == nil && got != want {
			return fmt.Errorf("the values have the hash %v, and the replica's have %v", got, want)
		}
		return err
	}}
}

// difference holds two replicas' values of each key in which they differ. An absent one is empty.
type difference map[string][2]string

// differing returns where two replicas end unequal.
func (d *drawer) differing(x, y string) difference {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(d.Logs[x].Values)), maps.Keys(d.Logs[y].Values))
	if d.Live {
		// The logs end at different cuts, where sound keys differ too.
		keys = nil
		for _, s := range d.Expect(sim.Range{Replicas: []string{x, y}}).Lasting {
			for i, key := range s.Keys {
				miscounted := len(s.Miscounts) > 0 && s.Miscounts[i] != 0
				if miscounted || s.Healed == nil {
					keys = append(keys, key)
				}
			}
		}
	}
	want := difference{}
	for _, key := range keys {
		if values := [2]string{d.Logs[x].Values[key], d.Logs[y].Values[key]}; d.Live || values[0] != values[1] {
			want[key] = values
		}
	}
	return want
}

func (d *drawer) diff(flags ...string) *call {
	x := d.replica()
	y := d.otherThan(x)
	return d.diffCall(x, y, d.differing(x, y), flags...)
}

func (d *drawer) diffOfKey() *call {
	x, key := d.replica(), d.coldKey()
	if key == "" {
		return nil
	}
	y := d.otherThan(x)
	want := d.differing(x, y)
	maps.DeleteFunc(want, func(other string, _ [2]string) bool { return other != key })
	return d.diffCall(x, y, want, "--key", key)
}

func (d *drawer) diffCall(x, y string, want difference, flags ...string) *call {
	type line struct {
		Key    string
		Values map[string]json.RawMessage
	}
	held := func(value json.RawMessage) string { return strings.TrimPrefix(string(value), "null") }
	// A live room's values have moved on, but the same keys differ.
	same := func(got, want [2]string) bool { return d.Live || got == want }
	return &call{args: append([]string{"diff", "--json", d.Room, x, y}, flags...), exit: min(len(want), 1), read: func(r io.Reader) error {
		got := difference{}
		err := eachLine(r, func(l line) { got[l.Key] = [2]string{held(l.Values[x]), held(l.Values[y])} })
		if err == nil && !maps.EqualFunc(got, want, same) {
			return fmt.Errorf("want the replicas' values of %d keys, got other values or keys: %.500s", len(want), fmt.Sprint(len(got), got))
		}
		return err
	}}
}
