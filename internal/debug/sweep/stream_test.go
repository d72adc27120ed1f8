package sweep

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

const blockEvery = 10 * time.Second

// streams gives a world's rooms real records: two replicas that count. All nodes make the same blocks. world.mu guards it.
type streams struct {
	src            *memory.Source
	counts, sealed map[string]int // events, by room
	blocks         []protocol.StreamBlock
	filed          []time.Time
	withheld       string        // a room that gets no blocks
	stuck          string        // a room whose replica b logs nothing
	unheard        string        // one whose blocks lack that replica
	settles        bool          // a visit that lists a split leaves nothing open
	hang           chan struct{} // if set, the reducer waits for it on the events of origin "rare"
	replayTakes    time.Duration // if set, the reducer is busy
}

func (st *streams) watcher() *Watcher {
	if st == nil {
		return nil
	} else if st.replayTakes > 0 {
		return &Watcher{Source: st.src, Reducers: Reducers{"": busy{st, make(chan struct{}, 1), st.replayTakes}}}
	}
	return &Watcher{Source: st.src, Reducers: Reducers{"": st}}
}

func (st *streams) listsAll() bool { return st != nil && st.settles }

func (*streams) Name() string { return "streams" }

func (st *streams) Apply(event reducer.Event, keys []history.Change) error {
	if st.hang != nil && event.ID.Origin == "rare" {
		<-st.hang
	}
	keys[0].After = fmt.Append(nil, Must(strconv.Atoi(string(keys[0].Before)))+1)
	return nil
}

func (f feed) stream(_ context.Context, _ *wire.Session, request protocol.StreamRequest) (protocol.StreamPage, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	st := f.streams
	page := protocol.StreamPage{Next: protocol.Cursor{Life: f.life, Serial: uint64(len(st.blocks))}, Continues: request.After.Life == f.life, Within: blockEvery}
	for i, b := range st.blocks {
		b.Age = time.Since(st.filed[i])
		isNew := page.Continues && uint64(i) >= request.After.Serial || !page.Continues && b.Age <= request.Back
		if isNew && request.Share.Has(cluster.PartitionOf(b.Room)) {
			page.Blocks = append(page.Blocks, b)
		}
	}
	return page, nil
}

// withStreams has a sweeper that reads streams, and rooms that have been changing for a while.
func withStreams(t *testing.T, test func(w *world, rooms []string, crash func())) {
	withWorld(t, func(w *world) {
		w.streams = &streams{src: new(memory.Source), counts: map[string]int{}, sealed: map[string]int{}}
		rooms := roomNames(30)
		_, crash := w.startSweeper()
		time.Sleep(2 * time.Second)
		w.count(rooms, 2*blockEvery)
		test(w, rooms, crash)
	})
}

