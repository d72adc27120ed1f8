package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// The kinds of question, each with what is checked of its answer:
//
//   - `ranges`, `whole`: `bisect` of random replicas and bounds, as `bench` asks; with none. Outcome,
//     culprit, `healed` and `lasting`.
//   - `partition-pos`, `-time`, `-hash`: `--until` or two hashes inside a partition. The same.
//   - `hash-recent`, `-old`, `-around`, `-around-off`: diverged hashes: of the history's last ten minutes, of
//     any age, with `--around`, and with that two minutes off. Also their meaning and places.
//   - `hash-behind`, `-behind-around`, `-nowhere`: hashes that are only behind: recent, and with `--around`.
//     One that nobody had. The same.
//   - `quick`, `html`, `case`: `bisect` with that flag. A real split; the page names the culprit; the case
//     proves it.
//   - `diff`, `diff-quick`, `diff-key`: two replicas at their ends. Keys and values; in a live room, keys.
//   - `state`, `state-hot`, `-cold`, `-absent`: all keys, or one. Keys and values.
//   - `show`, `replay`, `cat`, `cat-all`: one event, 1,000, or a whole log. Positions, ids and hashes.
//   - `export`, `export-since`: all, or the last minutes. The file's verdict, untimed.
//   - `rooms`, `replicas`, `splits`: whole logs; only real splits, with the earliest.
//
// `ranges` gets `--queries` questions (200), and any other kind `--each` (10). Below 100, p99 is the maximum.
// A question is stopped at `--max-time` (10 s), and counts as a miss of that length. A kind is given up after
// three of those.

// The ways in which a question gets its replays.
const (
	ThroughGo      = "go"
	ThroughCommand = "command"
)

// Survey times first-time questions of many kinds about a big room, and checks each answer.
type Survey struct {
	Kinds    []string // patterns, as for path.Match
	Reducers []string // ThroughGo, ThroughCommand or both
	Command  string
	Ranges   int // questions of kindRanges
	Each     int // questions of each other kind
	Seed     uint64
}

// kindRanges is a bisect of random replicas between random bounds, as the suite asks.
const kindRanges = "ranges"

// kind is a sort of question. Its draw gives nil where the dice found none with a sure answer.
type kind struct {
	name string
	draw func(*drawer) *call
}

var kinds = []kind{
	{"whole", (*drawer).whole},
	{"partition-pos", (*drawer).untilPositionInPartition},
	{"partition-time", (*drawer).untilTimeInPartition},
	{"partition-hash", pageKind{where: inPartition, around: true}.draw},
	{"hash-recent", pageKind{where: recent, meaning: diverged}.draw},
	{"hash-behind", pageKind{where: recent, meaning: behind}.draw},
	{"hash-behind-around", pageKind{where: connected, meaning: behind, around: true}.draw},
	{"hash-around", pageKind{where: connected, meaning: diverged, around: true}.draw},
	{"hash-around-off", pageKind{where: connected, meaning: diverged, around: true, off: roughly}.draw},
	{"hash-old", pageKind{where: connected, meaning: diverged}.draw},
	{"hash-nowhere", (*drawer).hashNowhere},
	{"quick", (*drawer).quick},
	{"html", (*drawer).html},
	{"case", (*drawer).caseFile},
	{"diff", func(d *drawer) *call { return d.diff() }},
	{"diff-quick", func(d *drawer) *call { return d.diff("--quick") }},
	{"diff-key", (*drawer).diffOfKey},
	{"state", (*drawer).state},
	{"state-hot", func(d *drawer) *call { return d.stateOfKey(hottestKey) }},
	{"state-cold", func(d *drawer) *call { return d.stateOfKey(d.coldKey()) }},
	{"state-absent", func(d *drawer) *call { return d.stateOfKey(fmt.Sprint("nowhere-", d.random.Uint32())) }},
	{"show", (*drawer).show},
	{"replay", (*drawer).replay},
	{"cat", (*drawer).cat},
	{"cat-all", (*drawer).catAll},
	{"export", (*drawer).export},
	{"export-since", (*drawer).exportSince},
	{"rooms", (*drawer).rooms},
	{"replicas", (*drawer).replicas},
	{"splits", (*drawer).splits},
}

