package sweep

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// cardReducer adds to a card's count, in a key that holds many cards. Build v2 also marks the card.
type cardReducer struct{ build string } // if it is empty, each event's own

// cardEvent empties its key if it names no card.
type cardEvent struct{ Key, Card string }

type cards map[string]map[string]int

func (r cardReducer) Name() string { return "cards " + r.build }

func (r cardReducer) Apply(e reducer.Event, keys []history.Change) error {
	var event cardEvent
	Check(json.Unmarshal(e.Payload, &event))
	for i := range keys {
		if keys[i].Key == event.Key {
			keys[i].After = changeCard(keys[i].Before, event.Card, 1, r.build == "v2" || r.build == "" && e.Build == "v2")
		}
	}
	return nil
}

func changeCard(value []byte, card string, by int, marks bool) []byte {
	all := cards{}
	if card == "" {
		return nil
	} else if len(value) > 0 {
		Check(json.Unmarshal(value, &all))
	}
	if all[card] == nil {
		all[card] = map[string]int{}
	}
	if all[card]["count"] += by; marks {
		all[card]["edited"] = 1
	}
	return Must(json.Marshal(all))
}

// rollout is a room whose replicas move from v1 to v2, one by one, while two origins write.
type rollout struct {
	memory.Source
	random *rand.Rand
	keys   int
	live   []*cardReplica
	cut    map[string]int
	now    time.Time
}

type cardReplica struct {
	name, build string
	pos         int
	state       map[string]json.RawMessage
}

func newRollout(seed uint64, replicas, keys int) *rollout {
	r := &rollout{random: rand.New(rand.NewPCG(seed, 1)), keys: keys, cut: map[string]int{}, now: time.Unix(1e9, 0)}
	for i := range replicas {
		r.live = append(r.live, &cardReplica{name: fmt.Sprint("old-", i), build: "v1", state: map[string]json.RawMessage{}})
		r.record(r.live[i], map[string]any{"restore": map[string]any{"cut": r.cut, "state": r.live[i].state}})
	}
	return r
}

func (r *rollout) record(on *cardReplica, line map[string]any) {
	on.pos++
	maps.Copy(line, map[string]any{"room": "r", "replica": on.name, "pos": on.pos, "reducer": on.build, "time": r.now})
	Check(r.Append("r", on.name, Must(new(lines.Parser).Parse(Must(json.Marshal(line)))).Record))
}

// deploy replaces a replica. With migrates, the new one marks every card as it loads them.
func (r *rollout) deploy(i int, migrates bool) {
	old := r.live[i]
	r.record(old, map[string]any{"check": map[string]any{"cut": r.cut, "state": old.state}})
	r.live[i] = &cardReplica{name: fmt.Sprint("new-", i), build: "v2", state: old.state}
	for key, value := range old.state {
		var all cards
		Check(json.Unmarshal(value, &all))
		for card := range all {
			old.state[key] = changeCard(old.state[key], card, 0, migrates)
		}
	}
	r.record(r.live[i], map[string]any{"restore": map[string]any{"cut": r.cut, "state": old.state, "from": map[string]any{"replica": old.name, "pos": old.pos}}})
}

// write applies pairs of concurrent events, in either order. The replica at fault, if any, gets the first wrong, and write returns that.
func (r *rollout) write(pairs int, atFault *cardReplica) (wrong string) {
	for range pairs {
		r.now = r.now.Add(time.Second)
		var parents []string
		for origin, seq := range r.cut {
			parents = append(parents, fmt.Sprint(origin, ":", seq))
		}
		events := map[string]cardEvent{}
		for _, origin := range []string{"p", "q"} {
			r.cut[origin]++
			events[fmt.Sprint(origin, ":", r.cut[origin])] = cardEvent{fmt.Sprint("cards", r.random.IntN(r.keys)), fmt.Sprint("c", r.random.IntN(30))}
		}
		ids := slices.Sorted(maps.Keys(events))
		if wrong == "" {
			wrong = ids[0]
		}
		for _, on := range r.live {
			if r.random.IntN(4) == 0 {
				slices.Reverse(ids)
			}
			for _, id := range ids {
				event, by := events[id], 1
				if on == atFault && id == wrong {
					by = 100
				}
				r.apply(on, id, parents, event, by)
			}
		}
	}
	return wrong
}

