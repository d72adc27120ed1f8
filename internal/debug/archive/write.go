package archive

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"sync"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// stripeBytes is the share of a file that one worker checks at a time, and how
// much is written between syncs, so that progress is the disk's and not the cache's.
const stripeBytes = 64 << 20

// Summary is what an export holds.
type Summary struct {
	Head           source.Head
	Records, Bytes int64
}

// Write exports a room to a private file at path, which appears only once it
// is whole and durable. Ranges that the source turns out to lack are missing
// in the file too, but one that is merely out of reach fails the export. So does
// a late run that moves a log's records meanwhile, with timeline.ErrRearranged.
func Write(ctx context.Context, path string, src source.Source, plan Plan) (Summary, error) {
	draft, err := disk.NewDraft(path)
	if err != nil {
		return Summary{}, err
	}
	defer draft.Discard()
	summary, err := WriteInto(ctx, draft.File, src, plan)
	if err != nil {
		return Summary{}, err
	}
	return summary, draft.Publish()
}

// WriteInto is Write, for an empty file that is open.
func WriteInto(ctx context.Context, file *os.File, src source.Source, plan Plan) (Summary, error) {
	m, err := plan.outline(ctx, src)
	if err != nil {
		return Summary{}, err
	}
	w := &writer{file: file, size: int64(len(magic))}
	records, err := w.writeAll(ctx, src, m, plan)
	if err != nil {
		return Summary{}, err
	}
	return Summary{Head: m.head(), Records: records, Bytes: w.size}, nil
}

// writer appends frames to a file. It is safe for concurrent use.
type writer struct {
	file *os.File

	mu      sync.Mutex
	size    int64
	stripes []int64
}

func (w *writer) writeAll(ctx context.Context, src source.Source, m *manifest, plan Plan) (records int64, err error) {
	if _, err := w.file.WriteString(magic); err != nil {
		return 0, err
	}
	if _, err := w.putManifest(planFrame, m); err != nil {
		return 0, err
	}
	c := newCopier(w, src, m, plan.Progress)
	if err := c.copyAll(ctx, plan.NewestFirst); err != nil {
		return 0, err
	}
	if err := plan.checkUnmoved(ctx, src); err != nil {
		return 0, err
	}
	for _, l := range c.logs {
		if err := l.finish(w); err != nil {
			return 0, err
		}
		records += int64(l.held().Size())
	}
	if m.Marks, err = writeMarks(w, plan.Marks); err != nil {
		return 0, err
	}
	m.Stripes, m.Attachment = w.stripes, plan.Attachment
	offset, err := w.putManifest(manifestFrame, m)
	if err != nil {
		return 0, err
	}
	_, err = w.put(trailerFrame, le.AppendUint64(nil, uint64(offset)))
	return records, err
}

func (w *writer) putManifest(kind frameKind, m *manifest) (int64, error) {
	body, err := json.Marshal(m)
	if err != nil {
		return 0, err
	}
	return w.put(kind, body)
}

// put appends a frame and returns its offset.
func (w *writer) put(kind frameKind, body []byte) (int64, error) {
	if uint64(len(body)) > math.MaxUint32 {
		return 0, errors.New("a frame would pass 4 GiB")
	}
	w.mu.Lock()
	offset := w.size
	w.size += frame.HeadSize + int64(len(body))
	startsStripe := offset/stripeBytes > int64(len(w.stripes))
	if startsStripe {
		w.stripes = append(w.stripes, offset)
	}
	w.mu.Unlock()

	if _, err := w.file.WriteAt(frame.AppendHead(nil, offset, kind, body), offset); err != nil {
		return 0, err
	}
	if _, err := w.file.WriteAt(body, offset+frame.HeadSize); err != nil {
		return 0, err
	}
	if startsStripe {
		return offset, w.file.Sync()
	}
	return offset, nil
}
