package sweep

import (
	"context"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// rememberedKey is the mark that holds a room's remembered, in package protocol's
// encoding. It keeps a restart or a takeover from announcing old splits as new.
const rememberedKey = "announced"

type remembered struct {
	Finding
	Announced bool // the webhook has taken it
}

// report is a finding on its way to the Boards and the webhook. Sweeper.mu guards it.
type report struct {
	remembered
	version   uint64 // of its mark
	serial    uint64
	refreshed time.Time
}

// record takes in what a visit found.
func (s *Sweeper) record(ctx context.Context, f Finding) error {
	if s.refresh(f) {
		return nil
	}
	r := &report{remembered: remembered{Finding: f}}
	isNew := false
	if f.Kind != "" {
		mark, err := s.options.Cluster.Mark(ctx, f.Room, rememberedKey, 0)
		if err != nil {
			return err
		}
		var old remembered
		r.version = mark.Version
		if protocol.Decode(mark.Value, &old) == nil && old.sameSplit(f) {
			r.remembered = old
		} else {
			isNew, r.Found = true, time.Now().Truncate(time.Second)
			r.version++
			if err := s.remember(ctx, r.remembered, r.version); err != nil {
				return err
			}
			s.options.Log.Warn("found a split", "room", f.Room, "kind", f.Kind, "event", f.ID, "replica", f.Replica)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew {
		s.status.NewSplits++
	}
	s.reports[f.Room] = r
	s.publish(r)
	signal(s.unannounced)
	return nil
}

// refresh reports whether f is no news.
func (s *Sweeper) refresh(f Finding) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.reports[f.Room]
	if r == nil {
		return f.Kind == ""
	}
	if r.sameSplit(f) && f.Kind != "" && time.Since(r.refreshed) > refreshEvery/2 {
		s.publish(r)
	}
	return r.sameSplit(f)
}

func (s *Sweeper) publish(r *report) {
	s.serial++
	r.serial, r.refreshed = s.serial, time.Now()
}

func (s *Sweeper) remember(ctx context.Context, r remembered, version uint64) error {
	return s.options.Cluster.PutMarks(ctx, r.Room, []source.Mark{{Key: rememberedKey, Version: version, Value: protocol.Encode(r)}})
}

// findingsSince returns the news for one node, and the serial that it brings the node up to.
func (s *Sweeper) findingsSince(serial uint64, m *cluster.Map, node string) (news []Finding, _ uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if serial == s.serial {
		return nil, serial
	}
	for room, r := range s.reports {
		if r.serial > serial && m.IsHome(cluster.PartitionOf(room), node) {
			news = append(news, r.Finding)
		}
	}
	return news, s.serial
}
