package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// counters is a room whose replicas follow scripts. Each origin's events add 1 to a key of its own name.
type counters struct {
	*memory.Source
	past  map[string]counterState // by REPLICA:POS
	lists map[string][]string
}

func (c *counters) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := c.Source.Head(ctx, room)
	for i, l := range head.Logs {
		if listed := c.lists[l.Replica]; listed != nil {
			head.Logs[i].Members = listed
		}
	}
	return head, err
}

type counterState struct {
	pos, second int
	counts, cut map[string]int
}

var counterStep = regexp.MustCompile(`^([a-z]+)(\d+)(?:-(\d+))?([!~_]*)(?:@(\d+))?$`)

// newCounters plays lines such as "b: x1-4 x5! check". A record comes a second after the last, unless it says when.
//
//	x1-4        applies x:1 to x:4; with ! it adds 100 too many, with ~ the records are lost, and with _ it is before capture began
//	x5@90       applies x:5 at second 90
//	drift       adds 7 to x with no record, and drift=y to y
//	check       logs the state, and hash only its hash; check=/x:2 says that its cut lacks that event
//	from=a:3    restores what a held there; with a ! it spoils that
//	load=a:3    does so with no "from"; with /x:2 either says that its cut lacks that event
//	live        says so of the log's tail, as do silent and sealed
//	expire=8    lets the log's start go, through a checkpoint
//	members=a,b declares the room's replicas
//	lists=a,b   is this log's last members line
//	at=90       has the next record come at that second
func newCounters(script string) *counters {
	c := &counters{&memory.Source{Interval: 2, SpanSize: 4}, map[string]counterState{}, map[string][]string{}}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		replica, steps, _ := strings.Cut(strings.TrimSpace(line), ": ")
		for step := range strings.FieldsSeq(steps) {
			c.play(replica, step)
		}
	}
	return c
}

func (c *counters) play(replica, step string) {
	type object = map[string]any
	s := c.past[replica]
	if s.counts == nil {
		s.counts, s.cut = map[string]int{}, map[string]int{}
	}
	value := func(key string) any {
		if s.counts[key] == 0 {
			return nil
		}
		return object{"count": s.counts[key]}
	}
	put := func(line object, lost bool) {
		s.pos, s.second = s.pos+1, s.second+1
		c.past[fmt.Sprint(replica, ":", s.pos)] = counterState{s.pos, s.second, maps.Clone(s.counts), maps.Clone(s.cut)}
		maps.Copy(line, object{"room": "r", "replica": replica, "pos": s.pos, "time": second(s.second)})
		if !lost {
			Check(c.Append("r", replica, Must(new(lines.Parser).Parse(Must(json.Marshal(line)))).Record))
		}
	}
	snapshot := func() object {
		state := object{}
		for key := range s.counts {
			state[key] = value(key)
		}
		return object{"cut": s.cut, "state": state}
	}
	number := func(text string) int { return Must(strconv.Atoi(text)) }
	switch word, argument, _ := strings.Cut(step, "="); word {
	case "live", "silent", "sealed":
		c.SetTail("r", replica, map[string]source.Tail{"live": source.Live, "silent": source.Silent, "sealed": source.Sealed}[word])
	case "expire":
		c.Expire("r", replica, history.Pos(number(argument)))
	case "members":
		c.SetMembers("r", strings.Split(argument, ",")...)
	case "lists":
		c.lists[replica] = strings.Split(argument, ",")
	case "at":
		s.second = number(argument) - 1
	case "drift":
		s.counts[cmp.Or(argument, "x")] += 7
	case "hash":
		put(object{"check": object{"cut": s.cut, "hash": hashOfCounts(s.counts)}}, false)
	case "check":
		check := snapshot()
		if _, hole, lacks := strings.Cut(argument, "/"); lacks {
			check["except"] = [][2]string{{hole, hole}}
		}
		put(object{"check": check}, false)
	case "from", "load":
		argument, hole, _ := strings.Cut(argument, "/")
		place, spoiled := strings.CutSuffix(argument, "!")
		from := c.past[place]
		if s.counts, s.cut, s.second = maps.Clone(from.counts), maps.Clone(from.cut), max(s.second, from.second); spoiled {
			s.counts["x"] += 7
		}
		restore := snapshot()
		if word == "from" {
			restore["from"] = object{"replica": strings.Split(place, ":")[0], "pos": from.pos}
		}
		if hole != "" {
			restore["except"] = [][2]string{{hole, hole}}
		}
		put(object{"restore": restore}, false)
	default:
		m := counterStep.FindStringSubmatch(step)
		if m[5] != "" {
			s.second = number(m[5]) - 1
		}
		for key, seq := m[1], number(m[2]); seq <= number(cmp.Or(m[3], m[2])); seq++ {
			before := value(key)
			s.counts[key], s.cut[key] = s.counts[key]+1+100*strings.Count(m[4], "!"), max(s.cut[key], seq)
			if !strings.Contains(m[4], "_") {
				put(object{"id": fmt.Sprint(key, ":", seq), "payload": object{"op": "add", "key": key, "n": 1}, "before": object{key: before}, "after": object{key: value(key)}}, strings.Contains(m[4], "~"))
			}
		}
	}
	c.past[replica] = s
}

