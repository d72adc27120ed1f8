package verdict_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// podRoom is a room of three replicas, which take a new name at each move. Its heads say what a cluster's do, and it notes which logs are read.
type podRoom struct {
	*memory.Source
	*play
	running []*actor
	lists   map[string][]string
	saved   map[string]int // records
	moves   int

	sought atomic.Int64
	mu     sync.Mutex
	read   map[string]bool
	head   source.Head
}

// A podMove brings an heir to the place of a running replica.
type podMove func(r *podRoom, old, heir *actor)

func moveByTheGuide(_ *podRoom, old, heir *actor) {
	old.log("check", "state")
	heir.restores(old, "", "state", true)
}

var podMoves = map[string]podMove{
	"by the guide": moveByTheGuide,
	"with a check after the snapshot": func(r *podRoom, old, heir *actor) {
		moveByTheGuide(r, old, heir)
		old.log("check", "state")
	},
	"with no from": func(_ *podRoom, old, heir *actor) { heir.restores(old, "", "state", false) },
	"from a peer":  func(r *podRoom, _, heir *actor) { moveByTheGuide(r, r.running[(r.moves+1)%3], heir) },
	"after a crash": func(r *podRoom, old, heir *actor) {
		moveByTheGuide(r, old, heir)
		run(2, "n+1", heir, r.running...)
	},
	"with origins of their own": func(r *podRoom, old, heir *actor) {
		made := old.make("n+1")
		for _, peer := range r.running {
			if peer != old {
				peer.apply(made)
			}
		}
		moveByTheGuide(r, old, heir)
	},
	"with healed splits": func(r *podRoom, old, heir *actor) {
		if r.moves%50 == 10 {
			r.split("cold")
			run(1, "cold=0", r.running[0], r.running[1:]...)
		}
		moveByTheGuide(r, old, heir)
	},
}

func newPodRoom() *podRoom {
	r := &podRoom{Source: &memory.Source{}, play: &play{rule: compute, numbers: map[string]uint64{}}, lists: map[string][]string{}, saved: map[string]int{}, read: map[string]bool{}}
	r.running = []*actor{r.newPod(), r.newPod(), r.newPod()}
	openEmpty(r.running...)
	return r
}

func (r *podRoom) newPod() *actor { return r.cast(fmt.Sprintf("pod-%05d", len(r.actors))) }

func (r *podRoom) move(moves int, how podMove) {
	for range moves {
		heir := r.newPod()
		how(r, r.running[r.moves%3], heir)
		r.running[r.moves%3], r.moves = heir, r.moves+1
		run(4, fmt.Sprintf("k%d+1", r.moves%8), r.running[0], r.running[1:]...)
		names := slices.Sorted(slices.Values(namesOf(r.running)))
		for _, name := range names {
			r.lists[name] = names
		}
	}
}

// split has the last running replica misapply an event.
func (r *podRoom) split(key string) {
	wrong := r.running[0].makeAs("kim", "%s+1", key)
	r.running[1].apply(wrong)
	r.running[2].botch(wrong, key+"+7")
}

// save makes the new records readable.
func (r *podRoom) save() {
	began := time.Now().Add(-time.Duration(len(r.actors)+1) * time.Minute)
	for _, a := range r.actors {
		for ; r.saved[a.name] < len(a.records); r.saved[a.name]++ {
			line := maps.Clone(a.records[r.saved[a.name]])
			line["room"], line["replica"], line["pos"] = room, a.name, r.saved[a.name]+1
			Check(r.Append(room, a.name, Must(new(lines.Parser).Parse(Must(json.Marshal(line)))).Record))
		}
	}
	r.head = Must(r.Source.Head(context.Background(), room))
	r.head.Members = r.lists[r.running[0].name]
	for i := range r.head.Logs {
		l := &r.head.Logs[i]
		l.Members, l.Opened = r.lists[l.Replica], began.Add(time.Duration(i)*time.Minute)
		if l.Given = l.Opened.Add(3*time.Minute - time.Second); slices.Contains(r.head.Members, l.Replica) {
			l.Tail, l.Running, l.Given = source.Live, true, time.Now()
		} else {
			l.Left = l.Given
		}
	}
}

func (r *podRoom) Head(context.Context, string) (source.Head, error) {
	head := r.head
	head.Logs = slices.Clone(head.Logs)
	return head, nil
}

