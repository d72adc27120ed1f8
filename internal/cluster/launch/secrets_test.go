package launch_test

import (
	"html"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
)

// crawl returns each page that the first leads to, and its JSON, by address.
func crawl(open func(address string) string) map[string]string {
	bodies, link := map[string]string{"api/v1/incidents": open("api/v1/incidents")}, regexp.MustCompile(`<a [^>]*href="([^"#][^"]*)`)
	for addresses := []string{"./"}; len(addresses) > 0; addresses = addresses[1:] {
		if address := addresses[0]; bodies[address] == "" {
			bodies[address], bodies["api/v1/"+address] = open(address), open("api/v1/"+address)
			for _, found := range link.FindAllStringSubmatch(bodies[address], -1) {
				addresses = append(addresses, html.UnescapeString(found[1]))
			}
		}
	}
	return bodies
}

func TestAPlantedSecretIsInNoMaskedAnswerPostOrLog(t *testing.T) {
	t.Parallel()
	const inValues, inFlags = "4111-1111|90210210|@example.com", "hunter2"
	examples := strings.NewReplacer(`"value":"`, `"value":"4111-1111`, `"op":`, `"pin":90210210,"to":{"kim@example.com":true},"op":`)
	lines := examples.Replace(string(Must(os.ReadFile("../../../docs/examples/incident.jsonl")))) +
		sortedInPlace("drift", "kim@example.com") + noted(splitRoom("touchy/sound"), "4111-1111") + noted(splitRoom("touchy/crash"), "crash 4111-1111") +
		strings.Replace(splitRoom("content"), `{"count":99}`, `{"count":90210210}`, 1)
	reducer := []string{"--room-cmd", "touchy/=PASSWORD=" + inFlags + "; " + touchyCommand}
	for _, form := range [][]string{{"--webhook-format", "split"}, {"--webhook-format", "alertmanager"}, {"--webhook-template", documented(t, "json", "Summary", "")}} {
		said := map[string]string{}
		url, next := receive(t)
		c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1, Webhook: url + "/" + inFlags, SweeperArgs: slices.Concat(form, reducer)})
		run(t, 0, lines, "record", "--complete", "--cluster", c.File)
		var all sweep.Summary
		eventually(t, "all are listed", func() bool { all = survey(t, c); return all.CountRooms() >= 6 && len(all.Failing) > 0 })
		for slices.ContainsFunc(all.Groups, func(g sweep.Group) bool { return !strings.Contains(said["posts"], string(g.Kind)) }) {
			_, body := next()
			said["posts"] += body
		}
		if form[1] == "split" {
			flags := append([]string{"--cluster", c.File}, reducer...)
			unmasked := strings.Join(slices.Collect(maps.Values(crawl(browse(t, flags...)))), "")
			for secret := range strings.SplitSeq(inValues+"|"+inFlags, "|") {
				Equal(t, "unmasked pages have "+secret, strings.Contains(unmasked, secret), secret != inFlags)
			}
			maps.Copy(said, crawl(browse(t, append(flags, "--mask-values")...)))
		}
		for _, p := range c.Processes() {
			said[p.Name+"'s metrics and log"] = get(t, p, "/metrics") + string(Must(os.ReadFile(filepath.Join(p.Dir, "log"))))
		}
		for where, text := range said {
			Equal(t, "the secret in "+where, regexp.MustCompile(`(`+inValues+"|"+inFlags+`)\b`).FindString(text), "")
		}
	}
}

func TestAServedCaseDoesNotQuoteItsReducersCommand(t *testing.T) {
	t.Parallel()
	folder, file, command := t.TempDir(), filepath.Join(t.TempDir(), "r.case"), "PASSWORD=hunter2; "+touchyCommand
	run(t, 0, splitRoom("r"), "record", "--complete", "--local", folder)
	run(t, 1, "", "bisect", "r", "--local", folder, "--case", file, "--reducer-cmd", command)
	for _, flags := range [][]string{nil, {"--reducer-cmd", command}} {
		page := browse(t, append(flags, "--local", file)...)("bisect?room=r")
		Equal(t, "it names a reducer, and the secret", [2]bool{strings.Contains(page, "used the reducer"), strings.Contains(page, "hunter2")}, [2]bool{true, false})
	}
}