func hashOfCounts(counts map[string]int) (hash history.StateHash) {
	for key, count := range counts {
		hash = hash.Add(history.KeyHash(key, fmt.Appendf(nil, `{"count":%d}`, count)))
	}
	return hash
}

func second(n int) string { return time.Unix(int64(n), 0).UTC().Format(time.RFC3339) }

var secondWord = regexp.MustCompile(`\bT(\d+)\b`)

// shell runs commands on a file of the room, in which a live log is an excerpt. T90 stands for that second.
// After an export, they run on the file that it wrote.
type shell struct {
	t    *testing.T
	file string
}

func newShell(t *testing.T, src source.Source) *shell {
	s := &shell{t, filepath.Join(t.TempDir(), "room")}
	Must(archive.Write(context.Background(), s.file, src, archive.Plan{Room: "r", Head: Must(src.Head(t.Context(), "r"))}))
	return s
}

func (s *shell) run(command string) (code int, output string) {
	command = secondWord.ReplaceAllStringFunc(command, func(word string) string { return second(Must(strconv.Atoi(word[1:]))) })
	args := append(strings.Fields(command), "--local", s.file)
	if args[0] == "export" {
		s.file = filepath.Join(s.t.TempDir(), "part")
		args = append(args, "--out", s.file)
	}
	var out bytes.Buffer
	code = (&App{Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}).Run(s.t.Context(), args)
	if args[0] == "cat" || args[0] == "replay" {
		var listed []string
		for _, m := range regexp.MustCompile(`(?m)^\{(?:"room":"r","replica":"\w+",)?"pos":(\d+)`).FindAllStringSubmatch(out.String(), -1) {
			listed = append(listed, m[1])
		}
		fmt.Fprintf(&out, "positions [%s]\n", strings.Join(listed, " "))
	}
	return code, out.String()
}

// expect runs lines such as "bisect r --until a:5 => 3 lacks positions": a command, its exit code, and a pattern in its output.
func (s *shell) expect(script string) {
	s.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		wantCode, pattern, _ := strings.Cut(want, " ")
		if code, output := s.run(command); fmt.Sprint(code) != wantCode || !regexp.MustCompile("(?s)"+pattern).MatchString(output) {
			s.t.Errorf("%s: want %s, got %d:\n%s", command, want, code, output)
		}
	}
}

