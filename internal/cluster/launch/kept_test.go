package launch_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
)

// browse starts a serve, and returns a way to get the body at an address.
func browse(t *testing.T, args ...string) func(address string) string {
	const token = "sixteen-letters!"
	addr, tokenFile := Must(launch.FreeAddrs(1))[0], filepath.Join(t.TempDir(), "token")
	Check(os.WriteFile(tokenFile, []byte(token), 0o600))
	serve(t, append([]string{"serve", "--listen", addr, "--token-file", tokenFile}, args...)...)
	return func(address string) string {
		request := Must(http.NewRequest(http.MethodGet, "http://"+addr+"/"+address, nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		Check(err)
		defer response.Body.Close()
		return string(Must(io.ReadAll(response.Body)))
	}
}

func TestAnIncidentOutlivesItsRecordsUntilItIsErased(t *testing.T) {
	t.Parallel()
	const key = "the-secret-key"
	dir := t.TempDir()
	c := start(t, launch.Options{Dir: dir, Sweepers: 1, Retention: patience}) // records expire in steps that follow the retention of their arrival
	admin := func(wantExit int, args ...string) {
		run(t, wantExit, "", append([]string{"admin", "--cluster", filepath.Join(dir, "admin.json")}, args...)...)
	}
	await := func(room, what string, holds func(*sweep.Finding) bool) (only sweep.Finding) {
		eventually(t, room+" "+what, func() bool {
			splits := survey(t, c, room).Splits
			if len(splits) == 1 {
				only = splits[0]
			}
			return len(splits) == 1 && holds(&only)
		})
		return only
	}
	record := func(room string) {
		run(t, 0, strings.ReplaceAll(splitRoom(room), `"k"`, `"`+key+`"`), "record", "--complete", "--cluster", c.File)
	}
	record("with-case")
	await("with-case", "is kept", func(f *sweep.Finding) bool { return f.Kept != nil && !f.Kept.HasCase() })
	admin(0, "set", "--keep-cases", "1d")
	await("with-case", "has its case", func(f *sweep.Finding) bool { return f.Kept.HasCase() })

	admin(0, "set", "--retention", "2s", "--delete-older")
	c.Nodes[0].Kill()
	past := await("with-case", "is past", (*sweep.Finding).IsPast)
	Equal(t, "the past incident", []any{past.Kind, past.ID, past.Replica, past.Kept.Replicas, past.Healed, past.Keys, past.Payload},
		[]any{report.Misapplied, "a:5", "b", []string{"a", "b"}, report.HealingUnknown, []string{}, ""})

	reader := filepath.Join(dir, "reader.json")
	open, masked, link := browse(t, "--cluster", reader), browse(t, "--cluster", reader, "--mask-values"), past.Call().Address()
	wantText(t, open("api/v1/incidents"), `"id":"a:5"`)
	wantText(t, open(link), "Replica b misapplied event a:5")
	wantText(t, open(link), `href="case?room=with-case`)
	wantText(t, open("api/v1/"+link), `{"count":99}`)
	wantText(t, masked("api/v1/"+link), `"masked":true`)
	Equal(t, "a masked report has a value", strings.Contains(masked("api/v1/"+link), `"count":99`), false)
	caseFile := filepath.Join(t.TempDir(), "case")
	Check(os.WriteFile(caseFile, []byte(open(strings.Replace(link, "bisect", "case", 1))), 0o600))
	proved, _ := command(t, "bisect", "--local", caseFile).Output() // a split exits 1
	wantText(t, string(proved), "split: replica b misapplied event a:5")

	admin(2, "set", "--keep-cases", "off")
	admin(0, "set", "--keep-cases", "off", "--delete-older")
	var refusal struct {
		Outcome, Reason string
		Incident        sweep.Finding `json:"kept_incident"`
	}
	Check(json.Unmarshal([]byte(open("api/v1/"+link)), &refusal))
	Equal(t, "the answer with no case", []string{refusal.Outcome, refusal.Reason, refusal.Incident.ID}, []string{"refused", "expired", "a:5"})
	wantText(t, open(link), "What a sweeper proved")
	Equal(t, "a key outlives its case", strings.Contains(open("")+open("api/v1/incidents")+open(link), key), false)

	Check(c.Nodes[0].Restart(t.Context()))
	wantText(t, open(""), "with-case")
	admin(0, "erase", "with-case", "--for-good")
	wantText(t, open(""), "No incident is listed")
	wantText(t, open("api/v1/incidents"), `"incidents":[]`)
	wantText(t, open(link), "has been erased")
}
