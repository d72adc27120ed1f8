package repair

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// The patrol finds the differences that no feed names, such as marks and floors. It compares a peer's
// rooms a page at a time, so more rooms make a lap longer and no dearer: six million take a day.
// It passes over stubs, which all their nodes have compared.
const (
	restAfterPage = 2 * time.Minute
	restAfterLap  = 10 * time.Minute
)

// patrolsLevel is the level from which a patrol's place is stored. It is a room's name, which v0.6 erases only from that level on.
const patrolsLevel cluster.Level = 1

type patrol struct {
	from string    // the next room; empty between laps
	due  time.Time // zero at the node's start
	// hasMarks says that it has compared the marks of all rooms since the node started.
	hasMarks bool
	// isResumed says that the lap began before the node started.
	isResumed bool
}

// finishLap is also for a round that has listed all rooms.
func (p *patrol) finishLap() { *p = patrol{due: time.Now().Add(restAfterLap), hasMarks: true} }

// patrolIfDue leaves the idle rooms until the node is ready.
func (f *follower) patrolIfDue(ctx context.Context, m *cluster.Map) error {
	if !f.standing.IsReady() || time.Now().Before(f.patrol.due) {
		return nil
	}
	r := f.newRound(m, protocol.Cursor{From: f.patrol.from})
	r.allMarks, r.skipsStubs = !f.patrol.hasMarks, true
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
	switch {
	case f.patrol.from != "":
	case f.patrol.isResumed:
		f.patrol.isResumed = false
	default:
		f.patrol.finishLap()
	}
	_ = f.notePatrols(map[string]string{f.peer.Name(): f.patrol.from}) // an older place only repeats a page
	return nil
}

// resumePatrol goes on with the last life's lap, or a node that restarts often would never get to the last rooms.
func (f *follower) resumePatrol() {
	places, _ := meta.Load[map[string]string](f.store, meta.Patrols) // without them, it begins a lap
	f.patrol.from = places[f.peer.Name()]
	f.patrol.isResumed = f.patrol.from != ""
}

// ForgetErased takes the erased rooms' names out of the stored places of the patrols and the survey.
func (r *Repairer) ForgetErased() error {
	return errors.Join(r.notePatrols(nil), r.survey.bookmark.ForgetErased())
}

// notePatrols stores the places of some peers' patrols.
func (r *Repairer) notePatrols(moved map[string]string) error {
	defer r.notingPatrols.Take()()
	m := r.view.Map()
	stored, err := meta.Load[map[string]string](r.store, meta.Patrols)
	if err != nil || m.Level < patrolsLevel {
		return err
	}
	places := map[string]string{}
	maps.Copy(places, stored)
	maps.Copy(places, moved)
	// A page begins at a room's name, or just after one.
	maps.DeleteFunc(places, func(_, from string) bool { return from == "" || m.Erased.Has(strings.TrimSuffix(from, "\x00")) })
	if maps.Equal(places, stored) {
		return nil
	}
	return r.store.NoteMeta(meta.Patrols, protocol.Encode(places))
}
