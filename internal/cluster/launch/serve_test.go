package launch_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

func TestAnAlertLinksToItsPageAndGetsItsEndAfterAResync(t *testing.T) {
	t.Parallel()
	const room, token = "doc/a b&c", "sixteen-letters!"
	onCall, notified := receive(t)
	addrs, dir := Must(launch.FreeAddrs(2)), t.TempDir()
	startAlertmanager(t, addrs[0], onCall, "1s")
	root := "http://" + addrs[1] + "/"
	c := start(t, launch.Options{
		Dir: dir, Sweepers: 1, Webhook: "http://" + addrs[0] + "/api/v2/alerts",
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
	endsAt := func() time.Time {
		var alerts []struct{ EndsAt time.Time }
		Check(json.Unmarshal([]byte(open("http://"+addrs[0]+"/api/v2/alerts")), &alerts))
		Equal(t, "alerts", len(alerts), 1)
		return alerts[0].EndsAt
	}
	const leastTime = 10 * time.Minute
	hasItsEnd := func() bool { return time.Until(endsAt()) <= leastTime }
	Equal(t, "it has an end while its split lasts", hasItsEnd(), false)

	c.Nodes[0].Stop()
	run(t, 0, `{"room":"`+room+`","replica":"b","pos":6,"restore":{"cut":{"a":5},"state":{"k":{"count":5}},"from":{"replica":"a","pos":5}}}`+"\n", "record", "--cluster", c.File)
	eventually(t, "Alertmanager knows when it resolves", hasItsEnd)
	Equal(t, "it fires for its least time", endsAt().Sub(began) >= leastTime-time.Second, true)
	wantText(t, open(link), "has healed since")
	eventually(t, "it is listed as healed", func() bool { return !unhealed() })

	Check(c.Nodes[0].Restart(t.Context()))
	wantText(t, open(root+"api/v1/incidents"), `"id":"a:5"`)
	run(t, 0, "", "admin", "erase", room, "--for-good", "--cluster", filepath.Join(dir, "admin.json"))
	wantText(t, open(root+"api/v1/incidents"), `"incidents":[]`)
	wantText(t, open(link), "has been erased")
}
