package faultsim

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// guest is a recorder that one spell has to itself, so that it knows when each record can have reached a node.
type guest struct {
	*spell
	machine  string
	recorder *recorder.Recorder
	expired  sync.Map // the rooms for which it has reported ErrExpired
}

func (s *spell) addGuest(machine string) *guest {
	g := &guest{spell: s, machine: machine}
	g.recorder = Must(hook.Open(uplink.Cluster(s.recorderFile, s.network.dialer(&process{machine: machine})), recorder.Options{
		Name: machine, Spool: filepath.Join(filepath.Dir(s.servers[0].spool), machine),
		OnError: func(err error) {
			if s.note("%s reports: %v", machine, err); !s.expiring() || !errors.Is(err, recorder.ErrExpired) {
				s.violate(liveness, "%s fails a log whose writers agree: %v", machine, err)
			} else if failure, ok := errors.AsType[*recorder.Error](err); ok {
				g.expired.Store(failure.Room, true)
			}
		},
	}))
	return g
}

// guestTime is the time of a guest's record.
func guestTime(pos history.Pos) time.Time { return time.Unix(int64(pos), 0) }

// guestEvent sets one register to its position, or to zero at the position that is wrong.
func guestEvent(pos, wrong history.Pos) *recorder.Event {
	after := func(pos history.Pos) []byte {
		value := pos
		switch pos {
		case 0:
			return nil
		case wrong:
			value = 0
		}
		return fmt.Appendf(nil, `{"id":"%s:%d","ts":%[2]d,"value":%d}`, origin, pos, value)
	}
	return &recorder.Event{
		Pos: pos, ID: history.ID{Origin: origin, Seq: uint64(pos)}, Time: guestTime(pos),
		Changes: []history.Change{{Key: "k", Before: after(pos - 1), After: after(pos)}},
		Payload: fmt.Appendf(nil, `{"op":"set","key":"k","value":%d,"ts":%[1]d}`, pos),
	}
}

func (g *guest) open(room, replica string) *recorder.Log { return Must(g.recorder.Log(room, replica)) }

func appendEvents(log *recorder.Log, from, to, wrong history.Pos) *recorder.Log {
	for pos := from; pos <= to; pos++ {
		Check(log.Append(guestEvent(pos, wrong)))
	}
	return log
}

// await waits for a Flush or a Close. Their errors have been judged as they came.
func (g *guest) await(saving func(context.Context) error) {
	ctx, cancel := context.WithTimeout(g.ctx, mostRecovery)
	defer cancel()
	if err := saving(ctx); ctx.Err() != nil {
		g.violate(liveness, "%s can't save: %v", g.machine, err)
	}
}

func (g *guest) flush() { g.await(g.recorder.Flush) }
func (g *guest) leave() { g.await(g.recorder.Close) }
