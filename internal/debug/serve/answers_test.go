package serve_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

const hashOfA, hashOfB = "473e6a772ba6249164af290093f9a9a9", "a6f45a34156269f083d7fb7d881d43ef"

func TestABotGetsWhatTheCommandPrints(t *testing.T) {
	folder := examples(t)
	s := startServe(t, "--local", folder)
	cost := regexp.MustCompile(`"bytes_read":\d+`) // which goes by how far the reading ahead got
	for _, c := range []struct {
		address, args string
		code          int
	}{
		{"bisect?room=doc-42", "bisect doc-42", 1},
		{"bisect?room=doc-42&replica=a&replica=c", "bisect doc-42 a c", 0},
		{"bisect?room=doc-43", "bisect doc-43", 3},
		{"bisect?room=doc-42&since=a:2&until=a:6", "bisect doc-42 --since a:2 --until a:6", 0},
		{"bisect?room=doc-42&incident=a:4", "bisect doc-42 --incident a:4", 1},
		{"bisect?room=doc-42&around=2026-03-01T02:55:00Z&hash=a=" + hashOfA + "&hash=" + hashOfB, "bisect doc-42 --around 2026-03-01T02:55:00Z --hash a=" + hashOfA + " --hash " + hashOfB, 1},
		{"show?room=doc-42&event=a:4", "show doc-42 a:4", 0},
	} {
		want := command(t, c.code, "", append(strings.Fields(c.args), "--json", "--local", folder)...)
		Equal(t, c.address, cost.ReplaceAllString(s.get("api/v1/"+c.address, http.StatusOK, ""), ""), cost.ReplaceAllString(want, ""))
	}
}

func TestAWrongQuestionIsNeverTakenForAnother(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	for address, status := range map[string]int{
		"bisect":                                 400,
		"bisect?room=doc-42&room=doc-43":         400,
		"bisect?room=doc-42&reducer-cmd=true":    400,
		"bisect?room=doc-42&local=elsewhere":     400,
		"bisect?room=doc-42&until=":              400,
		"bisect?room=doc-42&until=%zz":           400,
		"bisect?room=doc-42&hash=ab":             400,
		"show?room=doc-42&event=nobody:1":        404,
		"bisect?room=doc-42&hash=ab&hash=cd":     422,
		"bisect?room=../doc-42":                  404,
		"bisect?room=doc-42&replica=a&replica=z": 404,
		"show?room=doc-42&event=4":               400,
		"diff?room=doc-42&replica=a":             400,
		"diff?room=doc-43&replica=a&replica=b":   409,
		"incidents?since=yesterday":              400,
		"incidents?bulid=v1.9":                   400,
		"nothing":                                404,
	} {
		s.get("api/v1/"+address, status, `^\{"error":"`)
		s.get(strings.TrimPrefix(address, "incidents"), status, `role="alert"`)
	}
	s.get("case?room=doc-43", 409, "lacks positions 4-5")
	s.get("case?room=doc-42&until=b:2", 422, "no culprit")
}

func TestTheListGoesByItsFilters(t *testing.T) {
	s := startServe(t, "--local", examples(t))
	for filters, want := range map[string]string{
		"":                           "doc-42 a:4;doc-44 a:2;",
		"prefix=&build=&unhealed=1":  "doc-42 a:4;doc-44 a:2;",
		"prefix=doc-44":              "doc-44 a:2;",
		"build=v1.9":                 "doc-42 a:4;",
		"build=v1.8":                 "",
		"since=2026-03-01T02:54:35Z": "doc-42 a:4;",
		"until=2026-03-01T02:54:34Z": "doc-44 a:2;",
		"group=0":                    "",
	} {
		var got strings.Builder
		for _, listed := range s.incidents(filters) {
			fmt.Fprintf(&got, "%s %s;", listed.Room, listed.ID)
			s.get(listed.URL, http.StatusOK, "<h1>[^<]*"+listed.ID)
		}
		Equal(t, filters, got.String(), want)
		Equal(t, filters+", on the page", strings.Count(s.get("?"+filters, http.StatusOK, ""), "incident="), strings.Count(want, ";"))
	}
}

func TestAReportLeadsToItsEventItsKeysAndItsCase(t *testing.T) {
	export := filepath.Join(t.TempDir(), "export")
	command(t, 0, "", "export", "doc-42", "--local", examples(t), "--out", export)
	s := startServe(t, "--local", export)
	pages := s.crawl()
	Equal(t, "the event", strings.Contains(pages["show?room=doc-42&event=a%3A4"], "the reducer gives another outcome"), true)
	Equal(t, "the keys", strings.Contains(pages["diff?room=doc-42&replica=a&replica=b"], "likes.count"), true)

	_, question, _ := strings.Cut(s.incidents("")[0].URL, "?")
	saved := filepath.Join(t.TempDir(), "case")
	Check(os.WriteFile(saved, []byte(pages[linkTo(pages["bisect?"+question], "case?")]), 0o600))
	const doubles = `while read -r line; do echo '{"after":{"likes":{"count":7}},"confined":true}'; done`
	command(t, 0, "", "bisect", "--check-fix", "--broken-cmd", doubles, "--local", saved)
	s = startServe(t, "--local", saved)
	Equal(t, "the case's own pages", strings.Contains(s.crawl()["bisect?"+question], "Rechecked from this case"), true)
}

