package visit_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

const (
	room = "room"
	pace = 32 // so a snapshot is taken every 64 events, and an index's segment has 128 records
)

// stage is a generated room whose records land a few at a time. It counts what its readers cost.
type stage struct {
	*memory.Source
	marks    memory.Source
	replicas []string
	logs     [][]history.Record // all that will land
	landed   []int
	epoch    uint64 // of every log
	// The records from moved on lie by so much from where they will.
	moved history.Place
	by    history.Pos

	records, marksRead, marksWritten atomic.Int64
}

func newStage(config sim.Config) *stage {
	logs, truth, err := sim.Generate(config)
	Check(err)
	s := &stage{replicas: truth.Replicas, logs: logs}
	s.restart()
	return s
}

// restart takes back all the records, and keeps the marks.
func (s *stage) restart() {
	s.Source, s.landed = &memory.Source{Interval: pace, SpanSize: pace}, make([]int, len(s.logs))
}

// landThrough adds each log's records that are no later than a position of the first log.
func (s *stage) landThrough(pos int) {
	for i, log := range s.logs {
		end := len(log)
		if pos < len(s.logs[0]) {
			if end = slices.IndexFunc(log, func(r history.Record) bool { return r.Time > s.logs[0][pos].Time }); end < 0 {
				end = len(log)
			}
		}
		if end > s.landed[i] {
			Check(s.Append(room, s.replicas[i], log[s.landed[i]:end]...))
			s.SetTail(room, s.replicas[i], source.Live)
			s.landed[i] = end
		}
	}
}

// nameSources gives each restore a provenance, if another log has had its cut and state.
func (s *stage) nameSources() {
	type held struct {
		events uint64
		state  history.StateHash
	}
	origins, places := new(history.Origins), map[held][]history.Place{}
	for i, log := range s.logs {
		progress := history.Progress{Cut: history.NewCut(origins)}
		for j := range log {
			if Must(progress.Advance(&log[j])); log[j].Kind == history.Event {
				h := held{progress.Cut.Size(), progress.State}
				places[h] = append(places[h], history.Place{Replica: s.replicas[i], Pos: progress.Pos})
			}
		}
	}
	for i, log := range s.logs {
		for _, r := range log {
			if r.Kind != history.Restore {
				continue
			}
			for _, at := range places[held{Must(history.ReadCut(origins, r.Extra.Cut)).Size(), r.Extra.State}] {
				if at.Replica != s.replicas[i] {
					r.Extra.Taken = history.Counted{Replica: at.Replica, Run: 1, Number: uint64(at.Pos)}
				}
			}
		}
	}
}

// withhold takes some records from before a log's last restore, as if their server had been killed, and leaves a gap of some length.
// They come, and move the rest, once the function is called.
func (s *stage) withhold(log, records int, gap history.Pos) (come func()) {
	whole := s.logs[log]
	restore := len(whole) - 1
	for whole[restore].Kind != history.Restore {
		restore--
	}
	s.logs[log] = slices.Delete(slices.Clone(whole), restore-records, restore)
	for i := restore - records; i < len(s.logs[log]); i++ {
		s.logs[log][i].Pos += gap - history.Pos(records)
	}
	s.moved, s.by = history.Place{Replica: s.replicas[log], Pos: whole[restore].Pos}, gap-history.Pos(records)
	return func() {
		s.logs[log], s.by = whole, 0
		s.epoch++
		s.restart()
		s.landThrough(len(s.logs[0]))
	}
}

func (s *stage) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i := range head.Logs {
		head.Logs[i].Epoch, head.Logs[i].Resumes = s.epoch, head.Logs[i].Restores
	}
	return head, err
}

func (s *stage) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func (s *stage) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := s.Source.Read(ctx, room, ranges)
	for i := range spans {
		s.records.Add(int64(len(spans[i].Records)))
		s.placeSnapshots(&spans[i])
	}
	return spans, err
}

// placeSnapshots gives each restore with a provenance its `from`, as a cluster does.
func (s *stage) placeSnapshots(span *history.Span) {
	for i, r := range span.Records {
		if r.Kind != history.Restore || r.Extra.Taken.Run == 0 {
			continue
		}
		extra := *r.Extra
		extra.From = history.Place{Replica: extra.Taken.Replica, Pos: history.Pos(extra.Taken.Number)}
		if extra.From.Replica == s.moved.Replica && extra.From.Pos >= s.moved.Pos {
			extra.From.Pos += s.by
		}
		span.Records = slices.Clone(span.Records)
		span.Records[i].Extra = &extra
	}
}

func (s *stage) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	mark, err := s.marks.Mark(ctx, room, key, atLeast)
	s.marksRead.Add(int64(len(mark.Value)))
	return mark, err
}

func (s *stage) PutMarks(ctx context.Context, room string, marks []source.Mark) error {
	for _, mark := range marks {
		s.marksWritten.Add(int64(len(mark.Key) + len(mark.Value)))
	}
	return s.marks.PutMarks(ctx, room, marks)
}

// cost is records that were fetched, and bytes of marks.
type cost struct{ Records, MarksRead, MarksWritten int64 }

// exceeds reports whether any count is over 1.2 times the other's, but for records that reads which run at once both bring.
func (c cost) exceeds(other cost) bool {
	return c.Records*5 > (other.Records+2048)*6 || c.MarksRead*5 > other.MarksRead*6 || c.MarksWritten*5 > other.MarksWritten*6
}

func (s *stage) costOf(work func()) cost {
	s.records.Store(0)
	s.marksRead.Store(0)
	s.marksWritten.Store(0)
	work()
	return cost{s.records.Load(), s.marksRead.Load(), s.marksWritten.Load()}
}

func (s *stage) sweeper() *visit.Sweeper {
	sweeper := visit.NewSweeper(s, s, kv.Reducer{})
	sweeper.Pace = pace
	return sweeper
}

// sweep visits the room until it isn't behind, and spells the last listing.
func sweep(t *testing.T, sweeper *visit.Sweeper) string {
	for {
		if swept := Must(sweeper.Visit(t.Context(), room, visit.Brief{InDoubt: true})); !swept.Behind {
			return fmt.Sprint(spell(swept.Splits...), swept.Unexplained, swept.Lagging)
		}
	}
}

func (s *stage) ask(t *testing.T, q verdict.Query) *report.Report {
	q.Room, q.Pace, q.Reducer = room, pace, kv.Reducer{}
	return Must(verdict.Bisect(t.Context(), s, q))
}

func answer(r *report.Report) string {
	return fmt.Sprint(r.Outcome, r.Reason, string(Must(json.Marshal(r.Missing))), spell(r.Culprit, r.Lasting, r.Lead), r.Behind)
}

func spell(splits ...*report.Culprit) (spelled []string) {
	for _, c := range splits {
		if c != nil {
			spelled = append(spelled, fmt.Sprint(c.Kind, c.ID, c.Replica, c.Keys, c.Positions, c.Between, c.Healed, c.Witnessed))
		}
	}
	return spelled
}
