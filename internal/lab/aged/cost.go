package aged

import (
	"context"
	"fmt"
	"time"

	"example.com/splitpoint/internal/lab/bench"
)

// The disk for which seeks and bytes are turned into a time.
const (
	coldSeeksPerSecond = 3000
	coldBytesPerSecond = 200e6
)

// The metrics that figures come from.
const (
	cpuSeconds      = "process_cpu_seconds_total"
	seeks           = "splitpoint_node_disk_seeks_total"
	readBytes       = "splitpoint_node_disk_read_bytes_total"
	sentBytes       = "splitpoint_node_sent_bytes_total"
	receivedBytes   = "splitpoint_node_received_bytes_total"
	copiedBytes     = "splitpoint_node_repaired_bytes_total"
	roomReads       = "splitpoint_node_room_reads_total"
	storedBytes     = "splitpoint_node_stored_bytes"
	unmergedBytes   = "splitpoint_node_unmerged_bytes"
	visits          = "splitpoint_sweeper_visits_total"
	sweeperStarting = "splitpoint_sweeper_starting"
	sweeperFailing  = "splitpoint_sweeper_failing_rooms"
	sweeperWaiting  = "splitpoint_sweeper_waiting_rooms"
)

// reading is the metrics of the running processes, by their ids.
type reading map[int]map[string]float64

func (s *site) read(ctx context.Context) (reading, error) {
	now := reading{}
	for _, process := range s.cluster.Processes() {
		if process.Pid() == 0 {
			continue
		}
		metrics, err := bench.Scrape(ctx, process.Dir)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", process.Name, err)
		}
		now[process.Pid()] = metrics
	}
	return now, nil
}

func (r reading) sum(metric string) (total float64) {
	for _, metrics := range r {
		total += metrics[metric]
	}
	return total
}

// cost is by how much the metrics grew during some work. A process that ended meanwhile counts for nothing.
type cost struct {
	reading
	took time.Duration
}

func (s *site) cost(ctx context.Context, work ...step) (cost, error) {
	before, err := s.read(ctx)
	if err != nil {
		return cost{}, err
	}
	began := time.Now()
	if err := s.inOrder(ctx, work...); err != nil {
		return cost{}, err
	}
	spent := cost{took: time.Since(began)}
	spent.reading, err = s.read(ctx)
	for pid, metrics := range spent.reading {
		for name := range metrics {
			metrics[name] -= before[pid][name]
		}
	}
	return spent, err
}

// coldSeconds is how long the reads would keep the nodes' disks busy, added up, and the busiest of them.
func (c cost) coldSeconds() (total, busiest float64) {
	for _, node := range c.reading {
		busy := max(node[seeks]/coldSeeksPerSecond, node[readBytes]/coldBytesPerSecond)
		total, busiest = total+busy, max(busiest, busy)
	}
	return total, busiest
}

func (c cost) String() string {
	cold, _ := c.coldSeconds()
	return fmt.Sprintf("%7.2f s %7.2f CPU-s %9.0f room reads %8.0f seeks %8.1f MB read %8.2f cold s %7.1f MB sent",
		c.took.Seconds(), c.sum(cpuSeconds), c.sum(roomReads), c.sum(seeks), c.sum(readBytes)/1e6, cold, c.sum(sentBytes)/1e6)
}

// measure prints what some work costs the nodes and the sweeper.
func (s *site) measure(label string, work ...step) step {
	return func(ctx context.Context) error {
		spent, err := s.cost(ctx, work...)
		if err != nil {
			return fmt.Errorf("%s: %w", label, err)
		}
		s.figure(label, "%s", spent)
		return nil
	}
}

// measureMove is measure for work that copies rooms.
func (s *site) measureMove(label string, work step) step {
	return func(ctx context.Context) error {
		spent, err := s.cost(ctx, work, s.awaitWhole)
		if err != nil {
			return fmt.Errorf("%s: %w", label, err)
		}
		copied := spent.sum(copiedBytes)
		s.figure(label, "%s", spent)
		total, busiest := spent.coldSeconds()
		share := func(seconds float64) float64 { return 100 * copied / coldBytesPerSecond / seconds }
		s.figure("  copied", "%.1f MB, at %.1f%% of a cold disk's bandwidth; %.0f%% if the disks read side by side", copied/1e6, share(total), share(busiest))
		return nil
	}
}

func (s *site) printStored(ctx context.Context) error {
	now, err := s.read(ctx)
	if err == nil {
		s.figure("stored, in all copies", "%.1f MB", now.sum(storedBytes)/1e6)
	}
	return err
}

func (s *site) printSweeper(ctx context.Context) error {
	now, err := s.read(ctx)
	if err == nil {
		s.figure("  the sweeper so far", "%.0f visits, %d MB at most", now.sum(visits), bench.Meter{Dir: s.dir}.Read().Sweepers.PeakMemory/1e6)
	}
	return err
}
