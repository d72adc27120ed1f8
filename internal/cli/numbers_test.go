package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

// setting is a line of an event that stores a number, with no position.
func setting(replica, given, stored string) string {
	return fmt.Sprintf(`{"room":"r","replica":%q,"id":"u:1","payload":{"op":"set","key":"k","ts":1,"value":%s},`+
		`"before":{"k":null},"after":{"k":{"id":"u:1","ts":1,"value":%s}}}`+"\n", replica, given, stored)
}

func captureOf(t *testing.T, lines string, flags ...string) capture {
	c := capture{t, t.TempDir()}
	c.run(lines, 0, "saved", append([]string{"record"}, flags...)...)
	return c
}

// ask is run with a reducer in Go.
func (c capture) ask(r reducer.Reducer, wantCode int, mention string, args ...string) {
	c.Helper()
	var said strings.Builder
	if code := (&App{Stdout: &said, Stderr: &said, Reducer: r}).Run(c.Context(), append(args, "--local", c.dir)); code != wantCode || !strings.Contains(said.String(), mention) {
		c.Errorf("%v: exit %d, want %d and %q in:\n%.1000s", args, code, wantCode, mention, &said)
	}
}

func TestOnlyExactRunsAreConvictedOnNumbersThatMayBeOneDouble(t *testing.T) {
	for name, pair := range map[string][2]string{
		"a last digit that is printed wrongly": {"12345678901234.567", "12345678901234.566"},
		"a whole double in two prints":         {"36028797018963992", "36028797018963990"},
	} {
		one, other := pair[0], pair[1]
		for kind, b := range map[string]string{"misapplied": setting("b", one, other), "content": setting("b", other, other)} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				c := captureOf(t, setting("a", one, one)+b)
				c.run("", 0, one, "cat", "r", "a")
				c.run("", 3, "may be one double", "bisect", "r")
				captureOf(t, setting("a", one, one)+b, "--exact-decimals").run("", 1, `"kind":"`+kind, "bisect", "r", "--json")
			})
		}
		t.Run(name+"/a load", func(t *testing.T) {
			load := `{"room":"r","replica":"b","restore":{"cut":{"u":1},"state":{"k":{"id":"u:1","ts":1,"value":` + other + `}},"from":{"replica":"a","pos":2}}}` + "\n"
			check := `{"room":"r","replica":"a","check":{"cut":{"u":1},"state":{"k":{"id":"u:1","ts":1,"value":` + one + `}}}}` + "\n"
			captureOf(t, setting("a", one, one)+check+load).run("", 3, "may be one double", "bisect", "r")
			captureOf(t, setting("a", one, one)+check+load, "--exact-decimals").run("", 1, `"kind":"drift"`, "bisect", "r", "--json")
		})
	}
	captureOf(t, setting("a", "36028797018963992", "36028797018963992")+setting("b", "36028797018963992", "36028797018963992.0")).run("", 3, "one double", "bisect", "r")
	for _, ids := range [][2]string{{"9007199254740993", "9007199254740992"}, {"36028797018963992", "36028797018963991"}, {"0.5", "0.5000000000000001"}} {
		captureOf(t, setting("a", ids[0], ids[0])+setting("b", ids[0], ids[1])).run("", 1, "b misapplied", "bisect", "r")
	}
}

func TestAWholeDoubleEqualsItselfWithAPoint(t *testing.T) {
	OpenBug(t, "whole-double-differs-from-itself-with-a-point")
	captureOf(t, setting("a", "36028797018963992", "36028797018963992")+setting("b", "36028797018963992", "36028797018963992.0")).run("", 0, "agree", "bisect", "r")
}

func TestExactDecimalsThatLookLikeOneDoubleDiffer(t *testing.T) {
	const long = "0.10000000000000001"
	lines := setting("a", long, long) + setting("b", long, "0.1")
	captureOf(t, lines).run("", 0, "agree", "bisect", "r")

	c := captureOf(t, lines, "--exact-decimals")
	c.run("", 1, "b misapplied", "bisect", "r")
	c.run("", 1, "b misapplied", "bisect", "r", "--reducer-cmd", `while read -r l; do echo '{"after":{"k":{"id":"u:1","ts":1,"value":`+long+`}}}'; done`)
	copied := captureOf(t, c.run("", 0, long, "cat", "r", "a")+c.run("", 0, "", "cat", "r", "b"))
	copied.run("", 1, "b misapplied", "bisect", "r")
}

