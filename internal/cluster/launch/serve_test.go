package launch_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestAnAlertLinksToItsPageAndGetsItsEndAfterAResync(t *testing.T) {
	t.Parallel()
	const room, token = "doc/a b&c", "sixteen-letters!"
	onCall, notified := receive(t)
	second, posted := receive(t) // gets what Alertmanager does
	addrs, dir := Must(launch.FreeAddrs(2)), t.TempDir()
	startAlertmanager(t, addrs[0], onCall, "1s")
	api, root := "http://"+addrs[0]+"/api/v2/alerts", "http://"+addrs[1]+"/"
	c := start(t, launch.Options{
		Dir: dir, Sweepers: 1, Webhook: api + " " + second,
		SweeperArgs: []string{"--webhook-format", "alertmanager", "--link", root + "?token=" + token},
	})
	tokenFile := filepath.Join(t.TempDir(), "token")
	Check(os.WriteFile(tokenFile, []byte(token), 0o600))
	defer terminate(t, serve(t, "serve", "--cluster", filepath.Join(dir, "reader.json"), "--listen", addrs[1], "--token-file", tokenFile))
	open := func(url string) string {
		request := Must(http.NewRequest(http.MethodGet, url, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		Check(err)
		defer response.Body.Close()
		Equal(t, "the status of "+url, response.StatusCode, http.StatusOK)
		return string(Must(io.ReadAll(response.Body)))
	}

	began := time.Now().Truncate(time.Second)
	run(t, 0, splitRoom(room), "record", "--cluster", c.File)
	var notification struct {
		Status            string
		CommonAnnotations struct{ Link string }
	}
	_, body := notified()
	Check(json.Unmarshal([]byte(body), &notification))
	link := notification.CommonAnnotations.Link
	Equal(t, "the alert", notification.Status, "firing")
	Equal(t, "it has the token", strings.Contains(body, token), false)
	wantText(t, open(link), "Replica b misapplied event a:5")
	unhealed := func() bool {
		return strings.Contains(run(t, 0, "", "splits", "--unhealed", "--prefix", "doc/", "--cluster", c.File), "a:5")
	}
	eventually(t, "it is listed", unhealed)
	const leastTime = 10 * time.Minute
	var alerts [1]struct {
		Labels           json.RawMessage
		StartsAt, EndsAt time.Time
	}
	nextPostHasItsEnd := func() bool {
		_, post := posted()
		Check(json.Unmarshal([]byte(post), &alerts))
		return time.Until(alerts[0].EndsAt) <= leastTime
	}
	Equal(t, "it has an end while its split lasts", nextPostHasItsEnd(), false)

	c.Nodes[0].Stop()
	run(t, 0, `{"room":"`+room+`","replica":"b","pos":6,"restore":{"cut":{"a":5},"state":{"k":{"count":5}},"from":{"replica":"a","pos":5}}}`+"\n", "record", "--cluster", c.File)
	eventually(t, "a post says when it resolves", nextPostHasItsEnd)
	Equal(t, "it fires for its least time", alerts[0].EndsAt.Sub(began) >= leastTime-time.Second, true)
	// So are the repeats once that time has passed. It takes several, since the sweeper's last may reach Alertmanager after the first.
	alerts[0].EndsAt = time.Now()
	repeating, stop := context.WithCancel(t.Context())
	defer stop()
	go func(end string) {
		for wait.For(repeating, time.Second) == nil {
			if response, err := http.Post(api, "application/json", strings.NewReader(end)); err == nil {
				response.Body.Close()
			}
		}
	}(string(Must(json.Marshal(alerts))))
	_, body = notified()
	Check(json.Unmarshal([]byte(body), &notification))
	Equal(t, "the alert after the resync", notification.Status, "resolved")
	wantText(t, open(link), "has healed since")
	eventually(t, "it is listed as healed", func() bool { return !unhealed() })

	Check(c.Nodes[0].Restart(t.Context()))
	wantText(t, open(root+"api/v1/incidents"), `"id":"a:5"`)
	run(t, 0, "", "admin", "erase", room, "--for-good", "--cluster", filepath.Join(dir, "admin.json"))
	wantText(t, open(root+"api/v1/incidents"), `"incidents":[]`)
	wantText(t, open(link), "has been erased")
}

func TestServeAnswersOnceTheNodesOfItsFileAreGone(t *testing.T) {
	t.Parallel()
	const token = "sixteen-letters!"
	dir, own, addrs := t.TempDir(), t.TempDir(), Must(launch.FreeAddrs(4))
	c, admin := start(t, launch.Options{Dir: dir}), filepath.Join(dir, "admin.json")
	run(t, 0, splitRoom("doc"), "record", "--cluster", c.File)
	asWindowsSaves := func(name, text string) string {
		wide := Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
		Check(os.WriteFile(filepath.Join(own, name), []byte(wide), 0o600))
		return filepath.Join(own, name)
	}
	file := asWindowsSaves("reader.json", string(Must(os.ReadFile(filepath.Join(dir, "reader.json")))))
	defer terminate(t, serve(t, "serve", "--cluster", file, "--listen", addrs[3], "--token-file", asWindowsSaves("token", token)))
	for i, addr := range addrs[:3] {
		name := fmt.Sprint("node-", i+4)
		run(t, 0, "", "admin", "add", name+"="+addr, "--cluster", admin)
		c.Nodes = append(c.Nodes, c.Node(name))
		Check(c.Nodes[i+3].Start())
		run(t, 0, "", "status", "--wait", "--cluster", admin)
		run(t, 0, "", "admin", "remove", fmt.Sprint("node-", i+1), "--cluster", admin)
	}
	request := Must(http.NewRequest(http.MethodGet, "http://"+addrs[3]+"/bisect?room=doc", nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	Check(err)
	defer response.Body.Close()
	wantText(t, string(Must(io.ReadAll(response.Body))), "Replica b misapplied event a:5")
}
