package pump

import (
	"maps"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
)

// A lane holds the runs of recorders that followed each other on a folder. Each run goes after the one
// before it, whatever their clocks say. Recorders that ran side by side have no such order, so they get
// a lane each, and the nodes place their runs by when they were opened. Our host's lane is zero.
type lane int

// lanes gives them out, to spools that come in the order in which they were made.
type lanes struct {
	began  time.Time           // when we started, by the host's clock
	latest map[timedLog]uint64 // the opening of each log's last run in lane zero
	last   lane
}

// timedLog names the runs whose openings can be compared: by the nodes' time, or by the uptime of one earlier boot.
type timedLog struct {
	log  protocol.LogID
	boot string
}

// laneOf returns zero, unless the orphan is late or has a run that is known to be out of order there.
func (p *pump) laneOf(orphan spool.Orphan, late bool) lane {
	l, latest := &p.recovery.lanes, map[timedLog]uint64{}
	_, correction, set := p.link.Clock.Read()
	for _, q := range orphan.Queues {
		opened, byHost := q.Word(wordEpoch), q.Word(wordFlags)&flagHostTime != 0
		placed := q.Word(wordOffset) > 0
		if !set || q.Removed() || q.Void || opened == 0 || byHost && !q.KnowsClock() || placed && q.Start() == q.End() {
			continue
		}
		var id timedLog
		id.log = readLabel(q.Label).id
		if boot, offset := q.EarlierBoot(); byHost && boot != "" {
			id.boot, opened = boot, protocol.EpochPlus(opened, -offset)
		} else if byHost {
			opened = protocol.EpochPlus(opened, q.ClockStep(p.link.Clock.Host)+correction)
		}
		if late = late || opened < l.latest[id]; !placed { // or its epoch may have been moved past another's
			latest[id] = max(latest[id], opened)
			late = late || id.boot == "" && protocol.TimeOf(opened).After(l.began.Add(correction+clockGrain))
		}
	}
	if late {
		l.last++
		return l.last
	}
	maps.Copy(l.latest, latest)
	return 0
}

// clockGrain is how far two readings of one clock, by two recorders, may be off.
const clockGrain = 10 * time.Millisecond
