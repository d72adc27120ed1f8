package recorder_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/source"
)

// model is the plainest cluster that a recorder can talk to. It keeps one copy
// of each log, notes which nodes were sent each record, and holds the recorder
// to the protocol's rules.
type model struct {
	mu     sync.Mutex
	m      *cluster.Map
	faults map[string]fault
	logs   map[protocol.LogID]*modelLog
	serial uint64
	// vouched is when the newest token that each session has echoed was issued.
	vouched    map[protocol.Session]time.Time
	issued     map[uint64]time.Time
	violations []string
	partly     bool // it counts a vouch that leaves out partitions, too
	recorders  int  // that it claims to serve
}

type fault int

const (
	healthy fault = iota
	down
	paused
	refusing // it answers, but takes no packs
)

type modelLog struct {
	replica     string
	runs        map[uint64]*modelRun
	members     []string
	records     map[history.Pos]*modelRecord // by their own positions; the latest run's count
	checkpoints int
}

type modelRun struct {
	protocol.Run
	spans []history.Span
}

type modelRecord struct {
	history.Record
	content []byte
	holders map[string]bool
}

func newModel(nodes int) *model {
	c := &model{
		faults: map[string]fault{}, logs: map[protocol.LogID]*modelLog{},
		vouched: map[protocol.Session]time.Time{}, issued: map[uint64]time.Time{},
	}
	c.setNodes(1, nodes)
	return c
}

func (c *model) setNodes(first, last int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	c.m = &cluster.Map{Version: c.serial, Copies: 3}
	for i := first; i <= last; i++ {
		c.m.Nodes = append(c.m.Nodes, cluster.Node{Name: fmt.Sprint("n", i), State: cluster.Active})
	}
}

func (c *model) set(f fault, nodes ...cluster.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range nodes {
		c.faults[node.Name] = f
	}
}

func (c *model) ID() string   { return "model" }
func (c *model) Close() error { return nil }

func (c *model) Map() *cluster.Map {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.m
}

func (c *model) Call(ctx context.Context, node string, method wire.Method, body []byte) ([]byte, error) {
	delay := time.Millisecond
	if method == protocol.Vouch.Method {
		if c.vouch(node, body) { // the first call returns at once, as on a node
			delay = 200 * time.Millisecond
		}
	}
	for {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		c.mu.Lock()
		if c.faults[node] != paused {
			break
		}
		c.mu.Unlock()
		delay = 100 * time.Millisecond
	}
	defer c.mu.Unlock()
	if c.faults[node] == down || (c.faults[node] == refusing && method == protocol.Append) {
		return nil, errors.New("node " + node + " is down")
	}
	switch method {
	case protocol.Append:
		return protocol.Encode(c.append(node, body)), nil
	case protocol.Open.Method:
		return answer(body, c.open)
	case protocol.Declare.Method:
		return answer(body, c.declare)
	case protocol.Compare.Method:
		return answer(body, c.compare)
	}
	c.serial++
	c.issued[c.serial] = time.Now()
	return protocol.Encode(protocol.VouchReply{Token: protocol.Token{Serial: c.serial}, Recorders: c.recorders, Refuses: c.faults[node] == refusing}), nil
}

func answer[Request, Reply any](body []byte, handle func(Request) Reply) ([]byte, error) {
	var request Request
	err := protocol.Decode(body, &request)
	return protocol.Encode(handle(request)), err
}

func (c *model) vouch(node string, body []byte) (echoes bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var request protocol.VouchRequest
	if protocol.Decode(body, &request) == nil && (len(request.Behind) == 0 || c.partly && len(request.Behind) < cluster.Partitions) && c.faults[node] == healthy && c.issued[request.Echo.Serial].After(c.vouched[request.Session]) {
		c.vouched[request.Session] = c.issued[request.Echo.Serial]
	}
	return request.Echo != protocol.Token{}
}

func (c *model) require(ok bool, format string, args ...any) {
	if !ok {
		c.violations = append(c.violations, fmt.Sprintf(format, args...))
	}
}

// resolve returns the log as a reader would find it, or nil.
func (l *modelLog) resolve(room string) *succession.Log {
	held := protocol.Log{Replica: l.replica}
	for _, run := range l.runs {
		held.Runs = append(held.Runs, run.Run)
	}
	log := succession.Find(succession.Resolve([]succession.Answer{{Holding: protocol.Holding{Logs: []protocol.Log{held}}}}), l.replica)
	if log != nil {
		Check(log.Settle(context.Background(), l, room))
	}
	return log
}

func (l *modelLog) Spans(_ context.Context, needs []succession.Need) (spans []history.Span, _ error) {
	for _, n := range needs {
		spans = append(spans, l.runs[n.Run.Epoch].spans...)
	}
	return spans, nil
}

func (l *modelLog) Checkpoint(_ context.Context, needs []succession.Need, _ bool) (last history.Checkpoint, _ error) {
	for _, n := range needs {
		for _, span := range l.runs[n.Run.Epoch].spans {
			for _, c := range span.Checkpoints {
				if n.Left.Has(c.Pos) {
					last = c
				}
			}
		}
	}
	return last, nil
}

