package pump

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/send/registrar"
	"example.com/splitpoint/internal/send/spool"
	"example.com/splitpoint/internal/send/uplink"
)

// ending says whether a log takes more records, and if not, what becomes of it. The spool keeps these numbers.
type ending uint8

const (
	going   ending = iota
	closed         // its end is declared
	left           // it is left unclosed, or as it was found if nothing was added
	stopped        // it is left unclosed, and nobody vouches for it
	drained        // its recorder died, and left a spool that shows where it ends
)

// Log takes in the records of one run, numbers them and spools them. It is safe for concurrent use.
type Log struct {
	// What Append touches comes first: among many logs, its cost is cache misses.
	recorder *Recorder
	mu       sync.Mutex // guards the fields down to offset
	err      error      // why the log takes no more records
	dirty    bool       // the pump has been told of news, and has not yet looked
	intake
	steps          uint64        // the events, restores and skips that the host has given
	lastGiven      uint64        // the number of the host's latest record, which a Report's is not; zero if that was left out
	queue          *spool.Queue  // removed once the pump has finished with the log
	passed         uint64        // the highest number whose entry is saved, or was not kept
	succeeded      bool          // a later run is known to have records
	succeededAfter time.Duration // by when it had them, after writer.began
	askableAfter   time.Duration // likewise when a reader may next have it checked
	watch          *watch        // nil without Watch
	prior          uint64        // the tag of the run before it, until that has finished
	offset         uint64        // what Offset returns

	id          protocol.LogID
	link        link
	saved       atomic.Uint64
	savedTag    atomic.Uint64
	savedNumber atomic.Uint64
	doubted     atomic.Bool       // see Doubt
	ticket      *registrar.Ticket // nil with no registry
	writer      writer            // the pump's

	// Outer is the recorder.Log that holds this one. A dead recorder's log has none.
	Outer any
}

// intake is what the host has given a log.
type intake struct {
	first     history.Pos   // the position of the first record, if the host gave one
	last      uint64        // the highest number accepted, whether its record was kept or lost
	given     time.Duration // when the host gave it its last counted record, after writer.began
	openFor   time.Duration // likewise when it closed it, or zero
	counted   bool          // numbers count this run's records; otherwise they are positions
	ending    ending
	concludes bool   // the host says that the earlier runs are over too
	rivalled  bool   // it gave a record after a later run was known to have some
	roster    uint32 // counts the lists of members that were given
	members   []string
	// relistings say where those replaced each other. It is never changed in place.
	relistings []protocol.Relisting
	tags       *tagging // nil for none
}

func newTag(rounding canon.Rounding) uint64 { return protocol.NewTag(rand.Uint64(), rounding) }

// nameRun gives the run in a queue its tag, its flags, and the epoch that it will ask for.
func nameRun(queue *spool.Queue, clock *uplink.Clock, flags uint64) {
	nameRunOfAge(queue, clock, flags, 0)
}

// nameRunOfAge is nameRun for a run that began some time ago.
func nameRunOfAge(queue *spool.Queue, clock *uplink.Clock, flags uint64, age time.Duration) {
	host, correction, set := clock.Read()
	queue.SetWord(wordTag, newTag(canon.Printed))
	queue.SetWord(wordFlags, flags|bit(!set)*flagHostTime)
	queue.SetWord(wordEpoch, protocol.EpochAt(host.Add(correction-age)))
}

// attach makes a zero Log the one that a queue is for.
func (l *Log) attach(r *Recorder, id protocol.LogID, queue *spool.Queue) {
	l.recorder, l.id, l.queue = r, id, queue
	l.writer.log, l.writer.partition = l, cluster.PartitionOf(id.Room)
	l.writer.tag, l.writer.epoch = queue.Word(wordTag), queue.Word(wordEpoch)
	l.writer.hostTime = queue.Word(wordFlags)&flagHostTime != 0
}

// Room names the log's room.
func (l *Log) Room() string { return l.id.Room }

// Replica names the log's replica.
func (l *Log) Replica() string { return l.id.Replica }

// Saved returns the highest position that is acknowledged.
func (l *Log) Saved() history.Pos { return history.Pos(l.saved.Load()) }

// SavedTag returns that record's tag, if its position is automatic.
func (l *Log) SavedTag() uint64 { return l.savedTag.Load() }

