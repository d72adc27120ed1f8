package sweep

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/calm"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
)

const (
	// behindAfter is how long a replica must lack an event to be listed. In a live room one always lacks the newest.
	behindAfter   = 2 * time.Minute
	maxLaggards   = 64  // in a room's report
	maxOutOfReach = 256 // in a status, which goes to each node twice a second
	// maxFailureBytes cuts the reason in a report short.
	maxFailureBytes = 500
)

// file is what a sweeper keeps on a room in which something is amiss, or lately was.
type file struct {
	// turn is held to use the ledger. It isn't a mutex, since its holder waits for nodes.
	turn   chan struct{}
	ledger ledger

	// Sweeper.mu guards the rest.
	Report
	unproved []Finding // the present suspect, if there is one, as its ledger knows it
	delisted []Finding // until the nodes have taken their ends
	unposted []*posting
	alerts   []*Finding // as they were posted; never changed
	stale    bool       // another sweeper may have had the room since its last visit
	answers  bool       // a narrower prefix has a report on the room, so the next whole visit's goes out even if it is empty
	unread   bool       // the last owner's ledger may hold an alert, its end, or a post that is owed
	notice   notice
	serial   uint64 // of notice
}

func (f *file) lock()   { f.turn <- struct{}{} }
func (f *file) unlock() { <-f.turn }

// open returns a room's file, which may be new. It needs s.mu.
func (s *Sweeper) open(room string) *file {
	if s.files[room] == nil {
		l := ledger{room: room, prefix: s.options.Prefix, webhook: s.options.Delivery.digest, hasAlerts: s.options.Delivery.Repeats, entries: map[Incident]*entry{}}
		s.files[room] = &file{turn: make(chan struct{}, 1), ledger: l, notice: notice{Room: room}}
	}
	return s.files[room]
}

// publish has a file's report go out with the next check-ins, if it is news or due. It needs s.mu.
func (s *Sweeper) publish(f *file) {
	var report []byte
	if !f.empty() {
		report = protocol.Encode(f.Report)
	}
	if !bytes.Equal(report, f.notice.Report) || report != nil && f.age() > refreshEvery/2 {
		s.issue(f, report)
	}
}

// issue needs s.mu.
func (s *Sweeper) issue(f *file, report []byte) {
	// It must pass for newer than the last owner's, whatever that one's clock said.
	s.hold(f, notice{Room: f.notice.Room, Issued: max(time.Now().UnixNano(), f.notice.Issued+1), Report: report})
}

// hold makes a notice the file's, and so news for every Board. It needs s.mu.
func (s *Sweeper) hold(f *file, n notice) {
	s.serial++
	f.serial, f.notice = s.serial, n
}

// isBlank reports whether there is no file, or only one that inherit has opened to have its room visited.
func (f *file) isBlank() bool { return f == nil || f.notice.Issued == 0 && (f.answers || f.unread) }

func (f *file) hasSplits() bool { return f != nil && len(f.Splits) > 0 }

// mayDiffer reports whether it has a split that isn't known to have healed.
func (f *file) mayDiffer() bool {
	return f != nil && slices.ContainsFunc(f.Splits, func(split Finding) bool { return split.Healed != report.Healed })
}

func (f *file) age() time.Duration { return time.Since(time.Unix(0, f.notice.Issued)) }

// coverage says which of a room's splits a visit can have seen.
type coverage int

const (
	partly    coverage = iota
	byRecords          // all that need no reducer
	wholly
)

