package feed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// feeder gives history lines to a recorder, and decides which logs may close.
//
// A bad line of live input that tells its position is a gap there. Any other
// puts a log in doubt: its own, or every log if it names none. A log in doubt
// may have lost its last record, so it is neither closed nor vouched for until
// it goes on at a later position, which leaves a gap if it did. Only the recorder
// knows which are later. Automatic positions can show no loss, so such a log gets a gap instead.
type feeder struct {
	in   *input
	live bool
	warn func(error) // is told of live input's bad lines
	acks *ackPrinter
	held heldLines
	host *dialogue // nil unless the writer answers questions

	tags history.Tags // what every run begins with

	registration   registration
	isUnrepeatable bool // the spool has been told so

	ended    atomic.Bool // such a host's input was read to its end
	parted   atomic.Bool // the input has ended in an empty line, by which such a host says that it holds no more
	stopping atomic.Bool // the recorder is

	turn    chan struct{} // a lock on the rest, which run may hold for long while the spool is full
	rec     *recorder.Recorder
	logs    map[logName]*fedLog // those that have not been closed
	broken  uint64              // the last line that named no log
	doubted bool                // some log in doubt may be open
	torn    map[string]uint64   // the rooms that such a line did name, until one of their logs shows a loss
	cleared map[logName]bool    // the logs that were closed since there was a broken line, and so hadn't lost it
}

// mostCleared bounds the memory of those. One that is forgotten is in doubt again.
const mostCleared = 1 << 16

type logName struct{ room, replica string }

func (n logName) clone() logName { return logName{strings.Clone(n.room), strings.Clone(n.replica)} }

type fedLog struct {
	log           *recorder.Log // nil unless the recorder has it open
	automatic     bool          // its lines give no positions
	last          history.Pos   // the highest that the input gave
	sound         uint64        // the line that gave it, or 0 if a bad one of this log has come since
	doubtPassedOn bool          // a position came while it was in doubt, and the recorder decides whether that ends it
	announced     bool          // it has a members line since the last line that ended all logs
	awaited       bool          // it was opened by an "open" line
	isAnswered    atomic.Bool   // and its writer has been told so
	tags          history.Tags  // from its lines, for each run up to its end line
	failed        bool          // the nodes have refused its run, and it waits for a restore
}

func (l *fedLog) hasRecords() bool { return l.automatic || l.last > 0 }

var errMixedPositions = errors.New(`"pos" must be on all of a log's lines or on none, up to its "end" line`)

// run appends lines to their logs until the input ends, but for those that a complete input holds back.
func (f *feeder) run() error {
	if f.host != nil {
		f.in.InDialogue()
		err := f.each(f.in.Reader, f.takeFromHost)
		if f.ended.Store(err == nil); err == nil && f.in.EndsBlank() {
			f.parted.Store(true)
			f.host.tellTaken(f.in.Number() - 1)
		}
		return err
	}
	if f.live {
		err := f.each(f.in.Reader, f.takeOrPass)
		if errors.Is(err, recorder.ErrClosed) { // nothing else would tell of that line's run
			hook.Bereave(f.rec)
		}
		return err
	}
	return f.each(f.in.Reader, f.takeOrHold)
}

// takeOrPass goes on reading while the recorder stops, past the lines of logs that stay unclosed anyway.
func (f *feeder) takeOrPass(line *lines.Line, number uint64) error {
	l := f.logs[logName{line.Room, line.Replica}]
	beginsNoRun := line.End || l != nil && (l.hasRecords() || l.announced)
	err := f.take(line, number)
	if beginsNoRun && f.stopping.Load() && errors.Is(err, recorder.ErrClosed) && !hook.HoldsUpInput(f.rec) {
		return nil
	}
	return err
}

func (f *feeder) each(in *lines.Reader, take func(line *lines.Line, number uint64) error) error {
	for {
		line, err := in.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		f.turn <- struct{}{}
		if err == nil {
			err = take(line, in.Number())
		}
		if bad, isBad := errors.AsType[*lines.Error](err); isBad && f.live {
			f.warn(bad)
			err = f.skip(bad)
		}
		if <-f.turn; err != nil {
			return err
		}
	}
}

func (f *feeder) takeFromHost(line *lines.Line, number uint64) error {
	hook.Backdate(f.rec, f.host.age(line.Clock))
	if line.Answer > 0 {
		f.host.hear(line.Answer)
		return nil
	}
	err := f.take(line, number)
	if err == nil && line.End {
		f.host.tellTaken(number)
	}
	return err
}

