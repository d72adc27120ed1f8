package truth_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// A shop is a room that a bad build has run in. Its servers keep, beside each state, the one that a sound replica would hold.

// shopOrder is an event's payload.
type shopOrder struct {
	Op   string `json:"op"`
	Item string `json:"item"`
	N    int    `json:"n"`
}

// shopBuilds are the sound one, and then those that drop an event, miss or add a key, read another, or miscount.
var shopBuilds = []string{"sound", "drops", "forgets", "adds", "reads", "ignores the rate", "miscounts"}

func applyOrder(build string, o shopOrder, s reducer.State) {
	get := func(key string) int { n, _ := strconv.Atoi(string(s.Get(key))); return n }
	set := func(key string, n int) { s.Set(key, strconv.AppendInt(nil, int64(n), 10)) }
	switch {
	case build == "drops" && o.N < 0:
	case o.Op == "rate":
		set("rate", max(o.N, -o.N))
	case o.Op == "open" && build == "forgets":
		set("opened", get("opened")+1)
	case o.Op == "open":
		set("opened", get("opened")+1)
		set(fmt.Sprint("shelf ", get("opened")), o.N)
	case o.Op == "clear":
		s.Set(o.Item, nil)
	case build == "reads" && get("opened")%2 == 1:
	case build == "ignores the rate":
		set(o.Item, get(o.Item)+o.N)
	case build == "miscounts":
		set(o.Item, get(o.Item)+max(o.N, -o.N)*max(get("rate"), 1))
	default:
		set(o.Item, get(o.Item)+o.N*max(get("rate"), 1))
		if build == "adds" && o.N > 3 {
			set("large", o.N)
		}
	}
}

func shopJSON(state reducer.Map) map[string]json.RawMessage {
	values := map[string]json.RawMessage{}
	for key, value := range state {
		values[key] = value
	}
	return values
}

func shopState(text []byte) reducer.Map {
	var values map[string]json.RawMessage
	expect.Check(json.Unmarshal(text, &values))
	state := reducer.Map{}
	for key, value := range values {
		state[key] = value
	}
	return state
}

func shopHash(state reducer.Map) string {
	sum := fnv.New64a()
	sum.Write(expect.Must(json.Marshal(shopJSON(state))))
	return fmt.Sprintf("h%x", sum.Sum64())
}

// mendedShop is the sound build as a reducer. It tells of the keys that it lacks in one of three ways, as reducers do.
type mendedShop struct{ manner int }

func (mendedShop) Name() string { return "mended" }

func (m mendedShop) Apply(e reducer.Event, keys []history.Change) error {
	var o shopOrder
	expect.Check(json.Unmarshal(e.Payload, &o))
	if len(keys) > 0 && keys[0].Key == history.WholeKey {
		state := shopState(keys[0].Before)
		applyOrder("sound", o, state)
		keys[0].After, keys[1].After = expect.Must(json.Marshal(shopJSON(state))), strconv.AppendQuote(nil, shopHash(state))
		return nil
	}
	err := reducer.Func("", func(_ reducer.Event, s reducer.State) error { applyOrder("sound", o, s); return nil }).Apply(e, keys)
	switch {
	case e.Others == nil:
	case m.manner == 1: // it never vouches that it needed no more
		*e.Confined = false
	case m.manner == 2: // it can't tell which it has read
		if *e.Unwatched = *e.Reached; !*e.Beyond {
			*e.Others = nil
		}
	}
	return err
}

// holding is what a replica holds after a record. Nothing changes one that a record has.
type holding struct {
	at          history.Place
	time        int
	real, sound reducer.Map
	events      int
	faults      []shopFault // in its lineage
}

// shopFault is a place at which a lineage went wrong.
type shopFault struct {
	at, source history.Place // the second is of a spoilt load
	time       int
	event      int // counted from one, if the fault is a wrong outcome
}

type shopServer struct {
	holding
	build  string
	stored holding
}

type shopLine struct {
	holding
	record history.Record
	isLost bool
}

type shop struct {
	*rand.Rand
	whole, drifts, loses bool
	badBuild             string
	deployed             int // the time before which nothing goes wrong

	now, named int
	older      map[string]int // the cut with which capture began
	orders     []shopOrder
	servers    []*shopServer
	logs       map[string][]shopLine
	tails      map[string]source.Tail
	wrong      []shopFault // every wrong outcome

	*memory.Source
	retained int // the time after which no record has expired
	expired  map[string]history.Pos
	dates    bool // its seals, as a cluster does
}

// Head implements source.Source.
func (s *shop) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i, l := range head.Logs {
		if log := s.logs[l.Replica]; s.dates && l.Tail == source.Sealed {
			head.Logs[i].Left, head.Retained = shopTime(log[len(log)-1].time+1), shopTime(s.retained)
		}
	}
	return head, err
}

// FreshHead implements source.Source.
func (s *shop) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func (s *shop) chance(p float64) bool { return s.Float64() < p }

func shopTime(second int) time.Time { return time.Unix(int64(1e9+second), 0).UTC() }

