// Package host runs a node or a sweeper as a process: it gives one its files,
// its port and its metrics, and stops it in good order.
package host

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/monitor"
)

// Options are what every service needs.
type Options struct {
	Dir     string // optional for a sweeper
	Metrics string // an address to listen at
	Log     *slog.Logger
	OnReady func()
}

func (o Options) startMonitor(subject monitor.Subject) (*monitor.Server, error) {
	server, err := monitor.Start(o.Metrics, subject)
	if err != nil {
		return nil, err
	}
	o.Log.Info("serving metrics", "url", "http://"+server.Addr+"/metrics")
	if o.Dir != "" {
		if err := disk.WriteFile(filepath.Join(o.Dir, clusterdir.MetricsFile), fmt.Appendln(nil, server.Addr)); err != nil {
			o.Log.Warn("can't note the metrics' address", "error", err)
		}
	}
	return server, nil
}
