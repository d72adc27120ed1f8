package store

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/frame"
)

// unfinishedName is that of a merged file until it has been synced and read back. It is no block file's.
const unfinishedName = "merging.blocks"

func (sh *shelf) unfinishedPath() string { return sh.fs.PathJoin(sh.dir, unfinishedName) }

// mergedFile writes a file in the format of shelf_labels.go. It creates it with the first block.
type mergedFile struct {
	shelf  *shelf
	series uint64

	unnamed  bool      // it may exist under unfinishedName
	handle   disk.File // until it is finished
	buffer   *bufio.Writer
	hash     xxh3.Hasher // of all that it was given
	size     int64
	earliest int64
	labels   []frame.Frame
	framed   []byte
}

// addRoom writes a room's blocks, and returns how its entries are to change.
func (w *mergedFile) addRoom(room string, blocks []joinedBlock) (roomChange, error) {
	change := roomChange{room: room}
	for _, b := range blocks {
		for _, r := range b.replacements {
			r.merged.at = location{offset: w.size, size: len(b.Data)}
			change.replacements = append(change.replacements, r)
		}
		w.earliest = min(cmp.Or(w.earliest, b.Arrived.Unix()), b.Arrived.Unix())
		w.labels = append(w.labels, frame.Frame{Tag: uint64(w.size), Payload: encodeLabel(b.Block)})
		if err := w.write(uint64(b.Arrived.UnixNano()), b.Data); err != nil {
			return change, err
		}
	}
	return change, nil
}

func (w *mergedFile) write(tag uint64, payload []byte) (err error) {
	const syncBytes = 8 << 20 // one sync of a whole file would hold up the write-ahead log's for seconds
	if w.handle == nil {
		w.unnamed = true
		if w.handle, err = w.shelf.fs.Create(w.shelf.unfinishedPath(), ""); err != nil {
			return err
		}
		w.buffer = bufio.NewWriterSize(w.handle, writeBytes)
	}
	w.framed = append(frame.AppendHead(w.framed[:0], w.size, tag, payload), payload...)
	before := w.size
	w.size += int64(len(w.framed))
	if _, err := io.MultiWriter(&w.hash, w.buffer).Write(w.framed); err != nil {
		return err
	}
	if w.size/syncBytes > before/syncBytes {
		return w.handle.SyncData()
	}
	return nil
}

// finish adds the file's own index, and makes all its bytes durable.
func (w *mergedFile) finish() error {
	closing := frame.Frame{Tag: uint64(w.size)}
	if err := w.write(w.series, nil); err != nil {
		return err
	}
	for _, f := range append(w.labels, closing) {
		if err := w.write(f.Tag, f.Payload); err != nil {
			return err
		}
	}
	handle := w.handle
	w.handle = nil
	return errors.Join(w.buffer.Flush(), handle.SyncData(), handle.Close())
}

// readBack checks that a finished file has exactly what was written. The page cache may be what answers.
func (w *mergedFile) readBack() error {
	file, err := w.shelf.fs.Open(w.shelf.unfinishedPath())
	if err != nil {
		return err
	}
	defer file.Close()
	var hash xxh3.Hasher
	if _, err := io.CopyBuffer(&hash, io.NewSectionReader(file, 0, w.size), make([]byte, writeBytes)); err != nil {
		return err
	}
	if hash.Sum128() != w.hash.Sum128() {
		return errors.New("a merged file doesn't read back as it was written")
	}
	return nil
}

// name durably makes it the file that the shelf expects.
func (w *mergedFile) name(id fileID) error {
	sh := w.shelf
	if err := sh.fs.Rename(sh.unfinishedPath(), sh.path(id)); err != nil {
		return err
	}
	w.unnamed = false
	if err := disk.SyncDir(sh.fs, sh.dir); err != nil {
		return err
	}
	return sh.update(id, func(f *blockFile) { f.durable, f.earliest = w.size, w.earliest })
}

// discard deletes the file, unless it has got its name.
func (w *mergedFile) discard() error {
	if w.handle != nil {
		_ = w.handle.Close() // nothing in it matters any more
	}
	if !w.unnamed {
		return nil
	}
	return w.shelf.fs.RemoveAll(w.shelf.unfinishedPath())
}

func (sh *shelf) nextSerial() uint64 {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.serial++
	return sh.serial
}

// expect adds a merged file that has no bytes yet. The caller owes a call of filed.
func (sh *shelf) expect(period int64, series uint64) (fileID, error) {
	id := fileID{period, sh.nextSerial()}
	sh.mu.Lock()
	sh.files[id] = &blockFile{id: id, unfiled: 1}
	sh.mu.Unlock()
	return id, sh.update(id, func(f *blockFile) { f.series = series })
}