func shopEvent(n int) history.ID {
	return history.ID{Origin: []string{"u", "v"}[(n-1)%2], Seq: uint64((n + 1) / 2)}
}

func newShop(seed uint64) *shop {
	s := &shop{Rand: rand.New(rand.NewPCG(seed, 69)), logs: map[string][]shopLine{}, tails: map[string]source.Tail{}, older: map[string]int{}}
	s.whole, s.drifts, s.loses = s.chance(0.2), s.chance(0.15), s.chance(0.4)
	s.badBuild = shopBuilds[s.IntN(len(shopBuilds))]
	opening := holding{real: reducer.Map{}, sound: reducer.Map{}}
	opensWithRestore := s.chance(0.6)
	if opensWithRestore && s.chance(0.6) { // capture begins in a running room
		s.older["old"], opening.real = 7, reducer.Map{"tea": []byte("9"), "title": []byte("1")}
		opening.sound = opening.real
	}
	for range 2 + s.IntN(2) {
		server := &shopServer{holding: opening, build: "sound"}
		s.servers, server.at = append(s.servers, server), s.newName()
		if opensWithRestore {
			s.state(server, "restore", true, nil)
		}
		server.stored = server.holding
	}
	ticks := 10 + s.IntN(30)
	deploy, fix := s.IntN(ticks/2), ticks/2+s.IntN(ticks)
	s.deployed = 1 << 30
	for tick := range ticks {
		build := "sound"
		if tick == deploy {
			s.deployed = s.now + 1
		}
		if deploy <= tick && tick < fix {
			build = s.badBuild
		}
		s.orders = append(s.orders, shopOrder{[]string{"add", "add", "add", "add", "open", "rate", "clear"}[s.IntN(7)], []string{"tea", "jam", "egg"}[s.IntN(3)], s.IntN(9) - 3})
		for _, server := range s.servers {
			s.step(server, build)
		}
	}
	for _, server := range s.servers {
		s.catchUp(server)
		s.state(server, "check", true, nil)
	}
	s.capture()
	return s
}

func (s *shop) newName() history.Place {
	s.named++
	return history.Place{Replica: fmt.Sprint("pod", s.named)}
}

func (s *shop) step(server *shopServer, build string) {
	mayErr := s.now >= s.deployed
	switch roll := s.Float64(); {
	case server.at.Pos == 0:
	case server.build != build && roll < 0.5, roll < 0.03:
		s.reload(server, build, mayErr)
	case roll < 0.13:
		s.state(server, "check", s.chance(0.6), nil)
		server.stored = server.holding
	case roll < 0.16 && server.events > 0: // a redelivery, which it may apply again
		s.apply(server, server.events, mayErr && s.drifts && s.chance(0.5))
	case roll < 0.19 && mayErr && s.drifts:
		server.real = maps.Clone(server.real)
		server.real[[]string{"tea", "rate", "title"}[s.IntN(3)]] = []byte("77")
		server.faults = append(slices.Clip(server.faults), shopFault{at: server.at, time: s.now + 1})
		s.state(server, "check", s.chance(0.5), nil)
	}
	if s.chance(0.7) {
		s.catchUp(server)
	}
}

// reload ends a server's run, by a close or a crash, and has it go on from a snapshot: its own or a peer's, under its name or another.
func (s *shop) reload(server *shopServer, build string, mayErr bool) {
	crashes, moves := s.chance(0.3), s.chance(0.6)
	if !crashes {
		s.state(server, "check", s.chance(0.6), nil)
		server.stored = server.holding
	}
	if log := s.logs[server.at.Replica]; crashes && s.loses {
		for i := max(len(log)-s.IntN(4), 1); i < len(log); i++ {
			log[i].isLost = true
		}
		if moves {
			s.tails[server.at.Replica] = []source.Tail{source.Silent, source.Sealed}[s.IntN(2)]
		}
	}
	loaded, at := server.stored, server.at
	if peer := s.servers[s.IntN(len(s.servers))]; s.chance(0.3) && peer.stored.at.Pos > 0 {
		loaded = peer.stored
	}
	if moves {
		at = s.newName()
	}
	server.holding, server.build = loaded, build
	server.at = at
	if mayErr && s.chance(0.12) {
		server.real = maps.Clone(server.real)
		server.real[[]string{"tea", "jam", "version"}[s.IntN(3)]] = []byte("55")
		server.faults = append(slices.Clip(server.faults), shopFault{at: history.Place{Replica: at.Replica, Pos: at.Pos + 1}, source: loaded.at, time: s.now + 1})
	}
	var from *history.Place
	if loaded.at.Pos > 0 && s.chance(0.75) {
		from = &loaded.at
	}
	s.state(server, "restore", s.chance(0.8), from)
}

func (s *shop) catchUp(server *shopServer) {
	for server.events < len(s.orders) {
		s.apply(server, server.events+1, true)
	}
}

