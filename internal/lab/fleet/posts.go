package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
)

const (
	suspectKind = "suspect" // of a post whose split isn't proved
	absent      = "absent"  // the reason given for a fault that no sweeper has told of

	sweepersFindWithin = 30 * time.Second // as docs/alerts.md promises
	listEvery          = 2 * time.Second
	largestPost        = 1 << 20
)

// Posts is a webhook that keeps what the sweepers post.
type Posts struct {
	URL    string
	server http.Server

	mu       sync.Mutex
	received []post
}

type post struct {
	body []byte
	at   time.Time
}

// ListenForPosts starts a webhook. Close it afterwards.
func ListenForPosts(address string) (*Posts, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &Posts{URL: "http://" + listener.Addr().String()}
	p.server.Handler, p.server.ReadTimeout = http.MaxBytesHandler(http.HandlerFunc(p.receive), largestPost), patience
	go p.server.Serve(listener) //nolint:errcheck // it ends with Close
	return p, nil
}

// Close stops the webhook.
func (p *Posts) Close() error { return p.server.Close() }

func (p *Posts) receive(w http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || !json.Valid(body) {
		http.Error(w, "want a sweeper's post", http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.received = append(p.received, post{body, time.Now()})
}

func (p *Posts) all() []post {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.received)
}

// finding is a post, or a split that `splits` lists. Most of its fields are named as a culprit's.
type finding struct {
	report.Culprit
	Room string      `json:"room"`
	Pos  history.Pos `json:"pos"` // where a drift showed
	// Builds hides the culprit's, which are by replica.
	Builds []string `json:"builds"`
}

// listing is what `splits --json` prints.
type listing struct {
	Splits   []json.RawMessage
	Sweepers []sweep.Status
	Failing  []sweep.Failure
}

// caughtUp reports whether sweepers are at work, and have looked at every change that is older than an age.
func (l *listing) caughtUp(age time.Duration) bool {
	lags := func(s sweep.Status) bool { return s.Lag > age || s.Starting || s.Failing > 0 } // Lag leaves out the failing rooms
	return len(l.Sweepers) > 0 && !slices.ContainsFunc(l.Sweepers, lags)
}

// whyAbsent says what the listing has to say of a room whose fault it lacks.
func (l *listing) whyAbsent(t *truth) error {
	for _, f := range l.Failing {
		if f.Room == t.Room {
			return fmt.Errorf("the room is listed as failing: %s", f.Error)
		}
	}
	return fmt.Errorf("no sweeper has told of a fault of the kind %s", t.Fault.Kind)
}

// list runs `splits`, and notes the faults that it has for the first time.
func (d *day) list() (*listing, error) {
	args := []string{"splits", "--json"}
	if d.Shards > 1 {
		args = append(args, "--prefix", d.prefix)
	}
	stdout, _, failure := d.onCall.run(args...) // it exits with 3 if no sweeper is at work
	l, now := new(listing), time.Now()
	if err := json.Unmarshal(stdout, l); err != nil {
		return nil, errors.Join(failure, err)
	}
	for _, split := range l.Splits {
		if f := d.faultOf(post{split, now}); f != nil {
			d.firstListed.LoadOrStore(f, post{split, now})
		}
	}
	return l, nil
}

// awaitSweepers returns their listing once they have had their time for the last fault. Those that
// lag get longer, or a false post that they are yet to make would go unseen. Once the
// rooms are quiet, it is enough that they have seen all, and told of every fault.
func (d *day) awaitSweepers(ctx context.Context, posts *Posts) (*listing, error) {
	var last time.Time
	d.eachFault(func(t *truth) {
		if t.Fault.Planted.After(last) {
			last = t.Fault.Planted
		}
	})
	start := time.Now()
	due, givenUp := last.Add(sweepersFindWithin), start.Add(d.Patience)
	next := due
	if d.quiet {
		next = start
	}
	for ; ; next = time.Now().Add(listEvery) {
		if err := wait.For(ctx, time.Until(next)); err != nil {
			return nil, err
		}
		asked := time.Now()
		l, err := d.list()
		if err != nil {
			return nil, err
		}
		if d.quiet && l.caughtUp(asked.Sub(start)) && d.allTold(l, posts) {
			return l, nil
		}
		if asked.Before(due) {
			continue
		}
		if l.caughtUp(asked.Sub(due)) {
			return l, nil
		}
		if asked.After(givenUp) {
			fmt.Fprintln(d.narration, "the sweepers have not caught up: what they have yet to find counts as absent")
			return l, nil
		}
	}
}

// allTold reports whether every fault is both listed and posted.
func (d *day) allTold(l *listing, posts *Posts) bool {
	listed, posted := map[*fault]bool{}, map[*fault]bool{}
	for _, split := range d.withExpired(l) {
		listed[d.faultOf(split)] = true
	}
	if posts == nil { // they go to another process
		posted = listed
	} else {
		for _, p := range posts.all() {
			posted[d.faultOf(p)] = true
		}
	}
	all := true
	d.eachFault(func(t *truth) { all = all && listed[t.Fault] && posted[t.Fault] })
	return all
}

// faultOf returns the one that a post or a listed split is about, or nil.
func (d *day) faultOf(p post) *fault {
	var f finding
	_ = json.Unmarshal(p.body, &f) // judgeFindings tells of a malformed one
	known, found := d.truths.Load(f.Room)
	if !found {
		return nil
	}
	t := known.(sharedTruth)
	t.Lock()
	defer t.Unlock()
	return t.episodeOf(f.culprit(), p.at).Fault
}

// withExpired returns the listed splits and, as they were first listed, those that expiry may have taken off the list.
func (d *day) withExpired(l *listing) (splits []post) {
	now, still := time.Now(), map[*fault]bool{}
	for _, split := range l.Splits {
		splits = append(splits, post{split, now})
		still[d.faultOf(post{split, now})] = true
	}
	for key, first := range d.firstListed.Range {
		if f := key.(*fault); d.Retention > 0 && now.Sub(f.Planted) > d.Retention && !still[f] {
			splits = append(splits, first.(post))
		}
	}
	return splits
}

// judgeSweepers grades all that the sweepers have posted and list.
func (d *day) judgeSweepers(ctx context.Context, posts *Posts) error {
	listing, err := d.awaitSweepers(ctx, posts)
	if err != nil {
		return err
	}
	if err := d.judgeFindings(listed, d.withExpired(listing), listing); err != nil || posts == nil {
		return err
	}
	return d.judgeFindings(posted, posts.all(), listing)
}

// judgeFindings grades those in this run's rooms. A fault that has none counts as refused.
func (d *day) judgeFindings(topic Topic, findings []post, last *listing) error {
	found := map[*fault]bool{}
	for _, p := range findings {
		var f finding
		if err := json.Unmarshal(p.body, &f); err != nil {
			return fmt.Errorf("a sweeper's %s: %w", topic, err)
		}
		if !strings.HasPrefix(f.Room, d.prefix) {
			continue
		}
		found[d.faultOf(p)] = true
		known, _ := d.truths.LoadOrStore(f.Room, sharedTruth{&truth{Room: f.Room}, new(sync.Mutex)}) // a server's probe is healthy
		a := f.grade(topic, p, known.(sharedTruth))
		d.onCall.asking.Go(func() { d.onCall.note(a) })
	}
	d.eachFault(func(t *truth) {
		if found[t.Fault] || t.Fault.wasOnlyLate(time.Now()) {
			return
		}
		a := &answer{question: question{Topic: topic, Room: t.Room}, period: period{t.Fault.Planted, time.Now()}, Reason: absent}
		a.settle(t, Refused, last.whyAbsent(t))
		d.onCall.asking.Go(func() { d.onCall.note(a) })
	})
	return nil
}

// grade judges a finding as the answer to a question that was asked when the fault was planted.
func (f *finding) grade(topic Topic, p post, shared sharedTruth) *answer {
	shared.Lock()
	defer shared.Unlock()
	t := shared.episodeOf(f.culprit(), p.at)
	a := &answer{question: question{Topic: topic, Room: f.Room}, period: period{p.at, p.at}, Said: p.body}
	if t.Fault != nil && t.Fault.Planted.Before(p.at) {
		a.From = t.Fault.Planted
	}
	grade, why := judge{truth: t, period: a.period}.post(f.culprit())
	a.settle(t, grade, why)
	return a
}

func (f *finding) culprit() *report.Culprit {
	c := f.Culprit
	if f.Kind == report.Drift {
		c.Between = &[2]history.Pos{0, f.Pos}
	}
	return &c
}

// eachFault visits each episode of each room, under its lock.
func (d *day) eachFault(visit func(*truth)) {
	for _, known := range d.truths.Range {
		t := known.(sharedTruth)
		t.Lock()
		for _, then := range t.episodes() {
			visit(then)
		}
		t.Unlock()
	}
}
