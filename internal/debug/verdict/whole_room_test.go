package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// ballots are the ways in which replicas can come to differ so that only a vote names one. Each makes a room in which some go one way.
var ballots = map[string]func(names, odd string) *play{
	"opening restores": func(names, odd string) *play {
		p := troupe(names)
		for _, a := range p.actors {
			a.secretly(fmt.Sprint("k=", 1+strings.Count(odd, a.name)))
			a.log("restore", "state")
		}
		run(2, "k+1", p.actors[0], p.actors[1:]...)
		return p
	},
	"own hashes": func(names, odd string) *play {
		p := troupe(names)
		for _, a := range p.actors {
			a.log("restore", "state")
		}
		for round := range 4 {
			run(1, "k+1", p.actors[0], p.actors[1:]...)
			for _, a := range p.actors {
				a.own("%d %v", round, round > 1 && strings.Contains(odd, a.name))
			}
		}
		return p
	},
	"loads": func(names, odd string) *play {
		var loads []string
		for _, name := range strings.Split(names, "") {
			loads = append(loads, fmt.Sprint(name, " unit=", 1+strings.Count(odd, name)))
		}
		return migrate(0, true, loads...)
	},
	"first values of a cold key": func(names, odd string) *play {
		p := troupe(names)
		run(1, "k=1", p.actors[0], p.actors[1:]...)
		beginCapture(p.actors...)
		for _, a := range p.actors {
			a.log("restore", "hash")
			a.secretly(fmt.Sprint("k+", strings.Count(odd, a.name)))
		}
		run(2, "n+1", p.actors[0], p.actors[1:]...)
		run(1, "k+1", p.actors[0], p.actors[1:]...)
		return p
	},
}

// troupe has a replica for each letter.
func troupe(names string) *play {
	p := &play{rule: compute, numbers: map[string]uint64{}}
	for _, name := range strings.Split(names, "") {
		p.cast(name)
	}
	return p
}

// eachSubset asks about every two or more of some replicas, by their names and by their last states.
func (p *play) eachSubset(names string, ask func(subset string, q verdict.Query)) {
	for bits := range 1 << len(names) {
		var replicas []string
		var states []history.Place
		for i, name := range strings.Split(names, "") {
			if bits>>i&1 == 1 {
				replicas = append(replicas, name)
				states = append(states, p.actors[slices.Index(namesOf(p.actors), name)].end())
			}
		}
		if subset := strings.Join(replicas, ""); len(subset) > 1 {
			ask(subset, verdict.Query{Reducer: p.reducer(), Replicas: replicas})
			ask(subset, verdict.Query{Reducer: p.reducer(), States: states})
		}
	}
}

// outvoted returns the replica that a report names by a vote, if any.
func outvoted(r *report.Report) string {
	for _, c := range splitsIn(r) {
		if slices.Contains(c.Readings, report.OrSharedFault) {
			return c.Replica
		}
	}
	return ""
}

func TestNoReplicaIsOutvotedWhileOneThatIsLeftOutSidesWithIt(t *testing.T) {
	t.Parallel()
	for name, room := range ballots {
		for _, odd := range []string{"ab", "cd", "ad"} {
			p := room("abcd", odd)
			src := p.capture()
			p.eachSubset("abcd", func(subset string, q verdict.Query) {
				Equal(t, fmt.Sprintf("by %s, with %s apart, the one outvoted among %s", name, odd, subset), outvoted(ask(t, src, q)), "")
			})
		}
	}
}

func TestSomeReplicasOutvoteOneIfThoseLeftOutAgree(t *testing.T) {
	t.Parallel()
	for name, room := range ballots {
		p := room("abcd", "c")
		src := p.capture()
		p.eachSubset("abcd", func(subset string, q verdict.Query) {
			if len(subset) > 2 && strings.Contains(subset, "c") {
				Equal(t, fmt.Sprintf("by %s, the one outvoted among %s", name, subset), outvoted(ask(t, src, q)), "c")
			}
		})
	}
}

func TestTheLogsOfADeadServerHaveAVoiceAmongTheRunningReplicas(t *testing.T) {
	for odd, want := range map[string]string{"ac": "", "b": "b"} {
		p := ballots["own hashes"]("abcde", odd)
		src := p.capture()
		for _, a := range p.actors {
			src.SetTail(room, a.name, map[bool]source.Tail{true: source.Live, false: source.Silent}[a.name < "d"])
		}
		r := Must(verdict.BisectLive(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
		Equal(t, "the outcome", r.Outcome, report.Split)
		Equal(t, "with "+odd+" apart, the one outvoted", outvoted(r), want)
	}
}

// The records of d and e that would second c have not come yet, or are lost.
func TestAVoteNamesNobodyWhileALeftOutLogLacksThePlace(t *testing.T) {
	for name, lost := range map[string][]int{"unsaved": {3, 4}, "in a gap": {2, 3}} {
		p := ballots["own hashes"]("abcde", "ab")
		for _, a := range p.actors[3:] {
			a.records[lost[0]], a.records[lost[1]] = nil, nil
		}
		src := p.capture()
		src.SetTail(room, "d", source.Live)
		src.SetTail(room, "e", source.Live)
		r := ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: []string{"a", "b", "c"}})
		Equal(t, "the outcome", r.Outcome, report.Split)
		Equal(t, "the one outvoted while those are "+name, outvoted(r), "")
	}
}
