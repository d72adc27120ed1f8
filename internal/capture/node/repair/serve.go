package repair

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/diskid"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/block"
)

// A reply to Copy is one step, and ends once it has passed either of these.
const (
	copyBytes = 2 << 20
	copyTime  = 20 * time.Millisecond
)

// A page has roomsPerPage of the rooms that have changed, and names the others, unless all are over mostNamed.
const roomsPerPage, mostNamed = 4096, 1 << 20

// memoryPerPageByte bounds what a page of rooms says of their runs: 8 MB as a rule.
const memoryPerPageByte = 128

// server answers the peers' rounds and hand-offs. It only reads.
type server struct {
	store    *store.Store
	rooms    *holdings.Rooms
	view     *cluster.View
	standing Standing
	unproven func() bool
	memory   int64
	schedule *schedule.Scheduler
}

func (s *server) inventory(ctx context.Context, from *wire.Session, request protocol.InventoryRequest) (reply protocol.InventoryReply, err error) {
	if s.unproven() {
		return reply, diskid.ErrUnproven
	}
	m := s.view.Map()
	reply.Map = m.Version
	reply.Ready, _ = s.standing.Overall()
	rooms, isAll := request.Named, false
	if len(rooms) > 0 {
		reply.Next = protocol.Cursor{Life: request.Life, Serial: request.Serial}
	} else if rooms, reply.Next, isAll, err = s.rooms.List(request.Cursor, request.Stubs != protocol.SkipStubs); err != nil {
		return reply, err
	}
	// A spare keeps only claims, and would read each busy room from its index to find them unchanged.
	isOfFeed, since := len(request.Named) == 0 && request.From == "", store.Cursor{Life: request.Life, Serial: request.Serial}
	rooms = slices.DeleteFunc(rooms, func(name string) bool {
		return !m.IsHome(cluster.PartitionOf(name), from.Name) && (!isCandidate(m, name, from.Name) || isOfFeed && s.store.OnlyGrew(name, since))
	})
	slices.Sort(rooms) // so that a page can end anywhere, and the listing go on by name
	rooms = slices.Compact(rooms)
	sendsStubs := isAll && request.Stubs == protocol.SendStubs // which a page that goes by names wouldn't know
	namesRest := !sendsStubs && request.TakesRest && len(request.Named) == 0 && reply.Next.From == "" && len(rooms) <= mostNamed
	page := rooms
	if namesRest && len(rooms) > roomsPerPage {
		page, reply.Next.From = rooms[:roomsPerPage], rooms[roomsPerPage]
	}
	var memory store.RoomMemory
	had := store.Cursor{Life: request.HadLife, Serial: request.HadSerial}
	budget, cut := s.memory/memoryPerPageByte, false
	err = schedule.InSteps(ctx, s.schedule.Reading(schedule.OfRepair(request.Haste)), page, func(name string) error {
		if cut {
			return nil
		} else if cut = budget < 0; cut {
			reply.Next.From = name
			return nil
		}
		if sendsStubs {
			if size, isStub, err := s.addStub(&reply, name); isStub || err != nil {
				budget -= size
				return err
			}
		}
		room, err := s.store.RunsSince(&memory, name, had)
		if m.IsHome(cluster.PartitionOf(name), from.Name) {
			reply.Rooms = append(reply.Rooms, summarizeExcerpt(name, room))
			budget -= int64(len(reply.Rooms[len(reply.Rooms)-1].Held))
		} else {
			reply.Rooms = append(reply.Rooms, protocol.Summary{Room: name, Runs: room.Digest})
		}
		return err
	})
	if namesRest && reply.Next.From != "" {
		reply.Rest = rooms[slices.Index(rooms, reply.Next.From):]
	}
	return reply, err
}

