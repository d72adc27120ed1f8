package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/reducer"
)

// echo answers with the request's payload as the key k.
const echo = `sed -e 's/.*"payload":\(.*\),"before".*/{"after":{"k":\1}}/'`

func answering(line string) string { return `while read -r l; do printf '%s\n' '` + line + `'; done` }

func apply(r *Reducer, payload string, keys ...history.Change) ([]history.Change, error) {
	if keys == nil {
		keys = []history.Change{{Key: "k"}}
	}
	return keys, r.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 4}, Payload: []byte(payload)}, keys)
}

func TestEachCallerGetsItsOwnAnswer(t *testing.T) {
	for name, command := range map[string]string{
		"flushes each line":    `while read -r l; do printf '%s\n' "$l" | ` + echo + `; done`,
		"flushes at the end":   echo + " | cat",
		"reads all, then acts": `all=$(cat); printf '%s' "$all" | ` + echo,
		"slow to start":        "sleep 0.5; " + echo,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := New(t.Context(), Options{Command: command})
			var callers sync.WaitGroup
			for caller := range 4 {
				callers.Go(func() {
					for i := range 3 {
						want := strconv.Itoa(100*caller + i)
						if keys, err := apply(r, want); err != nil || string(keys[0].After) != want {
							t.Errorf("got %s, %v; want %s", keys[0].After, err, want)
						}
					}
				})
			}
			callers.Wait()
			if err := r.Close(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEveryRequestIsSentOnce(t *testing.T) {
	log := filepath.Join(t.TempDir(), "requests")
	r := New(t.Context(), Options{Command: "tee -a " + log + " | " + echo})
	if _, err := os.Stat(log); err == nil {
		t.Fatal("the command started before it was needed")
	}
	keys := []history.Change{{Key: "<\n>", Before: []byte(`[1]`)}, {Key: "k"}}
	for range 5 {
		if err := r.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 4}, Payload: []byte("7"), Build: "v2"}, keys); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	want := strings.Repeat(`{"id":"a:4","payload":7,"before":{"<\n>":[1],"k":null},"build":"v2"}`+"\n", 5)
	if got, _ := os.ReadFile(log); string(got) != want {
		t.Errorf("the command read\n%swant\n%s", got, want)
	}
}

func TestAnswersAreCanonical(t *testing.T) {
	r := New(t.Context(), Options{Command: answering(` { "after" : {"gone":null, "new": {"z":1.0, "a":9007199254740993}} }`)})
	defer r.Close()
	one := []byte("1")
	keys, err := apply(r, "0", history.Change{Key: "gone", Before: one, After: one},
		history.Change{Key: "left out", Before: one, After: one}, history.Change{Key: "new"})
	got := fmt.Sprintf("%s|%s|%s", keys[0].After, keys[1].After, keys[2].After)
	if want := `|1|{"a":9007199254740993,"z":1}`; err != nil || got != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}

func TestLargePayload(t *testing.T) {
	r := New(t.Context(), Options{Command: echo})
	defer r.Close()
	payload := `"` + strings.Repeat("x", 1<<20) + `"`
	if keys, err := apply(r, payload); err != nil || string(keys[0].After) != payload {
		t.Errorf("got %d bytes, %v", len(keys[0].After), err)
	}
}

func TestRejection(t *testing.T) {
	r := New(t.Context(), Options{Command: answering(`{"rejected":"unknown op"}`)})
	defer r.Close()
	if _, err := apply(r, "0"); !errors.Is(err, reducer.ErrRejected) {
		t.Errorf("got %v, want a rejection", err)
	}
}

func TestFailuresAreErrorsAndNotRejections(t *testing.T) {
	for name, c := range map[string]struct{ command, want string }{
		"crash":         {"read -r l; echo boom >&2; exit 7", "exit status 7): its standard error ends:\nboom"},
		"not found":     {"./no-such-reducer", "exit status 127"},
		"no answer":     {"cat >/dev/null", "ended without an answer"},
		"garbage":       {answering("hello"), "not JSON"},
		"no after":      {answering(`{"error":"oops"}`), `want {"after":{...}}`},
		"null after":    {answering(`{"after":null}`), `want {"after":{...}}`},
		"two answers":   {answering(`{"after":{}}` + "\n" + `{"after":{}}`), "more"},
		"a late answer": {answering(`{"after":{}}`) + `; echo '{"after":{}}'`, "more"},
		"fails at exit": {answering(`{"after":{}}`) + "; exit 3", "exit status 3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := New(t.Context(), Options{Command: c.command})
			_, err := apply(r, "0")
			err = errors.Join(err, r.Close())
			if err == nil || errors.Is(err, reducer.ErrRejected) || !strings.Contains(private.Reveal(err), c.want) {
				t.Errorf("got %v, want an error with %q", err, c.want)
			}
		})
	}
}