func TestBounds(t *testing.T) {
	for name, c := range map[string]struct{ room, commands string }{
		"a range that has expired": {"a: x1-20 expire=10 \n b: x1-4 x5! x6-20 expire=10", `
			bisect r --until T8 => 3 \(expired\)
			bisect r --since T2 --until T8 => 3 \(expired\)
			cat r b --until T8 => 3 \(expired\)`},
		"a room that has expired": {"a: x1-20 expire=20 \n b: x1-20 expire=20", `
			bisect r => 3 \(expired\)
			bisect r --since T5 => 3 \(expired\)`},
		"a live replica that no list has": {"a: x1-20 expire=10 live members=b \n b: x1-4 x5! x6-20 expire=10 live", `
			bisect r => 3 \(expired\)`},
		"a resync after --since": {"a: x1-40 \n b: x1-4 x5! x6-30 from=a:30 x31-40", `
			bisect r --since a:10 => 3 \(earlier\)
			bisect r --since T10 => 3 \(earlier\)
			bisect r --since a:35 => 0`},
		"a gap that holds events from after --since": {"a: x1-15 y1-3 \n b: x1-5 y1-3~ x6-15 check", `
			bisect r --since a:10 => 3 b"? lacks positions 6-8`},
		"a bad restore after --since": {"a: x1-40 \n b: x1-34 x35! x36-40 \n c: from=a:30! x31-40", `
			bisect r --since a:10 => 1 replica c's state drifted
			export r --since a:10 => 0
			bisect r => 1 replica c's state drifted`},
		"a clock that steps back": {"a: x1-40 \n b: x1-3@3600 x4-30@4 x31! x32-40", `
			bisect r --until T35 => 1 b misapplied event x:31
			cat r b --since T30 --until T31 => 0 30 31\]`},
		"a time past a file's end": {"a: x1-20 \n b: x1-11 x12! x13-20", `
			export r --until a:5 => 0
			bisect r => 0
			bisect r --until T15 => 3 \(unflushed\)
			bisect r --since T15 => 3 \(unflushed\)
			diff r a b --at T15 => 3 \(unflushed\)
			state r b --at T15 => 3 \(unflushed\)
			show r x:12 => 3 \(unflushed\)`},
		"a time past the end of a file that doesn't say when it was made": {"a: x1-5 live \n b: x1-5 live", `
			bisect r => 0
			bisect r --until T4 => 0
			bisect r --until T9 => 3 \(unflushed\)`},
		"a bound before a file's start": {"a: x1-40 \n b: x1-4 x5! x6-8 from=a:8 x9-40", `
			export r --since a:30 => 0
			bisect r => 0
			bisect r --since a:29 => 3 \(expired\)
			bisect r --until a:20 => 3 \(expired\)`},
		"a rollback into the range": {"a: x1-30 \n b: x1-30 from=b:5 x6-9 x10! x11-30", `
			cat r b --since a:19 --until a:20 => 0 \[19 20 31 .* 46\]
			export r --until a:20 => 0
			bisect r --until a:20 => 1 b misapplied event x:10`},
		"a wrong replica with no record in the range": {"a: x1-10 check \n b: x1-10 check \n c: x1-4 x5! x6-10", `
			export r --since T11 => 0
			bisect r => 3`},
		"a seal": {"a: x1-20 \n b: x1-10 sealed \n c: x1-20", `
			bisect r => 3 b"? lacks positions from 11 on \(gap\)
			bisect r a c => 0
			bisect r --since a:15 => 0 Sealed.*Replica b has left
			bisect r --json => 3 "to":10,"sealed":true
			bisect r a b => 3 b"? lacks positions from 11 on \(gap\)
			bisect r a b --until a:10 => 3 from 11 on \(gap\)
			bisect r a b --until b:10 => 0
			cat r b --until a:20 => 3 from 11 on \(gap\)`},
		"a seal with one replica left": {"a: x1-20 \n b: x1-10 sealed", `
			bisect r => 3 b"? lacks positions from 11 on \(gap\)`},
		"bounds in the wrong order": {"a: x1-20 \n b: x1-9 x10! x11-20", `
			bisect r --since a:16 --until a:5 => 2 later than --until
			bisect r --since a:16 --until b:5 => 2 later than --until
			bisect r --since T16 --until T5 => 2 later than --until
			bisect r --since a:16 --until T5 => 2 later than --until
			cat r a --since T16 --until b:5 => 2 later than --until`},
		"an --until in a gap": {"a: x1-7 x8-15~ x16-20 \n b: x1-20 \n c: x1-9 x10! x11-20", `
			bisect r --until a:12 => 3 newest whole range\n[^\n]*room --until a:7\n
			diff r b c --at a:12 => 3 a"? lacks positions 8-15
			state r b --at a:12 => 3 a"? lacks positions 8-15
			cat r b --until a:12 => 3 a"? lacks positions 8-15
			replay r b --until a:18 => 3 a"? lacks positions 8-15`},
		"an --until in a gap before --since": {"a: x1-4 x5-6~ x7-8 check x9-20 \n b: x1-20", `
			bisect r --since b:15 --until a:5 => 2 later than --until
			bisect r --since T6 --until a:6 => 3 5-6`},
		"a --since in a gap": {"a: x1-20 \n b: x1-7 x8-15~ x16-20", `
			cat r b --since a:10 => 3 lacks positions 8-15.*\[16 17 18 19 20\]
			cat r b --since T9 --until T12 => 3 lacks positions 8-15.*\[\]
			replay r b --since T10 => 3 lacks positions 8-15.*\[\]`},
		"moves after the range": {"a: x1-30 \n b: x1-4 x5! x6-30 \n c: from=a:30 x31 \n d: from=b:30 x31 members=c,d", `
			export r --until a:20 => 0
			bisect r --until a:20 --json => 1 "healed":false`},
		"a silent log": {"a: x1-7 \n b: x1-5 silent", `
			diff r a b --at T7 => 3 b"? lacks positions from 6 on
			state r b --at T7 => 3 b"? lacks positions from 6 on
			show r x:6 --json => 0 "replica":"b","fate":"unknown"
			cat r a --until b:7 => 3 b"? lacks positions 6-7
			replay r a --since b:7 => 3 b"? lacks positions 6-7
			cat r b --until b:7 => 3 b"? lacks positions 6-7.*\[1 2 3 4 5\]
			cat r b => 0 never closed`},
		"logs that are silent from the cut on": {"a: x1-10 silent \n b: x1-10 silent", `
			bisect r --until a:10 => 3 b"? lacks positions from 11 on \(unflushed\)
			bisect r => 3 newest whole range\n[^\n]*--until [ab]:9\n
			bisect r --until a:9 => 0`},
		"a position past a closed log": {"a: x1-5 \n b: x1-5", `
			bisect r --until a:9 => 3 6-9
			cat r a --until a:9 => 3 6-9
			cat r b --since a:9 => 3 6-9
			state r a --at a:9 => 3 6-9
			export r --until a:9 => 3 6-9`},
		"an old gap": {"a: x1-38 \n b: x1-4 x5~ x6-8 check x9-40", `
			diff r a b => 3 5-5 \(gap\)
			state r b => 0 "count":40\}
			state r b --at a:8 => 0 "count":8\}`},
		"logs that began in a running room": {"a: y1-3_ x1-5_ y4 x6-20 \n b: y1-4_ x1-10_ x11-20", `
			diff r a b => 3 ^[^{]*running room
			state r b => 3 "count":20.*running room`},
		"a join after the range": {"a: x1-50 check \n b: x1-14 x15! x16-50 \n c: from=a:51 x51", `
			export r --since a:10 --until a:20 => 0
			bisect r --since a:10 --until a:20 => 1 b misapplied event x:15
			bisect r => 1 b misapplied event x:15`},
		"a snapshot at the range's end": {"a: x1-2 check x3-9 \n b: x1 x2! x3-9 \n c: from=a:3 x3-9", `
			export r --until b:2 => 0
			bisect r --until b:2 => 1 b misapplied event x:2`},
		"a cut across a move": {"a: x1 check from=a:2 y1 \n b: y1", `
			diff r a b => 0 no key differs
			state r a --at b:1 => 0 ^[^\n]*\n\{"key":"y","value":\{"count":1\}\}\n$`},
		"a split across a time": {"a: x1-5 y1@110 \n b: x1-5 y1!@100", `
			bisect r --until T105 => 0
			bisect r --since T105 => 1 b misapplied event y:1`},
		"a skip across a position": {"a: x1-9 \n b: x1-5 x7-9", `
			bisect r --since a:7 => 1 b skipped event x:6`},
		"a repeat at the cut": {"a: x1-10 \n b: x1-10 x5", `
			bisect r --until a:10 => 1 applied event x:5 twice`},
		"a gap at the cut": {"a: x1-12 \n b: x1-10 x5~ x11-12", `
			bisect r --until a:10 => 3 b"? lacks positions 11-11 \(gap\)
			bisect r --until a:10 --quick => 3 \(gap\)
			bisect r --since a:10 --until a:10 => 3 \(gap\)
			bisect r --until a:9 => 0
			bisect r --until b:10 => 0
			cat r b --until a:10 => 3 11-11.* 10\]
			replay r b --until a:10 => 3 11-11
			state r b --at a:10 => 3 11-11
			state r b --at b:10 => 0
			diff r a b --at a:10 => 3 11-11
			export r --until a:10 => 0
			bisect r => 3 11-11 \(gap\)`},
		"a gap at the cut after a restart, a rollback and a split": {"a: x1-12 \n b: x1-10 from=b:10 x5~ x11-12 \n c: x1-12 from=c:8 x9-10 x5~ x11 \n d: x1-4 x5! x6-10 x5~ x11", `
			bisect r a b --until a:10 => 3 12-12 \(gap\)
			bisect r a c --until a:10 => 3 16-16 \(gap\)
			bisect r a d --until a:10 => 1 d misapplied event x:5.*11-11 \(gap\)`},
		"a --since just after a gap": {"a: x1-20 \n b: x1-4 x5-9~ x10 check x11-20 \n c: x1-6 x7! x8-14 x15! x16-20 \n d: x1-4 x5-9~ check x10-20", `
			bisect r --since b:10 => 1 c misapplied event x:15
			bisect r --since b:11 => 1 c misapplied event x:15
			bisect r a c d --since d:10 => 1 c misapplied event x:15
			cat r a --since b:10 => 0 \[10 11 `},
		"a gap in which the clock stepped back": {"a: x1-20 \n b: x1-5 x6-10@100 x11!~@7 x12-20@50 \n c: x1-10 x11~ x12-20", `
			bisect r a b --until T8 => 3 b lacks position 11 
			cat r b --until T8 => 3 11-11
			bisect r a c --until T8 => 0
			export r --until a:9 => 0
			bisect r a b --until T8 => 3 `},
		"a drift that an event before --since found on a replica that lagged": {"a: x1 x2 y1-9 z1-3 \n b: x1 z1-3 drift x2 y1-9", `
			bisect r --since a:5 => 3 \(earlier\)
			bisect r --since a:5 --quick => 3 \(earlier\)`},
		"splits that no diff shows": {"a: x1-3 z1 \n b: x1-3 y1 x2 \n c: x1-3 hash drift hash", `
			bisect r a b => 1 twice.*show r x:2[^\n]*\n$
			bisect r a c => 1 drifted[^#]*$`},
		"a cut that a log lacks part of": {"a: x1-20 \n b: x1-4 x6-20 \n c: x1-5", `
			cat r b --until a:8 => 0 \[1 2 3 4 5 6 7\]
			cat r a --since b:18 => 0 \[19 20\]
			cat r c --since a:15 => 0 \[\]`},
		"a wrong replica that lags": {"a: x1-60 \n b: x1-29@301 x30! x31-60", `
			export r --since T325 => 0
			bisect r --since T325 => 1 b misapplied event x:30`},
		"a drift whose key was last used long before": {"a: x1 y1-40 x2 z1 \n b: x1 y1-40 drift x2 z1!", `
			export r --since a:38 => 0
			bisect r => 1 replica b's state drifted`},
		"a later resync from a replica that isn't named": {"a: x1-30 \n b: x1-4 x5! x6-30 \n c: x1-25 from=b:25 x26-30", `
			bisect r a c --until a:10 => 1 b misapplied event x:5
			export r --until a:10 => 0
			bisect r a c => 1 b misapplied event x:5`},
		"whole replicas that rest on a gap": {"a: x1-20 \n b: x1-4 x5~ x6-20 \n c: from=b:10 x11-20", `
			bisect r => 3 Next\n[^#]*# the newest whole range[^#]*# what is saved`},
		"a repeat at the cut of a replica that is behind": {"a: x1-10 \n b: x1-10 x5 x11-12", `
			diff r a b => 1 "count":11`},
		"a repeat at that cut, before a restart or a move": {"a: x1-10 \n b: x1-10 x5 x11 from=b:12 x12 \n c: from=b:12 x12", `
			diff r a b => 1 "count":11
			diff r a c => 1 "count":11`},
		"a restore from a lost tail, before --since": {"a: x1-30 \n b: x1-4 x5-6~ sealed \n c: from=b:6 x7-30", `
			bisect r a c => 3 b lacks positions 5-6
			bisect r a c --since a:6 => 3 b lacks positions 5-6
			bisect r a c --since a:25 => 0
			export r --since a:25 => 0
			bisect r a c => 0`},
		"a spoilt one": {"a: x1-30 \n b: x1-4 x5!~ x6~ sealed \n c: from=b:6 x7-30", `
			bisect r a c --since a:25 => 3 earlier
			export r --since a:25 => 0
			bisect r a c => 3 earlier`},
		"a late parent": {"a: x1-4 \n b: x1 x3 x2 x4", `
			bisect r --until b:2 => 0
			diff r a b --at b:2 => 0 no key differs
			export r --until b:2 => 0
			bisect r => 0`},
		"a split that two replicas show before --since": {"a: x1-4 x5-9@100 \n b: x1-4 x5! x6-9 \n c: x1-9", `
			bisect r --since T50 => 3 \(earlier\)
			bisect r --since T50 --quick => 3 \(earlier\)
			bisect r --since T5 --quick => 1 b misapplied event x:5`},
		"a skip that two replicas show before --since": {"a: x1-4 x5-9@100 \n b: x1-4 x6-9 \n c: x1-9", `
			bisect r --since T50 --quick => 3 \(earlier\)`},
		"other replicas, of which one has had no check since a gap": {"a: x1-20 \n b: x1-14 x15~ x16-20 \n c: x1 x2~ x3-20", `
			bisect r --since T10 => 3 Next\n[^#]*# what is saved`},
		"other replicas, of which one has its check since a gap inside the range": {"a: x1-20 \n b: x1-14 x15~ x16-20 \n c: x1 x2~ x3-12 check x13-20", `
			bisect r --since T10 => 3 Next\n(  # the newest[^#]*)?  # what is saved`},
		"a gap whose events a restore dropped": {"a: x1-15 y1 \n b: x1-5 y1!~ from=a:5 x6-15 y1", `
			bisect r --since a:10 => 3 \(gap\)
			bisect r --since b:12 => 0
			bisect r --since T10 => 0`},
		"two logs that each lost a run": {"a: x1-3 x4~ from=a:3 x4-20 \n b: x1-5 x6~ from=b:5 x6-14 x15! x16-20", `
			bisect r --json => 3 "lead":\{"id":"x:15"`},
		"a late parent in missing records": {"a: x1-4 \n b: x1 x3 silent \n c: x1 x3 x2~ x4 check \n d: x1 x3 x4", `
			bisect r a b --until a:3 => 3 b"? lacks positions from 3 on.*skipped event x:2 or applied it late
			bisect r a c --until a:3 => 3 c"? lacks positions 3-3
			bisect r a d --until a:3 => 1 d skipped event x:2`},
		"a drift that only a check's hash shows": {"a: x1 y1-3 hash y4 \n b: x1 y1-3 drift hash y4", `
			state r b => 3 \n\{"key":"y"[^{]*\{"count":4\}\}\n[^{]*outside the reducer
			state r b --key x => 3 ^[^{]*outside the reducer
			state r b --key y => 0
			state r b --at b:3 => 0
			state r a => 0
			diff r a b => 3 outside the reducer`},
		"drifts that a hash shows and an event finds": {"a: x1 z1 y1 drift y2 x2 drift=y hash y3 drift=y y4", `
			state r a => 0 "x".*"y".*"z"
			state r a --key z => 0 "z"`},
		"a repeat of what a snapshot held": {"a: x1-3 \n b: x1-2 \n c: from=b:2 x2 x3", `
			bisect r => 1 had the event from a snapshot`},
		"two logs that break off together": {"a: x1-20 y1 silent \n b: x1-4 x5! x6-20 z1 silent", `
			bisect r --json => 3 "lead":\{"id":"x:5"`},
		"two hashes and --until": {"a: x1-5 \n b: x1-5", `
			bisect r --hash a=1 --hash b=2 --until a:3 => 2 doesn't go with --hash`},
		"a wrong state that lives on in a copy": {"a: x1-12 \n b: x1-3 x4! x5-6 from=a:6 x7-12 \n c: from=b:6 x7-12", `
			bisect r => 1 splitpoint diff r a c `},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newShell(t, newCounters(c.room)).expect(c.commands)
		})
	}
}

