package faultsim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

const (
	mostLag = 10 * time.Second // of capture, by promise 5
	// atOnce is shorter than any timeout of a connection, so a verdict within it has not waited for a faulty node.
	atOnce = 4 * time.Second
	// pace is small, so that the sweeper's marks matter in small rooms.
	pace = 4
)

// question is one query with its answer.
type question struct {
	*world
	room   *room
	until  verdict.Bound
	asked  time.Time
	report *report.Report
}

// ask puts a query, and checks the answer. It returns nil after an error.
func (w *world) ask(ctx context.Context, src source.Source, r *room, query verdict.Query) *report.Report {
	query.Room, query.Reducer, query.Pace, query.Quick = r.name, kv.Reducer{}, pace, w.sabotage.onlyBisect
	q := question{world: w, room: r, until: query.Until, asked: time.Now()}
	var err error
	if q.report, err = verdict.Bisect(ctx, src, query); err != nil {
		w.checkError(r, r.logs, err, q.asked)
		return nil
	}
	w.note("%v", &q)
	w.mu.Lock()
	defer w.mu.Unlock()
	if q.report.Outcome == report.Refused {
		w.tally.Answers[string(q.report.Reason)]++
		q.checkRefusal()
		return q.report
	}
	w.tally.Answers[string(q.report.Outcome)]++
	q.checkCulprit()
	for _, l := range r.logs {
		if i := slices.IndexFunc(q.report.Logs, func(log report.Log) bool { return log.Replica == l.replica }); i >= 0 {
			q.checkWhole(l, q.report.Logs[i])
			q.checkFresh(l, q.report.Logs[i].To)
		} else if !q.departed(l) || len(q.report.Logs) < 2 {
			w.violate(promise4, "a verdict leaves a replica out: %v", &q)
		}
	}
	return q.report
}

// departed reports whether a log has been ended after all that it saved, and is old enough to have expired whole.
func (q *question) departed(l *ledger) bool {
	last := max(l.highest(ackedBefore(q.asked)), 1)
	closed := slices.ContainsFunc(l.closedAt, func(end history.Pos) bool { return end >= last })
	return (l.sealed || closed) && q.mayHaveExpired(l.at(last), time.Now())
}

func (q *question) String() string {
	return fmt.Sprintf("%s, asked at %v until %s:%d: %s", q.room.name, q.asked.Sub(q.began), q.until.Replica, q.until.Pos, describe(q.report))
}

func describe(r *report.Report) string {
	text := fmt.Sprintf("%s over %v", r.Outcome, r.Logs)
	if r.Culprit != nil {
		text += fmt.Sprintf(", %s %v on %s", r.Culprit.Kind, r.Culprit.ID, r.Culprit.Replica)
	}
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", text, r.Reason, r.Detail))
}

// checkError accepts a refusal, and the word that a name is unknown while nothing is saved under it.
func (w *world) checkError(r *room, logs []*ledger, err error, asked time.Time) {
	w.note("%s: %v", r.name, err)
	w.mu.Lock()
	defer w.mu.Unlock()
	unsaved := func(l *ledger) bool { return l.highest(ackedBefore(asked)) == 0 }
	lacking, isMissing := errors.AsType[*source.MissingError](err)
	switch {
	case isMissing:
		for _, m := range lacking.Missing {
			w.checkMissing(r.logs[slices.Index(r.replicas, m.Replica)], m, asked)
		}
	case errors.Is(err, source.ErrUnavailable) || w.ctx.Err() != nil:
	case errors.Is(err, context.DeadlineExceeded):
		w.violate(liveness, "%s: a query got no answer in %v", r.name, time.Since(asked))
	case errors.Is(err, source.ErrNoRoom):
		if slices.ContainsFunc(r.logs, func(l *ledger) bool { return !unsaved(l) }) {
			w.violate(promise1, "%s has acknowledged records, but: %v", r.name, err)
		}
	case !lacksAReplica(err) || !slices.ContainsFunc(logs, unsaved):
		w.violate(promise4, "%s: an error in place of a verdict or a refusal: %v", r.name, err)
	}
}

// lacksAReplica reports whether an error says that a name is unknown, or that only one is known.
func lacksAReplica(err error) bool {
	return errors.Is(err, timeline.ErrNoReplica) || strings.Contains(err.Error(), "two replicas or more")
}

