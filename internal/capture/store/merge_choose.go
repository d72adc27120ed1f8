package store

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// settleShare is the part of a period for which its files must have taken no block. A refill writes to old periods for hours.
const settleShare = 64

// nextMerge returns the files to merge next, which take no more writes. The newest period comes first, since its gain lasts longest.
func (s *Store) nextMerge() []blockFile {
	maps.DeleteFunc(s.merger.failed, func(_ fileID, at time.Time) bool { return time.Since(at) > mergeRetry })
	past, _ := s.deadlines()
	settle := time.Duration(s.shelf.period.Load()) * time.Second / settleShare
	growing := func(f blockFile) bool { return f.unfiled > 0 || f.size > f.durable || time.Since(f.written) < settle }
	unfit := func(f blockFile) bool {
		_, failed := s.merger.failed[f.id]
		return failed || f.durable == 0 || f.bad > 0 || f.short > 0
	}
	periods, now := map[int64][]blockFile{}, s.Now().Unix()
	for _, f := range s.shelf.list() {
		if past < f.id.period && f.id.period <= now {
			periods[f.id.period] = append(periods[f.id.period], f)
		}
	}
	for _, period := range slices.Backward(slices.Sorted(maps.Keys(periods))) {
		if slices.ContainsFunc(periods[period], growing) {
			continue
		}
		sources := chooseSources(slices.DeleteFunc(periods[period], unfit), s.mostUnmerged())
		if len(sources) == 0 || !s.hasRoomToMerge(bytesOf(sources)) {
			continue
		}
		for i := range sources {
			s.shelf.finish(&sources[i])
		}
		if !slices.ContainsFunc(sources, growing) && !slices.ContainsFunc(sources, unfit) {
			return sources
		}
	}
	return nil
}

// cacheable is how many bytes of files a merge may read at random, since the system's cache holds them.
func (s *Store) cacheable() int64 { return s.shelf.fileBytes.Load() }

// mostUnmerged is how many bytes of fresh files one merge takes. More than are cacheable need room for a sorted copy too.
func (s *Store) mostUnmerged() int64 {
	most := s.merger.mostFiles.Load() * s.cacheable()
	if left, known := s.space.Left(); known {
		most = min(most, max(left/4, s.cacheable()))
	}
	return most
}

// hasRoomToMerge leaves as much again free, so that a merge is never why a write is refused.
func (s *Store) hasRoomToMerge(bytes int64) bool {
	left, known := s.space.Left()
	return !known || left > 2*bytes
}

func bytesOf(files []blockFile) (bytes int64) {
	for _, f := range files {
		bytes += f.size
	}
	return bytes
}

// chooseSources picks among one period's files. Of those that were never merged it takes about so many
// bytes at a time. Series are read in order, so any number can follow in one merge.
// But one that has over twice the bytes of all the rest stays, or a few late records would rewrite the period.
func chooseSources(files []blockFile, mostUnmerged int64) []blockFile {
	bySeries := map[uint64][]blockFile{}
	for _, f := range files {
		bySeries[f.series] = append(bySeries[f.series], f)
	}
	unmerged := bySeries[0]
	delete(bySeries, 0)
	for n := 1; n < len(unmerged); n++ {
		if bytesOf(unmerged[:n+1]) > mostUnmerged {
			return unmerged[:n]
		}
	}
	series := slices.SortedFunc(maps.Values(bySeries), func(a, b []blockFile) int { return cmp.Compare(bytesOf(b), bytesOf(a)) })
	for rest := bytesOf(files); len(series) > 0; series = series[1:] {
		largest := bytesOf(series[0])
		rest -= largest
		if largest <= 2*rest {
			break
		}
	}
	return append(slices.Concat(series...), unmerged...)
}
