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

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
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
	catalogEnd int64 // how far it has been read
	damaged    bool  // the catalog or the status is, so no log's end can be proved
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
	f := &Folder{dir: dir, catalog: catalog{rooms: map[string]map[string]*log{}}}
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
		f.catalogEnd = commit.End()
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
	f.mu.Lock()
	defer f.mu.Unlock()
	for replica, l := range f.catalog.rooms[room] {
		if !l.claim.Closed && (len(replicas) == 0 || slices.Contains(replicas, replica)) {
			return true
		}
	}
	return false
}

func (f *Folder) head(ctx context.Context, room string, vouched func(status) bool) (head source.Head, err error) {
	alive := hasWriter(f.dir) // first: if it has gone by now, its last commits are read below
	st, err := f.refresh()
	if err != nil {
		return head, err
	}
	alive = alive && vouched(st)
	f.mu.Lock()
	defer f.mu.Unlock()
	logs := f.catalog.rooms[room]
	if err := f.check(ctx, logs); err != nil {
		return head, err
	}
	if f.damaged {
		return head, f.uncatalogued(room)
	}
	if len(logs) == 0 {
		return head, source.ErrNoRoom
	}
	for _, replica := range slices.Sorted(maps.Keys(logs)) {
		l := logs[replica]
		described := l.describe(replica)
		if described.Tail == source.Silent && alive && l.claim.Session == st.Session {
			described.Tail = source.Live
		}
		head.Logs, head.Members = append(head.Logs, described), append(head.Members, l.claim.Members...)
	}
	slices.Sort(head.Members)
	head.Members = slices.Compact(head.Members)
	return head, nil
}

// check reads the blocks of the spans that it hasn't yet, and notes the damaged.
func (f *Folder) check(ctx context.Context, logs map[string]*log) error {
	verdicts := map[location]*error{}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, l := range logs {
		for _, s := range l.spans[l.checked:] {
			if verdicts[s.at] == nil && ctx.Err() == nil {
				verdict := new(error)
				verdicts[s.at] = verdict
				readers.Go(func() error {
					if _, *verdict = readFrame(f.path(blocksFile), s.at.offset, s.at.size); errors.Is(*verdict, frame.ErrDamaged) {
						return nil
					}
					return *verdict
				})
			}
		}
	}
	if err := errors.Join(readers.Wait(), ctx.Err()); err != nil {
		return err
	}
	for _, l := range logs {
		for ; l.checked < len(l.spans); l.checked++ {
			if s := l.spans[l.checked]; *verdicts[s.at] != nil {
				l.damaged = append(l.damaged, s)
			}
		}
	}
	return nil
}

// uncatalogued names what a damaged catalog can't vouch for in a room: the
// records that it has lost track of, and whatever follows those that it knows.
func (f *Folder) uncatalogued(room string) error {
	logs := maps.Clone(f.catalog.rooms[room])
	if logs == nil {
		logs = map[string]*log{}
	}
	err := scanFile(f.path(blocksFile), 0, func(found frame.Frame) error {
		if b, err := block.Open(found.Payload); err == nil && b.Room == room {
			for _, e := range b.Extents {
				logs[e.Replica] = cmp.Or(logs[e.Replica], new(log))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if len(logs) == 0 {
		logs[""] = new(log)
	}
	refusal := new(source.MissingError)
	for _, replica := range slices.Sorted(maps.Keys(logs)) {
		l := logs[replica]
		for _, m := range l.missing(source.Range{Replica: replica, From: 1, To: l.tip()}) {
			refusal.Missing = append(refusal.Missing, source.Missing{Range: m.Range, Reason: source.Chain})
		}
		rest := source.Range{Replica: replica, From: l.tip() + 1}
		if l.claim.Closed && l.end() > l.tip() {
			rest.To = l.end()
		}
		refusal.Missing = append(refusal.Missing, source.Missing{Range: rest, Reason: source.Chain})
	}
	return refusal
}

// snapshot returns a log as it is now, having looked for new commits if it doesn't reach pos.
func (f *Folder) snapshot(room, replica string, pos history.Pos) (l log, err error) {
	for try := 0; ; try++ {
		f.mu.Lock()
		if held := f.catalog.rooms[room][replica]; held != nil {
			l = *held // its slices are only appended to
		}
		f.mu.Unlock()
		if l.tip() >= pos || try > 0 {
			return l, err
		}
		_, err = f.refresh()
	}
}