func TestAStateHashIsFoundAfterADrift(t *testing.T) {
	hash := func(x, y int) history.StateHash { return hashOfCounts(map[string]int{"x": x, "y": y}) }
	newShell(t, newCounters("a: x1-9 y1-3 \n b: x1-4 drift x5-9 y1-3")).expect(
		fmt.Sprintf("bisect r --hash a=%s --hash b=%s => 1 b's state drifted.*is b at position 11", hash(9, 2), hash(16, 2)))
	for _, later := range []string{"x5-9", "check x5-9"} {
		newShell(t, newCounters("a: x1-4 y1-3 x5-9 \n b: x1-4 y1 drift y2-3 "+later)).expect(
			fmt.Sprintf("bisect r --hash a=%s --hash b=%s => 1 split: replica b's state drifted.*is b at position 6", hash(4, 2), hash(11, 2)))
	}
}

func TestAStateHashIsFoundWithTwoDriftsThatLaterRecordsShow(t *testing.T) {
	newShell(t, newCounters("a: x1 y1 z1-4 x2 y2 \n b: x1 y1 z1 drift drift=y z2-4 x2 y2")).expect(fmt.Sprintf(
		"bisect r --hash a=%s --hash b=%s => 1 split: replica b's state drifted.*is b at position 5",
		hashOfCounts(map[string]int{"x": 1, "y": 1, "z": 3}), hashOfCounts(map[string]int{"x": 8, "y": 8, "z": 3})))
}

