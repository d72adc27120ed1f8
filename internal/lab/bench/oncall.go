package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// onCall answers each page with one command, while the product goes on.
type onCall struct {
	Week
	ctx     context.Context
	cluster *Cluster
	asking  errgroup.Group
	pages   []*page
}

// page is two replicas that hold the same events and have different hashes.
type page struct {
	args    []string
	causes  []fault // of the keys that really differ
	shared  map[history.ID]bool
	guilty  map[blame]bool
	lineage []segment

	report  report.Report
	failed  error
	unknown bool // it failed on a name or a hash, as where a pod died before it could open or reopen its log
	elapsed time.Duration
}

func newOnCall(ctx context.Context, w Week, cluster *Cluster) *onCall {
	o := &onCall{Week: w, ctx: ctx, cluster: cluster}
	o.asking.SetLimit(4)
	return o
}

func (o *onCall) wait() { _ = o.asking.Wait() } // each page keeps its own error

func (o *onCall) command(args ...string) *exec.Cmd {
	return exec.CommandContext(o.ctx, o.Program[0], slices.Concat(o.Program[1:], args, []string{"--cluster", o.cluster.Recorders.Cluster})...)
}

// compare pages if two replicas of a board differ. They have all caught up.
func (o *onCall) compare(b *board) (paged bool) {
	hash := func(c *boardCopy) string { return cmp.Or(c.productHash(), c.describe().Hash.String()) }
	x := b.copies[0]
	at := slices.IndexFunc(b.copies, func(y *boardCopy) bool { return hash(y) != hash(x) })
	if at < 0 {
		return false
	}
	y := b.copies[at]
	p := &page{
		args:   []string{"bisect", b.name, "--hash", x.server.name + "=" + hash(x), "--hash", y.server.name + "=" + hash(y)},
		shared: map[history.ID]bool{}, guilty: b.guilty, lineage: slices.Concat(x.lineage, y.lineage),
	}
	for _, pair := range [][2]*boardCopy{{x, y}, {y, x}} {
		for _, key := range slices.Sorted(maps.Keys(pair[0].damage)) {
			if f := pair[0].damage[key]; !bytes.Equal(x.state[key], y.state[key]) {
				p.causes = append(p.causes, f)
			} else {
				p.shared[f.event.ID] = true
			}
		}
	}
	o.pages = append(o.pages, p)
	newest := []segment{x.lineage[len(x.lineage)-1], y.lineage[len(y.lineage)-1]}
	o.asking.Go(func() error {
		// Nobody is paged within milliseconds of a replica's start, but here that is hours.
		unopened := func(s segment) bool { return s.log.Saved() == 0 && !s.server.killed.Load() }
		for end := time.Now().Add(protocol.MaxLag); slices.ContainsFunc(newest, unopened) && time.Now().Before(end); {
			if err := wait.For(o.ctx, 10*time.Millisecond); err != nil {
				return err
			}
		}
		var stderr bytes.Buffer
		cmd, start := o.command(append(p.args, "--json")...), time.Now()
		cmd.Stderr = &stderr
		stdout, err := cmd.Output() // a split and a refusal exit with 1 and 3
		if p.elapsed = time.Since(start); json.Unmarshal(stdout, &p.report) != nil {
			p.failed = fmt.Errorf("no report (%w): %s", err, bytes.TrimSpace(stderr.Bytes()))
			p.unknown = strings.Contains(stderr.String(), "no such") || strings.Contains(stderr.String(), "is nowhere in")
		}
		return nil
	})
	return true
}

