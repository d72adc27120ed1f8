package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// question is an answer, with all that is needed to judge it. Its methods
// return the kind of a broken promise and the evidence, or nothing.
type question struct {
	*answer
	room    *roomStory
	replica string
	ended   time.Time
	outage  bool // more than one node was faulty at some time during it
	// unheard says that it overlaps a time in which a recorder was cut off that may bear on its room.
	unheard bool
	// afterKill says the same of one that was killed, and whose spool had not been sent.
	afterKill bool
}

func (q question) judge() (kind, why string) {
	switch {
	case (q.Exit == 2 || q.namesUnknownSoFar()) && !q.room.begun(q.Began):
		return "", "" // its names may well have been unknown
	case q.Exit == 2 || q.Exit < 0 || q.Exit > 3:
		return needless, fmt.Sprintf("exit %d: %s", q.Exit, q.Stderr)
	case q.Command == "compare":
		return q.judgeComparison()
	case q.Command == "rebuild":
		return q.judgeRebuilt()
	case q.Command != "bisect":
		return q.judgeRows()
	case q.Report == nil || q.Report.Outcome != []string{0: "agree", 1: "split", 3: "refused"}[q.Exit]:
		return wrongVerdict, fmt.Sprintf("exit %d with the report %s: %s", q.Exit, encode(q.Report), q.Stderr)
	case q.Report.Outcome == "refused":
		kind = q.judgeRefusal()
	default:
		kind = q.judgeVerdict()
	}
	return kind, fmt.Sprintf("%s; the truth is %s", encode(q.Report), encode(q.room.truth))
}

// namesUnknownSoFar says whether a refusal stands for the word that a name is unknown, while some recorder is silent.
func (q question) namesUnknownSoFar() bool {
	const words = ", but a recorder has gone silent"
	if q.Report != nil {
		return q.Exit == 3 && q.Report.Reason == "unflushed" && len(q.Report.Missing) == 0 && strings.Contains(q.Report.Detail, words)
	}
	return q.Exit == 3 && len(q.Rows) == 0 && strings.Contains(q.Stderr, words)
}

func (q question) judgeRows() (kind, why string) {
	log, hole := q.room.log(q.replica), q.room.Gap
	if hole != nil && hole.Replica != q.replica {
		hole = nil
	}
	log.readBack = log.readBack || q.Final && q.Command == "cat"
	next, holed := uint64(1), false
	for _, r := range q.Rows {
		if hole != nil && next == hole.From && q.Command == "cat" {
			next, holed = hole.To+1, true
		}
		sent := log.lines[r.Pos]
		switch {
		case r.Pos < next || r.ID != sent.ID || q.Command == "cat" && r.Content != sent.digest():
			return altered, fmt.Sprintf("position %d", r.Pos)
		case r.Pos > next && (!q.outage || q.Exit != 3):
			return lost, fmt.Sprintf("positions %d-%d, exit %d: %s", next, r.Pos-1, q.Exit, q.Stderr)
		}
		next = r.Pos + 1
		want := sent.Hash
		if q.Command == "replay" {
			want = sent.Replay
		}
		if r.Hash != want {
			return hashChanged, fmt.Sprintf("position %d has %s, not %s", r.Pos, r.Hash, want)
		}
	}
	saved := log.saved.by(q.Began)
	namesHole := hole != nil && strings.Contains(q.Stderr, fmt.Sprintf("%d-%d", hole.From, hole.To))
	if namesHole && q.Command == "replay" {
		saved = min(saved, hole.From-1) // it stops there
	}
	why = fmt.Sprintf("exit %d after position %d, with %d acknowledged: %s", q.Exit, next-1, saved, q.Stderr)
	switch {
	case q.Exit == 3 && !namesHole && q.mayWithhold(saved):
		return "", ""
	case q.Exit == 3 && !namesHole:
		return needless, why
	case next <= saved:
		return lost, why
	case q.Exit == 0 && holed:
		return partial, why
	}
	return "", ""
}

// mayWithhold says whether cat or replay gave a true reason to refuse a log
// with no hole: too few nodes answer, or nothing of it is saved yet.
func (q question) mayWithhold(saved uint64) bool {
	if strings.Contains(q.Stderr, "(unavailable)") || strings.Contains(q.Stderr, "can be reached") {
		return q.outage
	}
	return saved == 0 && strings.Contains(q.Stderr, "lacks positions from 1 on")
}

