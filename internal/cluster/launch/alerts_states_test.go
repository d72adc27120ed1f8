package launch_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

// countedRoom is two replicas of one counter, whose real states are known.
type countedRoom struct {
	name       string
	events     int
	pos, count [2]int
}

func (r *countedRoom) line(replica int, format string, args ...any) string {
	r.pos[replica]++
	return fmt.Sprintf(`{"room":%q,"replica":"%c","pos":%d,%s}`+"\n", r.name, 'a'+replica, r.pos[replica], fmt.Sprintf(format, args...))
}

func (r *countedRoom) open() string {
	const empty = `"restore":{"cut":{},"state":{"k":{"count":0}}}`
	return r.line(0, empty) + r.line(1, empty)
}

// add applies an event, which the second replica gets wrong by so much.
func (r *countedRoom) add(mistake int) (lines string) {
	parents := ""
	if r.events > 0 {
		parents = fmt.Sprintf(`"u:%d"`, r.events)
	}
	r.events++
	for replica, before := range r.count {
		r.count[replica] += 1 + replica*mistake
		lines += r.line(replica, `"id":"u:%d","parents":[%s],"payload":{"op":"add","key":"k","n":1},"before":{"k":{"count":%d}},"after":{"k":{"count":%d}}`,
			r.events, parents, before, r.count[replica])
	}
	return lines
}

func (r *countedRoom) resync() string {
	r.count[1] = r.count[0]
	state := fmt.Sprintf(`{"cut":{"u":%d},"state":{"k":{"count":%d}}}`, r.events, r.count[0])
	return r.line(0, `"check":%s`, state) + r.line(1, `"restore":%s`, state) + r.add(0)
}

type postedAlert struct {
	Labels struct{ Room, Event, Incident string }
	EndsAt time.Time
}

// tap passes calls on to an Alertmanager, and notes which alerts have been given an end. That shows there only once it has passed.
type tap struct {
	addr     string
	hasAnEnd sync.Map // by labels
}

func (p *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var alerts []postedAlert
	_ = json.Unmarshal(body, &alerts)
	for _, alert := range alerts {
		p.hasAnEnd.Store(alert.Labels, time.Until(alert.EndsAt) < 11*time.Minute)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.addr}).ServeHTTP(w, r)
}

// firing has a room once for each of its alerts in Alertmanager.
func (p *tap) firing() (rooms []string) {
	response, err := http.Get("http://" + p.addr + "/api/v2/alerts")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var alerts []postedAlert
	_ = json.NewDecoder(response.Body).Decode(&alerts)
	for _, alert := range alerts {
		ends, _ := p.hasAnEnd.Load(alert.Labels)
		rooms = append(rooms, fmt.Sprint(alert.Labels.Room, " ends: ", ends))
	}
	slices.Sort(rooms)
	return rooms
}

var awaitEnds = flag.Bool("await-ends", false, "also wait the ten minutes until Alertmanager resolves the alerts that have healed")

func TestAlertsFollowTheRealStatesThroughFaults(t *testing.T) {
	t.Parallel()
	onCall, _ := receive(t)
	addr := Must(launch.FreeAddrs(1))[0]
	alerts := &tap{addr: addr}
	front := httptest.NewServer(alerts)
	t.Cleanup(front.Close)
	kill := startAlertmanager(t, addr, onCall, "1s")
	c := start(t, launch.Options{Dir: t.TempDir(), Sweepers: 2, Webhook: front.URL + "/api/v2/alerts", SweeperArgs: []string{"--webhook-format", "alertmanager"}})
	recorder := command(t, "record", "--complete", "--cluster", c.File) // a resync heals only on a running recorder's word
	input := Must(recorder.StdinPipe())
	Check(recorder.Start())
	defer func() { _, _ = recorder.Process.Kill(), recorder.Wait() }()
	rooms, faults := make([]countedRoom, 16), map[string]int{}
	// Each bit of a room's number says whether it takes part in one step.
	step := func(bit int, act func(*countedRoom) string) {
		var lines strings.Builder
		for i := range rooms {
			if i&bit == bit {
				lines.WriteString(act(&rooms[i]))
			}
			lines.WriteString(rooms[i].add(0))
		}
		Must(io.WriteString(input, lines.String()))
	}
	spoil := func(r *countedRoom) string {
		if r.count[0] != r.count[1] {
			return ""
		}
		faults[r.name]++
		return r.add(7)
	}
	await := func(when string) {
		var want, last []string
		for _, r := range rooms {
			for fault := range faults[r.name] {
				want = append(want, fmt.Sprint(r.name, " ends: ", fault > 0 || r.count[0] == r.count[1]))
			}
		}
		slices.Sort(want)
		defer func() { Equal(t, "alerts "+when, last, want) }()
		eventually(t, "the alerts are true "+when, func() bool {
			last = alerts.firing()
			return slices.Equal(last, want)
		})
	}
	for i := range rooms {
		rooms[i].name = fmt.Sprint("room-", i)
	}
	step(0, (*countedRoom).open)
	step(1, spoil)
	await("at first")
	c.Sweepers[0].Kill()
	step(2, (*countedRoom).resync)
	step(4, spoil)
	await("after a takeover")
	c.Sweepers[1].Kill()
	step(8, (*countedRoom).resync)
	Check(c.Sweepers[0].Restart(t.Context()))
	await("after a time with no sweeper")
	for _, node := range c.Nodes[1:] {
		node.Kill()
	}
	if *awaitEnds {
		time.Sleep(10 * time.Minute)
		for _, r := range rooms {
			if faults[r.name] = 1; r.count[0] == r.count[1] {
				delete(faults, r.name)
			}
		}
		await("after their least time")
	}
	time.Sleep(6 * time.Second) // until the sweeper has noticed
	kill()
	startAlertmanager(t, addr, onCall, "1s")
	await("after Alertmanager's restart in an outage")
}
