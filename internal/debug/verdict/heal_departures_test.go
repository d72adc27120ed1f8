package verdict_test

import (
	"context"
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// loading is a source in which one replica has opened its log, and has yet to record its restore.
type loading struct {
	*memory.Source
	replica string
}

func (s loading) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, l := range head.Logs {
		head.Logs[i].Running = l.Replica == s.replica
	}
	return head, err
}

func (s loading) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

// An old room has had two splits, and has lost c since. Today's fault is on d, whose heir has no record yet,
// and so may have loaded any state. That keeps the order split only if c was on b's side of it.
func TestAReplicaThatIsLoadingBringsNoOldSplitBack(t *testing.T) {
	for _, with := range []struct{ oddLeaver, openLog bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		p, a, b := newPlay()
		c, d := p.cast("c"), p.cast("d")
		resync := func() {
			a.log("check", "state")
			b.loads(*a, len(a.records))
			run(2, "n+1", a, b, c, d)
		}
		run(2, "n+1", a, b, c, d)
		first := a.makeAs("ana", "j+1")
		b.botch(first, "j+9")
		c.apply(first)
		d.apply(first)
		resync()
		x, y := a.makeAs("ben", "k=1"), b.makeAs("cho", "k=2")
		a.apply(y)
		b.apply(x)
		d.apply(x, y)
		c.apply(map[bool][]deed{false: {x, y}, true: {y, x}}[with.oddLeaver]...)
		resync()
		run(2, "n+1", a, b, d)
		today := a.makeAs("dev", "m+1")
		b.apply(today)
		d.botch(today, "m+9")
		run(1, "n+1", a, b, d)

		src := p.capture()
		src.SetMembers(room, "a", "b", "d", "heir")
		q := verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b", "c", "d"}}
		if with.openLog {
			src.SetTail(room, "heir", source.Live)
			q.Replicas = nil
		}
		want := "misapplied ana:1 on b [j] healed; lasting " + map[bool]string{
			false: "misapplied dev:1 on d [m]",
			true:  "order ben:1 with cho:1 [k] healing unknown",
		}[with.oddLeaver]
		Equal(t, fmt.Sprint("unswept, ", with), gist(ask(t, loading{src, "heir"}, q)), want)
		p.sweep(t, src)
		Equal(t, fmt.Sprint("swept, ", with), gist(ask(t, loading{src, "heir"}, q)), want)
	}
}

// The room is older than capture. A resync has ended b's drift, and the replicas now write that key with no two level.
// Only a start that has the key's last sound event may be a copy of the drifted state.
func TestASnapshotFromBeforeADriftCannotKeepIt(t *testing.T) {
	for lateCopy, want := range map[bool]string{false: "healed", true: "healing unknown"} {
		p, a, b := newPlay()
		c := p.cast("c")
		run(2, "k+1", a, b, c)
		beginCapture(a, b, c)
		for _, opener := range []*actor{c, b, a} {
			opener.log("restore", "hash")
		}
		run(2, "k+1", a, b, c)
		b.secretly("k+100")
		run(1, "k+1", a, b, c)
		drifted := b.frozen()
		a.log("check", "hash")
		c.loadsByHash(*a, len(a.records))
		b.loadsByHash(*a, len(a.records))
		run(2, "n+1", a, b, c)
		if lateCopy {
			d := p.cast("d")
			d.state, d.cut, d.heads = drifted.state, drifted.cut, drifted.heads
			d.secretly("j+1")
			d.log("restore", "hash")
		}
		for i, writer := range []*actor{a, b, c} {
			writer.makeAs("by-"+writer.name, "k+%d", i+1)
		}
		p.want(t, "drift on b [k] between [3 4] "+want)
	}
}

// A resync has ended a split with no wrong side. Today's fault is on the same key, and is the one that lasts.
func TestALaterFaultOnItsKeyBringsNoOldSplitBack(t *testing.T) {
	for _, resynced := range []bool{true, false} {
		for old, split := range map[string]func(a, b, c *actor){
			"order ben:1 with cho:1 [k]": func(a, b, c *actor) {
				x, y := a.makeAs("ben", "k=1"), b.makeAs("cho", "k=2")
				a.apply(y)
				b.apply(x)
				c.apply(x, y)
			},
			"content ben:1 [k]": func(a, b, c *actor) {
				x := a.makeAs("ben", "k=1")
				c.apply(x)
				x.payload = "k=2"
				b.apply(x)
			},
		} {
			p, a, b := newPlay()
			c := p.cast("c")
			resync := func(behind *actor) {
				a.log("check", "state")
				behind.loads(*a, len(a.records))
				run(2, "n+1", a, b, c)
			}
			run(2, "n+1", a, b, c)
			first := a.makeAs("ana", "j+1")
			b.botch(first, "j+9")
			c.apply(first)
			resync(b)
			split(a, b, c)
			resync(map[bool]*actor{true: b, false: c}[resynced])
			today := a.makeAs("dev", "k+10")
			b.apply(today)
			c.botch(today, "k+90")
			run(1, "n+1", a, b, c)
			p.want(t, "misapplied ana:1 on b [j] healed; lasting "+map[bool]string{true: "misapplied dev:1 on c [k]", false: old}[resynced])
		}
	}
}

// A running replica whose log begins after --until was no more than loading by then.
func TestAReplicaThatJoinsAfterTheRangeBringsNoOldSplitBack(t *testing.T) {
	p, a, b := newPlay()
	run(2, "n+1", a, b)
	x, y := a.makeAs("ben", "k=1"), b.makeAs("cho", "k=2")
	a.apply(y)
	b.apply(x)
	a.log("check", "state")
	b.loads(*a, len(a.records))
	run(2, "n+1", a, b)
	q := verdict.Query{Reducer: p.reducer(), Until: verdict.Bound{Replica: "a", Pos: history.Pos(len(a.records))}}
	run(2, "n+1", a, b)
	a.log("check", "state")
	p.cast("heir").loads(*a, len(a.records))
	Equal(t, "the answer", gist(ask(t, loading{p.capture(), "heir"}, q)), "order ben:1 with cho:1 [k] healed")
}
