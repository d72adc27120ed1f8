package node_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/feed"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// twinOf spells what can be known of room r: the registry's rows, the logs' ends, and the answer.
func (p *product) twinOf() string {
	known := fmt.Sprint(p.table.Len(), " rows; ")
	for _, log := range Must(p.reader.Head(p.soon(), "r")).Logs {
		known += fmt.Sprint(log.Replica, " ends at ", log.End, "; ")
	}
	return known + p.bare()
}

// Limit: Rows that are deleted before any node has read them leave the same facts as none. What to do: delete
// a server's rows only after a seal that has read them.
func TestRowsThatAreDeletedUnreadLeaveTwoPastsOfOneRoom(t *testing.T) {
	var twins []string
	for _, holdsTheRoom := range []bool{false, true} {
		withProduct(t, func(p *product) {
			home, away := p.host("home"), p.host("away")
			snapshot := p.closeRoom(home)
			Check(home.Close(p.soon()))
			if p.cut("away", "*"); holdsTheRoom {
				p.load(away, "b", snapshot).apply(2, 50)
			}
			crash(away)
			time.Sleep(15 * time.Second)
			_, rows, err := p.table.List(p.soon(), "")
			Check(err)
			Equal(p.T, "it has a row", len(rows) > 0, holdsTheRoom)
			Check(p.table.Remove(p.soon(), rows))
			p.host("later")
			time.Sleep(15 * time.Second)
			twins = append(twins, p.twinOf())
		})
	}
	Equal(t, "the twins", twins[1], twins[0])
}

// Limit: A writer that has opened every log so far, and first skips that while it reaches neither the nodes nor the
// database, can tell nobody. What to do: write an `open` line before every log, and wait for its answer.
func TestAWriterThatSkipsAnOpeningOutOfAllReachLeavesTwoPastsOfOneRoom(t *testing.T) {
	var twins []string
	for _, holdsTheRoom := range []bool{false, true} {
		withProduct(t, func(p *product) {
			config := Must(p.admin.Authority.Issue("away", cluster.RoleRecorder, p.admin.Map))
			in, writer := io.Pipe()
			ctx, stop := context.WithCancel(p.Context())
			done, ignore := make(chan struct{}), func(error) {}
			database := &severable{Registry: p.table, cut: make(chan struct{})}
			go func() {
				defer close(done)
				options := recorder.Options{Name: "away", Registry: database, Spool: p.TempDir()}
				_ = feed.Run(ctx, uplink.Cluster(config, p.dialer("away")), options, feed.Writer{Lines: in, Replies: io.Discard, OnError: ignore, OnWarning: ignore})
			}()
			defer func() { p.heal(); Check(writer.Close()); stop(); <-done }()
			Must(fmt.Fprintln(writer, `{"room":"other","replica":"a","open":true}`+"\n"+`{"room":"other","replica":"a","restore":{"cut":{},"state":{}}}`))
			p.hideNothing(p.host("home"))
			if close(database.cut); holdsTheRoom {
				Must(fmt.Fprintln(writer, `{"room":"r","replica":"b","restore":{"cut":{"u":2},"state":{"k":{"count":52}}}}`))
			}
			time.Sleep(15 * time.Second)
			twins = append(twins, p.twinOf())
		})
	}
	Equal(t, "the twins", twins[1], twins[0])
}

// severable is one server's way to a registry, which takes no row once it is cut.
type severable struct {
	recorder.Registry
	cut chan struct{}
}

func (s *severable) Add(ctx context.Context, row recorder.Row) (string, error) {
	select {
	case <-s.cut:
		return "", io.ErrClosedPipe
	default:
		return s.Registry.Add(ctx, row)
	}
}
