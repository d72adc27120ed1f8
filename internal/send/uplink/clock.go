package uplink

import (
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Clock tells the cluster's time, by which runs that race to the nodes are put in
// order. It is the host's clock, for as long as most nodes' answers don't prove that wrong.
type Clock struct {
	began, beganWall time.Time // the first has a monotonic reading, so a leap of the host's clock changes nothing
	set              chan struct{}
	settle           func()

	mu     sync.Mutex
	errors map[string]time.Duration // the least that each node's answers prove
	error  time.Duration            // their consensus
}

func newClock(wall time.Time) *Clock {
	set := make(chan struct{})
	return &Clock{began: time.Now(), beganWall: wall.Round(0), set: set, settle: sync.OnceFunc(func() { close(set) }), errors: map[string]time.Duration{}}
}

// Set is closed once enough nodes have told their time.
func (c *Clock) Set() <-chan struct{} { return c.set }

// Read returns the time by the host, and what must be added to that. It reports whether the clock is Set.
func (c *Clock) Read() (host time.Time, correction time.Duration, set bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.set:
		return c.Host(), c.error, true
	default:
		return c.Host(), 0, false
	}
}

// Now returns the corrected time.
func (c *Clock) Now() time.Time {
	host, correction, _ := c.Read()
	return host.Add(correction)
}

// Host returns the time by the host, without its leaps.
func (c *Clock) Host() time.Time { return c.beganWall.Add(time.Since(c.began)) }

// compare takes in the answer to a call that was sent at some time. The node got it after
// that and answered before now, so a slow network only proves less, and never something false.
func (c *Clock) compare(node string, sent time.Time, reply *protocol.VouchReply, enough int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	proven := c.errors[node]
	if reply.Answered != 0 {
		proven = max(min(proven, time.Unix(0, reply.Received).Sub(sent)), time.Unix(0, reply.Answered).Sub(c.Host()))
	}
	c.errors[node] = proven
	c.error = consensus(slices.Collect(maps.Values(c.errors)))
	if len(c.errors) >= enough {
		c.settle()
	}
}

// agreeWithin is how far apart two clocks may be, and still bear each other out.
const agreeWithin = time.Second

// consensus returns the median of the errors that the nodes prove. But the host's clock
// stands if as many nodes bear it out as bear out the median: wrong clocks seldom agree.
func consensus(errors []time.Duration) time.Duration {
	support := func(e time.Duration) (nodes int) {
		for _, other := range errors {
			if (other - e).Abs() <= agreeWithin {
				nodes++
			}
		}
		return nodes
	}
	votes := slices.Clone(errors)
	if len(votes)%2 == 0 {
		votes = append(votes, 0) // the host breaks a tie
	}
	slices.Sort(votes)
	median := votes[len(votes)/2]
	if median.Abs() > agreeWithin && support(0) >= support(median) {
		return 0
	}
	return median
}
