package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

// contests lists, for each session, the openings that yield if it is alive.
type contests map[protocol.Session][]int

// screen answers the openings that must not fence their log's writer, before
// anything is claimed. For each of the others it finds the runs that are spent.
func (c *Client) screen(ctx context.Context, request protocol.OpenRequest, answers []protocol.Opened) ([]protocol.Spent, contests, error) {
	p := poll{want: whole, accept: majority}
	replicas := make([]string, len(request.Logs))
	for i, o := range request.Logs {
		p.rooms, replicas[i] = append(p.rooms, o.Log.Room), o.Log.Replica
	}
	p.ask = func(ctx context.Context, node *wire.Peer, indexes []int) ([]protocol.Holding, error) {
		reply, err := protocol.Head.Call(ctx, node, protocol.HeadRequest{Rooms: pick(p.rooms, indexes), Replicas: pick(replicas, indexes)})
		return reply.Rooms, err
	}
	tallies, err := p.run(ctx, c)
	if err != nil {
		return nil, nil, err
	}
	contested := contests{}
	spent := make([]protocol.Spent, len(request.Logs))
	for i, o := range request.Logs {
		outcome := &answers[i].Outcome
		log := succession.Find(succession.Resolve(tallies[i].answers), o.Log.Replica)
		if log != nil && tallies[i].level >= whole && log.Newest().Epoch < o.Epoch {
			spent[i] = log.Spent(c.Map().SaveCount())
		}
		switch {
		case tallies[i].level < majority:
			outcome.Retry = tallies[i].err().Error()
		case log == nil || log.Newest().Epoch == o.Epoch:
		case o.Resumes != 0 && usedAfter(log, o.Resumes):
			outcome.Later = o.Epoch
		case !protocol.Succeeds(o.Epoch, log.Newest().Epoch):
			outcome.Later = protocol.LastOfGeneration(log.Newest().Epoch)
		case o.Meek && !log.Newest().Closed && log.Newest().Session != request.Session:
			contested[log.Newest().Session] = append(contested[log.Newest().Session], i)
		}
	}
	return spent, contested, nil
}

func (c *Client) yieldToLive(ctx context.Context, request protocol.OpenRequest, contested contests, answers []protocol.Opened) error {
	var pokes errgroup.Group
	pokes.SetLimit(tailReaders)
	for session, indexes := range contested {
		pokes.Go(func() error {
			if c.alive(ctx, request.Logs[indexes[0]].Log.Room, session) {
				for _, i := range indexes {
					answers[i].Outcome.Later = request.Logs[i].Epoch
				}
			}
			return ctx.Err()
		})
	}
	return pokes.Wait()
}

// usedAfter reports whether a run above an epoch has done more than claim the log.
func usedAfter(log *succession.Log, epoch uint64) bool {
	return slices.ContainsFunc(log.Runs, func(r *succession.Run) bool {
		return r.Epoch > epoch && (r.Last.To > 0 || r.End > 0 || r.Closed)
	})
}