func TestAStateTakesNoCheckpointForEachGap(t *testing.T) {
	script := "a:"
	for i := range 200 {
		script += fmt.Sprintf(" x%d x%d~", 2*i+1, 2*i+2)
	}
	src := &checkpointCounter{Source: newCounters(script + " x401 check")}
	room := Must(timeline.Open(t.Context(), src, "r"))
	values := Must(inspect.State(Must(inspect.Match(room.Logs, replay.New(kv.Reducer{})))[0], inspect.StateQuery{}))
	if asked := src.asked.Load(); len(values) != 1 || asked > 20 {
		t.Errorf("%d checkpoints were read for %s", asked, values)
	}
}

type checkpointCounter struct {
	source.Source
	asked atomic.Int64
}

func (c *checkpointCounter) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	c.asked.Add(1)
	return c.Source.Checkpoint(ctx, room, replica, pos)
}

func TestAHashBetweenAnEventAndItsLateParentIsOnlyBehind(t *testing.T) {
	hash := func(x int) history.StateHash { return hashOfCounts(map[string]int{"x": x}) }
	newShell(t, newCounters("a: x1-4 \n b: x1 x3 x2 x4")).expect(fmt.Sprintf("bisect r --hash a=%s --hash b=%s => 0 x:2", hash(3), hash(2)))
}