// record adds an event to both of a room's logs. Replica b gets it wrong by so much.
func (w *world) record(room string, wrongBy int) {
	w.write(room, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	st := w.streams
	st.counts[room]++
	n := st.counts[room]
	for replica, after := range map[string]int{"a": n, "b": n + wrongBy} {
		if room == st.stuck && replica == "b" {
			continue
		}
		change := history.Change{Key: "count", Before: fmt.Append(nil, n-1), After: fmt.Append(nil, after)}
		Check(st.src.Append(room, replica, history.Record{Pos: history.Pos(n), ID: history.ID{Origin: "o", Seq: uint64(n)}, Payload: []byte("1"), Changes: []history.Change{change}}))
		st.src.SetTail(room, replica, source.Live)
	}
}

func (w *world) makeBlocks() {
	w.mu.Lock()
	defer w.mu.Unlock()
	st := w.streams
	for _, room := range slices.Sorted(maps.Keys(st.counts)) {
		for st.sealed[room] < st.counts[room] && room != st.withheld {
			from, to := history.Pos(st.sealed[room]+1), history.Pos(st.counts[room])
			ranges := []source.Range{{Replica: "a", From: from, To: to}, {Replica: "b", From: from, To: to}}
			if room == st.stuck || room == st.unheard {
				ranges = ranges[:1]
			}
			spans := Must(st.src.Read(w.t.Context(), room, ranges))
			for i, span := range spans { // a read may begin earlier than it was asked to
				if span.First() < from {
					spans[i].Prev, spans[i].Records, spans[i].Checkpoints = span.ChainAt(from-1), span.Records[from-span.First():], nil
				}
			}
			st.blocks, st.filed = append(st.blocks, protocol.StreamBlock{Room: room, Data: Must(block.Append(nil, room, spans)), Logs: 2}), append(st.filed, time.Now())
			st.sealed[room] = int(to)
		}
	}
}

// count gives each room an event a second, and then a block, for some times blockEvery.
func (w *world) count(rooms []string, d time.Duration) {
	for range d / blockEvery {
		for range blockEvery / time.Second {
			for _, room := range rooms {
				w.record(room, 0)
			}
			time.Sleep(time.Second)
		}
		w.makeBlocks()
	}
}

func (w *world) visitsTo(rooms ...string) (visits int) {
	for _, name := range rooms {
		for _, count := range w.room(name).visits {
			visits += count
		}
	}
	return visits
}

func (w *world) wantNoVisits(rooms []string, d time.Duration) {
	w.t.Helper()
	before := w.visitsTo(rooms...)
	w.count(rooms, d)
	Equal(w.t, "visits", w.visitsTo(rooms...)-before, 0)
}

func (w *world) misapply(room string) {
	w.record(room, 1)
	w.split(room)
}

func TestCalmRoomsGetNoVisitAndASplitIsListedWithItsBlock(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.wantNoVisits(rooms, 10*blockEvery)
		w.misapply(rooms[0])
		w.wantNoVisits(rooms[1:], blockEvery)
		time.Sleep(2 * time.Second)
		w.wantSplits(rooms[0])
	})
}

func TestAListedRoomReturnsToTheStreamAndItsNextSplitIsListedWithItsBlock(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.mu.Lock()
		w.streams.settles = true
		w.mu.Unlock()
		w.misapply(rooms[0])
		w.count(rooms, 4*blockEvery)
		before := w.visitsTo(rooms[0])
		w.count(rooms, 3*healingEvery)
		if visits := w.visitsTo(rooms[0]) - before; visits < 2 || visits > 3 {
			t.Errorf("it had %d visits in three minutes", visits)
		}
		w.record(rooms[0], 1)
		w.change(rooms[0], func(r *counters) { r.splitsAt = append(r.splitsAt, r.events) })
		w.makeBlocks()
		time.Sleep(2 * time.Second)
		w.wantSplits(rooms[0], rooms[0])
	})
}

func TestABusyRoomThatOnlyAwaitsItsNextListingGetsNoVisitBeforeThat(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.misapply(rooms[0])
		w.count(rooms, 3*blockEvery)
		before := w.visitsTo(rooms[0])
		for range 3 {
			for range blockEvery / time.Second {
				w.write(rooms[0], slice/12)
				for _, room := range rooms {
					w.record(room, 0)
				}
				time.Sleep(time.Second)
			}
			w.makeBlocks()
		}
		if visits := w.visitsTo(rooms[0]) - before; visits < 2 || visits > 4 {
			t.Errorf("it had %d visits in half a minute", visits)
		}
	})
}

func TestAChangeThatGetsNoBlockCountsAsLagAndIsVisited(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.mu.Lock()
		w.streams.withheld = rooms[0]
		w.mu.Unlock()
		time.Sleep(2 * feedDelay)
		w.misapply(rooms[0])
		w.count(rooms[1:], blockEvery)
		time.Sleep(2 * time.Second)
		if lag := w.survey().Sweepers[0].Lag; lag < blockEvery {
			t.Errorf("the lag is %v", lag)
		}
		time.Sleep(6 * time.Second)
		w.wantSplits(rooms[0])
	})
}

func TestAChangeThatBringsNoRecordGetsNoVisit(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.count(rooms[1:], blockEvery)
		before := w.visitsTo(rooms[0])
		w.change(rooms[0], func(*counters) {})
		w.count(rooms[1:], 3*blockEvery)
		Equal(t, "visits", w.visitsTo(rooms[0]), before)
		if lag := w.survey().Sweepers[0].Lag; lag > blockEvery+time.Second {
			t.Errorf("the lag is %v", lag)
		}
	})
}

