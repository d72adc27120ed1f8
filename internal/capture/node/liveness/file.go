package liveness

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	rollName = "roll"
	// restPerEntry gathers the changes of a large roll into few writes.
	restPerEntry = 20 * time.Microsecond
	// recheckInterval is how often a failed write is tried again, and the file's word is doubted.
	recheckInterval = time.Second
)

// ledger is how far the roll's file has followed it. It is guarded by Roll.mu.
type ledger struct {
	unstored chan struct{} // has a value while there is a change that no write has begun on
	next     chan struct{} // closed when the next write to begin is over
	changes  uint64        // so far
}

func newLedger() ledger { return ledger{unstored: make(chan struct{}, 1), next: make(chan struct{})} }

func (l *ledger) noteChange() {
	l.changes++
	select {
	case l.unstored <- struct{}{}:
	default:
	}
}

// awaitStored lets go of the lock until the roll is stored as it stands, or the disk has failed to.
func (r *Roll) awaitStored(ctx context.Context) {
	next := r.next
	r.noteChange()
	r.mu.Unlock()
	defer r.mu.Lock()
	select {
	case <-next:
	case <-ctx.Done():
	}
}

// dropHearsay strikes off those that neither a call nor a peer has confirmed.
func (r *Roll) dropHearsay() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.sessions {
		if s.hearsay {
			r.strikeOff(s)
		}
	}
}

// File keeps the roll for when all nodes stop at once. It is replaced whole.
//
//	| the entries, as a message of package protocol | xxh3 of the above: 8 |
type File struct {
	FileOptions
	roll        *Roll
	incarnation uint64 // the node's, when it was read
	stale       bool   // its last write had failed, so it may have missed excuses that the peers no longer remember
	// found is the roll that was on the disk, until JudgeFound.
	found atomic.Pointer[[]protocol.Enrolled]
}

// Disk tells whether the disk that the file is on is an old one.
type Disk interface {
	Behind() bool
	Incarnation() uint64
}

// FileOptions are all required.
type FileOptions struct {
	FS    disk.FS
	Dir   string
	Disk  Disk
	Index meta.Store // where the roll is, in data from before there was a file
	// HeardAllPeers reports whether the node has peers, and has taken the roll of each.
	HeardAllPeers func() bool
	Logger        *slog.Logger
}

// Load takes in the stored roll. Without it there are still the peers.
func (r *Roll) Load(options FileOptions) *File {
	_, absent := options.FS.Stat(options.FS.PathJoin(options.Dir, rollName+".new"))
	f := &File{FileOptions: options, roll: r, incarnation: options.Disk.Incarnation(), stale: absent == nil}
	roll, err := f.read()
	if errors.Is(err, os.ErrNotExist) {
		var stored struct{ Absent []protocol.FirstEnrolled }
		stored, err = meta.Load[struct{ Absent []protocol.FirstEnrolled }](f.Index, meta.Absent)
		roll = withTurns(stored.Absent)
	}
	if err != nil {
		f.Logger.Warn("can't read the roll of recorders", "error", err)
		r.noteChange()
	}
	age := f.age()
	for i := range roll {
		if roll[i].Turn.Excused() {
			roll[i].For += age
		} else {
			roll[i].For = 0 // it may have called until the node stopped
		}
	}
	if !f.outdated() {
		r.enrol(roll, true)
	}
	f.found.Store(&roll)
	return f
}

// JudgeFound is for a node that is behind and has heard all its peers. If they are all behind or new too, no roll is better than its own.
func (f *File) JudgeFound(hasFilledWitness bool) {
	if found := f.found.Load(); found != nil && !hasFilledWitness {
		f.roll.enrol(*found, false)
	}
	f.found.Store(nil)
	f.roll.mu.Lock()
	defer f.roll.mu.Unlock()
	f.roll.noteChange()
}

// outdated reports whether the disk has proved to be an old one. Its roll has recorders that the peers have long struck off.
func (f *File) outdated() bool {
	return f.Disk.Behind() || f.Disk.Incarnation() != f.incarnation
}

// age is the time since the file was written, or zero if that isn't known.
func (f *File) age() time.Duration {
	info, err := f.FS.Stat(f.FS.PathJoin(f.Dir, rollName))
	if err != nil {
		return 0
	}
	return max(time.Since(info.ModTime()), 0)
}

func (f *File) read() (roll []protocol.Enrolled, err error) {
	file, err := f.FS.Open(f.FS.PathJoin(f.Dir, rollName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return decodeRoll(content)
}

func encodeRoll(roll []protocol.Enrolled) []byte {
	body := protocol.Encode(roll)
	return binary.BigEndian.AppendUint64(body, xxh3.Hash(body))
}

func decodeRoll(content []byte) (roll []protocol.Enrolled, err error) {
	body := content[:max(len(content)-8, 0)]
	if !bytes.Equal(content[len(body):], binary.BigEndian.AppendUint64(nil, xxh3.Hash(body))) {
		return nil, errors.New("its checksum is wrong")
	}
	err = protocol.Decode(body, &roll)
	return roll, err
}

func (f *File) write(roll []protocol.Enrolled) error {
	path := f.FS.PathJoin(f.Dir, rollName)
	file, err := f.FS.Create(path+".new", "")
	if err != nil {
		return err
	}
	_, err = file.Write(encodeRoll(roll))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.FS.Rename(path+".new", path)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(f.FS, f.Dir)
}

// Keep stores the roll whenever it has changed.
func (f *File) Keep(ctx context.Context) {
	r, failing := f.roll, false
	recheck := time.NewTicker(recheckInterval)
	defer recheck.Stop()
	for ctx.Err() == nil {
		select {
		case <-r.unstored:
		case <-recheck.C:
			if f.outdated() || (f.stale && f.HeardAllPeers()) {
				r.dropHearsay()
			}
			if !failing {
				continue
			}
		case <-ctx.Done():
			if len(r.unstored) == 0 {
				return
			}
		}
		r.mu.Lock()
		done := r.next
		r.next = make(chan struct{})
		r.mu.Unlock()
		found, roll := f.found.Load(), r.list(nil)
		if found != nil && f.Disk.Behind() { // it may yet be needed
			listed := map[protocol.Session]bool{}
			for _, e := range roll {
				listed[e.Session] = true
			}
			roll = append(roll, slices.DeleteFunc(slices.Clone(*found), func(e protocol.Enrolled) bool { return listed[e.Session] })...)
		}
		err := f.write(roll)
		if close(done); err != nil && !failing {
			f.Logger.Warn("can't store the roll of recorders", "error", err)
		}
		failing = err != nil
		_ = wait.For(ctx, time.Duration(len(roll))*restPerEntry)
	}
}

// withTurns takes each for one that has hung up, until it calls. Its node couldn't tell, and waited for none as cut off.
func withTurns(first []protocol.FirstEnrolled) (roll []protocol.Enrolled) {
	for _, f := range first {
		e := protocol.Enrolled{Session: f.Session, For: f.Idle, HungUp: true, About: protocol.About{Seat: protocol.Seat{Spool: f.Spool}}}
		if f.Excused {
			e.Turn = e.Turn.Excuse()
		}
		roll = append(roll, e)
	}
	return roll
}
