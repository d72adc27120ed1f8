package folder

import (
	"context"
	"fmt"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

const (
	// vouchEvery is short, since readers can't poke the writer: they wait for two vouches.
	vouchEvery = 100 * time.Millisecond
	// mapVersion is that of uplink.Single's map.
	mapVersion = 1
)

// Call answers one of a recorder's calls.
func (w *Writer) Call(ctx context.Context, method wire.Method, body []byte) ([]byte, error) {
	if method.ID == protocol.Vouch.ID {
		return answer(body, func(request protocol.VouchRequest) (protocol.VouchReply, error) { return w.vouch(ctx, request) })
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	if err := context.Cause(w.failed); err != nil {
		return nil, err
	}
	switch method.ID {
	case protocol.Append.ID:
		refused, err := w.append(body)
		return protocol.Encode(protocol.AppendReply{Map: mapVersion, Refused: refused}), err
	case protocol.Open.ID:
		return answer(body, w.openLogs)
	case protocol.Declare.ID:
		return answer(body, w.declare)
	case protocol.Compare.ID:
		return answer(body, w.compare)
	}
	return nil, fmt.Errorf("a folder doesn't answer %q", method.Name)
}

func answer[Request, Reply any](body []byte, handle func(Request) (Reply, error)) ([]byte, error) {
	var request Request
	if err := protocol.Decode(body, &request); err != nil {
		return nil, err
	}
	reply, err := handle(request)
	return protocol.Encode(reply), err
}

// log returns a log as it is now. The writer's own commits are all there are.
func (w *Writer) log(id protocol.LogID) *log {
	l, _ := w.snapshot(id.Room, id.Replica, 0)
	return &l
}

func (w *Writer) openLogs(request protocol.OpenRequest) (reply protocol.OpenReply, err error) {
	var items []byte
	reply.Logs = make([]protocol.Opened, len(request.Logs))
	for i, opening := range request.Logs {
		l, opened := w.log(opening.Log), &reply.Logs[i]
		living := l.claim.Epoch > 0 && !l.claim.Closed && l.claim.Session == w.status.Session && l.claim.Session != request.Session
		// No call comes late here, so whatever has fenced a run was a real writer.
		if opening.Resumes != 0 {
			opened.Outcome.Later = opening.Epoch
			continue
		}
		if l.claim.Epoch > opening.Epoch || (opening.Meek && living) {
			opened.Outcome.Later = l.claim.Epoch
			continue
		}
		if opened.Tail, err = w.tail(opening.Log, l); err != nil {
			w.fail(fmt.Errorf("a damaged log can't be continued: %w", err))
			return reply, err
		}
		opened.Base, opened.End = protocol.Base{Pos: l.tip(), Chain: l.chain}, l.end()
		opened.Closed = l.claim.Closed
		items = appendClaim(items, opening.Log, protocol.Claim{Epoch: opening.Epoch, Session: request.Session, Members: opening.Members})
	}
	return reply, w.commit(nil, items)
}

// tail returns where a log stands after its last record.
func (w *Writer) tail(id protocol.LogID, l *log) (history.Checkpoint, error) {
	last, err := w.Checkpoint(w.failed, id.Room, id.Replica, l.tip())
	if err != nil || last.Pos == l.tip() {
		return last, err
	}
	progress, err := history.Resume(new(history.Origins), last)
	if err != nil {
		return last, err
	}
	if err := w.eachRecord(id.Replica, l, last.Pos+1, l.tip(), func(r *history.Record) bool {
		_, err = progress.Advance(r)
		return err == nil
	}); err != nil {
		return last, err
	}
	return progress.Checkpoint(l.chain), err
}

func (w *Writer) declare(request protocol.DeclareRequest) (reply protocol.DeclareReply, err error) {
	var items []byte
	reply.Logs = make([]protocol.Outcome, len(request.Logs))
	for i, d := range request.Logs {
		if newest := w.log(d.Log).claim.Epoch; newest > d.Epoch {
			reply.Logs[i].Later = newest
		} else if d.End > 0 || d.Closed {
			items = appendClaim(items, d.Log, protocol.Claim{Epoch: d.Epoch, End: d.End, Closed: d.Closed})
		}
	}
	return reply, w.commit(nil, items)
}

func (w *Writer) compare(request protocol.CompareRequest) (reply protocol.CompareReply, err error) {
	var content []byte
	differs := false
	last := request.From + history.Pos(len(request.Digests)) - 1
	err = w.eachRecord(request.Log.Replica, w.log(request.Log), request.From, last, func(r *history.Record) bool {
		if r.Pos != request.From+history.Pos(reply.Same) {
			return false
		}
		content = r.AppendContent(content[:0])
		if differs = protocol.DigestOf(content) != request.Digests[reply.Same]; !differs {
			reply.Same++
		}
		return !differs
	})
	if err != nil {
		w.fail(fmt.Errorf("a damaged log can't be compared with: %w", err))
	}
	reply.InGap = !differs && reply.Same < len(request.Digests)
	return reply, err
}

// vouch publishes an echo, and issues the next token a moment later.
func (w *Writer) vouch(ctx context.Context, request protocol.VouchRequest) (protocol.VouchReply, error) {
	if request.Echo != (protocol.Token{}) {
		if err := w.publish(request); err != nil {
			return protocol.VouchReply{}, err
		}
		if err := wait.For(ctx, vouchEvery); err != nil {
			return protocol.VouchReply{}, err
		}
	}
	w.writing.Lock()
	defer w.writing.Unlock()
	w.serial++
	w.issued[w.serial] = time.Now()
	return protocol.VouchReply{Token: protocol.Token{Life: 1, Serial: w.serial}, Map: mapVersion}, nil
}

func (w *Writer) publish(request protocol.VouchRequest) error {
	w.writing.Lock()
	defer w.writing.Unlock()
	issued, known := w.issued[request.Echo.Serial]
	if err := context.Cause(w.failed); err != nil || !known {
		return err
	}
	delete(w.issued, request.Echo.Serial)
	w.status.Session, w.status.Vouched, w.status.Issued = request.Session, request.Echo.Serial, issued.UnixNano()
	return w.status.write(w.statusFile)
}
