package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

const twoIncidents = "a: x1-6 y1-6 \n b: x1-2 x3! x4-6 y1-6 \n c: x1-6 y1-3 y4! y5-6"

func TestAnIncidentLeadsItsReportAndTheCulpritStaysTheEarliest(t *testing.T) {
	newShell(t, newCounters(twoIncidents)).expect(`
		bisect r --incident y:4 => 1 ^room r: split: replica c misapplied event y:4.*earliest split: replica b misapplied event x:3.*show r y:4.*diff r [ab] c
		bisect r --incident y:4 --json => 1 "culprit":\{"id":"x:3".*"incident":\{"id":"y:4"
		bisect r --incident x:3 => 1 ^room r: split: replica b misapplied event x:3\n[^\n]*\n\n
		bisect r --incident y:5 => 1 ^room r: split: replica b misapplied event x:3.*Incident y:5 isn't proved here
		bisect r a b --until a:2 --incident y:4 => 0 Incident y:4 isn't proved here
		bisect r --incident y:4 --quick => 2 don't go with it
		bisect r --incident 0 => 2 want an event`)
}

func TestARefusalSaysWhetherItsLeadIsTheIncident(t *testing.T) {
	room := newCounters("a: x1-6 z1~ z2 check y1-6 \n b: x1-2 x3! x4-6 z1-2 y1-6 \n c: x1-6 z1-2 y1-3 y4! y5-6")
	newShell(t, room).expect(`
		bisect r => 3 A lead[^\n]*event y:4
		bisect r --incident x:5 => 3 Incident x:5 isn't proved here.*A lead[^\n]*event y:4`)

	var out strings.Builder
	idle := rewriting(func(reducer.Event) []byte { return nil })
	code := (&App{Stdout: &out, Stderr: &out, Reducer: idle}).Run(t.Context(), []string{"bisect", "r", "--incident", "y:4", "--local", newShell(t, newCounters(twoIncidents)).file})
	if code != 3 || !strings.Contains(out.String(), "dispute the outcome of event y:4") {
		t.Errorf("with a wrong reducer: exit %d\n%s", code, &out)
	}
	out.Reset()
	(&App{Stdout: &out, Stderr: &out, Reducer: idle}).Run(t.Context(), []string{"bisect", "r", "--incident", "y:5", "--local", newShell(t, newCounters(twoIncidents)).file})
	if !strings.Contains(out.String(), "Or this dispute hides it") {
		t.Errorf("behind a dispute:\n%s", &out)
	}
}

func TestAnIncidentsCaseHoldsItAloneAndClaimsNoRank(t *testing.T) {
	s, saved := newShell(t, newCounters(twoIncidents)), filepath.Join(t.TempDir(), "case")
	s.expect("bisect r --incident y:4 --case " + saved + " => 1 wrote")
	s.file = saved
	s.expect(`
		bisect => 1 ^room r: split: replica c misapplied event y:4.*an earlier one has not been ruled out
		bisect --json => 1 "quick":true
		bisect --check-fix => 2 --broken-cmd
		bisect --check-fix ` + brokenTo(t, "y", 104) + ` => 0 the fix works`)
}

func TestTheFixOfTheFirstIncidentIsNotHeldToALaterDrift(t *testing.T) {
	s := newShell(t, newCounters("a: x1-6 y1-6 \n b: x1-2 x3! from=a:3 x4-6 y1-6 \n c: x1-6 y1-3 drift=y y4-6"))
	saved := filepath.Join(t.TempDir(), "case")
	s.expect(`
		bisect r --json => 1 "culprit":\{"id":"x:3".*"lasting":\{"id":null,"kind":"drift"
		bisect r --incident x:3 --case ` + saved + " => 1 wrote")
	s.file = saved
	s.expect("bisect --incident x:3 --check-fix " + brokenTo(t, "x", 103) + " => 0 the fix works")
}

// brokenTo returns, as one word, the flag for a broken reducer that always leaves a key with one count.
func brokenTo(t *testing.T, key string, count int) string {
	script := filepath.Join(t.TempDir(), "broken")
	Check(os.WriteFile(script, fmt.Appendf(nil, `while read -r line; do echo '{"after":{%q:{"count":%d}},"confined":true}'; done`, key, count), 0o600))
	return "--broken-cmd=sh${IFS}" + script
}

func TestEachListedSplitIsFoundByItsName(t *testing.T) {
	faults := []string{"K1-2 K3! K4-6", "K1-4 K3 K5-6", "K1-2 K3 K3 K4 K3 K5-6", "K1-2 K4-6", "K1-3 drift=K K4-6", "K1-6 drift=K check"}
	for _, first := range faults {
		for _, second := range faults {
			// Two replicas go wrong on different events, or on the very same.
			for _, c := range []string{"x1-6 " + strings.ReplaceAll(second, "K", "y"), strings.ReplaceAll(second, "K", "x") + " y1-6"} {
				script := fmt.Sprintf("a: check x1-6 y1-6 \n b: check %s y1-6 \n c: check %s \n d: check x1-6 y1-6", strings.ReplaceAll(first, "K", "x"), c)
				room := newCounters(script)
				sweeper := visit.NewSweeper(room, nil, kv.Reducer{})
				Must(sweeper.Sweep(t.Context(), "r")) // a check that waits for its match is listed once the room stands still
				listed := Must(sweeper.Sweep(t.Context(), "r")).Splits
				if len(listed) < 2 {
					t.Fatalf("%s: only %d splits are listed", script, len(listed))
				}
				for _, want := range listed {
					name := verdict.IncidentName{Tag: verdict.IncidentTag(want.Replica, want.Time)}
					if want.ID != nil {
						name.Event = *want.ID
					} else {
						name.Pos = want.Between[1]
					}
					name = Must(verdict.ParseIncidentName(name.String()))
					report := Must(verdict.Bisect(t.Context(), room, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Incident: name}))
					Equal(t, script+": incident "+name.String(), identityOf(report.Incident), identityOf(want))
				}
			}
		}
	}
}

func identityOf(c *report.Culprit) string {
	if c == nil {
		return "none"
	}
	return string(Must(json.Marshal([]any{c.Kind, c.ID, c.Replica, c.Between, c.Time})))
}