// reach returns how far a log must go to hold every event up to a bound.
func (r *room) reach(l *ledger, until verdict.Bound) (pos history.Pos) {
	bounded := r.logs[slices.Index(r.replicas, until.Replica)]
	for _, e := range bounded.entries[:until.Pos] {
		pos = max(pos, l.places[e.record.ID])
	}
	return pos
}

// checkCulprit is the checker of promise 3, against the bugs that were planted.
func (q *question) checkCulprit() {
	var visible, earliest []*sim.Split
	for _, s := range q.room.truth.Splits {
		holders, own := 0, false
		for _, log := range q.report.Logs {
			if s.Positions[sim.ReplicaNumber(log.Replica)] <= log.To {
				holders, own = holders+1, own || log.Replica == s.Replica
			}
		}
		if own && holders > 1 && (q.until.IsZero() || s.Positions[sim.ReplicaNumber(q.until.Replica)] <= q.until.Pos) {
			visible = append(visible, s)
		}
	}
	for _, s := range visible {
		if !slices.ContainsFunc(visible, func(other *sim.Split) bool { return other != s && s.Clock.Covers(other.Clock) }) {
			earliest = append(earliest, s)
		}
	}
	c := q.report.Culprit
	named := func(s *sim.Split) bool { return isSplit(c, s) }
	switch {
	case c == nil && len(visible) > 0:
		q.violate(promise3, "%v on %s, at %v, is missed: %v", earliest[0].ID, earliest[0].Replica, earliest[0].Positions, q)
	case c != nil && !slices.ContainsFunc(earliest, named):
		q.violate(promise3, "a false culprit, or not the earliest: %v", q)
	}
}

func isSplit(c *report.Culprit, s *sim.Split) bool {
	return c.ID != nil && *c.ID == *s.ID && string(c.Kind) == string(s.Kind) && c.Replica == s.Replica
}

// checkFinding holds the sweeper to promise 3 too.
func (w *world) checkFinding(_ context.Context, posted []sweep.Finding) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range posted {
		w.checkPosted(f)
	}
	return nil
}

func (w *world) checkPosted(f sweep.Finding) {
	for _, r := range w.liveRooms {
		planted := r.bug != nil && fmt.Sprint(f.ID) == fmt.Sprint(history.ID{Origin: origin, Seq: r.bug.event})
		if r.name == f.Room && !planted {
			w.violate(promise3, "the sweeper announces a false culprit: %+v", f)
		}
	}
	for _, r := range w.rooms {
		if r.name == f.Room && !slices.ContainsFunc(r.truth.Splits, func(s *sim.Split) bool { return fmt.Sprint(s.ID) == fmt.Sprint(f.ID) }) {
			w.violate(promise3, "the sweeper announces a false culprit: %+v", f)
		}
	}
}

// checkWhole is the checker of promise 4 for a verdict: no recorder has turned
// away a position in its range, and no two writers were both acknowledged there when it was asked for.
func (q *question) checkWhole(l *ledger, log report.Log) {
	to := max(log.To, l.highest(ackedBefore(q.asked)))
	if !q.until.IsZero() {
		to = min(to, q.room.reach(l, q.until))
	}
	if pos := l.lowest(log.From, to, func(e *entry) bool { return !e.accepted || before(e.disputed, q.asked) }); pos > 0 {
		q.violate(promise4, "%v is incomplete or forked at %d, but: %v", l, pos, q)
	}
	if log.From > 1 {
		q.checkMissing(l, source.Missing{Range: source.Range{From: 1, To: log.From - 1}, Reason: source.Expired}, q.asked)
	}
}

// alone reports whether a log has events in the range, and shares none of those with the rest of the report's.
func (q *question) alone(log report.Log) bool {
	ledgerOf := func(replica string) *ledger { return q.room.logs[slices.Index(q.room.replicas, replica)] }
	inRange := slices.DeleteFunc(slices.Clone(ledgerOf(log.Replica).entries[:log.To]), func(e entry) bool {
		if q.until.IsZero() {
			return false
		}
		pos := ledgerOf(q.until.Replica).places[e.record.ID]
		return pos == 0 || pos > q.until.Pos
	})
	return len(inRange) > 0 && !slices.ContainsFunc(inRange, func(e entry) bool {
		return slices.ContainsFunc(q.report.Logs, func(other report.Log) bool {
			pos := ledgerOf(other.Replica).places[e.record.ID]
			return other.Replica != log.Replica && 0 < pos && pos <= other.To
		})
	})
}