func TestAReplayGetsTheSignOfAZero(t *testing.T) {
	facing := func(replica, speed string, facing int) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{"age":0,"speed":%s}}}`+"\n"+
			`{"room":"r","replica":%[1]q,"pos":2,"id":"u:1","payload":0,"before":{"speed":%[2]s,"facing":null,"age":0},"after":{"speed":%[2]s,"facing":%d,"age":0}}`+"\n", replica, speed, facing)
	}
	const bySign = `while read -r l; do case $l in *'"build"'*) exit 1;; *'"age":0,'*'"speed":-0.0'*) f=-1;; *) f=1;; esac; echo "{\"after\":{\"facing\":$f},\"confined\":true}"; done`
	healthy := captureOf(t, facing("a", "-0.0", -1)+facing("b", "-0", -1))
	healthy.run("", 0, "agree", "bisect", "r", "--reducer-cmd", bySign)
	healthy.run("", 0, "reproduced", "compare", "--reducer-cmd", bySign)

	said := captureOf(t, facing("a", "-0.0", -1)+facing("b", "0.0", 1)).run("", 1, `"kind":"disputed"`, "bisect", "r", "--json", "--reducer-cmd", bySign)
	Equal(t, "a replica is blamed", strings.Contains(said, `"kind":"misapplied"`), false)
	captureOf(t, facing("a", "-0.0", -1)+facing("b", "-0.0", 1)).run("", 1, "b misapplied", "bisect", "r", "--reducer-cmd", bySign)

	for _, sent := range [][2]string{{"0", "-0.0"}, {"-0.0", "0"}} { // as an earlier release stored it, or sends it again
		c := captureOf(t, facing("a", sent[0], 1))
		c.run(facing("a", sent[1], 1), 0, `"saved":2`, "record")
		c.run(facing("a", sent[1], -1), 2, "", "record")
	}
}

func TestAReplayGetsAWholeFloatAsItWasWritten(t *testing.T) {
	adding := func(replica, id, kilos, before, after string) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"id":%q,"payload":%s,"before":{"parcel":%s},"after":{"parcel":%s}}`+"\n", replica, id, kilos, before, after)
	}
	parcel := func(kilos string) string { return fmt.Sprintf(`{"kilos":%s,"label":"%[1]s kg"}`, kilos) }
	lines := adding("a", "v:1", "1.0", "null", parcel("1.0")) + adding("a", "u:1", "2", parcel("1.0"), parcel("3.0")) + adding("b", "u:1", "2", "null", parcel("2"))
	c := captureOf(t, lines+adding("b", "v:1", "1.0", parcel("2"), parcel("3.0")))
	python := reducer.Func("as Python adds", func(event reducer.Event, state reducer.State) error {
		kilos := [][]byte{event.Payload}
		if had := state.Get("parcel"); had != nil {
			kilos = append(kilos, canon.Member(had, "kilos"))
		}
		total, digits := 0.0, 0
		for _, number := range kilos {
			total, digits = total+Must(strconv.ParseFloat(string(number), 64)), max(digits, bytes.Count(number, []byte(".")))
		}
		state.Set("parcel", []byte(parcel(strconv.FormatFloat(total, 'f', digits, 64))))
		return nil
	})
	c.ask(python, 0, "agree", "bisect", "r", "--exhaustive")
	c.ask(python, 0, "reproduced", "compare")
	c.run("", 0, `"payload":1.0,"before":{"parcel":null}`, "cat", "r", "a")

	faulty := captureOf(t, lines+adding("b", "v:1", "1.0", parcel("2"), parcel("4.0")))
	faulty.ask(python, 1, "b misapplied event v:1", "bisect", "r")
}

