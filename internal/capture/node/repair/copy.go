package repair

import (
	"context"
	"slices"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster/protocol"
)

// copy fetches what is listed. If that is the last of it, it reports each group as soon as it has that.
func (r *round) copy(ctx context.Context, last bool) error {
	r.reportMissing()
	return r.eachGroup(groupsPerPeer, &r.copier.copying, func(g int) error {
		if err := r.copyGroup(ctx, g); err != nil {
			return err
		}
		// One that is behind has lost all its marks, where one that restarted has only missed the newest.
		if r.wear.Behind() || !last {
			r.copyMarks(ctx, r.copied[g])
			r.copied[g] = nil
		}
		if !last {
			return nil
		}
		r.standing.Update(r.peer.Name(), func(p *Progress) {
			if p.Copied[g], p.Missing[g] = r.term, 0; !r.peerUnready {
				p.Settled[g] = r.m.Version
			}
		})
		return nil
	})
}

func (r *round) reportMissing() {
	r.standing.Update(r.peer.Name(), func(p *Progress) {
		for g, parts := range r.parts {
			p.Missing[g] = countRecords(parts)
		}
	})
}

// copyGroup fetches what the node still lacks of a group. A refill can take hours, and
// meanwhile the peer's records go on expiring, so rooms that have lost some are compared again.
func (r *round) copyGroup(ctx context.Context, g int) error {
	if len(r.parts[g])+len(r.expired[g]) == 0 {
		return nil
	}
	return r.inTurn(ctx, &r.copier.copying[g], func() error {
		for before := []protocol.Part(nil); ; {
			gone, err := r.copyListed(ctx, g)
			if err != nil || len(gone) == 0 {
				return err
			} else if slices.Equal(gone, before) {
				return errGone(r.peer.Name(), gone)
			}
			if err := r.compareRooms(ctx, roomsOf(gone)); err != nil {
				return err
			}
			before = gone
		}
	})
}

// prepare takes a group's floors, and leaves listed only the records that are still lacking.
func (r *round) prepare(ctx context.Context, g int) error {
	if err := r.copyFloors(ctx, r.expired[g]); err != nil {
		return err
	}
	r.expired[g] = nil
	return r.recheck(ctx, g)
}

func (r *round) copyListed(ctx context.Context, g int) (gone []protocol.Part, err error) {
	if err := r.prepare(ctx, g); err != nil {
		return nil, err
	}
	r.copied[g] = append(r.copied[g], roomsOf(r.parts[g])...)
	// Short blocks cost the peer next to nothing, but the store may pass over some. So they prove nothing, and it is asked again.
	if r.m.Level >= protocol.ShortLevel && len(r.parts[g]) > 0 {
		if _, err := r.fetch(ctx, protocol.CopyRequest{Parts: slices.Clone(r.parts[g]), AsStored: true}); err != nil {
			return nil, err
		}
		if err := r.recheck(ctx, g); err != nil {
			return nil, err
		}
	}
	parts := r.parts[g]
	r.parts[g] = nil
	return r.fetch(ctx, protocol.CopyRequest{Parts: parts})
}

func (r *round) fetch(ctx context.Context, request protocol.CopyRequest) (gone []protocol.Part, _ error) {
	request.Haste = r.situation().copying()
	if r.urgent {
		return r.copier.refill(ctx, r.peer.Name(), request)
	}
	return r.copier.copy(ctx, r.peer, request)
}

func roomsOf(parts []protocol.Part) (rooms []string) {
	for _, p := range parts {
		rooms = append(rooms, p.Log.Room)
	}
	return slices.Compact(rooms)
}

// recheck leaves out the parts of a group that have arrived meanwhile.
func (r *round) recheck(ctx context.Context, g int) error {
	if len(r.parts[g]) == 0 {
		return nil
	}
	return r.schedule.Reading(r.class()).Do(ctx, func() (err error) {
		r.parts[g], err = r.copier.stillLacking(r.parts[g])
		return err
	})
}

// copyMarks does its best: marks can be recomputed, so repair goes on without them.
func (r *round) copyMarks(ctx context.Context, rooms []string) {
	slices.Sort(rooms)
	err := askInPages(ctx, r, protocol.ListMarks, slices.Compact(rooms), func(room string, theirs protocol.RoomMarks) error {
		if len(theirs.Marks) == 0 {
			return nil
		}
		return r.store.PutMarks(room, theirs.Marks)
	})
	if err != nil {
		r.log.Debug("can't copy marks", "peer", r.peer.Name(), "error", err)
	}
}

// askInPages takes in the peer's answer about each room. The method answers for as many of the first as it likes.
func askInPages[T any](ctx context.Context, r *round, method protocol.Method[[]string, []T], rooms []string, take func(string, T) error) error {
	for len(rooms) > 0 {
		asked := rooms[:min(len(rooms), calls.MostRooms)]
		answers, err := calls.Ask(ctx, r.peer, method, asked)
		if err != nil {
			return err
		} else if len(answers) == 0 || len(answers) > len(asked) {
			return protocol.ErrMalformed
		}
		err = schedule.InSteps(ctx, r.schedule.Writing(r.class()), answers, func(answer T) error {
			room := rooms[0]
			rooms = rooms[1:]
			return take(room, answer)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
