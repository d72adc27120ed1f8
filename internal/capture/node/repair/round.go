package repair

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/diskid"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	minRoundPause = 500 * time.Millisecond
	maxRoundPause = time.Minute
	// restPerRoom keeps comparing to a small share of one core, however many rooms change.
	restPerRoom = time.Millisecond
	// restPerRun does so however many runs they have, where each is compared.
	restPerRun = 200 * time.Microsecond
	// inFlight is how long a record that a peer has may still be on its way here.
	inFlight = 250 * time.Millisecond
)

var (
	errNewTerm   = errors.New("the map or the node's incarnation has changed")
	errLostPlace = errors.New("the disk may lack what the node had when it noted its place")
)

// place is how far the node has followed one peer. It outlasts a restart.
type place struct {
	Map    uint64
	Cursor protocol.Cursor
}

// follower repairs the node from one peer, round after round.
type follower struct {
	*Repairer
	peer *wire.Peer
	place
	noted     place
	listedAll bool // it has begun with all rooms in this life, and not only gone on from a stored place
	patrol    patrol
	lastBegan time.Time // its last round that was finished
	// outOfTouch says that the node may have missed marks, as well as records.
	outOfTouch bool
	unheard    atomic.Bool // the peer has failed to witness since the round began
	hasRoll    atomic.Bool
	// wantedSince is the latest moment, since the start, from which someone awaits a round.
	wantedSince atomic.Int64
	// losses counts the times that another peer has stopped answering, and lossesMended those before its last round that was finished.
	losses       atomic.Int64
	lossesMended int64
}

// round copies what one peer has and this node lacks, of the rooms that changed
// on the peer since the last round.
type round struct {
	*follower
	m      *cluster.Map
	term   Term
	cursor protocol.Cursor
	// had is where it began, if the node is known to have all that the peer had then. It is zero otherwise.
	had protocol.Cursor
	// urgent says that the node's word doesn't count until it has what it lacks.
	urgent bool
	// followsLoss says that a peer has stopped answering since the last round that was finished.
	followsLoss bool
	// followsOutage says that it is the first since the node was out of touch with the peer.
	followsOutage bool
	began         time.Time
	// allMarks says that it takes the marks of all the rooms that it lists.
	allMarks bool
	// skipsStubs says that it lists only the rooms in use.
	skipsStubs bool

	peerUnready bool
	named       []string // changed rooms whose summaries it has yet to ask for
	listing
	compared     int          // rooms
	comparedRuns atomic.Int64 // of the rooms whose summaries were unclear
	holes        int64        // that the store had counted when the round began
}

// Follow repairs the node from one peer until ctx ends.
func (r *Repairer) Follow(ctx context.Context, peer *wire.Peer) {
	if peer.Name() == r.name {
		return
	}
	f := &follower{Repairer: r, peer: peer, outOfTouch: true}
	r.followers.Store(peer.Name(), f)
	defer r.followers.CompareAndDelete(peer.Name(), f)
	f.follow(ctx)
}

func (f *follower) follow(ctx context.Context) {
	if f.store.Stats().DamagedBlocks == 0 {
		f.place, _ = meta.Load[place](f.store, meta.Place+f.peer.Name()) // without it, all rooms are listed
	}
	f.resumePatrol()
	var witnessing sync.WaitGroup
	defer witnessing.Wait()
	witnessing.Go(func() { f.keepWitnessed(ctx) })
	for failures := 0; ctx.Err() == nil; {
		f.unheard.Store(false)
		losses := f.losses.Load()
		r := f.nextRound()
		err := r.run(ctx)
		for g := 0; g < Groups && (f.outOfTouch || r.allMarks); g++ {
			r.copyMarks(ctx, r.copied[g])
		}
		pause := r.rest()
		if err == nil {
			if f.Cursor == (protocol.Cursor{}) {
				f.patrol.finishLap()
			}
			f.Cursor, f.lossesMended, f.lastBegan = r.cursor, losses, r.began
			err = f.patrolIfDue(ctx, r.m)
		}
		if f.outOfTouch = err != nil; err == nil {
			failures = 0
		} else if errors.Is(err, errLostPlace) {
			f.place, pause = place{}, 0
		} else if ctx.Err() == nil {
			failures++
			f.failed(err, failures == 1)
			pause = min(pause, time.Duration(failures)*20*time.Millisecond)
		}
		// A round costs the same whoever asks, so even a hurried one waits the least pause.
		for rested := time.Duration(0); rested < pause && wait.For(ctx, min(pause-rested, minRoundPause)) == nil; {
			rested += minRoundPause
			wanted := f.standing.Term(f.view.Map()) != r.term || f.isWantedSince(r.began) || f.unheard.Load()
			// Each hole takes memory until it is filled, so a node that is missing packs rests less.
			if wanted || (rested >= pause/8 && f.store.Holes()-r.holes > int64(r.compared/8)) {
				break
			}
		}
	}
}

// keepWitnessed keeps the peer's memory of this disk fresh, however long a round or a rest takes.
// Its pauses vary, or it would fall in step with a peer that is throttled, and never find that slow.
func (f *follower) keepWitnessed(ctx context.Context) {
	for wait.For(ctx, minRoundPause-rand.N(minRoundPause/4)) == nil {
		if f.showWear(ctx) != nil {
			f.unheard.Store(true)
		}
	}
}

