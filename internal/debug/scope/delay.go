package scope

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
)

// A replica that is rolled back applies whatever it had skipped. So an event that comes after the loss of a state was only late
// if the replica hadn't kept that hole for its Grace. Only its own lives are timed, and never those of others that loaded the hole.

// Delay is what became of an event that a replica went on without. The values go from the mildest to the worst.
type Delay uint8

// The delays.
const (
	// Late is an event that came to the state which lacked it, or after one was lost in which the hole was young.
	Late Delay = iota
	// MaybeSkipped is one that is Skipped unless a clock stepped, the replica was down while it recorded nothing, or a gap holds it.
	MaybeSkipped
	// Skipped is one that never came, or only after a state was lost in which the hole had outlasted its Grace.
	Skipped
)

// Hole is an event that a lineage lacks, with its record that first shows that, and another's record of the event.
type Hole struct {
	Event       history.Dot
	Shown, Held history.Place
}

// Delay returns what became of a hole on the replica of a life that has it. A log that goes on to apply the event
// speaks for its replica. Otherwise any loader of its last state may be its move, and the mildest reading counts.
func (s *Sequel) Delay(from *lineage.Life, h Hole) (Delay, error) {
	ways, err := s.waysTo(from, h.Event)
	if err != nil {
		return Late, err
	} else if len(ways) == 0 {
		return s.delayUnseen(from, h)
	}
	if i := slices.IndexFunc(ways, func(way []*lineage.Life) bool { return way[len(way)-1].Log == from.Log }); i >= 0 {
		ways = ways[i : i+1]
	}
	mildest := Skipped
	for _, way := range ways {
		delay, err := s.delayAlong(way, h)
		if err != nil {
			return Late, err
		}
		if leavesALogThatGoesOn(way) {
			delay = max(delay, MaybeSkipped)
		}
		mildest = min(mildest, delay)
	}
	return mildest, nil
}

// leavesALogThatGoesOn reports whether a way rests on a move from a name that is used again. That loader is more likely
// another replica, unless the lender's run ended there.
func leavesALogThatGoesOn(way []*lineage.Life) bool {
	for i, life := range way[:len(way)-1] {
		next := way[i+1]
		closedForANewLog := next.Base == 1 && life.Log.EndsARun(life.End)
		if next.Log != life.Log && life.End < life.Log.End && !closedForANewLog {
			return true
		}
	}
	return false
}

// delayUnseen is Delay for an event that no record brings. It may lie in a gap that begins while the hole is young.
func (s *Sequel) delayUnseen(from *lineage.Life, h Hole) (Delay, error) {
	later := s.after(from)
	if len(later) == 0 || !gapParts(from, later[0]) {
		return Skipped, nil
	}
	proved, _, err := s.timeWith(from, later[0], h)
	if proved >= Grace || err != nil {
		return Skipped, err
	}
	return MaybeSkipped, nil
}

// waysTo returns each run of lives by which a replica may have gone on from one that lacks an event, to one that applies it.
func (s *Sequel) waysTo(from *lineage.Life, event history.Dot) (ways [][]*lineage.Life, _ error) {
	hole := history.NewCut(s.Room.Origins)
	hole.Add(event)
	previous := map[*lineage.Life]*lineage.Life{}
	var appliers []*lineage.Life
	err := s.follow(from, hole, func(life *lineage.Life, _, lacking *history.Cut) (bool, error) {
		if lacking.Size() == 0 {
			appliers = append(appliers, life)
			return life != from, nil
		}
		onward, _, err := s.onward(life)
		for _, next := range onward {
			if previous[next] == nil || next.Log == life.Log {
				previous[next] = life
			}
		}
		return true, err
	})
	for _, life := range appliers {
		way := []*lineage.Life{life}
		for ; life != from && len(way) <= len(previous); life = previous[life] { // guessed moves may form a circle
			way = append(way, previous[life])
		}
		slices.Reverse(way)
		ways = append(ways, way)
	}
	return ways, err
}

// delayAlong times a hole through the lives of a way that have it, and judges it wherever a state was lost. Each life goes by its own clock.
// A gap may hide any rollback or none, so what follows one may have the hole, and proves nothing.
func (s *Sequel) delayAlong(way []*lineage.Life, h Hole) (Delay, error) {
	var proved, possible time.Duration
	delay, pastAGap := Late, false
	for i, life := range way[:lastLoss(way)+1] {
		hasIt := life.Through(life.End, h.Shown)
		if !hasIt && !pastAGap {
			continue
		}
		least, most, err := s.timeWith(life, way[i+1], h)
		if err != nil {
			return Late, err
		}
		if possible += most; hasIt {
			proved += least
		}
		pastAGap = pastAGap || gapParts(life, way[i+1])
		switch lost := isLost(life, way[i+1]); {
		case lost && hasIt && proved >= Grace:
			return Skipped, nil
		case (lost || pastAGap) && possible >= Grace:
			delay = MaybeSkipped
		}
	}
	return delay, nil
}

// lastLoss returns the index of a way's last life whose state may have been lost, or -1.
func lastLoss(way []*lineage.Life) int {
	i := len(way) - 2
	for i >= 0 && !isLost(way[i], way[i+1]) && !gapParts(way[i], way[i+1]) {
		i--
	}
	return i
}

func isLost(life, next *lineage.Life) bool {
	return next.Log == life.Log && life.Replaced && life.Restart() == nil
}

func gapParts(life, next *lineage.Life) bool { return next.Log == life.Log && !life.Replaced }

// timeWith returns how long one life is proved to have had a hole, and how long it may have by its clock, each up to Grace.
func (s *Sequel) timeWith(life, next *lineage.Life, h Hole) (proved, possible time.Duration, _ error) {
	log, from := life.Log, max(life.FirstRecord(), life.Log.Expired+1)
	if log.Replica == h.Shown.Replica {
		from = max(from, h.Shown.Pos)
	}
	if from > life.End || next.FirstRecord() > next.End {
		return 0, Grace, nil
	}
	first, firstErr := log.At(from)
	last, lastErr := log.At(life.End)
	following, err := next.Log.At(next.FirstRecord())
	if err = cmp.Or(firstErr, lastErr, err); err != nil {
		return 0, 0, err
	} else if GraceLiesBetween(first, last, s.Forest, h.Event, h.Held) {
		return Grace, Grace, nil
	}
	if proved, err = ProvedAge(first, life.End); err != nil {
		return 0, 0, err
	}
	if log.Replica == h.Shown.Replica && h.Shown.Pos <= log.Expired { // so has the start of its time
		return proved, Grace, nil
	}
	possible, err = seemingAge(first, last)
	quiet := log.IdleAfter(life.End)
	if next.Log == log && (!life.Replaced || !log.EndsARun(life.End)) { // nothing says that it was down meanwhile
		quiet = timeBetween(last, following)
	}
	return proved, min(possible+min(quiet, Grace), Grace), err
}
