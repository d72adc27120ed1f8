package node_test

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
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

func TestOpenBugAKilledRunIsHeldByNoSilentServerThatHasChangedSessions(t *testing.T) {
	OpenBug(t, "killed-record-costs-its-rooms-the-registry")
	withProduct(t, func(p *product) {
		options := recorder.Options{Name: "record", Registry: p.table, Spool: p.TempDir(), CatchUp: func(context.Context) error { return nil }}
		applyUpTo := func(server *recorder.Recorder, last int) *recorder.Recorder {
			for _, replica := range p.members {
				for n := 1; n <= last; n++ {
					addOneAt(p.open(server, replica), history.Pos(n), n, n)
				}
			}
			p.flush(server)
			return server
		}
		p.host("home")
		p.host("away")
		for _, name := range p.names()[:2] { // after which each recorder begins a new session
			p.awaitWhole()
			p.kill(name)
			p.hosts[name].fs = vfs.NewCrashableMem()
			p.start(name)
			p.awaitReady(name)
		}
		time.Sleep(15 * time.Second)
		crash(applyUpTo(p.hostWith(options), 10))
		Check(applyUpTo(p.hostWith(options), 20).Close(p.soon()))
		time.Sleep(15 * time.Second)
		p.expectBare("while all are heard", "agree")
		p.cutOnceSettled()
		time.Sleep(15 * time.Second)
		p.expectBare("beside a silent server that never had the room", "agree")
	})
}
