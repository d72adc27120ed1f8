package uplink

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// Open asks once for each log. A call that fails is a Retry for all of them.
func (l *Link) Open(ctx context.Context, request protocol.OpenRequest) []protocol.Opened {
	reply, err := coordinate(ctx, l, protocol.Open, request.Logs[0].Log.Room, len(request.Logs), request)
	return answersFor(l, len(request.Logs), reply.Logs, err, func(o *protocol.Opened) *protocol.Outcome { return &o.Outcome })
}

// Declare tries once for each log. A call that fails is a Retry for all of them.
func (l *Link) Declare(ctx context.Context, request protocol.DeclareRequest) []protocol.Outcome {
	reply, err := coordinate(ctx, l, protocol.Declare, request.Logs[0].Log.Room, len(request.Logs), request)
	return answersFor(l, len(request.Logs), reply.Logs, err, func(o *protocol.Outcome) *protocol.Outcome { return o })
}

// Compare asks until it has an answer, the room is erased or the context ends.
func (l *Link) Compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	for {
		reply, err := coordinate(ctx, l, protocol.Compare, request.Log.Room, len(request.Digests)/64, request)
		if err == nil && reply.Same >= 0 && reply.Same <= len(request.Digests) {
			return reply, nil
		}
		if l.Erased(request.Log.Room) {
			return reply, source.ErrErased
		}
		if wait.For(ctx, RetryDelay) != nil {
			return reply, ctx.Err()
		}
	}
}

func answersFor[T any](l *Link, logs int, answers []T, err error, outcome func(*T) *protocol.Outcome) []T {
	if err == nil && len(answers) != logs {
		err = protocol.ErrMalformed
	}
	if err != nil {
		answers = make([]T, logs)
		for i := range answers {
			outcome(&answers[i]).Retry = err.Error()
		}
	}
	for i := range answers {
		if why := outcome(&answers[i]).Retry; why != "" {
			l.mu.Lock()
			l.trouble = errors.New(why)
			l.turn++ // this coordinator may be the one that is cut off from the rest
			l.mu.Unlock()
			break
		}
	}
	return answers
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
		r := result{node: node}
		r.err = l.call(ctx, node, method.Method, body, &r.reply)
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
	for next, asked := true, time.Now(); ; {
		if next {
			nodes := slices.DeleteFunc(l.coordinators(room), func(node string) bool { return waiting[node] || failed[node] })
			if asked = time.Now(); len(nodes) > 0 {
				waiting[nodes[0]] = true
				l.running.Go(func() { ask(nodes[0]) })
			} else if len(waiting) == 0 {
				return last.reply, last.err
			}
		}
		select {
		case last = <-results:
			if last.err == nil {
				return last.reply, nil
			}
			delete(waiting, last.node)
			failed[last.node], next = true, true
		case <-time.After(minPatience / 3):
			next = time.Since(asked) >= l.patience()*time.Duration(len(waiting))
			if next {
				l.doubt(waiting)
			}
			if next && len(waiting)+len(failed) >= len(l.coordinators(room)) {
				clear(failed) // they may be back before a paused one is
			}
		case <-ctx.Done():
			return last.reply, ctx.Err()
		}
	}
}

// doubt notes that some nodes have not answered in time.
func (l *Link) doubt(nodes map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for node := range nodes {
		l.health(node).answering = false
	}
}

// minPatience is about what a paused node adds to the opening of a log.
const minPatience = 60 * time.Millisecond

// patience grows with the calls in progress, which slow each other down. Asking
// more nodes then would only have the same work done again.
func (l *Link) patience() time.Duration {
	return minPatience + time.Duration(l.coordinating.Load())*time.Millisecond/4
}

// coordinators returns the room's candidates, those that have been answering first.
func (l *Link) coordinators(room string) []string {
	candidates := protocol.Candidates(l.to.Map(), cluster.PartitionOf(room))
	l.mu.Lock()
	defer l.mu.Unlock()
	var good, doubtful []string
	for i := range candidates {
		node := candidates[(i+l.turn)%len(candidates)].Name
		if l.health(node).responsive(time.Now()) {
			good = append(good, node)
		} else {
			doubtful = append(doubtful, node)
		}
	}
	return append(good, doubtful...)
}