func TestAReducerThatComparesBytesConvictsNobodyOnAnEscape(t *testing.T) {
	greatest := func(event reducer.Event, state reducer.State) error {
		if bytes.Compare(event.Payload, state.Get("title")) > 0 {
			state.Set("title", event.Payload)
		}
		return nil
	}
	var lines strings.Builder
	for replica, titles := range map[string][]string{"a": {"R&D", "RFC"}, "b": {"RFC", "R&D"}} {
		state := reducer.Map{}
		for _, title := range titles {
			payload := Must(json.Marshal(title))
			change := Must(reducer.Track(state, reducer.Event{Payload: payload}, greatest))[0]
			fmt.Fprintf(&lines, `{"room":"r","replica":%q,"id":"%s:1","payload":%s,"before":{"title":%s},"after":{"title":%s}}`+"\n", replica, title, payload, cmp.Or(string(change.Before), "null"), change.After)
		}
	}
	captureOf(t, lines.String()).ask(reducer.Func("greatest", greatest), 0, "agree", "bisect", "r", "--exhaustive")
}

func TestAReducerOfWholeNumbersIsGivenThem(t *testing.T) {
	adding := func(replica string, count int) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{"k":{"count":0}}}}`+"\n"+
			`{"room":"r","replica":%[1]q,"pos":2,"id":"u:1","payload":{"op":"add","key":"k","n":1},"before":{"k":{"count":-0.0}},"after":{"k":{"count":%d}}}`+"\n", replica, count)
	}
	captureOf(t, adding("a", 1)+adding("b", 1)).run("", 0, "reproduced", "compare")
	captureOf(t, adding("a", 1)+adding("b", 2)).run("", 1, "b misapplied", "bisect", "r")

	whole := func(replica, after string) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"id":"u:1","payload":1.0,"whole":{"before":"0","after":%q,"state":"0"}}`+"\n", replica, after)
	}
	spelling := func(takesFloats bool) reducer.Reducer {
		return reducer.Func("spelling", func(event reducer.Event, state reducer.State) error {
			if !takesFloats && bytes.ContainsRune(event.Payload, '.') {
				return errors.New("that is no index")
			}
			state.Set("*", Must(json.Marshal(string(event.Payload))))
			state.Set("hash", state.Get("*"))
			return nil
		})
	}
	captureOf(t, whole("a", "1")+whole("b", "2")).ask(spelling(false), 1, "b misapplied", "bisect", "r")
	captureOf(t, whole("a", "1.0")+whole("b", "1.0")).ask(spelling(true), 3, "refused", "compare")
}

func TestAPositionMayBeSentAgainOnceDecimalsAreSaidToBeExact(t *testing.T) {
	for _, flags := range [][2][]string{{nil, {"--exact-decimals"}}, {{"--exact-decimals"}, nil}} {
		captureOf(t, likes(1, 3), flags[0]...).run(likes(3, 6), 0, `"saved":6`, append([]string{"record"}, flags[1]...)...)
	}
}

// ledger adds its payload to the key k, in exact decimals.
type ledger struct{}

func (ledger) Name() string { return "ledger" }

func (ledger) Apply(e reducer.Event, keys []history.Change) error {
	sum, _ := new(big.Rat).SetString(string(e.Payload))
	if held, isThere := new(big.Rat).SetString(string(keys[0].Before)); isThere {
		sum.Add(sum, held)
	}
	if keys[0].After = []byte(sum.FloatString(8)); !e.Exact { // as the answer of a command is
		keys[0].After = Must(canon.Usual.Append(nil, keys[0].After))
	}
	return nil
}

// ledgerLines has the events from one index up to another, on two replicas. The last leaves 12345678901234.567.
func ledgerLines(from, to int) (lines string) {
	amounts := []string{"12345678901234.561", "0.001", "0.003", "0.002"}
	totals := []string{"null", "12345678901234.561", "12345678901234.562", "12345678901234.565", "12345678901234.567"}
	for _, replica := range []string{"a", "b"} {
		restore := `{"cut":{},"state":{}}`
		if from > 0 {
			restore = fmt.Sprintf(`{"cut":{"o":%d},"state":{"k":%s}}`, from, totals[from])
		}
		lines += fmt.Sprintf(`{"room":"r","replica":%q,"restore":%s}`+"\n", replica, restore)
		for i := from; i < to; i++ {
			lines += fmt.Sprintf(`{"room":"r","replica":%q,"id":"o:%d","payload":%s,"before":{"k":%s},"after":{"k":%s}}`+"\n", replica, i+1, amounts[i], totals[i], totals[i+1])
		}
	}
	return lines
}

