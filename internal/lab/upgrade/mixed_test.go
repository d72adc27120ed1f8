package upgrade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/folder"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

var mixedRooms = flag.Int("mixed-rooms", 300, "how many rooms to record with two releases")

// thousandths is a number with three decimals. Zero is absent.
type thousandths int64

func (n thousandths) String() string {
	if n == 0 {
		return "null"
	}
	return fmt.Sprintf("%d.%03d", n/1000, n%1000)
}

// ledger is a reducer of exact decimals. A payload is [key, amount], which it adds, or [key, amount, 1], which it sets.
type ledger struct{}

func (ledger) Name() string { return "ledger" }

func (ledger) Apply(event reducer.Event, keys []history.Change) error {
	read := func(number string) thousandths {
		whole, fraction, _ := strings.Cut(number, ".")
		return thousandths(Must(strconv.ParseInt(whole+(fraction + "000")[:3], 10, 64)))
	}
	fields := strings.Split(strings.Trim(string(event.Payload), "[]"), ",")
	for i, key := range keys {
		if sum := read(fields[1]); strconv.Quote(key.Key) == fields[0] {
			if len(fields) == 2 {
				sum += read(string(key.Before))
			}
			keys[i].After = []byte(sum.String())
		}
	}
	return nil
}

// mixedRoom returns a room's lines for the older recorder, and those that follow them for the newer.
// If the seed is odd, b has a fault. It also returns the right answer, in brief.
func mixedRoom(seed int) (lines [2][]string, planted string) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	toss := func() bool { return random.IntN(2) == 0 }
	large, checks, restarts, opensFull, sets := toss(), toss(), toss(), toss(), toss()
	rarely := func() bool { first := toss(); return first && toss() }
	hashes, swaps, drifts := rarely(), rarely(), rarely()
	fault := seed % 2 * (2 + random.IntN(8))
	if planted = "agree"; fault > 0 && drifts {
		planted = "split at <nil>"
	} else if fault > 0 {
		planted = fmt.Sprintf("split at %c:%d", "ts"[fault%2], (fault+1)/2)
	}
	var keys [11]int
	var amounts [11]thousandths
	for i := range keys {
		if keys[i], amounts[i] = random.IntN(2), thousandths(1+random.IntN(998)); large || i <= 2 {
			amounts[i] = thousandths(1e15 + random.Int64N(4e15))
		}
	}
	for _, replica := range []string{"a", "b", "c"}[:2+random.IntN(2)] {
		var state [2]thousandths
		if opensFull {
			state = [2]thousandths{72345678901234567, 82345678901234561}
		}
		upgradeAfter, pos, release := []int{0, 4, 6, 99}[random.IntN(4)], 0, 0
		if replica == "ab"[seed/2%2:][:1] { // so that today's program records some of it
			upgradeAfter %= 99
		}
		write := func(format string, args ...any) {
			pos++
			lines[release] = append(lines[release], fmt.Sprintf(`{"room":"r%d","replica":%q,"pos":%d,%s}`+"\n", seed, replica, pos, fmt.Sprintf(format, args...)))
		}
		show := func(kind string, events int) {
			shown := fmt.Sprintf(`"state":{"0":%s,"1":%s}`, state[0], state[1])
			if hashes {
				var hash history.StateHash
				for key, value := range state {
					if value != 0 {
						hash = hash.Replace(strconv.Itoa(key), nil, Must([]canon.Rounding{canon.Short, canon.Printed}[release].Append(nil, []byte(value.String()))))
					}
				}
				shown = fmt.Sprintf(`"hash":"%s"`, hash)
			}
			cut := fmt.Sprintf(`"s":%d,"t":%[1]d`, events/2)
			write(`%q:{"cut":{%s},%s}`, kind, cut[:min(events, 1)*len(cut)], shown)
		}
		if upgradeAfter == 0 {
			release = 1
		}
		show("restore", 0)
		for step, swapped := 1, swaps && toss(); step <= 10; step++ {
			i := step
			if swapped {
				i += 2*(step%2) - 1
			}
			held, payload := &state[keys[i]], fmt.Sprintf(`"%d",%s`, keys[i], amounts[i])
			faulty := replica == "b" && i == fault
			if faulty && drifts {
				*held += 5000
			}
			before := *held
			if *held += amounts[i]; sets && !swaps && i%3 == 0 {
				*held, payload = amounts[i]+2e16, fmt.Sprintf(`"%d",%s,1`, keys[i], amounts[i]+2e16)
			}
			if faulty && !drifts {
				*held += 5000
			}
			write(`"id":"%c:%d","payload":[%s],"before":{"%d":%s},"after":{"%[4]d":%[6]s}`, "ts"[i%2], (i+1)/2, payload, keys[i], before, *held)
			if checks && step%4 == 0 {
				show("check", step)
			}
			if step == upgradeAfter {
				if release = 1; restarts {
					show("restore", step)
				}
			}
		}
	}
	return lines, planted
}

func TestRoomsOfTwoRoundingsGetNoWrongAnswer(t *testing.T) {
	t.Parallel()
	s := site{t, t.TempDir()}
	seeds := []int{834, 1072, 1741} // a replay misses by a digit that both releases round
	for seed := range *mixedRooms {
		if !slices.Contains(seeds[:3], seed) {
			seeds = append(seeds, seed)
		}
	}
	for i, r := range []release{build(t, levelTwo), build(t, "")} {
		var lines []string
		for _, seed := range seeds {
			parts, _ := mixedRoom(seed)
			lines = append(lines, parts[i]...)
		}
		s.record(r, 0, lines, "--local", "mixed")
	}
	src := Must(folder.Open(filepath.Join(s.dir, "mixed")))
	defer src.Close()
	refused := 0
	for _, seed := range seeds {
		q := verdict.Query{Room: fmt.Sprint("r", seed), Reducer: ledger{}}
		r := Must(verdict.Bisect(t.Context(), src, q))
		got := string(r.Outcome)
		if r.Outcome == report.Refused {
			refused++
			continue
		} else if c := r.Culprit; c != nil {
			got = fmt.Sprint("split at ", c.ID)
			Equal(t, q.Room+" blames no sound replica", c.Replica == "" || c.Replica == "b", true)
			Equal(t, q.Room+" can be proved again", Must(verdict.Prove(t.Context(), src, q, c)).Outcome != report.Agree, true)
		}
		_, want := mixedRoom(seed)
		Equal(t, q.Room, got, want)
	}
	t.Log("refused:", refused)
	Equal(t, "three in four rooms get a verdict", refused <= len(seeds)/4, true)
}
