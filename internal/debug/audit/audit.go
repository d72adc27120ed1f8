// Package audit proves a room's logs whole the slow way: by reading every
// record and computing the hash chains again.
package audit

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

const pageSize, cacheBytes = 1 << 16, 16 << 20

// page is a range of records, and what reading it showed.
type page struct {
	source.Range
	prev, chain history.ChainHash
	flaws       []source.Missing
}

// Room returns the number of records that it found sound, and the ranges that are missing or don't lie on their log's chain.
// Where records may be missing at no place that it can name, it also fails with a *ruling.Doubt.
func Room(ctx context.Context, src source.Source, room string) (records uint64, flaws []source.Missing, err error) {
	var doubt *ruling.Doubt
	err = scope.Read(ctx, src, scope.Request{Room: room}, func(v *scope.View) error {
		ctx, stop := context.WithCancel(ctx)
		defer stop() // ends the reading ahead
		covered, err := verdict.Cover(ctx, src, v, verdict.Span{Room: room, CacheBytes: cacheBytes})
		if err == nil {
			doubt, err = covered.Doubt()
		}
		return err
	})
	if lacking, is := errors.AsType[*source.MissingError](err); is { // the records say how far the damage reaches
		doubt = ruling.ForMissing(lacking.Missing)
	} else if err != nil {
		return 0, nil, err
	}
	if records, flaws, err = Records(ctx, src, room); err != nil || doubt == nil {
		return records, flaws, err
	} else if len(doubt.Missing) == 0 {
		return records, flaws, doubt
	}
	for _, m := range doubt.Missing {
		hasIt := func(f source.Missing) bool {
			return f.Replica == m.Replica && f.From <= m.From && m.From <= max(f.From, f.To)
		}
		if m.Reason != source.Expired && !slices.ContainsFunc(flaws, hasIt) {
			flaws = append(flaws, m)
		}
	}
	return records, scope.Sort(flaws), nil
}

// Records is Room, for what is saved. It leaves out what may follow the logs, or lie between their runs.
func Records(ctx context.Context, src source.Source, room string) (records uint64, flaws []source.Missing, err error) {
	head, err := src.Head(ctx, room)
	if err != nil {
		return 0, nil, err
	}
	for _, log := range head.Logs {
		pages := paginate(log)
		readers, reading := errgroup.WithContext(ctx)
		readers.SetLimit(runtime.GOMAXPROCS(0))
		for i := range pages {
			readers.Go(func() error { return pages[i].read(reading, src, room) })
		}
		if err := readers.Wait(); err != nil {
			return records, flaws, err
		}
		link(room, log, pages)
		var found []source.Missing
		for _, p := range pages {
			if found = append(found, p.flaws...); len(p.flaws) == 0 {
				records += uint64(p.To + 1 - p.From)
			}
		}
		if rearranged, err := source.Rearranged(ctx, src, room, log, found); err != nil {
			return records, flaws, err
		} else if rearranged {
			return Records(ctx, src, room)
		}
		flaws = slices.Concat(flaws, log.Missing, scope.UndoneRuns(log), found)
	}
	return records, flaws, nil
}

func paginate(log source.Log) (pages []page) {
	held := succession.Between(log.Expired+1, log.End)
	for _, m := range log.Missing {
		held = held.Without(succession.Between(m.From, cmp.Or(m.To, log.End)))
	}
	for _, r := range held {
		for from := r.From; from <= r.To; from += pageSize {
			pages = append(pages, page{Range: source.Range{Replica: log.Replica, From: from, To: min(r.To, from+pageSize-1)}})
		}
	}
	return pages
}

func (p *page) breaks() { p.flaws = []source.Missing{{Range: p.Range, Reason: source.Chain}} }

// read computes the chain across the page, and checks what each span says of it.
func (p *page) read(ctx context.Context, src source.Source, room string) (err error) {
	for next := p.From; next <= p.To && len(p.flaws) == 0 && err == nil; {
		next, err = p.readFrom(ctx, src, room, next)
	}
	return err
}

// readFrom takes as much of the page as one read gives, and returns where to go on.
func (p *page) readFrom(ctx context.Context, src source.Source, room string, from history.Pos) (history.Pos, error) {
	spans, err := src.Read(ctx, room, []source.Range{{Replica: p.Replica, From: from, To: p.To}})
	if missing := new(source.MissingError); errors.As(err, &missing) && len(missing.Missing) > 0 {
		if m := missing.Missing[0]; m.Reason == source.Expired && m.To >= from { // since the head was read, so the page now begins after it
			p.From = min(m.To, p.To) + 1
			return p.From, nil
		}
		p.flaws = missing.Missing
		return from, nil
	} else if err != nil {
		return from, err
	}
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
	var chainer history.Chainer
	next := from
	for _, s := range spans {
		if s.Replica != p.Replica || next > p.To || next < s.First() || next > s.Last() {
			continue
		}
		chain := s.Prev
		for i := range s.Records {
			r := &s.Records[i]
			if r.Pos == p.From && next == p.From {
				p.prev, p.chain = chain, chain
			}
			linked := r.Pos == next && next <= p.To && chain == p.chain
			if chain = s.Next(&chainer, chain, r); linked {
				p.chain, next = chain, next+1
			}
		}
		if chain != s.Chain {
			p.breaks()
		}
	}
	if next == from {
		p.breaks()
	}
	return next, nil
}

// link checks that neighbouring pages join, and that the last ends where the head says.
func link(room string, log source.Log, pages []page) {
	last, chain, known := history.Pos(0), history.ChainStart(room, log.Replica), true
	for i := range pages {
		p := &pages[i]
		if p.From > p.To { // it has expired
			known = false
			continue
		}
		if len(p.flaws) == 0 && ((known && p.From == last+1 && p.prev != chain) || (p.To == log.End && p.chain != log.Chain)) {
			p.breaks()
		}
		last, chain, known = p.To, p.chain, len(p.flaws) == 0
	}
}
