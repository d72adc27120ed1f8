package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAWriterCountsAsBufferedUntilItFlushesAShortLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reading, writing := io.Pipe()
		defer writing.Close()
		in := newInput(reading)
		go func() {
			for err := error(nil); err == nil; {
				_, err = in.Next()
			}
		}()
		for _, step := range []struct {
			what, text string
			buffered   bool
		}{
			{"a full buffer", likes(1, 35), true},
			{"a short line", likes(36, 36), false},
			{"a later batch", likes(37, 99), false},
		} {
			Must(io.WriteString(writing, step.text))
			time.Sleep(2 * idleTime)
			Equal(t, "buffered after "+step.what, in.buffered(), step.buffered)
		}
	})
}

func TestAnEmptyLineShowsAFlushAlsoAtTheEndOfALargeRead(t *testing.T) {
	for text, buffered := range map[string]bool{
		likes(1, 35) + "\n":                            false,
		strings.ReplaceAll(likes(1, 35), "\n", "\n\n"): true,
	} {
		synctest.Test(t, func(t *testing.T) {
			in := newInput(strings.NewReader(text))
			for err := error(nil); err == nil; {
				_, err = in.Next()
			}
			time.Sleep(2 * idleTime)
			Equal(t, "buffered", in.buffered(), buffered)
		})
	}
}
