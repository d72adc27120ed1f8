package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
)

var (
	boundedRooms = flag.Uint64("bounded-rooms", 60, "generated rooms for each property of bounds")
	boundedFirst = flag.Uint64("bounded-first", 1, "the first one's seed")
	boundedKeep  = flag.String("bounded-keep", "", "a folder for the history lines of those that fail")
)

// boundedRoom is a generated room, with moves, rollbacks, partitions and wrong clocks, to put random bounds to.
type boundedRoom struct {
	*sim.Reality
	*rand.Rand
	t     *testing.T
	logs  map[string][]history.Record
	whole string // an export of all of it
}

// eachBoundedRoom checks a property of rooms that have up to some number of faults.
func eachBoundedRoom(t *testing.T, faults int, check func(*boundedRoom)) {
	t.Parallel()
	for seed := *boundedFirst; seed < *boundedFirst+*boundedRooms; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newBoundedRoom(t, seed, faults)
			defer r.keepIfFailed(seed)
			if len(r.Replicas) > 1 {
				check(r)
			}
		})
	}
}

func (r *boundedRoom) keepIfFailed(seed uint64) {
	if !r.t.Failed() || *boundedKeep == "" {
		return
	}
	var text []byte
	for _, replica := range r.Replicas {
		for _, record := range r.logs[replica] {
			text = lines.Append(text, "r", replica, &record, nil)
		}
	}
	Check(os.WriteFile(filepath.Join(*boundedKeep, fmt.Sprint(seed, ".jsonl")), text, 0o600))
}

func newBoundedRoom(t *testing.T, seed uint64, faults int) *boundedRoom {
	r := &boundedRoom{Rand: rand.New(rand.NewPCG(seed, 24)), t: t, logs: map[string][]history.Record{}}
	c := sim.Config{Seed: seed, Replicas: 2 + r.IntN(3), Events: 20 + r.Uint64N(60), Rate: []float64{2, 20, 60}[r.IntN(3)], Keys: 2 + r.IntN(12), Repeats: 0.03}
	c.Listed, c.Ragged, c.CheckEvery = r.IntN(3) > 0, r.IntN(4) == 0, r.Uint64N(2)*(5+r.Uint64N(20))
	event := func() uint64 { return 3 + r.Uint64N(c.Events-6) }
	if r.IntN(3) == 0 {
		c.Partitions = []sim.Partition{{Event: event(), Lasts: time.Duration(float64(10*time.Second) / c.Rate), Side: []int{r.IntN(c.Replicas)}}}
	}
	for replica := range c.Replicas {
		kinds := []sim.LifeKind{sim.Restart, sim.Rollback, sim.Resync, sim.Join, sim.Leave}
		if at := event(); replica > 0 && r.IntN(2) == 0 {
			c.Lives = append(c.Lives, sim.Life{Kind: kinds[r.IntN(min(2*replica+1, len(kinds)))], Event: at, Replica: replica, Back: 1 + r.Uint64N(at-1)})
		}
	}
	for range r.IntN(faults + 1) {
		kind := sim.Kinds[r.IntN(len(sim.Kinds))]
		c.Faults = append(c.Faults, sim.Fault{Kind: kind, Event: event(), Replicas: []int{r.IntN(c.Replicas)}, Add: kind == sim.Duplicate, Late: r.IntN(4), Settle: 2})
	}
	story, err := sim.Tell(c)
	if err != nil {
		t.Skip(err)
	}
	style := sim.Style{Listed: c.Listed, From: r.IntN(4) > 0, Members: r.IntN(3) == 0}
	if style.Checked = style.From && r.IntN(2) == 0; r.IntN(6) == 0 {
		style.Whole = 8
	}
	r.Reality = sim.Enact(story.Moved(func() bool { return r.IntN(3) == 0 }), style)
	for _, replica := range r.Replicas {
		log := r.Log(replica)
		from, skew := r.IntN(len(log)), r.Int64N(int64(40*time.Second))-int64(20*time.Second)
		for i, to := from, from+r.IntN(8); seed%4 == 0 && i < min(to, len(log)); i++ {
			log[i].Time += skew
		}
		r.logs[replica] = log
	}
	r.whole = r.write(r.load(r.logs))
	return r
}

func (r *boundedRoom) load(logs map[string][]history.Record) *memory.Source {
	src := &memory.Source{Interval: 4, SpanSize: 8}
	for _, replica := range r.Replicas {
		Check(src.Append("r", replica, logs[replica]...))
	}
	src.SetMembers("r", r.Members...)
	return src
}

