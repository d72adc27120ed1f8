// Package verdict answers the one question: where did a room's replicas first split?
//
// Most splits heal: a later write erases the wrong value. "The hashes differ
// here" is therefore not monotone, and no search can rule out an earlier split
// without one look at every event. The sweeper takes that look as data lands
// (sweep.go), and a query does the rest:
//
//  1. Prove the range whole, from the room's head, or refuse (extent.go).
//  2. For each pair of replicas, take the sweeper's findings, and examine what
//     lies past them (thread.go, resume.go, pages.go, and package examine). With no
//     sweeper that is the whole history: slower, and the same answer.
//  3. Pick the finding that no other precedes (choose.go).
//  4. Prove it again from the logs, and try the reducer on events around it (prove.go).
//
// A finding is one pair's view, and may be no split of the room. So step 3 passes
// over a restore that only copied a split (inherited.go) and a mistake that both
// replicas made (alike.go). It looks behind restores that no pair can judge
// (restores.go), and refuses where the cause lies before the range (earlier.go, expired.go).
//
// Bisecting the checkpoints finds a split that lasts without the sweeper. It
// gives an early lead on an unswept room, and checks the sweeper's word before
// any "agree" (bisect.go).
//
// Say a applies x, y, z and b applies y, x, z, and b gets x wrong. No prefix
// short of the end matches, and z may hide the damage. But x's two records
// disagree, so both are replayed, b's fails, and the culprit is x.
package verdict

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Query asks for a verdict.
type Query struct {
	Room         string
	Replicas     []string // all the room's, if empty
	Since, Until Bound
	States       []history.Place // none, or the two of a page: only their lineages are compared, and the range ends at them
	Reducer      reducer.Reducer
	Exhaustive   bool                    // ignore the sweeper's work, and replay every event
	Quick        bool                    // bisect only: find a lasting split, not the earliest
	Probes       bool                    // bisect even where the verdict needs no bisection, for Report.Probes
	Window       uint64                  // events between constructed cuts; zero is the default
	Progress     func(done, total int64) // optional; called from any goroutine
	Lead         func(*Culprit)          // optional; told what bisection found while a long examination runs
}

// Bound is one end of a range: a replica's position, a time, or nothing.
type Bound = timeline.Bound

// inquiry is one query at work.
type inquiry struct {
	Query
	ctx      context.Context
	src      source.Source
	replayer *replay.Replayer
	prover   *replay.Replayer // remembers nothing, so that a proof really replays
	examined atomic.Int64

	book    *marks.Book
	extent  *extent
	threads []*thread
	places  map[placeKey]history.Pos // where events were applied
	ranks   map[placeKey]history.Pos // where they rank, which for a skipped one is no record's position
	report  *Report

	anywhere bool // findings from before --since count too

	mayWait    bool     // for the sweeper: see crowded.go
	endAtMarks []uint64 // the generations that it has waited for
}

// refusal is an error that ends in a report.
type refusal struct {
	reason  source.Reason
	detail  string
	missing []source.Missing
}

func (r *refusal) Error() string { return r.detail }

// Bisect gives the verdict. A refusal is a report, not an error.
func Bisect(ctx context.Context, src source.Source, q Query) (*Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	return in.conclude(in.run)
}

func newInquiry(ctx context.Context, src source.Source, q Query) *inquiry {
	q.Window, q.Replicas = cmp.Or(q.Window, examine.DefaultWindow), slices.Compact(slices.Sorted(slices.Values(q.Replicas)))
	in := &inquiry{Query: q, ctx: ctx, src: src, replayer: replay.New(q.Reducer, 1<<16), prover: replay.New(q.Reducer, 0)}
	in.report, in.book = &Report{Replicas: q.Replicas}, in.emptyBook()
	return in
}

func (in *inquiry) emptyBook() *marks.Book {
	return marks.New(in.src, in.Room, in.Reducer, history.Pos(in.Window))
}

