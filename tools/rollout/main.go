// Rollout makes the load of a deploy that is meant to change a field, to measure what that costs a sweeper.
//
//	rollout -reducer                                 is the reducer command, for both builds
//	rollout -rooms 2000 | splitpoint record          is the load, in real time
//
// Each room has three replicas of build v1. At -deploy, one of each room moves to v2, which adds the field
// "edited" to each card that it changes. A few rooms then get a real fault, which is printed to standard error.
package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/process"
)

const cardsOfARoom = 32

type card struct {
	Edited bool   `json:"edited,omitempty"`
	Title  string `json:"title"`
	Votes  int    `json:"votes"`
}

func (c *card) voted(build string, by int) *card {
	next := *cmp.Or(c, &card{Title: "A title of ordinary length, for a card"})
	next.Votes, next.Edited = next.Votes+by, next.Edited || build == "v2"
	return &next
}

func reduce(event reducer.Event, state reducer.State) error {
	var key string
	var before *card
	if err := json.Unmarshal(event.Payload, &key); err != nil {
		return err
	} else if value := state.Get(key); value != nil {
		if err := json.Unmarshal(value, &before); err != nil {
			return err
		}
	}
	after, err := json.Marshal(before.voted(event.Build, 1))
	state.Set(key, after)
	return err
}

type object = map[string]any

type replica struct {
	name, build string
	pos         int
	cards       map[string]*card
}

type room struct {
	name     string
	replicas [3]*replica
	cut      map[string]int
	out      *json.Encoder
}

func (r *room) record(on *replica, line object) {
	if line["end"] == nil {
		on.pos++
		line["pos"], line["reducer"] = on.pos, on.build
	}
	line["room"], line["replica"] = r.name, on.name
	if err := r.out.Encode(line); err != nil {
		log.Fatal(err)
	}
}

func newRoom(name string, out *json.Encoder) *room {
	r := &room{name: name, cut: map[string]int{}, out: out}
	for i := range r.replicas {
		r.replicas[i] = &replica{name: fmt.Sprint("old-", i), build: "v1", cards: map[string]*card{}}
		r.record(r.replicas[i], object{"restore": object{"cut": r.cut, "state": object{}}})
	}
	return r
}

func (r *room) deploy() {
	old := r.replicas[0]
	r.record(old, object{"check": object{"cut": r.cut, "state": old.cards}})
	r.record(old, object{"end": true})
	r.replicas[0] = &replica{name: "new-0", build: "v2", cards: old.cards}
	r.record(r.replicas[0], object{"restore": object{"cut": r.cut, "state": old.cards, "from": object{"replica": old.name, "pos": old.pos}}})
}

// vote has the first replica count an event so many times.
func (r *room) vote(times int) (id string) {
	r.cut["u"]++
	id, key := fmt.Sprint("u:", r.cut["u"]), fmt.Sprint("cards.c", rand.IntN(cardsOfARoom))
	for _, on := range r.replicas {
		before := on.cards[key]
		on.cards[key], times = before.voted(on.build, times), 1
		r.record(on, object{"id": id, "payload": key, "before": object{key: before}, "after": object{key: on.cards[key]}})
	}
	return id
}

func main() {
	serves := flag.Bool("reducer", false, "be the reducer command")
	count, rate := flag.Int("rooms", 2000, "how many rooms"), flag.Int("rate", 4000, "events a second")
	deployAt, spread := flag.Duration("deploy", time.Minute, "when the deploy begins"), flag.Duration("spread", 30*time.Second, "how long it takes")
	duration, faultEvery := flag.Duration("for", 8*time.Minute, "how long it runs"), flag.Duration("fault-every", time.Minute, "how often a room gets a real fault")
	if flag.Parse(); *serves {
		if err := process.Serve(reducer.Func("cards", reduce), os.Stdin, os.Stdout); err != nil {
			log.Fatal(err)
		}
		return
	}
	lines := bufio.NewWriter(os.Stdout)
	rooms := make([]*room, *count)
	for i := range rooms {
		rooms[i] = newRoom(fmt.Sprint("board-", i), json.NewEncoder(lines))
	}
	began, events, deployed, faults := time.Now(), 0, 0, 0
	for range time.Tick(10 * time.Millisecond) {
		now := time.Since(began)
		for ; deployed < len(rooms) && float64(deployed)/float64(len(rooms)) < (now-*deployAt).Seconds()/spread.Seconds(); deployed++ {
			rooms[deployed].deploy()
		}
		for ; float64(events) < now.Seconds()*float64(*rate); events++ {
			rooms[rand.IntN(len(rooms))].vote(1)
		}
		if faults < deployed && now-*deployAt > time.Duration(faults)**faultEvery+*spread/2 {
			log.Print("a fault in ", rooms[faults].name, " at ", rooms[faults].vote(2))
			faults++
		}
		if err := lines.Flush(); err != nil {
			log.Fatal(err)
		} else if now > *duration {
			return
		}
	}
}
