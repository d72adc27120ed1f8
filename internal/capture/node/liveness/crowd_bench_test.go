package liveness

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

// crowdedRoll is a roll in a deploy: as many recorders have just left as are running.
func crowdedRoll(b *testing.B, recorders int) *Roll {
	roll, random := NewRoll(time.Now), rand.New(rand.NewPCG(1, 0))
	roll.last = time.Hour
	for i := range 2 * recorders {
		var id protocol.Session
		binary.BigEndian.PutUint64(id[:], random.Uint64())
		s := roll.session(id)
		s.connection = b.Context()
		seat := protocol.Seat{Spool: random.Uint64(), File: uint64(i + 1), Since: time.Now().UnixNano(), Name: fmt.Sprint("web-", i), Registry: 1 << 60}
		roll.note(s, &protocol.VouchRequest{Session: id, Seat: seat, Leaving: i >= recorders})
		s.echoed(roll.last-time.Duration(random.Int64N(int64(time.Second))), roll.last, nil)
		roll.awaited.update(s)
	}
	return roll
}

// BenchmarkARollOfThousands times what a node does under the roll's lock for one call, or for one look at a registry.
func BenchmarkARollOfThousands(b *testing.B) {
	rows := make([]protocol.Row, 1000)
	for i := range rows {
		rows[i].Spool = uint64(i%400 + 1)
	}
	for _, c := range []struct {
		name string
		do   func(*Roll)
	}{
		{"a head", func(r *Roll) { r.HeardThrough(b.Context(), 0) }},
		{"a thousand rows", func(r *Roll) { r.ownersOf(b.Context(), rows) }},
		{"a sweeper's muster", func(r *Roll) {
			Must(r.Muster(b.Context(), nil, protocol.MusterRequest{Ago: time.Minute, AtOnce: true}))
		}},
		{"a page's muster, encoded and decoded", func(r *Roll) {
			reply := Must(r.Muster(b.Context(), nil, protocol.MusterRequest{AtOnce: true, Registered: true}))
			Check(protocol.Decode(protocol.Encode(reply), new(protocol.MusterReply)))
		}},
		{"the file", func(r *Roll) { encodeRoll(r.list(nil)) }},
	} {
		for _, recorders := range []int{400, 4000} {
			b.Run(fmt.Sprint(c.name, "/", recorders), func(b *testing.B) {
				for roll := crowdedRoll(b, recorders); b.Loop(); {
					c.do(roll)
				}
			})
		}
	}
}
