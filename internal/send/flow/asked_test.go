package flow_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/flow"
)

func ask(partition cluster.Partition) event {
	return func(r *rig) { r.Asked([]cluster.Partition{partition}, r.now) }
}

func TestALogThatIsAskedAboutPassesTheOthers(t *testing.T) {
	const backlog = 60_000
	type amounts struct {
		isWhole, fitsABatch, getsAStream bool
		share                            int
	}
	first, likeAny := amounts{true, true, true, 6 << 20}, amounts{share: 64 << 10}
	for name, c := range map[string]struct {
		past event
		want amounts
	}{
		"nobody asks":               {overload, likeAny},
		"the nodes shed nothing":    {all(overload, ask(0)), first},
		"they shed, and promote it": {shed("abc", 500, 0), first},
		"it is another partition":   {all(overload, ask(1)), likeAny},
		"the question has given up": {all(overload, ask(0), pass(60*second), saved(2*second)), first},
		"it is long past":           {all(overload, ask(0), pass(121*second), saved(2*second)), likeAny},
	} {
		r := play(c.past)
		for r.BeginStream(2, r.now) {
		}
		r.Streamed(flow.StreamBytes)
		r.Batched(8 << 20)
		bytes, fits := r.Allow(r.backlog(backlog, 60*second), r.now)
		Equal(t, name, amounts{bytes >= backlog, fits, r.BeginStream(0, r.now), r.StreamShare(0, r.now)}, c.want)
	}
}

func TestTheLatestRoomsThatWereAskedAboutStayPromoted(t *testing.T) {
	const last = cluster.Partitions - 1
	r := play(shed("abc", 500, last), pass(60*second), shed("abc", 500))
	Equal(t, "held a minute after its question", r.Shedding(r.now).Holds(last), false)
	for partition := range cluster.Partition(1000) {
		all(pass(ms), ask(partition))(r)
	}
	Equal(t, "promoted by a walk over all rooms", len(r.Shedding(r.now).Promoted), 128)
	all(pass(121*second), shed("abc", 500))(r)
	Equal(t, "long after it", len(r.Shedding(r.now).Promoted), 0)
}
