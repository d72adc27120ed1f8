package uplink

import (
	"context"
	"errors"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/protocol"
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

// Compare asks until it has an answer or the context ends.
func (l *Link) Compare(ctx context.Context, request protocol.CompareRequest) (protocol.CompareReply, error) {
	for {
		reply, err := coordinate(ctx, l, protocol.Compare, request.Log.Room, len(request.Digests)/64, request)
		if err == nil && reply.Same >= 0 && reply.Same <= len(request.Digests) {
			return reply, nil
		}
		if !Sleep(ctx, RetryDelay) {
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
// whenever those asked so far have failed or are slow, given the work asked of them.
func coordinate[Request, Reply any](ctx context.Context, l *Link, method protocol.Method[Request, Reply], room string, work int, request Request) (Reply, error) {
	type result struct {
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, nodes := protocol.Encode(request), l.coordinators(room)
	patience := 150*time.Millisecond + time.Duration(work)*time.Millisecond/4
	results := make(chan result, len(nodes))
	var last result
	for waiting := 0; (len(nodes) > 0 || waiting > 0) && ctx.Err() == nil; patience *= 2 {
		var slow <-chan time.Time
		if len(nodes) > 0 {
			node := nodes[0].Name
			l.running.Go(func() {
				var r result
				r.err = l.call(ctx, node, method.Method, body, &r.reply)
				results <- r
			})
			nodes, waiting, slow = nodes[1:], waiting+1, time.After(patience)
		}
		select {
		case last = <-results:
			if waiting--; last.err == nil {
				return last.reply, nil
			}
		case <-slow:
		}
	}
	return last.reply, errors.Join(last.err, ctx.Err())
}

// coordinators returns the room's candidates, those that have been answering first.
func (l *Link) coordinators(room string) []cluster.Node {
	candidates := protocol.Candidates(l.to.Map(), cluster.PartitionOf(room))
	l.mu.Lock()
	defer l.mu.Unlock()
	var good, doubtful []cluster.Node
	for i := range candidates {
		node := candidates[(i+l.turn)%len(candidates)]
		if h := l.health(node.Name); h.answering && !l.stalled(h, time.Now()) {
			good = append(good, node)
		} else {
			doubtful = append(doubtful, node)
		}
	}
	return append(good, doubtful...)
}