func (r *rollout) apply(on *cardReplica, id string, parents []string, event cardEvent, by int) {
	before := on.state[event.Key]
	after := json.RawMessage(changeCard(before, event.Card, by, on.build == "v2"))
	if on.state[event.Key] = after; after == nil {
		delete(on.state, event.Key)
	}
	r.record(on, map[string]any{"id": id, "parents": parents, "payload": event, "before": map[string]any{event.Key: before}, "after": map[string]any{event.Key: after}})
}

// empty has all replicas empty each key, which heals any damage.
func (r *rollout) empty() {
	for key := range r.keys {
		r.cut["p"]++
		for _, on := range r.live {
			r.apply(on, fmt.Sprint("p:", r.cut["p"]), []string{fmt.Sprint("q:", r.cut["q"])}, cardEvent{Key: fmt.Sprint("cards", key)}, 0)
		}
	}
}

// watcher sweeps a rollout, and keeps all that it would have paged for.
type watcher struct {
	*Examiner
	rules expected.Set
	last  visit.Swept
	pages map[string]bool
}

var marksCards = expected.Rule{Build: "v2", Path: "*.*.edited", Until: time.Unix(2e9, 0)}

func newWatcher(r *rollout, build string, rules ...expected.Rule) *watcher {
	return newWatcherWith(r, cardReducer{build}, rules...)
}

func newWatcherWith(r *rollout, replays reducer.Reducer, rules ...expected.Rule) *watcher {
	w := &watcher{Examiner: NewExaminer(r, r, map[string]reducer.Reducer{"": replays}, 0), rules: rules, pages: map[string]bool{}}
	w.unaided.Expected = func(context.Context, string) (expected.Set, error) { return w.rules, nil }
	w.sweepers[""].Expected = w.unaided.Expected
	return w
}

func (w *watcher) sweep(t *testing.T) {
	for range 2 { // a listing may be put off until the room is idle
		w.last = Must(w.Visit(t.Context(), "r", visit.Brief{}))
	}
	for _, c := range w.last.Splits {
		w.pages[fmt.Sprint(c.ID)] = true
	}
	if w.last.Suspect != nil {
		w.pages[fmt.Sprint(w.last.Suspect.Split.ID)] = true
	} else if w.last.Unexplained != "" {
		w.pages[w.last.Unexplained] = true
	}
}

func (w *watcher) paged() string { return strings.Join(slices.Sorted(maps.Keys(w.pages)), " ") }

// onSteppedClock runs a test where work takes no time, since a sweeper rests after a listing that a busy machine has made slow.
func onSteppedClock(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(15e8, 0))) // after the records, and before the expectation ends
		test(t)
	})
}

func TestOnlyAFaultPagesInAnExpectedRollout(t *testing.T) {
	for _, build := range []string{"v1", "v2", ""} {
		for _, fault := range []string{"none", "on the old build", "on the new build", "after the rollout"} {
			for variant := range uint64(16) {
				seed, heals := variant%8, variant >= 8
				t.Run(fmt.Sprintf("reducer %s, %s, seed %d, heals %t", build, fault, seed, heals), func(t *testing.T) {
					t.Parallel()
					onSteppedClock(t, func(t *testing.T) {
						replicas := 2 + int(seed%2)
						r := newRollout(seed, replicas, 1+int(seed/2%2)*5)
						w, want := newWatcher(r, build, marksCards, expected.Rule{Build: "one that never ran", Path: "*", Until: marksCards.Until}), ""
						write := func(when string, on int) {
							if r.write(10, nil); fault == when {
								if want = r.write(10, r.live[on]); heals { // before any listing
									r.empty()
								}
							}
							w.sweep(t)
						}
						write("", 0)
						r.deploy(0, seed >= 4)
						write("on the old build", 1)
						write("on the new build", 0)
						for i := 1; i < replicas; i++ {
							r.deploy(i, false)
							write("", 0)
						}
						write("after the rollout", 1)
						Equal(t, "pages", w.paged(), want)
						Equal(t, "the reducer is called wrong", w.last.WrongReducer && fault == "none", false)
						Equal(t, "expected splits", len(w.last.Expected), 1)
					})
				})
			}
		}
	}
}

