package compare

import (
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

const (
	// segment is how many positions of a room's logs one core screens in a row.
	segment = 1 << 15
	// cacheBytes is small, since many rooms are open at once and few records are read twice.
	cacheBytes = 16 << 20
)

// examination is one try at one room.
type examination struct {
	*run
	seed     uint64 // of its fingerprints
	sound    soundSet
	replayer *replay.Replayer
	found    differences
	unknown  unknowns
	first    *difference // once it is over, or nil
	forest   func() (*lineage.Forest, error)

	records, read atomic.Int64
	length        int64 // of all its ranges
	advance       func(steps int64)

	deciding sync.Mutex // or the replicas of a whole state would each replay it
}

// FindUnreproduced returns a record of some ranges that a replayer shows to be wrong, or else one that it can't judge, or the zero place.
func FindUnreproduced(forest *lineage.Forest, replayer *replay.Replayer, ranges []source.Range) (none history.Place, _ error) {
	x := &examination{run: &run{readers: semaphore.NewWeighted(math.MaxInt64)}, replayer: replayer, advance: func(int64) {}}
	x.forest = func() (*lineage.Forest, error) { return forest, nil }
	var skimmed []timeline.Skimmed
	for _, r := range ranges {
		log, err := forest.Log(r.Replica)
		if err != nil {
			return none, err
		}
		skimmed = append(skimmed, x.skimming(log, r))
	}
	if len(skimmed) == 0 {
		return none, nil
	}
	ctx, _ := forest.Room.Source()
	if err := x.screen(ctx, forest.Room, skimmed); err != nil {
		return none, err
	}
	first, err := x.found.earliest(forest.Room)
	if first != nil {
		return first.at, err
	} else if unjudged := x.unknown.inOrder(); len(unjudged) > 0 {
		return unjudged[0].at, err
	}
	return none, err
}

// examine fails with a refusal if some of the range can't be compared. What it has found stands all the same.
func (x *examination) examine(ctx context.Context, v *scope.View, name string, share int) error {
	defer x.replayer.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop() // ends the reading ahead
	covered, err := verdict.Cover(ctx, x.src, v, verdict.Span{Room: name, Since: x.Since, Until: x.Until, CacheBytes: cacheBytes})
	if err != nil {
		return err
	}
	room := covered.Room
	if expired := scope.AllExpired(room.Head().Logs...); covered.Bounds.Since.IsZero() && len(expired) > 0 {
		return inspect.Lacking(expired)
	}
	var lacking error
	if doubt, err := covered.Doubt(); err != nil {
		return err
	} else if doubt != nil {
		lacking = doubt
	}
	ranges, err := x.rangesIn(covered)
	if err != nil || len(ranges) == 0 {
		return cmp.Or(err, lacking)
	}
	x.seed = xxh3.HashString(name)
	x.forest = sync.OnceValues(func() (*lineage.Forest, error) {
		if len(covered.Lives) > 0 {
			return covered.Forest, nil
		}
		return lineage.Trace(room) // a room of many gaps is measured without one
	})
	unread := x.screen(ctx, room, ranges)
	if unread == nil {
		unread = x.sample(slices.MaxFunc(ranges, func(x, y timeline.Skimmed) int { return cmp.Compare(x.To-x.From, y.To-y.From) }), share)
	}
	if x.first, err = x.found.earliest(room); x.first != nil && err == nil {
		err = x.repeatFirst(room)
	}
	if err = cmp.Or(unread, err, lacking); err != nil {
		return err
	}
	return x.unknown.firstBeside(room, &x.found, x.first)
}

func (x *examination) rangesIn(covered *verdict.Coverage) (ranges []timeline.Skimmed, _ error) {
	for _, l := range covered.Logs {
		if l.Part == nil { // the bounds can't be read
			continue
		}
		first, err := covered.Bounds.First(l.Log)
		if err != nil {
			return nil, err
		}
		for _, r := range inspect.RangesOf(l.Part, first) {
			ranges = append(ranges, x.skimming(l.Log, r))
		}
	}
	return ranges, nil
}

func (x *examination) skimming(log *timeline.Log, r source.Range) timeline.Skimmed {
	x.length += int64(r.To + 1 - r.From)
	return timeline.Skimmed{Log: log, From: r.From, To: r.To, Begin: func(from, to history.Pos) (timeline.Digest, error) {
		return &screen{examination: x, log: log, length: to + 1 - from, replayer: x.replayer.Fork(), failed: map[string]uint64{}}, nil
	}}
}

// screen reads some ranges, once there is memory for as many segments as it will hold at a time.
func (x *examination) screen(ctx context.Context, room *timeline.Room, ranges []timeline.Skimmed) error {
	segments := min(1+x.length/int64(len(ranges))/segment, int64(runtime.GOMAXPROCS(0)))
	if err := x.readers.Acquire(ctx, segments); err != nil {
		return err
	}
	defer x.readers.Release(segments)
	x.sound = newSoundSet(x.length)
	room.ReadTogether(room.Logs)
	return timeline.Skim(ranges, segment)
}

func (x *examination) noteRead(positions history.Pos) {
	steps := func(read int64) int64 { return int64(roomSteps * float64(read) / float64(x.length)) }
	read := x.read.Add(int64(positions))
	x.advance(steps(read) - steps(read-int64(positions)))
}

// decide reads some records of a log again, in order and with their context, and notes those that differ.
func (x *examination) decide(log *timeline.Log, doubts []doubt) error {
	var stood *history.Progress // before the last record that changed nothing
	held := recordedState{examination: x}
	for _, d := range doubts {
		if x.found.hasEarlier(d.id) {
			continue
		}
		e, err := log.At(d.pos)
		if err != nil {
			return err
		}
		found, err := x.replay(e, d, &held)
		if found.verdict != replay.Right && !e.Changed() && err == nil {
			switch stood, err = progressBefore(e, stood); {
			case err != nil:
			case stood.Cut.Has(e.Dot):
				found.verdict = replay.Right
			case found.verdict == replay.Wrong:
				found.why = errMayBeRepeat
				found.verdict, err = x.judgeIgnored(e, stood)
			}
		}
		switch {
		case err != nil:
			return err
		case found.verdict == replay.Wrong && found.varies:
			x.noteVarying(e)
		case found.verdict == replay.Wrong:
			x.found.add(e, found.keys)
		case found.verdict == replay.Unknown:
			x.unknown.add(e, found.why)
		}
	}
	return nil
}

// finding is what a replay has made of a record.
type finding struct {
	verdict replay.Verdict
	keys    []string // for which the reducer gives other values
	why     error    // it is unknown
	varies  bool     // it is wrong since it was so once, and right another time
}

// replay holds a record against the reducer, with whatever other keys of its replica that asks for. A log's records must come in order.
func (x *examination) replay(e *timeline.Entry, d doubt, held *recordedState) (finding, error) {
	x.deciding.Lock()
	defer x.deciding.Unlock()
	if !d.missed && x.sound.has(fingerprint(x.seed, e.Record)) {
		return finding{verdict: replay.Right}, nil
	}
	state := held.before(e)
	if d.wants != (replay.Wants{}) {
		if mark, known, err := held.fingerprint(); err != nil || known && x.sound.has(mark) {
			return finding{verdict: replay.Right}, err
		}
	}
	result, err := x.replayer.RunWith(e, replay.Before(e), d.wants, state)
	if errors.Is(err, replay.ErrLacksKey) {
		return finding{verdict: replay.Unknown, why: err}, nil
	} else if err != nil {
		return finding{}, err
	}
	switch judged := result.Verdict(); {
	case judged == replay.Wrong:
		if barely, err := x.replayer.MissesOnlyNumbers(e, result); barely || err != nil {
			return finding{verdict: replay.Unknown, why: replay.ErrLastDigits}, err
		}
		return finding{verdict: judged, keys: result.Departures()}, nil
	case judged == replay.Unknown && e.Whole():
		return finding{verdict: judged, why: errNoSnapshot}, nil
	case judged == replay.Unknown:
		return finding{verdict: judged, why: errGuessed}, nil
	case d.missed:
		return x.judgeSecondTry(e)
	case !held.wasAsked:
		x.sound.add(fingerprint(x.seed, e.Record))
	default:
		var mark uint64
		var known bool
		if mark, known, err = held.fingerprint(); known {
			x.sound.add(mark)
		}
	}
	return finding{verdict: replay.Right}, err
}

func progressBefore(e *timeline.Entry, earlier *history.Progress) (*history.Progress, error) {
	if earlier == nil {
		return e.Log.ProgressAt(e.Pos - 1)
	}
	return e.Log.Advance(earlier, e.Pos-1)
}

// judgeIgnored is for an event outside its cut that a replica ignored, though the reducer would have applied it. It may still be a repeat.
func (x *examination) judgeIgnored(e *timeline.Entry, before *history.Progress) (replay.Verdict, error) {
	if before.Gapped {
		return replay.Unknown, nil
	}
	forest, err := x.forest()
	if err != nil {
		return replay.Unknown, err
	}
	x.deciding.Lock()
	defer x.deciding.Unlock()
	root := forest.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos}).Root()
	isOriginsFirst := !before.Cut.Reaches(history.Dot{Origin: e.Dot.Origin, Seq: 1})
	if err := forest.ProbeStart(root); err != nil || root.Attached && (isOriginsFirst || before.Cut.Reaches(e.Dot)) { // it may have had the event before its log began
		return replay.Unknown, err
	}
	return replay.Wrong, nil
}

func (x *examination) describeFirst(r *Result) {
	if d := x.first; d != nil {
		r.Outcome, r.First, r.Replica, r.Pos, r.Build, r.Keys = Differs, &d.id, d.at.Replica, d.at.Pos, d.build, d.keys
		r.Nondeterministic = d.varies
	}
}
