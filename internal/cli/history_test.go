package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer/kv"
)

func TestHistoryMarksTheFirstDifference(t *testing.T) {
	const none = "0 .*no row is marked"
	for name, c := range map[string]struct{ room, args, want string }{
		"a wrong outcome":              {"a: x1-9 \n b: x1-4 x5! x6-9", "", `0 \n> x:5 +5 {"count":5} +5 {"count":105} +<- first difference\n~ x:6 .*a and b have different values`},
		"one after --since":            {"a: x1-9 \n b: x1-4 x5! x6-9", "--since a:5", `0 b\n> x:5 `},
		"one before --since":           {"a: x1-9 \n b: x1-4 x5! x6-9", "--since a:7", `0 b\n~ x:7 .*no row is marked`},
		"one on another replica":       {"a: x1-9 \n b: x1-4 x5! x6-9 \n c: x1-9", "c a", none},
		"one on a joiner":              {"a: x1-9 \n b: from=a:3 x4! x5-9", "", `0 \n> x:4 `},
		"one after a gap":              {"a: x1-9 \n b: x1-2 x3-4~ x5! x6-9", "", `3 missing +3-4 \(gap\).*\n> x:5 `},
		"a drift at an event":          {"a: x1-4 \n b: x1-2 drift x3-4", "", `0 > drift +{"count":2} -> {"count":9} .*than position 2 of b left`},
		"a drift at a check":           {"a: x1-2 check \n b: x1-2 drift check", "", `0 first difference at check \(position 3 of b\)`},
		"a second drift":               {"a: x1-4 \n b: x1 drift x2 drift x3-4", "", `0 \n> drift .*\n! drift `},
		"a drift of some key":          {"a: x1-2 hash \n b: x1-2 drift=y hash", "", `0 hash only, and not its records'.*no row is marked`},
		"a bad restore":                {"a: x1-4 \n b: from=a:2! x3-4", "", `0 at restore \(position 1 of b\): b has another value than position 2 of a left`},
		"a duplicate":                  {"a: x1-4 \n b: x1-3 x2 x4", "", `0 \n> x:2 again `},
		"a skip":                       {"a: x1-5 \n b: x1-2 x4-5", "", `0 \n> x:3 .*the saved log of b has events that follow`},
		"a skip of a key's only write": {"a: y1-2 x1 \n b: y1-2 from=a:3/x:1", "", `0 \n> x:1 `},
		"a late parent":                {"a: x1-5 \n b: x1-2 x4-5 x3", "--until T4", none},
		"a replica that's behind":      {"a: x1-9 \n b: x1-4", "", none},
		"a rollback":                   {"a: x1-6 \n b: x1-5 from=b:2 x3-6", "", none},
		"a late start":                 {"a: x1-6 \n b: x1-3_ x4-6", "", none},
		"an uncaptured member":         {"a: x1-2 members=a,z", "", `3 x:2 .*"z" lacks`},
		"an unused key":                {"a: y1-2", "", `0 no record in the range has the key x`},
		"an unknown replica":           {"a: x1-2", "z", `2 the captured ones are a`},
		"two keys":                     {"a: x1-2", "--key y", `2 give --key once`},
		"reversed bounds":              {"a: x1-9", "--since a:7 --until a:2", `2 later than --until`},
	} {
		t.Run(name, func(t *testing.T) {
			newShell(t, newCounters(c.room)).expect("history r --key x " + c.args + " => " + c.want)
		})
	}
}

func TestHistoryLinesLogsUpFurtherThanItReadsAhead(t *testing.T) {
	for name, b := range map[string]string{"a joiner": "at=1 from=a:9000 x9001-9010", "a gap": "x1-5 x6-9000~ x9001-9010@6"} {
		_, out := newShell(t, newCounters("a: x1-9010 \n b: "+b)).run("history r --key x")
		together := regexp.MustCompile(`(?m)^  x:90\d\d +\d+ \S+ +\d+ \S+$`).FindAllString(out, -1)
		Equal(t, "the shared rows after "+name+", with a slow clock", len(together), 10)
	}
}

func TestHistoryKeepsCapturedTextAsText(t *testing.T) {
	const hostile = `\u001b[2J\t\n\u009b\u202e`
	c := capture{t, t.TempDir()}
	line := `{"room":"r","replica":"aH","pos":%d,"id":"oH:%[1]d","payload":1,"before":{"k":"H"},"after":{"k":"H!"},"reducer":"H"}` + "\n"
	c.run(strings.ReplaceAll(fmt.Sprintf(line, 1)+fmt.Sprintf(line, 2), "H", hostile), 0, "", "record")
	for _, format := range []string{"--json=false", "--json"} {
		code, out := (&shell{t: t, file: c.dir}).run("history r --key k " + format)
		if code != 0 || strings.ContainsAny(out, "\x1b\t\u009b\u202e") || !strings.Contains(out, `\u202e!`) {
			t.Errorf("%s exits %d with %q", format, code, out)
		}
	}
}

