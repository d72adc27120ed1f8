package timeline

import (
	"context"

	"example.com/splitpoint/history"
)

// Meter is told how many keys the states that were just read list, before anyone gets them. It may wait, or fail the read.
type Meter func(ctx context.Context, listedKeys int) error

type meterKey struct{}

// WithMeter has the rooms that are opened under the context report to a meter.
func WithMeter(ctx context.Context, m Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

func (r *Room) meter(spans []history.Span) error {
	meter, isMetered := r.ctx.Value(meterKey{}).(Meter)
	if !isMetered {
		return nil
	}
	keys := 0
	for i := range spans {
		for j := range spans[i].Records {
			if record := &spans[i].Records[j]; record.Kind != history.Event {
				keys += len(record.Changes)
			}
		}
	}
	return meter(r.ctx, keys)
}
