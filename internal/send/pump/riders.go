package pump

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

// A run with automatic positions opens and closes by riders in the rounds' packs (protocol.Rider). A coordinator
// gets whatever they leave undone, and a crowd of logs, for which its calls are as cheap and take turns.

// maxRiders is how many may be under way before no more runs begin to ride.
const maxRiders = protocol.MaxRiders / 4

// riding is a run's part in that.
type riding struct {
	// sighted is where the homes have said that it goes on from. It keeps that base for as long as it keeps its epoch.
	sighted *sighting
	// stranded says that its last errand was left undone, so its next step goes to a coordinator.
	stranded bool
}

type sighting struct {
	opened        protocol.Opened
	others, since uint64 // as in protocol.RiderReply
	// entered, unless nil, is the opening that has been sent with that base, which some node may so have.
	entered *protocol.Opening
}

// passengers is the riders of one round, and what to do with each one's reply.
type passengers struct {
	riders []protocol.Rider
	takers []func(protocol.RiderReply)
}

func (r *round) board(w *writer, errand protocol.Errand, c protocol.LogClaim, take func(protocol.RiderReply)) {
	w.busy, r.aboard = true, r.aboard+1
	r.passengers.riders, r.passengers.takers = append(r.passengers.riders, protocol.Rider{Errand: errand, LogClaim: c}), append(r.passengers.takers, take)
}

// startRide returns the ride of the round's riders, which the caller must see off, or nil if there are none.
func (r *round) startRide() *uplink.Ride {
	p, takers := r.pump, r.passengers.takers
	if len(takers) == 0 {
		return nil
	}
	ride := p.link.NewRide(r.passengers.riders)
	p.running.Go(func() {
		replies := ride.Await(p.ctx)
		p.post(func() {
			p.aboard -= len(takers)
			for i, take := range takers {
				take(replies[i])
			}
		})
	})
	return ride
}

// mayRide reports whether a run's next claim may go as a rider.
func (r *round) mayRide(w *writer, n *news, c *protocol.LogClaim) bool {
	isAutomatic := n.first == 0 && !w.told.numbered
	hasRoom := r.aboard < maxRiders || w.sighted != nil // which has had its turn
	return isAutomatic && !w.recovered && !w.stranded && hasRoom && c.IsPlain() && r.link.Level() >= protocol.RiderLevel
}

// strand has a coordinator take a run's next step, at once.
func (p *pump) strand(w *writer) {
	w.stranded = true
	p.wantRound(0)
	p.resume(w)
}

// rideToOpen takes a run's next step toward its place, and reports false if that takes a coordinator.
func (r *round) rideToOpen(w *writer, n *news, o *protocol.Opening) bool {
	c := protocol.LogClaim{Log: o.Log, Claim: o.Claim(r.session)}
	// Should we die with the claim on one node, the next recorder must ask for the same epoch, or that claim would stay open for good.
	isFirstTry := !w.asked && w.herald == nil && !o.Based && w.log.recall(wordEpoch) == w.epoch
	// A coordinator is quicker for a host that waits for its registry, and by their Follows for a queue of runs.
	isAwaited := w.cover.IsAwaited() || w.next != nil
	if !isFirstTry || isAwaited || len(n.relistings) > 0 || !r.mayRide(w, n, &c) { // only a declaration can carry relistings
		return false
	}
	p := r.pump
	if w.sighted == nil {
		look := protocol.LogClaim{Log: o.Log, Claim: protocol.Claim{Epoch: o.Epoch, Restored: history.Pos(bit(o.Restores))}}
		r.board(w, protocol.Look, look, func(reply protocol.RiderReply) { p.looked(w, reply) })
		return true
	}
	c.Claim.Base, c.Claim.After, c.Since = w.sighted.opened.Base, w.sighted.opened.After, w.sighted.since
	w.noteAsked(n)
	w.sighted.entered = o
	r.board(w, protocol.Enter, c, func(reply protocol.RiderReply) { p.entered(w, reply) })
	return true
}

func (p *pump) looked(w *writer, reply protocol.RiderReply) {
	switch {
	case reply.Done:
		w.sighted = &sighting{others: reply.Others, since: reply.Since}
		if reply.Opened != nil {
			w.sighted.opened = *reply.Opened
		}
		w.sighted.opened.Epoch = w.epoch
		p.goOnSooner(w)
	case reply.Unended && w.mayWait():
		w.waits++
		p.resumeLater([]*writer{w})
	default:
		p.strand(w)
	}
}

func (p *pump) entered(w *writer, reply protocol.RiderReply) {
	if !reply.Done || reply.Others != w.sighted.others || !w.begin(w.sighted.entered, &w.sighted.opened) {
		w.overtaken = true // a later run may have come in between, and known nothing of it
		p.strand(w)
		return
	}
	w.noteOnNodes()
	w.told.based = true
	w.rememberBase()
	p.goOn(w)
}

// keepBase returns a coordinator's answer and what was asked, or in their place those of an Enter that was left undone.
func (w *writer) keepBase(asked *protocol.Opening, answer *protocol.Opened) (*protocol.Opening, *protocol.Opened) {
	if s := w.sighted; s != nil && s.entered != nil && s.opened.Epoch == answer.Epoch {
		return s.entered, &s.opened
	}
	return asked, answer
}

// rideToTell sends a declaration, and reports false if that takes a coordinator.
func (r *round) rideToTell(w *writer, n *news, d *declaration) bool {
	if w.state != writing || w.life() != w.told.life || !r.mayRide(w, n, &d.LogClaim) {
		return false
	}
	p := r.pump
	r.board(w, protocol.Tell, d.LogClaim, func(reply protocol.RiderReply) {
		if !reply.Done {
			p.strand(w)
		} else if p.declared(w, d, &protocol.Outcome{}); w.listed {
			p.goOn(w)
		}
	})
	return true
}