// apply has a server take an event, which it ignores unless it is told to go ahead.
func (s *shop) apply(server *shopServer, n int, goesAhead bool) {
	o, found, isRepeat := s.orders[n-1], server.real, n <= server.events
	server.real = maps.Clone(found)
	changes := expect.Must(reducer.Track(server.real, reducer.Event{}, func(_ reducer.Event, state reducer.State) error {
		if goesAhead {
			applyOrder(server.build, o, state)
		}
		return nil
	}))
	right := maps.Clone(found)
	applyOrder("sound", o, right)
	fault := shopFault{at: history.Place{Replica: server.at.Replica, Pos: server.at.Pos + 1}, time: s.now + 1}
	isWrong, isChanged := !maps.EqualFunc(right, server.real, bytes.Equal), !maps.EqualFunc(found, server.real, bytes.Equal)
	if isWrong && (!isRepeat || isChanged) {
		fault.event = n
		s.wrong = append(s.wrong, fault)
	}
	if fault.event > 0 || isRepeat && isChanged {
		server.faults = append(slices.Clip(server.faults), fault)
	}
	if !isRepeat {
		server.sound, server.events = maps.Clone(server.sound), n
		applyOrder("sound", o, server.sound)
	}
	line := map[string]any{"id": shopEvent(n), "payload": o, "reducer": server.build}
	if n > 1 {
		line["parents"] = []history.ID{shopEvent(n - 1)}
	}
	before, after := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	for _, c := range changes {
		before[c.Key], after[c.Key] = c.Before, c.After
	}
	if whole := (map[string]any{"before": shopHash(found), "after": shopHash(server.real)}); !s.whole {
		line["before"], line["after"] = before, after
	} else if line["whole"] = whole; server.at.Pos == 0 || s.chance(0.2) {
		whole["state"] = shopJSON(found)
	}
	s.write(server, line)
}

func (s *shop) cutOf(events int) map[string]int {
	cut := maps.Clone(s.older)
	for n := max(events-1, 1); n <= events; n++ {
		cut[shopEvent(n).Origin] = int(shopEvent(n).Seq)
	}
	return cut
}

// state records a check or a restore, which lists the state or gives only its hash.
func (s *shop) state(server *shopServer, kind string, lists bool, from *history.Place) {
	body := map[string]any{"cut": s.cutOf(server.events)}
	var hash history.StateHash
	for key, value := range server.real {
		hash = hash.Add(history.KeyHash(key, value))
	}
	switch {
	case s.whole && lists:
		body["whole"] = map[string]any{"hash": shopHash(server.real), "state": shopJSON(server.real)}
	case s.whole:
		body["whole"] = map[string]any{"hash": shopHash(server.real)}
	case lists:
		body["state"] = shopJSON(server.real)
	default:
		body["hash"] = hash
	}
	if from != nil {
		body["from"] = map[string]any{"replica": from.Replica, "pos": from.Pos}
	}
	s.write(server, map[string]any{kind: body})
}

func (s *shop) write(server *shopServer, line map[string]any) {
	s.now++
	server.at.Pos, server.time = server.at.Pos+1, s.now
	maps.Copy(line, map[string]any{"room": roomName, "replica": server.at.Replica, "pos": server.at.Pos, "time": shopTime(s.now)})
	record := expect.Must(new(lines.Parser).Parse(expect.Must(json.Marshal(line)))).Record
	s.logs[server.at.Replica] = append(s.logs[server.at.Replica], shopLine{holding: server.holding, record: record})
}

// capture saves what wasn't lost, and may let the oldest records expire.
func (s *shop) capture() {
	s.Source, s.expired = &memory.Source{Interval: 4, SpanSize: 8}, map[string]history.Pos{}
	if s.chance(0.25) {
		s.retained = s.IntN(s.now * 2 / 3)
	}
	s.dates = s.retained > 0 || s.chance(0.7)
	for _, replica := range slices.Sorted(maps.Keys(s.logs)) {
		var old history.Pos
		for _, line := range s.logs[replica] {
			if !line.isLost {
				expect.Check(s.Append(roomName, replica, line.record))
				if line.time <= s.retained {
					old = line.at.Pos
				}
			}
		}
		if tail, isOpen := s.tails[replica]; isOpen {
			s.SetTail(roomName, replica, tail)
		}
		if old > 0 {
			s.expired[replica] = s.Expire(roomName, replica, old)
		}
	}
}

// line returns the record at a place, which must have one.
func (s *shop) line(at history.Place) shopLine { return s.logs[at.Replica][at.Pos-1] }

// hasExpired also holds of a lost record that would have, and of a log's start.
func (s *shop) hasExpired(at history.Place) bool {
	last := s.expired[at.Replica]
	return last > 0 && at.Pos <= last || at.Pos > 0 && s.line(at).isLost && s.line(at).time <= s.retained
}

func (s *shop) hasLostNothing() bool {
	for _, log := range s.logs {
		if slices.ContainsFunc(log, func(l shopLine) bool { return l.isLost || s.hasExpired(l.at) }) {
			return false
		}
	}
	return len(s.tails) == 0
}
