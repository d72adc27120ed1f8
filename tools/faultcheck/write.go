package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/recorder"
)

func (p *probe) write(ctx context.Context, r *room) error {
	if r.truth.Writer == live || r.truth.Writer == cutOff {
		return p.writeLive(ctx, r)
	}
	spool, err := os.MkdirTemp(p.spools, "")
	if err != nil {
		return err
	}
	lines := slices.Concat(r.rounds...)
	switch r.spool = spool; r.truth.Writer {
	case piped:
		return p.pipe(ctx, spool, lines, nil)
	case resumed:
		if err := p.pipe(ctx, spool, lines[:len(lines)/2], func(saved map[string]uint64) bool { return len(saved) > 0 }); err != nil {
			return err
		}
		return p.succeed(ctx, r, lines)
	}
	last := r.rounds[len(r.rounds)-1]
	return p.pipe(ctx, spool, lines, func(saved map[string]uint64) bool {
		return !slices.ContainsFunc(last, func(l line) bool { return saved[l.Replica] < l.Pos })
	})
}

// succeed runs a recorder on the spool of one that was killed.
func (p *probe) succeed(ctx context.Context, r *room, lines []line) error {
	defer p.log.add(entry{Room: r.name, SpoolSent: true})
	return p.pipe(ctx, r.spool, lines, nil)
}

// endSilences sends the spools that are left. From then on no kill excuses the refusal of another room.
func (p *probe) endSilences(ctx context.Context) {
	defer p.working.Wait()
	for _, r := range p.rooms {
		if r.truth.Writer == silent {
			p.working.Go(func() { p.failed(r.name, p.succeed(ctx, r, nil)) })
		}
	}
}

// pipe sends lines through `splitpoint record`. With killWhen, it leaves the
// input open, and kills the process once that says so.
func (p *probe) pipe(ctx context.Context, spool string, lines []line, killWhen func(saved map[string]uint64) bool) error {
	ctx, kill := context.WithTimeout(ctx, patience)
	defer kill()
	mode := "--complete"
	if p.table != nil {
		mode = "--registry=" + p.registry
	}
	cmd := exec.CommandContext(ctx, p.program, "record", mode, "--cluster", p.cluster, "--spool", spool)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	var feeding sync.WaitGroup
	defer feeding.Wait()
	acks := bufio.NewScanner(stdout)
	if p.table != nil {
		if killWhen != nil {
			time.Sleep(startUp)
		}
		p.failed("", openLogs(stdin, acks, lines))
	}
	feeding.Go(func() {
		for _, l := range lines {
			p.log.add(entry{Room: l.Room, Replica: l.Replica, Sent: &l})
			if _, err := stdin.Write(append(encode(l), '\n')); err != nil {
				return // Wait tells why
			}
		}
		if killWhen == nil {
			if p.table != nil {
				fmt.Fprintln(stdin, `{"end":true}`)
			}
			stdin.Close()
		}
	})
	saved, killed := map[string]uint64{}, false
	for acks.Scan() {
		var ack entry
		p.failed("", json.Unmarshal(acks.Bytes(), &ack))
		p.log.add(ack)
		if saved[ack.Replica] = ack.Saved; !killed && killWhen != nil && killWhen(saved) {
			p.log.add(entry{Room: ack.Room, Killed: true})
			killed = true
			kill()
		}
	}
	if err := cmd.Wait(); err != nil && !killed {
		return fmt.Errorf("record: %w: %s", err, &stderr)
	}
	return nil
}

// openLogs has a registered `record` open those of some lines.
func openLogs(stdin io.Writer, replies *bufio.Scanner, lines []line) error {
	opened := map[string]bool{}
	for _, l := range lines {
		if opened[l.Replica] {
			continue
		}
		fmt.Fprintf(stdin, `{"room":%s,"replica":%s,"open":true}`+"\n", encode(l.Room), encode(l.Replica))
		var reply struct{ Opened bool }
		if !replies.Scan() || json.Unmarshal(replies.Bytes(), &reply) != nil || !reply.Opened {
			return fmt.Errorf("record answered the opening of %s %s with %q", l.Room, l.Replica, replies.Text())
		}
		opened[l.Replica] = true
	}
	return nil
}

