package faultsim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// The checkers of a live room know nothing of runs on nodes or of disks. They hold
// what a reader is told against what the replicas did, and know a record by its content.

// keepAsking queries the room and reads it back, as long as ctx lasts.
func (room *liveRoom) keepAsking(ctx context.Context) {
	for random := room.randomFor("queries of " + room.name); wait.For(ctx, between(random, 0, 8*time.Second)) == nil; {
		room.look(room.ask, func(ctx context.Context, src source.Source) { oneOf(random, room.replicas...).readBack(ctx, src) })
	}
}

// look runs checkers as a new client.
func (room *liveRoom) look(checkers ...func(context.Context, source.Source)) {
	nodes := room.connect(readerMachine)
	defer nodes.Close()
	for _, check := range checkers {
		ctx, cancel := context.WithTimeout(room.ctx, mostRecovery)
		check(ctx, room.sabotage.source(nodes))
		cancel()
	}
}

// checkInTheEnd demands all that no lost spool held, and a verdict if no spool was lost.
func (room *liveRoom) checkInTheEnd(ctx context.Context, src source.Source, when string) {
	whole := true
	for _, r := range room.replicas {
		found := r.readBack(ctx, src)
		room.mu.Lock()
		for _, record := range r.records {
			if owed := record.run.lost.IsZero() || !record.acked.IsZero(); owed && !found[record] && !room.tooOld(record.offered, time.Now()) {
				room.violate(promise1, "%s, %v lacks its record %d (event %d), which a recorder accepted", when, r, record.pos, record.event)
			}
		}
		whole = whole && len(r.records) > 0 && !slices.ContainsFunc(r.runs, func(run *liveRun) bool { return !run.lost.IsZero() })
		room.mu.Unlock()
	}
	asked := time.Now()
	if report := room.bisect(ctx, src); whole {
		room.demandVerdict(room.name, room.began, report, asked, when)
	}
}

// readBack does as `cat` does, and returns the records that it found.
func (r *replica) readBack(ctx context.Context, src source.Source) map[*liveRecord]bool {
	room, asked := r.room, time.Now()
	log, saved, err := readLog(ctx, src, room.name, r.name)
	if overtaken, ok := errors.AsType[*source.MissingError](err); ok && overtaken.Missing[0].Reason == source.Expired {
		log, saved, err = readLog(ctx, src, room.name, r.name) // passes of expiry are seconds apart
	}
	room.detail("%v reads as %+v, %v", r, log, err)
	room.mu.Lock()
	defer room.mu.Unlock()
	if lacking, ok := errors.AsType[*source.MissingError](err); ok {
		log.Missing = append(log.Missing, lacking.Missing...)
	} else if err != nil && !errors.Is(err, source.ErrNoRoom) {
		room.checkError(err, asked)
		return nil
	}
	unreachable := log.Tail == source.Unreachable
	for _, m := range log.Missing {
		unreachable = unreachable || m.Reason == source.Unavailable || (m.Reason == source.Chain && room.unreadable())
		room.checkReason(m.Reason, m)
	}
	if len(saved) == 0 && err != nil && !errors.Is(err, source.ErrNoRoom) {
		return nil // expiry or a fault overtook the read
	}

	found := r.identify(log, saved, asked)
	for _, record := range r.records {
		if before(record.acked, asked) && !found[record] && !unreachable && !room.tooOld(record.offered, time.Now()) && r.placed(record, asked) {
			room.violate(promise1, "%v lacks its record %d (event %d), which was acknowledged: %+v", r, record.pos, record.event, log)
		}
	}
	return found
}

// readLog returns all that is readable of a log, in order.
func readLog(ctx context.Context, src source.Source, room, replica string) (log source.Log, saved []history.Record, err error) {
	head, err := src.Head(ctx, room)
	i := slices.IndexFunc(head.Logs, func(l source.Log) bool { return l.Replica == replica })
	if i < 0 {
		return log, nil, err
	}
	log = head.Logs[i]
	var ranges []source.Range
	from := log.Expired + 1
	for _, m := range append(slices.Clone(log.Missing), source.Missing{Range: source.Range{From: log.End + 1}}) {
		if from < m.From && from <= log.End {
			ranges = append(ranges, source.Range{Replica: replica, From: from, To: m.From - 1})
		}
		if from = max(from, m.To+1); m.To == 0 {
			break
		}
	}
	if len(ranges) == 0 {
		return log, nil, nil
	}
	spans, err := src.Read(ctx, room, ranges)
	byPos := map[history.Pos]history.Record{}
	for _, span := range spans {
		for _, record := range span.Records {
			if span.Replica == replica && slices.ContainsFunc(ranges, func(r source.Range) bool { return r.From <= record.Pos && record.Pos <= r.To }) {
				byPos[record.Pos] = record
			}
		}
	}
	for _, pos := range slices.Sorted(maps.Keys(byPos)) {
		saved = append(saved, byPos[pos])
	}
	return log, saved, err
}

