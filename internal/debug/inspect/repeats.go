package inspect

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// addRepeats adds the records that applied an event again, and changed something. No cut shows those, so they are read for.
func (event *Event) addRepeats(room *timeline.Room, r *replay.Replayer) error {
	mayRepeat := marks.NewGuide(room).MayRepeat(event.ID)
	for _, log := range room.Logs {
		var listed []history.Pos
		from, last := log.Expired+1, -1
		for i, o := range event.Outcomes {
			if o.Replica != log.Replica || o.Fate != Applied && o.Fate != Inherited {
				continue
			}
			if last = i; o.Fate == Applied {
				listed = append(listed, o.Pos)
			}
		}
		if last < 0 {
			continue
		}
		if lives := log.Lives(log.End); len(listed) > 0 && listed[0] <= lives[0].End { // no earlier life can have had it
			from = listed[0] + 1
		}
		repeats, err := changingRecords(log, event.ID, mayRepeat(log, from))
		if err != nil {
			return err
		}
		for _, pos := range slices.DeleteFunc(repeats, func(pos history.Pos) bool { return slices.Contains(listed, pos) }) {
			application, err := applicationAt(log, pos, r)
			if err != nil {
				return err
			}
			application.Repeat, last = true, last+1
			event.Outcomes = slices.Insert(event.Outcomes, last, Outcome{log.Replica, Applied, application})
		}
	}
	return nil
}

// changingRecords finds the saved records of an event that changed something.
func changingRecords(log *timeline.Log, id history.ID, within history.Positions) (found []history.Pos, _ error) {
	for _, span := range within {
		for _, part := range log.Saved(span.From, span.To) {
			for e, err := range log.Scan(part.From, part.To) {
				if err != nil {
					return nil, err
				}
				if e.Kind == history.Event && e.ID == id && e.Changed() {
					found = append(found, e.Pos)
				}
			}
		}
	}
	return found, nil
}
