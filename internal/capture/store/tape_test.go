package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTapesKeepTheirBytesAndGiveABacklogsMemoryBack(t *testing.T) {
	const slabChunks, usualTapes = 16, 8
	pool, random := chunkPool{slabBytes: slabChunks * chunkBytes}, rand.NewChaCha8([32]byte{1})
	type written struct {
		tape
		want []byte
	}
	var live []*written
	// Each step begins a tape, writes on some, and ends the oldest.
	run := func(steps, kept int) {
		for range steps {
			live = append(live, new(written))
			for _, w := range live[max(len(live)-4, 0):] {
				b := make([]byte, random.Uint64()%(chunkBytes*3/2))
				_, _ = random.Read(b)
				w.write(b, &pool)
				w.want = append(w.want, b...)
			}
			for ; len(live) > kept; live = live[1:] {
				Equal(t, "a tape has what was written", bytes.Equal(live[0].appendTo(nil), live[0].want), true)
				pool.put(live[0].chunks)
			}
		}
	}
	run(200, 200)
	Equal(t, "a backlog takes many slabs", len(pool.slabs) > 30, true)
	run(100, usualTapes)
	if len(pool.slabs) > 5 {
		t.Errorf("%d tapes of about three chunks keep %d slabs of %d", usualTapes, len(pool.slabs), slabChunks)
	}
}
