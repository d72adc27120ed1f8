package diskid

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/node/internal/meta"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Wear tells whether the node is behind: whether its disk lacks something that
// it has acknowledged. Such a node must hear from all its peers before it votes,
// where one that merely restarted can do without one of them.
//
// Two witnesses remember how worn the disk was. The peers are told twice a second,
// and survive the loss of the machine. A file beside the data is written before
// each acknowledgement, and so notices a copy that is only moments old. Where that
// file is put back as well, it is seen to be a copy (birth.go) or outdone by a stamp (stamp.go).
// Where the whole volume goes back, see offvolume.go.
//
//	| version: 1 | generation: 8 | commits: 8 | xxh3 of the above: 8 |
type Wear struct {
	name  string
	view  *cluster.View
	store *store.Store
	log   *slog.Logger
	now   func() time.Time // the wall clock

	// These are read without mu, each by the method of its name.
	behind, belied, proven, unpurged, hasFilledWitness atomic.Bool

	known atomic.Pointer[protocol.Incarnations] // replaced whole, under mu

	life uint64 // as in protocol.WitnessRequest

	setBack    bool // as in Folder: falling behind is then no sign of a copy
	doubting   sync.Mutex
	notedUnder uint64                // the map's Lost when the last lapse became known, under doubting
	unstored   error                 // why the store lacks the doubt, under doubting
	doubt      atomic.Pointer[doubt] // replaced whole, under doubting

	mu          sync.Mutex
	file        disk.File
	stamp       stamp
	memory      Memory // or nil
	atStart     protocol.Wear
	opened      time.Time
	restart     restart
	founding    protocol.Founding
	outlived    []string // as under meta.Outlived
	noWitnesses []string // the same, as it was found
	generation  uint64
	most        protocol.Wear            // that any witness has seen
	reborn      protocol.Wear            // see Reincarnate
	rebornAlone bool                     // with no peer to ask
	judged      bool                     // to have caught up
	caughtUp    bool                     // and the disk has a new generation
	peers       map[string]protocol.Wear // the most that each has shown
	answered    map[string]bool          // the peers that have said, in this life, how worn they knew the disk
	hearings    map[string]*hearing
	contacts    map[string]contact
}

func encodeWear(w protocol.Wear) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{1}, w.Generation), w.Commits)
	return binary.BigEndian.AppendUint64(b, xxh3.Hash(b))
}

// decodeWear takes anything else for no wear: a torn file is no witness.
func decodeWear(b []byte) protocol.Wear {
	if len(b) != 25 || b[0] != 1 || binary.BigEndian.Uint64(b[17:]) != xxh3.Hash(b[:17]) {
		return protocol.Wear{}
	}
	return protocol.Wear{Generation: binary.BigEndian.Uint64(b[1:]), Commits: binary.BigEndian.Uint64(b[9:])}
}

// OpenWear compares the folder's store with the witnesses on the node's own machine.
func (f *Folder) OpenWear(s *store.Store, memory Memory, now func() time.Time) (*Wear, error) {
	fs, dir := f.fs, f.dir
	w := &Wear{name: f.name, view: f.view, store: s, log: f.log, now: now, opened: time.Now(), setBack: f.setBack, peers: map[string]protocol.Wear{}, answered: map[string]bool{}, hearings: map[string]*hearing{}, contacts: map[string]contact{}}
	w.life = rand.Uint64() | 1
	w.known.Store(&protocol.Incarnations{})
	for _, peer := range f.view.Map().Nodes {
		if _, _, err := w.remember(peer.Name, protocol.Wear{}); err != nil {
			return nil, err
		}
	}
	stored, err := meta.Load[doubt](s, meta.Doubt)
	if err != nil {
		return nil, err
	}
	w.doubt.Store(&stored)
	if w.generation, err = meta.Load[uint64](s, meta.Generation); err != nil {
		return nil, err
	}
	if w.outlived, err = meta.Load[[]string](s, meta.Outlived); err != nil {
		return nil, err
	}
	w.noWitnesses = w.outlived
	w.atStart = protocol.Wear{Generation: w.generation, Commits: s.Commits()}
	w.know(w.name, w.atStart)
	if err := errors.Join(w.beginRestart(f.view.Map()), w.loadFounding()); err != nil {
		return nil, err
	}
	// An operator deletes the file to say that the volume was rolled back. A new one may get the old one's inode.
	_, err = fs.Stat(wearPath(dir))
	deleted := errors.Is(err, os.ErrNotExist) && w.generation > 0
	_, overwritten, err := findBirth(fs, dir) // first, since opening the file may set its mode back
	if err != nil {
		return nil, err
	}
	narrowOwner(fs, dir)
	if w.file, err = fs.OpenReadWrite(wearPath(dir), ""); err != nil {
		return nil, err
	}
	content := encodeWear(protocol.Wear{})
	size, err := (&disk.Salvage{File: w.file}).ReadAt(content, 0)
	if err == nil || errors.Is(err, io.EOF) {
		var most protocol.Wear
		if w.stamp, most = openStamp(fs, dir); most.Less(decodeWear(content[:size])) {
			most = decodeWear(content[:size])
		}
		if recalled := w.recall(memory); most.Less(recalled) {
			most = recalled
		}
		if w.stamp.twice { // the index may have outlived the copy, and with it the count of erasures
			w.unpurged.Store(true)
		}
		err = w.learn(w.name, most)
	}
	if err == nil {
		err = w.checkBirth(fs, dir, overwritten)
	}
	if err == nil && s.Err() == nil {
		f.nameIndex(s)
		err = disk.SyncDir(fs, fs.PathDir(filepath.Clean(dir)))
	}
	if err == nil && (deleted || s.LostCommits()) {
		err = w.fallBehind()
	}
	if err == nil && !overwritten {
		_, _ = w.file.WriteAt(content[:size], 0) // so that its last change is a write again
	}
	if err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

// learn takes a witness's word on the wear that the node once showed. Only its first word in
// this life is about the disk as it was found, and that counts however late it comes.
func (w *Wear) learn(witness string, shown protocol.Wear) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.saw(shown) // last, so that nothing is acknowledged in that incarnation by a disk that is behind it
	first := !w.answered[witness]
	if w.answered[witness] = true; !w.atStart.Less(shown) {
		return nil
	}
	if !w.judged {
		return w.fallBehind()
	} else if first && (shown != w.reborn || w.rebornAlone) { // a rebirth spreads, and hides whatever a peer knew before
		return w.belie()
	}
	return nil
}