// SavedNumber returns that record's number in its run. Unlike an automatic position, it never moves.
func (l *Log) SavedNumber() uint64 { return l.savedNumber.Load() }

// LastCounted names the last record that the host gave, by its run and its number.
func (l *Log) LastCounted() history.Counted {
	l.mu.Lock()
	defer l.mu.Unlock()
	return history.Counted{Replica: l.id.Replica, Run: l.writer.tag, Number: l.lastGiven}
}

// LastPos is the position of the last record that the host gave, or zero if that isn't known yet.
func (l *Log) LastPos() history.Pos {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.counted:
		return history.Pos(l.lastGiven)
	case l.offset == 0 || l.lastGiven == 0:
		return 0
	}
	return history.Pos(l.offset - 1 + l.lastGiven)
}

// Offset is 1 plus the position that the run's automatic ones follow, or zero until the nodes have told that.
func (l *Log) Offset() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.offset
}

// CheckRecord returns the ErrInvalid that Append would, for a record within the limit of size.
func CheckRecord(r *history.Record) error { return checkShape(r, 0) }

// Skip uses up a position, or the next if it is zero, which becomes a gap.
func (l *Log) Skip(pos history.Pos) error {
	if err := l.accept(nil, history.Event, pos, ErrInvalid); !errors.Is(err, ErrInvalid) {
		return err
	}
	return nil
}

// Doubt keeps the log from being vouched for or closed, until it has gone past all that it had when it was opened.
func (l *Log) Doubt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.recorder.doubts.raise(l)
		l.touch()
	}
}

// keptBufferBytes keeps a rare huge record from leaving its size in use for good.
const keptBufferBytes = 4 << 20

var buffers = sync.Pool{New: func() any { return new(make([]byte, 0, 1024)) }}

// stamp returns the time for a record that leaves it to the recorder.
func (l *Log) stamp(r *history.Record) int64 {
	if !r.Stamped {
		return 0
	}
	return l.recorder.options.Now().UnixMilli()
}

// markNumbers comes before the spool, so that whichever release sends an entry gives it the same marks.
func (l *Log) markNumbers(r *history.Record) {
	if r.Kind != history.Event && r.Extra == nil { // which checkShape refuses
		return
	}
	if l.recorder.options.ExactDecimals {
		r.MarkExactDecimals()
	}
	r.MarkNegativeZeros()
}

// Append spools a record, with an entry's flags. The tag comes back in an Error about it.
func (l *Log) Append(r *history.Record, tag uint64, flags byte) error {
	if flags&EntryCanonical == 0 {
		l.markNumbers(r)
	}
	buffer := buffers.Get().(*[]byte)
	*buffer = appendEntry((*buffer)[:0], r, l.stamp(r), tag, flags)
	flaw := checkShape(r, len(*buffer))
	if flaw == nil && flags&EntryCanonical == 0 && l.recorder.options.ExactDecimals {
		*buffer = canonicalEntry(*buffer)
	}
	err := l.accept(*buffer, r.Kind, r.Pos, flaw)
	for l.recorder.options.WaitWhenFull && errors.Is(err, ErrSpoolFull) {
		l.recorder.holdUpInput()
		freed := l.recorder.roomFreed()
		if err = l.accept(*buffer, r.Kind, r.Pos, flaw); errors.Is(err, ErrSpoolFull) {
			select {
			case <-freed:
			case <-time.After(time.Second): // room on a full disk comes unannounced
			}
		}
	}
	if cap(*buffer) <= keptBufferBytes {
		buffers.Put(buffer)
	}
	return err
}

var errMixed = Invalid("a log's records either all give a position, or none does")

// accept numbers an entry and spools it. A flawed one only uses up its number, or the next if that is its flaw.
func (l *Log) accept(entry []byte, kind history.Kind, pos history.Pos, flaw error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	number := uint64(pos)
	if l.last == 0 {
		l.counted = pos == 0
		l.setFlag(flagCounted, l.counted)
	}
	if pos > history.MaxPos {
		number, flaw = min(l.last+1, history.MaxPos), Invalid("position %d is past the limit of 2^62", pos)
	} else if l.counted != (pos == 0) {
		number, flaw = min(l.last+1, history.MaxPos), errMixed
	}
	switch {
	case l.counted && kind == history.Check && l.hasMovedOn():
		l.lastGiven = 0
		return nil
	case l.counted && kind == history.Check: // it changes no state, and so makes no second writer
		number = l.last + 1
	case l.counted:
		number = l.count()
	case l.last == 0:
		l.first = history.Pos(number)
	}
	err := flaw
	if err == nil {
		setNumber(entry, number, l.counted)
		if err = l.queue.Append(entry); err != nil && l.recorder.options.WaitWhenFull {
			return err
		}
	}
	if err != nil {
		l.recorder.lost.Add(1)
		l.pass(number)
	}
	l.last, l.lastGiven = max(l.last, number), number
	if kind != history.Check {
		l.step()
	}
	l.touch()
	return err
}

