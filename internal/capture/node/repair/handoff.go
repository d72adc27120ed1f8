package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// keepAfterReceipts outlasts any reader's poll, which might otherwise ask the
// homes before they have a room and this node after it has dropped it.
const keepAfterReceipts = 10 * time.Second

// strays are the rooms that the node holds but is no home to, each with its last
// receipt. The homes fetch them in their rounds of repair; the node's part is to
// see that they have, and let go.
type strays map[string]receipt

// receipt is what every home had of a room at one time.
type receipt struct {
	at time.Time // zero if there is none
	// held is what this node could read then, and claims is the digest of its claims.
	held   records
	claims uint64
	// all says that the homes had all that the node would give up with the room.
	all bool
	// shared lets a room that goes on spilling shed what it had before.
	shared records
	// checked is what the homes had just read from their disks, which is all that may go.
	checked records
	homes   []string // that have answered
}

// allows returns those of a room's records that the next receipt may let go: all, or the stretches that this one covers wholly.
func (r receipt) allows(held records) records {
	if r.all && held.within(r.held) {
		return held
	}
	allowed := records{}
	for id, set := range held {
		for _, stretch := range set {
			if r.shared[id].Covers(stretch.From, stretch.To) {
				allowed[id] = append(allowed[id], stretch)
			}
		}
	}
	return allowed
}

// records are positions of one room's runs.
type records map[store.RunID]succession.Set

func recordsOf(name string, room store.Room) records {
	held := records{}
	for _, log := range room.Logs {
		for i := range log.Runs {
			if set := readable(&log.Runs[i]); len(set) > 0 {
				held[store.RunID{Room: name, Replica: log.Replica, Epoch: log.Runs[i].Epoch}] = set
			}
		}
	}
	return held
}

func (r records) within(other records) bool {
	for id, set := range r {
		if len(set.Without(other[id])) > 0 {
			return false
		}
	}
	return true
}

func (r records) parts() (parts []protocol.Part) {
	for _, id := range slices.SortedFunc(maps.Keys(r), func(a, b store.RunID) int {
		return cmp.Or(cmp.Compare(a.Replica, b.Replica), cmp.Compare(a.Epoch, b.Epoch))
	}) {
		parts = append(parts, protocol.PartsOf(protocol.LogID{Room: id.Room, Replica: id.Replica}, id.Epoch, r[id])...)
	}
	return parts
}

// isStray is for a room that the node is no home to. A candidate keeps the
// claims, since it may be asked to take the room's records at any time.
func (s *survey) isStray(m *cluster.Map, held protocol.Summary) bool {
	return held.Held != "" || (held.Runs != 0 && !isCandidate(m, held.Room, s.name))
}

