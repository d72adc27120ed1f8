package compare

import (
	"errors"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// A reducer may give two outcomes from one input, and so differ or pass by luck. To repeat every replay would
// cost many times the comparison. So each room's first difference is repeated, and a sample of the events that pass:
// some that are evenly spread, and the first of each kind (kinds.go).

// sampleSize is how many events of a query are evenly spread.
const sampleSize = 32

// shareOfSample returns how many of them come from the nth of some rooms.
func shareOfSample(nth, rooms int) int { return (nth+1)*sampleSize/rooms - nth*sampleSize/rooms }

// sample repeats some events, evenly spread over a range.
func (x *examination) sample(r timeline.Skimmed, share int) error {
	length := r.To + 1 - r.From
	picks := make([]history.Pos, min(history.Pos(share), length))
	for i := range picks {
		picks[i] = r.From + history.Pos(2*i+1)*length/history.Pos(2*len(picks))
	}
	return x.repeat(r.Log, picks)
}

// repeat gives a round of replays to the events at some positions, in order, unless the room differs already. One that varies is a difference.
func (x *examination) repeat(log *timeline.Log, picks []history.Pos) error {
	x.deciding.Lock()
	defer x.deciding.Unlock()
	held := recordedState{examination: x}
	for _, pos := range picks {
		if x.found.any.Load() || len(log.Lacks(pos, pos)) > 0 {
			continue
		}
		e, err := log.At(pos)
		if err != nil {
			return err
		} else if !x.counts(e.Record) || !e.Changed() {
			continue
		}
		if varies, err := x.varies(e, &held, time.Now()); err != nil {
			return err
		} else if varies {
			x.noteVarying(e)
		}
	}
	return nil
}

func (x *examination) noteVarying(e *timeline.Entry) {
	x.found.add(e, nil)
	x.replayer.TakeAsVarying(e.ID)
}

// judgeSecondTry is for a record that the screen's replay missed, and the next one gave. That is two outcomes
// from one input, unless the screen missed it only by not knowing how an earlier release rounded numbers.
func (x *examination) judgeSecondTry(e *timeline.Entry) (finding, error) {
	if e.Rounding != canon.Printed {
		if again, err := replayAlone(x.replayer, &timeline.Entry{Record: e.Record}); err != nil || again.Verdict() != replay.Right {
			return finding{verdict: replay.Right}, err
		}
	}
	return finding{verdict: replay.Wrong, varies: true}, nil
}

// repeatFirst notes whether the first difference has several outcomes.
func (x *examination) repeatFirst(room *timeline.Room) error {
	log, err := room.Log(x.first.at.Replica)
	if err != nil {
		return err
	}
	e, err := log.At(x.first.at.Pos)
	if err == nil {
		x.first.varies, err = x.varies(e, &recordedState{examination: x}, time.Now().Add(replay.RepeatFor))
	}
	return err
}

func (x *examination) varies(e *timeline.Entry, held *recordedState, deadline time.Time) (bool, error) {
	result, err := x.replayer.RunWith(e, replay.Before(e), replay.Wants{}, held.before(e))
	if errors.Is(err, replay.ErrLacksKey) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return x.replayer.Varies(result, deadline)
}
