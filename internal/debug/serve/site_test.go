package serve_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"html"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/reducer/kv"
)

// command runs the program, and returns all that it printed.
func command(t *testing.T, wantCode int, input string, args ...string) string {
	t.Helper()
	var out bytes.Buffer
	app := &cli.App{Stdin: strings.NewReader(input), Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}
	if code := app.Run(t.Context(), args); code != wantCode {
		t.Fatalf("%q exits %d, not %d:\n%s", args, code, wantCode, &out)
	}
	return out.String()
}

// examples records the documents' three rooms in a folder, with some words replaced.
func examples(t *testing.T, oldNew ...string) (folder string) {
	lines := strings.NewReplacer(oldNew...).Replace(string(Must(os.ReadFile("../../../docs/examples/incident.jsonl"))))
	folder = t.TempDir()
	command(t, 0, lines, "record", "--complete", "--local", folder)
	return folder
}

// site is a running serve.
type site struct {
	t           *testing.T
	root, token string
	client      *http.Client
	log         string // a file
}

func startServe(t *testing.T, args ...string) *site {
	ctx, stop := context.WithCancel(context.Background())
	output, stdout := io.Pipe()
	exited, log := make(chan int, 1), Must(os.Create(filepath.Join(t.TempDir(), "log")))
	go func() {
		exited <- (&cli.App{Stdout: stdout, Stderr: io.MultiWriter(t.Output(), log), Reducer: kv.Reducer{}}).Run(ctx, append([]string{"serve", "--log-level", "warn"}, args...))
		stdout.Close()
		log.Close()
	}()
	s := &site{t: t, log: log.Name(), client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	t.Cleanup(func() {
		stop()
		Equal(t, "serve's exit code", <-exited, 0)
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	ready := regexp.MustCompile(`^ready (https?://127\.0\.0\.1:\d+/)(?:\?token=(\w+))?\n$`).FindStringSubmatch(line)
	if ready == nil {
		t.Fatalf("serve printed %q", line)
	}
	s.root, s.token = ready[1], ready[2]
	return s
}

func (s *site) fetch(address string) (status int, body string) {
	request := Must(http.NewRequest(http.MethodGet, Must(Must(url.Parse(s.root)).Parse(address)).String(), nil))
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := s.client.Do(request)
	Check(err)
	defer response.Body.Close()
	return response.StatusCode, string(Must(io.ReadAll(response.Body)))
}

// get wants a status, and a pattern in the body.
func (s *site) get(address string, wantStatus int, pattern string) string {
	s.t.Helper()
	status, body := s.fetch(address)
	if status != wantStatus || !regexp.MustCompile("(?s)"+pattern).MatchString(body) {
		s.t.Errorf("%s: want %d and %q, got %d:\n%s", address, wantStatus, pattern, status, body[max(strings.Index(body, "<main"), 0):])
	}
	return body
}

var link = regexp.MustCompile(`<a [^>]*href="([^"#][^"]*)`)

// crawl follows every link from the first page on, and returns what it got by address.
func (s *site) crawl() map[string]string {
	bodies := map[string]string{}
	var visit func(address string)
	visit = func(address string) {
		if _, visited := bodies[address]; visited {
			return
		}
		bodies[address] = s.get(address, http.StatusOK, ".")
		for _, found := range link.FindAllStringSubmatch(bodies[address], -1) {
			visit(html.UnescapeString(found[1]))
		}
	}
	visit("./")
	return bodies
}

type incident struct{ Room, ID, URL string }

func (s *site) incidents(filters string) []incident {
	var list struct{ Incidents []incident }
	Check(json.Unmarshal([]byte(s.get("api/v1/incidents?"+filters, http.StatusOK, `"incidents":\[`)), &list))
	return list.Incidents
}