// handOff lets go of whatever has had two receipts.
func (s *survey) handOff(ctx context.Context, m *cluster.Map, strays strays) error {
	if self, _ := m.Node(s.name); self.Absent { // it is about to get its rooms back
		return nil
	}
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(strays)), func(room string) bool {
		return time.Since(strays[room].at) < keepAfterReceipts
	})
	failures := map[string]error{} // by home
	for rooms := range slices.Chunk(due, calls.MostRooms) {
		receipts, err := s.askHomes(ctx, m, rooms, strays, failures)
		if err != nil {
			return err
		}
		err = schedule.InSteps(ctx, s.schedule.Reading(schedule.Repair), rooms, func(room string) error {
			before := strays[room]
			strays[room] = *receipts[room]
			gone, err := s.letGo(m, room, before, strays[room])
			if gone {
				delete(strays, room)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	maps.DeleteFunc(failures, func(_ string, err error) bool { return errors.Is(err, wire.ErrUnreachable) }) // repair tells of those
	return errors.Join(slices.Collect(maps.Values(failures))...)
}

// askHomes returns a receipt for each room, from those homes that have this map. They will keep what they show until
// they get receipts in turn. They answer from their indexes, so they first read what the receipt before lets go.
func (s *survey) askHomes(ctx context.Context, m *cluster.Map, rooms []string, before strays, failures map[string]error) (map[string]*receipt, error) {
	self, _ := m.Node(s.name)
	receipts, byHome := map[string]*receipt{}, map[string][]string{}
	err := schedule.InSteps(ctx, s.schedule.Reading(schedule.Repair), rooms, func(room string) error {
		stored, err := s.store.Room(room)
		held := recordsOf(room, stored)
		receipts[room] = &receipt{held: held, claims: stored.Digest(), all: true, shared: maps.Clone(held), checked: before[room].allows(held)}
		p := cluster.PartitionOf(room)
		homes := slices.DeleteFunc(cluster.Names(m.Homes(p)), func(home string) bool { return failures[home] != nil })
		if m.MayHandOff(self, p, homes) {
			for _, home := range homes {
				byHome[home] = append(byHome[home], room)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for home, rooms := range byHome {
		peer := s.cluster.Wire().Peer(home)
		var parts []protocol.Part
		for _, room := range rooms {
			parts = append(parts, receipts[room].checked.parts()...)
		}
		err := haveChecked(ctx, peer, parts)
		if err == nil {
			err = eachHolding(ctx, peer, rooms, nil, func(rooms []string, theirs []protocol.Holding) (err error) {
				for i := 0; i < len(rooms) && err == nil; i++ {
					err = s.addAnswer(m, rooms[i], receipts[rooms[i]], succession.Answer{Node: home, Holding: theirs[i]})
				}
				return err
			})
		}
		if err != nil {
			failures[home] = err
		}
	}
	for room, r := range receipts {
		if !m.MayHandOff(self, cluster.PartitionOf(room), r.homes) || (!r.all && len(r.shared) == 0) {
			*r = receipt{}
		} else {
			r.at = time.Now()
		}
	}
	return receipts, nil
}

// haveChecked has a peer read all that it holds of some parts.
func haveChecked(ctx context.Context, peer *wire.Peer, parts []protocol.Part) error {
	for len(parts) > 0 {
		asked := parts[:min(len(parts), leastPartsPerRead)]
		rest, err := calls.Ask(ctx, peer, protocol.Check, asked)
		if err != nil {
			return err
		} else if slices.Equal(rest, asked) {
			return errGone(peer.Name(), rest)
		}
		parts = slices.Replace(parts, 0, len(asked), rest...)
	}
	return nil
}

// addAnswer narrows a receipt to what one home has.
func (s *survey) addAnswer(m *cluster.Map, room string, r *receipt, home succession.Answer) error {
	mine, err := s.rooms.Holding(room, nil)
	if err != nil || home.Standing.Map != m.Version {
		return err
	}
	lacks := lacking(room, home.Holding, mine)
	r.homes = append(r.homes, home.Node)
	r.all = r.all && len(lacks.parts) == 0 && !lacks.floors && (len(lacks.claims) == 0 || isCandidate(m, room, s.name))
	if lacksDamaged(home.Holding, mine) && s.store.MayRegain(room) {
		r.all = false
	}
	for id, set := range r.shared {
		if r.shared[id] = set.Intersect(succession.Readable(holdings.FindRun(home.Holding, id.Replica, id.Epoch))); len(r.shared[id]) == 0 {
			delete(r.shared, id)
		}
	}
	if r.all {
		return nil
	}
	return s.store.Offer(room) // the home may have forgotten a claim since it looked, and expiry is in no feed
}

// lacksDamaged reports whether a home can't make up for all that is damaged here.
func lacksDamaged(home, mine protocol.Holding) bool {
	for _, log := range mine.Logs {
		for _, run := range log.Runs {
			if len(succession.Set(run.Damaged).Without(succession.Readable(holdings.FindRun(home, log.Replica, run.Claim.Epoch)))) > 0 {
				return true
			}
		}
	}
	return false
}

// letGo drops a room that has gained nothing since its first receipt, and otherwise
// the records that both cover. It reports whether the room is a stray no more.
func (s *survey) letGo(m *cluster.Map, room string, first, second receipt) (gone bool, err error) {
	stored, err := s.store.Room(room)
	if err != nil || !s.isStray(m, summarize(room, stored)) {
		return err == nil, err
	}
	if keepsClaims := isCandidate(m, room, s.name); first.all && second.all {
		gone, err = s.store.Drop(room, keepsClaims, func(now store.Room) bool {
			return recordsOf(room, now).within(second.checked) && (keepsClaims || now.Digest() == first.claims) && s.view.Map().Version == m.Version
		})
		if gone {
			s.handedOff.Add(1)
		}
	}
	if gone || err != nil || len(second.checked) == 0 || len(second.shared) == 0 {
		return gone, err
	}
	return false, s.store.Shed(room, func(id store.RunID, stretch store.Stretch) bool {
		return second.checked[id].Covers(stretch.From, stretch.To) && second.shared[id].Covers(stretch.From, stretch.To) && s.view.Map().Version == m.Version
	})
}
