package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/lab/bench"
)

// shipper is a sender whose messages are made ahead.
type shipper struct {
	*sender
	serial uint64 // of the last that was made
}

func (p *peer) Pace(int, float64) (interval time.Duration, window int) {
	return p.flushEvery, packsInFlight
}

func (p *peer) NewShipper(logs []bench.PackedLog) (bench.Shipper, error) {
	s, err := p.addSender()
	if err != nil {
		return nil, err
	}
	for _, l := range logs {
		s.logs = append(s.logs, &log{sender: s, name: l.LogName})
	}
	return &shipper{sender: s}, nil
}

func (s *shipper) Open(context.Context) error { return nil }

type scratch struct{ plain, compressed []byte }

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *shipper) Pack(runs []bench.PackedRun) (bench.Shipment, error) {
	s.serial++
	b, serial, logs := scratches.Get().(*scratch), s.serial, make([]int32, len(runs))
	defer scratches.Put(b)
	b.plain = s.appendHead(b.plain[:0], serial)
	for i, run := range runs {
		b.plain, logs[i] = s.logs[run.Log].appendHead(b.plain, run.First, len(run.Contents)), int32(run.Log)
		for _, content := range run.Contents {
			b.plain = field.Text(b.plain, content)
		}
	}
	b.compressed = s.peer.encoder.EncodeAll(b.plain, b.compressed[:0])
	message := slices.Clone(b.compressed)
	return bench.SendFunc(func(ctx context.Context) (bool, error) {
		s.mu.Lock()
		s.stamps[serial] = time.Now().UnixMilli()
		for _, l := range logs {
			s.logs[l].serial = max(s.logs[l].serial, serial)
		}
		s.mu.Unlock()
		return s.publish(ctx, message, serial), ctx.Err()
	}), nil
}

func (s *shipper) Close(_ context.Context, ends []history.Pos) error {
	for i, l := range s.logs {
		l.packed = ends[i]
	}
	s.js.Conn().Close()
	return nil
}
