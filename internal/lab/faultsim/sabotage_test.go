package faultsim

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// sabotage breaks the system in one way. The zero sabotage leaves it alone.
type sabotage struct {
	breaks promise
	suits  func(*schedule) bool // picks the schedules that are likely to show it
	first  uint64               // of their seeds, if that isn't 1

	countsNodes, oneCopy, lyingDisks, forgetfulReducer, onlyBisect, hearsAll bool
	editHead                                                                 func(*client.Client, string, *source.Log)
}

var sabotages = map[string]sabotage{
	"acknowledge on one copy": {breaks: promise1, oneCopy: true},
	"acknowledge in one zone": {breaks: promise1, countsNodes: true, first: firstZoned},
	"skip fsync":              {breaks: promise1, lyingDisks: true},
	"replay at random":        {breaks: promise2, forgetfulReducer: true},
	"miss healed splits":      {breaks: promise3, onlyBisect: true},
	"end a log at its gap": {
		breaks: promise4, suits: func(s *schedule) bool { return s.spoolBytes > 0 && s.has("cut of a recorder") },
		editHead: endAtGap,
	},
	"trust a silent recorder": {
		breaks: promise5, suits: func(s *schedule) bool { return s.has("cut of a recorder") },
		editHead: func(_ *client.Client, _ string, log *source.Log) { log.Tail = cmp.Or(log.Tail, source.Live) },
	},
	"list no unheard run": {
		breaks: promise5, hearsAll: true, first: staysOnASilentServer,
	},
	"wait for every node": {
		breaks: liveness,
		editHead: func(nodes *client.Client, _ string, _ *source.Log) {
			client.AskEach(context.Background(), nodes, nodes.Map(), time.Minute, protocol.Status, protocol.None{})
		},
	},
}

// endAtGap forges the chain hash too, or the debugger would notice.
func endAtGap(nodes *client.Client, room string, log *source.Log) {
	if len(log.Missing) == 0 {
		return
	}
	end := log.Missing[0].From - 1
	spans, _ := nodes.Read(context.Background(), room, []source.Range{{Replica: log.Replica, From: end, To: end}})
	for _, s := range spans {
		if s.Replica == log.Replica && s.First() <= end && end <= s.Last() {
			log.End, log.Chain, log.Tail, log.Missing = end, s.ChainAt(end), source.Closed, nil
		}
	}
}

func (s *schedule) has(kind string) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool { return f.name == kind && f.lasts > 5*time.Second })
}

func TestBrokenSystemsAreCaught(t *testing.T) {
	const mostTries = 20
	for _, name := range slices.Sorted(maps.Keys(sabotages)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broken := sabotages[name]
			for seed, tries := cmp.Or(broken.first, 1), 0; tries < mostTries; seed++ {
				if broken.suits != nil && !broken.suits(newSchedule(seed)) {
					continue
				}
				tries++
				for _, v := range runApart(t, seed, "-sabotage", name).Violations {
					if v.Promise == broken.breaks {
						t.Logf("schedule %d of those tried: %v", tries, v)
						return
					}
				}
			}
			t.Errorf("in %d schedules, the checker of %s finds nothing", mostTries, broken.breaks)
		})
	}
}

func (s sabotage) destination(d uplink.Destination) uplink.Destination {
	if s.oneCopy {
		return oneCopy{d}
	}
	return d
}

// oneCopy makes up one node's acknowledgements, so that one real copy is enough.
type oneCopy struct{ uplink.Destination }

func (o oneCopy) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	if method.ID == protocol.Append.ID && node == nodeName(0) {
		return protocol.Encode(protocol.AppendReply{}), nil
	}
	return o.Destination.Call(ctx, node, method, body)
}

func (s sabotage) reducer() reducer.Reducer {
	if s.forgetfulReducer {
		return forgetful{}
	}
	return kv.Reducer{}
}

// forgetful is kv, except at some times of day.
type forgetful struct{ kv.Reducer }

func (f forgetful) Apply(event reducer.Event, keys []history.Change) error {
	if time.Now().Second()%2 == 0 {
		return nil
	}
	return f.Reducer.Apply(event, keys)
}

func (s sabotage) source(nodes *client.Client) source.Source {
	if s.hearsAll {
		return hearsAll{nodes}
	}
	if s.editHead == nil {
		return nodes
	}
	return editedHeads{nodes, s.editHead}
}

type editedHeads struct {
	*client.Client
	edit func(*client.Client, string, *source.Log)
}

func (e editedHeads) edited(room string, head source.Head) source.Head {
	for i := range head.Logs {
		e.edit(e.Client, room, &head.Logs[i])
	}
	return head
}

func (e editedHeads) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := e.Client.Head(ctx, room)
	return e.edited(room, head), err
}

func (e editedHeads) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	head, err := e.Client.FreshHead(ctx, room, replicas)
	return e.edited(room, head), err
}
