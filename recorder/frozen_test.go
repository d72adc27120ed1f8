package recorder_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// namedModel passes for the cluster that a spool was written for.
type namedModel struct {
	*model
	id string
}

func (m namedModel) ID() string { return m.id }

// sendFrozenSpool has a new recorder find a gzipped spool in its folder, on the day after it was written in January 2027.
func (w *world) sendFrozenSpool(path, destination string, writtenOn int) {
	time.Sleep(time.Until(time.Date(2027, 1, writtenOn+1, 0, 0, 0, 0, time.UTC)))
	packed := Must(os.ReadFile(path))
	w.must(os.WriteFile(w.spool+"/old.spool", Must(io.ReadAll(Must(gzip.NewReader(bytes.NewReader(packed))))), 0o600))
	rec := Must(hook.Open(namedModel{w.model, destination}, recorder.Options{Spool: w.spool}))
	w.must(rec.Close(w.soon()))
	time.Sleep(time.Minute)
}

// cfadaba's `record` left the file when it was killed with no node up. It must never be written again.
func TestASpoolOfTheReleaseOfLevelZero(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.sendFrozenSpool("testdata/cfadaba.spool.gz", "cd74e43edc8adba9eddd3624bf4bf8a169e05a22", 8)

		w.expect("closed", "1-3 6-7 closed")
		w.expect("open", "1-2 silent")
		Equal(t, "the members", w.log("closed").members, []string{"a", "b"})
		Equal(t, "the restore", w.line("open", "a", 1), `1,"restore":{"cut":{"a":1,"u":3},"except":[["u:2","u:2"]],"state":{"k":1},"from":{"replica":"b","pos":8}}}`)
		Equal(t, "the event", w.line("open", "a", 2),
			`2,"id":"a:2","parents":[],"payload":{"key":"k","long":12345678901234567890123,"n":1,"op":"add"},"before":{"k":1},"after":{"k":2}}`)
	})
}

func TestASpoolOfTheReleaseOfLevelOne(t *testing.T)  { checkSpoolOfSet(t, "v8", 8) }
func TestASpoolOfTheReleaseOfLevelFour(t *testing.T) { checkSpoolOfSet(t, "v11", 10) }

func checkSpoolOfSet(t *testing.T, set string, writtenOn int) {
	folder := "../internal/lab/acceptance/testdata/" + set + "/spool/"
	destination := uplink.Cluster(Must(cluster.Load(folder+"reader.json")), nil)
	defer destination.Close()
	inWorld(t, 3, func(w *world) {
		w.sendFrozenSpool(folder+"spool.gz", destination.ID(), writtenOn)

		w.expect("closed", "1-2 closed")
		w.expect("open", "1-1 silent")
		Equal(t, "the members", w.log("closed").members, []string{"a", "b"})
		Equal(t, "the event with no position", w.line("closed", "a", 2), `2,"id":"a:1","parents":[],"payload":1,"before":{"k":null},"after":{"k":1}}`)
	})
}
