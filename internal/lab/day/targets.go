package day

import (
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/internal/lab/sampler"
)

func (f *Figures) atMost(name string, value, goal float64, unit string) {
	f.Targets = append(f.Targets, Target{Name: name, Value: value, Goal: goal, Unit: unit, Met: value <= goal})
}

// measured is atMost for a figure that is zero only if nothing was measured, and then leaves it out.
func (f *Figures) measured(name string, value, goal float64, unit string) {
	if value > 0 {
		f.atMost(name, value, goal, unit)
	}
}

// share is a target for how many of some answers are good. With none, it is left out.
func (f *Figures) share(name string, good, all outcomes, goal float64) {
	if value := good.percentOf(all); len(all) > 0 {
		f.atLeast(fmt.Sprintf("%s (%d)", name, len(all)), value, goal, "%")
	}
}

func (f *Figures) addCaptureTargets() {
	f.atMost("logs lost or changed", float64(f.ReadBack.Faults), 0, "")
	f.measured("rooms not read back", float64(f.ReadBack.Unread), 0, "")
	if f.Options.Surge == 1 {
		f.atMost("ack p99, worst quarter", f.worst(func(p *Phase) float64 { return max(p.RealAcks.P99, p.PackedAcks.P99) }), 500, "ms")
		f.atMost("longest ack", f.longestAck(), 2000, "ms")
		return
	}
	f.addSurgeTargets()
}

func (f *Figures) atLeast(name string, value, goal float64, unit string) {
	f.Targets = append(f.Targets, Target{Name: name, Value: value, Goal: goal, Unit: unit, Met: value >= goal})
}

// addSurgeTargets takes the usual load for the cluster's capacity, so --scale should be the greatest that it holds.
func (f *Figures) addSurgeTargets() {
	var saved, prompt, shrinking []float64
	for _, m := range f.Timeline {
		if m.At <= f.Options.Duration.Seconds() {
			saved, prompt = append(saved, m.Saved), append(prompt, m.Prompt*m.Offered/100)
		} else {
			shrinking = append(shrinking, 100*ratio(m.Saved, m.Offered))
		}
	}
	usual := f.Options.Rate * f.Options.Scale
	if len(saved) > 0 {
		f.atLeast("least saved, of the usual", 100*slices.Min(saved)/usual, 90, "%")
		f.atLeast("saved within 2 s, of the usual", 100*sum(prompt)/float64(len(prompt))/usual, 50, "%")
	}
	if len(shrinking) > 0 {
		f.atLeast("least saved afterwards, of the offered", slices.Min(shrinking), 100, "%")
	}
}

func (f *Figures) addAnswerTargets() {
	all, pages := f.outcomes, f.outcomes.pages()
	f.atMost(fmt.Sprintf("wrong answers (%d)", len(all)), float64(len(all.graded(fleet.Wrong))), 0, "")
	f.measured("errors and time-outs", float64(len(all.graded(fleet.Failed))+len(all.graded(fleet.Unanswered))), 0, "")
	goal := 150.0
	if f.Options.Surge > 1 {
		goal = 2000
	}
	f.measured("page p99, worst quarter", f.worst(func(p *Phase) float64 { return p.Pages.P99 }), goal, "ms")
	f.measured("  less waits for a skip", f.worst(func(p *Phase) float64 { return p.PromptPages.P99 }), goal, "ms")
	for _, p := range f.Phases {
		if p.Name == downPhase {
			f.measured(fmt.Sprintf("  with a node down (%d)", p.PromptPages.Count), p.PromptPages.P99, goal, "ms")
		}
	}
	for _, form := range f.Options.Forms {
		asked := pages.where(func(o fleet.Outcome) bool { return o.Form == form })
		if form == "bare" { // which a silent server may keep from proving that its split is the earliest
			f.share("bare: right or lead", asked.where(func(o fleet.Outcome) bool { return o.Grade == fleet.Right || o.Grade == fleet.Refused && o.HasLead }), asked, 100)
		}
		f.share(form+": right", asked.graded(fleet.Right), asked, 99.5)
	}
	waited := all.where(func(o fleet.Outcome) bool { return o.AwaitedParent && !o.Touched })
	f.measured("a skip's first word, p99", waited.timesBy(func(o fleet.Outcome) time.Duration { return o.ToFirstWord }).P99, 500, "ms")
	healthy := all.healthy()
	f.share("healthy: agree", healthy.graded(fleet.Right), healthy, 99)
	f.measured("agree p99", healthy.graded(fleet.Right).times().P99, 500, "ms")
	listed, _ := f.listed()
	f.measured("split listed p99", listed.P99/1e3, 30, "s")
}

