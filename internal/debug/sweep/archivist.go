package sweep

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
)

const (
	archiveEvery = 250 * time.Millisecond
	// Many more rooms wait for the nodes' disks than are being proved.
	roomsAtOnce, proofsAtOnce = 64, 4
	// maxProofRetry is long, since a room may be refused for as long as it is listed.
	maxProofRetry = 10 * time.Minute
)

// Archivist proves the splits that a sweeper lists, and has the nodes keep them. It works
// beside the sweeper, so that no proof delays a visit or an alert, and what is done is known from the nodes.
type Archivist struct {
	sweeper  *Sweeper
	nodes    *client.Client
	annals   *Annals
	reducers Reducers

	places, proving *semaphore.Weighted
	warnings        rate.Sometimes
}

// errand is the work on one room's list. Run may touch it only while it isn't under way.
type errand struct {
	underWay atomic.Bool
	list     uint64 // a digest of what it was last begun for
	done     bool
	failures int
	due      time.Time
}

// NewArchivist returns one that is yet to Run.
func NewArchivist(sweeper *Sweeper, nodes *client.Client, reducers Reducers) *Archivist {
	return &Archivist{
		sweeper: sweeper, nodes: nodes, annals: NewAnnals(nodes), reducers: reducers,
		places: semaphore.NewWeighted(roomsAtOnce), proving: semaphore.NewWeighted(proofsAtOnce),
		warnings: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
}

// Run works until ctx ends. It doesn't wait for a reducer that hangs.
func (a *Archivist) Run(ctx context.Context) {
	errands := map[string]*errand{}
	for rest := archiveEvery; wait.For(ctx, rest) == nil; {
		began := time.Now()
		a.beginDue(ctx, errands)
		rest = max(archiveEvery, min(50*time.Since(began), maxRetry)) // however long the list, going through it takes little of a core
	}
}

func (a *Archivist) beginDue(ctx context.Context, errands map[string]*errand) {
	listed, unkept := a.sweeper.listed(), 0
	maps.DeleteFunc(errands, func(room string, e *errand) bool { return len(listed[room]) == 0 && !e.underWay.Load() })
	for room, splits := range listed {
		if errands[room] == nil {
			errands[room] = new(errand)
		}
		e := errands[room]
		if e.underWay.Load() {
			unkept++
			continue
		}
		if list := a.digest(splits); list != e.list {
			e.list, e.done, e.failures, e.due = list, false, 0, time.Time{}
		}
		if e.done {
			continue
		}
		unkept++
		if time.Now().After(e.due) {
			e.underWay.Store(true)
			go a.run(ctx, e, splits)
		}
	}
	a.sweeper.unkept.Store(int64(unkept))
}

// listed returns the splits of each room that has any, and then the delisted ones. Nobody changes them.
func (s *Sweeper) listed() map[string][]Finding {
	s.mu.Lock()
	defer s.mu.Unlock()
	listed := map[string][]Finding{}
	for room, f := range s.files {
		if splits := append(slices.Clip(f.Splits), f.delisted...); len(splits) > 0 {
			listed[room] = splits
		}
	}
	return listed
}

// forgetDelisted is for findings whose end the nodes have taken.
func (s *Sweeper) forgetDelisted(kept []Finding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[kept[0].Room]; f != nil {
		f.delisted = slices.DeleteFunc(f.delisted, func(w Finding) bool {
			return slices.ContainsFunc(kept, func(k Finding) bool { return k.delisted && k.Incident == w.Incident })
		})
	}
}

// digest changes with anything that changes what is to be kept of a room.
func (a *Archivist) digest(splits []Finding) uint64 {
	digest := uint64(a.nodes.Map().KeepCases)
	for i := range splits {
		digest = xxh3.HashSeed(encodeFacts(&splits[i], nil), digest)
	}
	return digest
}

func (a *Archivist) run(ctx context.Context, e *errand, splits []Finding) {
	defer e.underWay.Store(false)
	err := inPlace(ctx, a.places, func() error { return a.keepRoom(ctx, splits) })
	if e.done = err == nil; e.done {
		a.sweeper.forgetDelisted(splits)
	}
	if e.done || ctx.Err() != nil {
		return
	}
	e.due = time.Now().Add(min(time.Second<<min(e.failures, 10), maxProofRetry, a.sweeper.shareOfRetention()))
	e.failures++
	if e.failures == 1 {
		a.warnings.Do(func() { a.sweeper.options.Log.Warn("can't keep an incident yet", "room", splits[0].Room, "error", err) })
	}
}

// inPlace does work in one of some places. Work that outlasts hungAfter gives its place up, since a reducer in this process can't be interrupted.
func inPlace(ctx context.Context, places *semaphore.Weighted, work func() error) error {
	if err := places.Acquire(ctx, 1); err != nil {
		return err
	}
	holding, leave := context.WithTimeout(ctx, hungAfter)
	defer leave()
	context.AfterFunc(holding, func() { places.Release(1) })
	return work()
}

func (a *Archivist) keepRoom(ctx context.Context, splits []Finding) (failures error) {
	kept, err := a.annals.InRoom(ctx, splits[0].Room)
	if err != nil {
		return err
	}
	listed := slices.DeleteFunc(slices.Clone(splits), Finding.isDelisted)
	pairs := pairWithKept(listed, kept)
	for i, old := range slices.Backward(pairs) { // the newest is the one that somebody is paged for
		failures = errors.Join(failures, a.keep(ctx, &listed[i], old))
	}
	for i, old := range kept {
		if !slices.Contains(pairs, &kept[i]) && old.takeEnd(splits) {
			label := old.Kept.label
			label.Version++
			failures = errors.Join(failures, a.nodes.Keep(ctx, label.With(encodeFacts(&old, old.Kept.Replicas))))
		}
	}
	return failures
}

// takeEnd gives a kept finding the end that one of the delisted has found, and reports whether that is news.
func (f *Finding) takeEnd(splits []Finding) bool {
	i := slices.IndexFunc(splits, func(now Finding) bool { return now.delisted && now.restates(f.Incident) })
	if i < 0 || f.withdrawn || !splits[i].withdrawn && f.Healed == report.Healed {
		return false
	}
	if f.withdrawn, f.refuted = splits[i].withdrawn, splits[i].refuted; f.Healed != report.Healed {
		f.Healed = splits[i].Healed
	}
	return true
}

// keep brings what the nodes have of an incident, which may be nil, up to date. Its healing takes no new proof.
func (a *Archivist) keep(ctx context.Context, split, old *Finding) (failure error) {
	label := protocol.KeepsakeLabel{
		KeepsakeID: protocol.KeepsakeID{Room: split.Room, Incident: fmt.Sprintf("%016x", xxh3.Hash(protocol.Encode(split.Incident)))},
		Found:      split.Found.Unix(),
	}
	var proved ask.Proof
	var oldFacts []byte
	if old != nil {
		label, proved.Replicas, oldFacts = old.Kept.label, old.Kept.Replicas, encodeFacts(old, old.Kept.Replicas)
	}
	label.Cause = split.Group
	caseLabel := label
	caseLabel.IsCase, caseLabel.Version = true, label.Version+1

	isProved := old != nil && old.Incident == split.Incident
	wantsCase := !caseLabel.Lapsed(a.nodes.Map(), time.Now())
	if !isProved || wantsCase && !old.Kept.HasCase() {
		fresh, err := a.prove(ctx, split, wantsCase)
		if fresh.Replicas != nil {
			proved = fresh
		} else if !isProved {
			return err
		}
		failure = err // the facts don't wait for a case
	}
	if proved.Case != nil {
		failure = errors.Join(failure, a.nodes.Keep(ctx, caseLabel.With(proved.Case)))
	}
	// Facts that are unchanged are sent again too, since only one node may have them.
	newFacts := encodeFacts(split, proved.Replicas)
	if !bytes.Equal(newFacts, oldFacts) {
		label.Version++
	}
	return errors.Join(failure, a.nodes.Keep(ctx, label.With(newFacts)))
}