func TestReplayGivesCatsHashesOnALogThatBeganLate(t *testing.T) {
	s := newShell(t, newCounters("a: y1-3_ x1-5_ x6-8 check x9 y4"))
	hashes := func(command string) []string {
		_, output := s.run(command)
		return regexp.MustCompile(`"hash":"\w+"\}\n`).FindAllString(output, -1)
	}
	Equal(t, "the hashes", hashes("replay r a"), hashes("cat r a"))
}

func TestAWholeLogThatEndsWithACheck(t *testing.T) {
	r := &boundedRoom{Reality: sim.Enact(Must(sim.Tell(sim.Config{Replicas: 1, Events: 5})), sim.Style{Whole: 8}), t: t}
	log := r.Log("a")
	check := fmt.Appendf(nil, `{"room":"r","replica":"a","pos":6,"time":"2026-01-01T00:01:00Z","check":{"whole":{"hash":%s}}}`, log[4].Changes[0].After)
	file := r.write(r.load(map[string][]history.Record{"a": append(log, Must(new(lines.Parser).Parse(check)).Record)}))
	output := func(args ...string) string {
		_, out, _ := r.run(file, args...)
		return out
	}
	t.Run("replay", func(t *testing.T) {
		hashes := regexp.MustCompile(`"hash":"\w+"\}\n`)
		Equal(t, "the hashes", hashes.FindAllString(output("replay", "r", "a"), -1), hashes.FindAllString(output("cat", "r", "a"), -1))
	})
	t.Run("state", func(t *testing.T) {
		Equal(t, "the state", output("state", "r", "a"), output("state", "r", "a", "--at", "a:5"))
	})
}

