package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// ErrOverflow reports a change that some disk has no room for.
var ErrOverflow = errors.New("a disk would overflow")

// sizeMargin allows for partitions that are larger than the mean.
const sizeMargin = 1.1

// UnlessOverflow returns an edit that fails with ErrOverflow where the given one has a node keep more than its disk can take.
func UnlessOverflow(ctx context.Context, client *wire.Client, edit Edit) Edit {
	return func(m *cluster.Map) error {
		before := m.Next()
		if err := edit(m); err != nil {
			return err
		}
		after := m.Next() // a copy, since a map that has placed rooms can't be edited
		if err := after.Validate(); err != nil {
			return err
		}
		if after.Count(cluster.Active) >= before.Count(cluster.Active) && after.Copies <= before.Copies && after.Retention <= before.Retention {
			return nil
		}
		statuses, _ := askStatuses(ctx, client, after)
		return checkOverflow(before, after, statuses)
	}
}

// load is the bytes of some partitions: now, and once expiry keeps up.
type load struct{ held, peak float64 }

// checkOverflow passes the nodes that don't say how much room they have.
func checkOverflow(before, after *cluster.Map, statuses Statuses) error {
	gains := gainsOf(before, after, loadsPerPartition(before, statuses))
	for _, node := range after.Nodes {
		status, gain := statuses[node.Name], gains[node.Name]
		if status == nil || status.Disk == nil {
			continue
		}
		need, room := gain.peak*sizeMargin, status.Disk.Left-status.Disk.Growth
		if room < 0 { // it will fill up in any case, and the move may be part of the cure
			need, room = gain.held*sizeMargin, status.Disk.Left
		}
		if longer := after.Retention - before.Retention; longer > 0 && status.Disk.Inflow > 0 {
			need, room = gain.peak*sizeMargin+float64(status.Disk.Growth)+float64(status.Disk.Inflow)*longer.Seconds(), status.Disk.Left
		}
		if need > float64(room) {
			return fmt.Errorf("%w: node %s needs about %.0f MB more, and has %d MB to spare", ErrOverflow, node.Name, need/1e6, room/1e6)
		}
	}
	return nil
}

// loadsPerPartition returns the mean over each node's own.
func loadsPerPartition(m *cluster.Map, statuses Statuses) map[string]load {
	counts := map[string]float64{}
	for p := range cluster.Partition(cluster.Partitions) {
		for _, home := range m.Homes(p) {
			counts[home.Name]++
		}
	}
	loads := map[string]load{}
	for name, count := range counts {
		if status := statuses[name]; status != nil && status.Disk != nil {
			loads[name] = load{float64(status.Disk.Held) / count, float64(status.Disk.Held+status.Disk.Growth) / count}
		}
	}
	return loads
}

// gainsOf sums up what each node becomes a home to. It sizes a partition by the node that gives it up, or else by its other homes.
func gainsOf(before, after *cluster.Map, loads map[string]load) map[string]load {
	gains := map[string]load{}
	isUnknown := func(n cluster.Node) bool { _, known := loads[n.Name]; return !known }
	for p := range cluster.Partition(cluster.Partitions) {
		old, now := before.Homes(p), after.Homes(p)
		sources := slices.DeleteFunc(cluster.Without(old, cluster.Names(now)...), isUnknown)
		if len(sources) == 0 {
			sources = slices.DeleteFunc(slices.Clone(old), isUnknown)
		}
		for _, taker := range cluster.Without(now, cluster.Names(old)...) {
			gain := gains[taker.Name]
			for _, source := range sources {
				gain.held += loads[source.Name].held / float64(len(sources))
				gain.peak += loads[source.Name].peak / float64(len(sources))
			}
			gains[taker.Name] = gain
		}
	}
	return gains
}
