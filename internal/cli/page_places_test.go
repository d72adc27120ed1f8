package cli

import (
	"encoding/json"
	"regexp"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAPageThatMayMeanOtherPlacesSaysSoFirstAndGivesTheirCommands(t *testing.T) {
	s := newShell(t, newCounters("a: y1 x1 x2 \n b: y1 x1 x1 from=a:2 x2"))
	s.expect(pageOf(1, 1, 2, 1) + ` => 1 \A[^\n]*x:1[^\n]*likeliest[^\n]*\n\s*The page may instead mean a at position 2 and b at 5, where replica a lacks\s+event\s+x:2`)

	var report struct {
		Alert struct{ Others []struct{ Command string } }
	}
	_, output := s.run(pageOf(1, 1, 2, 1) + " --json")
	Check(json.Unmarshal([]byte(output), &report))
	command := regexp.MustCompile(`bisect r| --hash \S+`).FindAllString(report.Alert.Others[0].Command, -1)
	s.expect(command[0] + command[1] + command[2] + ` => 0 \A[^\n]*replica a lacks event x:2; compared only`)
}
