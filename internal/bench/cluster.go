package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/recorder"
)

// Cluster is a running splitpoint cluster as a Target.
type Cluster struct {
	File   string // its cluster.json
	Source source.Source
	// Spools is a folder for the recorders' spools. Without one they stay in
	// memory, and leave the disk to the nodes.
	Spools string

	copies  int
	senders int
}

// NewCluster reads the cluster's file.
func NewCluster(file string, src source.Source, spools string) (*Cluster, error) {
	config, err := cluster.Load(file)
	if err != nil {
		return nil, err
	}
	m := cluster.NewView(config).Map()
	return &Cluster{File: file, Source: src, Spools: spools, copies: len(m.Homes(0))}, nil
}

// Meter watches those of the cluster's processes whose folders lie beside its file.
func (c *Cluster) Meter() Meter { return Meter{Dir: filepath.Dir(c.File)} }

// Copies implements Target.
func (c *Cluster) Copies() int { return c.copies }

// NewSender opens a recorder that waits, instead of recording a gap, when it is full.
func (c *Cluster) NewSender() (Sender, error) {
	options := recorder.Options{Cluster: c.File, WaitWhenFull: true}
	if c.senders++; c.Spools != "" {
		options.Spool = filepath.Join(c.Spools, strconv.Itoa(os.Getpid())+"-"+strconv.Itoa(c.senders))
	}
	r, err := recorder.Open(options)
	return recorderSender{r}, err
}

type recorderSender struct{ *recorder.Recorder }

func (s recorderSender) Log(name LogName, members []string) (Log, error) {
	return s.Recorder.Log(name.Room, name.Replica, members...)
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
			logs, err := c.readRoom(ctx, room)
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

// logReader tallies a log from spans that may overlap.
type logReader struct {
	Tally
	next, end history.Pos
}

// readRoom reads the same positions of all the replicas together, since they share blocks.
func (c *Cluster) readRoom(ctx context.Context, room string) (map[string]*logReader, error) {
	const page = 16 << 10
	head, err := c.Source.Head(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		return nil, nil // right for a room that had no event
	} else if err != nil {
		return nil, err
	}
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
		spans, err := c.Source.Read(ctx, room, ranges)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
		for _, span := range spans {
			for i, log := 0, logs[span.Replica]; log != nil && i < len(span.Records); i++ {
				if r := &span.Records[i]; r.Pos == log.next {
					content = r.AppendContent(content[:0])
					log.Add(r.Pos, content)
					log.next++
				}
			}
		}
		for _, r := range ranges {
			if logs[r.Replica].next <= r.To {
				return nil, fmt.Errorf("a read of replica %s left out position %d and gave no error", r.Replica, logs[r.Replica].next)
			}
		}
	}
}
