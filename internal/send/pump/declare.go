package pump

import (
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

// declaration is a claim, and what the nodes will have heard by it.
type declaration struct {
	protocol.LogClaim
	told told
}

// declare tells the nodes all the news, and anything else that a claim says.
func (r *round) declare(w *writer, n *news, c protocol.Claim) bool {
	t := w.telling(n)
	c.Epoch, c.Tag, c.Base, c.After, c.Restored = w.epoch, w.tag, w.base, w.after, w.restored
	c.Numbered, c.Rivalled, c.Lasted, c.Late = t.numbered, t.rivalled, n.given, w.overtaken
	if t.life > 0 { // the nodes may have lost all that they had of the run
		c.Session, c.Adopted, c.Began, c.End = r.session, uint64(t.life), w.opening, max(c.End, w.end)
	}
	switch {
	case c.Closed && n.openFor > 0:
		c.Members, c.Revised = n.members, protocol.ClosingRevision(n.openFor)
	case len(n.members) == 0:
	case t.roster > w.told.roster || t.life > w.told.life:
		c.Members, c.Revised = n.members, uint64(n.roster)
	}
	if len(c.Members) > 0 {
		c.AddRelistings(n.relistings)
	}
	if t.tags > w.told.tags || t.life > w.told.life {
		c.AddTags(n.tags.orNone().list)
	}
	d := declaration{protocol.LogClaim{Log: w.log.id, Claim: c}, t}
	return r.rideToTell(w, n, &d) || r.declarations.add(r.pump, w, d, r.sendDeclarations)
}

func (r *round) sendDeclarations() {
	p := r.pump
	sendCalls(p, &r.declarations, func(declarations []declaration) []uplink.Result[protocol.Outcome] {
		var request protocol.DeclareRequest
		for i := range declarations {
			request.Logs = append(request.Logs, declarations[i].LogClaim)
		}
		return p.link.Declare(p.ctx, request)
	}, p.declared)
}

func (p *pump) declared(w *writer, asked *declaration, answer *protocol.Outcome) (retry bool) {
	if !answer.Done() {
		return true
	}
	if asked.told.rivalled && !w.told.rivalled {
		p.report(w.errorAt(0, 0, ErrFenced))
	}
	if !w.state.unplaced() {
		w.rememberBase()
	}
	w.stranded = false
	w.told, w.end, w.closed = asked.told, max(w.end, asked.Claim.End), asked.Claim.Closed
	switch c := &asked.Claim; {
	case c.Drained && c.Session == p.session:
		p.inherit(w, c.End)
	case c.Closed || c.Abandoned:
		p.woundUp(w)
	default:
		p.resume(w)
	}
	return false
}