func TestNoErrorQuotesWhatTheCommandWrote(t *testing.T) {
	for _, command := range []string{
		`read -r l; echo "$l" >&2; exit 1`,
		`read -r l; echo "$l" >&2; sleep 600`,
		`read -r l; echo "$l"`,
		`read -r l; echo "no JSON $l"`,
		`read -r l; printf '{"after":{}}\n%s\n' "$l"`,
		`read -r l; echo '{"after":{}}'; cat; echo "$l"`,
		`read -r l; echo '{"after":{}}'; cat; echo "$l" >&2; exit 1`,
		`sed 's/.*"payload":\(.*\),"before".*/{"rejected":\1}/'`,
	} {
		r := New(t.Context(), Options{Command: command, Timeout: 2 * time.Second})
		_, err := apply(r, `"4111-1111"`)
		if err = errors.Join(err, r.Close()); err == nil || strings.Contains(err.Error(), "4111") || !strings.Contains(private.Reveal(err), "4111") {
			t.Errorf("%s: got %v", command, err)
		}
	}
}

func TestHangsDoNotHoldUpOtherCallersOfASharedReducer(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	r := New(ctx, Options{Shared: true, Timeout: time.Hour, Command: `while read -r l; do case $l in *hang*) sleep 600;; esac; echo '{"after":{}}'; done`})
	failures := make(chan error)
	for range maxSlow + 2 {
		go func() {
			_, err := apply(r, `"hang"`)
			failures <- err
		}()
	}
	for range 2 {
		if err := <-failures; !strings.Contains(err.Error(), "cut off") {
			t.Errorf("got %v", err)
		}
	}
	if _, err := apply(r, "0"); err != nil {
		t.Error(err)
	}
	cancel()
	for range maxSlow {
		if err := <-failures; !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	}
}

func TestHangTimesOut(t *testing.T) {
	for _, command := range []string{"sleep 600", "yes ''"} {
		r := New(t.Context(), Options{Command: command, Timeout: 200 * time.Millisecond})
		if _, err := apply(r, "0"); err == nil || !strings.Contains(err.Error(), "no answer within 200ms") {
			t.Errorf("%s: got %v, want a timeout", command, err)
		}
		r.Close()
	}
}

func TestCancelKillsPastTheShell(t *testing.T) {
	fifo := filepath.Join(t.TempDir(), "alive")
	if err := syscall.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := New(ctx, Options{Command: "sleep 600 >" + fifo + " & wait"})
	defer r.Close()
	applied := make(chan error)
	go func() {
		_, err := apply(r, "0")
		applied <- err
	}()
	alive, err := os.Open(fifo) // returns once the grandchild holds the other end
	if err != nil {
		t.Fatal(err)
	}
	defer alive.Close()
	cancel()
	if err := <-applied; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want a cancellation", err)
	}
	if err := alive.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Skip("this system has no deadlines on a FIFO")
	}
	if _, err := io.ReadAll(alive); err != nil {
		t.Errorf("the grandchild lives on: %v", err)
	}
}

