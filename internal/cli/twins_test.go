package cli

import (
	"bufio"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

var asB = strings.NewReplacer(`"replica":"a"`, `"replica":"b"`)

// Each of these shows two pasts that give record the same bytes, and whose whole input gets different verdicts.

func TestRecordCannotTellWhoseABrokenLineWas(t *testing.T) {
	var given []string
	for room, code := range map[string]int{`"r"`: 1, `"other"`: 3} {
		line := strings.NewReplacer(`"r"`, room, `"count":6`, `"count":99`).Replace(likes(6, 6))
		c := capture{t, t.TempDir()}
		c.run(likes(1, 5)+asB.Replace(likes(1, 6))+line, 0, "saved", "record")
		c.run("", code, "", "bisect", "r")
		given = append(given, line[:len(`{"room":"`)]+"\n")
	}
	Equal(t, "what is left of the line", given[0], given[1])
}

func TestRecordCannotTellWhatItsWriterBuffers(t *testing.T) {
	var given []string
	for last, code := range map[string]int{strings.Replace(likes(5, 5), `"count":5`, `"count":99`, 1): 1, "": 0} {
		var pipe strings.Builder
		buffer := bufio.NewWriter(&pipe)
		Must(buffer.WriteString(likes(1, 5) + asB.Replace(likes(1, 4))))
		Check(buffer.Flush())
		Must(buffer.WriteString(asB.Replace(last)))
		given = append(given, pipe.String())

		Check(buffer.Flush())
		c := capture{t, t.TempDir()}
		c.run(pipe.String(), 0, "saved", "record")
		c.run("", code, "", "bisect", "r")
	}
	Equal(t, "what has reached the pipe", given[0], given[1])
}
