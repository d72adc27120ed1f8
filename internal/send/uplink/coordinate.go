package uplink

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/flow"
)

// Result is one log's answer, or why it can never have one.
type Result[Answer any] struct {
	Answer Answer
	Err    error
}

// Open asks once for each log. A call that fails is a Retry for all of them.
func (l *Link) Open(ctx context.Context, request protocol.OpenRequest) []Result[protocol.Opened] {
	return askFor(l, request.Logs, func(logs []protocol.Opening) ([]protocol.Opened, error) {
		if isBulky(logs, func(o *protocol.Opening) protocol.Members { return o.Members }) {
			return nil, wire.ErrTooLarge
		}
		some := protocol.OpenRequest{Session: request.Session, Logs: logs, Waiting: request.Waiting}
		for i := range logs {
			if logs[i].Restores {
				some.Restoring = append(some.Restoring, logs[i].Tag)
			}
		}
		some.CarryTags()
		reply, err := coordinate(ctx, l, protocol.Open, logs[0].Log.Room, len(logs), some)
		return reply.Logs, err
	}, func(o *protocol.Opened) *protocol.Outcome { return &o.Outcome })
}

// Declare tries once for each log. A call that fails is a Retry for all of them.
func (l *Link) Declare(ctx context.Context, request protocol.DeclareRequest) []Result[protocol.Outcome] {
	return askFor(l, request.Logs, func(logs []protocol.LogClaim) ([]protocol.Outcome, error) {
		if isBulky(logs, func(c *protocol.LogClaim) protocol.Members { return c.Claim.Members }) {
			return nil, wire.ErrTooLarge
		}
		reply, err := coordinate(ctx, l, protocol.Declare, logs[0].Log.Room, len(logs), protocol.DeclareRequest{Logs: logs})
		return reply.Logs, err
	}, func(o *protocol.Outcome) *protocol.Outcome { return o })
}

// Compare asks until it has an answer, the room is erased, the call proves too large or the context ends.
func (l *Link) Compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	reply, err := l.compare(ctx, request)
	for isShort := true; err == nil && !reply.InGap && l.to.Map().Level < protocol.PrintedLevel; isShort = !isShort {
		// The node may know only canon.Short, so each record that this would change is given in its other form too.
		if _, hasTwoForms := request.Short[reply.Same]; !hasTwoForms {
			break
		}
		further, err := l.compare(ctx, request.After(reply.Same, isShort))
		if err != nil || further.Same == 0 {
			return reply, err
		}
		if further.Expired > 0 {
			reply.Expired = reply.Same + further.Expired
		}
		reply.Same, reply.InGap = reply.Same+further.Same, further.InGap
	}
	return reply, err
}

func (l *Link) compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	for {
		reply, err := coordinate(ctx, l, protocol.Compare, request.Log.Room, len(request.Digests)/64, request)
		if errors.Is(err, wire.ErrTooLarge) || err == nil && 0 <= reply.Expired && reply.Expired <= reply.Same && reply.Same <= len(request.Digests) {
			return reply, err
		}
		if l.Erased(request.Log.Room) {
			return reply, source.ErrErased
		}
		if wait.For(ctx, RetryDelay) != nil {
			return reply, ctx.Err()
		}
	}
}

// isBulky reports whether a call should be split for its lists of members, each of which the nodes copy many times.
func isBulky[Request any](logs []Request, members func(*Request) protocol.Members) bool {
	left := 4 << 20
	for i := 0; i < len(logs) && left >= 0; i++ {
		left -= members(&logs[i]).Bytes()
	}
	return left < 0 && len(logs) > 1
}

// askFor makes a call about some logs. If that or its reply is too large, it makes one for each half.
func askFor[Request, Answer any](l *Link, logs []Request, call func([]Request) ([]Answer, error), outcome func(*Answer) *protocol.Outcome) []Result[Answer] {
	answers, err := call(logs)
	switch half := len(logs) / 2; {
	case errors.Is(err, wire.ErrTooLarge) && half == 0:
		return []Result[Answer]{{Err: err}}
	case errors.Is(err, wire.ErrTooLarge):
		return append(askFor(l, logs[:half], call, outcome), askFor(l, logs[half:], call, outcome)...)
	case err == nil && len(answers) != len(logs):
		err = protocol.ErrMalformed
	}
	results, why := make([]Result[Answer], len(logs)), ""
	for i := range results {
		if err != nil {
			outcome(&results[i].Answer).Retry = err.Error()
		} else if refused := outcome(&answers[i]).Refused; refused != "" {
			results[i].Err = refusalError(refused)
		} else {
			results[i].Answer = answers[i]
		}
		why = cmp.Or(why, outcome(&results[i].Answer).Retry)
	}
	if why != "" {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.trouble = errors.New(why)
		l.turn++ // this coordinator may be the one that is cut off from the rest
	}
	return results
}

