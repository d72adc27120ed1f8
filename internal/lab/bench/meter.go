package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"example.com/splitpoint/internal/cluster/launch"
)

// Usage is what the operating system says that a group of processes has used.
type Usage struct {
	Processes  int
	Cores      int           // that they may run on, summed
	CPU        time.Duration // user and system
	Written    int64         // bytes sent to the disk
	PeakMemory int64         // the largest process's highest resident size
}

func (u *Usage) add(other Usage) {
	u.Processes += other.Processes
	u.Cores += other.Cores
	u.CPU += other.CPU
	u.Written += other.Written
	u.PeakMemory = max(u.PeakMemory, other.PeakMemory)
}

// since returns what was used after an earlier reading.
func (u Usage) since(earlier Usage) Usage {
	u.CPU -= earlier.CPU
	u.Written -= earlier.Written
	return u
}

// Meter watches the processes of a cluster's folder that run on this machine.
// Each has a subfolder with its `pid`. It needs Linux's /proc, and reads zero without it.
type Meter struct {
	Dir string
	// Nodes are the cluster's processes, if the benchmark started them and so may stop them.
	Nodes []*launch.Process
}

// Reading is the usage of a cluster's parts, and of this process, which offers the load.
type Reading struct{ Nodes, Sweepers, Senders Usage }

// Since returns what was used after an earlier reading.
func (r Reading) Since(earlier Reading) Reading {
	return Reading{r.Nodes.since(earlier.Nodes), r.Sweepers.since(earlier.Sweepers), r.Senders.since(earlier.Senders)}
}

// Read takes a reading. A process that has ended counts for nothing.
func (m Meter) Read() Reading {
	return Reading{Nodes: usageOf(m.pids("node")), Sweepers: usageOf(m.pids("sweeper")), Senders: usageOf([]int{os.Getpid()})}
}

// Stored adds up the files in the nodes' data folders.
func (m Meter) Stored() (int64, error) {
	var total int64
	for _, folder := range m.folders("node") {
		size, err := sizeOf(filepath.Join(folder, "data"))
		if err != nil {
			return 0, err
		}
		total += size
	}
	return total, nil
}

// storedAtRest is Stored while the nodes are stopped, where that is allowed.
// A running node's write-ahead log would outweigh a short run's records.
func (m Meter) storedAtRest(ctx context.Context) (int64, error) {
	var stopping sync.WaitGroup
	for _, node := range m.Nodes {
		stopping.Go(node.Stop)
	}
	stopping.Wait()
	stored, err := m.Stored()
	for _, node := range m.Nodes {
		err = errors.Join(err, node.Start())
	}
	for _, node := range m.Nodes {
		err = errors.Join(err, node.WaitReady(ctx))
	}
	return stored, err
}

func (m Meter) folders(prefix string) []string {
	var folders []string
	entries, _ := os.ReadDir(m.Dir)
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), prefix) {
			folders = append(folders, filepath.Join(m.Dir, entry.Name()))
		}
	}
	return folders
}

func (m Meter) pids(prefix string) []int { return pidsIn(m.folders(prefix)) }

func pidsIn(folders []string) []int {
	var pids []int
	for _, folder := range folders {
		text, _ := os.ReadFile(filepath.Join(folder, "pid"))
		if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}

// UsageIn returns what the process that runs in a folder has used since it started, or zero if none does.
func UsageIn(folder string) Usage { return usageOf(pidsIn([]string{folder})) }

// FamilyUsageIn adds the CPU of its children, in which a sweeper runs the reducer. It looks at every process of the machine.
func FamilyUsageIn(folder string) Usage {
	pids := pidsIn([]string{folder})
	usage := usageOf(pids)
	if usage.Processes == 0 {
		return usage
	}
	const tick = 10 * time.Millisecond // of /proc, on all of Linux's platforms that Go runs on
	all, _ := procfs.AllProcs()
	for _, process := range all {
		switch stat, err := process.Stat(); {
		case err != nil: // it has just ended
		case stat.PID == pids[0]:
			usage.CPU += time.Duration(stat.CUTime+stat.CSTime) * tick
		case stat.PPID == pids[0]:
			usage.CPU += time.Duration(stat.UTime+stat.STime) * tick
		}
	}
	return usage
}

func usageOf(pids []int) Usage {
	var usage Usage
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr != nil || statusErr != nil {
			continue
		}
		usage.add(Usage{Processes: 1, Cores: len(status.CpusAllowedList), CPU: time.Duration(stat.CPUTime() * float64(time.Second)), PeakMemory: int64(status.VmHWM)})
		if io, err := process.IO(); err == nil { // some kernels don't count it
			usage.Written += int64(io.WriteBytes)
		}
	}
	return usage
}

// sizeOf adds up a folder's files, while its owner may be deleting some.
func sizeOf(folder string) (int64, error) {
	var size int64
	err := filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				size += info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return size, err
}
