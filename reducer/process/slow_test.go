package process

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

func TestASlowStarterIsStartedABoundedNumberOfTimes(t *testing.T) {
	for name, c := range map[string]struct {
		shared  bool
		startUp string
		most    int
	}{"alone": {false, "1.5", 6 * maxCopies}, "shared": {true, "6", 20 * maxCopies}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			starts := filepath.Join(t.TempDir(), "starts")
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			r := New(ctx, Options{
				Shared: c.shared, Timeout: time.Minute, Command: "echo >>" + starts + "; sleep " + c.startUp + "; " + answering(`{"after":{}}`),
				Unflushed: func() { t.Error("it was said not to flush") },
			})
			defer r.Close()
			started := func() int { return len(expect.Must(os.ReadFile(starts))) }
			var answers atomic.Int64
			var callers sync.WaitGroup
			for range 40 {
				callers.Go(func() {
					for answers.Load() < 2000 && ctx.Err() == nil {
						if _, err := apply(r, "0"); err == nil {
							answers.Add(1)
						}
						if started() > c.most {
							cancel()
						}
					}
				})
			}
			if callers.Wait(); ctx.Err() != nil {
				t.Errorf("%d starts for %d answers", started(), answers.Load())
			}
		})
	}
}

func TestACommandThatDoesNotFlushIsToldOf(t *testing.T) {
	t.Parallel()
	told := 0
	r := New(t.Context(), Options{Command: echo + " | cat", Unflushed: func() { told++ }})
	defer r.Close()
	for range 2 * unflushedAfter {
		expect.Must(apply(r, "0"))
	}
	if told != 1 {
		t.Errorf("told %d times", told)
	}
}

func TestEachEventOfAHeldStateHasTheWholeTimeout(t *testing.T) {
	t.Parallel()
	r := New(t.Context(), Options{Timeout: 10 * time.Second, Command: `while read -r l; do case $l in
		*'"payload"'*'"payload"'*) sleep 600;;
		*'"events"'*) echo '{"after":{"hashes":["h"]}}';;
		*) echo '{"after":{},"holds":true}';;
	esac; done`})
	defer r.Close()
	expect.Must(apply(r, "1"))
	events := []reducer.Event{{Payload: []byte("1")}, {Payload: []byte("2")}}
	_, err := expect.Must(r.Load("", []byte("1"))).Apply(events...)
	expect.Equal(t, "the caller is to load it again", errors.Is(err, reducer.ErrUnloaded), true)
	hashes := expect.Must(expect.Must(r.Load("", []byte("1"))).Apply(events...))
	expect.Equal(t, "the hashes then", len(hashes), 2)
}

func TestHungStatesDoNotHoldUpOthers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hung := filepath.Join(t.TempDir(), "hung")
	r := New(ctx, Options{Shared: true, Timeout: time.Hour, Command: `while read -r l; do case $l in
		*'"hang"'*) echo >>` + hung + `; sleep 600;;
		*'"events"'*) echo '{"after":{"hashes":["h"]}}';;
		*) echo '{"after":{},"holds":true}';;
	esac; done`})
	expect.Must(apply(r, "1"))
	replay := func(payload string) error {
		for {
			state, err := r.Load("", []byte("1"))
			if err != nil {
				return err
			}
			_, err = state.Apply(reducer.Event{Payload: []byte(payload)})
			if state.Close(); !errors.Is(err, reducer.ErrUnloaded) {
				return err
			}
		}
	}
	neighbour := expect.Must(r.Load("", []byte("1")))
	var hanging sync.WaitGroup
	for range maxCopies + 2 {
		hanging.Go(func() { _ = replay(`"hang"`) })
	}
	for lines := 0; lines < maxCopies+2 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		text, _ := os.ReadFile(hung)
		lines = len(text)
	}
	if err := replay("1"); err != nil {
		t.Errorf("a new state: %v", err)
	}
	if _, err := neighbour.Save(); !errors.Is(err, reducer.ErrUnloaded) || ctx.Err() != nil {
		t.Errorf("a state in a copy that hangs: %v", err)
	}
	neighbour.Close()
	cancel()
	hanging.Wait()
}

func TestASlowCopyKeepsItsStateAndDropsThoseGivenUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := New(t.Context(), Options{Shared: true, Timeout: time.Hour, Command: `while read -r l; do echo "$l" >>` + dir + `/log; case $l in
		*'"events"'*) touch ` + dir + `/asked; until [ -e ` + dir + `/go ]; do sleep 0.05; done; echo '{"after":{"hashes":["h"]}}';;
		*) echo '{"after":{},"holds":true}';;
	esac; done`})
	expect.Must(apply(r, "1"))
	slow, other := expect.Must(r.Load("", []byte("1"))), expect.Must(r.Load("", []byte("1")))
	var applying sync.WaitGroup
	applying.Go(func() { expect.Must(slow.Apply(reducer.Event{Payload: []byte("1")})) })
	for _, err := os.Stat(dir + "/asked"); err != nil; _, err = os.Stat(dir + "/asked") {
		time.Sleep(10 * time.Millisecond)
	}
	other.Close()
	expect.Check(os.WriteFile(dir+"/go", nil, 0o600))
	applying.Wait()
	expect.Must(slow.Save())
	expect.Check(r.Close())
	if log := string(expect.Must(os.ReadFile(dir + "/log"))); !strings.HasSuffix(log, `{"handle":2,"drop":true}`+"\n"+`{"handle":1,"save":true}`+"\n") {
		t.Errorf("the command read\n%s", log)
	}
}

func TestAnAnswerThatOverflowsABufferEarnsLittleTrust(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := New(ctx, Options{Timeout: time.Hour, Command: `while read -r l; do case $l in *long*) ;; *) cat >/dev/null;; esac; echo '{"after":{}}'; done`})
	defer r.Close()
	for _, payload := range []string{`"long"`, `"long"`, `"long"`, `"long"`, "0"} {
		if _, err := apply(r, payload); err != nil {
			t.Fatal(err)
		}
	}
}