// miscountingBuild is each event's own build, where v2 has a bug: it adds 100 to the card "gift".
type miscountingBuild struct{ cardReducer }

func (r miscountingBuild) Apply(e reducer.Event, keys []history.Change) error {
	if e.Build != "v2" || !strings.Contains(string(e.Payload), "gift") {
		return r.cardReducer.Apply(e, keys)
	}
	keys[0].After = changeCard(keys[0].Before, "gift", 100, true)
	return nil
}

// watchMiscount sweeps a room in which that bug shows at p:11, in a key that differs as expected by then.
func watchMiscount(t *testing.T, heals bool) *watcher {
	r := newRollout(1, 2, 1)
	w := newWatcherWith(r, miscountingBuild{}, marksCards)
	r.deploy(0, false)
	r.write(10, nil)
	w.sweep(t)
	r.cut["p"]++
	for i, by := range []int{100, 1} {
		r.apply(r.live[i], "p:11", []string{"q:10"}, cardEvent{"cards0", "gift"}, by)
	}
	if heals {
		r.empty()
	}
	time.Sleep(time.Minute) // the pass finds nothing new, so the room is listed when its listing is stale
	w.sweep(t)
	return w
}

func TestABugOfTheNewBuildItselfPagesBehindAnExpectedSplit(t *testing.T) {
	for _, heals := range []bool{true, false} {
		onSteppedClock(t, func(t *testing.T) {
			w := watchMiscount(t, heals)
			Equal(t, fmt.Sprint("pages, where it heals: ", heals), w.paged(), "p:11")
			Equal(t, "the list says how to prove it", strings.Contains(w.last.Unexplained, "no --build-cmd"), !heals)
		})
	}
}

// guessingBuild can only confirm a record, as with an event that has met a date.
type guessingBuild struct{ cardReducer }

func (r guessingBuild) Apply(e reducer.Event, keys []history.Change) error {
	if e.Threw != nil {
		*e.Threw, *e.Beyond = true, true
	}
	return r.cardReducer.Apply(e, keys)
}

func TestAnIgnoredRepeatIsNoDisputeOfBuilds(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := newRollout(1, 2, 1)
		w, event := newWatcherWith(r, guessingBuild{}, marksCards), cardEvent{"cards0", "c"}
		r.deploy(0, false)
		r.write(10, nil)
		r.empty()
		r.cut["p"]++
		for _, i := range []int{1, 0} {
			r.now = r.now.Add(time.Second)
			r.apply(r.live[i], "p:12", []string{"q:10"}, event, 1)
		}
		r.empty()
		absent := map[string]any{"cards0": nil}
		r.record(r.live[0], map[string]any{"id": "p:12", "parents": []string{"q:10"}, "payload": event, "before": absent, "after": absent})
		w.sweep(t)
		Equal(t, "pages", w.paged(), "")
		Equal(t, "expected splits", len(w.last.Expected), 1)
	})
}

func TestOpenBugADisputeBehindADisputeIsListed(t *testing.T) {
	OpenBug(t, "dispute-behind-a-dispute-is-only-suspected")
	onSteppedClock(t, func(t *testing.T) { Equal(t, "splits", len(watchMiscount(t, false).last.Splits), 1) })
}

func TestAnExpectationIsOfOneBuildPathAndTime(t *testing.T) {
	for name, change := range map[string]func(*expected.Rule){
		"build": func(r *expected.Rule) { r.Build = "v3" },
		"path":  func(r *expected.Rule) { r.Path = "*.*.count" },
		"time":  func(r *expected.Rule) { r.Until = time.Unix(1e9+5, 0) },
	} {
		r, rule := newRollout(1, 2, 1), marksCards
		change(&rule)
		w := newWatcher(r, "v1", rule)
		r.deploy(0, false)
		r.write(10, nil)
		w.sweep(t)
		Equal(t, "splits with another "+name, len(w.last.Splits), 1)
	}
}

