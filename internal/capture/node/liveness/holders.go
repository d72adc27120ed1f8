package liveness

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

// Nearly every run is opened and closed by a recorder that is never silent. So Silence counts such claims as they
// pass, and reads a room only for an unusual one, or once a recorder that seems to hold it open is silent.

// holder is a recorder that may have left logs open.
type holder struct {
	session protocol.Session
	noticed time.Time // its silence counts from here, if no node remembers a vouch
	runs    int
	// silentLogs has the replicas in each room whose logs it does hold open. It is nil unless it was silent at the last look.
	silentLogs map[string][]string
}

// openRun is a run that its holder may have left open.
type openRun struct {
	key    uint64
	holder *holder
}

func keyOf(replica string, epoch uint64) uint64 { return xxh3.HashStringSeed(replica, epoch) }

func (r openRun) isSilent() bool { return r.holder.silentLogs != nil }

// claimNews is what a claim says of who holds its run open.
type claimNews struct {
	room    string
	key     uint64
	session protocol.Session // or zero
	closes  bool
	isUsual bool // it reopens no other run, and neither moves its own to another recorder nor seals it
}

// NoteClaims takes in claims that the store was given. If it failed, it may have taken any of them.
func (s *Silence) NoteClaims(claims []protocol.LogClaim, areSaved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(claims) && s.isWatching; i++ {
		log, c := claims[i].Log, &claims[i].Claim
		changesHands := c.Drained || c.Adopted > 0
		isUsual := areSaved && !changesHands && !c.Late && !c.Sealed
		s.heard = append(s.heard, claimNews{log.Room, keyOf(log.Replica, c.Epoch), c.Session, c.Closed, isUsual})
	}
}

// reviewRooms takes in the claims since the last look, after all the rooms if the node has started or the map has moved some.
func (s *Silence) reviewRooms(ctx context.Context, m *cluster.Map, all bool) error {
	s.mu.Lock()
	heard := s.heard
	s.heard = nil
	s.mu.Unlock()
	for _, news := range heard {
		if m.IsHome(cluster.PartitionOf(news.room), s.Name) && !s.count(news) {
			s.due[news.room] = true
		}
	}
	if all {
		s.reviewLater(s.roomsOfInterest())
		if _, err := s.Bookmark.Resume(m, func(rooms []string) error { return s.reviewDue(ctx, m, rooms) }); err != nil {
			return err
		}
	}
	return s.reviewDue(ctx, m, nil)
}

// count takes in a claim, and reports false if that takes a review of its room.
func (s *Silence) count(news claimNews) bool {
	runs := s.open[news.room]
	if !news.isUsual || s.unsteady[news.room] || slices.ContainsFunc(runs, openRun.isSilent) {
		return false
	}
	namesHolder := news.session != protocol.Session{}
	i := slices.IndexFunc(runs, func(r openRun) bool { return r.key == news.key })
	switch {
	case i >= 0 && runs[i].holder.session == protocol.Session{}: // its review has noted it among the unowned
		return false
	case i >= 0 && news.closes:
		runs[i].holder.runs--
		s.setOpen(news.room, slices.Delete(runs, i, i+1))
		return true
	case i >= 0:
		return !namesHolder || news.session == runs[i].holder.session
	case news.closes || !namesHolder:
		return news.closes
	}
	return !s.addOpen(news.room, news.key, news.session).isSilent()
}

func (s *Silence) addOpen(room string, key uint64, session protocol.Session) openRun {
	if s.holders[session] == nil {
		s.holders[session] = &holder{session: session, noticed: time.Now()}
	}
	run := openRun{key, s.holders[session]}
	run.holder.runs++
	s.open[room] = append(s.open[room], run)
	return run
}

func (s *Silence) setOpen(room string, runs []openRun) {
	if s.open[room] = runs; len(runs) == 0 {
		delete(s.open, room)
	}
}

