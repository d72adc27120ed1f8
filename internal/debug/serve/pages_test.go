package serve_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// counting is a log of room r whose events each add 1, and leave these counts.
func counting(replica string, counts ...int) (lines string) {
	before := "null"
	for i, count := range counts {
		after := fmt.Sprintf(`{"count":%d}`, count)
		lines += fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,"id":"p:%[2]d","payload":{"op":"add","key":"k","n":1},"before":{"k":%s},"after":{"k":%s}}`+"\n", replica, i+1, before, after)
		before = after
	}
	return lines
}

func recorded(t *testing.T, lines string) (folder string) {
	folder = t.TempDir()
	command(t, 0, lines, "record", "--complete", "--local", folder)
	return folder
}

func TestASlipIsNamedInPlainWordsBesideItsForm(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	s.get("bisect?room=doc-42+", 404, "white space around it.*<form")
	s.get("ask?room=doc-42&hash="+hashOfB+"&hash=a=+"+hashOfA, 422, "a space or a colon")
	s.get("ask?room=doc-42&hash="+hashOfB+"&hash=a:+"+hashOfA, 422, "a space or a colon")
	s.get("ask?room=doc-42&hash="+hashOfB+"&hash=BEEF", 422, "capitals")
	s.get("ask?room=doc-42&hash=ab", 400, `role="alert">Give hash twice`)
	s.get("?page=x", 400, "want a page&#39;s number")
	s.get("?since=7d", 400, `an age such as 24h.*name="since" value="7d"`)
	s.get("?group=0&prefix=none", 200, `one cause.*href="./\?prefix=none"`)
}

func TestTheAccessLogGoesByTheOutcome(t *testing.T) {
	for flag, want := range map[string]string{"--mask-values=false": "export doc-42,read none,", "--mask-values": "denied doc-42,denied none,"} {
		s := startServe(t, "--local", examples(t), "--log-level", "info", flag)
		s.fetch("case?room=doc-42")
		s.fetch("case?room=none")
		got := ""
		for _, line := range regexp.MustCompile(`action=(\w+) room=(\S+)`).FindAllStringSubmatch(string(Must(os.ReadFile(s.log))), -1) {
			got += line[1] + " " + line[2] + ","
		}
		Equal(t, "the log with "+flag, got, want)
	}
}

func TestADiffGivesItsKeysThoughASnapshotIsUnknown(t *testing.T) {
	folder := recorded(t, command(t, 0, "", strings.Fields("sim --seed 5 --events 500 --plant drift@300,add --plant restart@400,on=b")...))
	command(t, 3, "", "diff", "room", "a", "b", "--local", folder)
	startServe(t, "--local", folder).get("api/v1/diff?room=room&replica=a&replica=b", http.StatusOK, `"key":"k21".*"incomplete":`)
}

func TestAnEventsPageShowsWhatDiffersHoweverLargeItIs(t *testing.T) {
	var adds, before, after []string
	for i := range 250 {
		adds = append(adds, fmt.Sprintf(`{"op":"add","key":"k%03d","n":1}`, i))
		before, after = append(before, fmt.Sprintf(`"k%03d":null`, i)), append(after, fmt.Sprintf(`"k%03d":{"count":1}`, i))
	}
	line := fmt.Sprintf(`{"room":"r","replica":"a","pos":1,"id":"p:1","payload":{"op":"batch","ops":[%s],"z":"FIRST"},"before":{%s},"after":{%s}}`+"\n",
		strings.Join(adds, ","), strings.Join(before, ","), strings.Join(after, ","))
	other := strings.NewReplacer(`"a"`, `"b"`, "FIRST", "SECOND", `"k240":{"count":1}`, `"k240":{"count":2}`).Replace(line)
	startServe(t, "--local", recorded(t, line+other)).get("show?room=r&event=p:1", http.StatusOK, "FIRST.*SECOND.*<code>k240</code>.*And 50 more keys")
}

func TestAPagesCaseLeadsWithThePagesEvent(t *testing.T) {
	folder := recorded(t, counting("a", 1, 2, 3, 4, 5)+counting("b", 1, 7, 3, 4, 9))
	page := "?room=r"
	for _, replica := range []string{"a", "b"} {
		page += "&hash=" + regexp.MustCompile(`"hash":"(\w+)"`).FindAllStringSubmatch(command(t, 0, "", "cat", "r", replica, "--local", folder), -1)[4][1]
	}
	s := startServe(t, "--local", folder)
	s.get("bisect"+page, http.StatusOK, "<h1>[^<]*p:5")
	startServe(t, "--local", written(t, []byte(s.get("case"+page, http.StatusOK, "")))).get("bisect?room=r", http.StatusOK, "<h1>[^<]*p:5")
}

func TestASuggestedCommandCanNameARoomWithANUL(t *testing.T) {
	folder := recorded(t, counting("a", 1)+counting("b", 1)+strings.ReplaceAll(counting("a", 1)+counting("b", 2), `"r"`, `"r\u0000x"`))
	startServe(t, "--local", folder).get("api/v1/bisect?room=r%00x", http.StatusOK, regexp.QuoteMeta(`$'r\\300\\200x'`))
	command(t, 1, "", "diff", "r\300\200x", "a", "b", "--local", folder)
}

func TestAPasteIsTrimmedUnlessANameHasItsSpace(t *testing.T) {
	s := startServe(t, "--local", examples(t, `"doc-44"`, `"doc-4 "`))
	s.get("ask?room=+doc-42%09", 200, "Replica b misapplied event a:4")
	s.get("ask?room=doc-4+", 200, "Events a:2 and b:1 don&#39;t commute")
	s.get("./?prefix=+doc-42+&build=v1.9+&since=+2026-01-01T00:00:00Z+", 200, `value="doc-42".*value="v1.9".*1–1 of 1.*doc-42`)
	s.get("./?prefix=doc-4+", 200, `value="doc-4 ".*1–1 of 1`)
	Equal(t, "a bot's incidents, whose prefix is as it is given", len(s.incidents("prefix=doc-42+")), 0)
}

func TestAnAddressWithAroundIsPinnedToo(t *testing.T) {
	timed := func(replica string, counts ...int) string {
		return regexp.MustCompile(`"pos":(\d),`).ReplaceAllString(counting(replica, counts...), `"pos":$1,"time":"2026-03-01T00:00:0${1}Z",`)
	}
	folder, page := recorded(t, timed("a", 1, 2, 3)+timed("b", 1, 7, 8)), "bisect?room=r&around=2026-03-01T00:02:00Z"
	for _, replica := range []string{"a", "b"} {
		page += "&hash=" + regexp.MustCompile(`"hash":"(\w+)"`).FindAllStringSubmatch(command(t, 0, "", "cat", "r", replica, "--local", folder), -1)[1][1]
	}
	startServe(t, "--local", folder).get(page, http.StatusOK, `api/v1/bisect[^"]*around=[^"]*as-of=2026-03-01T00%3A00%3A02Z`)
}

func TestARefusalsCaseKeepsItsReason(t *testing.T) {
	lines := slices.Collect(strings.Lines(counting("b", 1, 2, 3)))
	folder := recorded(t, counting("a", 1, 2, 3)+lines[0]+lines[2])
	startServe(t, "--local", folder).get("case?room=r", http.StatusConflict, "lacks positions 2-2")
}

func TestADiffNamesOnlyTheItemThatAListLacks(t *testing.T) {
	line := func(replica, list string) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{"cards":[%s{"n":2},{"n":3},{"n":4}]}}}`+"\n", replica, list)
	}
	folder := recorded(t, line("a", `{"n":1},`)+line("b", ""))
	for _, masks := range []string{"false", "true"} {
		startServe(t, "--local", folder, "--mask-values="+masks).get("api/v1/diff?room=r&replica=a&replica=b", http.StatusOK, regexp.QuoteMeta(`"paths":["cards[0] (only in one)"]`))
	}
}

