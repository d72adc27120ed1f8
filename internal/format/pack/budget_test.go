package pack_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
)

func TestTheOldestBasesAreFreedPastTheirBudget(t *testing.T) {
	budget, now := &pack.Budget{Bytes: 20 << 10}, time.Now()
	rests := func(b *pack.Basis, pos history.Pos) bool {
		record := history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("1")}
		for key := range 100 { // which are charged 5 KB
			record.Changes = append(record.Changes, history.Change{Key: fmt.Sprintf("k%03d", key), Before: []byte("1"), After: []byte("1")})
		}
		whole := pack.Run{First: pos, Contents: [][]byte{record.AppendContent(nil)}}
		run := new(pack.Shortener).Shorten(&whole, b, now, time.Hour)
		return run.Since < pos
	}
	var bases []*pack.Basis
	for range 5 {
		bases = append(bases, budget.NewBasis())
		rests(bases[len(bases)-1], 1)
	}
	for _, b := range bases[1:] {
		Equal(t, "whether a later log's record rests on its last", rests(b, 2), true)
	}
	bases[4].Release()
	Equal(t, "whether the first log's does", rests(bases[0], 2), false)
	Equal(t, "whether the second's does, once another has ended", rests(bases[1], 3), true)
}