func (s *Silence) roomsOfInterest() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(s.open)), maps.Keys(s.sealed))
}

func (s *Silence) reviewLater(rooms []string) {
	for _, room := range rooms {
		s.due[room] = true
	}
}

// reviewDue reviews some rooms, and all that are due.
func (s *Silence) reviewDue(ctx context.Context, m *cluster.Map, rooms []string) error {
	s.reviewLater(rooms)
	err := schedule.InSteps(ctx, s.Gate, slices.Collect(maps.Keys(s.due)), func(room string) error { return s.review(m, room) })
	if err == nil {
		s.due = map[string]bool{} // a map keeps its largest size
	}
	return err
}

// review notes who holds a room's logs open, and which of its runs are sealed.
func (s *Silence) review(m *cluster.Map, room string) error {
	var logs []*succession.Log
	if m.IsHome(cluster.PartitionOf(room), s.Name) {
		held, err := s.Rooms.Holding(room, nil)
		if err != nil {
			return err
		}
		logs = succession.Resolve([]succession.Answer{{Holding: held}})
	}
	for _, run := range s.open[room] {
		run.holder.runs--
		delete(run.holder.silentLogs, room)
	}
	delete(s.open, room)
	delete(s.unsteady, room)
	delete(s.outrun, room)
	for _, log := range logs {
		s.noteOpenRuns(room, log)
	}
	if s.noteSeals(room, logs); s.sealed[room] != nil {
		s.unsteady[room] = true
	}
	return nil
}

func (s *Silence) noteOpenRuns(room string, log *succession.Log) {
	id, unsealed := protocol.LogID{Room: room, Replica: log.Replica}, log.Unsealed()
	if !slices.ContainsFunc(unsealed, isUnowned) {
		delete(s.unowned, id)
	} else if _, noticed := s.unowned[id]; !noticed {
		s.unowned[id] = time.Now()
	}
	for _, run := range unsealed {
		open := s.addOpen(room, keyOf(log.Replica, run.Epoch), run.Session)
		if !open.isSilent() {
			continue
		}
		if logs := open.holder.silentLogs; !slices.Contains(logs[room], log.Replica) {
			logs[room] = append(logs[room], log.Replica)
		}
		if log.MayBeOutrun(run) {
			s.unsteady[room], s.outrun[room] = true, true
		}
	}
}

func isUnowned(run *succession.Run) bool { return run.Session == protocol.Session{} }

// reviewStale reviews the rooms of the holders that have fallen silent, and the unsteady ones that have changed.
// With all, it reviews every room that has a silent run or a seal.
func (s *Silence) reviewStale(ctx context.Context, m *cluster.Map, silences map[protocol.Session]time.Duration, all bool) error {
	fallen := map[*holder]bool{}
	for session, h := range s.holders {
		if silences[session] == 0 {
			h.silentLogs = nil
		} else if h.silentLogs == nil || all {
			h.silentLogs, fallen[h] = map[string][]string{}, true
		}
	}
	if len(fallen) > 0 {
		for room, runs := range s.open {
			if slices.ContainsFunc(runs, func(r openRun) bool { return fallen[r.holder] }) {
				s.due[room] = true
			}
		}
	}
	if err := s.reviewDue(ctx, m, nil); err != nil || len(s.unsteady) == 0 {
		return err
	}
	changed, next, err := s.Rooms.Changed(s.changes)
	if err != nil {
		return err
	}
	since := s.changes
	if s.changes = (protocol.Cursor{Life: next.Life, Serial: next.Serial}); all || next.From != "" { // any room may have changed
		return s.reviewDue(ctx, m, slices.Collect(maps.Keys(s.unsteady)))
	}
	return s.reviewDue(ctx, m, slices.DeleteFunc(changed, func(room string) bool {
		return !s.unsteady[room] || !s.outrun[room] && !s.mayHaveLostASeal(room, since)
	}))
}