func (l *modelLog) claim(claim protocol.Claim) {
	if l.runs[claim.Epoch] == nil {
		l.runs[claim.Epoch] = new(modelRun)
	}
	run := l.runs[claim.Epoch]
	run.Claim = run.Claim.Merge(claim)
	l.members = protocol.Claim{Members: l.members}.Merge(claim).Members
}

func (c *model) open(request protocol.OpenRequest) (reply protocol.OpenReply) {
	for _, o := range request.Logs {
		if c.logs[o.Log] == nil {
			c.logs[o.Log] = &modelLog{replica: o.Log.Replica, runs: map[uint64]*modelRun{}, records: map[history.Pos]*modelRecord{}}
		}
		l := c.logs[o.Log]
		opened := protocol.Opened{Outcome: protocol.Outcome{Later: l.resolve(o.Log.Room).Admit(&o)}}
		if opened.Outcome.Done() {
			l.claim(o.Claim(request.Session))
			var err error
			opened, _, err = l.resolve(o.Log.Room).Begin(context.Background(), l, &o, false, 1)
			c.require(err == nil, "%v can't be opened: %v", o.Log, err)
			if last := l.records[opened.Tail.Pos]; last != nil {
				last.holders["open"] = true // which copies a tail that it finds on one node
			}
		}
		reply.Logs = append(reply.Logs, opened)
	}
	return reply
}

func (c *model) declare(request protocol.DeclareRequest) (reply protocol.DeclareReply) {
	for _, d := range request.Logs {
		l := c.logs[d.Log]
		l.claim(d.Claim)
		run := l.runs[d.Claim.Epoch]
		c.require(!d.Claim.Closed || d.Claim.End == run.Claim.End && (len(run.spans) == 0 || d.Claim.End >= run.tip().Pos), "%v closed at %d, but goes on", d.Log, d.Claim.End)
	}
	return protocol.DeclareReply{Logs: make([]protocol.Outcome, len(request.Logs))}
}

func (c *model) compare(request protocol.CompareRequest) protocol.CompareReply {
	l := c.logs[request.Log]
	return Must(l.resolve(request.Log.Room).Compare(context.Background(), l, request, true))
}

func (r *modelRun) tip() protocol.Base {
	if last := len(r.spans) - 1; last >= 0 {
		return protocol.Base{Pos: r.spans[last].Last(), Chain: r.spans[last].Chain}
	}
	return r.Claim.Base
}

func (c *model) append(node string, body []byte) protocol.AppendReply {
	runs, err := new(pack.Decoder).Decode(body)
	c.require(err == nil, "a bad pack: %v", err)
	for _, sent := range runs {
		l := c.logs[protocol.LogID{Room: sent.Room, Replica: sent.Replica}]
		run, first := l.runs[sent.Epoch], sent.First
		if tip := run.tip(); sent.Last() > tip.Pos {
			if sent.First <= tip.Pos {
				sent = sent.Slice(tip.Pos+1, sent.Last())
			}
			span, last := Must(sent.Span()), l.records[tip.Pos]
			c.require(!run.Claim.Closed, "%s: records after a close", sent.Room)
			c.require(sent.Prev == cmp.Or(tip.Chain, history.ChainStart(sent.Room, sent.Replica)) && sent.First == tip.Pos+history.Pos(sent.Gap)+1, "%s: %d doesn't follow the tail", sent.Room, sent.First)
			c.require(last == nil || len(last.holders) >= 2 || last.holders[node], "%s: %d came before its predecessor was saved", sent.Room, sent.First)
			for j, r := range span.Records {
				if l.records[r.Pos] == nil {
					l.records[r.Pos] = &modelRecord{r, sent.Contents[j], map[string]bool{}}
				}
			}
			run.spans, run.Restores, l.checkpoints = append(run.spans, span), append(run.Restores, sent.Restores...), l.checkpoints+len(sent.Checkpoints)
			if n := len(run.Extents); n > 0 && sent.Gap == 0 {
				run.Extents[n-1].To, run.Extents[n-1].Chain = sent.Last(), sent.Chain
			} else {
				run.Extents = append(run.Extents, protocol.Extent{From: sent.First, To: sent.Last(), Gap: sent.Gap, Prev: sent.Prev, Chain: sent.Chain})
			}
		}
		for pos := first; pos <= sent.Last(); pos++ {
			l.records[pos].holders[node] = true
		}
	}
	return protocol.AppendReply{Map: c.m.Version}
}

// summary describes a log, such as "1-5 8-9 end 12 closed".
func (c *model) summary(room string) (text string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[protocol.LogID{Room: room, Replica: "a"}]
	if l == nil {
		return "absent"
	}
	live := map[protocol.Session]bool{}
	for session, vouched := range c.vouched {
		live[session] = time.Since(vouched) < protocol.MaxLag
	}
	resolved := l.resolve(room)
	log := resolved.Describe(true, live)
	held := succession.Between(1, log.End)
	for _, m := range log.Missing {
		held = held.Without(succession.Between(m.From, m.To))
	}
	for _, r := range held {
		text += fmt.Sprint(r.From, "-", r.To, " ")
	}
	if log.End > resolved.Tip.Pos {
		text += fmt.Sprint("end ", log.End, " ")
	}
	return text + map[source.Tail]string{source.Closed: "closed", source.Live: "live", source.Silent: "silent"}[log.Tail]
}

func (c *model) log(room string) *modelLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.logs[protocol.LogID{Room: room, Replica: "a"}]
}
