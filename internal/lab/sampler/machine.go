package sampler

import (
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// A machine's rates begin with one of these.
const (
	CPU      = "cpu/"      // cores: user, system, interrupts, iowait, steal and idle, which add up to all
	Ours     = "ours/"     // cores of each of splitpoint's commands, and of "COMMAND's children": questions and reducers
	Others   = "others/"   // cores of other programs by name, and of "kernel"
	Pressure = "pressure/" // the share of the time in which some task waited for cpu, io or memory
	Network  = "net/"      // DEVICE/in and /out in bytes, and /packets; and "resent", in TCP segments
	Disk     = "disk/"     // DEVICE/busy and /flushing, as shares of the time; /read and /written in bytes; /writes and /flushes
)

type machine struct {
	proc  procfs.FS
	disks blockdevice.FS
}

func openMachine() (m machine, err error) {
	if m.proc, err = procfs.NewDefaultFS(); err == nil {
		m.disks, err = blockdevice.NewDefaultFS()
	}
	return m, err
}

// read leaves out what this kernel doesn't count.
func (m machine) read() reading {
	r := newReading()
	c := r.counters
	if stat, err := m.proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		c[CPU+"user"], c[CPU+"system"], c[CPU+"interrupts"] = cpu.User+cpu.Nice, cpu.System, cpu.IRQ+cpu.SoftIRQ
		c[CPU+"iowait"], c[CPU+"steal"], c[CPU+"idle"] = cpu.Iowait, cpu.Steal, cpu.Idle
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if stalls, err := m.proc.PSIStatsForResource(resource); err == nil && stalls.Some != nil {
			c[Pressure+resource] = float64(stalls.Some.Total) / 1e6
		}
	}
	devices, _ := m.proc.NetDev()
	for name, d := range devices {
		name = Network + name
		c[name+"/in"], c[name+"/out"], c[name+"/packets"] = float64(d.RxBytes), float64(d.TxBytes), float64(d.RxPackets+d.TxPackets)
	}
	if self, err := m.proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			c[Network+"resent"] = *snmp.RetransSegs
		}
	}
	const sector = 512
	disks, _ := m.disks.ProcDiskstats()
	for _, d := range disks {
		name := Disk + d.DeviceName
		c[name+"/busy"], c[name+"/flushing"] = float64(d.IOsTotalTicks)/1e3, float64(d.TimeSpentFlushing)/1e3
		c[name+"/read"], c[name+"/written"] = float64(d.ReadSectors*sector), float64(d.WriteSectors*sector)
		c[name+"/writes"], c[name+"/flushes"] = float64(d.WriteIOs), float64(d.FlushRequestsCompleted)
	}
	if memory, err := m.proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		set(r.levels, "available memory", float64(*memory.MemAvailableBytes))
	}
	r.processes = m.processes()
	return r
}

// process is a program's seconds of CPU so far. Its children are counted only if it is splitpoint.
type process struct {
	name          string
	own, children float64
}

// processes counts what splitpoint has started as its children, whether they still run or have ended.
func (m machine) processes() map[int]process {
	const ticksPerSecond, kernelThreads = 100, 2
	all, _ := m.proc.AllProcs()
	stats := map[int]procfs.ProcStat{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil { // or it has just ended
			stats[p.PID] = stat
		}
	}
	processes := map[int]process{}
	for _, p := range all {
		stat, root := stats[p.PID], 0
		for pid := p.PID; pid != 0; pid = stats[pid].PPID {
			if strings.HasPrefix(stats[pid].Comm, "splitpoint") {
				root = pid
			}
		}
		ended, counted := float64(stat.CUTime+stat.CSTime)/ticksPerSecond, processes[root]
		switch {
		case root == p.PID:
			processes[root] = process{Ours + commandOf(p), stat.CPUTime(), counted.children + ended}
		case root != 0:
			counted.children += stat.CPUTime() + ended
			processes[root] = counted
		case stat.PPID == kernelThreads:
			processes[p.PID] = process{name: Others + "kernel", own: stat.CPUTime()}
		default:
			processes[p.PID] = process{name: Others + stat.Comm, own: stat.CPUTime()}
		}
	}
	return processes
}

// commandOf returns the last word of a command, such as "node" or "fleet".
func commandOf(p procfs.Proc) string {
	if p.PID == os.Getpid() {
		return "sampler"
	}
	args, _ := p.CmdLine()
	for _, arg := range args {
		if slices.Contains([]string{"node", "sweeper", "fleet", "load", "day", "shard", "room", "verdicts"}, arg) {
			return arg
		}
	}
	return "other"
}

// cpuByName returns the seconds that were used between two readings. A process that has ended loses its last ones.
func cpuByName(before, after map[int]process) map[string]float64 {
	used := map[string]float64{}
	for pid, p := range after {
		used[p.name] += max(0, p.own-before[pid].own)
		used[p.name+"'s children"] += max(0, p.children-before[pid].children)
	}
	return used
}
