package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

// A recorder takes a log's records one after another, so a week's room takes it half an hour.
// To time questions offline, the room can go straight to a file, with the chains, checkpoints and blocks that a node would have.

const (
	// exportedSpan is how many positions of each log a block holds, as in a node's busy room.
	exportedSpan = 2048
	// exportedEpoch is that of a run whose numbers aren't rounded.
	exportedEpoch = 1 << 60
)

// ExportRoom writes a big room as an exported file, with no cluster. It needs as much space again beside that, meanwhile.
func ExportRoom(ctx context.Context, out Output, big BigRoom, path string) (*Facts, error) {
	config, err := big.config(time.Now())
	if err != nil {
		return nil, err
	} else if big.Live > 0 {
		return nil, errors.New("a file can't go on live")
	}
	room, err := sim.NewRoom(config)
	if err != nil {
		return nil, err
	}
	scratch, err := os.CreateTemp(filepath.Dir(path), ".blocks-")
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	if err := os.Remove(scratch.Name()); err != nil { // it lasts while it is open
		return nil, err
	}
	pile, witnesses := newBlockPile(room, scratch), newWitnesses(config)
	product, progress := big.product(), big.narrator(out)
	err = room.Run(ctx, func(replica int, record *history.Record) error {
		record = product.record(record)
		witnesses[replica].see(record)
		progress(replica, record.Pos)
		pile.logs[replica].add(record)
		return nil
	})
	if err := errors.Join(err, pile.finish()); err != nil {
		return nil, err
	}
	if _, err := archive.Write(ctx, path, pile, archive.Plan{Room: big.Name, Head: pile.head}); err != nil {
		return nil, err
	}
	return gatherFacts(big, config, room, witnesses), nil
}

// blockPile is a room's blocks in a scratch file. It is as much of a source as an export needs.
type blockPile struct {
	source.Source
	room               string
	head               source.Head
	logs               []*logCutter
	chaining, encoding errgroup.Group
	file               *os.File

	mu      sync.Mutex
	waiting map[history.Pos][]history.Span // by the block's number, until every log has given its span
	placed  map[history.Pos][2]int64       // each block's offset and size
	size    int64
}

func newBlockPile(room *sim.Room, file *os.File) *blockPile {
	p := &blockPile{room: room.Name(), file: file, waiting: map[history.Pos][]history.Span{}, placed: map[history.Pos][2]int64{}}
	p.encoding.SetLimit(runtime.GOMAXPROCS(0))
	p.head = source.Head{Members: room.Replicas(), Logs: make([]source.Log, len(room.Replicas()))}
	for i, replica := range room.Replicas() {
		p.head.Logs[i] = source.Log{Replica: replica, Members: room.Replicas(), Tail: source.Closed, Chain: history.ChainStart(p.room, replica)}
		cutter := &logCutter{full: make(chan cutRecords, 32)}
		p.logs = append(p.logs, cutter)
		p.chaining.Go(func() error { return p.chain(&p.head.Logs[i], cutter.full) })
	}
	return p
}

// logCutter copies a log's records, and hands them on a span at a time.
type logCutter struct {
	cutRecords
	full chan cutRecords
}

// cutRecords is the records of a span, with their contents end to end.
type cutRecords struct {
	contents []byte
	records  []cutRecord
}

type cutRecord struct {
	pos  history.Pos
	time int64
	end  int // of its content
}

func (c *logCutter) add(r *history.Record) {
	c.contents = r.AppendContent(c.contents)
	if c.records = append(c.records, cutRecord{r.Pos, r.Time, len(c.contents)}); len(c.records) == exportedSpan {
		c.full <- c.cutRecords
		c.cutRecords = cutRecords{make([]byte, 0, len(c.contents)*5/4), make([]cutRecord, 0, exportedSpan)}
	}
}

// chain does a recorder's work on a log. It takes all that it is sent, also after an error.
func (p *blockPile) chain(log *source.Log, cuts <-chan cutRecords) (failure error) {
	var chainer history.Chainer
	progress := history.Progress{Cut: history.NewCut(new(history.Origins))}
	for cut := range cuts {
		span, start := history.Span{Replica: log.Replica, Epoch: exportedEpoch, Prev: log.Chain, Records: make([]history.Record, len(cut.records))}, 0
		for i, c := range cut.records {
			r, content := &span.Records[i], cut.contents[start:c.end]
			r.Pos, r.Time, start = c.pos, c.time, c.end
			err := r.ReadContent(content)
			if err == nil {
				_, err = progress.Advance(r)
			}
			if err != nil && failure == nil {
				failure = fmt.Errorf("replica %q, position %d: %w", log.Replica, r.Pos, err)
			}
			if log.Chain = chainer.Next(log.Chain, r.Pos, content); progress.CheckpointDue(r, history.DefaultInterval) {
				span.Checkpoints = append(span.Checkpoints, progress.Checkpoint(log.Chain))
			}
			if r.Kind == history.Restore {
				log.Restores = append(log.Restores, r.Pos)
			}
		}
		span.Chain, log.End = log.Chain, span.Last()
		p.take(span)
	}
	return failure
}

func (p *blockPile) take(span history.Span) {
	number := (span.First() - 1) / exportedSpan
	p.mu.Lock()
	spans := append(p.waiting[number], span)
	if p.waiting[number] = spans; len(spans) == len(p.head.Members) {
		delete(p.waiting, number)
	}
	p.mu.Unlock()
	if len(spans) == len(p.head.Members) {
		p.encoding.Go(func() error { return p.encode(number, spans) })
	}
}

func (p *blockPile) encode(number history.Pos, spans []history.Span) error {
	slices.SortFunc(spans, func(x, y history.Span) int {
		return slices.Index(p.head.Members, x.Replica) - slices.Index(p.head.Members, y.Replica)
	})
	encoded, err := block.Append(nil, p.room, spans)
	if err != nil {
		return err
	}
	p.mu.Lock()
	offset := p.size
	p.placed[number], p.size = [2]int64{offset, int64(len(encoded))}, offset+int64(len(encoded))
	p.mu.Unlock()
	_, err = p.file.WriteAt(encoded, offset)
	return err
}

// finish stores the logs' last records.
func (p *blockPile) finish() error {
	for _, l := range p.logs {
		if len(l.records) > 0 {
			l.full <- l.cutRecords
		}
		close(l.full)
	}
	err := p.chaining.Wait()
	for number, spans := range p.waiting {
		p.encoding.Go(func() error { return p.encode(number, spans) })
	}
	return errors.Join(err, p.encoding.Wait())
}

// Head implements source.Source.
func (p *blockPile) Head(context.Context, string) (source.Head, error) { return p.head, nil }

// Blocks implements block.Source. It returns one at a time.
func (p *blockPile) Blocks(_ context.Context, _ string, r source.Range) ([][]byte, error) {
	place := p.placed[(r.From-1)/exportedSpan]
	encoded := make([]byte, place[1])
	_, err := p.file.ReadAt(encoded, place[0])
	return [][]byte{encoded}, err
}
