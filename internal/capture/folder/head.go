package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// vouchPatience is how long FreshHead waits for a writer that holds the lock, but may be paused.
const vouchPatience = 5 * time.Second

// Folder reads a folder, as a source.Source and a block.Source. It keeps the
// catalog in memory, about 50 bytes for each log in each commit.
type Folder struct {
	dir       string
	bytesRead atomic.Int64

	mu         sync.Mutex
	catalog    catalog
	catalogEnd int64           // how far it has been read
	damaged    bool            // the catalog or the status is, so no log's end can be proved
	changes    int             // counts commits and damaged spans
	looked     map[string]view // by room: the last few, kept since resolving a room takes as long as it has logs and gaps
}

// Open opens a folder for reading.
func Open(dir string) (*Folder, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	if info, err := os.Stat(filepath.Join(dir, blocksFile)); err == nil && info.IsDir() {
		return nil, fmt.Errorf("%s: %w; a capture node's data is read through its cluster", dir, ErrNotCapture)
	}
	if unused(dir) {
		return nil, fmt.Errorf("%s: %w", dir, ErrNotCapture)
	}
	f := &Folder{dir: dir, catalog: catalog{rooms: map[string]map[string]log{}}, looked: map[string]view{}}
	_, err := f.refresh()
	return f, err
}

// Close does nothing, since no file stays open.
func (f *Folder) Close() error { return nil }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// refresh reads the commits made since the last call, which include all that the returned status speaks of.
func (f *Folder) refresh() (status, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	st, err := readStatus(f.dir)
	if errors.Is(err, frame.ErrDamaged) {
		f.damaged = true
	} else if err != nil {
		return st, err
	}
	err = scanFile(f.path(catalogFile), f.catalogEnd, func(commit frame.Frame) error {
		f.damaged = f.damaged || commit.Offset != f.catalogEnd
		f.catalogEnd, f.changes = commit.End(), f.changes+1
		return f.catalog.apply(commit.Payload)
	})
	f.damaged = f.damaged || f.catalogEnd < st.Catalog
	return st, err
}

// Rooms implements source.Source.
func (f *Folder) Rooms(context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		_, err := f.refresh()
		f.mu.Lock()
		rooms := slices.Sorted(maps.Keys(f.catalog.rooms))
		if err == nil && f.damaged {
			err = fmt.Errorf("%w, and may have lost rooms", ErrDamaged)
		}
		f.mu.Unlock()
		for _, room := range rooms {
			if !yield(room, nil) {
				return
			}
		}
		if err != nil {
			yield("", err)
		}
	}
}

// Head implements source.Source. It checks every byte of the room that it has not checked before.
func (f *Folder) Head(ctx context.Context, room string) (source.Head, error) {
	return f.head(ctx, room, func(st status) bool { return time.Since(time.Unix(0, st.Issued)).Abs() <= protocol.MaxLag })
}

// FreshHead implements source.Source.
func (f *Folder) FreshHead(ctx context.Context, room string, replicas []string) (source.Head, error) {
	if source.WantsChecks(ctx) && hasWriter(f.dir) {
		defer askForChecks(f.dir, room)()
	}
	began, err := f.refresh()
	if err != nil {
		return source.Head{}, err
	}
	// The token after the last echoed may have been issued before this call; the one after that was not.
	fresh := func(st status) bool { return st.Vouched >= began.Vouched+2 }
	for st, deadline := began, time.Now().Add(vouchPatience); !fresh(st) && f.open(room, replicas) && hasWriter(f.dir) && time.Now().Before(deadline); {
		if err := wait.For(ctx, 10*time.Millisecond); err != nil {
			return source.Head{}, err
		}
		if st, err = f.refresh(); err != nil {
			return source.Head{}, err
		}
	}
	return f.head(ctx, room, fresh)
}

// open reports whether any of the replicas, or of all if none is named, has not been closed.
func (f *Folder) open(room string, replicas []string) bool {
	return slices.ContainsFunc(f.resolve(room).logs, func(l *succession.Log) bool {
		return len(l.Open) > 0 && (len(replicas) == 0 || slices.Contains(replicas, l.Replica))
	})
}

