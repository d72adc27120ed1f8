package repair

import (
	"context"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// The patrol finds the differences that no feed names, such as marks and floors. It compares a peer's
// rooms a page at a time, so more rooms make a lap longer and no dearer: six million take a day.
const (
	restAfterPage = 2 * time.Minute
	restAfterLap  = 10 * time.Minute
)

type patrol struct {
	from string    // the next room; empty between laps
	due  time.Time // zero at the node's start
	// hasMarks says that it has compared the marks of all rooms since the node started.
	hasMarks bool
}

// finishLap is also for a round that has listed all rooms.
func (p *patrol) finishLap() { *p = patrol{due: time.Now().Add(restAfterLap), hasMarks: true} }

// patrolIfDue leaves the idle rooms until the node is ready.
func (f *follower) patrolIfDue(ctx context.Context, m *cluster.Map) error {
	if !f.standing.IsReady() || time.Now().Before(f.patrol.due) {
		return nil
	}
	r := f.newRound(m, protocol.Cursor{From: f.patrol.from})
	r.allMarks = !f.patrol.hasMarks
	if err := r.compareNext(ctx); err != nil {
		return err
	}
	if r.records() > 0 {
		_ = wait.For(ctx, inFlight) // the copying tells if ctx has ended
	}
	if err := r.copy(ctx, false); err != nil {
		return err
	}
	r.reportMissing()
	f.patrol.from, f.patrol.due = r.cursor.From, time.Now().Add(restAfterPage)
	if f.patrol.from == "" {
		f.patrol.finishLap()
	}
	return nil
}