func (q question) judgeVerdict() string {
	r, whole := q.room, q.Until == 0
	got, want := q.Report.Culprit, r.Culprit
	switch {
	case q.Until == beyond, whole && r.Gap != nil && r.shown(q.Began):
		return partial
	case whole && r.Writer == silent && q.silentFor() > maxLag:
		return partial
	case q.Report.Outcome == "agree" && whole && r.shown(q.Began):
		return partial
	case q.Report.Outcome == "agree":
		return ""
	case got == nil || want == nil || !whole:
		return wrongVerdict
	}
	// Either event may stand for an order split, and only at the end is it known what healed.
	named := *got
	if named.Kind == order && named.ID == want.With {
		named.ID, named.With = named.With, named.ID
	}
	if !q.Final {
		named.Healed = want.Healed
	}
	if named != *want {
		return wrongVerdict
	}
	return ""
}

// silentFor is the time from the room's last acknowledgement to the question.
func (q question) silentFor() time.Duration {
	var last time.Time
	for _, log := range q.room.logs {
		if n := len(log.saved); n > 0 && log.saved[n-1].at.After(last) {
			last = log.saved[n-1].at
		}
	}
	return q.Began.Sub(last)
}

func (q question) judgeRefusal() string {
	r := q.room
	if q.Report.Reason == "unavailable" {
		if q.outage {
			return ""
		}
		return needless
	}
	if !slices.Contains([]string{"gap", "unflushed"}, q.Report.Reason) || len(q.Report.Missing) == 0 {
		return falseRange
	}
	// Each range is the planted gap, or a tail past all that was acknowledged.
	namesGap := false
	for _, m := range q.Report.Missing {
		log := r.logs[m.Replica]
		switch {
		case r.Gap != nil && m == *r.Gap:
			namesGap = true
		case log == nil || m.From <= log.saved.by(q.Began) || m.To != 0 && m.To != q.Until:
			return falseRange
		}
	}
	if q.Report.Reason == "gap" && !namesGap && r.begun(q.Began) {
		return falseRange
	}
	if q.Until == 0 && r.Gap != nil && !namesGap && r.log(r.Gap.Replica).saved.by(q.Began) > r.Gap.To {
		return falseRange
	}
	if q.mayRefuse(namesGap) || q.mayHaveGoneOn() {
		return ""
	}
	return needless
}

// goneOn is in the refusal of a closed log that a recorder which is cut off may have opened again. The nodes can't know that it hasn't.
const goneOn = "may have gone on elsewhere"

// mayHaveGoneOn says whether a refusal is for such logs alone: those that had been given their last line, in a range that has no end.
func (q question) mayHaveGoneOn() bool {
	mayChange := q.room.Culprit == nil || !q.room.shown(q.Began) || q.room.endsInYoungHole()
	return (q.unheard || q.afterKill && mayChange) && q.Until == 0 && strings.Contains(q.Report.Detail, goneOn) && !slices.ContainsFunc(q.Report.Missing, func(m missing) bool {
		log := q.room.log(m.Replica)
		return m.From != log.sent.by(q.ended)+1 || slices.ContainsFunc(log.sent, func(s step) bool { return s.pos >= m.From })
	})
}

// mayRefuse says whether the range was anything but whole and flushed.
func (q question) mayRefuse(namesGap bool) bool {
	r := q.room
	if q.Until > 0 {
		for _, log := range r.logs {
			if log.saved.by(q.Began) <= q.Until {
				return true
			}
		}
		// The replica that has the gap may have applied events of the range in it.
		return q.outage || namesGap
	}
	dead := r.Writer == silent || !q.Final && (r.Writer == cutOff || r.Writer == resumed && !q.allSaved())
	return namesGap || dead || q.outage || !r.begun(q.Began)
}

func (q question) allSaved() bool {
	for _, log := range q.room.logs {
		if len(log.sent) == 0 || log.saved.by(q.Began) < log.sent[len(log.sent)-1].pos {
			return false
		}
	}
	return true
}
