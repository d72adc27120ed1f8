package feed

import (
	"bufio"
	"fmt"
	"io"
	"runtime"
	"testing"
	"weak"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

func TestUnreadAcknowledgementsKeepFewRunsAlive(t *testing.T) {
	for _, folder := range []string{t.TempDir(), "/dev/null/none"} {
		t.Setenv("TMPDIR", folder)
		reading, writing := io.Pipe()
		acks, runs := startAcks(writing), make([]weak.Pointer[recorder.Log], 5*spareAcks)
		for i := range runs {
			log := new(recorder.Log)
			runs[i] = weak.Make(log)
			acks.add(log, history.Pos(i+1))
		}
		runtime.GC()
		alive := 0
		for _, run := range runs {
			if run.Value() != nil {
				alive++
			}
		}
		Equal(t, fmt.Sprint("whether ", alive, " runs are few"), alive <= 2*spareAcks, true)

		go func() { writing.CloseWithError(acks.close()) }()
		lines, count := bufio.NewScanner(reading), 0
		for lines.Scan() {
			count++
			Equal(t, "an acknowledgement", lines.Text(), fmt.Sprintf(`{"room":"","replica":"","saved":%d}`, count))
		}
		Check(lines.Err())
		Equal(t, "acknowledgements", count, len(runs))
	}
}
