package diskid

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/calls"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// ClaimUnnamed is for an open store that doesn't say whose it is, as no earlier release's does. It goes by what is in it, before anyone can read that.
func (f *Folder) ClaimUnnamed(s *store.Store) error {
	if f.isNamedInIndex(s) {
		f.nameData()
		return nil
	}
	doubtful := false
	for _, node := range f.view.Map().Nodes { // a node notes the wear of all but itself
		wear, err := s.Meta(meta.Witness + node.Name)
		if err != nil {
			return err
		} else if node.Name == f.name && wear != nil {
			return fmt.Errorf("%s holds the data of a peer of node %q: put this node's own back, or start it with none", f.dir, f.name)
		}
		doubtful = doubtful || (node.Name != f.name && wear == nil)
	}
	own, err := f.askIfOwn(context.Background(), s)
	if err != nil {
		return err
	}
	// It may be that peer's, from before this node joined. With no generation, any witness finds it behind.
	if f.setBack = doubtful; doubtful {
		if err := meta.Save(s, meta.Generation, 0); errors.Is(err, store.ErrFull) {
			return nil // a full disk must stay readable, and the next start looks again
		} else if err != nil {
			return err
		}
	}
	if f.unproven.Store(!own); own {
		f.nameData()
	}
	return nil
}

// ErrUnproven is why a node takes no part in repair while its folder is Unproven.
var ErrUnproven = errors.New("the data doesn't say whose it is, and too few peers have answered to tell")

// Prove goes on asking about such data, and reports whether that has ended the doubt.
// If it turns out to be another cluster's, the next opening refuses it.
func (f *Folder) Prove(ctx context.Context, w *Wear) bool {
	if f.unproven.Load() {
		f.log.Warn("waiting for a peer that knows this data, which is an earlier release's; an empty file here says that it is the node's own", "file", f.fs.PathJoin(f.dir, ownerFile))
	}
	for f.unproven.Load() && wait.For(ctx, calls.Patience/5) == nil {
		if own, err := f.askIfOwn(ctx, w.store); err != nil {
			w.store.Fail(fmt.Errorf("%w: %w", store.ErrStale, err))
			return false
		} else if own {
			f.nameData()
			_ = w.checkBirth(f.fs, f.dir, false) // or else the next start notes the new file
			f.unproven.Store(false)
			return true
		}
	}
	return false
}

// askIfOwn compares the store's rooms with the peers'. Claims outlive their records, and no two runs have one epoch. So the data is the
// node's own if a peer knows one of its runs. It passes for that if the peers have no rooms, of which one may be down. It is another
// cluster's, which is an error, if none knows any though a ready home has answered, or all have.
func (f *Folder) askIfOwn(ctx context.Context, s *store.Store) (own bool, _ error) {
	rooms, _, err := holdings.Names(s, "")
	if rooms = slices.DeleteFunc(rooms, f.view.Map().Erased.Has); err != nil || len(rooms) == 0 {
		return err == nil, err
	}
	peers := slices.DeleteFunc(slices.Clone(f.view.Map().Nodes), func(node cluster.Node) bool { return node.Name == f.name })
	words := make([]likeness, len(peers))
	asking, ctx := errgroup.WithContext(ctx)
	for i, peer := range peers {
		asking.Go(func() error {
			return f.liken(ctx, s, f.peers.Peer(peer.Name), rooms[:min(len(rooms), calls.MostRooms)], &words[i])
		})
	}
	if err := asking.Wait(); errors.Is(err, errShared) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	words = slices.DeleteFunc(words, func(l likeness) bool { return !l.answered })
	hasRooms := slices.ContainsFunc(words, func(l likeness) bool { return l.hasRooms })
	if slices.ContainsFunc(words, func(l likeness) bool { return l.readyHome }) || (hasRooms && len(words) == len(peers)) {
		return false, fmt.Errorf("%s seems to hold another cluster's data, since the peers know none of its logs: put this node's own back, or if it is that, say so with an empty file %s",
			f.dir, f.fs.PathJoin(f.dir, ownerFile))
	}
	return !hasRooms && len(words) >= min(len(peers), max(len(peers)-1, 1)), nil
}

// likeness is what a peer has said that shares no run with the store.
type likeness struct {
	answered, hasRooms bool
	readyHome          bool // to a room that the store has
}

// errShared ends the asking.
var errShared = errors.New("a peer knows one of the store's runs")

// liken asks a peer about the store's first rooms and then, since it may have been down when those were made, about
// the first that both have. A peer that doesn't answer is no error.
func (f *Folder) liken(ctx context.Context, s *store.Store, peer *wire.Peer, first []string, l *likeness) error {
	compare := func(rooms []string) (answered bool, _ error) {
		ctx, cancel := context.WithTimeout(ctx, 3*calls.Patience)
		defer cancel()
		reply, silence := protocol.Head.Call(ctx, peer, protocol.HeadRequest{Rooms: rooms, Some: true})
		for i, theirs := range reply.Rooms[:min(len(reply.Rooms), len(rooms))] {
			mine, err := s.Room(rooms[i])
			if err != nil {
				return false, err
			} else if shareARun(mine, theirs) {
				return true, errShared
			}
			l.readyHome = l.readyHome || (theirs.Standing.Ready && theirs.Standing.Settled && f.view.Map().IsHome(cluster.PartitionOf(rooms[i]), peer.Name()))
		}
		return silence == nil, nil
	}
	if answered, err := compare(first); !answered || err != nil {
		return err
	}
	var common []string
	for from, more := "", true; more && len(common) < calls.MostRooms; {
		limited, cancel := context.WithTimeout(ctx, 3*calls.Patience)
		page, silence := protocol.Rooms.Call(limited, peer, protocol.RoomsRequest{From: from})
		if cancel(); silence != nil {
			return nil //nolint:nilerr // it hasn't answered
		}
		for _, room := range page.Rooms {
			mine, err := s.Room(room)
			if err != nil {
				return err
			} else if len(mine.Logs) > 0 && len(common) < calls.MostRooms {
				common = append(common, room)
			}
			l.hasRooms, from = true, room+"\x00"
		}
		more = page.More && len(page.Rooms) > 0
	}
	var err error
	if l.answered = len(common) == 0; !l.answered {
		l.answered, err = compare(common)
	}
	return err
}

func shareARun(mine store.Room, theirs protocol.Holding) bool {
	for _, log := range mine.Logs {
		for _, run := range log.Runs {
			if holdings.FindLog(theirs, log.Replica).Run(run.Epoch) != nil {
				return true
			}
		}
	}
	return false
}

func (f *Folder) ownerSum() uint64 { return xxh3.HashString(ownerOf(f.view.Config()).line()) }

func (f *Folder) isNamedInIndex(s *store.Store) bool {
	sum, err := meta.Load[uint64](s, meta.Owner)
	return err == nil && sum == f.ownerSum()
}

// nameIndex repeats there what the owner file says.
func (f *Folder) nameIndex(s *store.Store) {
	if named, _ := readOwner(f.fs, f.dir); named == ownerOf(f.view.Config()) && !f.isNamedInIndex(s) {
		_ = s.NoteMeta(meta.Owner, protocol.Encode(f.ownerSum())) // or else the next start does
	}
}
