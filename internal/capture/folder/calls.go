package folder

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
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

func (w *Writer) openLogs(request protocol.OpenRequest) (reply protocol.OpenReply, err error) {
	var items []byte
	request.HandOutTags(cluster.TopLevel)
	reply.Logs = make([]protocol.Opened, len(request.Logs))
	for i := range request.Logs {
		o, opened := &request.Logs[i], &reply.Logs[i]
		err := w.despiteDamage(o.Log, func(v view) (err error) {
			l := succession.Find(v.logs, o.Log.Replica)
			if *opened = (protocol.Opened{Epoch: o.Epoch, Outcome: protocol.Outcome{Later: l.Admit(o)}}); l != nil && opened.Outcome.Done() {
				*opened, _, err = l.Begin(w.failed, v, o, true, 1)
			}
			return err
		})
		if isDamage(err) {
			opened.Outcome.Refused = "the folder's copy is too damaged to be continued: " + err.Error()
		} else if err != nil {
			return reply, err
		}
		if opened.Outcome.Done() {
			items = appendClaim(items, o.Log, o.Claim(request.Session))
		}
	}
	return reply, w.commit(nil, items)
}

func isDamage(err error) bool { return errors.As(err, new(*source.MissingError)) }

// despiteDamage reads a log. If that meets a damaged block, it has all the room's damage noted and
// reads again, around it. Any other failure is the disk's, and ends the writer.
func (w *Writer) despiteDamage(log protocol.LogID, read func(view) error) error {
	err := read(w.resolve(log.Room, log.Replica))
	if isDamage(err) {
		if _, err = w.check(w.failed, log.Room, true); err == nil {
			err = read(w.resolve(log.Room, log.Replica))
		}
	}
	if err != nil && !isDamage(err) {
		w.fail(fmt.Errorf("room %q, replica %q can't be read: %w", log.Room, log.Replica, err))
	}
	return err
}

func (w *Writer) declare(request protocol.DeclareRequest) (protocol.DeclareReply, error) {
	var items []byte
	for _, d := range request.Logs {
		items = appendClaim(items, d.Log, d.Claim.ByRecorder(cluster.TopLevel))
	}
	return protocol.DeclareReply{Logs: make([]protocol.Outcome, len(request.Logs))}, w.commit(nil, items)
}

func (w *Writer) compare(request protocol.CompareRequest) (reply protocol.CompareReply, err error) {
	if len(w.resolve(request.Log.Room, request.Log.Replica).logs) == 0 {
		return reply, fmt.Errorf("no log of replica %q", request.Log.Replica)
	}
	err = w.despiteDamage(request.Log, func(v view) (err error) {
		if err = v.logs[0].Settle(w.failed, v, v.room); err == nil {
			reply, err = v.logs[0].Compare(w.failed, v, request, true)
		}
		return err
	})
	if isDamage(err) {
		return protocol.CompareReply{InGap: true}, nil
	}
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
	return protocol.VouchReply{Token: protocol.Token{Life: 1, Serial: w.serial}, Map: mapVersion, Checks: roomsToCheck(w.dir)}, nil
}

func (w *Writer) publish(request protocol.VouchRequest) error {
	w.writing.Lock()
	defer w.writing.Unlock()
	issued, known := w.issued[request.Echo.Serial]
	if err := context.Cause(w.failed); err != nil || !known {
		return err
	}
	delete(w.issued, request.Echo.Serial)
	if err := setBuffered(w.dir, request.Buffered); err != nil {
		return err
	}
	w.status.Session, w.status.Vouched, w.status.Issued = request.Session, request.Echo.Serial, issued.UnixNano()
	return w.status.write(w.statusFile)
}