func (f *Folder) head(ctx context.Context, room string, vouched func(status) bool) (head source.Head, err error) {
	alive := hasWriter(f.dir) // first: if it has gone by now, its last commits are read below
	st, err := f.refresh()
	if err != nil {
		return head, err
	}
	damaged, err := f.check(ctx, room, false)
	if err != nil {
		return head, err
	}
	v, err := f.look(source.Under(ctx, source.Head{}), room) // whatever head its caller has had
	switch {
	case err != nil:
		return head, err
	case damaged:
		return head, v.uncatalogued()
	case len(v.logs) == 0:
		return head, source.ErrNoRoom
	}
	live := map[protocol.Session]bool{st.Session: alive && vouched(st)}
	for _, l := range v.logs {
		log := l.Describe(true, live)
		log.Buffered = log.Tail == source.Live && isBuffered(f.dir)
		head.Logs = append(head.Logs, log)
	}
	succession.DescribeLists(&head, v.logs)
	head.Numbering = &v
	return head, nil
}

// check reads the blocks of a room's spans that it hasn't yet, or again all, and notes the damaged.
// It reports whether the catalog itself is.
func (f *Folder) check(ctx context.Context, room string, again bool) (damaged bool, _ error) {
	runs := f.unchecked(room, again)
	var blocks []location
	for _, r := range runs {
		for _, s := range r.spans {
			blocks = append(blocks, s.at)
		}
	}
	slices.SortFunc(blocks, func(a, b location) int { return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.size, b.size)) })
	unsound, err := f.findUnsound(ctx, slices.Compact(blocks))
	if err != nil {
		return false, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, read := range runs {
		r := f.catalog.rooms[room][read.replica].find(read.epoch)
		for _, s := range read.spans {
			if unsound[s.at] {
				r.Damaged = succession.Set(r.Damaged).Union(succession.Between(s.first, s.last))
				f.changes++
			}
		}
		r.checked = max(r.checked, read.end)
	}
	return f.damaged, nil
}

// uncheckedRun is the last spans of a run, which had so many in all.
type uncheckedRun struct {
	replica string
	epoch   uint64
	spans   []span
	end     int
}

func (f *Folder) unchecked(room string, again bool) (runs []uncheckedRun) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for replica, l := range f.catalog.rooms[room] {
		for i := range l {
			if again {
				l[i].checked = 0
			}
			runs = append(runs, uncheckedRun{replica, l[i].Claim.Epoch, l[i].spans[l[i].checked:], len(l[i].spans)})
		}
	}
	return runs
}

// findUnsound reads some blocks on all cores, and returns those that are damaged.
func (f *Folder) findUnsound(ctx context.Context, blocks []location) (map[location]bool, error) {
	const blocksOfAReader = 64
	file := openFrames(f.path(blocksFile))
	defer file.close()
	var mu sync.Mutex
	unsound := map[location]bool{}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for part := range slices.Chunk(blocks, blocksOfAReader) {
		readers.Go(func() error {
			for i := 0; i < len(part) && ctx.Err() == nil; i++ {
				if _, err := file.read(part[i]); errors.Is(err, frame.ErrDamaged) {
					mu.Lock()
					unsound[part[i]] = true
					mu.Unlock()
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := errors.Join(readers.Wait(), ctx.Err())
	return unsound, err
}

// uncatalogued names what a damaged catalog can't vouch for in a room: the
// records that it has lost track of, and whatever follows those that it knows.
func (v view) uncatalogued() error {
	logs := map[string]*succession.Log{}
	err := scanFile(v.folder.path(blocksFile), 0, func(found frame.Frame) error {
		if b, err := block.Open(found.Payload); err == nil && b.Room == v.room {
			for _, e := range b.Extents {
				logs[e.Replica] = new(succession.Log)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, l := range v.logs {
		logs[l.Replica] = l
	}
	if len(logs) == 0 {
		logs[""] = new(succession.Log)
	}
	refusal := new(source.MissingError)
	for _, replica := range slices.Sorted(maps.Keys(logs)) {
		l := logs[replica]
		for _, m := range l.Missing(true) {
			if m.From <= l.Tip.Pos {
				refusal.Missing = append(refusal.Missing, source.Missing{Range: m.Range, Reason: source.Chain})
			}
		}
		rest := source.Range{Replica: replica, From: l.Tip.Pos + 1}
		if len(l.Open) == 0 && l.End > l.Tip.Pos {
			rest.To = l.End
		}
		refusal.Missing = append(refusal.Missing, source.Missing{Range: rest, Reason: source.Chain})
	}
	return refusal
}