// listed spreads the times until a split was listed. One that never was counts with its wait so far.
func (f *Figures) listed() (_ Times, absent int) {
	var took []time.Duration
	for _, l := range f.listings {
		if took = append(took, l.Took); l.Absent {
			absent++
		}
	}
	return timesOf(bench.SpreadOf(took)), absent
}

func (f *Figures) nodeCores() float64 { return f.mean(func(p *Phase) float64 { return sum(p.Nodes) }) }

// perRecord turns cores into microseconds for each saved record.
func (f *Figures) perRecord(cores float64) float64 {
	return 1e6 * ratio(cores, f.mean(func(p *Phase) float64 { return p.Saved }))
}

func (f *Figures) addCostTargets() {
	if len(f.Phases) == 0 {
		return
	}
	busiest := f.worst(func(p *Phase) float64 { return slices.Max(p.Nodes) })
	f.atMost(fmt.Sprintf("busiest node, of %d cores", len(f.Layout.Nodes[0])), 100*busiest/float64(len(f.Layout.Nodes[0])), 75, "%")
	f.atMost("largest node", f.worst(func(p *Phase) float64 { return float64(p.NodeMemory) })/1e9, 2, "GB")
	first := f.Phases[0]
	work, all := first.kinds(), sum(first.Nodes)
	if work[sampler.OpeningWork] > 0 {
		cores := (work[sampler.OpeningWork] + work[sampler.FramesWork]) * all / (all - work[sampler.RuntimeWork])
		f.measured("an opening and a close", 1e3*ratio(cores*first.Seconds, float64(first.Fleet.Openings)), 0.4, "ms")
	}
	goal := map[string]float64{smallPayloads: 0.7, jsonPayloads: 4}[f.Options.Payloads]
	sweeper := "sweeper, a record"
	if f.worst(func(p *Phase) float64 { return p.SweeperLag }) > 30 { // it has left work undone
		sweeper += ", at least"
	}
	f.measured(sweeper, f.perRecord(f.mean(func(p *Phase) float64 { return p.Sweeper })), goal, "µs")
	f.measured("  less its reducer", f.perRecord(f.mean(func(p *Phase) float64 { return p.Sweeper - p.Reducer })), goal, "µs")
	f.measured("nodes' work for it", 100*ratio(f.Work[sampler.SweeperWork], f.nodeCores()), 5, "%")
	f.measured("a record in a pack", f.Bytes.InPacks, 80, "B")
	f.measured("index, of the blocks", 100*f.Bytes.IndexShare, 10, "%")
}

// addLimits looks for signs that something other than the cluster set the figures.
func (f *Figures) addLimits() {
	limit := func(shows bool, format string, args ...any) {
		if shows {
			f.Limits = append(f.Limits, fmt.Sprintf(format, args...))
		}
	}
	l := f.Layout
	limit(f.Options.Surge > 1 && f.Options.Packed > 0, "packed senders can't shed rooms, as recorders do: use --overload")
	limit(f.Options.scaled(f.Options.OldRooms) > 0 && !f.PastSwept, "the day began before the sweepers had swept the old rooms")
	limit(f.Stockouts > 0, "the packs ran out %d times", f.Stockouts)
	limit(f.JoinWaitSeconds > f.Options.Duration.Seconds()/20, "late packs waited %.0f s for a core to be joined on", f.JoinWaitSeconds)
	unmade := f.worst(func(p *Phase) float64 { return ratio(float64(p.Fleet.Unmade), float64(p.Fleet.Records+p.Fleet.Unmade)) })
	limit(unmade > 0.01, "the real rooms left %.0f%% of their records unmade", 100*unmade)
	late := f.worst(func(p *Phase) float64 { return p.SendersLate.P99 })
	limit(late > 50, "the senders woke %.0f ms late", late)
	others := f.worst(func(p *Phase) float64 { return p.Others })
	limit(others > 0.1*float64(len(l.All)), "other work took %.1f of the %d cores", others, len(l.All))
	stolen := f.worst(func(p *Phase) float64 { return p.Stolen })
	limit(stolen > 0.1*float64(len(l.All)), "the hypervisor took %.1f of the %d cores", stolen, len(l.All))
	if !l.pinsNodes() {
		busy := f.worst(func(p *Phase) float64 { return p.ours() + p.Others + p.Stolen })
		limit(busy > 0.85*float64(len(l.All)), "all parts share %d cores, and used %.1f", len(l.All), busy)
		return
	}
	senders := f.worst(func(p *Phase) float64 {
		if slices.Equal(l.Sweeper, l.Senders) {
			return p.Senders + p.Questions + p.Sweeper
		}
		return p.Senders + p.Questions
	})
	limit(senders > 0.85*float64(len(l.Senders)), "the senders' %d cores were %.0f%% busy", len(l.Senders), 100*senders/float64(len(l.Senders)))
}