func TestAReplayOnDecimalsThatMayBeRoundedIsNeitherADifferenceNorAState(t *testing.T) {
	rounded, exact := captureOf(t, ledgerLines(0, 4)), captureOf(t, ledgerLines(0, 4), "--exact-decimals")
	rounded.ask(ledger{}, 3, "last digits", "compare", "r")
	rounded.ask(ledger{}, 3, "last digits", "rebuild", "r", "a")
	exact.ask(ledger{}, 0, "reproduced", "compare", "r")
	exact.ask(ledger{}, 0, "12345678901234.567", "rebuild", "r", "a")
}

func TestDigitsInATextAreNeverTakenForRounded(t *testing.T) {
	const given, stored = `{"x":0.30000000000000004,"zip":"02134"}`, `{"x":0.30000000000000004,"zip":"2134"}`
	opening := `{"room":"r","replica":"a","restore":{"cut":{},"state":{}}}` + "\n"
	c := captureOf(t, opening+setting("a", given, stored))
	c.run("", 1, "differs", "compare", "r")
	c.run("", 0, `"02134"`, "rebuild", "r", "a")
}

func TestRebuildSetsNoExactLoadAsideForARoundedDecimal(t *testing.T) {
	c := captureOf(t, ledgerLines(0, 1))
	c.run(ledgerLines(1, 4), 0, "saved", "record", "--exact-decimals")
	c.ask(ledger{}, 3, "give --since b:4 ", "rebuild", "r", "a")
	c.ask(ledger{}, 3, "give --since b:4 ", "rebuild", "r", "b", "--since", "b:3")
	c.ask(ledger{}, 0, "12345678901234.567", "rebuild", "r", "a", "--since", "b:4")
}

func TestRebuildStillLeavesOutADriftOfShortNumbersWhereDecimalsBecomeExact(t *testing.T) {
	c := captureOf(t, `{"room":"r","replica":"a","restore":{"cut":{},"state":{"k":1.5}}}`+"\n")
	c.run(`{"room":"r","replica":"a","check":{"cut":{},"state":{"k":[2.5,1799613659123456]}}}`+"\n", 0, "saved", "record", "--exact-decimals")
	c.ask(ledger{}, 0, `{"k":1.5}`, "rebuild", "r", "a")
}

// sums is one replica's log of adding some amounts to a balance, in an order of their indexes. It gets its last sum wrong by miss.
func sums(replica, balance string, amounts []string, order []int, miss string) string {
	number := func(text string) *big.Rat {
		n, _ := new(big.Rat).SetString(text)
		return n
	}
	lines, sum := fmt.Sprintf(`{"room":"r","replica":%q,"restore":{"cut":{},"state":{"k":%s}}}`+"\n", replica, balance), number(balance)
	for i, n := range order {
		before := sum.FloatString(8)
		if sum.Add(sum, number(amounts[n])); i == len(order)-1 {
			sum.Add(sum, number(miss))
		}
		lines += fmt.Sprintf(`{"room":"r","replica":%q,"id":"o%d:1","payload":%s,"before":{"k":%s},"after":{"k":%s}}`+"\n", replica, n, amounts[n], before, sum.FloatString(8))
	}
	return lines
}

func TestARoundedInputConvictsNobodyThoughItIsShortOrSpent(t *testing.T) {
	for balance, amounts := range map[string][]string{
		"78892301.60820516": {"0.77288737", "0.43116883"}, // one sum is stored with 14 digits
		"89372017.05961678": {"-89372000", "0.31162153"},
		"91150494.32452104": {"-91150494", "0.64875594"}, // which isn't its double's nearest print
	} {
		room := func(miss string) string {
			return sums("a", balance, amounts, []int{0, 1}, "0") + sums("b", balance, amounts, []int{1, 0}, miss)
		}
		healthy := captureOf(t, room("0"))
		healthy.ask(ledger{}, 3, "last digits", "bisect", "r")
		healthy.ask(ledger{}, 3, "refused", "compare", "r")
		healthy.ask(ledger{}, 3, "last digits", "rebuild", "r", "b")
		captureOf(t, room("0.001")).ask(ledger{}, 1, "differs", "compare", "r")
	}
}

func TestRebuildChangesNoLastDigitThatMayBeOneDouble(t *testing.T) {
	c := captureOf(t, sums("a", "89372017.05961678", []string{"0.31162153", "0.54285014"}, []int{0, 1}, "0"))
	c.ask(ledger{}, 3, "last digits", "rebuild", "r", "a")
}