func (r *podRoom) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return r.Head(ctx, room)
}

func (r *podRoom) noteRead(replica string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.read[replica] = true
}

func (r *podRoom) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	for _, want := range ranges {
		r.noteRead(want.Replica)
	}
	return r.Source.Read(ctx, room, ranges)
}

func (r *podRoom) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	r.noteRead(replica)
	return r.Source.Checkpoint(ctx, room, replica, pos)
}

func (r *podRoom) SeekTime(ctx context.Context, room, replica string, t time.Time) (history.Pos, error) {
	r.sought.Add(1)
	return r.Source.SeekTime(ctx, room, replica, t)
}

// logsRead counts those that some work reads.
func (r *podRoom) logsRead(work func()) int {
	r.mu.Lock()
	clear(r.read)
	r.mu.Unlock()
	work()
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.read)
}

// askOfPods has a room move so often, and then split. It returns how many logs each kind of work reads.
func askOfPods(t *testing.T, moves int, how podMove) map[string]int {
	r, ctx, read := newPodRoom(), t.Context(), map[string]int{}
	sweeper := visit.NewSweeper(r, r, r.reducer())
	visitOnce := func() { Must(sweeper.Visit(ctx, room, visit.Brief{NotPlain: true, InDoubt: true})) }
	r.move(moves, how)
	r.save()
	sweep(t, sweeper)
	r.move(1, how)
	r.save()
	read["a visit"] = r.logsRead(visitOnce)

	r.split("hot")
	run(2, "n+1", r.running[0], r.running[1:]...)
	r.save()
	bare := verdict.Query{Room: room, Reducer: r.reducer()}
	page := bare
	page.States = []history.Place{r.running[0].end(), r.running[2].end()}
	last, heir := r.running[0].end(), r.actors[len(r.actors)-1]
	bounded := bare
	bounded.Since, bounded.Until = verdict.Bound{Replica: heir.name, Pos: 2}, verdict.Bound{Replica: last.Replica, Pos: last.Pos}
	for name, question := range map[string]struct {
		verdict.Query
		ask func(context.Context, source.Source, verdict.Query) (*report.Report, error)
	}{"a bare question": {bare, verdict.Bisect}, "a page": {page, verdict.Bisect}, "--live": {bare, verdict.BisectLive}, "a range": {bounded, verdict.Bisect}} {
		var got string
		read[name] = r.logsRead(func() { got = answer(Must(question.ask(ctx, r, question.Query))) })
		question.Exhaustive = true
		Equal(t, name, got, answer(Must(question.ask(ctx, r, question.Query))))
		Equal(t, name+" finds the split", strings.Contains(got, "misapplied"), true)
	}
	since := bare
	since.Since.Time = time.Now()
	r.sought.Store(0)
	Must(verdict.Bisect(ctx, r, since))
	read["--since, by its searches,"] = int(r.sought.Load())
	read["a listing"] = r.logsRead(visitOnce)
	return read
}

func TestNoVisitOrPageReadsTheLogsThatARoomOnceHad(t *testing.T) {
	for name, how := range podMoves {
		if name == "with healed splits" { // each of those is read again
			continue
		}
		t.Run(name, func(t *testing.T) {
			few, many := askOfPods(t, 24, how), askOfPods(t, 240, how)
			if name == "with origins of their own" { // whose old cuts are too large to be stored
				delete(many, "a range")
			}
			for work, read := range many {
				if read > few[work]+6 { // a read that was begun on a guess may come too late to count
					t.Errorf("%s reads %d logs after 24 moves, and %d after 240", work, few[work], read)
				}
			}
		})
	}
}

func TestAnUnsweptRoomCostsAboutAsMuchWithMovesAsWithout(t *testing.T) {
	const moves, between = 12, 300
	allocations := func(moving bool) float64 {
		r := newPodRoom()
		for range moves {
			if moving {
				r.move(1, moveByTheGuide)
			}
			run(between, "n+1", r.running[0], r.running[1:]...)
		}
		r.move(1, moveByTheGuide)
		r.save()
		q := verdict.Query{Room: room, Reducer: r.reducer(), Exhaustive: true}
		return testing.AllocsPerRun(1, func() { Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), r, q))), "agree") })
	}
	if still, moving := allocations(false), allocations(true); moving > 2*still {
		t.Errorf("it takes %v allocations with moves, and %v without", moving, still)
	}
}
