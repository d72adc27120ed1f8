package host

// sizes is how a process divides the memory that it may use.
type sizes struct {
	state     int64 // what the store or the rooms' states may hold
	usualHeap int64 // at which the collector aims
	mostHeap  int64 // where it takes what cores it must
	hugePages int64
	// floor counts as heap, but is never touched and so costs no memory.
	floor int64
}

const (
	mib = 1 << 20
	// fixedBytes is for the program itself, its connections, and the calls and replies under way.
	fixedBytes = 192 * mib
	// leastState is what a process tries with however little it has.
	leastState = 32 * mib
	// Below leastForHugePages those would round the heap up by too much.
	leastForHugePages = 1536 * mib
)

// nodeSizes holds a gigabyte of state however much there is, since the rest serves better as the kernel's cache of blocks.
// But at the peak a heap of 1,500 MiB has the collector take a fifth of the node's CPU, so a larger machine lets it double.
func nodeSizes(allowed int64) sizes {
	tight, roomy := min(allowed*3/4-fixedBytes/8, 1500*mib), min(allowed*3/8, 4096*mib)
	return sizes{
		state:     min(max((allowed-fixedBytes)*5/9, leastState), 1024*mib),
		usualHeap: max(tight, roomy), mostHeap: allowed * 7 / 8, hugePages: hugePagesOf(allowed, max(roomy, 2048*mib)),
	}
}

// sweeperSizes leaves a share to its reducers' processes. Past the usual heap, as in a long partition, that may grow by little between collections.
func sweeperSizes(allowed int64) sizes {
	// Nearly all that a visit allocates dies with it, so on the usual small heap the collector would run all the time.
	floor := min(allowed/8, 512*mib)
	return sizes{
		state:     max(allowed/2-fixedBytes, leastState),
		usualHeap: floor + min(allowed/2, 16384*mib), mostHeap: floor + allowed*3/4, hugePages: hugePagesOf(allowed, 2048*mib), floor: floor,
	}
}

// within gives up what is mapped ahead of need, unless that is small beside a limit that counts it.
func (s sizes) within(mappable int64) sizes {
	if s.mostHeap > mappable/2 {
		s.usualHeap, s.mostHeap, s.hugePages, s.floor = s.usualHeap-s.floor, s.mostHeap-s.floor, 0, 0
	}
	return s
}

func hugePagesOf(allowed, heap int64) int64 {
	if allowed < leastForHugePages {
		return 0
	}
	return min(allowed*3/4, heap)
}
