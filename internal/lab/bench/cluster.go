package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

// Cluster is a running splitpoint cluster as a Target.
type Cluster struct {
	// ShippersRegistry, unless zero, is named by new shippers. They open all their logs before their first record, and so need no rows.
	ShippersRegistry protocol.RegistryID

	Recorders recorder.Options
	Source    source.Source
	Nodes     []*launch.Process // if the benchmark started them
	Sweepers  []*launch.Process
	// AsProduct gives events to Log.Append, after which the recorder has to make their JSON canonical.
	AsProduct bool

	config *cluster.Config
	dir    string
	copies int
}

// NewCluster reads the cluster file that the options name.
func NewCluster(options recorder.Options, src source.Source) (*Cluster, error) {
	config, err := cluster.Load(options.Cluster)
	if err != nil {
		return nil, err
	}
	if config.Role&cluster.RoleRecorder == 0 {
		return nil, fmt.Errorf("the credential in %s may not record", options.Cluster)
	}
	m := config.Map
	options.WaitWhenFull = true // an overload then shows as waits, and no record is left unchecked
	c := &Cluster{Recorders: options, Source: src, config: config, copies: len(m.Homes(0))}
	// What only some of the nodes use would understate the cost of a record.
	if local := (Meter{Dir: filepath.Dir(options.Cluster)}); len(local.pids("node")) == len(m.Nodes) {
		c.dir = local.Dir
	}
	return c, nil
}

// Meter watches the cluster's processes, if all its nodes' folders lie beside its file.
func (c *Cluster) Meter() Meter { return Meter{Dir: c.dir, Nodes: c.Nodes} }

// Copies implements Target.
func (c *Cluster) Copies() int { return c.copies }

// NewSender opens a recorder. All share one reading of the cluster file, whose
// placement of the rooms takes megabytes in a large cluster.
func (c *Cluster) NewSender() (Sender, error) {
	// Each has a folder of its own, as a server would. Recorders that share one all watch each other's spools.
	options := c.Recorders
	options.Spool = filepath.Join(options.Spool, uniqueName("sender-"))
	r, err := hook.Open(uplink.Cluster(c.config, nil), options)
	return recorderSender{r, c.AsProduct}, err
}

type recorderSender struct {
	*recorder.Recorder
	asProduct bool
}

func (s recorderSender) Log(name LogName, members []string) (Log, error) {
	log, err := s.Recorder.Log(name.Room, name.Replica, members...)
	if s.asProduct {
		return productLog{log}, err
	}
	return log, err
}

type productLog struct{ *recorder.Log }

func (l productLog) AppendRecord(r *history.Record) error {
	if r.Kind != history.Event {
		return l.Log.AppendRecord(r)
	}
	return l.Append(&recorder.Event{Pos: r.Pos, ID: r.ID, Parents: r.Parents, Payload: r.Payload, Changes: r.Changes, Time: time.Unix(0, r.Time)})
}

// ReadBack implements Target.
func (c *Cluster) ReadBack(ctx context.Context, rooms []string) (map[LogName]*Tally, error) {
	const readers = 32
	var mu sync.Mutex
	tallies := map[LogName]*Tally{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, room := range rooms {
		group.Go(func() error {
			logs, err := c.readRetained(ctx, room)
			if err != nil {
				return fmt.Errorf("room %s: %w", room, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for replica, log := range logs {
				tallies[LogName{Room: room, Replica: replica}] = &log.Tally
			}
			return nil
		})
	}
	return tallies, group.Wait()
}

// readRetained starts again if the edge of retention moves while it reads.
func (c *Cluster) readRetained(ctx context.Context, room string) (map[string]*logReader, error) {
	head, err := c.Source.Head(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		return nil, nil // right for a room that had no event
	} else if err != nil {
		return nil, err
	}
	for {
		logs, err := c.readRoom(ctx, room, head)
		var failed *source.MissingError
		if !errors.As(err, &failed) {
			return logs, err
		}
		next, headErr := c.Source.Head(ctx, room)
		if headErr != nil || !retentionExplains(failed.Missing[0], head, next) {
			return nil, errors.Join(err, headErr)
		}
		head = next
	}
}

// retentionExplains reports whether the heads before and after a read account for what it lacked.
func retentionExplains(lacked source.Missing, before, after source.Head) bool {
	edge := func(head source.Head) history.Pos {
		if i := slices.IndexFunc(head.Logs, func(log source.Log) bool { return log.Replica == lacked.Replica }); i >= 0 {
			return head.Logs[i].Expired
		}
		return 0
	}
	// A node that was down has kept what the others have expired, so the edge goes back when it returns.
	wentBack := lacked.Reason == source.Expired && edge(after) < edge(before)
	return wentBack || edge(after) >= lacked.From
}

// logReader tallies a log from spans that may overlap.
type logReader struct {
	Tally
	next, end history.Pos
}

// readRoom reads the same positions of all the replicas together, since they share blocks.
func (c *Cluster) readRoom(ctx context.Context, room string, head source.Head) (map[string]*logReader, error) {
	const page = 16 << 10
	logs := map[string]*logReader{}
	for _, log := range head.Logs {
		logs[log.Replica] = &logReader{Tally: Tally{Expired: log.Expired}, next: log.Expired + 1, end: log.End}
	}
	var content []byte
	for {
		var ranges []source.Range
		for replica, log := range logs {
			if log.next <= log.end {
				ranges = append(ranges, source.Range{Replica: replica, From: log.next, To: min(log.end, log.next+page-1)})
			}
		}
		if len(ranges) == 0 {
			return logs, nil
		}
		slices.SortFunc(ranges, func(a, b source.Range) int { return cmp.Compare(a.From, b.From) })
		spans, err := c.Source.Read(ctx, room, ranges)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
		for _, span := range spans {
			for i, log := 0, logs[span.Replica]; log != nil && i < len(span.Records); i++ {
				if r := &span.Records[i]; r.Pos == log.next && r.Pos <= log.end {
					content = r.AppendContent(content[:0])
					log.Add(r.Pos, content)
					log.next++
				}
			}
		}
		// A read of large records may stop short, but not before the first.
		if first := ranges[0]; logs[first.Replica].next == first.From {
			return nil, fmt.Errorf("a read of replica %s left out position %d and gave no error", first.Replica, first.From)
		}
	}
}
