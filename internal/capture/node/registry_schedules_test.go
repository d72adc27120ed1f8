package node_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"math/rand/v2"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

var (
	registryFrom  = flag.Uint64("registry.from", 0, "the first schedule of TestARegisteredAnswerIsGivenAgainAfterTheCuts")
	registryCount = flag.Uint64("registry.count", 24, "its schedules")
)

// Replicas join unlisted, move with and without a close, load old or spoiled snapshots and resync, on five servers. One is never
// heard, and one is cut off midway. No answer may change once they are back, and none may be refused for them if they held nothing
// and the registry is sound. It may be slow, down, made anew, or given to only some servers.
func TestARegisteredAnswerIsGivenAgainAfterTheCuts(t *testing.T) {
	playSchedules(t, *registryCount, func(*product) {})
}

// In a large fleet a question reads the registry while it judges, and flushes no recorder twice.
func TestAnEarlyRollCallChangesNoAnswerAfterTheCuts(t *testing.T) {
	playSchedules(t, *registryCount/4, (*product).crowd)
}

func playSchedules(t *testing.T, count uint64, prepare func(*product)) {
	for i := range count {
		seed := *registryFrom + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withProduct(t, func(p *product) {
				prepare(p)
				r, dice := p.rig, rand.New(rand.NewPCG(seed, 1))
				midway := source.Bound{Time: time.Now().Add(16 * time.Second)}
				servers, touched, story := p.wander(dice)
				fault := dice.IntN(8) // of the registry, when the questions are asked
				switch story += fmt.Sprint(", fault ", fault); fault {
				case 0:
					p.table.Set(0, true)
					touched = true
				case 1:
					p.table.Set(time.Duration(dice.IntN(4000))*time.Millisecond, false)
					touched = true
				case 2:
					p.table.Recreate()
					touched = true
				}
				time.Sleep(time.Duration(dice.IntN(2)) * 15 * time.Second)
				down := r.names()[dice.IntN(3):][:dice.IntN(2)]
				r.kill(down...)
				at := source.Bound{Replica: "a", Pos: 3}
				queries := []verdict.Query{{}, {Replicas: []string{"a", "b"}}, {Until: at}, {Since: at}, {Since: midway}, {}}
				var during []string
				for _, q := range queries[:5] {
					during = append(during, p.ask(r.reader, q))
				}
				if during = append(during, "refused"); during[0] != "error" && r.hasRoom() {
					during[5] = p.ask(r.exported(), queries[5])
				}
				named := r.recordAt(at)
				r.heal()
				p.table.Set(0, false)
				if r.start(down...); p.unclosed != nil {
					_ = p.unclosed.Close() // unless it is closed already
				}
				r.flush(servers...)
				time.Sleep(15 * time.Second)
				for i, q := range queries {
					switch after := p.ask(r.reader, q); {
					case during[i] == after:
						r.Logf("same %v: %s", touched, after)
					case q.Since == at && touched && named != "" && r.recordAt(at) != named: // an earlier run has moved the positions, so it is another question
					case during[i] != "refused" && during[i] != "error":
						r.Errorf("changed: question %d got %q, and then %q: %s", i, during[i], after, story)
					case !touched:
						r.Errorf("needless: question %d got %q, and then %q: %s", i, during[i], after, story)
					}
				}
			})
		})
	}
}

// recordAt tells the record at a position from others, and is empty if there is none.
func (r *rig) recordAt(at source.Bound) string {
	spans, err := r.reader.Read(r.soon(), "r", []source.Range{{Replica: at.Replica, From: at.Pos, To: at.Pos}})
	if err != nil || len(spans) == 0 || len(spans[0].Records) == 0 {
		return ""
	}
	return string(spans[0].Records[0].AppendContent(nil))
}

func (r *rig) hasRoom() bool {
	_, err := r.reader.Head(r.soon(), "r")
	return err == nil
}