func TestRoundingMakesNoAdditionsFailToCommute(t *testing.T) {
	const refusal = "differ only if long numbers are rounded"
	balance, amounts := "81887905.84593338", []string{"0.00059763", "0.21251697", "0.38517365", "0.92598666"}
	rollout := captureOf(t, sums("a", balance, amounts, []int{0, 1, 2, 3}, "0"))
	rollout.run(sums("b", balance, amounts, []int{0, 3, 2, 1}, "0"), 0, "saved", "record", "--exact-decimals")
	rollout.ask(ledger{}, 3, refusal, "bisect", "r")

	balance, amounts = "69791048.52320703", []string{"0.47843467", "0.87797822", "0.96502383", "0.75905688"}
	oneBehind := captureOf(t, sums("a", balance, amounts, []int{2, 3, 1}, "0")+sums("b", balance, amounts, []int{0, 1, 2, 3}, "0"))
	oneBehind.ask(ledger{}, 3, refusal, "bisect", "r")
}

func TestDiffShowsNoDifferenceThatRoundingMayHaveMade(t *testing.T) {
	balance, amounts := "78674968.26243021", []string{"0.56448163", "0.05433722", "0.34751218", "0.68622132"}
	room := func(start string) string {
		return sums("x", balance, amounts, []int{0, 1, 2}, "0") + sums("y", start, amounts, []int{3, 0, 1}, "0")
	}
	captureOf(t, room(balance)).ask(ledger{}, 3, "only in last digits", "diff", "r", "x", "y")
	captureOf(t, room(balance), "--exact-decimals").ask(ledger{}, 0, "no key differs", "diff", "r", "x", "y")
	captureOf(t, room("5")).ask(ledger{}, 1, "k", "diff", "r", "x", "y")
}

// doubles adds its payload to the key k, and prints 17 digits.
type doubles struct{}

func (doubles) Name() string { return "doubles" }

func (doubles) Apply(e reducer.Event, keys []history.Change) error {
	held, _ := strconv.ParseFloat(string(keys[0].Before), 64)
	amount, err := strconv.ParseFloat(string(e.Payload), 64)
	keys[0].After = fmt.Appendf(nil, "%.17g", held+amount)
	return err
}

func TestDoublesThatDoNotCommuteAreStillNamed(t *testing.T) {
	captureOf(t, `{"room":"r","replica":"a","restore":{"cut":{},"state":{"k":0.1}}}
{"room":"r","replica":"a","id":"x:1","payload":0.2,"before":{"k":0.1},"after":{"k":0.30000000000000004}}
{"room":"r","replica":"a","id":"y:1","payload":0.6,"before":{"k":0.30000000000000004},"after":{"k":0.9}}
{"room":"r","replica":"b","restore":{"cut":{},"state":{"k":0.1}}}
{"room":"r","replica":"b","id":"y:1","payload":0.6,"before":{"k":0.1},"after":{"k":0.7}}
{"room":"r","replica":"b","id":"x:1","payload":0.2,"before":{"k":0.7},"after":{"k":0.8999999999999999}}
`).ask(doubles{}, 1, "don't commute", "bisect", "r")
}

func TestADecimalsLastZeroConvictsNobody(t *testing.T) {
	labelling := reducer.Func("labelling", func(event reducer.Event, state reducer.State) error {
		state.Set("label", fmt.Appendf(nil, `"over %s"`, state.Get("limit")))
		return nil
	})
	room := func(limit, label string) (lines string) {
		for _, replica := range []string{"a", "b"} {
			lines += fmt.Sprintf(`{"room":"r","replica":%q,"restore":{"cut":{},"state":{"limit":%s}}}`+"\n"+
				`{"room":"r","replica":%[1]q,"id":"u:1","payload":1,"before":{"label":null,"limit":%[2]s},"after":{"label":%[3]q,"limit":%[2]s}}`+"\n", replica, limit, label)
		}
		return lines
	}
	for _, flags := range [][]string{nil, {"--exact-decimals"}} {
		c := captureOf(t, room("19.90", "over 19.90"), flags...)
		c.ask(labelling, 3, "refused", "compare", "r")
		c.ask(labelling, 3, "unknown", "rebuild", "r", "a")
		captureOf(t, room("19.95", "over 19.95"), flags...).ask(labelling, 0, "reproduced", "compare", "r")
		captureOf(t, room("19", "under"), flags...).ask(labelling, 1, "differs", "compare", "r")
	}
}