// conclude runs an inquiry, and turns whatever is missing into a refusal.
func (in *inquiry) conclude(run func() error) (*Report, error) {
	bytesBefore := in.src.BytesRead()
	err := run()
	var lacking *source.MissingError
	var refused *refusal
	switch {
	case errors.As(err, &refused):
	case errors.As(err, &lacking):
		if refused = refuse(lacking.Missing); err != error(lacking) { //nolint:errorlint // a wrapper has more to say
			refused.detail = err.Error()
		}
	case errors.Is(err, source.ErrUnavailable):
		refused = &refusal{reason: source.Unavailable, detail: err.Error()}
		for _, replica := range in.report.Replicas {
			refused.missing = append(refused.missing, source.Missing{Range: source.Range{Replica: replica, From: 1}, Reason: source.Unavailable})
		}
	case err != nil:
		return nil, err
	}
	r := in.report
	if refused != nil {
		r.Outcome, r.Reason, r.Detail, r.Culprit, r.Lasting = Refused, refused.reason, refused.detail, nil, nil
		for _, m := range refused.missing {
			r.Missing = append(r.Missing, Missing{Replica: m.Replica, From: m.From, Reason: m.Reason})
			if m.To != 0 {
				r.Missing[len(r.Missing)-1].To = &m.To
			}
		}
	}
	r.Room, r.Replicas, r.Reducer = in.Room, append([]string{}, r.Replicas...), in.Reducer.Name()
	r.Replayed, r.BytesRead, r.Examined = in.replayer.Calls()+in.prover.Calls(), in.src.BytesRead()-bytesBefore, in.examined.Load()
	return r, nil
}

// refuse names the gravest reason among what is missing.
func refuse(missing []source.Missing) *refusal {
	gravity := []source.Reason{source.Chain, source.Gap, source.Expired, source.Unavailable, source.Unflushed}
	r := &refusal{reason: source.Chain, detail: "the history is damaged", missing: missing}
	if len(missing) > 0 {
		gravest := slices.MinFunc(missing, func(x, y source.Missing) int {
			return cmp.Compare(slices.Index(gravity, x.Reason), slices.Index(gravity, y.Reason))
		})
		r.reason, r.detail = gravest.Reason, gravest.String()
	}
	return r
}

func (in *inquiry) run() error {
	head, _, err := in.readBookAndHead() // a query can do without marks
	if err != nil {
		return err
	}
	if err := in.measureBeyondBook(head); err != nil {
		return err
	}
	in.mayWait = len(in.extent.live) > 0 && in.Until.IsZero()
	// Head waits for no recorder, so one that has only just connected looks silent.
	if silent := in.extent.silent(); len(silent) > 0 {
		return in.judgeFresh(slices.Compact(slices.Sorted(slices.Values(append(silent, in.extent.replicas...)))))
	}
	// A split needs no wait for the flush. But examining a tail twice costs more
	// than the wait, so go ahead only where the sweeper has found something.
	// An end that was asked for has to be flushed, whatever the verdict.
	live := in.extent.live
	if len(live) > 0 && in.Until.IsZero() && len(in.extent.missing) == 0 && in.promising() {
		if err := in.judge(); err != nil || in.report.Outcome == Split {
			return err
		}
	}
	if len(live) == 0 {
		return in.judge()
	}
	if len(in.extent.missing) > 0 && !in.extent.awaited {
		return refuse(in.extent.missing)
	}
	return in.judgeFresh(live)
}

// readBookAndHead returns a head that covers all that the book does, if any can.
// If the book can't be read it says why, and leaves an empty one.
func (in *inquiry) readBookAndHead() (head source.Head, unread, err error) {
	var reading sync.WaitGroup
	reading.Go(func() { unread = in.readBook() })
	head, err = in.src.Head(in.ctx, in.Room)
	if reading.Wait(); err == nil && unread != nil {
		unread = in.readBook() // the nodes may have just come back
	}
	if err == nil && in.bookLeads(head) {
		head, err = in.src.Head(in.ctx, in.Room)
	}
	if err != nil {
		err = fmt.Errorf("room %q: %w", in.Room, err)
	}
	return head, unread, err
}