// writeLive appends a round at a time, and asks for a verdict the moment that
// the fault is in the recorders' hands: `agree` could then come only from partial data.
func (p *probe) writeLive(ctx context.Context, r *room) (err error) {
	var network cable
	var remote *recorder.Recorder // the one that is cut off
	if r.truth.Writer == cutOff {
		if r.truth.Moves {
			network.Lock()
		}
		if remote, err = p.openRecorder(network.dial); err != nil {
			return err
		}
		defer p.closeRecorder(ctx, remote)
		if p.table != nil {
			time.Sleep(startUp)
		}
	}
	mend := sync.OnceFunc(func() {
		p.working.Go(func() {
			p.pause(p.cutOff)
			network.Unlock()
		})
	})
	if r.truth.Moves {
		defer mend() // if the room ends early
	}
	logs := map[string]*recorder.Log{}
	defer func() {
		for _, log := range logs {
			p.failed(r.name, log.Close())
		}
	}()
	for _, replica := range r.replicas {
		server := p.recorders[replica]
		if replica == r.faulty && remote != nil && !r.truth.Moves {
			server = remote
		}
		log, err := server.Log(r.name, replica, r.replicas...)
		if err != nil {
			return err
		}
		logs[replica] = log
	}
	for round, lines := range r.rounds {
		if round == r.planted && remote != nil {
			if !r.truth.Moves {
				network.Lock()
			} else if err := p.move(ctx, logs, remote); err != nil {
				return err
			}
			mend()
		}
		for _, l := range lines {
			if err := appendLine(logs[l.Replica], l, r.truth.Automatic); err != nil {
				return err
			}
			p.log.add(entry{Room: l.Room, Replica: l.Replica, Sent: &l})
		}
		if round == r.planted || round == r.planted+1 {
			p.working.Go(func() { p.ask(ctx, r.name, "", answer{Command: "bisect"}) })
		}
		if round == r.planted+1 {
			p.working.Go(func() { p.ask(ctx, r.name, "", answer{Command: "bisect", Form: ofRunning}) })
		}
		// A room that has begun gets its fault whole, or not at all.
		if !p.pause(roundTime) && round != r.planted {
			break
		}
	}
	return nil
}

// move closes all of a room's logs, waits until the nodes have that, and opens them elsewhere.
func (p *probe) move(ctx context.Context, logs map[string]*recorder.Log, to *recorder.Recorder) error {
	for replica, log := range logs {
		if err := errors.Join(log.Close(), p.recorders[replica].Flush(ctx)); err != nil {
			return err
		}
		next, err := to.Log(log.Room(), replica)
		if err != nil {
			return err
		}
		logs[replica] = next
	}
	return nil
}

func appendLine(log *recorder.Log, l line, automatic bool) (err error) {
	key := l.Payload.Key
	e := recorder.Event{
		Pos:     history.Pos(l.Pos),
		Parents: make([]history.ID, len(l.Parents)),
		Payload: encode(l.Payload),
		Changes: []history.Change{{Key: key, Before: encode(l.Before[key]), After: encode(l.After[key])}},
	}
	if automatic {
		e.Pos = 0
	}
	if e.ID, err = history.ParseID(l.ID); err != nil {
		return err
	}
	for i, parent := range l.Parents {
		if e.Parents[i], err = history.ParseID(parent); err != nil {
			return err
		}
	}
	return log.Append(&e)
}

func (p *probe) openRecorder(dial func(context.Context, string, string) (net.Conn, error)) (*recorder.Recorder, error) {
	spool, err := os.MkdirTemp(p.spools, "")
	if err != nil {
		return nil, err
	}
	return recorder.Open(recorder.Options{
		Cluster: p.cluster, Spool: spool, Dial: dial, Registry: p.table,
		OnError: func(err error) { p.failed("", err) },
		OnSaved: func(log *recorder.Log, pos history.Pos) {
			p.log.add(entry{Room: log.Room(), Replica: log.Replica(), Saved: uint64(pos)})
		},
	})
}

func (p *probe) closeRecorder(ctx context.Context, r *recorder.Recorder) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.failed("", r.Close(ctx))
}

// cable is a recorder's network. Nothing is sent while it is locked.
type cable struct{ sync.RWMutex }

func (c *cable) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return cableConn{conn, c}, nil
}

type cableConn struct {
	net.Conn
	cable *cable
}

func (c cableConn) Write(b []byte) (int, error) {
	c.cable.RLock()
	defer c.cable.RUnlock()
	return c.Conn.Write(b)
}