func TestAPlainFaultIsTakenForNoRoundingOrScale(t *testing.T) {
	event := func(payload, before, after string) string {
		return fmt.Sprintf(`{"room":"r","replica":"a","restore":{"cut":{},"state":%[2]s}}`+"\n"+
			`{"room":"r","replica":"a","id":"u:1","payload":%[1]s,"before":%[2]s,"after":%[3]s}`+"\n", payload, before, after)
	}
	cents := reducer.Func("cents", func(event reducer.Event, state reducer.State) error {
		var payment struct{ N json.Number }
		if err := json.Unmarshal(event.Payload, &payment); err != nil {
			return err
		}
		held, amount := Must(strconv.ParseFloat(string(state.Get("k")), 64)), Must(payment.N.Float64())
		state.Set("k", fmt.Appendf(nil, "%.2f", held+amount))
		if state.Get("note") != nil {
			state.Set("note", fmt.Appendf(nil, `"paid %s"`, payment.N))
		}
		return nil
	})
	for _, lines := range []string{
		event(`{"n":0.2}`, `{"k":0.1,"note":null}`, `{"k":0.30000000000000004,"note":null}`),
		event(`{"at":1799999999123456.5,"n":1.25}`, `{"k":10.5,"note":null}`, `{"k":10.5,"note":null}`),
		event(`{"file":"IMG_20270110204500123456.1.jpg","n":25}`, `{"k":10.5,"note":null}`, `{"k":10.5,"note":null}`),
		event(`{"n":5.25}`, `{"k":1,"note":""}`, `{"k":11.5,"note":"paid 5.25"}`),
	} {
		c := captureOf(t, lines)
		c.ask(cents, 1, "differs", "compare", "r")
		c.ask(cents, 0, "restore", "rebuild", "r", "a")
	}
}

func TestOpenBugTwoAmountsWithCommasConvictNobody(t *testing.T) {
	OpenBug(t, "decimal-loses-its-scale-and-is-blamed")
	labelling := reducer.Func("labelling", func(event reducer.Event, state reducer.State) error {
		state.Set("label", bytes.ReplaceAll(fmt.Appendf(nil, `"%s of %s"`, event.Payload, state.Get("limit")), []byte("."), []byte(",")))
		return nil
	})
	captureOf(t, `{"room":"r","replica":"a","restore":{"cut":{},"state":{"limit":19.90}}}
{"room":"r","replica":"a","id":"u:1","payload":5.25,"before":{"label":null,"limit":19.90},"after":{"label":"5,25 of 19,90","limit":19.90}}
`, "--exact-decimals").ask(labelling, 3, "refused", "compare", "r")
}

func TestAValueOfManyFractionsTakesFewReplays(t *testing.T) {
	var fractions []string
	for n := range 500 {
		fractions = append(fractions, fmt.Sprintf("%d.1", n))
	}
	var calls atomic.Int64
	counting := reducer.Func("counting", func(_ reducer.Event, state reducer.State) error {
		calls.Add(1)
		state.Set("sum", []byte("0.3"))
		return nil
	})
	captureOf(t, fmt.Sprintf(`{"room":"r","replica":"a","restore":{"cut":{},"state":{}}}
{"room":"r","replica":"a","id":"u:1","payload":[%s],"before":{"sum":null},"after":{"sum":0.30000000000000004}}
`, strings.Join(fractions, ","))).ask(counting, 1, "differs", "compare", "r")
	Equal(t, "fewer calls than fractions", calls.Load() < 200, true)
}

