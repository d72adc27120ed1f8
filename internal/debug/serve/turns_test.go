package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
)

func TestOnlySoManyWorkOrWaitHoweverLongTheirWorkHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const atOnce, asking = 2, 300
		var begun, asked atomic.Int64
		read := newTurns(atOnce).limit(func(*http.Request) (answer, error) {
			begun.Add(1)
			time.Sleep(time.Hour) // deaf to its context
			panic("and then it fails")
		})
		rush := func() (refused, timedOut int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			failures := make(chan error)
			for range asking {
				go func() {
					_, err := read(httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("/", asked.Add(1)), nil))
					failures <- err
				}()
			}
			for range asking {
				if err := <-failures; errors.Is(err, errBusy) {
					refused++
				} else if errors.Is(err, context.DeadlineExceeded) {
					timedOut++
				}
			}
			return refused, timedOut
		}
		const places = atOnce * (1 + waitingPerTurn)
		// The second rush finds the first one's work still in its places, and the third finds it gone.
		for _, want := range []struct{ admitted, begun int }{{places, atOnce}, {places - atOnce, atOnce}, {places, 2 * atOnce}} {
			refused, timedOut := rush()
			Equal(t, "refused and timed out", [2]int{refused, timedOut}, [2]int{asking - want.admitted, want.admitted})
			Equal(t, "begun", int(begun.Load()), want.begun)
			time.Sleep(40 * time.Minute)
		}
		time.Sleep(time.Hour)
	})
}

func TestAStormOfQuestionsIsAnsweredAndRepeatsHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowReadings atomic.Int64
		read := newTurns(8).limit(func(r *http.Request) (answer, error) {
			began, takes := time.Now(), 100*time.Millisecond
			if r.URL.Path == "/slow" {
				slowReadings.Add(1)
				takes = 10 * time.Second
			}
			time.Sleep(takes)
			return began, nil
		})
		var askers sync.WaitGroup
		ask := func(path string, within time.Duration) {
			askers.Go(func() {
				asked := time.Now()
				began, err := read(httptest.NewRequest(http.MethodGet, path, nil))
				if err != nil || began.(time.Time).Before(asked) || time.Since(asked) > within {
					t.Errorf("%s, asked at %v: read from %v, answered after %v, error %v", path, asked, began, time.Since(asked), err)
				}
			})
		}
		for range 200 {
			ask("/slow", 20*time.Second)
			time.Sleep(time.Millisecond)
		}
		for room := range 200 {
			ask(fmt.Sprint("/", room), 3*time.Second)
		}
		askers.Wait()
		Equal(t, "readings of the slow question", int(slowReadings.Load()), 2)
	})
}

func TestWhileMemoryIsShortOneQuestionGoesOnAndAllAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, shortAt = 1000, 1500
		var held atomic.Int64
		read := newShortage(func() bool { return held.Load() > shortAt }).limit(func(r *http.Request) (answer, error) {
			for range each {
				defer held.Add(-1)
				if held.Add(1) > shortAt+each {
					return nil, errors.New("out of memory")
				}
				if wait.For(r.Context(), time.Millisecond) != nil {
					return "a refusal", nil //nolint:nilerr // as a question that was cut short may give
				}
			}
			return "the answer", nil
		})
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				Equal(t, "what a reader gets", fmt.Sprint(read(httptest.NewRequest(http.MethodGet, "/", nil))), "the answer<nil>")
			})
		}
		readers.Wait()
	})
}

// slowReader takes a minute over an answer.
type slowReader struct{ *httptest.ResponseRecorder }

func (slowReader) Write(body []byte) (int, error) {
	time.Sleep(time.Minute)
	return len(body), nil
}

func TestSlowReadersHoldOnlySoManyBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := New(Options{Log: slog.New(slog.DiscardHandler)}), httptest.NewRequest(http.MethodGet, "/case", nil)
		send := func(size int) int {
			reader := slowReader{httptest.NewRecorder()}
			go s.write(reader, r, http.StatusOK, download{"a.case", make([]byte, size)})
			synctest.Wait()
			return reader.Code
		}
		Equal(t, "statuses", []int{send(mostUnsentBytes), send(2 * largeAnswerBytes), send(largeAnswerBytes)}, []int{200, 503, 200})
		time.Sleep(2 * time.Minute)
		Equal(t, "once they are done", send(2*largeAnswerBytes), 200)
		time.Sleep(2 * time.Minute)
	})
}
