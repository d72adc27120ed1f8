package scope

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A log's clock may step, so its records' times don't prove how long it went on. This file has each measure of that against Grace.
//
// The longest pause between a log's records doesn't count towards a proved age, since a clock may have stepped there. Nor does
// another for over 2.5 s, unless the nodes' clocks bear the writer's out. A live room's last four pauses of 2 s or more count in
// full, since the nodes time them.

// SeemsAGraceApart goes by two records' own times. That is enough to doubt that a parent only came late, and not to name a skip.
func SeemsAGraceApart(first, last *timeline.Entry) bool {
	return time.Unix(0, last.Time).Sub(time.Unix(0, first.Time)) >= Grace
}

// SeemsToLast is SeemsAGraceApart for a lineage, from one of its places to a life's end. Each life goes by its own clock.
func SeemsToLast(shown history.Place, life *lineage.Life) (bool, error) {
	var lasted time.Duration
	for through := life.End; life != nil && lasted < Grace; life, through = life.Source, life.From.Pos {
		from, isFirst := life.FirstRecord(), life.Begins.Replica == shown.Replica && life.Base <= shown.Pos
		if isFirst {
			from = max(from, shown.Pos)
		}
		if from <= through {
			first, failed := life.Log.At(from)
			last, err := life.Log.At(through)
			if err = cmp.Or(failed, err); err != nil {
				return false, err
			}
			age, err := seemingAge(first, last)
			if err != nil {
				return false, err
			}
			lasted += age
		}
		if isFirst {
			break
		}
	}
	return lasted >= Grace, nil
}

// seemingAge returns the time from one record of a life to another by their clock, up to Grace. A step back takes nothing off.
func seemingAge(first, last *timeline.Entry) (age time.Duration, _ error) {
	if SeemsAGraceApart(first, last) {
		return Grace, nil
	}
	previous := first
	for e, err := range first.Log.Scan(first.Pos+1, last.Pos) {
		if err != nil {
			return 0, err
		} else if age += min(timeBetween(previous, e), Grace); age >= Grace {
			return Grace, nil
		}
		previous = e
	}
	return age, nil
}

func timeBetween(first, last *timeline.Entry) time.Duration {
	return max(time.Unix(0, last.Time).Sub(time.Unix(0, first.Time)), 0)
}

// pauses adds up those between some records. The longest may be a step of the clock, and proves nothing.
type pauses struct{ total, longest time.Duration }

func (p *pauses) add(pause, most time.Duration) {
	pause = min(max(pause, 0), most)
	p.total, p.longest = p.total+pause, max(p.longest, pause)
}

func (p *pauses) proved() time.Duration { return p.total - p.longest }

// GraceLeft returns how much of a record's Grace was left when its log's head was read, by the nodes' steady
// clocks. It takes what is left by the log's own records, which counts from the last of those.
func GraceLeft(l *timeline.Log, shown history.Pos, byRecords time.Duration) time.Duration {
	left := byRecords - l.Idle
	for _, a := range l.Arrivals {
		if a.Pos < shown {
			continue
		}
		var before time.Duration // a record that can't be read only proves nothing
		if e, err := l.At(shown); err == nil {
			if age, err := ProvedAge(e, a.Pos); err == nil {
				before = age
			}
		}
		left = min(left, Grace-before-a.Ago)
	}
	return left
}

// ProvedAge returns how long a log went on from a record through a position, up to Grace.
// Its clock may have stepped between any two records, so the longest pause doesn't count. The others count
// for a quarter of Grace at most, or else in full, less all that the clock has gained on the nodes'.
func ProvedAge(shown *timeline.Entry, through history.Pos) (time.Duration, error) {
	age, err := sumPauses(shown, through, Grace/4, Grace)
	if err != nil || age >= Grace || age == 0 {
		return min(age, Grace), err
	}
	gain, known := shown.Log.ClockGain(shown.Pos, through)
	if !known {
		return age, nil
	}
	full, err := sumPauses(shown, through, Grace+gain, Grace+gain)
	return min(max(age, full-gain), Grace), err
}

// sumPauses adds up all but the longest pause from a record through a position, each up to some length, until it has enough.
func sumPauses(shown *timeline.Entry, through history.Pos, most, enough time.Duration) (time.Duration, error) {
	const fewRecords = 256
	log, last := shown.Log, time.Unix(0, shown.Time)
	var sum pauses
	for from := shown.Pos + 1; from <= through && (through < log.End || log.Time.After(last)) && sum.proved() < enough; {
		next := from
		if through-from > fewRecords { // many are taken together, which only makes the longest pause longer
			later, err := log.SeekTime(last.Add(Grace / 4))
			if next = min(later, through); err != nil {
				return 0, err
			} else if later < from { // the clock was once further on, so no seek finds a later record
				next = from + (through-from)/8
			}
		}
		if lacking := log.Lacks(next, next); len(lacking) > 0 {
			from = cmp.Or(lacking[0].To, through) + 1
			continue
		}
		e, err := log.At(next)
		if err != nil {
			return 0, err
		} else if time.Unix(0, e.Time).Before(last) { // it has stepped back, and proves no more
			break
		}
		sum.add(time.Unix(0, e.Time).Sub(last), most)
		last, from = time.Unix(0, e.Time), next+1
	}
	return sum.proved(), nil
}

// EndOfGrace returns a position by which a log had surely gone on for Grace since a record, or else the last one given.
func EndOfGrace(first *timeline.Entry, through history.Pos) (history.Pos, error) {
	last := first
	for sum := new(pauses); sum.proved() < Grace && last.Pos < through; {
		next, err := first.Log.At(min(last.Pos+1+(last.Pos-first.Pos)/8, through)) // in growing strides
		if err != nil {
			return 0, err
		}
		sum.add(time.Unix(0, next.Time).Sub(time.Unix(0, last.Time)), Grace/4)
		last = next
	}
	return last.Pos, nil
}

// GraceLiesBetween reports whether two records of a hole are a grace apart, and no step of their clock explains that.
// A clock that lagged and was set right may show no gain, so a peer's record of the event must be as old. One lies at held.
func GraceLiesBetween(first, last *timeline.Entry, forest *lineage.Forest, event history.Dot, held history.Place) bool {
	if !SeemsAGraceApart(first, last) {
		return false
	}
	apart := time.Unix(0, last.Time).Sub(time.Unix(0, first.Time))
	gain, known := first.Log.ClockGain(first.Pos, last.Pos)
	if known && apart-gain >= Grace && wasAppliedBy(forest, event, held, last.Log.GivenBetween(last).Through.Add(ClockSkew-Grace)) {
		return true
	}
	age, err := ProvedAge(first, last.Pos)
	return err == nil && age >= Grace
}

// wasAppliedBy reports whether any replica had applied an event by some time of the nodes' clocks. The one that proves the skip may have lagged.
func wasAppliedBy(forest *lineage.Forest, event history.Dot, held history.Place, moment time.Time) bool {
	isOldEnough := func(at history.Place) bool {
		record, err := forest.Entry(at)
		return err == nil && !record.Log.GivenBetween(record).Through.After(moment)
	}
	return isOldEnough(held) || slices.ContainsFunc(forest.Lives, func(life *lineage.Life) bool {
		if life.FollowsGap() { // nothing says which events it has
			return false
		}
		pos, has, err := life.Locate(forest.Room.Origins.ID(event), held.Pos, false)
		return err == nil && has && pos > life.Base && isOldEnough(life.Place(pos))
	})
}