// identify is the checker of promise 2: a log holds the replica's records, once each and in the order of applying.
// It is also that of promise 4: wherever it passes over one, it says that something is missing.
func (r *replica) identify(log source.Log, saved []history.Record, asked time.Time) map[*liveRecord]bool {
	found, rest, previous := map[*liveRecord]bool{}, r.records, log.Expired
	for _, got := range saved {
		i := slices.IndexFunc(rest, func(record *liveRecord) bool { return r.matches(record, &got) })
		if i < 0 {
			r.room.violate(promise2, "%v holds %v at %d, which the replica didn't record, or not in that order: %+v", r, got.ID, got.Pos, log)
			break
		}
		if skipped := slices.IndexFunc(rest[:i], func(record *liveRecord) bool {
			return r.knowable(record.run, asked) && !r.room.tooOld(record.offered, time.Now())
		}); skipped >= 0 && got.Pos == previous+1 && len(log.Missing) == 0 {
			r.room.violate(promise4, "%v passes for whole, but its record %d should come before position %d: %+v", r, rest[skipped].pos, got.Pos, log)
		}
		found[rest[i]], rest, previous = true, rest[i+1:], got.Pos
	}
	return found
}

func (r *replica) matches(record *liveRecord, got *history.Record) bool {
	switch {
	case !r.automatic && got.Pos != record.pos:
		return false
	case got.Kind == history.Restore:
		return record.event == 0 && got.Extra.State == record.state && got.Time == restoreTime(record.offered, record.pos).UnixNano()
	}
	var stateBefore history.StateHash
	if record.pos > 1 {
		stateBefore = r.records[record.pos-2].state
	}
	return got.ID == history.ID{Origin: origin, Seq: record.event} && stateBefore.After(got) == record.state
}

// knowable reports whether the cluster must have heard of a run by some moment. Until then the log
// may pass for closed, and a later run with automatic positions may pass for the very next one.
func (r *replica) knowable(run *liveRun, moment time.Time) bool {
	acked := func(record *liveRecord) bool { return before(record.acked, moment) }
	if r.automatic || len(run.records) == 0 {
		return slices.ContainsFunc(run.records, acked)
	}
	return slices.ContainsFunc(r.records[run.records[0].pos-1:], acked)
}

// placed reports whether a record's position is certain: an automatic one waits for the earlier runs' tails.
func (r *replica) placed(record *liveRecord, moment time.Time) bool {
	earlier := r.runs[:slices.Index(r.runs, record.run)]
	return !r.automatic || !slices.ContainsFunc(earlier, func(run *liveRun) bool { return !before(run.settled, moment) })
}

// unheardOf reports whether records are absent between others, and nothing could tell the cluster so.
func (r *replica) unheardOf(moment time.Time) bool {
	i := slices.IndexFunc(r.runs, func(run *liveRun) bool { return len(run.records) > 0 && !r.knowable(run, moment) })
	return r.automatic && i >= 0 && i < len(r.runs)-1
}

// checkReason holds that records which conflict with nothing never read as `chain`, and that nothing expires early.
func (room *liveRoom) checkReason(reason source.Reason, answer any) {
	switch {
	case reason == source.Chain && !room.everRotten && !room.unreadable():
		room.violate(promise4, "%s has one writer at a time and no damage, but: %v", room.name, answer)
	case reason == source.Expired && !room.tooOld(room.began, time.Now()):
		room.violate(promise1, "nothing of %s is old enough to expire, but: %v", room.name, answer)
	}
}

func (room *liveRoom) checkError(err error, asked time.Time) {
	room.note("%s: %v", room.name, err)
	_, isMissing := errors.AsType[*source.MissingError](err)
	unsaved := func(r *replica) bool { return len(r.records) == 0 || r.records[0].acked.IsZero() }
	switch {
	case isMissing || errors.Is(err, source.ErrUnavailable) || room.ctx.Err() != nil:
	case errors.Is(err, context.DeadlineExceeded):
		room.violate(liveness, "%s: a query got no answer in %v", room.name, mostRecovery)
	case errors.Is(err, source.ErrNoRoom) && slices.ContainsFunc(room.replicas, func(r *replica) bool { return !r.unsavedAt(asked) }):
		room.violate(promise1, "%s has acknowledged records, but: %v", room.name, err)
	case !errors.Is(err, source.ErrNoRoom) && !lacksAReplica(err), !slices.ContainsFunc(room.replicas, unsaved):
		room.violate(promise4, "%s: an error in place of a verdict or a refusal: %v", room.name, err)
	}
}

func (r *replica) unsavedAt(moment time.Time) bool {
	return len(r.records) == 0 || !before(r.records[0].acked, moment)
}

func (room *liveRoom) ask(ctx context.Context, src source.Source) { room.bisect(ctx, src) }