func (r *boundedRoom) write(src source.Source) string {
	path := filepath.Join(r.t.TempDir(), "room")
	Must(archive.Write(r.t.Context(), path, src, archive.Plan{Room: "r", Head: Must(src.Head(r.t.Context(), "r"))}))
	return path
}

func (r *boundedRoom) place() (replica string, record history.Record) {
	replica = r.Replicas[r.IntN(len(r.Replicas))]
	return replica, r.logs[replica][r.IntN(len(r.logs[replica]))]
}

func (r *boundedRoom) bound() verdict.Bound {
	replica, record := r.place()
	if r.IntN(3) == 0 {
		return verdict.Bound{Time: time.Unix(0, record.Time).UTC()}
	}
	return verdict.Bound{Replica: replica, Pos: record.Pos}
}

// bounds is a range with one end or both. They may be in the wrong order.
func (r *boundedRoom) bounds() (q verdict.Query) {
	ends := 1 + r.IntN(3)
	if ends&1 != 0 {
		q.Since = r.bound()
	}
	if ends&2 != 0 {
		q.Until = r.bound()
	}
	return q
}

func boundArgs(q verdict.Query) (args []string) {
	for flag, bound := range map[string]verdict.Bound{"--since": q.Since, "--until": q.Until} {
		if !bound.IsZero() {
			args = append(args, flag+"="+(*boundFlag)(&bound).String())
		}
	}
	slices.Sort(args)
	return args
}

func (r *boundedRoom) run(file string, args ...string) (code int, out, notes string) {
	var stdout, stderr bytes.Buffer
	code = (&App{Stdout: &stdout, Stderr: &stderr, Reducer: r.Reducer}).Run(r.t.Context(), append(args, "--local", file))
	return code, stdout.String(), stderr.String()
}

// bisect returns nil for bounds in the wrong order.
func (r *boundedRoom) bisect(file string, q verdict.Query) *report.Report {
	src := Must(archive.Open(r.t.Context(), file, nil))
	defer src.Close()
	q.Room, q.Reducer = "r", r.Reducer
	report, err := verdict.Bisect(r.t.Context(), src, q)
	if err != nil && !strings.Contains(err.Error(), "later than --until") {
		r.t.Fatalf("%s, asked %v %v: %v", filepath.Base(file), q.Replicas, boundArgs(q), err)
	}
	return report
}

func culpritGist(c *report.Culprit) string {
	if c == nil {
		return "none"
	}
	return fmt.Sprintf("%s %v on %q", c.Kind, c.ID, c.Replica)
}

func reportGist(r *report.Report) string {
	if r == nil {
		return "a wrong call"
	}
	text := fmt.Sprintf("%s %s %s, lasting %s, suspect %s", r.Outcome, r.Reason, culpritGist(r.Culprit), culpritGist(r.Lasting), culpritGist(r.Suspect))
	if r.Culprit != nil {
		text += ", healed: " + r.Culprit.Healed.String()
	}
	return text
}

func refused(r *report.Report) bool { return r != nil && r.Outcome == report.Refused }

// positions lists those of cat's or replay's lines.
func positions(out string) (listed []history.Pos) {
	for line := range strings.Lines(out) {
		var record struct{ Pos history.Pos }
		Check(json.Unmarshal([]byte(line), &record))
		listed = append(listed, record.Pos)
	}
	return listed
}

// withhold loses a few records of one log, or its end, or lets the start of each expire.
func (r *boundedRoom) withhold() (file string, expired bool) {
	replica, record := r.place()
	logs, from := maps.Clone(r.logs), int(record.Pos)-1
	var src *memory.Source
	switch r.IntN(3) {
	case 0:
		logs[replica] = logs[replica][:max(from, 1)]
		src = r.load(logs)
		src.SetTail("r", replica, source.Silent)
	case 1:
		logs[replica] = slices.Delete(slices.Clone(logs[replica]), from, min(from+1+r.IntN(6), len(logs[replica])-1))
		src = r.load(logs)
	default:
		src, expired = r.load(logs), true
		for replica, log := range logs {
			src.Expire("r", replica, history.Pos(slices.IndexFunc(log, func(other history.Record) bool { return other.Time >= record.Time })+1))
		}
	}
	return r.write(src), expired
}

