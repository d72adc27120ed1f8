package faultsim

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

func (w *world) awaitWhole(operator *client.Client) bool {
	ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
	defer cancel()
	health, err := operator.AwaitWhole(ctx)
	whole := len(health.Nodes) > 0
	if !whole {
		w.violate(liveness, "the cluster never tells its health: %v", err)
	}
	for _, node := range health.Nodes {
		if err != nil && node.Problem != "" && !w.beyondRepair(operator, node) {
			w.violate(liveness, "the cluster doesn't become whole: %s: %s: %+v", node.Name, node.Problem, node.Status)
			whole = false
		}
	}
	return whole
}

// beyondRepair reports whether a node's only trouble is rot in records that were
// never acknowledged, and that reached no other node.
func (w *world) beyondRepair(operator *client.Client, node client.NodeHealth) bool {
	w.mu.Lock()
	rotten := w.rotten && node.Name == nodeName(w.victim)
	w.mu.Unlock()
	if !rotten || node.Problem != "holds damaged records" {
		return false
	}
	// A node names only its first problem, so the later ones are looked for here.
	status := node.Status
	if status.Missing > 0 || status.Lag > mostLag || len(status.Lags) < len(operator.Map().Nodes)-1 || (node.State == cluster.Draining && status.Strays != 0) {
		return false
	}
	return !slices.ContainsFunc(status.Damage, func(d protocol.Damage) bool {
		logs, _ := operator.Logs(w.ctx, d.Room)
		if log := succession.Find(logs, d.Replica); log == nil || len(succession.Between(d.From, d.To).Without(log.Holes())) > 0 {
			return true
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		return slices.ContainsFunc(w.ledgers(), func(l *ledger) bool {
			return l.room.name == d.Room && l.replica == d.Replica && l.lowest(d.From, d.To, ackedBefore(time.Now())) > 0
		})
	})
}

// recover waits until the recorders have flushed and the cluster says that it is whole, and checks that on the disks.
func (w *world) recover() bool {
	w.note("the faults are over")
	ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
	defer cancel()
	for _, s := range w.servers {
		if err := s.flush(ctx); ctx.Err() != nil { // other errors have been judged as they came
			w.violate(liveness, "%s can't flush: %v", s.name, err)
			return false
		}
	}
	operator := w.connect(adminMachine)
	defer operator.Close()
	if !w.awaitWhole(operator) {
		return false
	}
	if w.rotten { // as `splitpoint verify` does: the scrubber would take a minute to come by
		client.AskEach(ctx, operator, operator.Map(), mostRecovery, protocol.Verify, protocol.None{})
		if time.Sleep(2 * time.Second); !w.awaitWhole(operator) {
			return false
		}
	}
	w.note("the cluster is whole")
	w.mu.Lock()
	w.lostAt, w.rotten, w.unreadableUntil, w.zonesGivenUp = time.Time{}, false, time.Time{}, time.Time{}
	audit := w.audit(operator.Map().HomeCount())
	for _, l := range w.ledgers() {
		late := func(e *entry) bool { return !e.first.IsZero() && (e.acked.IsZero() || e.acked.Sub(e.first) > mostLag) }
		if pos := l.lowest(1, l.end(), late); pos > 0 && w.oneFaulty && !w.spareless {
			w.violate(promise5, "with one faulty node, %v at %d waits more than %v to be saved", l, pos, mostLag)
		}
	}
	w.mu.Unlock()
	audit()
	return true
}

// awaitNewsOfLoss is for a cluster that is down to two nodes after one was removed as lost. Its recorders have to
// declare their runs again, and a single node saves nothing. A fresh vouch shows that they have.
func (w *world) awaitNewsOfLoss() {
	if len(w.members()) > 2 || !w.removedAsLost {
		return
	}
	nodes := w.connect(readerMachine)
	defer nodes.Close()
	for _, room := range w.roomNames() {
		_, err := nodes.FreshHead(w.ctx, room, nil)
		w.detail("the recorders of %s have been asked to vouch: %v", room, err)
	}
}

func (w *world) roomNames() (names []string) {
	for _, r := range w.rooms {
		names = append(names, r.name)
	}
	for _, r := range w.liveRooms {
		names = append(names, r.name)
	}
	return names
}

// checkEveryRoom demands all that is owed, and a verdict wherever nothing is missing.
func (w *world) checkEveryRoom(when string) {
	ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
	defer cancel()
	nodes := w.connect(readerMachine)
	defer nodes.Close()
	src := w.sabotage.source(nodes)
	w.writeOffHarmedSpools(ctx, nodes)
	for _, r := range w.rooms {
		whole := true
		for _, l := range r.logs {
			whole = w.checkOwed(l, w.readBack(ctx, src, l), when) && whole
		}
		if slices.ContainsFunc(r.logs, w.abandoned) {
			w.ask(ctx, src, r, verdict.Query{})
			whole = w.sealAbandoned(ctx, nodes, r) && whole
		}
		asked := time.Now()
		report := w.ask(ctx, src, r, verdict.Query{})
		if report != nil && w.checkSeals(r, report) {
			continue
		}
		if whole && w.forkHasSurfaced(ctx, nodes, r, report) {
			w.demandForksInReads(ctx, src, r, report, when)
		} else if until, lost := w.lacksOnlyLostRuns(r, report); whole && lost {
			asked = time.Now()
			w.demandVerdict(r.name, r.began(), w.ask(ctx, src, r, verdict.Query{Until: until}), asked, when)
		} else if whole {
			w.demandVerdict(r.name, r.began(), report, asked, when)
		}
	}
	for _, room := range w.liveRooms {
		room.checkInTheEnd(ctx, src, when)
	}
}

// forkHasSurfaced reports whether a room is refused only for logs that had two writers, and whose forks all the nodes together show.
// The loser's records may lie unacknowledged on one node, which an earlier read did without.
func (w *world) forkHasSurfaced(ctx context.Context, nodes *client.Client, r *room, answer *report.Report) bool {
	if answer == nil || answer.Reason != source.Chain || len(answer.Missing) == 0 {
		return false
	}
	logs, err := nodes.Logs(ctx, r.name)
	w.mu.Lock()
	defer w.mu.Unlock()
	return err == nil && !slices.ContainsFunc(answer.Missing, func(m report.Missing) bool {
		log := succession.Find(logs, m.Replica)
		isTheFork := func(held source.Missing) bool { return held.Reason == source.Chain && held.From == m.From }
		return log == nil || !r.logs[slices.Index(r.replicas, m.Replica)].contested || !slices.ContainsFunc(log.Missing(true), isTheFork)
	})
}

// demandForksInReads demands that no log which a verdict found forked reads as whole.
func (w *world) demandForksInReads(ctx context.Context, src source.Source, r *room, report *report.Report, when string) {
	for _, m := range report.Missing {
		if l := r.logs[slices.Index(r.replicas, m.Replica)]; w.checkOwed(l, w.readBack(ctx, src, l), when) {
			w.mu.Lock()
			w.violate(promise2, "%s, %v reads as whole, though a verdict found it forked at %d", when, l, m.From)
			w.mu.Unlock()
		}
	}
}

// writeOffHarmedSpools does as `seal --silent-for` does, but only for the recorders whose own spools were torn or lost.
func (w *world) writeOffHarmedSpools(ctx context.Context, nodes *client.Client) {
	w.mu.Lock()
	harmed := slices.Clone(w.harmed)
	w.mu.Unlock()
	if len(harmed) == 0 || nodes.Muster(ctx, w.rooms[0].name, source.Now) == nil {
		return
	}
	time.Sleep(mostLag + time.Second)
	absent, _ := nodes.Absent(ctx, 0) // a failure shows as a refusal
	dead := slices.DeleteFunc(absent, func(e protocol.Enrolled) bool { return !slices.Contains(harmed, life{e.About.Name, e.About.Since}) })
	w.note("writing off %d recorders: %v", len(dead), nodes.Excuse(ctx, dead))
}

// lacksOnlyLostRuns reports whether a refusal is for just the runs that followed some closes, and were lost with their spools before
// any node heard of them. An agreement would cover records that nobody compared. It returns the earliest of those closes, up to which a verdict is due.
func (w *world) lacksOnlyLostRuns(r *room, answer *report.Report) (until verdict.Bound, only bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if answer == nil || answer.Reason != source.Unflushed {
		return until, false
	}
	for _, m := range answer.Missing {
		l := r.logs[slices.Index(r.replicas, m.Replica)]
		followsClose := m.To == nil && m.From > 1 && slices.Contains(l.closedAt, m.From-1)
		wasAccepted := l.lowest(m.From, l.end(), func(e *entry) bool { return e.accepted }) > 0
		isOwed := l.lowest(m.From, l.end(), func(e *entry) bool { return e.owed }) > 0
		if !followsClose || !wasAccepted || isOwed {
			return until, false
		}
		if until.IsZero() || m.From-1 < until.Pos {
			until = verdict.Bound{Replica: m.Replica, Pos: m.From - 1}
		}
	}
	return until, !until.IsZero()
}

// checkOwed looks for all that a recorder accepted and had no excuse to lose, and reports whether the log is whole.
func (w *world) checkOwed(l *ledger, log *source.Log, when string) (whole bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := func(e *entry) bool { return e.owed && !l.contested && !w.mayHaveExpired(e, time.Now()) }
	if log == nil {
		if l.highest(owed) > 0 && !w.tooOld(l.room.began(), time.Now()) { // expiry may overtake a read
			w.violate(liveness, "%s, %v can't be read", when, l)
		}
		return false
	}
	for _, m := range append(log.Missing, source.Missing{Range: source.Range{From: log.End + 1, To: l.end()}}) {
		// The host has been told that the rest of this gap can't be filled. checkMissing sees that none of it was acknowledged.
		if refused := l.lowest(m.From, m.To, func(e *entry) bool { return e.inGap }); refused > 0 && m.Reason == source.Gap {
			m.To = refused - 1
		}
		if pos := l.lowest(m.From, m.To, owed); pos > 0 {
			w.violate(liveness, "%s, %v lacks %d, which a recorder accepted: %+v", when, l, pos, log)
		}
	}
	return len(log.Missing) == 0 && log.End > 0
}

// abandoned reports whether a log may be neither closed nor open on a recorder that lives.
func (w *world) abandoned(l *ledger) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !l.sealed && (l.contested || !slices.ContainsFunc(w.writers, func(wr *writer) bool { return wr.ledger == l && (wr.closed || wr.log != nil) }))
}

// sealAbandoned reports whether each log now has a known end.
func (w *world) sealAbandoned(ctx context.Context, nodes *client.Client, r *room) bool {
	for _, l := range slices.DeleteFunc(slices.Clone(r.logs), func(l *ledger) bool { return !w.abandoned(l) }) {
		asked := time.Now()
		_, err := nodes.Seal(ctx, protocol.LogID{Room: r.name, Replica: l.replica})
		w.note("sealing %v: %v", l, err)
		w.mu.Lock()
		l.sealed, l.sealedAt = err == nil, asked
		w.mu.Unlock()
		if err != nil && err != client.ErrClosed && err != client.ErrAlive { //nolint:errorlint // they are not wrapped
			return false
		}
	}
	return true
}
