package pump

import (
	"log/slog"

	"example.com/splitpoint/history"
)

func (l *Log) warn(cause error) {
	l.recorder.warn(&Error{Room: l.id.Room, Replica: l.id.Replica, Err: cause})
}

func (r *Recorder) warn(err error) {
	if notify := r.options.OnWarning; notify != nil {
		notify(err)
	} else {
		slog.Warn("splitpoint recorder", "warning", err)
	}
}

// warnOfSeam warns if an entry begins a run that only values join to the one before. Given positions join it by themselves.
func (w *writer) warnOfSeam(e *entry, kind history.Kind) {
	reopens := e.number == 1 && e.flags&entryCounted != 0 && w.after > 0
	if !reopens || kind == history.Restore {
		return
	}
	r := w.log.recorder
	byOurHost := !w.recovered && r.options.Input == Host
	if byOurHost && !r.warnedOfSeam.Swap(true) {
		w.log.warn(ErrNoRestore)
	}
}