func TestRecordsThatFollowAnOpeningGetTheirOwnTimeForABlock(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.change("new", func(*counters) {})
		w.count(rooms, blockEvery)
		w.wantNoVisits(append(rooms, "new"), 3*blockEvery)
	})
}

func TestARoomThatWakesIsSeededAtItsFirstBlock(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		time.Sleep(watchIdle + time.Minute)
		w.count(rooms[1:], 2*blockEvery)
		before := w.visitsTo(rooms[0])
		w.count(rooms, 2*blockEvery)
		if visits := w.visitsTo(rooms[0]) - before; visits < 1 || visits > 2 { // on this clock the first begins at the very moment of its doubt
			t.Errorf("it had %d visits", visits)
		}
		w.wantNoVisits(rooms, 2*blockEvery)
	})
}

func TestALullEndsNoWatch(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		before := w.visitsTo(rooms...)
		time.Sleep(time.Minute)
		Equal(t, "visits", w.visitsTo(rooms...), before)
		w.count(rooms, blockEvery)
		w.wantNoVisits(rooms, 3*blockEvery)
	})
}

func TestAReplicaThatIsOnlyBehindIsListedAsSoonAsByVisits(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.mu.Lock()
		w.streams.stuck = rooms[0]
		w.mu.Unlock()
		w.change(rooms[0], func(r *counters) {
			r.found.Lagging = []report.Behind{{Replica: "b", Events: 1, First: history.ID{Origin: "o", Seq: 1}}}
		})
		w.wantNoVisits(rooms, 6*blockEvery)
		w.count(rooms, behindAfter-4*blockEvery)
		Equal(t, "replicas behind", len(w.survey().Behind), 1)
	})
}

func TestASplitInRecordsThatTheStreamsNodeLacksIsListedInTime(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.mu.Lock()
		w.streams.unheard = rooms[0]
		w.mu.Unlock()
		w.misapply(rooms[0])
		w.count(rooms, 3*blockEvery)
		w.wantSplits(rooms[0])
	})
}

func TestAnotherHomeStreamsTheRoomsOfOneThatFails(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		for _, room := range rooms[:10] {
			w.misapply(room)
		}
		w.stop[0]()
		w.makeBlocks()
		time.Sleep(6 * time.Second)
		w.wantSplits(rooms[:10]...)
		w.wantNoVisits(rooms[10:], 2*blockEvery)
		w.startNode(0)
		w.wantNoVisits(rooms[10:], 6*blockEvery)
	})
}

func TestANewSweeperMissesNothingAndThenLeavesRoomsToTheStream(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, crash func()) {
		w.count(rooms, 4*blockEvery)
		w.misapply(rooms[0])
		crash()
		w.count(rooms[1:], 4*blockEvery)
		w.startSweeper()
		w.count(rooms[1:], blockEvery)
		w.wantSplits(rooms[0])
		w.count(rooms[1:], 3*blockEvery)
		w.wantNoVisits(rooms[1:], 4*blockEvery)
		w.misapply(rooms[1])
		w.count(rooms[2:], blockEvery)
		time.Sleep(2 * time.Second)
		w.wantSplits(rooms[:2]...)
	})
}

func TestARoomThatTheStreamHasNotSeenIsVisitedWhileRecordsWaitInIt(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.change("stuck", func(r *counters) { r.found = visit.Swept{Again: true} })
		w.count(rooms, 3*blockEvery)
		if visits := w.visitsTo("stuck"); visits < 5 {
			t.Errorf("it had %d visits", visits)
		}
	})
}

func TestABusyCalmRoomIsVisitedForItsMarks(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		for _, c := range []struct {
			after   time.Duration
			records int
		}{{0, 4096}, {busyWithin, 8192}} {
			w.wantNoVisits(rooms, c.after)
			for range c.records / 2 {
				w.record(rooms[0], 0)
			}
			w.wantNoVisits(rooms[1:], blockEvery)
			time.Sleep(2 * time.Second)
			Equal(t, "events swept", w.room(rooms[0]).swept, w.room(rooms[0]).events)
		}
	})
}

