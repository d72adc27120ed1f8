package recorder_test

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestALogThatIsOpenedAgainWithNoRestoreIsWarnedOfOnce(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var warned []error
		rec := w.start(recorder.Options{
			OnWarning: func(err error) { warned = append(warned, err) },
			OnError:   func(err error) { w.Error(err) },
		})
		run := func(room string, give func(*recorder.Log) error) {
			log := w.open(rec, room)
			w.must(errors.Join(give(log), log.Close(), rec.Flush(w.soon())))
		}
		for n := 1; n <= 3; n++ {
			run("restored", func(l *recorder.Log) error { return errors.Join(l.Restore(stateAfter(0)), l.Append(counted(1))) })
			run("numbered", func(l *recorder.Log) error { return l.Append(event(n)) })
			run("bare", func(l *recorder.Log) error { return l.Append(counted(n)) })
			run("bare too", func(l *recorder.Log) error { return l.Append(counted(n)) })
			if n == 1 {
				Equal(w.T, "the warnings of first runs", len(warned), 0)
			}
		}
		Equal(w.T, "the warnings", warned, []error{&recorder.Error{Room: "bare", Replica: "a", Err: recorder.ErrNoRestore}})
		w.expect("bare", "1-3 closed")
	})
}
