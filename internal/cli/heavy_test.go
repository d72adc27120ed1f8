package cli

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

func TestLargeEventsAreReadAndJudgedAFewAtATime(t *testing.T) {
	const events = 100
	var input bytes.Buffer
	for n := 1; n <= events; n++ {
		for _, replica := range []string{"a", "b"} {
			fmt.Fprintf(&input, `{"room":"r","replica":%q,"pos":%d,"id":"x:%[2]d","payload":{"op":"add","key":"k%[2]d","n":1,"pad":"%[2]d%s"},"before":{"k%[2]d":null},"after":{"k%[2]d":{"count":1}}}`+"\n",
				replica, n, strings.Repeat("x", 1<<20))
		}
	}
	dir, file := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "file")
	var out bytes.Buffer
	for _, args := range [][]string{{"record", "--complete", "--local", dir}, {"export", "r", "--local", dir, "--out", file}, {"verify", "--local", dir}, {"verify", "--local", file}} {
		if code := (&App{Stdin: &input, Stdout: &out, Stderr: &out, Reducer: kv.Reducer{}}).Run(t.Context(), args); code != 0 {
			t.Fatalf("%v exits %d: %s", args, code, &out)
		}
	}
	for _, path := range []string{dir, file} {
		src := Must(openSource(t.Context(), &sourceFlags{local: path}))
		defer src.Close()
		read := 0
		for _, span := range Must(src.Read(t.Context(), "r", []source.Range{{Replica: "a", From: 1, To: events}})) {
			if span.Replica == "a" {
				read += len(span.Records)
			}
		}
		var rounds atomic.Int64
		r := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}, Progress: func(_, _ int64) { rounds.Add(1) }}))
		if read == 0 || read == events || r.Outcome != report.Agree || rounds.Load() < 4 {
			t.Errorf("%s: one read has %d records; %s after %d rounds", path, read, r.Outcome, rounds.Load())
		}
	}
}