// belie ends a life in which the node was wrongly taken to have caught up. The next begins behind. It needs w.mu.
func (w *Wear) belie() error {
	w.belied.Store(true)
	err := w.fallBehind()
	w.store.Fail(fmt.Errorf("%w: a peer has seen it with more on it", store.ErrStale))
	return errors.Join(err, w.store.Err())
}

// saw needs w.mu.
func (w *Wear) saw(shown protocol.Wear) {
	if w.most.Less(shown) {
		w.most = shown
	}
	w.know(w.name, shown)
}

func (w *Wear) fallBehind() error {
	if w.behind.Swap(true) {
		return nil
	}
	w.log.Warn("the disk is old, empty or damaged: catching up from all peers before answering")
	// With no generation the node is found behind again, should it restart meanwhile.
	w.generation = 0
	w.unpurged.Store(true) // its blocks may be older than its count of erasures
	if err := errors.Join(w.store.BreakFeed(), w.beginDoubt(),
		meta.Save(w.store, meta.Purged, 0), meta.Save(w.store, meta.Generation, 0), meta.Save(w.store, meta.Settled, 0)); w.store.Err() == nil {
		return err
	}
	return nil // the disk stays as it is, and so is found behind again too
}

// Behind reports whether the disk may lack something that the node has acknowledged.
func (w *Wear) Behind() bool { return w.behind.Load() }

// Belied reports whether a witness has shown the node to be behind after it had caught up. Its store has then failed.
func (w *Wear) Belied() bool { return w.belied.Load() }

// HadCaughtUp reports whether the disk, as it was found, is that of a node that had caught up.
func (w *Wear) HadCaughtUp() bool { return w.atStart.Generation > 0 }

// HasFilledWitness reports whether a peer has answered which isn't protocol.WitnessReply.Unfilled.
func (w *Wear) HasFilledWitness() bool { return w.hasFilledWitness.Load() }

// Unpurged reports whether the node has fallen behind, or had old files put back, since BeginPurge.
func (w *Wear) Unpurged() bool { return w.unpurged.Load() }

// BeginPurge notes that the disk is about to be searched for erased rooms.
func (w *Wear) BeginPurge() { w.unpurged.Store(false) }

// Unused reports whether no witness so far knows of an earlier life of the node.
func (w *Wear) Unused() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.atStart == protocol.Wear{} && w.reborn == protocol.Wear{} && !w.behind.Load()
}

// ForRecorders returns the wear with which this life began, and that of now. A node that is behind
// has neither, until it has begun again in a new incarnation, which is more than any wear before it.
func (w *Wear) ForRecorders() (began, now protocol.Wear) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.behind.Load() {
		return began, now
	}
	if began = w.atStart; began.Less(w.reborn) {
		began = w.reborn
	}
	return began, protocol.Wear{Generation: w.generation, Commits: w.store.Commits()}
}

// Note updates the file. It needs no fsync: a file that lags only notices less.
func (w *Wear) Note() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteLocked()
}

func (w *Wear) noteLocked() {
	if now := (protocol.Wear{Generation: w.generation, Commits: w.store.Commits()}); w.most.Less(now) {
		w.most = now
		_, err := w.file.WriteAt(encodeWear(now), 0)
		if err = errors.Join(err, w.stamp.note(now), w.memorize(now)); err != nil {
			w.log.Debug("can't note the disk's wear", "error", err)
		}
	}
}

// Renew starts a generation, once the node has caught up.
func (w *Wear) Renew() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.behind.Load() && (w.judged || w.reborn == protocol.Wear{}) {
		return w.belie() // a witness has spoken since the node was judged to have caught up
	}
	w.judged = true
	next := max(w.generation, w.most.Generation) + 1
	if err := errors.Join(w.keepUnconfirmed(w.store.NoteMeta), w.settleFounding()); err != nil {
		return err
	}
	if err := meta.Save(w.store, meta.Generation, next); err != nil {
		return err
	}
	w.generation, w.caughtUp = next, true
	w.behind.Store(false)
	w.noteLocked()
	return errors.Join(w.changeDoubt(func(d *doubt) { d.Lossy = false }), w.file.Sync())
}

// Close closes the file beside the data.
func (w *Wear) Close() error { return w.file.Close() }

func wearPath(dir string) string { return filepath.Clean(dir) + ".wear" }
