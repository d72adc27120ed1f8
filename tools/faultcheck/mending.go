package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// compareAll runs one `compare`, and logs an answer for each room. That has no report if the room got no line.
func (p *probe) compareAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all, reports := answer{Command: "compare", Final: true, Began: time.Now()}, map[string]*report{}
	for text := range bytes.Lines(p.execute(ctx, &all, "compare", p.prefix(), "--cluster", p.cluster, "--json")) {
		var l struct {
			Room string
			report
		}
		p.failed("", json.Unmarshal(text, &l))
		reports[l.Room] = &l.report
	}
	for _, r := range p.rooms {
		all.Report = reports[r.name]
		p.log.add(entry{Room: r.name, Answer: &all})
	}
}

func (a *answer) parseRestore(text []byte) error {
	var l struct{ Restore struct{ State state } }
	err := json.Unmarshal(text, &l)
	a.State = l.Restore.State.hash().String()
	return err
}

// judgeComparison is for a room that is wholly saved. Only a misapplied event differs from its own replay.
func (q question) judgeComparison() (kind, why string) {
	r, want := q.room, report{Outcome: "reproduced"}
	switch isPlanted := r.shown(q.Began); {
	case isPlanted && r.Culprit != nil && r.Culprit.Kind == misapplied:
		want = report{Outcome: "differs", First: r.Culprit.ID}
	case isPlanted && r.Gap != nil, r.Writer == silent:
		want.Outcome = "refused"
	}
	why = fmt.Sprintf("%s, not %s", encode(q.Report), encode(want))
	switch got := q.Report; {
	case got != nil && got.Outcome == want.Outcome && got.First == want.First:
		return "", ""
	case got == nil || got.Outcome == "refused":
		return needless, why
	}
	return wrongMending, why
}

// judgeRebuilt is for such a room too. The state is that of a replay, but for a duplicate, which is applied once.
// A silent log may go on past what is saved, so it has no known state.
func (q question) judgeRebuilt() (kind, why string) {
	r, model := q.room, q.replica
	hasGap := r.Gap != nil && r.Gap.Replica == q.replica && r.shown(q.Began)
	if r.Culprit != nil && r.Culprit.Kind == duplicate {
		for replica := range r.logs {
			if replica != r.Culprit.Replica {
				model = replica
			}
		}
	}
	log := r.log(model)
	want := log.lines[log.sent.by(q.Began)].Replay
	why = fmt.Sprintf("exit %d with the state %s, not %s: %s", q.Exit, q.State, want, q.Stderr)
	mayGoOn := r.Writer == silent
	tail := fmt.Sprintf("replica %q lacks positions from %d on (unflushed)", q.replica, r.log(q.replica).saved.by(q.Began)+1)
	switch {
	case (hasGap || mayGoOn) && q.Exit != 3:
		return partial, why
	case mayGoOn && !hasGap && !strings.Contains(q.Stderr, tail):
		return falseRange, why
	case hasGap, mayGoOn, q.Exit == 0 && q.State == want:
		return "", ""
	case q.Exit == 3:
		return needless, why
	}
	return wrongMending, why
}
