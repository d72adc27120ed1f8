package node

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Keys of what the node keeps in its store about itself and its peers.
const (
	generationKey = "generation"
	settledKey    = "settled"
	witnessKey    = "witness/"
	placeKey      = "place/"
)

// wear tells whether the node is behind: whether its disk lacks something that
// it has acknowledged. Such a node must hear from all its peers before it votes,
// where one that merely restarted can do without one of them.
//
// Two witnesses remember how worn the disk was. The peers are told twice a second,
// and survive the loss of the machine. A file beside the data is written before
// each acknowledgement, and so notices a copy that is only moments old:
//
//	| version: 1 | generation: 8 | commits: 8 | xxh3 of the above: 8 |
type wear struct {
	name   string
	store  *store.Store
	log    *slog.Logger
	behind atomic.Bool
	known  atomic.Pointer[protocol.Incarnations]

	mu         sync.Mutex
	file       disk.File
	atStart    protocol.Wear
	generation uint64
	most       protocol.Wear // that any witness has seen
	reborn     protocol.Wear // see reincarnate
	caughtUp   bool
	peers      map[string]*witnessed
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

func openWear(fs disk.FS, dir string, view *cluster.View, s *store.Store, log *slog.Logger) (*wear, error) {
	w := &wear{name: view.Config().Name, store: s, log: log, peers: map[string]*witnessed{}}
	w.known.Store(&protocol.Incarnations{})
	for _, peer := range view.Map().Nodes {
		if _, _, err := w.remember(peer.Name, protocol.Wear{}); err != nil {
			return nil, err
		}
	}
	var err error
	if w.generation, err = loadMeta[uint64](s, generationKey); err != nil {
		return nil, err
	}
	w.atStart = protocol.Wear{Generation: w.generation, Commits: s.Commits()}
	w.know(w.name, w.atStart)
	if w.file, err = fs.OpenReadWrite(filepath.Clean(dir)+".wear", ""); err != nil {
		return nil, err
	}
	content := encodeWear(protocol.Wear{})
	size, err := (&disk.Salvage{File: w.file}).ReadAt(content, 0)
	if err == nil || errors.Is(err, io.EOF) {
		err = w.learn(decodeWear(content[:size]))
	}
	if err == nil && s.Err() == nil {
		err = disk.SyncDir(fs, fs.PathDir(filepath.Clean(dir)))
	}
	if err == nil && s.LostCommits() {
		err = w.fallBehind()
	}
	if err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

// learn takes a witness's word on the wear that the node once showed.
func (w *wear) learn(shown protocol.Wear) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.saw(shown) // last, so that nothing is acknowledged in that incarnation by a disk that is behind it
	if w.caughtUp || !w.atStart.Less(shown) {
		return nil
	}
	return w.fallBehind()
}

// saw needs w.mu.
func (w *wear) saw(shown protocol.Wear) {
	if w.most.Less(shown) {
		w.most = shown
	}
	w.know(w.name, shown)
}

func (w *wear) fallBehind() error {
	if w.behind.Swap(true) {
		return nil
	}
	w.log.Warn("the disk is old, empty or damaged: catching up from all peers before answering")
	// With no generation the node is found behind again, should it restart meanwhile.
	w.generation = 0
	if err := errors.Join(saveMeta(w.store, generationKey, 0), saveMeta(w.store, settledKey, 0)); w.store.Err() == nil {
		return err
	}
	return nil // the disk stays as it is, and so is found behind again too
}

// unused reports whether no witness so far knows of an earlier life of the node.
func (w *wear) unused() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.atStart == protocol.Wear{} && !w.behind.Load()
}

// shown is what to tell a peer. Until the node has caught up or is reborn that is nothing
// new, so that the peer's answer can be compared with the disk as it was found.
func (w *wear) shown() protocol.Wear {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.caughtUp {
		return w.reborn
	}
	return protocol.Wear{Generation: w.generation, Commits: w.store.Commits()}
}

// note updates the file. It needs no fsync: a file that lags only notices less.
func (w *wear) note() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := (protocol.Wear{Generation: w.generation, Commits: w.store.Commits()}); w.most.Less(now) {
		w.most = now
		if _, err := w.file.WriteAt(encodeWear(now), 0); err != nil {
			w.log.Debug("can't note the disk's wear", "error", err)
		}
	}
}

// renew starts a generation, once the node has caught up.
func (w *wear) renew() error {
	w.mu.Lock()
	next := max(w.generation, w.most.Generation) + 1
	w.mu.Unlock()
	if err := saveMeta(w.store, generationKey, next); err != nil {
		return err
	}
	w.mu.Lock()
	w.generation, w.caughtUp = next, true
	w.behind.Store(false)
	w.mu.Unlock()
	w.note()
	return w.file.Sync()
}

func (w *wear) close() error { return w.file.Close() }

func loadMeta[T any](s *store.Store, key string) (value T, err error) {
	encoded, err := s.Meta(key)
	if err == nil && encoded != nil {
		err = protocol.Decode(encoded, &value)
	}
	return value, err
}

func saveMeta(s *store.Store, key string, value any) error {
	return s.SetMeta(key, protocol.Encode(value))
}
