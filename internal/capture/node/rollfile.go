package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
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
)

// ledger is how far the roll's file has followed it. It is guarded by vouches.mu.
type ledger struct {
	unstored chan struct{} // has a value while there is a change that no write has begun on
	next     chan struct{} // closed when the next write to begin is over
}

func newLedger() ledger { return ledger{make(chan struct{}, 1), make(chan struct{})} }

func (l *ledger) noteChange() {
	select {
	case l.unstored <- struct{}{}:
	default:
	}
}

// awaitStored lets go of the lock until the roll is stored as it stands, or the disk has failed to.
func (v *vouches) awaitStored(ctx context.Context) {
	next := v.next
	v.noteChange()
	v.mu.Unlock()
	defer v.mu.Lock()
	select {
	case <-next:
	case <-ctx.Done():
	}
}

// dropHearsay strikes off those that neither a call nor a peer has confirmed.
func (v *vouches) dropHearsay() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.sessions {
		if s.hearsay {
			s.attendance = attendance{}
			v.noteChange()
		}
	}
}

// rollFile keeps the roll for when all nodes stop at once. It is replaced whole.
//
//	| the entries, as a message of package protocol | xxh3 of the above: 8 |
type rollFile struct {
	*Node
	fs          disk.FS
	dir         string
	incarnation uint64 // the node's, when it was read
	stale       bool   // its last write had failed, so it may have missed excuses that the peers no longer remember
}

// loadRoll takes in the stored roll. Without it there are still the peers.
func (n *Node) loadRoll(fs disk.FS, dir string) *rollFile {
	_, absent := fs.Stat(fs.PathJoin(dir, rollName+".new"))
	f := &rollFile{n, fs, dir, n.wear.incarnations()[n.name], absent == nil}
	roll, err := f.read()
	if errors.Is(err, os.ErrNotExist) {
		var stored struct{ Absent []protocol.FirstEnrolled }
		stored, err = meta.Load[struct{ Absent []protocol.FirstEnrolled }](n.store, meta.Absent)
		roll = withTurns(stored.Absent)
	}
	if err != nil {
		n.log.Warn("can't read the roll of recorders", "error", err)
		n.vouches.noteChange()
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
		n.vouches.enrol(roll, true)
	}
	n.foundRoll.Store(&roll)
	return f
}

// judgeFoundRoll is for a node that is behind and has heard all its peers. If they are all behind or new too, no roll is better than its own.
func (n *Node) judgeFoundRoll() {
	if found := n.foundRoll.Load(); found != nil && !n.wear.hasFilledWitness.Load() {
		n.vouches.enrol(*found, false)
	}
	n.foundRoll.Store(nil)
	n.vouches.mu.Lock()
	defer n.vouches.mu.Unlock()
	n.vouches.noteChange()
}

// outdated reports whether the disk has proved to be an old one. Its roll has recorders that the peers have long struck off.
func (f *rollFile) outdated() bool {
	return f.wear.behind.Load() || f.wear.incarnations()[f.name] != f.incarnation
}

// age is the time since the file was written, or zero if that isn't known.
func (f *rollFile) age() time.Duration {
	info, err := f.fs.Stat(f.fs.PathJoin(f.dir, rollName))
	if err != nil {
		return 0
	}
	return max(time.Since(info.ModTime()), 0)
}

func (f *rollFile) read() (roll []protocol.Enrolled, err error) {
	file, err := f.fs.Open(f.fs.PathJoin(f.dir, rollName))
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

func (f *rollFile) write(roll []protocol.Enrolled) error {
	path := f.fs.PathJoin(f.dir, rollName)
	file, err := f.fs.Create(path+".new", "")
	if err != nil {
		return err
	}
	_, err = file.Write(encodeRoll(roll))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = f.fs.Rename(path+".new", path)
	}
	if err != nil {
		return err
	}
	return disk.SyncDir(f.fs, f.dir)
}

// keep stores the roll whenever it has changed.
func (f *rollFile) keep(ctx context.Context) {
	v, failing := f.vouches, false
	survey := time.NewTicker(surveyInterval)
	defer survey.Stop()
	for ctx.Err() == nil {
		select {
		case <-v.unstored:
		case <-survey.C:
			if m := f.view.Map(); f.outdated() || (f.stale && len(m.Nodes) > 1 && f.standing.heardAll(m)) {
				v.dropHearsay()
			}
			if !failing {
				continue
			}
		case <-ctx.Done():
			if len(v.unstored) == 0 {
				return
			}
		}
		v.mu.Lock()
		done := v.next
		v.next = make(chan struct{})
		v.mu.Unlock()
		found, roll := f.foundRoll.Load(), v.list(nil)
		if found != nil && f.wear.behind.Load() { // it may yet be needed
			listed := map[protocol.Session]bool{}
			for _, e := range roll {
				listed[e.Session] = true
			}
			roll = append(roll, slices.DeleteFunc(slices.Clone(*found), func(e protocol.Enrolled) bool { return listed[e.Session] })...)
		}
		err := f.write(roll)
		if close(done); err != nil && !failing {
			f.log.Warn("can't store the roll of recorders", "error", err)
		}
		failing = err != nil
		_ = wait.For(ctx, time.Duration(len(roll))*restPerEntry)
	}
}

// withTurns takes each for one that has hung up, until it calls. Its node couldn't tell, and waited for none as cut off.
func withTurns(first []protocol.FirstEnrolled) (roll []protocol.Enrolled) {
	for _, f := range first {
		e := protocol.Enrolled{Session: f.Session, For: f.Idle, HungUp: true, Seat: protocol.Seat{Spool: f.Spool}}
		if f.Excused {
			e.Turn = e.Turn.Excuse()
		}
		roll = append(roll, e)
	}
	return roll
}