// fileSplits takes in the splits that a visit found. Those listed so far that it can't have seen stay as they are.
func (s *Sweeper) fileSplits(ctx context.Context, room string, swept visit.Swept, reach coverage) error {
	listing := swept.Listing
	culprits, complete := listing.Splits, reach == wholly
	s.mu.Lock()
	f := s.files[room]
	if len(culprits)+len(listing.Withdrawn)+len(listing.Mended) > 0 || listing.Suspect != nil || listing.Unexplained != "" {
		f = s.open(room)
	}
	var listed, found []Finding
	unread := false
	if f != nil {
		listed, unread = f.Splits, f.unread
	}
	if !complete {
		found = slices.Clone(listed)
	}
	s.mu.Unlock()
	if isNoNews := len(culprits) == 0 && reach == partly; isNoNews && unread {
		return s.readLedger(ctx, f)
	} else if f == nil || isNoNews {
		return nil
	}
	if reach == byRecords {
		found = followRecords(found, room, listing)
	}
	kept := len(found)
	for _, c := range culprits {
		split := findingOf(room, c)
		split.Unlisted = listing.Unlisted
		if !slices.ContainsFunc(found[:kept], func(old Finding) bool { return split.restates(old.Incident) }) {
			found = split.addTo(found)
		}
	}
	proved := len(found)
	if listing.Suspect != nil && complete {
		suspect := suspectOf(room, listing.Suspect)
		if !slices.ContainsFunc(found, func(split Finding) bool { return split.Incident == suspect.Incident }) {
			found = append(found, suspect)
		}
	}
	f.lock()
	defer f.unlock()
	if len(found)+len(f.ledger.entries) == 0 && len(listed)+len(listing.Withdrawn)+len(listing.Mended) == 0 && listing.Unexplained == "" && !unread {
		return nil
	}
	left := leavers{delisted: delistedOf(room, listing), madeWay: len(found) >= verdict.ListedSplits}
	// Whole records may also show that there was no split.
	if s.options.Delivery.enabled() && (left.madeWay || listing.Settled || len(listing.Unsettled) > 0 || listing.Unexplained != "") {
		left.listed = listed
	}
	left.putOff = len(listing.Withdrawn) == 0 && (!swept.Due.IsZero() || !swept.Overdue.IsZero())
	mayDiffer := reach == partly || reach == byRecords && len(listing.Withdrawn) == 0
	mayDiffer = mayDiffer || listing.Unexplained != "" || slices.ContainsFunc(found, func(split Finding) bool { return split.Healed != report.Healed })
	fresh, err := f.ledger.enter(ctx, s.options.Cluster, found, left, mayDiffer)
	for _, split := range fresh {
		s.options.Log.Warn("found a split", "room", room, "kind", split.Kind, "event", split.ID, "replica", split.Replica)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.status.NewSplits += uint64(len(fresh)); err != nil {
		return err
	}
	f.Splits, f.unproved, f.unread = found[:proved:proved], found[proved:], false
	f.Suspects = f.ledger.suspects(f.unproved)
	if reach != partly {
		// Only one listing tells of a mended split, so that waits here until the nodes have it.
		waiting := slices.DeleteFunc(slices.Clone(f.delisted), func(was Finding) bool { return !was.mended })
		f.delisted = append(waiting[max(len(waiting)-verdict.ListedSplits, 0):], left.delisted...)
	}
	s.queue(f)
	s.publish(f)
	return nil
}

// readLedger takes up the last owner's alerts, which can't wait until a room has been swept.
func (s *Sweeper) readLedger(ctx context.Context, f *file) error {
	f.lock()
	defer f.unlock()
	if err := f.ledger.load(ctx, s.options.Cluster); err != nil {
		return err
	}
	f.ledger.roomDiffers = true
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue(f)
	return nil
}

// followRecords heals and withdraws listed splits by a listing that had no reducer. They keep their kinds, which one may have told.
func followRecords(listed []Finding, room string, listing verdict.Listing) (left []Finding) {
	for _, split := range listed {
		restates := func(c *report.Culprit) bool { return findingOf(room, c).restates(split.Incident) }
		if slices.ContainsFunc(listing.Splits, restates) {
			split.Healed = report.Healed
		} else if split = *split.withoutContent(); split.Healed == report.Unhealed { // it may have expired or healed
			split.Healed = report.HealingUnknown
		}
		for _, c := range listing.Splits {
			if restates(c) {
				split.Healed = split.Healed.And(c.Healed)
			}
		}
		if !slices.ContainsFunc(listing.Withdrawn, restates) {
			left = append(left, split)
		}
	}
	return left
}

// fileCondition takes in the rest of what a good visit found. It returns when
// the room needs another even if nothing changes, or zero. It needs s.mu.
func (s *Sweeper) fileCondition(r *room, swept visit.Swept, now time.Time) (revisit time.Duration) {
	var lagging []lag
	var listed []Laggard
	revisit = min(refreshEvery, s.shareOfRetention()) // a finding's keys must go with its records, also if a feed misses that
	if f := s.files[r.name]; f != nil {               // which may be the last owner's
		for _, l := range f.Behind {
			r.laggards = append(r.laggards, lag{Laggard: l})
		}
	}
	for _, b := range swept.Lagging[:min(len(swept.Lagging), maxLaggards)] {
		l := lag{Laggard: Laggard{Room: r.name, Replica: b.Replica}}
		if i := slices.IndexFunc(r.laggards, func(old lag) bool { return old.Replica == b.Replica }); i >= 0 {
			l = r.laggards[i]
		}
		isNew := l.Since.IsZero()
		l.advance(b, sighting{now.Truncate(time.Second), swept.Lacked})
		if i := slices.IndexFunc(r.lacks, func(lack calm.Lack) bool { return lack.Replica == b.Replica }); i >= 0 && isNew {
			l.Since = r.lacks[i].Since.Truncate(time.Second) // the stream has put this visit off
		}
		if lagging = append(lagging, l); now.Sub(l.Since) >= behindAfter {
			listed = append(listed, l.Laggard)
		} else {
			revisit = min(revisit, behindAfter-now.Sub(l.Since))
		}
	}
	r.laggards = lagging
	if s.files[r.name] != nil || len(listed)+len(swept.Expected) > 0 || swept.WrongReducer || swept.Unexplained != "" || swept.Unwatched != "" {
		f := s.open(r.name)
		if swept.WrongReducer && !f.WrongReducer {
			s.warnings.Do(func() { s.options.Log.Warn("the reducer is not the one that a room's replicas ran", "room", r.name) })
		}
		f.stale = false
		explained := expectedOf(r.name, swept.Listing, f.Expected, now)
		f.Report = Report{Splits: f.Splits, Expected: explained, Suspects: f.Suspects, Behind: listed, WrongReducer: swept.WrongReducer, Unexplained: swept.Unexplained, Unwatched: swept.Unwatched}
		if s.publish(f); f.answers && !swept.Behind {
			f.answers = false
			s.issue(f, f.notice.Report)
		}
		if !f.empty() {
			return revisit
		}
	}
	if len(lagging) == 0 {
		return 0
	}
	return revisit
}

// shareOfRetention is a wait that is short beside the life of records.
func (s *Sweeper) shareOfRetention() time.Duration {
	return max(s.options.Cluster.Map().Retention/8, time.Second)
}

// fail reports that a room can't be swept. It needs s.mu.
func (s *Sweeper) fail(room, why string, outage bool) {
	f := s.open(room)
	f.stale = f.stale && outage
	f.Failure, f.Outage = strings.ToValidUTF8(why[:min(len(why), maxFailureBytes)], ""), outage
	s.publish(f)
}

// inherit takes on the reports that earlier owners left on a Board, so that they are withdrawn if no longer true.
func (s *Sweeper) inherit(notices []notice) {
	var rooms []string
	for _, n := range notices {
		var report Report
		listed := protocol.Decode(n.Report, &report) == nil
		s.mu.Lock()
		switch f := s.files[n.Room]; {
		case !s.owned[cluster.PartitionOf(n.Room)]:
		case len(n.by) > len(s.options.Prefix) && listed: // if its sweepers have stopped, only a newer notice ends it
			s.open(n.Room).answers, rooms = true, append(rooms, n.Room)
		case n.by != s.options.Prefix:
		case f.isBlank() && !listed && s.options.Delivery.enabled():
			s.open(n.Room).unread, rooms = true, append(rooms, n.Room)
		case f.isBlank() && listed:
			f = s.open(n.Room)
			f.Report, rooms = report, append(rooms, n.Room)
			s.hold(f, n)
			f.unread, f.stale = s.options.Delivery.enabled(), s.options.Delivery.Repeats
		case f != nil && n.Issued > f.notice.Issued:
			rooms = append(rooms, n.Room)
			s.hold(f, n)
		}
		s.mu.Unlock()
	}
	s.note(rooms, true)
}

// noticesSince returns the news for one node, and the serial that it brings the node up to.
func (s *Sweeper) noticesSince(serial uint64, m *cluster.Map, node string) (news []notice, _ uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if serial == s.serial {
		return nil, serial
	}
	for room, f := range s.files {
		if (f.serial > serial || serial == 0) && f.notice.Issued != 0 && m.IsHome(cluster.PartitionOf(room), node) {
			news = append(news, f.notice)
		}
	}
	return news, s.serial
}

// countFiles updates the gauges that come from files, and drops those that are erased or have long been empty. It needs s.mu.
func (s *Sweeper) countFiles(now time.Time) {
	status := &s.status
	status.Splits, status.Behind, status.WrongReducer, status.Broken, status.Unexplained, status.Unwatched, status.Unposted, status.UnpostedFor = 0, 0, 0, 0, 0, 0, 0, 0
	count := func(rooms *int, holds bool) {
		if holds {
			*rooms++
		}
	}
	erased := s.options.Cluster.Map().Erased
	for room, f := range s.files {
		if erased.Has(room) { // with its postings
			delete(s.files, room)
			continue
		}
		count(&status.Splits, len(f.Splits) > 0)
		count(&status.Behind, len(f.Behind) > 0)
		count(&status.WrongReducer, f.WrongReducer)
		count(&status.Broken, f.Failure != "" && !f.Outage)
		count(&status.Unexplained, f.Unexplained != "")
		count(&status.Unwatched, f.Unwatched != "")
		for i := range f.Splits {
			status.NewestSplit = later(status.NewestSplit, f.Splits[i].Found)
		}
		for _, p := range f.unposted {
			status.Unposted, status.UnpostedFor = status.Unposted+1, max(status.UnpostedFor, now.Sub(p.Found))
		}
		idle := f.empty() && len(f.delisted)+len(f.unposted) == 0 && f.age() > reportTTL && s.rooms[room] == nil
		if idle && !slices.ContainsFunc(f.alerts, (*Finding).needsRepeats) {
			delete(s.files, room)
		}
	}
}