func TestWithRecordsWithheldEachCommandAnswersAlikeOrRefuses(t *testing.T) {
	eachBoundedRoom(t, 1, (*boundedRoom).checkWithheld)
}

func (r *boundedRoom) checkWithheld() {
	file, expired := r.withhold()
	for range 6 {
		q := r.bounds()
		// What lies past a bound can't be seen to go back into the range, and retention narrows one that has no position to start at.
		if r.goesBack() || expired && q.Since.Replica == "" {
			continue
		}
		whole, got := r.bisect(r.whole, q), r.bisect(file, q)
		if whole != nil && got != nil && got.Outcome == report.Agree && whole.Outcome == report.Split {
			r.t.Errorf("bisect %v agrees, and the whole room has %s", boundArgs(q), reportGist(whole))
		}
		if q.Until.IsZero() {
			continue
		}
		a, _ := r.place()
		b, _ := r.place()
		at := "--at=" + (*boundFlag)(&q.Until).String()
		for _, args := range [][]string{{"cat", "r", a, "--until", at[5:]}, {"state", "r", a, at}, {"diff", "r", a, b, at}} {
			wantCode, want, _ := r.run(r.whole, args...)
			code, out, notes := r.run(file, args...)
			same := out == want
			if args[0] == "cat" {
				same = slices.Equal(positions(out), positions(want)) || expired && strings.HasSuffix(want, out)
			}
			if code != 3 && code != 2 && (code != wantCode && wantCode < 2 || !same && wantCode < 2) {
				r.t.Errorf("%v exits %d with\n%s%s\nand the whole room %d with\n%s", args, code, out, notes, wantCode, want)
			}
		}
	}
}

// In these rooms --since agreed over a split that had healed, and whose records were partly gone.
func TestAHealedSplitThatRestsOnLostRecordsIsNoAgreement(t *testing.T) {
	for _, seed := range []uint64{9, 742, 962, 2858, 3115} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newBoundedRoom(t, seed, 1).checkWithheld() })
	}
}

// goesBack reports whether a clock or a replica's state ever does.
func (r *boundedRoom) goesBack() bool {
	for _, log := range r.logs {
		if !slices.IsSortedFunc(log, func(x, y history.Record) int { return int(x.Time - y.Time) }) {
			return true
		}
		progress := history.Progress{Cut: history.NewCut(new(history.Origins))}
		for i := range log {
			before := progress.Cut.Clone()
			if Must(progress.Advance(&log[i])); !progress.Cut.Contains(before) {
				return true
			}
		}
	}
	return false
}

func TestAnExportGivesItsSourcesAnswerOrRefuses(t *testing.T) {
	eachBoundedRoom(t, 3, (*boundedRoom).checkExports)
}

// In these rooms a file agreed where its source didn't, lacked its own --since, or took a time past its end for a wrong call.
func TestAnExportAnswersForAnyTwoReplicas(t *testing.T) {
	for _, seed := range []uint64{100857, 101405, 101845, 200012, 201989, 250215, 250568, 250635} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newBoundedRoom(t, seed, 3).checkExports() })
	}
}

// The program that exports a room seldom has its reducer.
func TestAnExportNeedsNoReducer(t *testing.T) {
	t.Run("a split that heals across the bound", func(t *testing.T) { newBoundedRoom(t, 2056, 2).checkExportsWithNoReducer() })
	t.Run("an older split across a restore", func(t *testing.T) { newBoundedRoom(t, 250560, 2).checkExportsWithNoReducer() })
	t.Run("any", func(t *testing.T) { eachBoundedRoom(t, 2, (*boundedRoom).checkExportsWithNoReducer) })
}

func (r *boundedRoom) checkExportsWithNoReducer() {
	src := Must(archive.Open(r.t.Context(), r.whole, nil))
	defer src.Close()
	none := reducer.Func("none", func(reducer.Event, reducer.State) error { return reducer.ErrRejected })
	for range 4 {
		q, file := verdict.Query{Since: r.bound()}, filepath.Join(r.t.TempDir(), "part")
		Must(archive.Export(r.t.Context(), file, src, archive.Request{Room: "r", Since: q.Since, Reducer: none}))
		if got, want := r.bisect(file, q), r.bisect(r.whole, q); reportGist(got) != reportGist(want) && !refused(got) {
			r.t.Errorf("the export of %v: %s; its source: %s", boundArgs(q), reportGist(got), reportGist(want))
		}
	}
}