func (f *feeder) take(line *lines.Line, number uint64) error {
	name := logName{line.Room, line.Replica}
	if line.Opens || line.GivesUp { // by the second, a writer that has no room yet shows that it will wait
		hook.MakePromise(f.rec)
	}
	switch {
	case line.End && line.Room == "":
		return f.closeAll()
	case line.Opens:
		return f.takeOpen(name, number)
	case line.GivesUp:
		return f.giveUp(name)
	case line.End:
		l := f.find(name)
		if f.inDoubt(l) { // so the replica had the room, and the log must not pass for what an earlier run closed
			return f.stop(name, l)
		}
		return f.close(name, l, (*recorder.Log).End)
	}
	l := f.find(name)
	if line.Tags != nil {
		return f.takeTags(l, line, number)
	}
	if !l.awaited && !l.hasRecords() {
		f.noteUnopened(line)
	}
	f.noteUnrepeatable(l, line)
	if line.Members != nil {
		l.announced = true
		return f.use(name, l, line.Members, nil)
	}
	if l.mixes(line) {
		return &lines.Error{Line: number, Cause: errMixedPositions, Room: line.Room, Replica: line.Replica}
	}
	l.failed = l.failed && line.Record.Kind != history.Restore
	switch {
	case !line.Automatic():
		f.reach(name, l, line.Record.Pos)
	case f.inDoubt(l): // a bad line may have been its first
		if err := f.leaveGap(name, l); err != nil {
			return err
		}
	default:
		l.automatic = true
	}
	err := f.use(name, l, nil, func(log *recorder.Log) error { return f.append(log, line, number) })
	if errors.Is(err, recorder.ErrInvalid) {
		return &lines.Error{Line: number, Cause: err, Room: line.Room, Replica: line.Replica, Pos: line.Record.Pos}
	}
	return err
}

// takeTags opens no log, so it leaves none open that has no records.
func (f *feeder) takeTags(l *fedLog, line *lines.Line, number uint64) error {
	tags := maps.Clone(line.Tags)
	for name, value := range l.tags {
		if _, isGiven := tags[name]; !isGiven {
			tags[name] = value
		}
	}
	if err := f.tags.With(tags).Check(); err != nil {
		return &lines.Error{Line: number, Cause: err, Room: line.Room, Replica: line.Replica}
	}
	l.tags = tags
	l.passTagsOn()
	return nil
}

// passTagsOn is for a log that has just been opened, or given tags.
func (l *fedLog) passTagsOn() {
	if l.log != nil && l.tags != nil {
		_ = l.log.SetTags(l.tags) // they are checked, and the next record meets any other error
	}
}

// mixes reports whether a record gives a position though its log's earlier ones didn't, or the other way round.
func (l *fedLog) mixes(line *lines.Line) bool {
	return l.hasRecords() && l.automatic != line.Automatic()
}

func (f *feeder) append(log *recorder.Log, line *lines.Line, number uint64) error {
	if line.Gap {
		return log.Skip(0)
	}
	err := log.AppendTagged(&line.Record, number)
	if err == nil && line.Snapshot && line.Automatic() && f.live {
		f.acks.addPlace(log.Room(), log.LastCounted(), number)
	}
	if err == nil && line.TellsHash && f.live {
		f.acks.tellHash(log, line, number)
	}
	return err
}

// leaveGap settles a doubt about a log with automatic positions.
func (f *feeder) leaveGap(name logName, l *fedLog) error {
	l.automatic, l.sound = true, f.broken+1
	delete(f.torn, name.room)
	return f.use(name, l, nil, func(log *recorder.Log) error { return log.Skip(0) })
}

// doubtAll is for a line that is too broken to name its log.
func (f *feeder) doubtAll(number uint64) (err error) {
	f.broken, f.doubted, f.cleared = number, true, map[logName]bool{}
	for name, l := range f.logs {
		if l.automatic {
			err = errors.Join(err, f.leaveGap(name, l))
		}
	}
	return err
}

func (f *feeder) skip(bad *lines.Error) error {
	if bad.Stray {
		return nil
	} else if bad.Room == "" {
		if bad.OnlyRoom != "" {
			f.torn[strings.Clone(bad.OnlyRoom)] = bad.Line
		}
		return f.doubtAll(bad.Line)
	}
	name := logName{bad.Room, bad.Replica}
	l := f.find(name)
	if l.automatic {
		return f.leaveGap(name, l)
	}
	if bad.Pos == 0 {
		l.sound = 0
		return f.stop(name, l)
	}
	f.reach(name, l, bad.Pos)
	return f.use(name, l, nil, func(log *recorder.Log) error { return log.Skip(bad.Pos) })
}

func (f *feeder) find(name logName) *fedLog {
	l := f.logs[name]
	if l == nil {
		l = &fedLog{sound: 1} // so only a broken line puts it in doubt
		if f.cleared[name] {
			l.sound = f.in.Number()
		}
		f.logs[name.clone()] = l
		f.acks.inUse.Store(int64(len(f.logs)))
	}
	return l
}

