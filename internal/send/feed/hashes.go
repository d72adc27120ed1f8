package feed

import (
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/recorder"
)

// A writer may ask for a check's state hash, to put in a page. It is told that at once, and again with the
// check's position once that is saved, since only then is an automatic position known.

// hashPatience is how long a hash waits for its check to be saved.
const hashPatience = 10 * time.Second

// toldHash is a check that waits for that.
type toldHash struct {
	log    *recorder.Log
	fields []byte      // of its notice, with no closing brace
	pos    history.Pos // or zero, if that is automatic
	number uint64      // in its run, if so
	told   time.Time
}

// tellHash takes the check that a log was just given, from the input's line of some number.
func (a *ackPrinter) tellHash(log *recorder.Log, check *lines.Line, number uint64) {
	fields := fmt.Appendf(appendLogName(nil, logName{check.Room, check.Replica}), `,"line":%d,"hash":"%s"`, number, check.Record.Extra.State)
	a.addNotice(slices.Concat(fields, []byte("}\n")))
	told := toldHash{log, fields, check.Record.Pos, log.LastCounted().Number, time.Now()}
	a.mu.Lock()
	defer a.mu.Unlock()
	if isLeftOut := told.pos == 0 && told.number == 0; !isLeftOut && !a.closed && len(a.hashes) < mostNotices {
		a.hashes = append(a.hashes, told)
		a.wakeUp() // it may be saved already
	}
}

// placeHashes returns the second notices of the checks that are now saved.
func (a *ackPrinter) placeHashes() (notices [][]byte) {
	a.mu.Lock()
	waiting := a.hashes
	a.hashes = nil
	a.mu.Unlock()
	waiting = slices.DeleteFunc(waiting, func(h toldHash) bool {
		pos, isSaved := h.position()
		if isSaved {
			notices = append(notices, fmt.Appendf(h.fields, `,"pos":%d}`+"\n", pos))
		}
		return isSaved || time.Since(h.told) > hashPatience
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hashes = append(waiting, a.hashes...)
	return notices
}

func (h toldHash) position() (pos history.Pos, isSaved bool) {
	if h.pos != 0 {
		return h.pos, h.log.Saved() >= h.pos
	} else if hook.SavedNumber(h.log) < h.number {
		return 0, false
	}
	return history.Pos(hook.Offset(h.log) - 1 + h.number), true
}
