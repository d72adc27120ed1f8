package schedule

import (
	"math"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Class is a kind of work. The most urgent comes first.
type Class uint8

// The classes. Packs, riders, vouches and the making of blocks have none, since they never wait for a turn.
const (
	Opening Class = iota // what a coordinator needs to open or close logs
	Glance               // the heads and short reads of someone's question, which are all that most need. In Page's line they would wait for a busy room's
	Page                 // the rest of it
	Stream               // new blocks for a sweeper. Behind its visits' reads they would be late, and each late one causes a visit
	Overdue              // expiry that is behind its deadline, or that a full disk waits for
	CatchUp              // repair that is protocol.Needed
	Mend                 // repair that is wanted protocol.Soon, such as that of a node which has returned to a sound cluster
	Poll                 // a sweeper's heads. Behind its reads they would time out, and the node would seem to be down
	Sweep
	Scan   // the rest of a question that has read much. A page in a busy room does, if its marks are late
	Bulk   // exports
	Repair // third copies, and passes over the node's own rooms
	Expiry // that keeps its pace
	Merge
	classes
)

// OfRepair returns the class of a round's work, on both its nodes.
func OfRepair(h protocol.Haste) Class {
	switch h {
	case protocol.Routine:
		return Repair
	case protocol.Soon:
		return Mend
	default:
		return CatchUp
	}
}

func (c Class) String() string { return rules[c].name }

// Load is how capture is doing. It is zero while no packs come.
type Load struct {
	// Queue is how long packs that are on the disk wait for a core, or for memory.
	Queue time.Duration
	// PackTime is how long they take in all, which shows a shortage of the disk's time too.
	PackTime time.Duration
	// IsPressed says that capture has other work that has fallen behind: making blocks, or opening logs.
	IsPressed bool
	// IsShedding says that some rooms wait in the spools. They must get the spare cores, and only a short queue tells that there are any.
	IsShedding bool
}

type rule struct {
	name string
	// Up to this Load the class may take what it likes. One goroutine
	// works off the packs until they wait for 20 ms, so twice that is no sign of a shortage.
	queue, packTime time.Duration
	// floor is the share of the cores' time that it gets at any load.
	floor float64
	// isAwaited says that a host or a person waits for it, so that it has places of its own.
	isAwaited bool
	// isOwed says that it is part of what capture costs, so that it tolerates any load.
	isOwed bool
}

func (r *rule) tolerates(l Load) bool {
	isBehind := l.IsPressed || l.IsShedding
	return r.isOwed || l.Queue <= r.queue && l.PackTime <= r.packTime && (r.isAwaited || !isBehind)
}

const (
	ms    = time.Millisecond
	never = math.MaxInt64
)

// The floors of all but questions leave capture over half of the node, even if all are taken. See journal/one-scheduler.md.
var rules = [classes]rule{
	Opening: {name: "opening", queue: never, packTime: never, isAwaited: true},
	Glance:  {name: "glance", queue: 500 * ms, packTime: never, floor: 0.15, isAwaited: true},
	Page:    {name: "page", queue: 500 * ms, packTime: never, floor: 0.10, isAwaited: true},
	Stream:  {name: "stream", queue: 200 * ms, packTime: 2000 * ms, floor: 0.10},
	Overdue: {name: "overdue", floor: 0.02, isOwed: true},
	CatchUp: {name: "catch_up", queue: 100 * ms, packTime: 500 * ms, floor: 0.18},
	Mend:    {name: "mend", queue: 80 * ms, packTime: 500 * ms, floor: 0.04},
	Poll:    {name: "poll", queue: 80 * ms, packTime: 2000 * ms, floor: 0.02},
	Sweep:   {name: "sweep", queue: 80 * ms, packTime: 2000 * ms, floor: 0.05},
	Scan:    {name: "scan", queue: 60 * ms, packTime: 250 * ms, floor: 0.10},
	Bulk:    {name: "bulk", queue: 60 * ms, packTime: 250 * ms, floor: 0.02},
	Repair:  {name: "repair", queue: 50 * ms, packTime: 250 * ms, floor: 0.02},
	Expiry:  {name: "expiry", queue: 40 * ms, packTime: 100 * ms, floor: 0.02},
	Merge:   {name: "merge", queue: 40 * ms, packTime: 100 * ms, floor: 0.01},
}