// bisect asks for the verdict, and checks it. It returns nil after an error.
func (room *liveRoom) bisect(ctx context.Context, src source.Source) *report.Report {
	asked := time.Now()
	got, err := verdict.Bisect(ctx, src, verdict.Query{Room: room.name, Reducer: kv.Reducer{}})
	room.mu.Lock()
	defer room.mu.Unlock()
	if err != nil {
		room.checkError(err, asked)
		return nil
	}
	answer := fmt.Sprintf("%s, asked at %v: %s", room.name, asked.Sub(room.began), describe(got))
	room.note("%s", answer)
	unheardOf := slices.ContainsFunc(room.replicas, func(r *replica) bool { return r.unheardOf(asked) })
	for _, c := range []*report.Culprit{got.Culprit, got.Lasting, got.Lead} {
		if c != nil && !room.isBug(c) {
			room.violate(promise3, "a false culprit, %s %v on %s: %s", c.Kind, c.ID, c.Replica, answer)
		}
	}
	switch got.Reason {
	case "":
		room.tally.Answers[string(got.Outcome)]++
		for _, r := range room.replicas {
			r.checkCovered(got, asked, answer)
		}
		return got
	case source.Gap, source.Chain, source.Unflushed:
		if len(got.Missing) == 0 && (!namesUnknown(got) || !slices.ContainsFunc(room.replicas, func(r *replica) bool { return r.unsavedAt(asked) })) {
			room.violate(promise4, "a refusal names no range: %s", answer)
		}
	case source.Unavailable, source.Expired:
	default:
		switch {
		case got.Reason == source.Disjoint && room.onlyOneHasBegun(got, asked):
		case got.Reason == source.Earlier && unheardOf:
			room.tally.UnheardOf++
		default:
			room.violate(promise4, "a refusal for a false reason: %s", answer)
		}
	}
	room.tally.Answers[string(got.Reason)]++
	room.checkReason(got.Reason, answer)
	return got
}

// onlyOneHasBegun reports whether the range holds records of one replica, and rightly none of the other.
// Nothing else makes them disjoint, since both apply the same events from the first.
func (room *liveRoom) onlyOneHasBegun(answer *report.Report, asked time.Time) bool {
	empty := slices.DeleteFunc(slices.Clone(room.replicas), func(r *replica) bool {
		return slices.ContainsFunc(answer.Logs, func(log report.Log) bool { return log.Replica == r.name && log.To > 0 })
	})
	return len(empty) == 1 && len(empty[0].due(report.Agree, asked)) == 0
}

func (room *liveRoom) isBug(c *report.Culprit) bool {
	b := room.bug
	return b != nil && c.Kind == report.Misapplied && c.Replica == b.replica.name && c.ID != nil && *c.ID == history.ID{Origin: origin, Seq: b.event}
}

// due returns the records that a verdict must cover: for an agreement all that came before
// the query, and for a split all that was acknowledged or is ten seconds old.
func (r *replica) due(outcome report.Outcome, asked time.Time) []*liveRecord {
	return slices.DeleteFunc(slices.Clone(r.records), func(record *liveRecord) bool {
		lagging := outcome == report.Split && !before(record.acked, asked) && !before(record.offered, asked.Add(-mostLag))
		awaited := outcome == report.Agree && record.run.process.isAwaited(asked)
		return lagging || !before(record.offered, asked) || (!awaited && !r.knowable(record.run, asked))
	})
}

// checkCovered is the checker of promises 3, 4 and 5 for a verdict: a short history never passes for a whole one.
func (r *replica) checkCovered(got *report.Report, asked time.Time, answer string) {
	room, due := r.room, r.due(got.Outcome, asked)
	if b := room.bug; b != nil && b.replica == r && got.Outcome == report.Agree {
		other := room.replicas[1-slices.Index(room.replicas, r)]
		shows := func(record *liveRecord) bool {
			return record.event == b.event && (b.lasts || !room.tooOld(record.offered, time.Now()))
		}
		if slices.ContainsFunc(due, shows) && slices.ContainsFunc(other.due(got.Outcome, asked), shows) {
			room.violate(promise3, "%v misapplied event %d, but: %s", r, b.event, answer)
		}
	}
	// A lost tail of any length takes one automatic position, which may have expired.
	due = slices.DeleteFunc(due, func(record *liveRecord) bool {
		return r.automatic && !record.run.lost.IsZero() && record.acked.IsZero() && room.tooOld(record.offered, time.Now())
	})
	if len(due) == 0 || room.tooOld(due[len(due)-1].offered, time.Now()) {
		return
	}
	i := slices.IndexFunc(got.Logs, func(log report.Log) bool { return log.Replica == r.name })
	if i < 0 || int(got.Logs[i].To) < len(due) {
		room.violate(promise5, "%v had made %d records, but: %s", r, len(due), answer)
		return
	}
	for n, run := range r.runs {
		if !before(run.lost, asked) || !run.endless || !r.knowable(run, asked) || room.tooOld(run.records[0].offered, time.Now()) {
			continue
		}
		// A split may rest on the lost recorder's last word for ten seconds.
		stale := got.Outcome == report.Agree || before(run.lost, asked.Add(-mostLag))
		byNumber := !r.automatic && slices.ContainsFunc(r.runs[n+1:], func(later *liveRun) bool { return len(later.records) > 0 })
		if stale && !byNumber {
			room.violate(promise4, "%v lost the spool of a run that never closed, but: %s", r, answer)
		}
	}
}