func FuzzReadAnswer(f *testing.F) {
	f.Add([]byte(`{"after":{"k":{"b":1.0,"a":[null]}}}`))
	f.Add([]byte(`{"rejected":"no"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		first, second := []history.Change{{Key: "k"}}, []history.Change{{Key: "k"}}
		if new(child).readAnswer(line, first, reach{}) != nil {
			return
		}
		again := fmt.Appendf(nil, `{"after":{"k":%s}}`, appendValue(nil, first[0].After))
		if err := new(child).readAnswer(again, second, reach{}); err != nil || string(first[0].After) != string(second[0].After) {
			t.Errorf("%s is not canonical: it becomes %s, %v", first[0].After, second[0].After, err)
		}
	})
}

// BenchmarkApply times one caller against commands that do and don't flush.
func BenchmarkApply(b *testing.B) {
	const python = `python3 -c 'import sys, json` + "\n" + `for l in sys.stdin: print(json.dumps({"after": {"k": json.loads(l)["payload"]}}))'`
	for _, c := range [][2]string{
		{"python", python},
		{"python-buffered", "env -u PYTHONUNBUFFERED " + python},
		{"jq", `jq --unbuffered -c '{after:{k:.payload}}'`},
		{"jq-buffered", `jq -c '{after:{k:.payload}}'`},
	} {
		b.Run(c[0], func(b *testing.B) {
			r := New(b.Context(), Options{Command: c[1]})
			defer r.Close()
			for b.Loop() {
				if _, err := apply(r, "1"); err != nil {
					b.Skip(err)
				}
			}
		})
	}
}

func TestAHeldStatesRejectionSaysThatItThrew(t *testing.T) {
	r := New(t.Context(), Options{Command: `while read -r l; do case $l in
		*'"events"'*) echo '{"rejected":"sold","threw":true}';;
		*) echo '{"after":{},"holds":true}';;
	esac; done`})
	defer r.Close()
	expect.Must(apply(r, "1"))
	threw := false
	_, err := expect.Must(r.Load("", []byte("1"))).Apply(reducer.Event{Payload: []byte("1"), Threw: &threw})
	if !errors.Is(err, reducer.ErrRejected) || !threw {
		t.Errorf("got %v, and threw is %t", err, threw)
	}
}

func TestAHeldStateIsLostWithItsCopyOfTheCommand(t *testing.T) {
	r := New(t.Context(), Options{Command: `while read -r l; do case $l in
		*'"crash"'*) exit 1;;
		*'"events"'*) echo '{"after":{"hashes":["h"]}}';;
		*) echo '{"after":{},"holds":true}';;
	esac; done`})
	load := func() reducer.Held { return expect.Must(r.Load("", []byte("1"))) }
	if load() != nil {
		t.Fatal("a command was sent a handle before it said that it holds states")
	}
	expect.Must(apply(r, "1"))
	first, second, event := load(), load(), reducer.Event{Payload: []byte("1")}
	if _, err := first.Apply(reducer.Event{Payload: []byte(`"crash"`)}); err == nil || errors.Is(err, reducer.ErrUnloaded) {
		t.Errorf("a crash gave %v", err)
	}
	third := load()
	if _, err := second.Apply(event); !errors.Is(err, reducer.ErrUnloaded) {
		t.Errorf("another state of that copy gave %v", err)
	}
	if hashes, err := third.Apply(event); err != nil || string(hashes[0]) != `"h"` {
		t.Errorf("a new state gave %q, %v", hashes, err)
	}
	if _, err := third.Apply(event, event); err == nil {
		t.Error("one hash passed for two events'")
	}
	expect.Check(r.Close())
}

func TestCloseReportsALineTooManyThatAnotherCallerHasMet(t *testing.T) {
	r := New(t.Context(), Options{Command: answering(`{"after":{}}` + "\n" + `{"after":{}}`)})
	_, _ = apply(r, "0")
	if err := r.Close(); err == nil || !strings.Contains(err.Error(), "more") {
		t.Errorf("Close returned %v", err)
	}
}

// A pause of the debugger just as the command exits looks the same.
func TestACleanExitIsNoFailureThoughStandardErrorStaysOpen(t *testing.T) {
	t.Parallel()
	r := New(t.Context(), Options{Command: `sleep 3 >/dev/null & while read -r l; do echo '{"after":{}}'; done`})
	expect.Check(applyAll(r, 1, "")[0].Err)
	if err := r.Close(); err != nil {
		t.Error(err)
	}
}

func TestACommandThatHasAnsweredAndNeverExitsIsNoFailure(t *testing.T) {
	t.Parallel()
	r := New(t.Context(), Options{Timeout: time.Minute, Command: answering(`{"after":{}}`) + "; sleep 600"})
	expect.Check(applyAll(r, 1, "")[0].Err)
	for _, c := range r.idle {
		c.timeout = 100 * time.Millisecond
	}
	if err := r.Close(); err != nil {
		t.Error(err)
	}
}