func TestMaskingHidesNamesThatAreAMapsKeys(t *testing.T) {
	line := func(replica, seat string) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{"seats":{"alice_smith":%q}}}}`+"\n", replica, seat)
	}
	s := startServe(t, "--local", recorded(t, line("a", "1A")+line("b", "9Z")), "--mask-values")
	Equal(t, "the name shows", strings.Contains(s.get("api/v1/diff?room=r&replica=a&replica=b", http.StatusOK, "seats"), "alice_smith"), false)
}

func TestAFormTakesATimeAsThePagesPrintIt(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	s.get("api/v1/bisect?room=doc-42&since="+url.QueryEscape("2001-02-03 04:05:06 UTC"), http.StatusOK, `"since":"2001-02-03T04:05:06Z"`)
	s.get("./?since="+url.QueryEscape(" 2001-02-03 04:05:06"), http.StatusOK, "doc-42")
	s.get("./?unhealed=perhaps", http.StatusBadRequest, "want true or false")
}

func TestARepeatIsNotShownAsSound(t *testing.T) {
	line := func(pos, before int) string {
		const add = `{"room":"r","replica":"a","pos":%d,"id":"x:1","parents":[],"payload":{"op":"add","key":"n","n":1},"before":{"n":{"count":%d}},"after":{"n":{"count":%d}}}`
		return fmt.Sprintf(add+"\n", pos, before, before+1)
	}
	opening := `{"room":"r","replica":"a","pos":1,"restore":{"cut":{},"state":{"n":{"count":0}}}}` + "\n"
	page := startServe(t, "--local", recorded(t, opening+line(2, 0)+line(3, 1))).get("show?room=r&event=x:1", http.StatusOK, `"pill no">applied again`)
	Equal(t, "sound applications", strings.Count(page, "as the reducer gives"), 1)
}
