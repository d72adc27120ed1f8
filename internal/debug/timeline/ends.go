package timeline

import (
	"time"

	"example.com/splitpoint/history"
)

// HasDeparted reports whether a log has ended, and has since expired whole.
func (l *Log) HasDeparted() bool { return l.Expired > 0 && l.Expired >= l.End && l.Ended() }

// TimeOfLast is the time of a log's last record that counts, or zero if none is at hand.
func (l *Log) TimeOfLast(counts func(*Entry) bool) time.Time {
	for pos := l.End; pos > l.Expired; pos-- {
		if record, err := l.At(pos); err != nil {
			break
		} else if counts(record) {
			return time.Unix(0, record.Time).UTC()
		}
	}
	return time.Time{}
}

// OwnHash returns the one that a record gives, or nothing if it gives none or can't be read.
func (r *Room) OwnHash(at history.Place) string {
	l, err := r.Log(at.Replica)
	if err != nil || at.Pos <= l.Expired {
		return ""
	}
	if record, err := l.At(at.Pos); err == nil && record.Extra != nil {
		return record.Extra.OwnHash
	}
	return ""
}

// MayShareOwnHash reports whether a restore's own hash doesn't rule out that it is the state at some place.
func (r *Room) MayShareOwnHash(state, restore history.Place) bool {
	left, loaded := r.OwnHash(state), r.OwnHash(restore)
	return left == "" || loaded == "" || left == loaded
}
