package verdict

import (
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// narrowing says what the measured range leaves out of its room. It is nil if the question was about all of it, or its bounds can't be read.
func (in *inquiry) narrowing() *report.Narrowing {
	x := in.extent
	if x == nil || x.Bounds == nil || len(x.Bounds.Unread) > 0 {
		return nil
	}
	n := &report.Narrowing{Compared: []report.Log{}}
	for _, state := range in.States {
		n.States = append(n.States, Bound{Replica: state.Replica, Pos: state.Pos}.String())
	}
	var outside []source.Missing
	for _, member := range x.Room.Members {
		if x.Room.Find(member) == nil && !slices.Contains(x.Replicas, member) {
			n.LeftOut = append(n.LeftOut, report.Log{Replica: member, From: 1})
			outside = append(outside, source.Missing{Range: source.Range{Replica: member, From: 1}, Reason: source.Gap})
		}
	}
	expired := map[*timeline.Log]bool{}
	for _, l := range in.lostToExpiry() {
		expired[l] = true
	}
	for _, l := range x.Room.Logs {
		last, open, isCompared := in.comparedThrough(l.Replica)
		if !isCompared || expired[l] {
			if !l.HasDeparted() || expired[l] {
				n.LeftOut, outside = append(n.LeftOut, report.Log{Replica: l.Replica, From: l.Expired + 1, To: l.End, SealedAfter: l.Seals}), append(outside, lossesOf(l)...)
			}
			continue
		}
		first, err := x.Bounds.First(l)
		if err != nil {
			return nil
		}
		n.Compared = append(n.Compared, report.Log{Replica: l.Replica, From: first, To: last})
		outside = append(outside, slices.DeleteFunc(lossesOf(l), func(m source.Missing) bool {
			inRange := first < m.From && (m.From <= last || open)
			return inRange && len(in.States) == 0 || slices.Contains(x.Missing, m) // a page's lineage may begin after it
		})...)
	}
	if in.report.Range == nil && len(in.States) == 0 && len(n.LeftOut) == 0 {
		return nil
	}
	n.Missing = report.ListMissing(scope.Sort(outside))
	return n
}

// comparedThrough returns the last position of a log in the range, and whether what follows it would be in the range too.
func (in *inquiry) comparedThrough(replica string) (last history.Pos, open, isCompared bool) {
	for _, state := range in.States {
		if state.Replica == replica {
			last, isCompared = max(last, state.Pos), true
		}
	}
	logs := in.extent.Logs
	if i := sort.Search(len(logs), func(i int) bool { return logs[i].Replica >= replica }); i < len(logs) && logs[i].Replica == replica && logs[i].Part != nil {
		return logs[i].Part.Last(), logs[i].Part.Open, true
	}
	return last, false, isCompared
}

// lossesOf lists a log's gaps and unknown ends. What has expired, or was left out of an export, is no loss.
func lossesOf(l *timeline.Log) []source.Missing {
	losses := slices.Concat(l.Lacks(l.Expired+1, l.End), scope.SealedEnds(l.Log, l.Expired, l.End+1))
	if l.Tail == source.Silent || l.Tail == source.Unreachable {
		losses = append(losses, scope.Tail(l, 0))
	}
	return losses
}