func TestAFoldersListFollowsItsRecords(t *testing.T) {
	folder := examples(t)
	s := startServe(t, "--local", folder)
	lasting := s.incidents("unhealed=true&prefix=doc-42")
	resync := `{"room":"doc-42","replica":"b","pos":11,"restore":{"cut":{"a":5,"b":3,"c":2},"hash":"` + hashOfA + `","from":{"replica":"a","pos":10}}}`
	command(t, 0, resync+"\n", "record", "--complete", "--local", folder)
	Equal(t, "unhealed after a resync", len(s.incidents("unhealed=true&prefix=doc-42")), 0)
	Equal(t, "its address", s.incidents("prefix=doc-42")[0].URL, lasting[0].URL)
	s.get(lasting[0].URL, http.StatusOK, "misapplied event a:4.*has healed since")
}

func TestMaskingShowsShapesAndPathsButNoContent(t *testing.T) {
	folder := examples(t, `"value":"`, `"value":"SECRET`, `"count":`, `"count":90210`, `"op":"put"`, `"op":"put","SECRET.smith":1,"to":{"SECRET@example.com":true}`)
	secret := regexp.MustCompile(`SECRET|90210|"proof"`)
	for _, masked := range []bool{false, true} {
		s := startServe(t, "--local", folder, fmt.Sprint("--mask-values=", masked), "--log-level", "debug")
		pages := s.crawl()
		for _, address := range []string{"incidents", "bisect?room=doc-42", "show?room=doc-44&event=a:2", "diff?room=doc-44&replica=a&replica=b"} {
			pages[address+" as JSON"] = s.get("api/v1/"+address, http.StatusOK, "")
		}
		failing := startServe(t, "--local", folder, fmt.Sprint("--mask-values=", masked), "--room-cmd", "doc-44=cat")
		pages["a failing reducer"] = failing.get("show?room=doc-44&event=a:2", http.StatusInternalServerError, "")
		for _, server := range []*site{s, failing} {
			Equal(t, "content in a log", secret.Match(Must(os.ReadFile(server.log))), false)
		}
		for address, body := range pages {
			// Unmasked, each answer about doc-44 shows that the search would find its content.
			isControl := regexp.MustCompile("(bisect|show|diff).*doc-44|reducer").MatchString(address)
			if masked || isControl {
				Equal(t, fmt.Sprintf("content in %s, masked %t", address, masked), secret.MatchString(body), !masked)
			}
		}
		if masked {
			s.get("case?room=doc-44", http.StatusForbidden, "masks")
			s.get("bisect?room=doc-44", http.StatusOK, "differs at.*title.value")
			s.get("api/v1/bisect?room=doc-44", http.StatusOK, `"value":"<string #\d+>".*"paths":\["title.id","title.ts","title.value"\].*"masked":true`)
		}
	}
}

func TestARequestEndsThoughItsReducerHangs(t *testing.T) {
	s := startServe(t, "--local", examples(t), "--reducer-cmd", "exec sleep 600", "--reducer-timeout", "10m", "--timeout", "200ms")
	s.get("api/v1/bisect?room=doc-42", http.StatusGatewayTimeout, "--timeout of 200ms")
}

func TestMaskingCoversTheOtherPlacesOfAHash(t *testing.T) {
	var lines strings.Builder
	for replica, counts := range map[string][]int{"a": {1, 2, 3}, "b": {1, 3, 4}, "c": {1, 2, 4}} {
		before := "null"
		for i, count := range counts {
			after := fmt.Sprintf(`{"count":%d}`, count*90210000)
			fmt.Fprintf(&lines, `{"room":"r","replica":%q,"pos":%d,"id":"p:%[2]d","time":"2026-03-01T00:00:00Z","payload":{"op":"add","key":"k","n":90210000,"note":"SECRET"},"before":{"k":%s},"after":{"k":%s}}`+"\n", replica, i+1, before, after)
			before = after
		}
	}
	folder, page := t.TempDir(), "bisect?room=r"
	command(t, 0, lines.String(), "record", "--complete", "--local", folder)
	for _, replica := range []string{"a", "b"} {
		hashes := regexp.MustCompile(`"hash":"(\w+)"`).FindAllStringSubmatch(command(t, 0, "", "cat", "r", replica, "--local", folder), -1)
		page += "&hash=" + hashes[2][1]
	}
	secret := regexp.MustCompile(`SECRET|90210000|"proof"`)
	for _, masked := range []bool{false, true} {
		s := startServe(t, "--local", folder, fmt.Sprint("--mask-values=", masked))
		for address, want := range map[string]string{page: "misapplied", "api/v1/" + page: `"others":.*"split"`} {
			Equal(t, fmt.Sprintf("content in %s, masked %t", address, masked), secret.MatchString(s.get(address, http.StatusOK, want)), !masked)
		}
	}
}

func TestEveryButtonAnswersAfterALeadThatFollowsAGap(t *testing.T) {
	var lines strings.Builder
	for i, replica := range []string{"a", "b"} {
		fmt.Fprintf(&lines, `{"room":"r","replica":%q,"pos":1,"restore":{"cut":{},"state":{}}}`+"\n", replica)
		for _, n := range [][]int{{1, 3, 4, 5}, {1, 2, 3, 4, 5}}[i] {
			fmt.Fprintf(&lines, `{"room":"r","replica":%q,"pos":%d,"id":"p:%d","payload":{"op":"add","key":"k%[3]d","n":1},"before":{"k%[3]d":null},"after":{"k%[3]d":{"count":%d}}}`+"\n", replica, n+1, n, 1+i*(n/5))
		}
	}
	folder := t.TempDir()
	command(t, 0, lines.String(), "record", "--complete", "--local", folder)
	pages := slices.Collect(maps.Values(startServe(t, "--local", folder).crawl()))
	Equal(t, "a page proves the lead", strings.Contains(strings.Join(pages, ""), `href="show?room=r`), true)
}