// cutShort reports whether the report's range of a log ends before what was acknowledged, and before any bound.
func (q *question) cutShort(l *ledger) bool {
	due := l.highest(ackedBefore(q.asked))
	if !q.until.IsZero() {
		due = min(due, q.room.reach(l, q.until))
	}
	return due > 0 && !slices.ContainsFunc(q.report.Logs, func(log report.Log) bool { return log.Replica == l.replica && log.To >= due })
}

// namesUnknown reports whether a refusal stands for the word that a name is unknown so far, and so has no log to name.
func namesUnknown(r *report.Report) bool {
	return r.Reason == source.Unflushed && strings.Contains(r.Detail, ", but "+source.ErrUnheard.Error())
}

// checkRefusal is the checker of promise 4 for a refusal: it names ranges, and they are true.
func (q *question) checkRefusal() {
	r := q.report
	switch r.Reason {
	case source.Gap, source.Chain, source.Unflushed:
		unsaved := func(l *ledger) bool { return l.highest(ackedBefore(q.asked)) == 0 }
		if len(r.Missing) == 0 && (!namesUnknown(r) || !slices.ContainsFunc(q.room.logs, unsaved)) {
			q.violate(promise4, "a refusal names no range: %v", q)
		}
	case source.Unavailable:
	case source.Disjoint:
		if !slices.ContainsFunc(r.Logs, q.alone) {
			q.violate(promise4, "every replica shares an event: %v", q)
		} else if slices.ContainsFunc(q.room.logs, q.cutShort) {
			q.violate(promise4, "acknowledged events are left out: %v", q)
		}
	case source.Expired:
		if !q.tooOld(q.room.began(), time.Now()) {
			q.violate(promise4, "nothing can have expired: %v", q)
		}
	default:
		q.violate(promise4, "a refusal for a false reason: %v", q)
	}
	if r.Lead != nil && !slices.ContainsFunc(q.room.truth.Splits, func(s *sim.Split) bool { return isSplit(r.Lead, s) }) {
		q.violate(promise3, "a false lead, %s %v on %s: %v", r.Lead.Kind, r.Lead.ID, r.Lead.Replica, q)
	}
	for _, m := range r.Missing {
		missing := source.Missing{Range: source.Range{Replica: m.Replica, From: m.From}, Reason: m.Reason}
		if m.To != nil {
			missing.To = *m.To
		}
		q.checkMissing(q.room.logs[slices.Index(q.room.replicas, m.Replica)], missing, q.asked)
	}
}

// checkFresh is the checker of promise 5. An agreement covers all that was applied
// before the query, a split all that is ten seconds old, and either covers its bound.
func (q *question) checkFresh(l *ledger, covered history.Pos) {
	needed, acked := l.highest(offeredBefore(q.asked)), l.highest(ackedBefore(q.asked))
	if q.until.Replica == l.replica {
		needed = q.until.Pos
	} else if !q.until.IsZero() {
		needed = min(needed, q.room.reach(l, q.until)) // a replica may be behind
	} else if q.report.Outcome == report.Split {
		needed = max(acked, l.highest(func(e *entry) bool { return e.owed && before(e.last, q.asked.Add(-mostLag)) }))
	}
	agreesToNow := q.report.Outcome == report.Agree && q.until.IsZero()
	switch {
	case covered >= needed:
	case agreesToNow && !l.sealed && !l.contested && l.at(needed).taker.isAwaited(q.asked):
		q.violate(promise5, "%v had reached %d on a recorder that the nodes know, but: %v", l, needed, q)
	case covered >= acked && (l.sealed || l.contested || slices.Contains(l.closedAt, covered)):
		// Nobody can know that a closed log goes on until its next writer has reached the cluster.
		q.tally.EndedAtClose++
	default:
		q.violate(promise5, "%v had reached %d, but: %v", l, needed, q)
	}
}

// demandVerdict is the checker of liveness, for a history that is known to be whole.
func (w *world) demandVerdict(room string, began time.Time, r *report.Report, asked time.Time, when string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := time.Since(asked)
	w.tally.SlowestVerdict = max(w.tally.SlowestVerdict, took)
	switch {
	case r == nil:
		w.violate(liveness, "%s, %s gets an error", when, room)
	case r.Reason == source.Disjoint: // the checker of refusals has seen that they share no event
	case r.Outcome == report.Refused && (r.Reason != source.Expired || !w.tooOld(began, time.Now())):
		w.violate(liveness, "%s, %s is whole but refused: %s: %s", when, room, r.Reason, r.Detail)
	case took > atOnce:
		w.violate(liveness, "%s, the verdict on %s takes %v", when, room, took)
	}
}