func TestAReducerThatHangsHoldsUpNoOtherRoomsBlocks(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.streams.hang = make(chan struct{})
		defer close(w.streams.hang)
		for _, room := range rooms[:20] {
			w.recordCrossing(room, "rare")
			w.split(room)
		}
		w.wantNoVisits(rooms[20:], 2*blockEvery)
		w.wantSplits(rooms[:20]...)
	})
}

// busy is a reducer that takes batches, one at a time.
type busy struct {
	*streams
	turn chan struct{}
	each time.Duration
}

func (b busy) ApplyAll(calls []*reducer.Call) {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	time.Sleep(time.Duration(len(calls)) * b.each)
	for _, call := range calls {
		call.Err = b.Apply(call.Event, call.Keys)
	}
}

// Each burst is 120 replays, which take four of the five seconds until the next.
func TestABusyReducerCostsNoRoomAVisit(t *testing.T) {
	withWorld(t, func(w *world) {
		w.streams = &streams{src: new(memory.Source), counts: map[string]int{}, sealed: map[string]int{}, replayTakes: time.Second / 30}
		rooms := roomNames(30)
		w.startSweeper()
		time.Sleep(2 * time.Second)
		w.count(rooms, 2*blockEvery)
		before := w.visitsTo(rooms...)
		for burst := range 6 {
			for _, room := range rooms {
				w.write(room, 2)
				w.recordCrossing(room, fmt.Sprint("x", burst, "-"))
			}
			w.makeBlocks()
			time.Sleep(5 * time.Second)
		}
		Equal(t, "visits", w.visitsTo(rooms...)-before, 0)
	})
}

func TestOpenBugAReducerThatHangsInEveryPageCostsNoOtherRoomAVisitOrTime(t *testing.T) {
	OpenBug(t, "hanging-reducer-delays-the-streams-other-rooms")
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.streams.hang = make(chan struct{})
		defer close(w.streams.hang)
		sound, faulty := rooms[16:], rooms[15]
		before := w.visitsTo(sound...)
		for i, room := range rooms[:15] {
			w.recordCrossing(room, "rare")
			for _, other := range sound {
				w.write(other, 2)
				w.recordCrossing(other, fmt.Sprint("x", i, "-"))
			}
			w.record(faulty, 0)
			w.makeBlocks()
			time.Sleep(time.Second)
		}
		w.misapply(faulty)
		w.makeBlocks()
		time.Sleep(2 * time.Second)
		w.wantSplits(faulty)
		Equal(t, "visits to rooms that only shared a batch", w.visitsTo(sound...)-before, 0)
	})
}

// recordCrossing adds two events that the replicas apply in different orders.
func (w *world) recordCrossing(room, origin string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	st := w.streams
	for replica, origins := range map[string][]string{"a": {origin, origin + "2"}, "b": {origin + "2", origin}} {
		for i, origin := range origins {
			n := st.counts[room] + i + 1
			change := history.Change{Key: "count", Before: fmt.Append(nil, n-1), After: fmt.Append(nil, n)}
			Check(st.src.Append(room, replica, history.Record{Pos: history.Pos(n), ID: history.ID{Origin: origin, Seq: 1}, Payload: []byte("1"), Changes: []history.Change{change}}))
		}
	}
	st.counts[room] += 2
}

func TestWithFewRoomsEachIsVisitedAgain(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.count(rooms[:2], 3*blockEvery)
		w.misapply(rooms[0])
		time.Sleep(3 * time.Second)
		w.wantSplits(rooms[0])
	})
}

func TestRoomsThatWakeTogetherAreLeftToTheStream(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		rooms = append(rooms, roomNames(150)[len(rooms):]...)
		w.count(rooms, 2*blockEvery)
		time.Sleep(time.Minute) // which ends the stream
		before := w.visitsTo(rooms...)
		w.count(rooms, 3*blockEvery)
		Equal(t, "visits", w.visitsTo(rooms...), before)
	})
}

