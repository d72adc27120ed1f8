package sim

import (
	"bytes"
	"testing"

	"example.com/splitpoint/history"
)

func TestALeanRoomGivesTheSameRecords(t *testing.T) {
	for seed := range uint64(24) {
		config := Config{Seed: seed, Events: 1500, Replicas: 1 + int(seed%5), Keys: 1 << (seed % 9), Rate: float64(int(1) << (seed % 12)), Origins: int(seed%2) * 30}
		if seed%3 == 0 {
			config.Sizes = Sizes{Min: 20, Max: 200, Tail: 0.002}
		}
		want, _, err := Generate(config)
		if err != nil {
			t.Fatal(err)
		}
		lean, err := NewLean(config)
		if err != nil {
			t.Fatal(err)
		}
		for last, emitted := int64(0), true; emitted; {
			emitted = false
			lean.Generate(func(replica int, r *history.Record) bool {
				if w := &want[replica][0]; r.Pos != w.Pos || r.Time < last || !bytes.Equal(r.AppendContent(nil), w.AppendContent(nil)) {
					t.Fatalf("seed %d: got %.300q at %d, want %.300q at %d", seed, r.AppendContent(nil), r.Pos, w.AppendContent(nil), w.Pos)
				}
				want[replica], last, emitted = want[replica][1:], r.Time, true
				return r.Pos%7 == 0
			})
		}
		for replica, left := range want {
			if len(left) > 0 {
				t.Errorf("seed %d: replica %d lacks %d records", seed, replica, len(left))
			}
		}
	}
}