// wander also reports whether a silent server holds any of the room, or has no registry.
func (p *product) wander(dice *rand.Rand) (servers []*recorder.Recorder, touched bool, story string) {
	const events = 8
	p.cut("s0", "*")
	var told []string
	partly, s1IsOld := dice.IntN(4) == 0, false
	delay := []time.Duration{0, 0, 5 * time.Millisecond, 300 * time.Millisecond}[dice.IntN(4)]
	p.table.Set(delay, false)
	told = append(told, fmt.Sprint("the registry takes ", delay))
	for i := range 5 {
		options := recorder.Options{Name: fmt.Sprint("s", i), Registry: p.table, RegistryTimeout: time.Minute, OnWarning: func(error) {}}
		if isOld := partly && 0 < i && i < 4 && dice.IntN(2) == 0; isOld { // s4 stays, to read it
			options.Registry, touched, s1IsOld = nil, touched || i == 1, s1IsOld || i == 1
		}
		servers, told = append(servers, p.hostWith(options)), append(told, fmt.Sprint("s", i, " is registered: ", options.Registry != nil))
	}
	p.members = []string{"a", "b", "c"}[:3*dice.IntN(2)]
	stays, on, snapshots := map[string]*tenure{}, map[*tenure]int{}, []stored{firstStored}
	lowest, silent := dice.IntN(3), 1
	anySnapshot := func() stored { return snapshots[max(len(snapshots)-1-dice.IntN(2)*dice.IntN(4), 0)] }
	// Nothing finds a replica that no list names on a silent server with no registry, so such a one goes to s0 instead.
	findable := func(name string, server int) int {
		if server == 1 && silent == 2 && s1IsOld && !slices.Contains(p.members, name) {
			return 0
		}
		return server
	}
	place := func(name string) {
		server, snapshot := findable(name, lowest+dice.IntN(len(servers)-lowest)), anySnapshot()
		for s, there := range on {
			if s.Replica() == name && there == server {
				Check(s.Close())
				delete(on, s)
			}
		}
		if touched = touched || server < silent; dice.IntN(10) == 0 {
			Check(p.open(servers[server], name).Close()) // a load that was given up
		}
		if dice.IntN(4) == 0 {
			snapshot.from = ""
		}
		if dice.IntN(20) == 0 && len(snapshots) > 1 {
			snapshot.count, told = snapshot.count+7000, append(told, "spoiled")
		}
		stays[name], told = p.load(servers[server], name, snapshot), append(told, fmt.Sprint(name, " on s", server, " from ", snapshot.events))
		on[stays[name]] = server
	}
	leave := func(name string, closes bool) {
		if snapshots = append(snapshots, stays[name].snapshot()); closes {
			Check(stays[name].Close())
			delete(on, stays[name])
		}
		told = append(told, fmt.Sprint(name, " leaves, closing: ", closes))
		delete(stays, name)
		time.Sleep(2 * time.Second)
	}
	names := []string{"a", "b", "c", "d", "e"}
	hide := func() { // a short run on a silent server, which goes wrong and leaves no trace
		s := p.load(servers[findable("f", dice.IntN(silent))], "f", firstStored)
		s.apply(2, 77)
		s.unload()
		touched, told = true, append(told, "f errs unheard")
	}
	for _, name := range names[:3] {
		place(name)
	}
	for n, cutAfter := 2, 2+dice.IntN(events); n < 2+events; n++ {
		for _, name := range names {
			switch s, roll := stays[name], dice.IntN(40); {
			case s == nil && roll < 3:
				place(name)
			case s == nil:
			case roll < 4:
				leave(name, true)
				place(name)
			case roll == 4:
				leave(name, true)
			case roll == 5:
				s.restore(anySnapshot())
			case roll < 9:
				snapshots = append(snapshots, s.snapshot())
			}
			for s := stays[name]; s != nil && s.events < n; {
				excess := 0
				if dice.IntN(25) == 0 {
					excess, told = 100<<n+dice.IntN(99), append(told, fmt.Sprint(name, " errs at ", s.events+1))
				}
				s.apply(s.events+1, excess)
			}
		}
		if dice.IntN(40) == 0 {
			hide()
		}
		if time.Sleep(2 * time.Second); n == cutAfter {
			p.cut("s1", "*")
			silent, told = 2, append(told, "s1 is cut off")
			for _, server := range on {
				touched = touched || server < silent
			}
		}
	}
	switch name := names[dice.IntN(3)]; dice.IntN(4) {
	case 0:
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return stays[name] == nil }) {
			leave(name, true)
		}
	case 1:
		if old := stays[name]; old != nil {
			leave(name, false)
			place(name)
			p.unclosed, touched = old.Log, true // which is a gap, whoever is silent
		}
	}
	if dice.IntN(4) == 0 {
		hide()
	}
	time.Sleep(3 * time.Second) // in which the nodes read the last rows
	return servers, touched, fmt.Sprint("members ", p.members, ", ", strings.Join(told, ", "))
}
