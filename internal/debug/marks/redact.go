package marks

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
)

// Marks go on knowing what expired records showed, but keep none of their content. Values and payloads are dropped.
// A key that no retained record names is veiled in every entry, and gets its name back once a record gives that again.
// So the pass and the verdict see one key under one name, and can never look a veiled one up in the records.

// Retention is what is left of a room's logs.
type Retention struct {
	Expired func(history.Place) bool
	// StrikeNamed deletes from a set the keys that some retained record names. It may have to read them all.
	StrikeNamed func(keys map[string]bool) error
}

// redaction is one call of Redact.
type redaction struct {
	Retention
	isNamed map[string]bool // by key, whether a retained record names it, where that is known
	inUse   map[string]bool // the same, as far as the newest state has asked
	veils   map[string]bool // those that linger in some entry
}

// entry is a state or a page.
type entry func(judge.Redactor)

func pageEntry(incidents []*judge.Incident) entry {
	return func(r judge.Redactor) {
		for _, incident := range incidents {
			r.Incident(incident)
		}
	}
}

// Redact takes what has expired out of the pass's newest state, in place, and out of the pages and snapshots, with the next Save.
func (b *Book) Redact(ctx context.Context, newest *pass.Stored, retention Retention) error {
	if newest.HoldsExpiredRecords(retention.Expired) {
		return ErrUnusable
	}
	r := &redaction{Retention: retention, isNamed: map[string]bool{}, veils: map[string]bool{}}
	unveiled := func(redactor judge.Redactor) {
		for _, key := range b.Veiled {
			if !judge.IsVeil(key) {
				redactor.Rename(key, judge.Lingering)
			}
		}
	}
	if _, err := r.redact(newest.Redact, unveiled); err != nil {
		return err
	}
	if err := b.redactPages(ctx, r); err != nil {
		return err
	}
	if err := b.redactShelf(ctx, r); err != nil {
		return err
	}
	maps.DeleteFunc(b.Veiled, func(_, key string) bool { return !r.isNamed[key] })
	for veil := range r.veils {
		b.Veiled[veil] = veil
	}
	return nil
}

// redact reports whether it has changed some entries. Its first call is for the newest state.
func (r *redaction) redact(entries ...entry) (changed bool, _ error) {
	visitAll := func(rename func(string, judge.Age) string) {
		for _, visit := range entries {
			visit(judge.Redactor{Expired: r.Expired, Rename: rename, Dropped: func() { changed = true }})
		}
	}
	doubted := map[string]bool{}
	visitAll(func(key string, age judge.Age) string {
		_, isKnown := r.isNamed[key]
		switch {
		case isKnown || judge.Veil(key) == key:
		case age == judge.Retained:
			r.isNamed[key] = true
		case age == judge.Lingering:
			doubted[key] = true
		}
		return key
	})
	if err := r.settle(doubted); err != nil {
		return false, err
	}
	if r.inUse == nil {
		r.inUse = maps.Clone(r.isNamed)
	}
	visitAll(func(key string, age judge.Age) string {
		name := r.rename(key, age)
		changed = changed || name != key
		return name
	})
	return changed, nil
}

// settle asks the records about those of some keys that no entry has vouched for.
func (r *redaction) settle(doubted map[string]bool) error {
	maps.DeleteFunc(doubted, func(key string, _ bool) bool { return r.isNamed[key] })
	if len(doubted) == 0 {
		return nil
	}
	maps.Copy(r.isNamed, doubted)
	err := r.StrikeNamed(doubted)
	for key := range doubted {
		r.isNamed[key] = false
	}
	return err
}

// rename veils a key of a past incident for good, with no search, since no retained record has a part in that.
func (r *redaction) rename(key string, age judge.Age) string {
	if r.inUse[key] || r.isNamed[key] && age != judge.Past {
		return key
	}
	veil := judge.Veil(key)
	if judge.IsVeil(veil) && age != judge.Past {
		r.veils[veil] = true
	}
	return veil
}

