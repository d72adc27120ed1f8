package source

import (
	"context"
	"slices"
	"sync"
	"time"
)

// unremarkable is how long a wait goes untold. Sound recorders answer sooner.
const unremarkable = 500 * time.Millisecond

// waits is what one question has waited for. Its searches, verdicts and retries share it, so that each doesn't wait anew.
type waits struct {
	tell   func(awaited string)
	inVain sync.Map // as a set
	notes  sync.Map // see OfQuestion

	mu       sync.Mutex
	total    time.Duration // before since
	since    time.Time     // when underWay last changed
	underWay int           // waits may overlap, and then count once
	told     map[string]bool
	each     map[string]time.Duration
	ended    []Wait
}

// Wait is a stretch of time for which a question waited.
type Wait struct {
	For   string
	Began time.Time
	Took  time.Duration
}

type waitsKey struct{}

// ForQuestion returns the context for all the reads of one question.
// Tell, unless it is nil, is called on any goroutine, once for each thing that keeps the question waiting.
func ForQuestion(ctx context.Context, tell func(awaited string)) context.Context {
	return context.WithValue(ctx, waitsKey{}, &waits{tell: tell, told: map[string]bool{}, each: map[string]time.Duration{}})
}

// IsForQuestion reports whether a context comes from ForQuestion.
func IsForQuestion(ctx context.Context) bool { return ctx.Value(waitsKey{}) != nil }

// OfQuestion returns the T that a question keeps under a comparable key, and that starts as the zero one. Outside of a question it returns nil.
func OfQuestion[T any](ctx context.Context, key any) *T {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return nil
	}
	note, _ := w.notes.LoadOrStore(key, new(T))
	return note.(*T)
}

// Waited returns how long the question has waited so far. Outside of one, that is zero.
func Waited(ctx context.Context) time.Duration {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count(0)
	return w.total
}

// IsKeptWaiting reports whether the question is waiting, and has done so for some time in all.
func IsKeptWaiting(ctx context.Context, least time.Duration) bool {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count(0)
	return w.underWay > 0 && w.total >= least
}

// Waits lists the question's waits that are over, in the order in which they began. One may lie within another.
func Waits(ctx context.Context) []Wait {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.SortedStableFunc(slices.Values(w.ended), func(a, b Wait) int { return a.Began.Compare(b.Began) })
}

// count brings the total up to date, and adds to the waits that are under way. It needs w.mu.
func (w *waits) count(begun int) {
	now := time.Now()
	if w.underWay > 0 {
		w.total += now.Sub(w.since)
	}
	w.since, w.underWay = now, w.underWay+begun
}

type leadKey struct{}

// ForLead returns the context for the reads of a question that has been refused. They are worth only what is left of its wait.
func ForLead(ctx context.Context) context.Context { return context.WithValue(ctx, leadKey{}, true) }

// IsForLead reports whether a context comes from ForLead.
func IsForLead(ctx context.Context) bool { return ctx.Value(leadKey{}) != nil }

type putOffKey struct{}

// NotePutOff has the question remember that it has put off a refusal, for what may be on its way.
func NotePutOff(ctx context.Context) { NoteInVain(ctx, putOffKey{}) }

// WasPutOff reports whether NotePutOff was called in this question. Its further tries are worth only what is left of its wait.
func WasPutOff(ctx context.Context) bool { return WasInVain(ctx, putOffKey{}) }

// NoteInVain has the question remember that it has waited for something, which must be comparable, to no avail.
func NoteInVain(ctx context.Context, awaited any) {
	if w, inQuestion := ctx.Value(waitsKey{}).(*waits); inQuestion {
		w.inVain.Store(awaited, true)
	}
}

// WasInVain reports whether NoteInVain was called for something in this question.
func WasInVain(ctx context.Context, awaited any) bool {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return false
	}
	_, was := w.inVain.Load(awaited)
	return was
}

// Await counts the time until done is called as the question's wait for something.
func Await(ctx context.Context, awaited string) (done func()) {
	w, inQuestion := ctx.Value(waitsKey{}).(*waits)
	if !inQuestion {
		return func() {}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count(1)
	began, telling := time.Now(), time.AfterFunc(unremarkable-w.each[awaited], func() { w.tellOnce(awaited) })
	return func() {
		telling.Stop()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.count(-1)
		took := time.Since(began)
		w.each[awaited] += took
		w.ended = append(w.ended, Wait{For: awaited, Began: began, Took: took})
	}
}

func (w *waits) tellOnce(awaited string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tell != nil && !w.told[awaited] {
		w.told[awaited] = true
		w.tell(awaited)
	}
}