func TestBesideAStreamFewRoomsInDoubtAreVisitedAtOnce(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		doubted := roomNames(500)[len(rooms):]
		for _, room := range doubted {
			w.record(room, 0)
		}
		w.mu.Lock()
		for _, room := range doubted {
			w.streams.sealed[room] = w.streams.counts[room] // so that it gets no block
		}
		w.mu.Unlock()
		var underWay, most int
		count := func(by int) {
			w.mu.Lock()
			defer w.mu.Unlock()
			underWay += by
			most = max(most, underWay)
		}
		for _, room := range doubted {
			w.change(room, func(r *counters) {
				r.trouble = func() {
					count(1)
					time.Sleep(2 * slowAfter) // as when the nodes are short of time
					count(-1)
				}
			})
		}
		w.count(rooms, 15*blockEvery)
		count(0)
		Equal(t, "the most at once", most, streamedWorkers)
		Equal(t, "some room had no visit", slices.ContainsFunc(doubted, func(room string) bool { return w.visitsTo(room) == 0 }), false)
	})
}

func TestAnAlarmGetsASecondLookIfItsVisitFindsOnlyAReplicaBehind(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.record(rooms[0], 1)
		w.change(rooms[0], func(r *counters) {
			r.found.Lagging = []report.Behind{{Replica: "b", Events: 1, First: history.ID{Origin: "o", Seq: 1}}}
		})
		w.count(rooms[1:], blockEvery)
		time.Sleep(2 * time.Second)
		w.mu.Lock()
		w.rooms[rooms[0]].splitsAt = []uint64{1} // with no word in any feed
		w.mu.Unlock()
		w.count(rooms[1:], blockEvery)
		w.wantSplits(rooms[0])
	})
}

func TestSweepersBesideAStreamHearOnlyOfTheirOwnRoomsAndStillTakeOver(t *testing.T) {
	withStreams(t, func(w *world, _ []string, crash func()) {
		rooms := roomNames(200)
		second, _ := w.startSweeper()
		w.count(rooms, forgetAfter+6*blockEvery)
		var others []string
		second.mu.Lock()
		for _, room := range rooms {
			isItsOwn := second.owned[cluster.PartitionOf(room)]
			if Equal(t, "whether it knows "+room, second.rooms[room] != nil, isItsOwn); !isItsOwn {
				others = append(others, room)
			}
		}
		second.mu.Unlock()
		w.wantNoVisits(rooms, 2*blockEvery)

		w.mu.Lock()
		w.streams.withheld = others[0] // so that only a feed tells of it
		w.mu.Unlock()
		w.misapply(others[0])
		w.misapply(others[1])
		time.Sleep(2 * time.Second)
		crash()
		w.count(others[2:], 2*blockEvery)
		w.wantSplits(others[:2]...)
	})
}

func TestARoomWithManyUnmarkedRecordsIsVisitedThoughThereIsNoTimeToSpare(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		busy, listed := rooms[:4], rooms[3:] // one is both
		for _, room := range listed {
			w.misapply(room)
		}
		w.count(rooms, blockEvery)
		time.Sleep(2 * time.Second)
		for _, room := range roomNames(2000)[len(busy):] { // they fill the lanes of listed rooms and of those in doubt, for minutes
			w.change(room, func(r *counters) { r.trouble = func() { time.Sleep(2 * slowAfter) } })
		}
		w.count(rooms, 3*blockEvery)
		for event := range pressingRecords / 2 {
			for _, room := range busy {
				w.record(room, 0)
			}
			if event%4096 == 0 {
				w.makeBlocks()
			}
		}
		w.makeBlocks()
		time.Sleep(5 * time.Second)
		for _, room := range busy {
			Equal(t, "whether most of "+room+" is swept", w.room(room).swept > w.room(room).events/2, true)
		}
	})
}

func TestARoomWhoseRecordsDifferGoesBeforeThoseThatOnlyCannotBeCompared(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		for _, room := range roomNames(2000)[len(rooms):] { // their visits take over two minutes
			w.change(room, func(r *counters) { r.trouble = func() { time.Sleep(slowAfter - time.Second) } })
			w.mu.Lock()
			w.streams.blocks = append(w.streams.blocks, protocol.StreamBlock{Room: room, Data: []byte("no block")})
			w.streams.filed = append(w.streams.filed, time.Now())
			w.mu.Unlock()
		}
		w.count(rooms, blockEvery)
		w.misapply(rooms[0])
		w.count(rooms, 2*blockEvery)
		w.wantSplits(rooms[0])
	})
}