func TestHistoryBeginsAgainIfExpiryOvertakesIt(t *testing.T) {
	src := &expiring{counters: newCounters("a: x1-20 \n b: x1-16 x17! x18-20"), through: 10}
	ask := func() string {
		var out bytes.Buffer
		flags := historyFlags{app: &App{Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}, query: inspect.KeyQuery{Key: "x"}}
		Check(flags.history(t.Context(), src, "r"))
		return out.String()
	}
	overtaken := ask()
	Equal(t, "what has expired", Must(src.Head(t.Context(), "r")).Logs[1].Expired, history.Pos(10))
	Equal(t, "the output", overtaken, ask())
}

func (r *boundedRoom) someKey() string {
	for {
		if _, record := r.place(); len(record.Changes) > 0 {
			return record.Changes[0].Key
		}
	}
}

func TestHistoryMarksNoDifferenceInAHealthyRoom(t *testing.T) {
	eachBoundedRoom(t, 0, func(r *boundedRoom) {
		withheld, _ := r.withhold()
		for _, bounds := range [][]string{nil, nil, boundArgs(r.bounds()), boundArgs(r.bounds())} {
			for _, file := range []string{r.whole, withheld} {
				args := append([]string{"history", "r", "--key", r.someKey()}, bounds...)
				if _, out, notes := r.run(file, args...); strings.Contains(out, "<- first difference") {
					r.t.Errorf("%v:\n%s%s", args, out, notes)
				}
			}
		}
	})
}

func TestHistoryMarksADifferenceInTheKeysOfAWitnessedSplit(t *testing.T) {
	eachBoundedRoom(t, 1, func(r *boundedRoom) {
		culprit := r.bisect(r.whole, verdict.Query{}).Culprit
		if culprit == nil || !culprit.Witnessed || len(culprit.Keys) == 0 {
			return
		}
		var all string
		for _, key := range culprit.Keys {
			_, out, _ := r.run(r.whole, "history", "r", "--key", key)
			all += out
			r.checkHistoryAgainstCat(r.whole, key, nil)
		}
		onlyHashed := r.lacksAValueAround(culprit) && strings.Contains(all, "not its records'")
		if !onlyHashed && !strings.Contains(all, "<- first difference") {
			r.t.Errorf("%s has no mark:\n%s", culpritGist(culprit), all)
		}
	})
}

// lacksAValueAround reports whether a culprit is a drift that doesn't lie between two records which give its key.
func (r *boundedRoom) lacksAValueAround(c *report.Culprit) bool {
	if c.Kind != report.Drift || r.Listed || c.Replica == "" {
		return false
	}
	return slices.ContainsFunc(c.Between[:], func(pos history.Pos) bool { return pos == 0 || r.logs[c.Replica][pos-1].Kind != history.Event })
}

func TestHistoryHasTheRecordsAndMissingRangesThatCatHas(t *testing.T) {
	eachBoundedRoom(t, 2, func(r *boundedRoom) {
		withheld, _ := r.withhold()
		for _, bounds := range [][]string{nil, boundArgs(r.bounds()), boundArgs(r.bounds())} {
			r.checkHistoryAgainstCat(r.whole, r.someKey(), bounds)
			r.checkHistoryAgainstCat(withheld, r.someKey(), bounds)
		}
	})
}

var lackedRange = regexp.MustCompile(`"\S+" lacks [^(]+\(\w+\)`)

func (r *boundedRoom) checkHistoryAgainstCat(file, key string, bounds []string) {
	want, wantCodes, wantNotes := map[string][]string{}, []int{}, ""
	for _, replica := range r.Replicas {
		code, out, notes := r.run(file, append([]string{"cat", "r", replica}, bounds...)...)
		wantCodes, wantNotes = append(wantCodes, code), wantNotes+notes
		for _, pos := range positions(out) {
			record := r.logs[replica][pos-1]
			if change := record.Change(key); change != nil {
				want[replica] = append(want[replica], fmt.Sprint(pos, " ", string(change.After)))
			} else if record.Kind != history.Event {
				want[replica] = append(want[replica], fmt.Sprint(pos, " "))
			}
		}
	}
	args := append([]string{"history", "r", "--json", "--key", key}, bounds...)
	code, out, notes := r.run(file, args...)
	if slices.Contains(wantCodes, 2) {
		Equal(r.t, fmt.Sprint(args, " is a wrong call: ", wantNotes), code, 2)
		return
	}
	got := map[string][]string{}
	for line := range strings.Lines(out) {
		var row struct {
			Replicas map[string]struct {
				Pos   history.Pos
				After json.RawMessage
			}
		}
		Check(json.Unmarshal([]byte(line), &row))
		for replica, cell := range row.Replicas {
			if cell.Pos > 0 {
				got[replica] = append(got[replica], fmt.Sprint(cell.Pos, " ", strings.TrimPrefix(string(cell.After), "null")))
			}
		}
	}
	lacked := func(notes string) []string {
		return slices.Compact(slices.Sorted(slices.Values(lackedRange.FindAllString(notes, -1))))
	}
	Equal(r.t, fmt.Sprint(args, ": the exit code, with ", notes), code, slices.Max(wantCodes))
	Equal(r.t, fmt.Sprint(args, ": the records"), got, want)
	Equal(r.t, fmt.Sprint(args, ": what is missing"), lacked(notes), lacked(wantNotes))
	Equal(r.t, fmt.Sprint(args, " names a range: ", notes), len(lacked(notes)) > 0, code == 3)
}