// coordinate has some node make a call on our behalf. It asks another too
// whenever those asked so far have failed or are slow, given all the work that
// we have asked of the cluster, and gives up once all have failed.
func coordinate[Request, Reply any](ctx context.Context, l *Link, method protocol.Method[Request, Reply], room string, work int, request Request) (Reply, error) {
	type result struct {
		node  string
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, results := protocol.Encode(request), make(chan result)
	l.coordinating.Add(int64(work))
	defer l.coordinating.Add(int64(-work))
	ask := func(node string) {
		r, began := result{node: node}, time.Now()
		r.err = l.call(ctx, node, method.Method, body, &r.reply)
		if r.err == nil && work >= manyLogs {
			l.noteQueue(time.Since(began))
		}
		select {
		case results <- r:
		case <-ctx.Done():
		}
	}
	waiting, failed := map[string]bool{}, map[string]bool{}
	// The first vouches show who is awake, which spares us the wait for a paused node.
	select {
	case <-l.heard:
	case <-time.After(minPatience):
	case <-ctx.Done():
	}
	var last result
	var latest string // the node that was asked last
	for next, asked := true, time.Now(); ; {
		if next {
			nodes := slices.DeleteFunc(l.coordinators(room), func(node string) bool { return waiting[node] || failed[node] })
			asked = time.Now()
			if len(nodes) > 0 {
				waiting[nodes[0]] = true
				latest = nodes[0]
				l.running.Go(func() { ask(nodes[0]) })
			} else if len(waiting) == 0 {
				return last.reply, last.err
			}
		}
		select {
		case last = <-results:
			if last.err == nil || errors.Is(last.err, wire.ErrTooLarge) { // as it would be on any node
				return last.reply, last.err
			}
			delete(waiting, last.node)
			failed[last.node], next = true, true
		case <-time.After(minPatience / 3):
			waited := time.Since(asked) / time.Duration(len(waiting))
			busy := waiting[latest] && (l.isAsGoodAsAny(latest, waited) || l.isBusy(latest, waited))
			next = waited >= l.patience() && !busy
			if next {
				for node := range waiting {
					l.Flow.Missed(node)
				}
			}
			if next && len(waiting)+len(failed) >= len(l.coordinators(room)) {
				clear(failed) // they may be back before a paused one is
			}
		case <-ctx.Done():
			return last.reply, ctx.Err()
		}
	}
}

// minPatience is about what a paused node adds to the opening of a log.
const minPatience = 60 * time.Millisecond

// queuesPassed is about how often a coordinated call waits in some node's queue, where a pack waits once.
const queuesPassed = 8

// isAsGoodAsAny reports whether our packs give no reason to think that another coordinator would have answered by now.
// To ask one that is just as busy would double the work of both, and so feed an overload.
func (l *Link) isAsGoodAsAny(node string, waited time.Duration) bool {
	return waited < queuesPassed*l.Flow.LeastDelay(node, time.Now())
}

// patience grows with the calls in progress, which slow each other down, and with the queues that they have
// lately met. Asking more nodes then would only have the same work done again.
func (l *Link) patience() time.Duration {
	return minPatience + time.Duration(l.coordinating.Load())*time.Millisecond/4 + l.queueing()
}

const (
	// A call about fewer logs that was slow has more likely met a fault than a queue.
	manyLogs = 16
	// mostQueueing leaves time to ask another node within protocol.MaxLag.
	mostQueueing = 4 * time.Second
)

// noteQueue takes in how long a call took. Others get twice as long, less the time that has passed since.
func (l *Link) noteQueue(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if until := time.Now().Add(min(2*took, 2*mostQueueing)); until.After(l.queuedUntil) {
		l.queuedUntil = until
	}
}

func (l *Link) queueing() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(max(time.Until(l.queuedUntil), 0), mostQueueing)
}

// coordinators returns the room's candidates, those that have been answering first.
func (l *Link) coordinators(room string) []string {
	candidates := protocol.Candidates(l.to.Map(), cluster.PartitionOf(room))
	l.mu.Lock()
	defer l.mu.Unlock()
	var good, doubtful []string
	for i := range candidates {
		node := candidates[(i+l.turn)%len(candidates)].Name
		if l.Flow.Condition(node, time.Now()) == flow.Prompt {
			good = append(good, node)
		} else {
			doubtful = append(doubtful, node)
		}
	}
	return append(good, doubtful...)
}

// refusalError is wire.ErrDenied if that was the nodes' reason, of which an outcome has only the text.
func refusalError(refused string) error {
	if strings.HasPrefix(refused, wire.ErrDenied.Message) {
		return &wire.Error{Code: wire.ErrDenied.Code, Message: refused}
	}
	return errors.New(refused)
}