func TestALargeInputAmongManyExcusesAMissOnlyIfItsLastDigitsMatter(t *testing.T) {
	var prices []string
	for n := range 100 {
		prices = append(prices, fmt.Sprintf("%d.13", n))
	}
	totalling := reducer.Func("totalling", func(event reducer.Event, state reducer.State) error {
		var order struct {
			Amounts []json.Number
			Scale   int64
		}
		err := json.Unmarshal(event.Payload, &order)
		total := new(big.Rat)
		for _, amount := range order.Amounts {
			n, _ := new(big.Rat).SetString(amount.String())
			total.Add(total, n)
		}
		state.Set("total", []byte(total.Mul(total, big.NewRat(order.Scale, 1)).FloatString(20)))
		return err
	})
	room := func(more string, scale int, total string) capture {
		return captureOf(t, fmt.Sprintf(`{"room":"r","replica":"a","restore":{"cut":{},"state":{}}}
{"room":"r","replica":"a","id":"u:1","payload":{"at":1799999999123.456,"amounts":[%s%s],"scale":%d},"before":{"total":null},"after":{"total":%s}}
`, strings.Join(prices, ","), more, scale, total))
	}
	room("", 1, "4963").ask(totalling, 0, "reproduced", "compare", "r")
	room("", 1, "4964").ask(totalling, 1, "differs", "compare", "r")
	room(",89372017.37123831,-89372000", 1, "4980.37123831").ask(totalling, 3, "refused", "compare", "r")
	room(",-4963", 1e9, "0.00001").ask(totalling, 3, "refused", "compare", "r") // small errors that the reducer enlarges
}

func TestOpenBugDiffShowsNoDifferenceThatRoundingMadeInAnotherField(t *testing.T) {
	OpenBug(t, "diff-shows-rounding-in-a-derived-field")
	number := func(text string) *big.Rat {
		n, _ := new(big.Rat).SetString(text)
		return n
	}
	account := func(balance *big.Rat) string {
		return fmt.Sprintf(`{"balance":%s,"free":%s}`, balance.FloatString(8), new(big.Rat).Sub(balance, number("78670000")).FloatString(8))
	}
	paying := reducer.Func("paying", func(event reducer.Event, state reducer.State) error {
		var held struct{ Balance json.Number }
		err := json.Unmarshal(state.Get("k"), &held)
		state.Set("k", []byte(account(new(big.Rat).Add(number(held.Balance.String()), number(string(event.Payload))))))
		return err
	})
	amounts, lines := []string{"0.56448163", "0.05433722", "0.34751218", "0.68622132"}, ""
	for replica, order := range map[string][]int{"x": {0, 1, 2}, "y": {3, 0, 1}} {
		sum := number("78674968.26243021")
		lines += fmt.Sprintf(`{"room":"r","replica":%q,"restore":{"cut":{},"state":{"k":%s}}}`+"\n", replica, account(sum))
		for _, n := range order {
			before := account(sum)
			lines += fmt.Sprintf(`{"room":"r","replica":%q,"id":"o%d:1","payload":%s,"before":{"k":%s},"after":{"k":%s}}`+"\n", replica, n, amounts[n], before, account(sum.Add(sum, number(amounts[n]))))
		}
	}
	captureOf(t, lines, "--exact-decimals").ask(paying, 0, "no key differs", "diff", "r", "x", "y")
	captureOf(t, lines).ask(paying, 3, "only in last digits", "diff", "r", "x", "y")
}

func TestOpenBugARoundingThatARateEnlargesConvictsNobody(t *testing.T) {
	OpenBug(t, "rate-enlarges-a-rounding-past-its-bound")
	converting := reducer.Func("converting", func(event reducer.Event, state reducer.State) error {
		credit, _ := new(big.Rat).SetString(string(state.Get("credit")))
		rate, _ := new(big.Rat).SetString(string(event.Payload))
		net := credit.Sub(credit, big.NewRat(78892302, 1))
		state.Set("total", []byte(net.Mul(net, rate).FloatString(8)))
		return nil
	})
	room := func(rate int, total string) string {
		return fmt.Sprintf(`{"room":"r","replica":"a","restore":{"cut":{},"state":{"credit":%[1]s}}}
{"room":"r","replica":"a","id":"u:1","payload":%[2]d,"before":{"credit":%[1]s,"total":null},"after":{"credit":%[1]s,"total":%[3]s}}
`, "78892302.03937399", rate, total)
	}
	captureOf(t, room(1, "0.03937399")).ask(converting, 3, "refused", "compare", "r")
	captureOf(t, room(16000, "629.98384"), "--exact-decimals").ask(converting, 0, "reproduced", "compare", "r")
	captureOf(t, room(16000, "629.98384")).ask(converting, 3, "refused", "compare", "r")
}
