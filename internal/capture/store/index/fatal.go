package index

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// pebbleLogger takes what Pebble logs.
type pebbleLogger struct{ index *Index }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.index.options.Logger.Error("index: " + fmt.Sprintf(format, args...))
}

// Fatalf fails the store. Pebble expects it to end the process, and otherwise carries on: after a failed
// commit or a broken invariant its calls report success. So the index is then used no more.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := l.index.health.Fail(fmt.Errorf(format, args...))
	l.index.broken.Store(&err)
}

// checked returns the error of a call to Pebble, or else any that Pebble has told only to Fatalf.
func (x *Index) checked(err error) error {
	if broken := x.broken.Load(); err == nil && broken != nil {
		return *broken
	}
	return classify(err)
}

func (x *Index) commit(batch *pebble.Batch) error {
	if err := x.checked(nil); err != nil {
		return err // it would wait for ever behind a commit that has failed
	}
	return x.checked(batch.Commit(pebble.NoSync))
}