// redactPages also writes a page that it hasn't changed, unless all of it is retained, or else its nodes would let it lapse.
func (b *Book) redactPages(ctx context.Context, r *redaction) error {
	if b.Head == nil {
		return nil
	}
	hasExpiredSplit := func(incident *judge.Incident) bool {
		return slices.ContainsFunc(incident.Splits, func(s *judge.Split) bool { return r.Expired(s.Shown()) })
	}
	for _, page := range b.Head.Pages {
		incidents, err := b.Incidents(ctx, []Page{page})
		if err == nil {
			_, err = r.redact(pageEntry(incidents))
		}
		if err == nil && slices.ContainsFunc(incidents, hasExpiredSplit) {
			err = b.put(page.ref().Key, storedPage{page.Version, incidents})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// redactShelf deletes the snapshots that no pass can go on from, and redacts the next ones. A later state has
// of expired records only what each earlier one had, so it stops at the first few in a row that have nothing.
func (b *Book) redactShelf(ctx context.Context, r *redaction) error {
	var numbers []uint64
	for _, run := range b.Shelf {
		for number := run.From; number <= run.To; number++ {
			numbers = append(numbers, number)
		}
	}
	for few := 4; len(numbers) > 0; few = min(2*few, readsAtOnce) {
		snapshots, err := b.readSnapshots(ctx, numbers[:min(few, len(numbers))])
		if err != nil {
			return err
		}
		isClean := true
		for i, snapshot := range snapshots {
			touched, err := b.redactSnapshot(r, numbers[i], snapshot)
			if err != nil {
				return err
			}
			isClean = isClean && !touched
		}
		if isClean {
			return nil
		}
		numbers = numbers[len(snapshots):]
	}
	return nil
}

// redactSnapshot reports whether expiry may have touched it.
func (b *Book) redactSnapshot(r *redaction, number uint64, snapshot *Snapshot) (touched bool, _ error) {
	if snapshot == nil {
		return true, nil
	}
	if snapshot.State.Stranded(r.Expired) || b.hasWhollyExpired() {
		b.unshelve(func(other uint64) bool { return other <= number })
		return true, nil
	}
	changed, err := r.redact(snapshot.State.Redact)
	if changed && err == nil {
		err = b.put(snapshotKey(number), snapshot)
	}
	return changed || snapshot.State.HasLaneAt(r.Expired), err
}

// readSnapshots returns nil for one that is lost.
func (b *Book) readSnapshots(ctx context.Context, numbers []uint64) ([]*Snapshot, error) {
	snapshots := make([]*Snapshot, len(numbers))
	var group errgroup.Group
	for i, number := range numbers {
		group.Go(func() (err error) {
			snapshots[i], err = b.Before(ctx, number)
			if errors.Is(err, ErrUnusable) && !errors.Is(err, ErrOutOfReach) {
				return nil
			}
			return err
		})
	}
	return snapshots, group.Wait()
}

// hasWhollyExpired reports whether all that the book rests on had expired when it was last redacted.
func (b *Book) hasWhollyExpired() bool {
	for replica, anchor := range b.Anchors {
		if anchor.Pos > b.Redacted[replica] {
			return false
		}
	}
	return true
}

// Reveals reports whether a record names a key that is veiled.
func (b *Book) Reveals(record *history.Record) bool {
	return len(b.Veiled) > 0 && slices.ContainsFunc(record.Changes, func(c history.Change) bool { return judge.IsVeil(b.Veiled[judge.Veil(c.Key)]) })
}

// Learn notes the names that a record reveals. Entries that are read from then on have them.
func (b *Book) Learn(record *history.Record) {
	for _, c := range record.Changes {
		if veil := judge.Veil(c.Key); judge.IsVeil(b.Veiled[veil]) {
			b.Veiled[veil] = strings.Clone(c.Key)
		}
	}
}

// LearnNames is Learn for the records that the book has yet to read, through a position of each life.
func (b *Book) LearnNames(forest *lineage.Forest, through func(*lineage.Life) history.Pos) error {
	if len(b.Veiled) == 0 {
		return nil
	}
	unread := func(life *lineage.Life) (from, to history.Pos) {
		return b.Anchors[life.Log.Replica].Pos + 1, through(life)
	}
	for e, err := range forest.Records(unread) {
		if err != nil {
			return err
		}
		b.Learn(e.Record)
	}
	return nil
}

// Unveil gives a state the names that have been learned, in place.
func (b *Book) Unveil(state *pass.Stored) { b.unveil(state.Redact) }

func (b *Book) unveil(visit entry) {
	if len(b.Veiled) == 0 {
		return
	}
	visit(judge.Redactor{Expired: func(history.Place) bool { return false }, Rename: func(key string, _ judge.Age) string {
		if name, lingers := b.Veiled[key]; lingers {
			return name
		}
		return key
	}})
}
