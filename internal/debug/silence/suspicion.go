package silence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Suspicion is a place at which a run that no node knows may lie.
type Suspicion struct {
	Place    source.Missing // zero for a replica that has no log
	Refusing source.Silence // the least that refuses the answer for it
	Reach    source.Reach   // of a roll call that rules it out
}

// OnlyListed is the Refusing of a place that refuses nothing. It is above any silence that a roll call finds.
const OnlyListed = source.Unknown

func after(l *timeline.Log, refusing source.Silence) Suspicion { return before(l, l.End+1, refusing) }

func before(l *timeline.Log, pos history.Pos, refusing source.Silence) Suspicion {
	s := Suspicion{scope.UnflushedFrom(l.Replica, pos), refusing, source.Now}
	if pos <= l.End {
		s.Reach = source.LastRun
	} else if refusing == OnlyListed {
		s.Reach = source.Lately
	}
	return s
}

// Suspicions are those of one answer.
type Suspicions []Suspicion

// Demands returns how far a roll call must reach to rule them out, and the least silence that refuses for any.
func (all Suspicions) Demands() (reach source.Reach, refusing source.Silence) {
	refusing = OnlyListed
	for _, s := range all {
		reach, refusing = max(reach, s.Reach), min(refusing, s.Refusing)
	}
	return reach, refusing
}

// Places returns, in order of replica, each one's first place for which some silence refuses.
func (all Suspicions) Places(silence source.Silence) (places []source.Missing) {
	for _, s := range all {
		if s.Refusing <= silence && s.Place.Replica != "" {
			places = append(places, s.Place)
		}
	}
	slices.SortFunc(places, func(a, b source.Missing) int {
		return cmp.Or(strings.Compare(a.Replica, b.Replica), cmp.Compare(a.From, b.From))
	})
	return slices.CompactFunc(places, func(a, b source.Missing) bool { return a.Replica == b.Replica })
}

func (all Suspicions) without(drop func(Suspicion) bool) Suspicions {
	return slices.DeleteFunc(slices.Clone(all), drop)
}

// Suspicions lists the places at which a silent recorder's run would change the answer.
func (r *Review) Suspicions() (Suspicions, error) {
	culprit, lasting := r.claim.Culprit, r.claim.Lasting
	pauses, err := r.inPauses()
	hinted := slices.Concat(r.afterTheLeftBehind(), r.beforeBadLoad(culprit), r.beforeBadLoad(lasting))
	return slices.Concat(
		hinted, r.afterEnds(hinted), r.afterTheStill(), r.ofStrangers(), // ends.go
		r.beforeOrphans(),        // orphans.go
		pauses, r.beforeFirsts(), // pauses.go
		r.behindSkip(culprit), r.behindSkip(lasting), // skips.go
	), err
}

// Against lists the places at which such a run may have applied a split's skipped event, or made the snapshot that it blames.
func (r *Review) Against(c *report.Culprit) Suspicions {
	return append(r.behindSkip(c), r.beforeBadLoad(c)...)
}

// Weigh returns the Doubt for a roll call's outcome, or nil if that refuses for none of the suspicions.
func (r *Review) Weigh(all Suspicions, roll Roll) error {
	silence := roll.Silence()
	if _, refusing := all.Demands(); silence < refusing {
		return nil
	}
	places := all.Places(silence)
	var detail string
	if len(places) > 0 {
		detail = fmt.Sprintf("replica %q may have gone on elsewhere: %v; --until asks about the range before that", places[0].Replica, roll.Silent)
	} else {
		detail = fmt.Sprintf("%s: %v. Naming the replicas asks about those alone, and a `members` list avoids this", r.describeStrangers(), roll.Silent)
		if unshown := r.AfterTheRunning().Unshown.Places(silence); len(unshown) > 0 {
			detail += fmt.Sprintf(". Replica %q may have gone on elsewhere too, unless it logs a record or a check after the question begins", unshown[0].Replica)
		}
	}
	if !r.agrees() && r.mayLoadOneLeftOut() {
		detail += ". It may have loaded the state of a replica that isn't named, which a question about the whole room covers"
	}
	doubt := *r.doubtOver(places, source.Unflushed, detail)
	if len(places) == 0 {
		doubt.Unlisted, doubt.Missing = true, r.placesOfStrangers()
	}
	doubt.Silent, doubt.MayLackNothing = source.RecordersOf(roll.Silent), true
	doubt.Silence, doubt.Standing = silence, r.standingOver(all.without(r.precedesLoad).Places(silence))
	for _, s := range all {
		if s.Refusing <= silence && r.precedesLoad(s) {
			doubt.Loads = append(doubt.Loads, history.Place{Replica: s.Place.Replica, Pos: s.Place.From})
		}
	}
	return &doubt
}

// precedesLoad reports whether a run would lie just before an opening restore, which says what its replica held from there on.
func (r *Review) precedesLoad(s Suspicion) bool {
	log, err := r.x.Room.Log(s.Place.Replica)
	return err == nil && slices.Contains(log.Resumes, s.Place.From)
}

// PlacesRefusing returns the places for which the answer would be refused during some silence.
func (r *Review) PlacesRefusing(silence source.Silence) ([]source.Missing, error) {
	traced := r.Traced()
	if doubt, is := errors.AsType[*ruling.Doubt](traced); is {
		return doubt.Missing, nil
	}
	all, err := r.Suspicions()
	if !r.q.Until.IsZero() { // such a question asks for no checks
		for _, l := range r.mayHaveMoved() {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	return all.Places(silence), cmp.Or(traced, err)
}

// MayHideARun reports whether a compared log has had no writer at some time that a recorder has yet to vouch for.
func MayHideARun(x *scope.Extent) bool {
	return slices.ContainsFunc(x.Logs, func(l *timeline.Log) bool { return mayGoOn(x, l) || len(l.Unproved) > 0 })
}

// WithOpenEnds returns a head in which the logs with no writer read as silent, if a refusal misses what follows them.
// A range that is whole in that head reaches past none of their closes, so no roll call refuses it for them.
func WithOpenEnds(head source.Head, missing []source.Missing) (_ source.Head, opened []source.Missing) {
	head.Logs = slices.Clone(head.Logs)
	for i, l := range head.Logs {
		rest := scope.UnflushedFrom(l.Replica, l.End+1)
		if unwritten := l.Tail == source.Closed || l.Inherited; unwritten && slices.Contains(missing, rest) {
			head.Logs[i].Tail, opened = source.Silent, append(opened, rest)
		}
	}
	return head, opened
}