// reach notes a position that the input gives. One that is new to the input may still be
// saved already, and then says nothing of a lost line, so any doubt passes to the recorder.
func (f *feeder) reach(name logName, l *fedLog, pos history.Pos) {
	if pos <= l.last {
		return
	}
	if f.inDoubt(l) {
		l.doubtPassedOn = true
		if l.last > 0 && pos > l.last+1 {
			delete(f.torn, name.room)
		}
		if l.log != nil {
			l.log.Doubt()
		}
	}
	l.last, l.sound = pos, f.in.Number()
}

func (f *feeder) inDoubt(l *fedLog) bool { return l.sound <= f.broken }

// use opens a log if need be, and acts on it unless act is nil.
func (f *feeder) use(name logName, l *fedLog, members []string, act func(*recorder.Log) error) (err error) {
	if l.failed {
		return nil
	}
	if before := l.log; before == nil || members != nil {
		f.doubted = f.doubted || f.inDoubt(l)
		if l.log, err = f.rec.Log(name.room, name.replica, members...); err == nil && before != nil && l.log != before {
			act, l.failed = (*recorder.Log).Stop, true // only one that has failed is opened anew
		} else if err == nil && before == nil && l.doubtPassedOn {
			l.log.Doubt()
		}
		if l.log != before {
			l.passTagsOn()
		}
		if isAwaited := l.awaited && !l.hasRecords(); err == nil && l.log != before && !isAwaited {
			hook.KeepRegistering(l.log)
		}
	}
	if err == nil && act != nil {
		err = act(l.log)
	}
	if _, ended := errors.AsType[*recorder.Error](err); ended && (f.live || isBeyondMending(err)) || l.failed { // the recorder has reported why
		l.log, l.failed = nil, true
		return nil
	}
	return err
}

func (f *feeder) stop(name logName, l *fedLog) error {
	err := f.use(name, l, nil, (*recorder.Log).Stop)
	l.log = nil
	return err
}

func (f *feeder) close(name logName, l *fedLog, how func(*recorder.Log) error) error {
	if f.inDoubt(l) {
		return nil
	}
	err := f.use(name, l, nil, how)
	if delete(f.logs, name); len(f.cleared) == mostCleared {
		clear(f.cleared)
	}
	if f.broken > 0 {
		f.cleared[name.clone()] = true
	}
	return err
}

// closeAll closes the logs whose records the input gave, or that it opened.
func (f *feeder) closeAll() (err error) {
	for name, l := range f.logs {
		if l.announced = false; l.hasRecords() || l.awaited {
			err = errors.Join(err, f.close(name, l, (*recorder.Log).Close))
		}
	}
	return err
}

// endLive leaves open the logs that may have lost a line, and those whose members the input has listed. Their
// replicas had loaded the room, so even if nothing was added they must not pass for what an earlier recorder closed.
func (f *feeder) endLive(ctx context.Context) error { return f.stopDoubted(ctx, true) }

// catchUp is the recorder's Options.CatchUp. The logs that a broken line has put
// in doubt are stopped only here, since the busy ones have gone on by then.
func (f *feeder) catchUp(ctx context.Context) error {
	drained := f.in.drained
	if f.host != nil {
		drained = f.host.drained
	}
	if err := drained(ctx); err != nil {
		return err
	}
	if f.held.any.Load() { // as if those lines were still in the pipe
		<-ctx.Done()
		return ctx.Err()
	}
	return f.stopDoubted(ctx, false)
}

func (f *feeder) stopDoubted(ctx context.Context, announcedToo bool) error {
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-f.turn }()
	if err := f.markTornRooms(); err != nil || !f.doubted && !announcedToo {
		return err
	}
	for name, l := range f.logs {
		if l.log != nil && (f.inDoubt(l) || announcedToo && l.announced) {
			if err := f.stop(name, l); err != nil {
				return err
			}
		}
	}
	f.doubted = false
	return nil
}

// whyOpen says why input that has ended leaves logs open, if it does.
func (f *feeder) whyOpen() (notes []string) {
	var unended, doubted, empty int
	for _, l := range f.logs {
		if f.inDoubt(l) {
			doubted++
		} else if l.hasRecords() || l.announced {
			unended++
		} else if l.tags == nil || l.log != nil {
			empty++
		}
	}
	if empty > 0 {
		notes = append(notes, fmt.Sprintf(`logs with only a members line: %d. A new one stays open until a line {"room":R,"replica":A,"end":true} names it`, empty))
	}
	if unended > 0 {
		notes = append(notes, fmt.Sprintf(`logs left open: %d. A pipe also ends when its writer dies, so to close them end it with {"end":true}, or give --complete`, unended))
	}
	if doubted > 0 {
		notes = append(notes, fmt.Sprintf("logs left open since a bad line may have been their last: %d", doubted))
	}
	return notes
}
