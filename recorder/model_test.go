package recorder_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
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
	polling    map[protocol.Session]int
	issued     map[uint64]time.Time
	violations []string
	recorders  int // that it claims to serve
}

type fault int

const (
	healthy fault = iota
	down
	paused
	refusing // it answers, but takes no packs
)

type modelLog struct {
	epoch       uint64
	used        uint64 // the last epoch that added to the log
	session     protocol.Session
	members     []string
	records     map[history.Pos]*modelRecord
	progress    *history.Progress
	chain       history.ChainHash
	checkpoints int
	end         history.Pos
	closed      bool
	based       bool
}

type modelRecord struct {
	history.Record
	content []byte
	holders map[string]bool
}

func newModel(nodes int) *model {
	c := &model{
		faults: map[string]fault{}, logs: map[protocol.LogID]*modelLog{},
		vouched: map[protocol.Session]time.Time{}, issued: map[uint64]time.Time{}, polling: map[protocol.Session]int{},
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
		defer c.poll(node, body)()
		delay = 200 * time.Millisecond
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

// poll takes in a vouch, and counts its session as present until the call is over.
func (c *model) poll(node string, body []byte) (over func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var request protocol.VouchRequest
	if protocol.Decode(body, &request) == nil && len(request.Behind) == 0 && c.faults[node] == healthy && c.issued[request.Echo.Serial].After(c.vouched[request.Session]) {
		c.vouched[request.Session] = c.issued[request.Echo.Serial]
	}
	c.polling[request.Session]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.polling[request.Session]--
	}
}

func (c *model) live(l *modelLog) bool {
	return !l.closed && time.Since(c.vouched[l.session]) < 10*time.Second
}

func (c *model) require(ok bool, format string, args ...any) {
	if !ok {
		c.violations = append(c.violations, fmt.Sprintf(format, args...))
	}
}

func (c *model) open(request protocol.OpenRequest) (reply protocol.OpenReply) {
	for _, opening := range request.Logs {
		l := c.logs[opening.Log]
		if l == nil {
			progress, _ := history.Resume(new(history.Origins), history.Checkpoint{})
			l = &modelLog{records: map[history.Pos]*modelRecord{}, progress: progress}
			l.chain, c.logs[opening.Log] = history.ChainStart(opening.Log.Room, opening.Log.Replica), l
		}
		if opening.Resumes != 0 && l.used > opening.Resumes {
			reply.Logs = append(reply.Logs, protocol.Opened{Outcome: protocol.Outcome{Later: opening.Epoch}})
			continue
		}
		if opening.Epoch < l.epoch || (opening.Meek && !l.closed && l.session != request.Session && c.polling[l.session] > 0) {
			reply.Logs = append(reply.Logs, protocol.Opened{Outcome: protocol.Outcome{Later: l.epoch}})
			continue
		}
		if last := l.records[l.progress.Pos]; last != nil {
			last.holders["open"] = true // which copies a tail that it finds on one node
		}
		base := protocol.Base{Pos: l.progress.Pos, Chain: l.chain}
		reply.Logs = append(reply.Logs, protocol.Opened{Tail: l.progress.Checkpoint(l.chain), Base: base, End: l.end, Closed: l.closed})
		if opening.Epoch > l.epoch {
			l.epoch, l.session, l.closed, l.based = opening.Epoch, request.Session, false, base.Pos == 0
		}
		l.members = append(l.members, opening.Members...)
	}
	return reply
}

func (c *model) declare(request protocol.DeclareRequest) (reply protocol.DeclareReply) {
	for _, d := range request.Logs {
		l := c.logs[d.Log]
		if d.Epoch < l.epoch {
			reply.Logs = append(reply.Logs, protocol.Outcome{Later: l.epoch})
			continue
		}
		reply.Logs = append(reply.Logs, protocol.Outcome{})
		if d.End > 0 || d.Closed {
			l.used = d.Epoch
		}
		l.based, l.end, l.closed = l.based || d.Base.Pos > 0, max(l.end, d.End), l.closed || d.Closed
		c.require(!d.Closed || d.End == l.end, "%v closed at %d, but ends at %d", d.Log, d.End, l.end)
	}
	return reply
}

func (c *model) compare(request protocol.CompareRequest) (reply protocol.CompareReply) {
	for i, digest := range request.Digests {
		r := c.logs[request.Log].records[request.From+history.Pos(i)]
		if reply.InGap = r == nil; r == nil || protocol.DigestOf(r.content) != digest {
			break
		}
		reply.Same++
	}
	return reply
}

func (c *model) append(node string, body []byte) protocol.AppendReply {
	reply := protocol.AppendReply{Map: c.m.Version}
	runs, err := new(pack.Decoder).Decode(body)
	c.require(err == nil, "a bad pack: %v", err)
	for i, run := range runs {
		l := c.logs[protocol.LogID{Room: run.Room, Replica: run.Replica}]
		if run.Epoch < l.epoch {
			reply.Refused = append(reply.Refused, protocol.Refusal{Span: i, Fenced: true})
			continue
		}
		span, _ := run.Span()
		if run.First > l.progress.Pos {
			last := l.records[l.progress.Pos]
			c.require(l.based && !l.closed, "%s: records outside an open run", run.Room)
			c.require(run.Prev == l.chain && run.First == l.progress.Pos+history.Pos(run.Gap)+1, "%s: %d doesn't follow the tail", run.Room, run.First)
			c.require(last == nil || len(last.holders) >= 2 || last.holders[node], "%s: %d came before its predecessor was saved", run.Room, run.First)
			for j, r := range span.Records {
				l.records[r.Pos] = &modelRecord{r, run.Contents[j], map[string]bool{}}
				_, _ = l.progress.Advance(&r)
			}
			l.used = run.Epoch
			l.chain, l.end, l.checkpoints = run.Chain, max(l.end, run.Last()), l.checkpoints+len(run.Checkpoints)
		}
		for _, r := range span.Records {
			l.records[r.Pos].holders[node] = true
		}
	}
	return reply
}

// summary describes a log, such as "1-5 8-9 end 12 closed".
func (c *model) summary(room string) (text string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.logs[protocol.LogID{Room: room, Replica: "a"}]
	if l == nil {
		return "absent"
	}
	for pos := history.Pos(1); pos <= l.progress.Pos; pos++ {
		if l.records[pos] != nil && l.records[pos-1] == nil {
			text += fmt.Sprint(pos, "-")
		}
		if l.records[pos] != nil && l.records[pos+1] == nil {
			text += fmt.Sprint(pos, " ")
		}
	}
	if l.end > l.progress.Pos {
		text += fmt.Sprint("end ", l.end, " ")
	}
	switch {
	case l.closed:
		return text + "closed"
	case c.live(l):
		return text + "live"
	}
	return text + "silent"
}

func (c *model) log(room string) *modelLog {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.logs[protocol.LogID{Room: room, Replica: "a"}]
}