func (r *boundedRoom) checkExports() {
	from := r.whole
	if r.IntN(4) == 0 {
		from, _ = r.withhold()
	}
	for range 3 {
		own, file := r.bounds(), filepath.Join(r.t.TempDir(), "part")
		want := r.bisect(from, own)
		if code, _, notes := r.run(from, append([]string{"export", "r", "--out", file}, boundArgs(own)...)...); code != 0 {
			if want != nil && !refused(want) {
				r.t.Errorf("export %v exits %d: %s", boundArgs(own), code, notes)
			}
			continue
		}
		mayRefuse := func(got *report.Report) bool {
			return !own.Since.IsZero() && refused(got) && (got.Reason == source.Earlier || got.Reason == source.Expired || refused(want))
		}
		some := own
		some.Replicas = []string{r.Replicas[0], r.Replicas[1+r.IntN(len(r.Replicas)-1)]}
		if got, want := r.bisect(file, some), r.bisect(from, some); reportGist(got) != reportGist(want) && !refused(got) {
			r.t.Errorf("the export of %v, asked about %v: %s; its source: %s", boundArgs(own), some.Replicas, reportGist(got), reportGist(want))
		}
		for _, q := range []verdict.Query{own, {}} {
			if got := r.bisect(file, q); reportGist(got) != reportGist(want) && !mayRefuse(got) {
				r.t.Errorf("the export of %v, asked %v: %s; its source: %s", boundArgs(own), boundArgs(q), reportGist(got), reportGist(want))
			}
		}
		for range 3 {
			q := verdict.Query{Since: own.Since, Until: own.Until}
			*[]*verdict.Bound{&q.Since, &q.Until}[r.IntN(2)] = r.bound()
			got, want := r.bisect(file, q), r.bisect(from, q)
			if reportGist(got) != reportGist(want) && !refused(got) {
				r.t.Errorf("the export of %v, asked %v: %s; its source: %s", boundArgs(own), boundArgs(q), reportGist(got), reportGist(want))
			}
			a, _ := r.place()
			args := append([]string{"cat", "r", a}, boundArgs(q)...)
			_, whole, _ := r.run(from, args...)
			if code, out, _ := r.run(file, args...); code == 0 && out != whole && want != nil {
				r.t.Errorf("the export of %v: %v prints %v; its source %v", boundArgs(own), args, positions(out), positions(whole))
			}
		}
	}
}

func TestASplitIsNamedBeforeABoundOrAfterIt(t *testing.T) {
	eachBoundedRoom(t, 1, func(r *boundedRoom) {
		whole := r.bisect(r.whole, verdict.Query{})
		for i := 0; i < 12 && whole.Outcome == report.Split; i++ {
			until := r.bound()
			since := until
			if since.Replica == "" {
				since.Time = since.Time.Add(time.Nanosecond)
			} else if since.Pos++; int(since.Pos) > len(r.logs[since.Replica]) {
				continue
			}
			before, after := r.bisect(r.whole, verdict.Query{Until: until}), r.bisect(r.whole, verdict.Query{Since: since})
			if before.Culprit == nil && after.Culprit == nil {
				r.t.Errorf("%s is in neither half of %v: %s, and %s", reportGist(whole), boundArgs(verdict.Query{Until: until}), reportGist(before), reportGist(after))
			}
		}
	})
}

func realState(m *sim.Moment) sim.State {
	if m == nil {
		return sim.State{}
	}
	state := realState(m.Prev)
	state.Write(m.Writes)
	return state
}

// hidesADrift reports whether a state has changed in a way that no event on the way to it has found.
func hidesADrift(m *sim.Moment) bool {
	found := map[string]bool{}
	for ; m != nil; m = m.Prev {
		for _, c := range m.Writes {
			if m.Record == nil && !found[c.Key] {
				return true
			}
			found[c.Key] = true
		}
	}
	return false
}