func TestOneBuildIsNotMeantToDifferFromItself(t *testing.T) {
	r := newRollout(1, 2, 1)
	r.deploy(0, false)
	r.deploy(1, false)
	for i, on := range r.live {
		r.record(on, map[string]any{"id": "p:1", "payload": cardEvent{"k", "c"}, "before": map[string]any{"k": nil}, "after": map[string]any{"k": cards{"c": {"count": 1, "edited": 1 + i}}}})
	}
	w := newWatcher(r, "v2", marksCards)
	w.sweep(t)
	Equal(t, "pages", w.paged(), "p:1")
}

func TestAnExpectationComesAndGoesAndChangesNoVerdict(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := newRollout(1, 3, 1)
		r.write(10, nil)
		r.deploy(0, false)
		r.write(10, nil)
		culprit := func() string {
			return string(Must(json.Marshal(Must(verdict.Bisect(t.Context(), r, verdict.Query{Room: "r", Reducer: cardReducer{"v1"}})).Culprit)))
		}
		w, unswept := newWatcher(r, "v1"), culprit()
		for _, rules := range []expected.Set{nil, {marksCards}, nil} {
			w.rules = rules
			w.sweep(t)
			Equal(t, "splits, expected and withdrawn", []int{len(w.last.Splits), len(w.last.Expected), len(w.last.Withdrawn)}, []int{1 - len(rules), len(rules), len(rules)})
			Equal(t, "the culprit", culprit(), unswept)
		}
	})
}

func TestASplitOfOrderPagesBesideAnExpectedOne(t *testing.T) {
	for _, build := range []string{"v1", "v2", ""} {
		for _, heals := range []bool{false, true} {
			t.Run(fmt.Sprintf("reducer %s, heals %t", build, heals), func(t *testing.T) {
				onSteppedClock(t, func(t *testing.T) {
					r := newRollout(1, 2, 1)
					w := newWatcher(r, build, marksCards)
					r.deploy(0, false)
					r.write(10, nil)
					w.sweep(t)
					events, ids := []cardEvent{{"cards0", "c1"}, {Key: "cards0"}}, []string{"p:11", "q:11"}
					for first, on := range r.live {
						for _, i := range []int{first, 1 - first} {
							r.apply(on, ids[i], []string{"p:10", "q:10"}, events[i], 1)
						}
					}
					if r.cut["p"], r.cut["q"] = 11, 11; heals {
						r.empty()
					}
					r.write(3, nil)
					w.sweep(t)
					Equal(t, "pages", w.paged() == "p:11" || w.paged() == "q:11", true)
				})
			})
		}
	}
}

// Each replica's last event on the key is one that the other has too, but one before it is still in flight.
func TestAnEventInFlightBeforeASharedOneIsNoMaskedFault(t *testing.T) {
	for _, build := range []string{"v1", "v2", ""} {
		t.Run("reducer "+build, func(t *testing.T) {
			onSteppedClock(t, func(t *testing.T) {
				r := newRollout(1, 2, 1)
				w := newWatcher(r, build, marksCards)
				r.deploy(0, false)
				r.write(10, nil)
				apply := func(on int, id string) {
					r.apply(r.live[on], id, []string{"p:10", "q:10"}, cardEvent{"cards0", "c1"}, 1)
				}
				apply(0, "p:11")
				apply(0, "q:11")
				apply(1, "q:11")
				w.sweep(t)
				Equal(t, "pages in flight", w.paged(), "")
				apply(1, "p:11")
				r.cut["p"], r.cut["q"] = 11, 11
				wrong := r.write(3, r.live[1])
				w.sweep(t)
				Equal(t, "pages after a fault", w.paged(), wrong)
			})
		})
	}
}
