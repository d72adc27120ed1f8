package serve_test

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

func TestANarrowedPageDrawsWhatWasComparedAndWhatIsMissing(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	s.get("bisect?room=doc-43&until=b:3", http.StatusOK,
		`<article class="partial">.*agree, in part.*<h1>No split[^\n]*only from the start through b:3; outside that, replica b lacks positions 4-5</span></h1>`+
			`.*class="missing".*compared positions 1-3 of 1-10; lacks positions 4-5`)
	s.get("bisect?room=doc-43&replica=a&replica=c", http.StatusOK, `not compared: positions 1-10; lacks positions 4-5`)
}

func TestThePageOfARefusalOffersItsLeadsCase(t *testing.T) {
	folder := recorded(t, roundOfCounts(0)+`{"room":"r","replica":"a","pos":9,"check":{"state":{}}}`+"\n")
	s := startServe(t, "--local", folder)
	s.get("bisect?room=r", http.StatusOK, `refused.*href="case\?room=r&amp;of=u(:|%3A)1`)
	s.get("case?room=r", http.StatusOK, ".")
}

// roundOfCounts brings a and b back to a count of 0, and then b misapplies an event. So each round ends with the same two states.
func roundOfCounts(round int) string {
	var lines strings.Builder
	event := func(replica string, pos int, before string, add, after int) {
		fmt.Fprintf(&lines, `{"room":"r","replica":%q,"pos":%d,"id":"u:%[2]d","payload":{"op":"add","key":"k","n":%d},"before":{"k":%s},"after":{"k":{"count":%d}},"time":"2026-03-01T1%d:00:00Z"}`+"\n",
			replica, pos, add, before, after, round)
	}
	before := "null"
	if round > 0 {
		event("a", 2*round, `{"count":1}`, -1, 0)
		event("b", 2*round, `{"count":2}`, -1, 0)
		before = `{"count":0}`
	}
	event("a", 2*round+1, before, 1, 1)
	event("b", 2*round+1, before, 1, 2)
	return lines.String()
}

func TestASavedAddressKeepsItsEventThoughTheHashesRecurAgain(t *testing.T) {
	hashOf := func(count string) string { return history.KeyHash("k", []byte(`{"count":`+count+`}`)).String() }
	question := "bisect?room=r&hash=a=" + hashOf("1") + "&hash=b=" + hashOf("2")
	const answer = `<h1>Replica b misapplied event u:3.*may instead mean a at position 1 and b at 1`

	then := startServe(t, "--local", recorded(t, roundOfCounts(0)+roundOfCounts(1)))
	saved := question
	then.client.CheckRedirect = func(to *http.Request, _ []*http.Request) error {
		saved = (&url.URL{Path: to.URL.Path, RawQuery: to.URL.RawQuery}).String()
		return nil
	}
	then.get(question, http.StatusOK, answer)

	later := startServe(t, "--local", recorded(t, roundOfCounts(0)+roundOfCounts(1)+roundOfCounts(2)))
	later.get(saved, http.StatusOK, answer)
	later.get(question, http.StatusOK, `<h1>Replica b misapplied event u:5`)
}

// linkTo returns the address of a page's first link that starts so.
func linkTo(page, start string) string {
	return html.UnescapeString(regexp.MustCompile(`href="(` + regexp.QuoteMeta(start) + `[^"]*)`).FindStringSubmatch(page)[1])
}

func TestAPagesCaseIsOfTheSplitThatThePageShowed(t *testing.T) {
	// Once the first round has arrived too, the room's earliest split is another.
	late := strings.NewReplacer(`"k"`, `"j"`, `"pos":1`, `"pos":2`, `"u:1"`, `"v:1"`).Replace(roundOfCounts(0))
	then := startServe(t, "--local", recorded(t, strings.ReplaceAll(late, `"pos":2`, `"pos":1`)))
	address := linkTo(then.get("bisect?room=r", http.StatusOK, `<h1>Replica b misapplied event v:1`), "case?")

	later := startServe(t, "--local", recorded(t, roundOfCounts(0)+strings.ReplaceAll(late, `"payload"`, `"parents":["u:1"],"payload"`)))
	later.get("bisect?room=r", http.StatusOK, `<h1>Replica b misapplied event u:1`)
	file := filepath.Join(t.TempDir(), "case")
	Check(os.WriteFile(file, []byte(later.get(address, http.StatusOK, ".")), 0o600))
	if said := command(t, 1, "", "bisect", "--local", file); !strings.Contains(said, "replica b misapplied event v:1") {
		t.Errorf("the case says:\n%s", said)
	}

	startServe(t, "--local", recorded(t, roundOfCounts(0))).get(address, http.StatusConflict, "no longer")
}

func TestTheKeysOfAnEarlierCutAreNotShownAsThePresent(t *testing.T) {
	s := startServe(t, "--local", recorded(t, roundOfCounts(0)+roundOfCounts(1)))
	report := s.get("bisect?room=r&until=b:1", http.StatusOK, "keys that differed")
	address := linkTo(report, "diff?")
	s.get("api/v1/"+address, http.StatusOK, `"at":\["b:1"\]`)
	page := s.get(address, http.StatusOK, `<h1>Replicas a and b differed in 1 key at b:1</h1>`)
	s.get(linkTo(page, "diff?"), http.StatusOK, `<h1>Replicas a and b differ in 1 key</h1>`)
}
