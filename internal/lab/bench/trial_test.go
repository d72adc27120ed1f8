package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/lab/typing"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// slowShipper saves each shipment after its target's delay.
type slowShipper struct {
	delay time.Duration
	logs  []*slowLog
}

func (s *slowTarget) Pace(int, float64) (time.Duration, int) { return 100 * time.Millisecond, 1 }

func (s *slowTarget) NewShipper(logs []PackedLog) (Shipper, error) {
	shipper := &slowShipper{delay: s.delay}
	for _, log := range logs {
		s.logs[log.LogName] = new(slowLog)
		shipper.logs = append(shipper.logs, s.logs[log.LogName])
	}
	return shipper, nil
}

func (s *slowShipper) Open(context.Context) error                 { return nil }
func (s *slowShipper) Close(context.Context, []history.Pos) error { return nil }

func (s *slowShipper) Pack(runs []PackedRun) (Shipment, error) {
	contents := map[*slowLog][][]byte{}
	for _, run := range runs {
		for _, content := range run.Contents {
			contents[s.logs[run.Log]] = append(contents[s.logs[run.Log]], slices.Clone(content))
		}
	}
	return SendFunc(func(ctx context.Context) (bool, error) {
		for log, next := range contents {
			log.contents = append(log.contents, next...)
		}
		return true, wait.For(ctx, s.delay)
	}), nil
}

func runTrial(t *testing.T, traffic Traffic, target *slowTarget) (result *Result, err error) {
	synctest.Test(t, func(t *testing.T) {
		target.logs = map[LogName]*slowLog{}
		result, err = (&Trial{Traffic: traffic}).run(t.Context(), Output{io.Discard, io.Discard}, target, Meter{}, nil)
	})
	return result, err
}

func writeTrace(t *testing.T) string {
	var file bytes.Buffer
	w := gzip.NewWriter(&file)
	Must(io.WriteString(w, `{"txns":[{"patches":[[0,0,"tea"],[3,0,"\n"],[4,0,"milk"],[1,1,""]]}]}`))
	path := filepath.Join(t.TempDir(), "trace.json.gz")
	Must(0, w.Close())
	Must(0, os.WriteFile(path, file.Bytes(), 0o600))
	return path
}

func TestPacksMadeAheadHoldTheLiveRecordsWhichReplay(t *testing.T) {
	for payloads, replay := range map[string]reducer.Reducer{generatorPayloads: kv.Reducer{}, jsonPayloads: objects.Reducer, keystrokePayloads: typing.Reducer} {
		t.Run(payloads, func(t *testing.T) {
			traffic, live, packed := testTraffic, &slowTarget{expired: 20}, &slowTarget{expired: 20}
			traffic.Payloads, traffic.Rate = payloads, 2000
			if payloads == keystrokePayloads {
				traffic.Trace = writeTrace(t)
			}
			liveRooms := Must(runTrial(t, traffic, live)).rooms
			traffic.Ahead = time.Second
			packedRooms := Must(runTrial(t, traffic, packed)).rooms
			for name, log := range live.logs {
				name.Room = packedRooms[slices.Index(liveRooms, name.Room)]
				got := packed.logs[name].contents
				if len(got) < len(log.contents) || !slices.EqualFunc(got[:len(log.contents)], log.contents, bytes.Equal) {
					t.Fatalf("%v doesn't begin with its %d live records", name, len(log.contents))
				}
				expectReplay(t, replay, got)
			}
		})
	}
}

// expectReplay holds each event to the reducer, and to the values that the events before it have left.
func expectReplay(t *testing.T, replay reducer.Reducer, contents [][]byte) {
	state := reducer.Map{}
	for _, content := range contents {
		var r history.Record
		Must(0, r.ReadContent(content))
		if r.Kind != history.Event {
			continue
		}
		keys := slices.Clone(r.Changes)
		for i := range keys {
			keys[i].After = keys[i].Before
		}
		Must(0, replay.Apply(reducer.Event{ID: r.ID, Payload: r.Payload, Build: r.Build()}, keys))
		for i, change := range r.Changes {
			left, touched := state[change.Key]
			if touched && !bytes.Equal(left, change.Before) || !bytes.Equal(keys[i].After, change.After) {
				t.Fatalf("%s: recorded %s, replayed %s on %s", r.ID, change, keys[i].After, left)
			}
			state[change.Key] = change.After
		}
	}
}

func TestWaitsOfPacksMadeAheadIncludeTheirGathering(t *testing.T) {
	traffic := testTraffic
	traffic.Ahead, traffic.WarmUp = 20*time.Second, time.Second
	got := Must(runTrial(t, traffic, &slowTarget{delay: 30 * time.Millisecond}))
	if got.Records < 15_000 || got.Records > 17_000 || got.Stockouts > 0 {
		t.Errorf("saved %d records and ran out %d times, want about 16,000 and never", got.Records, got.Stockouts)
	}
	if (got.Waits.P50-80*time.Millisecond).Abs() > 5*time.Millisecond || (got.Waits.Max-130*time.Millisecond).Abs() > 5*time.Millisecond {
		t.Errorf("waits are %+v, want 30 to 130 ms", got.Waits)
	}
}

func TestPacksMadeAheadMustReadBack(t *testing.T) {
	traffic := testTraffic
	traffic.Ahead = time.Second
	_, err := runTrial(t, traffic, &slowTarget{spoil: func(t *Tally) { t.Digest++ }})
	if err == nil || !strings.Contains(err.Error(), "replica b") {
		t.Errorf("got %v", err)
	}
}

func TestASurgeShowsTheCapacityAndTheRecovery(t *testing.T) {
	// The target saves twice the usual rate. Ten seconds at four times that leave a backlog which takes twenty more.
	traffic := testTraffic
	traffic.Rate, traffic.Surge, traffic.Ahead, traffic.Duration = 1000, 4000, 10*time.Second, 10*time.Second
	got := Must(runTrial(t, traffic, &slowTarget{delay: 50 * time.Millisecond}))
	if got.Records < 19_000 || got.Records > 21_000 {
		t.Errorf("saved %d records, want about 20,000", got.Records)
	}
	if got.Recovery < 18*time.Second || got.Recovery > 21*time.Second {
		t.Errorf("recovered after %v, want about 20 s", got.Recovery)
	}
}

func TestBadTrialsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Trial){
		"--scale":      func(t *Trial) { t.Scale = 0 },
		"a sender":     func(t *Trial) { t.Scale = 0.01 },
		"--node-cores": func(t *Trial) { t.NodeCores = "0-3/4-7" },
		"no fault":     func(t *Trial) { t.Fault = "cut" },
		"--fault-at":   func(t *Trial) { t.Fault, t.FaultAt = KillFault, t.Duration },
		"--surge":      func(t *Trial) { t.Surge = t.Rate / 2 },
		"no payloads":  func(t *Trial) { t.Payloads = "xml" },
		"--trace":      func(t *Trial) { t.Payloads = keystrokePayloads },
	} {
		trial := Trial{Traffic: testTraffic, Scale: 1}
		spoil(&trial)
		if _, err := trial.Prepare(3); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