// nextRound goes on from the last, unless rooms have moved since.
func (f *follower) nextRound() *round {
	m := f.view.Map()
	if !m.PlacesAs(f.Map) {
		f.Cursor, f.outOfTouch, f.listedAll = protocol.Cursor{}, true, true
	}
	f.Map = m.Version
	r := f.newRound(m, f.Cursor)
	r.allMarks = !f.patrol.hasMarks && f.Cursor == protocol.Cursor{}
	if !r.urgent && !r.followsOutage {
		r.had = f.Cursor
	}
	return r
}

func (f *follower) newRound(m *cluster.Map, from protocol.Cursor) *round {
	urgent := !f.standing.IsReady() || !f.standing.IsSettled(m)
	return &round{
		follower: f, m: m, term: f.standing.Term(m), cursor: from, began: time.Now(), holes: f.store.Holes(),
		urgent: urgent, followsLoss: f.losses.Load() > f.lossesMended, followsOutage: f.outOfTouch,
	}
}

// isWantedSince reports whether someone awaits a round that began later than a moment.
func (f *follower) isWantedSince(t time.Time) bool {
	return time.Duration(f.wantedSince.Load()) >= t.Sub(f.started)
}

func (f *follower) failed(err error, first bool) {
	if first && !errors.Is(err, errNewTerm) {
		f.log.Info("can't repair from a peer for now", "peer", f.peer.Name(), "error", err)
		for other := range f.followersBut(f.peer.Name()) {
			other.losses.Add(1)
		}
		f.WantRounds(0, f.peer.Name()) // what it shared with only one other node now has one copy
	}
	// A node with no room for what it missed can still answer for what it has.
	excused := errors.Is(err, store.ErrFull) && !f.wear.Behind()
	f.standing.Update(f.peer.Name(), func(p *Progress) { p.Failed, p.Failing, p.Excused = true, !errors.Is(err, errNewTerm), excused })
}

// rest is the pause before the next round. It grows with the peers, since each
// has rounds of its own, and they share one budget.
func (r *round) rest() time.Duration {
	peers := time.Duration(len(r.m.Nodes) - 1)
	earned := restPerRoom*time.Duration(r.compared) + restPerRun*time.Duration(r.comparedRuns.Load())
	rest := min(earned*peers/2, maxRoundPause)
	return max(minRoundPause, minRoundPause*peers/4, rest)
}

// WantRounds ends the rest from each peer that the node lags by more than maxLag, but for the one that is named.
func (r *Repairer) WantRounds(maxLag time.Duration, but string) {
	since := int64(time.Since(r.started) - max(maxLag, 0))
	for f := range r.followersBut(but) {
		for wanted := f.wantedSince.Load(); wanted < since && !f.wantedSince.CompareAndSwap(wanted, since); {
			wanted = f.wantedSince.Load()
		}
	}
}

func (r *Repairer) followersBut(name string) iter.Seq[*follower] {
	return func(yield func(*follower) bool) {
		r.followers.Range(func(peer, f any) bool { return peer == name || yield(f.(*follower)) })
	}
}

func (f *follower) showWear(ctx context.Context) error {
	if !f.hasRoll.Load() {
		if err := f.copyRoll(ctx, f.peer); err != nil {
			return err
		}
		f.hasRoll.Store(true)
	}
	asked := f.store.Now()
	word, err := f.wear.Exchange(ctx, f.peer)
	if err == nil {
		f.standing.HeardFrom(f.peer.Name(), asked, word)
	}
	return err
}

func (r *round) run(ctx context.Context) error {
	if err := r.showWear(ctx); err != nil {
		return err
	}
	if r.unproven() {
		return diskid.ErrUnproven
	}
	if !r.listedAll && r.wear.Behind() {
		return errLostPlace
	}
	from := r.cursor
	rest, err := r.compare(ctx, true)
	if err != nil {
		return err
	}
	r.standing.Update(r.peer.Name(), func(p *Progress) { p.Claims = r.term })
	if err := r.copyKeepsakes(ctx, r.peer); err != nil {
		return err
	}
	if rest, err = r.copyNewest(ctx, from, rest); err != nil {
		return err
	}
	if !r.urgent && slices.ContainsFunc(r.parts[:], func(parts []protocol.Part) bool { return len(parts) > 0 }) {
		_ = wait.For(ctx, inFlight+2*min(r.schedule.Load().PackTime, time.Second))
		for g := range Groups {
			if err := r.recheck(ctx, g); err != nil {
				return err
			}
		}
	}
	for rest.From != "" {
		if err := r.copy(ctx, false); err != nil {
			return err
		}
		r.cursor = rest
		if rest, err = r.compare(ctx, false); err != nil {
			return err
		}
	}
	if err := r.copy(ctx, true); err != nil {
		return err
	}
	if err := r.notePlace(ctx); err != nil {
		return err
	}
	r.standing.Update(r.peer.Name(), func(p *Progress) { p.Synced, p.Failing = r.began, false })
	return nil
}

// notePlace first has the peer witness the writes that the place stands for, so that it would notice their loss.
func (r *round) notePlace(ctx context.Context) error {
	reached := place{r.m.Version, r.cursor}
	if reached == r.noted || !r.standing.IsReady() {
		return nil
	}
	if err := r.showWear(ctx); err != nil {
		return err
	}
	r.noted = reached
	_ = r.store.NoteMeta(meta.Place+r.peer.Name(), protocol.Encode(reached)) // an older one only lists more
	return nil
}
