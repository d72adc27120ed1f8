package truth_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// fleet is a source with a roll, on which recorders that never held the room may be silent. Each restore begins a run.
type fleet struct {
	*memory.Source
	running      []string // the replicas whose logs are open
	silence      error
	missesMember bool
}

var (
	_ source.RollCaller = fleet{}
	_ source.Musterer   = fleet{}
)

func (f fleet) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := f.Source.Head(ctx, room)
	head.MissesMember = f.missesMember
	for i := range head.Logs {
		l := &head.Logs[i]
		l.Resumes = l.Restores
		if f.silence != nil {
			l.Unproved = l.Restores
		}
		if slices.Contains(f.running, l.Replica) {
			l.Tail, l.Running, l.Given = source.Live, true, time.Now() // its host checks when a reader asks
		}
	}
	return head, err
}

func (f fleet) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return f.Head(ctx, room)
}

func (f fleet) Muster(context.Context, string, source.Reach) error { return f.silence }

// CallRoll waits for the silent, as a cluster's does.
func (f fleet) CallRoll(context.Context, string) error {
	if f.silence != nil {
		time.Sleep(10 * time.Second)
	}
	return f.silence
}

func (f fleet) ask(ctx context.Context, q verdict.Query) (*report.Report, time.Duration) {
	began := time.Now()
	return expect.Must(verdict.Bisect(ctx, f, q)), time.Since(began)
}

func (t *trial) examineAmongStrangers(ctx context.Context) *failure {
	failed := t.askAmongStrangers(ctx, truth.View{})
	if page, found := t.paged(); found {
		failed = worse(failed, t.askAmongStrangers(ctx, page))
	}
	return failed
}

// askAmongStrangers asks about a room, live and closed, with nobody silent and then with some.
func (t *trial) askAmongStrangers(ctx context.Context, view truth.View) (failed *failure) {
	var staying []string
	for _, part := range t.story {
		if !part.Left {
			staying = append(staying, part.Replica)
		}
	}
	src, q := expect.Must(t.capture(ctx, view, unswept)), query(t.room, view)
	for _, running := range [][]string{nil, staying} {
		want, usual := fleet{src, running, nil, false}.ask(ctx, q)
		for _, missesMember := range []bool{false, true} {
			silent := fleet{src, running, source.ErrUnheard, missesMember}
			got, took := silent.ask(ctx, q)
			m := t.checkSilence(silent, view, want, got, took > usual)
			text := fmt.Sprintf("%s (%s)\nwith nobody silent: %s\na member missing: %v, running %v", answer(got), got.Detail, answer(want), missesMember, running)
			failed = worse(failed, t.rejected(m, view, text))
		}
	}
	return failed.asked(amongStrangers)
}

// checkSilence holds an answer among silent strangers against the one with nobody silent.
func (t *trial) checkSilence(f fleet, view truth.View, want, got *report.Report, waited bool) *truth.Mistake {
	surely, maybe := t.judge.InUse()
	closed := func(replica string) bool { return !slices.Contains(f.running, replica) }
	agrees := want.Outcome == report.Agree && view.States == nil
	refused := got.Reason == source.Unflushed
	switch {
	case !refused && want.Outcome == report.Refused && got.Reason == want.Reason:
		return nil // it may withhold its lead
	case !refused && answer(got) != answer(want):
		return &truth.Mistake{Class: "another answer among strangers"}
	case !refused && agrees && slices.ContainsFunc(surely, closed):
		return &truth.Mistake{Class: "agree past a close, with a recorder silent"}
	case !refused && agrees && f.listsNobody(view, want):
		return &truth.Mistake{Class: "agree with no list of replicas, and a recorder silent"}
	case !refused && t.pauseMayChange(view, want):
		return &truth.Mistake{Class: "an answer across a pause, with a recorder silent"}
	case refused && want.Culprit != nil && naming(got.Suspect) != naming(want.Culprit):
		return &truth.Mistake{Class: "the culprit isn't the suspect", Miss: true}
	case t.hintsAtARun(f, view, want), refused && t.arePauses(got.Missing) && !followCulprits(got.Missing, want):
		return nil
	case refused && t.namesOnlyNewcomers(got, want.Replicas) && view.States == nil && f.listsNobody(view, want) && t.mixesOrigins(want.Replicas) &&
		got.Unlisted && len(got.Others) > 0 && (want.Culprit == nil || got.Lead != nil):
		return nil
	case refused && (!agrees || !slices.ContainsFunc(maybe, closed) && !t.reloads() && !got.Unlisted):
		return &truth.Mistake{Class: "a needless refusal as unflushed", Miss: true}
	case waited && !refused:
		return &truth.Mistake{Class: "a needless wait for a stranger", Miss: true}
	}
	return nil
}

// namesOnlyNewcomers reports whether a refusal misses the whole logs of some origins that have none, and nothing else.
func (t *trial) namesOnlyNewcomers(r *report.Report, replicas []string) bool {
	isNewcomer := map[string]bool{}
	for _, replica := range replicas {
		for _, record := range t.room.Log(replica) {
			if record.Kind == history.Event {
				isNewcomer[record.ID.Origin] = !slices.Contains(replicas, record.ID.Origin)
			}
		}
	}
	return len(r.Missing) > 0 && !slices.ContainsFunc(r.Missing, func(m report.Missing) bool {
		return m.From != 1 || m.To != nil || !isNewcomer[m.Replica]
	})
}

// listsNobody reports whether a question up to the present names no replicas, and nor does its room.
func (f fleet) listsNobody(view truth.View, answer *report.Report) bool {
	return len(view.Replicas) == 0 && view.Until.IsZero() && len(expect.Must(f.Head(context.Background(), answer.Room)).Members) == 0
}

