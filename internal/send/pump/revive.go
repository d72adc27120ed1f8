package pump

import (
	"fmt"
	"math"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/send/spool"
)

// lastRoster numbers the list of members that a dead recorder left, which no earlier one of its run outranks.
const lastRoster = math.MaxUint32

// revive puts a dead recorder's run in line, unless another has sent it.
func (p *pump) revive(q spool.Leftover, lane lane) {
	said := readLabel(q.Label)
	id, members, prior := said.id, said.members, said.prior
	report := func(err error) { p.report(&Error{Room: id.Room, Replica: id.Replica, Recovered: true, Err: err}) }
	if q.Removed() || prior != 0 && prior == q.Word(wordTag) { // or it is a stand-in
		q.Remove()
		return
	}
	// Before version 3 the words had no checksums.
	if q.Void || max(q.Word(wordPassed), q.Word(wordOffset), q.Word(wordClosed)) > history.MaxPos+1 {
		report(fmt.Errorf("%w, and all its records of this log are lost", ErrSpoolDamaged))
		q.Release(q.End())
		for word := range spool.Words {
			q.SetWord(word, 0)
		}
		nameRun(q.Queue, p.link.Clock, uint64(stopped)<<endingShift)
		q.Newest, q.Cut = nil, false
	}
	if q.Word(wordEpoch) == 0 { // the first release never opened it, or a power cut has kept its head from before it was named
		epoch := protocol.EpochAt(p.firstTime(q))
		if q.Version() == 1 {
			epoch = history.RoundedEpoch(epoch)
		}
		q.SetWord(wordTag, newTag(canon.Short)) // nothing says which release spooled it
		q.SetWord(wordEpoch, epoch)
		q.SetWord(wordFlags, q.Word(wordFlags)|flagHostTime)
	}
	if flags := q.Word(wordFlags); flags&flagCounted == 0 && q.Newest != nil && readEntry(q.Newest).flags&entryCounted != 0 {
		q.SetWord(wordFlags, flags|flagCounted)
	}
	if err := history.CheckMembers(members); err != nil {
		members = nil
		report(fmt.Errorf("its list of members is left out: %w", err))
	}
	l := restoreLog(p.recorder, id, q.Queue, members, q.Newest)
	if len(members) > 0 && !q.Void { // a void queue begins a new run
		l.relistings = said.relistings
	}
	if w := &l.writer; w.hostTime && !w.based() && !q.Void {
		w.ask(protocol.EpochPlus(w.epoch, q.ClockStep(p.link.Clock.Host)))
	}
	l.writer.lane = lane
	if q.Newest != nil && q.MayBeTorn() {
		l.writer.tornFrom = readEntry(q.Newest).stamp - protocol.MaxLag.Milliseconds()
	}
	if q.Cut {
		report(fmt.Errorf("%w, and its last records of this log are lost", ErrSpoolDamaged))
		p.recorder.lost.Add(l.last - max(l.passed, numberOf(q.Newest)))
	}
	switch {
	case l.ending == going && q.Whole && q.Word(wordFlags)&flagComplete != 0:
		l.ending = drained
	case l.ending == going, l.ending == left && !q.Whole, l.ending == closed && q.Word(wordClosed) == 0:
		l.ending = stopped // nothing says where it ends, or that it added nothing
	}
	p.standIn(&l.writer, prior)
	p.recovery.left++
	p.admit(&l.writer, time.Now())
}

// firstTime returns the time of a queue's first record, which stands for that of its
// opening. One that tells of no past moment gets the earliest, and so takes no other run's place.
func (p *pump) firstTime(q spool.Leftover) time.Time {
	earliest := time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)
	entries, _, _ := q.From(0).Read(nil, 1)
	for raw := range spool.Entries(entries) {
		e := readEntry(raw)
		r := history.Record{Time: e.stamp * int64(time.Millisecond)}
		if r.ReadContent(e.content) == nil && r.Time > earliest.UnixNano() && r.Time <= p.link.Clock.Now().UnixNano() {
			return time.Unix(0, r.Time)
		}
		break
	}
	return earliest.Add(time.Duration(p.link.Clock.Now().UnixNano() >> 4))
}

func numberOf(entry []byte) uint64 {
	if entry == nil {
		return 0
	}
	return readEntry(entry).number
}

// restoreLog returns the log that a queue describes, given its newest entry if it has one.
func restoreLog(r *Recorder, id protocol.LogID, q *spool.Queue, members []string, newest []byte) *Log {
	l, flags := new(Log), q.Word(wordFlags)
	l.attach(r, id, q)
	l.passed = q.Word(wordPassed)
	l.intake = intake{
		last: max(l.passed, numberOf(newest)), counted: flags&flagCounted != 0, concludes: flags&flagConcludes != 0,
		members: members, roster: uint32(bit(len(members) > 0)) * lastRoster,
		ending: ending(flags & endingMask >> endingShift), given: time.Duration(flags>>givenShift) * givenGrain,
	}
	if last := q.Word(wordClosed); last > 0 && (l.ending == going || l.ending == closed) {
		l.ending, l.last = closed, max(l.last, last-1)
	}
	if !l.counted {
		l.first = history.Pos(l.last)
		entries, _, _ := q.From(0).Read(nil, 1)
		for raw := range spool.Entries(entries) {
			l.first = min(l.first, history.Pos(readEntry(raw).number))
		}
	}
	w := &l.writer
	w.recovered = true
	if flags&flagDropping != 0 {
		w.state = claimingVoid
	}
	if q.Start() == q.End() && w.based() { // it has nothing to send but its end
		w.state, w.after, w.told = w.state.placed(), history.Pos(q.Word(wordOffset)-1), told{based: true, numbered: l.first > 0}
	}
	return l
}