func TestAnAlarmKeepsItsPlaceThroughAFailedVisitAndABacklog(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		slowly := func(r *counters) { r.trouble = func() { time.Sleep(2 * slowAfter) } }
		for _, room := range roomNames(2000)[len(rooms):] { // in doubt, for minutes
			w.change(room, slowly)
		}
		for _, room := range roomNames(2500)[2000:] { // and busy
			w.change(room, slowly)
			w.write(room, 100*slice)
		}
		w.count(rooms, 3*blockEvery)
		w.change(rooms[0], func(r *counters) { r.failure = source.ErrUnavailable })
		w.record(rooms[0], 1)
		w.change(rooms[1], func(r *counters) { r.events += 3 * slice })
		w.misapply(rooms[1])
		w.count(rooms[2:], blockEvery)
		time.Sleep(2 * time.Second)
		w.change(rooms[0], func(r *counters) { r.failure, r.splitsAt = nil, []uint64{1} })
		w.count(rooms[2:], blockEvery)
		w.wantSplits(rooms[:2]...)
	})
}

func TestBesideAStreamFewBacklogsGoOnWhileRoomsWait(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		var underWay, most atomic.Int64
		for _, room := range rooms[10:] {
			w.change(room, func(r *counters) {
				r.trouble = func() {
					most.Store(max(most.Load(), underWay.Add(1)))
					time.Sleep(time.Second)
					underWay.Add(-1)
				}
			})
			w.write(room, 100*slice)
			w.mu.Lock()
			w.streams.blocks = append(w.streams.blocks, protocol.StreamBlock{Room: room, Data: []byte("no block")})
			w.streams.filed = append(w.streams.filed, time.Now())
			w.mu.Unlock()
		}
		for _, room := range roomNames(2000)[len(rooms):] { // in doubt, for minutes
			w.change(room, func(r *counters) { r.trouble = func() { time.Sleep(slowAfter - time.Second) } })
		}
		w.count(rooms[:10], 3*blockEvery)
		most.Store(0)
		before := w.visitsTo(rooms[10:]...)
		w.count(rooms[:10], 3*blockEvery)
		Equal(t, "the most at once", int(most.Load()), leastBacklogWorkers())
		Equal(t, "they go on", w.visitsTo(rooms[10:]...)-before > 10, true)
	})
}

func TestWithNoTimeToSpareFewProofsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, begun := New(Options{}), 0
		s.streaming, s.quiet.queue = true, []*room{{}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for _, err := s.awaitTurnToProve(ctx); err == nil; _, err = s.awaitTurnToProve(ctx) {
			begun++
		}
		Equal(t, "proofs", begun, leastProofs)
	})
}

func TestOpenBugASplitThatOnlyADoubtShowsIsListedInTimeAmidManyDoubts(t *testing.T) {
	OpenBug(t, "visits-fall-behind-in-a-long-day")
	withStreams(t, func(w *world, rooms []string, _ func()) {
		for _, room := range roomNames(10000)[len(rooms):] {
			w.change(room, func(r *counters) { r.trouble = func() { time.Sleep(time.Second) } }) // as in the long day
		}
		w.count(rooms, 2*blockEvery)
		w.mu.Lock()
		w.streams.withheld = rooms[0]
		w.mu.Unlock()
		w.misapply(rooms[0])
		w.count(rooms[1:], 3*blockEvery)
		w.wantSplits(rooms[0])
	})
}

func TestARoomWithALogThatNeverCatchesUpIsComparedAllButBriefly(t *testing.T) {
	withStreams(t, func(w *world, rooms []string, _ func()) {
		w.mu.Lock()
		w.streams.stuck = rooms[0]
		w.mu.Unlock()
		var blocks, most int // in a row with no watch
		for range 8 * watchStuck / blockEvery {
			w.count(rooms[:12], blockEvery)
			for s := range w.room(rooms[0]).visits {
				s.mu.Lock()
				if blocks++; s.rooms[rooms[0]].watch != nil {
					blocks = 0
				}
				s.mu.Unlock()
			}
			most = max(most, blocks)
		}
		if most < 1 || most > 2 {
			t.Errorf("it had no watch for %d blocks in a row", most)
		}
	})
}
