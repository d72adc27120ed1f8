package pump

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
)

// turnPatience is how long a recorder waits for another on the same spool
// folder to send what the dead have left. After that its own runs go ahead, as another server's would.
const turnPatience = time.Second / 2

// diskPatience is how much longer than Open the pump waits for a disk that doesn't answer.
const diskPatience = 2 * time.Second

// A killed process keeps its spool's lock until its memory is freed, which may take seconds. So
// spools that had an owner at our start are looked at again, ever more seldom, for dyingPatience.
const firstLook, dyingPatience = 50 * time.Millisecond, time.Minute

// recovery is the sending of what dead recorders left in the spool folder.
// A run has one sender, which holds its spool's lock: two could be given different bases.
type recovery struct {
	turn    *spool.Turn
	orphans []spool.Orphan
	lanes   lanes
	left    int // logs
	// heritage sorts the other spools that the folder had at our start, or lately before. Its lists are only ever replaced.
	heritage uplink.Heritage
	// inherited has each log's last run that was sent whole, until our host can no longer go on with the log.
	inherited map[protocol.LogID]*writer
}

// recover runs before anything else, so that recovered runs are first in line, unless the disk seems frozen.
func (p *pump) recover() {
	options, own, r := &p.recorder.options, p.recorder.spool, &p.recovery
	select {
	case <-own.Named():
	case <-time.After(diskPatience):
		p.running.Go(func() {
			select {
			case <-own.Named():
				others, spent := own.Others(), own.Spent()
				p.post(func() { r.heritage.Unsent, r.heritage.Sent = others, spent })
				if p.mayAdopt() && p.adoptLate(spool.Adopt(options.Spool, options.Destination.ID())) {
					close(p.adopted)
					p.watch(own.Neighbours())
				}
			case <-p.ctx.Done():
			}
		})
		return
	}
	own.NoteClock(p.link.Clock.Host)
	if !p.mayAdopt() {
		return
	}
	for deadline := time.Now().Add(turnPatience); time.Now().Before(deadline); {
		var ours bool
		r.turn, ours = spool.TryTurn(options.Spool)
		if ours || wait.For(p.ctx, 2*time.Millisecond) != nil {
			break
		}
	}
	r.heritage.Unsent, r.heritage.Sent = own.Others(), own.Spent()
	orphans, err := spool.Adopt(options.Spool, options.Destination.ID())
	p.adopt(orphans, err, false)
	close(p.adopted)
	if neighbours := own.Neighbours(); len(neighbours) > 0 {
		p.running.Go(func() { p.watch(neighbours) })
	}
}

// mayAdopt waits, if the folder has orphans, until a node has accepted us. A recorder that is turned away
// or can reach no node would keep them from one that could send them. It reports false once the pump is to stop.
func (p *pump) mayAdopt() bool {
	options := &p.recorder.options
	if spool.HasOrphans(options.Spool, options.Destination.ID()) {
		p.awaitAcceptance()
	}
	return p.ctx.Err() == nil
}

func (p *pump) awaitAcceptance() {
	select {
	case <-p.link.Clock.Set():
		p.recorder.tally.Relieve()
	case <-p.ctx.Done():
	}
}

// watch adopts the neighbours whose owners turn out to be dying, and those whose adopters let go of them, however late.
func (p *pump) watch(neighbours []string) {
	destination, began := p.recorder.options.Destination.ID(), time.Now()
	isOrphan := func(path string) bool { return spool.IsOrphan(path, destination) }
	p.awaitAcceptance()
	for pause := firstLook; len(neighbours) > 0 && wait.For(p.ctx, pause) == nil; {
		var orphans []spool.Orphan
		orphans, neighbours, _ = spool.AdoptAmong(neighbours, destination) // the first look has told of any failure
		p.adoptLate(orphans, nil)
		if pause += pause / 4; slices.ContainsFunc(neighbours, isOrphan) {
			pause = min(pause, turnPatience)
		}
		if time.Since(began) > dyingPatience {
			neighbours = slices.DeleteFunc(neighbours, func(path string) bool { return !isOrphan(path) })
		}
	}
}

// adoptLate hands orphans to the pump, and reports false if that has stopped.
func (p *pump) adoptLate(orphans []spool.Orphan, err error) (taken bool) {
	done := make(chan struct{})
	p.post(func() {
		p.adopt(orphans, err, true)
		taken = true
		close(done)
	})
	select {
	case <-done:
	case <-p.stopped:
	}
	if !taken {
		_ = closeAll(orphans) // they stay for the next recorder
	}
	return taken
}

func (p *pump) adopt(orphans []spool.Orphan, err error, late bool) {
	r := &p.recovery
	if err != nil {
		r.heritage.Unreadable = spool.Unreadable(err)
		p.report(&Error{Recovered: true, Err: err})
	}
	for _, orphan := range orphans {
		r.orphans = append(r.orphans, orphan)
		if orphan.Damage() != nil {
			p.report(&Error{Recovered: true, Err: orphan.Damage()})
		}
		lane := p.laneOf(orphan, late)
		for _, queue := range orphan.Queues {
			p.revive(queue, lane)
		}
	}
	if len(orphans) > 0 {
		p.running.Go(p.letGoIfRevoked)
	}
	r.lanes.latest = nil // all further orphans are late
	p.endRecovery()
}

// letGoIfRevoked leaves the orphans to others once our credential is revoked. That is for good, so we send no more of them.
func (p *pump) letGoIfRevoked() {
	revoked := p.link.Revoked()
	_ = wait.For(p.ctx, time.Second) // for answers that were under way
	p.post(func() {
		switch r := &p.recovery; {
		case revoked:
			r.turn.End()
			for _, orphan := range r.orphans {
				orphan.Unlock()
			}
		case len(r.orphans) > 0:
			p.running.Go(p.letGoIfRevoked)
		}
	})
}

// sentByAnother reports whether another recorder has finished this recovered run.
// Those of earlier releases send from spools that they haven't locked.
func (w *writer) sentByAnother() bool { return w.recovered && !w.inherited && w.log.queue.Removed() }

// endRecovery deletes the dead recorders' spools, once all their logs are finished.
func (p *pump) endRecovery() {
	r := &p.recovery
	if r.left > 0 {
		p.link.Heritage.Store(nil)
		return
	}
	if len(r.orphans) > 0 {
		sent := slices.Clone(r.heritage.Sent)
		for _, orphan := range r.orphans {
			if !orphan.Partial() {
				sent = append(sent, orphan.ID())
			}
		}
		r.heritage.Sent = sent
		r.heritage.Unsent = slices.DeleteFunc(slices.Clone(r.heritage.Unsent), func(id uint64) bool { return slices.Contains(sent, id) })
	}
	p.link.Heritage.Store(new(r.heritage))
	if r.orphans == nil && r.turn == nil {
		return
	}
	done := recovery{turn: r.turn, orphans: r.orphans}
	r.turn, r.orphans = nil, nil
	p.running.Go(func() { // the disk may be frozen
		if err := done.close(); err != nil {
			p.post(func() { p.report(&Error{Recovered: true, Err: err}) })
		}
	})
}

func (r *recovery) close() error {
	defer r.turn.End()
	return closeAll(r.orphans)
}

func closeAll(orphans []spool.Orphan) (err error) {
	for _, orphan := range orphans {
		err = errors.Join(err, orphan.Close())
	}
	return err
}