// hasMovedOn reports whether the replica is known to have gone on elsewhere, and not here. A check of what it has
// left behind isn't its state, and would move the later run's positions and put off their expiry.
// A complete input has been told its checks' places already. It needs l.mu.
func (l *Log) hasMovedOn() bool {
	return l.succeeded && !l.rivalled && l.succeededAfter <= l.sinceOpening() && l.recorder.options.Input != Complete
}

// count returns the next automatic number, and notes when it was given. It needs l.mu.
func (l *Log) count() uint64 {
	given := max(l.sinceOpening(), l.given)
	if grains := given / givenGrain; grains > l.given/givenGrain {
		l.queue.SetWord(wordFlags, l.queue.Word(wordFlags)%(1<<givenShift)|uint64(grains)<<givenShift)
	}
	l.rivalled, l.given = l.rivalled || l.succeeded && l.succeededAfter <= given, given
	return l.last + 1
}

// sinceOpening is how long the host had had the log open when it made the present call. It is positive.
func (l *Log) sinceOpening() time.Duration {
	return max(time.Since(l.writer.began)-l.recorder.hostAge(), 1)
}

// pass needs l.mu.
func (l *Log) pass(number uint64) {
	if number > l.passed {
		l.passed = number
		l.queue.SetWord(wordPassed, number)
	}
}

// setFlag needs l.mu.
func (l *Log) setFlag(flag uint64, set bool) {
	l.queue.SetWord(wordFlags, l.queue.Word(wordFlags)&^flag|bit(set)*flag)
}

// touch tells the pump that the log has news. It needs l.mu.
func (l *Log) touch() {
	if !l.dirty {
		l.dirty = true
		l.recorder.mu.Lock()
		l.recorder.tell(l)
		l.recorder.mu.Unlock()
	}
}

func (l *Log) announce(members []string) error {
	if len(members) == 0 {
		return nil
	}
	members = slices.Compact(slices.Sorted(slices.Values(members)))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil || slices.Equal(members, l.members) {
		return l.err
	}
	for i := range members {
		members[i] = strings.Clone(members[i])
	}
	if len(l.members) > 0 {
		l.relistings = protocol.Relist(l.relistings, l.members, members, protocol.Relisting{Number: l.last, Age: l.sinceOpening()})
	}
	l.members, l.roster = members, l.roster+1
	l.touch()
	return l.queue.SetLabel(l.label())
}

// Close has the log closed once its records are saved.
func (l *Log) Close() error {
	defer l.recorder.forget(l)
	return l.end(closed)
}

// Stop ends the run, and leaves the log unclosed.
func (l *Log) Stop() error {
	defer l.recorder.forget(l)
	return l.end(stopped)
}

// End is Close, also for the earlier runs that were left open.
func (l *Log) End() error {
	l.mu.Lock()
	if l.err == nil {
		l.concludes = true
		l.setFlag(flagConcludes, true)
	}
	l.mu.Unlock()
	return l.Close()
}

func (l *Log) end(how ending) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	l.err = ErrClosed
	l.watch.stop()
	if how == closed && !l.writer.began.IsZero() { // a dead recorder's log has no such time
		l.openFor = l.sinceOpening()
	}
	kept := how
	if how != going && !l.writer.inherited && l.recorder.doubts.touches(l) { // the next recorder wouldn't know of the doubt
		kept = stopped
	}
	l.queue.SetWord(wordClosed, bit(kept == closed)*(1+l.last))
	l.setEnding(kept)
	l.ending = how
	l.touch()
	return nil
}

// setEnding needs l.mu.
func (l *Log) setEnding(how ending) {
	l.ending = how
	l.queue.SetWord(wordFlags, l.queue.Word(wordFlags)&^endingMask|uint64(how)<<endingShift)
}
