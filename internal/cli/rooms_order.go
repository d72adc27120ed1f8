package cli

import (
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/format/source"
)

// roomOrder is a measure to sort rooms by. Each costs further reads, so only the one that is asked for is taken.
type roomOrder struct {
	heading string
	field   func(*roomRow) **float64
	measure func(ctx context.Context, src source.Source, room string, head source.Head) (float64, error)
}

var roomOrders = map[string]*roomOrder{
	"name":  nil,
	"bytes": {"BYTES", func(r *roomRow) **float64 { return &r.Bytes }, measureBytes},
	"rate":  {"RATE", func(r *roomRow) **float64 { return &r.Rate }, measureRate},
}

// fill leaves the measure out if the room's nodes fail to give it.
func (o *roomOrder) fill(ctx context.Context, src source.Source, r *roomRow, head source.Head) error {
	value, err := o.measure(ctx, src, r.Room, head)
	if errors.Is(err, source.ErrUnavailable) || errors.As(err, new(*source.MissingError)) {
		return nil
	}
	*o.field(r) = &value
	return err
}

// key is negative for a room with no measure.
func (o *roomOrder) key(r *roomRow) float64 {
	if value := *o.field(r); value != nil {
		return *value
	}
	return -1
}

func (o *roomOrder) cell(r *roomRow) string {
	if o.key(r) < 0 {
		return "-"
	}
	return strconv.FormatFloat(o.key(r), 'f', -1, 64)
}

func measureBytes(ctx context.Context, src source.Source, room string, _ source.Head) (float64, error) {
	nodes, isCluster := src.(*client.Client)
	if !isCluster {
		return 0, usagef("--sort bytes needs a cluster")
	}
	bytes, err := nodes.Size(ctx, room)
	return float64(bytes), err
}

// measureRate counts positions, so the records that a flood has lost count too.
func measureRate(ctx context.Context, src source.Source, room string, head source.Head) (float64, error) {
	const window = time.Minute
	since := time.Now().Add(-window)
	var records history.Pos
	for _, log := range head.Logs {
		if log.Time.Before(since) {
			continue
		}
		first, err := src.SeekTime(ctx, room, log.Replica, since)
		if err != nil {
			return 0, err
		}
		records += log.End + 1 - min(first, log.End+1)
	}
	return math.Round(100*float64(records)/window.Seconds()) / 100, nil
}
