package folder

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/pack"
)

// blockRecords ends blocks where a scan's reads do. A reader decodes a block whole, and
// one that held all of a bulk load's pack would be decoded, and kept, once for each read.
const blockRecords = 8192

// draft is a block that a pack adds to one room.
type draft struct {
	room    string
	runs    []pack.Run
	records int
	framed  []byte
	extents []block.Extent
}

type runID struct {
	room, replica string
	epoch         uint64
}

// tip returns where a run stands. The writer's own commits are all there are.
func (w *Writer) tip(id runID) protocol.Base {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.catalog.rooms[id.room][id.replica].find(id.epoch); r != nil {
		return r.tip()
	}
	return protocol.Base{}
}

// append stores what is new in a pack, in blocks of one room each.
func (w *Writer) append(packed []byte) (refused []protocol.Refusal, err error) {
	runs, err := w.decoder.Decode(packed)
	if err != nil {
		return nil, err
	}
	var drafts []*draft
	byRoom, tips := map[string]*draft{}, map[runID]protocol.Base{}
	for i, run := range runs {
		id := runID{run.Room, run.Replica, run.Epoch}
		tip, moved := tips[id]
		if !moved {
			tip = w.tip(id)
		}
		if tip.Pos >= run.First && tip.Pos < run.Last() {
			run = run.Slice(tip.Pos+1, run.Last())
		}
		switch {
		case run.Last() <= tip.Pos && w.holds(tip, &run):
		case run.First-history.Pos(run.Gap) != tip.Pos+1 || (tip.Pos > 0 && run.Prev != tip.Chain):
			refused = append(refused, protocol.Refusal{Span: i, Detail: "the records don't continue their run"})
		default:
			for from := run.First; from <= run.Last(); {
				part, d := run.Slice(from, min(run.Last(), (from+blockRecords-1)/blockRecords*blockRecords)), byRoom[run.Room]
				if d == nil || d.records+len(part.Contents) > blockRecords {
					d = &draft{room: run.Room}
					byRoom[run.Room], drafts = d, append(drafts, d)
				}
				d.runs, d.records, from = append(d.runs, part), d.records+len(part.Contents), part.Last()+1
			}
			tips[id] = protocol.Base{Pos: run.Last(), Chain: run.Chain}
		}
	}
	return refused, w.store(drafts)
}

// holds reports whether a run that was sent again is as it was saved.
func (w *Writer) holds(tip protocol.Base, run *pack.Run) (same bool) {
	if run.Last() == tip.Pos {
		return run.Chain == tip.Chain
	}
	last := succession.Need{Replica: run.Replica, Run: &succession.Run{Claim: protocol.Claim{Epoch: run.Epoch}}, Left: succession.Between(run.Last(), run.Last())}
	err := succession.EachSpan(w.failed, view{folder: w.Folder, room: run.Room}, last, func(saved *history.Span) error {
		same = saved.Chain == run.Chain
		return nil
	})
	return same && err == nil
}

func (w *Writer) store(drafts []*draft) error {
	var encoders errgroup.Group
	encoders.SetLimit(runtime.GOMAXPROCS(0))
	for _, d := range drafts {
		encoders.Go(d.encode)
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	var blocks, items []byte
	for _, d := range drafts {
		at := location{offset: w.catalog.blocksEnd + int64(len(blocks)), size: len(d.framed) - frame.HeadSize}
		frame.Seal(d.framed, at.offset, version)
		blocks = append(blocks, d.framed...)
		for i := range d.extents {
			items = appendSpan(items, d.room, &d.extents[i], at)
		}
	}
	return w.commit(blocks, items)
}

func (d *draft) encode() (err error) {
	spans := make([]history.Span, len(d.runs))
	for i := range d.runs {
		if spans[i], err = d.runs[i].Span(); err != nil {
			return err
		}
	}
	if d.framed, err = block.Append(frame.Begin(nil), d.room, spans); err != nil {
		return err
	}
	encoded, err := block.Open(d.framed[frame.HeadSize:])
	if err != nil {
		return err
	}
	d.extents = encoded.Extents
	return nil
}