func (in *inquiry) readBook() error {
	if in.Exhaustive || in.Quick {
		return nil
	}
	book, err := marks.Load(in.ctx, in.src, in.Room, in.Reducer, history.Pos(in.Window))
	if err == nil {
		in.book = book
	}
	return err
}

// bookLeads reports whether the book may have been saved after the head was read.
func (in *inquiry) bookLeads(head source.Head) bool {
	for replica, anchor := range in.book.Anchors {
		if !slices.ContainsFunc(head.Logs, func(l source.Log) bool { return l.Replica == replica && l.End >= anchor.Pos }) {
			return true
		}
	}
	return false
}

// measureBeyondBook is measure for a head that may lack what the sweeper has read, as from one node alone.
func (in *inquiry) measureBeyondBook(head source.Head) (err error) {
	if ahead := in.sweptPast(head); len(ahead) > 0 {
		if head, err = in.src.FreshHead(in.ctx, in.Room, ahead); err != nil {
			return err
		}
	}
	return in.measure(head)
}

// judgeFresh gives the verdict once capture has passed this moment for some replicas.
func (in *inquiry) judgeFresh(replicas []string) error {
	head, err := in.src.FreshHead(in.ctx, in.Room, replicas)
	if err != nil {
		return err
	}
	if err := in.measure(head); err != nil {
		return err
	}
	return in.judge()
}

func (in *inquiry) measure(head source.Head) (err error) {
	suspects := make(chan []*examine.Finding, 1)
	foresee := func(room *timeline.Room, logs []*timeline.Log) { in.foresee(room, logs, suspects) }
	in.extent, err = measure(timeline.At(in.ctx, in.src, in.Room, head), in.Query, in.book, foresee)
	if err == nil {
		go func(logs []*log) { foreseePlaces(logs, <-suspects) }(in.extent.logs)
		in.report = &Report{Replicas: in.extent.replicas, Logs: in.extent.describe()}
		for _, replica := range in.extent.departed {
			in.report.Notes = append(in.report.Notes, fmt.Sprintf("replica %q is not compared: its log has ended, and all of it has expired", replica))
		}
	}
	return err
}

func (in *inquiry) sweptPast(head source.Head) (replicas []string) {
	for _, log := range head.Logs {
		if log.Tail == source.Live && in.book.Anchors[log.Replica].Pos > log.End {
			replicas = append(replicas, log.Replica)
		}
	}
	return replicas
}

// promising reports whether the book holds findings for the compared replicas.
func (in *inquiry) promising() bool {
	return slices.ContainsFunc(in.book.Stretches, func(s *marks.Stretch) bool {
		return len(s.Pages) > 0 && slices.Contains(in.extent.replicas, s.Replicas[0]) && slices.Contains(in.extent.replicas, s.Replicas[1])
	})
}

// judge gives the verdict on the measured range, without the marks if they fail it.
func (in *inquiry) judge() error {
	if len(in.extent.missing) > 0 {
		return refuse(in.extent.missing)
	}
	if len(in.extent.logs) < 2 {
		return fmt.Errorf("room %q: a verdict compares two replicas or more, and there is only %q", in.Room, in.extent.replicas)
	}
	if in.Quick {
		return in.judgeQuickly()
	}
	err := in.judgeFully()
	if errors.Is(err, errCrowded) {
		return in.judgeAfterSweeper()
	}
	if errors.Is(err, marks.ErrUnusable) || errors.Is(err, examine.ErrStale) {
		in.report.Notes = append(in.report.Notes[:len(in.extent.departed)], err.Error()+", so the history was examined afresh")
		in.book, in.report.Background, in.report.Probes = in.emptyBook(), Background{}, nil
		err = in.judgeFully()
	}
	return err
}

func (in *inquiry) judgeFully() error {
	in.weave()
	stopLead := in.seekLead()
	err := in.eachThread(func(t *thread) error { return t.examine(false) })
	if stopLead(err != nil); err != nil {
		return err
	}
	if err := in.checkGaps(); err != nil {
		return err
	}
	if err := in.decide(); err != nil || in.report.Outcome == Split {
		return err
	}
	return in.confirmAgreement()
}