// replayingCommands are those that take a reducer.
var replayingCommands = []string{"bisect", "diff", "state", "show", "replay"}

// Kinds lists the kinds of question.
func Kinds() []string {
	names := []string{kindRanges}
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func chosen(name string, patterns ...string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matched, _ := path.Match(pattern, name) // a malformed one matches nothing, which Validate reports
		return matched
	})
}

// Validate says what is wrong with the choices.
func (s Survey) Validate() error {
	if min(s.Ranges, s.Each, len(s.Kinds), len(s.Reducers)) < 1 {
		return errors.New("give at least one kind, one reducer and one question")
	}
	for _, pattern := range s.Kinds {
		if !slices.ContainsFunc(Kinds(), func(name string) bool { return chosen(name, pattern) }) {
			return fmt.Errorf("%q is not a kind of question: want some of %v", pattern, Kinds())
		}
	}
	for _, through := range s.Reducers {
		if through != ThroughGo && through != ThroughCommand {
			return fmt.Errorf("%q is not a reducer: want %s or %s", through, ThroughGo, ThroughCommand)
		}
	}
	return nil
}

// Run asks one question after another. A miss doesn't stop it, but fails it.
func (s Survey) Run(ctx context.Context, out Output, debugger Debugger, facts *Facts) error {
	dir, err := os.MkdirTemp("", "splitpoint-verdicts-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var missed error
	ranges, d := newAsker(&facts.Truth, s.Seed), newDrawer(facts, dir, !slices.Contains(debugger.Source, "--local"))
	for _, through := range s.Reducers {
		debugger.reducerFlags = nil
		if through == ThroughCommand {
			debugger.reducerFlags = []string{"--reducer-cmd", s.Command}
		}
		if chosen(kindRanges, s.Kinds...) {
			title := fmt.Sprintf("Verdicts on %s (reducer: %s)", facts.Room, through)
			missed = errors.Join(missed, debugger.examine(ctx, out, title, ranges.ask(s.Ranges)))
		}
		others := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !chosen(k.name, s.Kinds...) })
		if len(others) > 0 {
			out.heading("Questions about %s (reducer: %s): p50 / p99 / max", facts.Room, through)
		}
		for _, k := range others {
			d.seed(s.Seed, k.name+" "+through)
			missed = errors.Join(missed, debugger.askKind(ctx, out, k.name, d.calls(k, s.Each)))
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return missed
}

// askKind prints one kind's figures and misses. It gives up on a kind that is late again and again.
func (d Debugger) askKind(ctx context.Context, out Output, name string, calls []call) error {
	if len(calls) == 0 {
		out.figure(name+" (0)", "not asked: this room, truth or source has no such question")
		return nil
	}
	if d.reducerFlags != nil && !slices.Contains(replayingCommands, calls[0].args[0]) {
		return nil
	}
	var answers, wrong []answer
	late := 0
	for _, c := range calls {
		a := d.answer(ctx, c)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		answers = append(answers, a)
		if errors.Is(a.miss, errLate) {
			late++
		} else if a.miss != nil {
			wrong = append(wrong, a)
		}
		if late == mostLate {
			break
		}
	}
	out.figure(fmt.Sprintf("%s (%d)", name, len(answers)), "%s", summary(answers))
	if late > 0 {
		out.figure("MISS", "%s: %d stopped at %v, and %d more not asked", name, late, d.Limit, len(calls)-len(answers))
	}
	for _, a := range wrong {
		out.figure("MISS", "%s: %v", strings.Join(a.args, " "), a.miss)
	}
	if late+len(wrong) > 0 {
		return fmt.Errorf("%s: %d late, %d wrong or needlessly refused", name, late, len(wrong))
	}
	return nil
}