// pauseMayChange reports whether a whole room's answer spans a pause between two runs: for an agreement any. For a split
// it is one in which the culprit's replica had gained some event, or any replica one that precedes the culprit.
func (t *trial) pauseMayChange(view truth.View, answer *report.Report) bool {
	if view.States != nil || answer.Outcome == report.Refused {
		return false
	}
	c := answer.Culprit
	for _, replica := range answer.Replicas {
		origins := new(history.Origins)
		had := history.NewCut(origins)
		for _, r := range t.room.Log(replica) {
			if r.Kind == history.Event {
				for _, id := range append(slices.Clip(r.Parents), r.ID) {
					had.AddThrough(origins.Dot(id))
				}
				continue
			}
			stated := expect.Must(history.ReadCut(origins, r.Extra.Cut)).Filled()
			if r.Kind == history.Restore && (r.Pos > 1 || t.joins(replica) && r.Extra.From.Pos > 1 && stated.Size() > 0) {
				gained := func(id history.ID) bool { return stated.Has(origins.Dot(id)) && !had.Has(origins.Dot(id)) }
				if c == nil || c.Replica == replica && r.Pos < c.Positions[replica] && !had.Contains(stated) || slices.ContainsFunc(t.parentsOf(c), gained) {
					return true
				}
			}
			had = had.Union(stated)
		}
	}
	return false
}

// parentsOf returns those of a culprit's event, if it has one.
func (t *trial) parentsOf(c *report.Culprit) []history.ID {
	for replica := range c.Positions {
		for _, r := range t.room.Log(replica) {
			if c.ID != nil && r.Kind == history.Event && r.ID == *c.ID {
				return r.Parents
			}
		}
	}
	return nil
}

// followCulprits reports whether each of some places lies past its replica's records of a split's culprits.
func followCulprits(places []report.Missing, answer *report.Report) bool {
	return answer.Culprit != nil && !slices.ContainsFunc(places, func(m report.Missing) bool {
		precedes := func(c *report.Culprit) bool {
			at, recorded := c.Positions[m.Replica]
			return !recorded || m.From <= at
		}
		return precedes(answer.Culprit) || answer.Lasting != nil && precedes(answer.Lasting)
	})
}

// arePauses reports whether each of some places lies between two runs of a log, or before a joiner's first.
func (t *trial) arePauses(places []report.Missing) bool {
	return len(places) > 0 && !slices.ContainsFunc(places, func(m report.Missing) bool {
		return m.From == 1 && !t.joins(m.Replica) || !slices.ContainsFunc(t.room.Moments[m.Replica], func(at *sim.Moment) bool {
			return at.Record != nil && at.Record.Pos == m.From && at.Record.Kind == history.Restore
		})
	})
}

// mixesOrigins reports whether some origins are replicas, and some have no log. The silence is older than
// the room, so each of those may be a newcomer.
func (t *trial) mixesOrigins(replicas []string) bool {
	hasLog := map[bool]bool{}
	for _, replica := range replicas {
		for _, r := range t.room.Log(replica) {
			if r.Kind == history.Event {
				hasLog[slices.Contains(replicas, r.ID.Origin)] = true
			}
		}
	}
	return len(hasLog) == 2
}

// joins reports whether a replica begins by loading another's snapshot.
func (t *trial) joins(replica string) bool {
	return slices.ContainsFunc(t.story, func(part sim.Part) bool {
		return part.Replica == replica && len(part.Acts) > 0 && part.Acts[0].Kind == sim.Load
	})
}

// hintsAtARun reports whether a room's own records give a reason to look for a run that no node knows.
func (t *trial) hintsAtARun(f fleet, view truth.View, want *report.Report) bool {
	for _, c := range []*report.Culprit{want.Culprit, want.Lasting} {
		if c != nil && t.anotherRunMayExplain(f, view, c) {
			return true
		}
	}
	if view.States != nil {
		return false
	}
	leftBehind := slices.ContainsFunc(want.Behind, func(b report.Behind) bool {
		return !slices.Contains(f.running, b.Replica) || f.standsStill(want.Room, b)
	})
	return leftBehind || f.missesMember && t.reloads()
}

// standsStill reports whether a replica has had no record since just after a peer applied what it lacks.
func (f fleet) standsStill(room string, b report.Behind) bool {
	return slices.ContainsFunc(expect.Must(f.Head(context.Background(), room)).Logs, func(l source.Log) bool {
		return l.Replica == b.Replica && l.Time.Sub(b.Since) < time.Second
	})
}

// anotherRunMayExplain reports whether such a run may have applied a skipped event, or taken a snapshot that seems to have drifted.
func (t *trial) anotherRunMayExplain(f fleet, view truth.View, c *report.Culprit) bool {
	if c.Kind == report.Skipped {
		cutShort := slices.ContainsFunc(view.Gaps, func(gap source.Range) bool { return gap.Replica == c.Replica })
		return cutShort || t.reloads() || !slices.Contains(f.running, c.Replica)
	}
	for replica, pos := range c.Positions {
		if c.Kind == report.Drift && pos > 0 && t.room.At(history.Place{Replica: replica, Pos: pos}).Record.Kind == history.Restore {
			return true
		}
	}
	return false
}

// reloads reports whether the room has a restore besides its first ones.
func (t *trial) reloads() bool {
	return slices.ContainsFunc(t.story, func(part sim.Part) bool {
		return slices.ContainsFunc(part.Acts, func(a sim.Act) bool { return a.Kind == sim.Load })
	})
}