// judge holds what a report leads with to what the two replicas really held. It must be
// an event that damaged a key which still differs, and follow no such event that only
// one of the two got wrong. Any replica that got it wrong may be blamed: a snapshot whose
// position wasn't known yet can't be told from an equal one of another replica.
func (p *page) judge() error {
	c := cmp.Or(p.report.Lasting, p.report.Culprit)
	if (c == nil || c.Healed == report.Healed) && len(p.report.Behind) > 0 { // a dropped event with no descendant yet
		c = &report.Culprit{Kind: report.Skipped, ID: &p.report.Behind[0].First}
	}
	if p.failed != nil || c == nil || c.Healed == report.Healed {
		return cmp.Or(p.failed, errors.New("it names nothing that lasts"))
	}
	at := slices.IndexFunc(p.causes, func(f fault) bool {
		named := c.ID != nil && *c.ID == f.event.ID || c.With != nil && *c.With == f.event.ID
		return named && (c.Replica == "" || p.guilty[blame{f.event.ID, c.Replica}] || f.skipped && c.Kind == report.Skipped)
	})
	if at < 0 {
		return fmt.Errorf("it names %s", describe(c))
	}
	for _, f := range p.causes {
		if id := f.event.ID; !p.shared[id] && p.causes[at].event.past[id.Origin] >= id.Seq {
			return fmt.Errorf("it names %s, which follows %s", describe(c), id)
		}
	}
	return nil
}

// suspectsBriefSkip reports whether a page was refused for a silence, with a real skip as its suspect that its replica's records show in under six of the hours.
// Here those are a second or so, and too few steps of a clock to prove more, so a late parent would leave the same records.
// Only a registry tells the two apart.
func (p *page) suspectsBriefSkip() bool {
	c := p.report.Suspect
	return p.report.Reason == source.Unflushed && c != nil && c.Kind == report.Skipped && slices.ContainsFunc(p.causes, func(f fault) bool {
		hours, held := f.heldIn[c.Replica]
		return f.skipped && f.event.ID == *c.ID && held && len(hours) < 6
	})
}

// suspectIsRight reports whether the suspect would pass as the culprit.
func (p *page) suspectIsRight() bool {
	answered := *p
	answered.report = report.Report{Culprit: p.report.Suspect}
	return answered.judge() == nil
}

// lostRecords reports whether a page rests on records that went with a killed pod's spool.
func (o *onCall) lostRecords(p *page) bool {
	head, err := o.cluster.Source.Head(o.ctx, p.args[1])
	return (err == nil || errors.Is(err, source.ErrNoRoom)) && slices.ContainsFunc(p.lineage, func(s segment) bool {
		arrived := func(log source.Log) bool { return log.Replica == s.server.name && log.End >= s.end }
		return s.server.killed.Load() && !o.StableNames && s.log.Saved() < s.end && !slices.ContainsFunc(head.Logs, arrived)
	})
}

func (o *onCall) report(out Output) (err error) {
	const listed = 20
	o.wait()
	var right, wrong, refused, lost, brief int
	var times []time.Duration
	for _, p := range o.pages {
		var miss error
		switch times = append(times, p.elapsed); {
		case (p.report.Outcome == report.Refused || p.unknown) && o.lostRecords(p):
			lost++
			continue
		case o.Registry == nil && 6*o.Hour < protocol.MaxLag && p.suspectsBriefSkip() && p.suspectIsRight():
			brief++
			continue
		case p.report.Outcome != report.Refused:
			if miss = p.judge(); miss == nil {
				right++
				continue
			}
			wrong++
		default:
			refused, miss = refused+1, fmt.Errorf("refused as %s: %s", p.report.Reason, p.report.Detail)
		}
		if wrong+refused > listed {
			continue
		}
		var causes []string
		for _, f := range p.causes {
			causes = append(causes, fmt.Sprintf("%s (%s) on %s", f.event.ID, f.event.Op, f.replica))
		}
		out.figure("MISS", "%s: %v; the causes: %s", strings.Join(p.args, " "), miss, strings.Join(slices.Compact(causes), ", "))
		if o.ExportMissedTo != "" {
			err = errors.Join(err, os.MkdirAll(o.ExportMissedTo, 0o700), o.command("export", p.args[1], "--out", filepath.Join(o.ExportMissedTo, p.args[1]+".split")).Run())
		}
	}
	out.figure("pages", "%d: %d right, %d wrong, %d refused with all records saved, %d refused with records lost, %d refused for a brief skip", len(o.pages), right, wrong, refused, lost, brief)
	out.figure("one command, p50 / p99 / max", "%s", formatTimes(SpreadOf(times)))
	if wrong > 0 || 100*right < 99*(right+refused) || right == 0 {
		err = errors.Join(err, errors.New("no page may get a wrong answer, and 99% of those whose records were saved must get their event"))
	}
	return cmp.Or(context.Cause(o.ctx), err)
}