func TestStatesAndHashesAreTheReplicasOwn(t *testing.T) {
	eachBoundedRoom(t, 1, func(r *boundedRoom) {
		file, _ := r.withhold()
		src := r.load(r.logs)
		for i := 0; i < 6 && r.Whole == 0; i++ {
			replica, record := r.place()
			at := history.Place{Replica: replica, Pos: record.Pos}
			if hidesADrift(r.At(at)) {
				continue
			}
			held := realState(r.At(at))
			for _, from := range []string{r.whole, file} {
				code, out, notes := r.run(from, "state", "r", replica, fmt.Sprintf("--at=%s:%d", replica, at.Pos))
				got := sim.State{}
				for line := range strings.Lines(out) {
					var value inspect.Value
					Check(json.Unmarshal([]byte(line), &value))
					if got[value.Key] = value.Value; !bytes.Equal(value.Value, held[value.Key]) {
						r.t.Errorf("at %v, state prints %s, and the replica held %s", at, line, held[value.Key])
					}
				}
				if code == 0 && !got.Equal(held) || code != 0 && from == r.whole && r.Listed {
					r.t.Errorf("at %v, state exits %d with %d of %d keys: %s", at, code, len(got), len(held), notes)
				}
			}
			var hash history.StateHash
			for key, value := range held {
				hash = hash.Add(history.KeyHash(key, value))
			}
			named := replica + "=" + hash.String()
			alert, err := inspect.FindHashes(r.t.Context(), src, inspect.AlertQuery{Room: "r", Hashes: [2]string{named, named}})
			if err != nil || !hidesADrift(r.At(alert.States()[0])) && !realState(r.At(alert.States()[0])).Equal(held) {
				r.t.Errorf("the hash at %v is found at %+v: %v", at, alert, errors.Join(err))
			}
		}
	})
}

func TestHealthyReplicasNeverDiffer(t *testing.T) {
	eachBoundedRoom(t, 0, func(r *boundedRoom) {
		file, _ := r.withhold()
		for range 6 {
			a, _ := r.place()
			b, _ := r.place()
			at := r.bound()
			for _, from := range []string{r.whole, file} {
				args := []string{"diff", "r", a, b, "--at", (*boundFlag)(&at).String()}
				if code, out, notes := r.run(from, args...); out != "" || code != 0 && from == r.whole && r.Listed && r.From && r.Whole == 0 && a != b && !strings.Contains(notes, "its log begins later") {
					r.t.Errorf("%v exits %d: %s%s", args, code, out, notes)
				}
			}
			_, recorded, _ := r.run(r.whole, "cat", "r", a)
			code, replayed, notes := r.run(r.whole, "replay", "r", a)
			hashes := func(out string) (all []string) {
				for line := range strings.Lines(out) {
					all = append(all, line[len(line)-35:])
				}
				return all
			}
			if !slices.Equal(hashes(recorded), hashes(replayed)) {
				r.t.Errorf("replay of %s exits %d, with other hashes than cat's: %s", a, code, notes)
			}
		}
	})
}

func TestSuggestedCommandsDoWhatTheySay(t *testing.T) {
	eachBoundedRoom(t, 2, (*boundedRoom).checkSuggestions)
}

func (r *boundedRoom) checkSuggestions() {
	file, q := r.whole, verdict.Query{}
	if r.IntN(2) == 0 {
		file, _ = r.withhold()
	}
	if r.IntN(2) == 0 {
		q = r.bounds()
	}
	var first struct {
		report.Report
		Next []struct{ Why, Command string }
	}
	code, out, _ := r.run(file, append([]string{"bisect", "r", "--json"}, boundArgs(q)...)...)
	if code == 2 {
		return
	}
	Check(json.Unmarshal([]byte(out), &first))
	for _, step := range first.Next {
		args := strings.Fields(strings.Replace(step.Command, " --local "+file, "", 1))[1:]
		if args[0] != "cat" { // which prints nothing else
			args = append(args, "--json")
		}
		code, out, notes := r.run(file, args...)
		var next report.Report
		if args[0] == "bisect" && code != 2 {
			Check(json.Unmarshal([]byte(out), &next))
		}
		var holds bool
		switch {
		case strings.Contains(step.Why, "proves the lead"):
			holds = culpritGist(next.Culprit) == culpritGist(first.Lead)
		case strings.Contains(step.Why, "whole range"):
			holds = code != 2 && len(next.Missing) == 0
		case strings.Contains(step.Why, "that are whole"):
			holds = code != 2 && (len(next.Missing) == 0 || next.Reason == source.Expired)
		case args[0] == "diff":
			holds = out != "" || code == 3 && file != r.whole || code == 2 && !r.Listed
		default:
			holds = code != 2
		}
		if !holds {
			r.t.Errorf("after %v, %q suggests %v, which exits %d: %.300s%s", boundArgs(q), step.Why, args, code, out, notes)
		}
	}
}

func TestNoDiffIsSuggestedForARestorePastThePairsCommonEvents(t *testing.T) {
	newBoundedRoom(t, 250476, 2).checkSuggestions()
}
