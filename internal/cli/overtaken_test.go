package cli

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

// changing is one room until a moment, and another with a new epoch from then on.
type changing struct {
	source.Source
	after   source.Source
	changed atomic.Bool
	atRead  bool // the moment is the first read
}

func (c *changing) now() source.Source {
	if c.changed.Load() {
		return c.after
	}
	return c.Source
}

func (c *changing) Head(ctx context.Context, room string) (source.Head, error) {
	src := c.now()
	head, err := src.Head(ctx, room)
	for i := 0; i < len(head.Logs) && src == c.after; i++ {
		head.Logs[i].Epoch++
	}
	return head, err
}

func (c *changing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return c.Head(ctx, room)
}

func (c *changing) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	if c.atRead {
		c.changed.Store(true)
	}
	return c.now().Read(ctx, room, ranges)
}

func (c *changing) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	return c.now().Checkpoint(ctx, room, replica, pos)
}

// searched changes the room once a search for hashes is over, which is when the next head is asked for.
type searched struct {
	*changing
	heads atomic.Int64
}

func (s *searched) Head(ctx context.Context, room string) (source.Head, error) {
	if s.heads.Add(1) > 1 {
		s.changed.Store(true)
	}
	return s.changing.Head(ctx, room)
}

func askAboutEnds(t *testing.T, before, after *counters) (*report.Report, error) {
	var hashes []string
	for _, log := range Must(inspect.Open(t.Context(), before, "r")).Logs {
		hashes = append(hashes, log.Replica+"="+Must(log.ProgressAt(log.End)).State.String())
	}
	asker := &ask.Asker{Source: &searched{changing: &changing{Source: before, after: after}}, Reducer: kv.Reducer{}}
	v, err := asker.Bisect(t.Context(), ask.Question{Room: "r", Hashes: hashes})
	if err != nil {
		return nil, err
	}
	return v.Report, nil
}

func TestALateTailMovesAPagesState(t *testing.T) {
	report := Must(askAboutEnds(t, newCounters("a: x1-20 \n b: x1-5 from=a:15 x16 x17! x18-20"), newCounters("a: x1-20 \n b: x1-15 from=a:15 x16 x17! x18-20")))
	Equal(t, "the verdict", reportGist(report), `split  misapplied x:17 on "b", lasting none, suspect none, healed: no`)
}

func TestAPagesStateExpiresBeforeItIsJudged(t *testing.T) {
	report, err := askAboutEnds(t, newCounters("a: x1-4 \n b: x1-4"), newCounters("a: x1-20 expire=10 \n b: x1-20 expire=10"))
	if err != nil || report.Reason != source.Expired {
		t.Errorf("got %s, %v", reportGist(report), err)
	}
}

func TestAnExportOfALogThatMovesMeanwhileIsNotWritten(t *testing.T) {
	src := &changing{Source: newCounters("a: x1-20 \n b: x1-5 from=a:15 x16 x17! x18-20"), after: newCounters("a: x1-20 \n b: x1-15 from=a:15 x16 x17! x18-20"), atRead: true}
	plan := archive.Plan{Room: "r", Head: Must(src.Head(t.Context(), "r"))}
	if _, err := archive.Write(t.Context(), filepath.Join(t.TempDir(), "file"), src, plan); !errors.As(err, new(*source.MissingError)) {
		t.Errorf("got %v, want a refusal", err)
	}
}

// unheard is a room of which a recorder fails the roll call.
type unheard struct{ *counters }

func (unheard) CallRoll(context.Context, string) error { return source.ErrUnheard }

func TestAnExportKeepsWordOfARecorderThatIsUnheard(t *testing.T) {
	s := &shell{t, filepath.Join(t.TempDir(), "room")}
	Must(archive.Export(t.Context(), s.file, unheard{newCounters("a: x1-5 \n b: x1-20")}, archive.Request{Room: "r"}))
	s.expect(`
		bisect r => 3 a may lack positions from 6 on \(unflushed\)
		bisect other => 2 no such room
		export r => 0
		bisect r => 3 may have gone on elsewhere`)
}

// expiring lets the logs' first records go just before one of them is read.
type expiring struct {
	*counters
	at, through history.Pos
	once        sync.Once
}

func (e *expiring) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	if ranges[0].To >= e.at {
		e.once.Do(func() {
			e.Expire(room, "a", e.through)
			e.Expire(room, "b", e.through)
		})
	}
	return e.counters.Read(ctx, room, ranges)
}

func TestAnExportFollowsRetention(t *testing.T) {
	newShell(t, &expiring{counters: newCounters("a: x1-20 \n b: x1-20"), through: 10}).expect(`
		replicas r => 0 a +11-20
		bisect r => 0`)
}