func TestAnExpiredRangeIsNotReversed(t *testing.T) {
	newShell(t, newCounters("a: x1-20 expire=10 \n b: x1-20 expire=10")).expect(`
		cat r a --since a:3 --until T8 => 3 1-10 \(expired\)
		replay r a --since a:3 --until T8 => 3 1-10 \(expired\)
		cat r a --since a:15 --until T12 => 2 later than`)
}

func TestAnOpeningRestoreWithOnlyAHashHasNotExpired(t *testing.T) {
	room := newCounters("a: y1_")
	line := fmt.Sprintf(`{"room":"r","replica":"a","pos":1,"time":%q,"restore":{"cut":{"y":1},"hash":"%s"}}`, second(1), hashOfCounts(map[string]int{"y": 1}))
	Check(room.Append("r", "a", Must(new(lines.Parser).Parse([]byte(line))).Record))
	s := room.past["a"]
	s.pos, s.second = 1, 1
	room.past["a"] = s
	room.play("a", "x1-2")
	newShell(t, room).expect("state r a => 3 restored at position 1 from a snapshot that wasn't captured")
}

func TestABrieflySlowClockFarPastUntil(t *testing.T) {
	newShell(t, newCounters("a: x1-5000 x5001@5 x5002-9000@5002")).expect(`cat r a --since T5 --until T5 => 0 5001\]`)
}
