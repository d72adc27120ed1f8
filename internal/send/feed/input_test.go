package feed

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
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

func TestAWriterThatAFullPipeHeldUpGetsTimeToGoOn(t *testing.T) {
	reading, writing, err := os.Pipe()
	Check(err)
	in, taken := newInput(reading), make(chan struct{})
	Must(writing.WriteString(strings.Repeat("\n", 2*largeRead)))
	go func() {
		defer reading.Close()
		Must(in.Next())
		close(taken)
		_, _ = in.Next()
	}()
	defer writing.Close()
	defer time.AfterFunc(5*refillTime, func() { _, _ = writing.WriteString(likes(1, 1)) }).Stop()
	began := time.Now()
	Check(in.drained(t.Context()))
	select {
	case <-taken:
	default:
		if waited := time.Since(began); waited < blockedTime {
			t.Errorf("it counts as drained after %v, before the writer's next line", waited)
		}
		<-taken
	}
}

func TestAWriterOfWholePagesIsDrainedThoughItNeverRestsForLong(t *testing.T) {
	t.Parallel()
	reading, writing, err := os.Pipe()
	Check(err)
	in := newInput(reading)
	ctx, cancel := context.WithTimeout(t.Context(), 20*blockedTime)
	defer cancel()
	page := strings.Repeat(" ", largeRead-len(likes(1, 1))) + likes(1, 1)
	go func() {
		defer writing.Close()
		for err := error(nil); err == nil; err = wait.For(ctx, 2*refillTime) {
			Must(writing.WriteString(page))
		}
	}()
	Must(in.Next())
	go func() {
		defer reading.Close()
		for err := error(nil); err == nil; {
			_, err = in.Next()
		}
	}()
	if err := in.drained(ctx); err != nil {
		t.Errorf("it never counts as drained: %v", err)
	}
}
