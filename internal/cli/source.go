package cli

import (
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
)

// The environment's defaults for --cluster and --local.
const (
	envCluster = "SPLITPOINT_CLUSTER"
	envLocal   = "SPLITPOINT_LOCAL"
)

// sourceFlags says where history lies. Once the command runs, exactly one is set.
type sourceFlags struct {
	cluster string // a cluster.json
	local   string // a folder or an exported file

	// lasting is optional. Each new client starts from its map, since the file's may name only nodes that are gone.
	lasting *client.Client
}

// addSourceFlags gives cmd --cluster and --local, and takes over its PreRunE.
func addSourceFlags(cmd *cobra.Command) *sourceFlags {
	from := addClusterFlag(cmd)
	cmd.Flags().StringVar(&from.local, "local", "", "a folder or an exported file at `PATH`, in place of a cluster (default $"+envLocal+")")
	return from
}

// addClusterFlag is addSourceFlags for a command that needs a cluster.
func addClusterFlag(cmd *cobra.Command) *sourceFlags {
	from := new(sourceFlags)
	cmd.Flags().StringVar(&from.cluster, "cluster", "", "the `FILE` that describes a running cluster (default $"+envCluster+")")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error { return from.settle(cmd) }
	return from
}

// settle applies the environment's default, unless a flag was given: an empty
// shell variable in a flag must not send a command to another source.
func (from *sourceFlags) settle(cmd *cobra.Command) error {
	flags := cmd.Flags()
	takesLocal := flags.Lookup("local") != nil
	if !flags.Changed("cluster") && !flags.Changed("local") {
		from.cluster = os.Getenv(envCluster)
		if takesLocal {
			from.local = os.Getenv(envLocal)
		}
	}
	switch {
	case from.cluster != "" && from.local != "":
		return usagef("give one source, not both the cluster %q and the local %q", from.cluster, from.local)
	case from.cluster != "" || from.local != "":
		return nil
	case takesLocal:
		return usagef("no source: give --cluster FILE or --local PATH, or set %s or %s", envCluster, envLocal)
	default:
		return usagef("no cluster: give --cluster FILE, or set %s", envCluster)
	}
}

// args returns the flag that names this source, for a command that we suggest.
func (from *sourceFlags) args() []string {
	if from.cluster != "" {
		return []string{"--cluster", from.cluster}
	}
	return []string{"--local", from.local}
}

// checkOutput refuses, before any work, a path at which a result would destroy something else.
func (from *sourceFlags) checkOutput(path string) error {
	if path == "" {
		return nil
	}
	if isSameFile(path, from.local) || isSameFile(path, from.cluster) {
		return usagef("writing %q would replace the source", path)
	}
	if isSameFile(filepath.Dir(path), from.local) && folder.Owns(filepath.Base(path)) {
		return usagef("writing %q would replace a part of the source", path)
	}
	if err := disk.CheckReplaceable(path); err != nil {
		return usageError{err}
	}
	return nil
}

func isSameFile(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// openedSource is a source that holds files or connections.
type openedSource interface {
	source.Source
	Close() error
}

// openSource opens history for reading. The caller closes it.
func openSource(ctx context.Context, from *sourceFlags) (openedSource, error) {
	if from.cluster != "" {
		return from.openCluster()
	}
	info, err := os.Stat(from.local)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return folder.Open(from.local)
	}
	return openFile(ctx, from.local)
}

func (from *sourceFlags) openCluster() (openedSource, error) {
	nodes, err := client.Load(from.cluster)
	if err == nil && from.lasting != nil {
		_ = nodes.Wire().View().Adopt(from.lasting.Map().Signed()) // a file that is now another cluster's keeps its own
	}
	return nodes, err
}

// openFile opens an export or a case.
func openFile(ctx context.Context, path string) (openedSource, error) {
	bar := (&App{Stderr: os.Stderr}).startProgress("checking the file")
	defer bar.Stop()
	return archive.Open(ctx, path, bar.Update)
}
