// Package packtest makes logs for tests of code that stores packs.
package packtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/short"
)

// Interval is the distance between a Log's checkpoints.
const Interval = 64

// Start is the time of a Log's position zero. Its clock sometimes steps back.
var Start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// Log is a made-up log that knows everything about itself.
type Log struct {
	Room, Replica string
	Records       []history.Record     // by position; the first is unused
	After         []history.Checkpoint // where the log stood after each position
}

// NewLog makes a log. Those of one seed hold the same events, with values that differ here and there.
func NewLog(room, replica string, seed uint64, length int) *Log {
	return newLog(room, replica, seed, length, func(*history.Record) {})
}

// NewKeyedLog is NewLog, but that most values before are what their keys were left with, so its short records rest on each other.
func NewKeyedLog(room, replica string, seed uint64, length int) *Log {
	left := map[string][]byte{}
	return newLog(room, replica, seed, length, func(r *history.Record) {
		c := &r.Changes[0]
		if c.Before == nil {
			c.Before = left[c.Key]
		}
		c.After = fmt.Appendf(nil, `{"last":%s,"text":"what the key %s has"}`, r.Payload, c.Key)
		left[c.Key] = c.After
	})
}

// NewEditedLog is NewKeyedLog with one key, whose value of some size is random but for its end.
func NewEditedLog(room, replica string, size, length int) *Log {
	noise := make([]byte, size/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	var left []byte
	return newLog(room, replica, 1, length, func(r *history.Record) {
		r.Changes[0] = history.Change{Key: "doc", Before: left, After: fmt.Appendf(nil, `"%x %d"`, noise, r.Pos)}
		left = r.Changes[0].After
	})
}

func newLog(room, replica string, seed uint64, length int, edit func(*history.Record)) *Log {
	l := &Log{Room: room, Replica: replica, Records: make([]history.Record, length+1)}
	l.After = append(l.After, history.Checkpoint{Chain: history.ChainStart(room, replica)})
	random, seqs := rand.New(rand.NewPCG(seed, 0)), map[string]uint64{}
	progress, _ := history.Resume(new(history.Origins), history.Checkpoint{})
	var chainer history.Chainer
	for pos := 1; pos <= length; pos++ {
		origin := fmt.Sprint("o", random.IntN(3))
		seqs[origin]++
		r := &l.Records[pos]
		*r = history.Record{
			Pos: history.Pos(pos), ID: history.ID{Origin: origin, Seq: seqs[origin]},
			Payload: fmt.Appendf(nil, `{"n":%d}`, random.Uint64()), Stamped: random.IntN(4) > 0,
			Changes: []history.Change{{Key: fmt.Sprint("k", random.IntN(9)), After: fmt.Appendf(nil, "%d", pos)}},
			Time:    Start.Add(time.Duration(pos-random.IntN(3)) * time.Second).UnixNano(),
		}
		if pos%7 == 0 {
			r.Changes[0].Before = fmt.Appendf(nil, "%q", replica)
		}
		if edit(r); pos%500 == 0 {
			*r = history.Record{Pos: r.Pos, Time: r.Time, Kind: history.Restore, Extra: &history.Extra{Cut: progress.Cut.Bytes(), State: progress.State}}
			seqs[origin]--
		}
		_, _ = progress.Advance(r)
		l.After = append(l.After, progress.Checkpoint(chainer.NextRecord(l.After[pos-1].Chain, r)))
	}
	return l
}

// End is the log's last position.
func (l *Log) End() history.Pos { return history.Pos(len(l.Records) - 1) }

// Span returns the positions from..to.
func (l *Log) Span(epoch uint64, from, to history.Pos) history.Span {
	span := history.Span{Replica: l.Replica, Epoch: epoch, Prev: l.After[from-1].Chain, Chain: l.After[to].Chain, Records: l.Records[from : to+1]}
	for pos := from; pos <= to; pos++ {
		if pos%Interval == 0 {
			span.Checkpoints = append(span.Checkpoints, l.After[pos])
		}
	}
	return span
}

// Run is Span, for a pack.
func (l *Log) Run(epoch uint64, from, to history.Pos) pack.Run {
	span := l.Span(epoch, from, to)
	return FromSpan(l.Room, &span)
}

// Check returns an error unless the span is a part of the log.
func (l *Log) Check(span *history.Span) error {
	if span.Last() > l.End() || span.Prev != l.After[span.First()-1].Chain || span.Chain != l.After[span.Last()].Chain {
		return fmt.Errorf("%s/%s %d-%d is not on the log's chain", l.Room, l.Replica, span.First(), span.Last())
	}
	for i := range span.Records {
		got, want := &span.Records[i], &l.Records[span.First()+history.Pos(i)]
		if got.Pos != want.Pos || got.Time != want.Time || !bytes.Equal(got.AppendContent(nil), want.AppendContent(nil)) {
			return fmt.Errorf("%s/%s has %+v, want %+v", l.Room, l.Replica, got, want)
		}
	}
	return nil
}

// Pack packs runs.
func Pack(runs ...pack.Run) []byte {
	var b pack.Builder
	for i := range runs {
		b.Add(&runs[i])
	}
	return b.Finish(nil)
}

// Sender shortens logs' runs, as a recorder does. The zero value is ready.
type Sender struct{ bases map[*Log]*pack.Basis }

// Shorten returns a log's next run, in short.
func (s *Sender) Shorten(l *Log, epoch uint64, from, to history.Pos) pack.Run {
	if s.bases[l] == nil {
		if s.bases == nil {
			s.bases = map[*Log]*pack.Basis{}
		}
		s.bases[l] = new(pack.Basis)
	}
	run := l.Run(epoch, from, to)
	run.Link(new(history.Chainer), run.Prev)
	return new(pack.Shortener).Shorten(&run, s.bases[l], Start, time.Hour)
}

// Shelver makes the blocks that a node would of a room's spans, if their recorders shortened them. The zero value is ready.
type Shelver struct {
	shorteners map[runOfALog]*short.Shortener
}

type runOfALog struct {
	replica string
	epoch   uint64
}

// Block takes each run's spans in order.
func (s *Shelver) Block(room string, spans []history.Span) ([]byte, error) {
	var batch short.Batch
	numbers := map[string]int{}
	for _, whole := range spans {
		if s.shorteners == nil {
			s.shorteners = map[runOfALog]*short.Shortener{}
		}
		run := runOfALog{whole.Replica, whole.Epoch}
		if s.shorteners[run] == nil {
			s.shorteners[run] = new(short.Shortener)
		}
		shortener, checkpoints := s.shorteners[run], whole.Checkpoints
		span := short.Span{Replica: whole.Replica, Epoch: whole.Epoch, Gap: whole.Gap, First: whole.First(), Prev: whole.Prev, Chain: whole.Chain, Checkpoints: checkpoints}
		for _, r := range whole.Records {
			body, _ := history.SplitContent(shortener.Append(nil, r.Pos, r.AppendContent(nil), new(short.Scratch)))
			if _, known := numbers[string(body)]; !known {
				numbers[string(body)], batch.Bodies = len(batch.Bodies), append(batch.Bodies, body)
			}
			span.Records = append(span.Records, short.Record{Body: numbers[string(body)], Time: r.Time})
			if len(checkpoints) > 0 && checkpoints[0].Pos == r.Pos {
				shortener.Forget()
				checkpoints = checkpoints[1:]
			}
		}
		batch.Spans = append(batch.Spans, span)
	}
	return block.AppendShort(nil, room, &batch)
}

// PackShort packs short runs.
func PackShort(runs ...pack.Run) []byte {
	var b pack.ShortBuilder
	for i := range runs {
		b.Add(&runs[i])
	}
	return b.Finish(nil, 1)
}

// Bundle puts packs in a bundle, as a recorder of v0.5 does, but with blank tags.
func Bundle(packs ...[]byte) []byte {
	b := []byte{0x40}
	for _, packed := range packs {
		tags := make([]byte, 4*pack.CountRuns(packed))
		sum := crc32.Update(binary.LittleEndian.Uint32(packed[len(packed)-4:]), crc32.MakeTable(crc32.Castagnoli), tags)
		b = field.Text(field.Text(field.Uints(field.Text(b, "lead"), 1, 1, uint64(sum)), tags), packed)
	}
	return b
}

// FromSpan is the inverse of pack.Run.Span.
func FromSpan(room string, s *history.Span) pack.Run {
	run := pack.Run{
		Room: room, Replica: s.Replica, Epoch: s.Epoch, First: s.First(), Gap: s.Gap,
		Prev: s.Prev, Chain: s.Chain, Checkpoints: s.Checkpoints,
	}
	for i := range s.Records {
		run.Contents = append(run.Contents, s.Records[i].AppendContent(nil))
		run.Times = append(run.Times, s.Records[i].Time)
	}
	return run
}