func (s *server) serveCopy(ctx context.Context, request protocol.CopyRequest) (reply protocol.CopyReply, err error) {
	step := func() error {
		size, began, now := 0, time.Now(), s.store.Now()
		for room, wants := range holdings.WantsByRoom(request.Parts) {
			blocks, err := s.read(room, wants, &request, copyBytes-size)
			if err != nil {
				return err
			}
			for _, b := range blocks {
				c := protocol.Copied{Block: b.Data}
				if !b.Arrived.IsZero() {
					c.Age = now.Sub(b.Arrived)
				}
				reply.Blocks, size = append(reply.Blocks, c), size+len(b.Data)
			}
			if size >= copyBytes {
				break
			}
			if reply.Answered += uint64(len(wants)); time.Since(began) >= copyTime {
				break
			}
		}
		return nil
	}
	if request.Urgent {
		err = step()
	} else {
		err = s.schedule.Reading(schedule.OfRepair(request.Haste)).Do(ctx, step)
	}
	return reply, err
}

func (s *server) read(room string, wants []store.Want, request *protocol.CopyRequest, maxBytes int) ([]store.Block, error) {
	if request.AsStored {
		return s.store.ReadAsStored(room, wants, maxBytes)
	} else if request.MaxAge == 0 {
		return s.store.Read(room, wants, maxBytes)
	}
	var newer []store.Want
	for _, w := range wants {
		w, err := s.store.Newer(room, w, s.store.Now().Add(-request.MaxAge))
		if err != nil {
			return nil, err
		}
		if w.From <= w.To {
			newer = append(newer, w)
		}
	}
	return s.store.Read(room, newer, maxBytes)
}

// check is serveCopy that keeps the blocks to itself.
func (s *server) check(ctx context.Context, _ *wire.Session, parts []protocol.Part) ([]protocol.Part, error) {
	reply, err := s.serveCopy(ctx, protocol.CopyRequest{Parts: parts})
	if err != nil {
		return nil, err
	}
	blocks := make([]store.Block, len(reply.Blocks))
	for i, b := range reply.Blocks {
		if blocks[i].Opened, err = block.Open(b.Block); err != nil {
			return nil, err
		}
	}
	return holdings.CoverageOf(blocks).Leaves(parts[reply.Answered:]), nil
}

// gateForLists is for the calls that name no haste. One is needed only if some node doesn't vote.
func (s *server) gateForLists() schedule.Gate {
	if s.standing.IsDispensable(s.view.Map()) {
		return s.schedule.Reading(schedule.Mend)
	}
	return s.schedule.Reading(schedule.CatchUp)
}

func (s *server) floors(ctx context.Context, _ *wire.Session, rooms []string) (reply [][]protocol.RunFloors, err error) {
	budget := calls.ReplyBytes
	err = schedule.InSteps(ctx, s.gateForLists(), rooms, func(room string) error {
		if budget <= 0 {
			return nil
		}
		floors, err := s.store.Floors(room)
		var runs []protocol.RunFloors
		for id, checkpoints := range floors {
			runs = append(runs, protocol.RunFloors{Replica: id.Replica, Epoch: id.Epoch, Checkpoints: checkpoints})
			for i := range checkpoints {
				budget -= len(checkpoints[i].Cut)
			}
		}
		reply = append(reply, runs)
		return err
	})
	return reply, err
}

// listMarks answers for as many of the rooms, from the first on, as fit in a reply.
func (s *server) listMarks(ctx context.Context, _ *wire.Session, rooms []string) (reply []protocol.RoomMarks, err error) {
	budget := calls.ReplyBytes
	err = schedule.InSteps(ctx, s.gateForLists(), rooms, func(room string) error {
		if budget <= 0 {
			return nil
		}
		listed := protocol.RoomMarks{Room: room}
		for mark, err := range s.store.Marks(room) {
			if err != nil {
				return err
			}
			listed.Marks, budget = append(listed.Marks, mark), budget-len(mark.Key)-len(mark.Value)
			if budget < -calls.ReplyBytes {
				break // a room with a million splits has hundreds of megabytes, and readers ask every home
			}
		}
		reply = append(reply, listed)
		return nil
	})
	return reply, err
}
