package store

import (
	"errors"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// What a node does when its disk or its store is in trouble:
//
//   - Records arrive faster than it makes blocks: holds back acknowledgements once drafts are at their limit,
//     and stops reading once packs are at theirs. Senders spool.
//   - It has missed so many packs that its logs have two million holes: refuses packs until repair has filled
//     half of them, or their rooms have left memory. The other nodes save meanwhile.
//   - Less than 1 GiB of the disk would be free once all that it has taken is in blocks and in the index (a tenth, on a disk
//     under 10 GiB): refuses writes and fails its health check, and goes on reading and expiring. It takes
//     writes again when there is room. The same holds while a compaction of the index waits for room.
//   - Something else has filled the disk completely, also at the start: serves what it has, keeping in memory
//     what it recovers, takes changes of the map, and goes on expiring. It opens its store again by itself
//     once a quarter of that 1 GiB is free.
//   - The disk can't read a sector or a file (EIO), or the file system calls it corrupt (EBADMSG, EUCLEAN):
//     takes those bytes for damaged, as below. A start first tries again for 8 s, and the index is given up
//     only if a start can't read it either. In the write-ahead log it assumes that they were acknowledged,
//     and catches up from its peers.
//   - A write fails for lack of inodes, quota or descriptors, or for any other cause but EIO: acknowledges
//     nothing, fails its health check and goes on serving reads. It opens its store again by itself once a
//     trial write works.
//   - A write or an fsync fails with EIO: the same, until it is restarted.
//   - The index fails a commit, or finds one of its invariants broken: the same, and it serves nothing that
//     needs the index.
//   - It was killed, or lost power: drops the last commit if that is torn, since it was never acknowledged. A
//     bad commit that others follow is damage.
//   - A block fails its checksum: marks the block's ranges as damaged, whether a read or the scrub finds it.
//     Putting the file back mends them too.
//   - A block file is short or missing: the same, at the start or within 5 s. If it was being written, the
//     node opens its store again and makes the newest blocks anew.
//   - Its data is of a later release: refuses to start, and leaves the records as they are.
//   - The index fails a checksum: opens its store again, which builds a new index. That reads merged files' labels
//     and every other block, and goes on after a kill.

// Err returns the failure after which the store takes no writes, or nil. Only
// opening it again, which reads what really is on the disk, ends that.
func (s *Store) Err() error { return s.health.Err() }

// Failed is closed when Err is no longer nil.
func (s *Store) Failed() <-chan struct{} { return s.health.Context().Done() }

// Fail stops all writes, for a cause that lies outside the store.
func (s *Store) Fail(cause error) { _ = s.health.Fail(cause) }

// Full reports whether writes are refused until disk space is freed.
func (s *Store) Full() bool { return s.space.Full() }

// Hangs reports whether a write has taken so long that the disk is more than slow.
func (s *Store) Hangs() bool { return s.log.wal != nil && s.log.wal.Waiting() > 20*time.Second }

// Refuses reports whether the store takes no writes, for now or for good.
func (s *Store) Refuses() bool { return s.Err() != nil || s.Full() }

// payIfPinched makes blocks of the drafts and frees the log, which gives back most of what they had booked.
func (s *Store) payIfPinched() {
	if s.Full() && s.backlog.owed()+s.log.wal.Size() > 0 {
		_ = s.flush(s.calls.closing) // it has failed the store, or that is closing
	}
}

// Mendable reports whether the store has failed, and opening it again is likely to end that.
// A disk that has reported a bad write is for an operator to judge. Any other is tried.
func (s *Store) Mendable() bool {
	switch err := s.Err(); {
	case errors.Is(err, ErrIndex) || errors.Is(err, ErrStale):
		return true
	case err == nil || disk.Unreadable(err) || s.floorNote.owed.Load():
		return false
	}
	return s.space.TakesAnOpening()
}

// enterToWrite begins a call that a failed or full disk refuses.
func (s *Store) enterToWrite() error {
	if err := s.Err(); err != nil {
		return err
	}
	if s.space.InReserve() {
		return ErrFull
	}
	return s.calls.enter()
}
