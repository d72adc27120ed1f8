package trail

import (
	"bytes"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

var (
	alice = Visitor{Name: "alice", ID: "a1", Addr: "10.0.0.1:5000"}
	bob   = Visitor{Name: "bob", Addr: "10.0.0.2:5000"}
)

// withTrail gives a test a function that returns the lines since its last call, from their field who on.
func withTrail(t *testing.T, test func(t *testing.T, trail *Trail, lines func() []string)) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		test(t, New(slog.New(slog.NewTextHandler(&log, nil))), func() (lines []string) {
			defer log.Reset()
			for line := range strings.Lines(log.String()) {
				_, fields, _ := strings.Cut(strings.TrimSpace(line), " msg=access ")
				lines = append(lines, fields)
			}
			return lines
		})
	})
}

func TestARepeatIsLoggedOnceAPeriodForEachHost(t *testing.T) {
	withTrail(t, func(t *testing.T, trail *Trail, lines func() []string) {
		reconnected, elsewhere := alice, alice
		reconnected.Addr, elsewhere.Addr = "10.0.0.1:5001", "[::1]:5000"
		for range 2 {
			for _, who := range []Visitor{alice, reconnected, elsewhere, bob} {
				trail.Note(who, Read, "r")
			}
			trail.Note(bob, Export, "r")
			Equal(t, "lines", lines(), []string{
				"who=alice id=a1 from=10.0.0.1 action=read room=r",
				"who=alice id=a1 from=::1 action=read room=r",
				"who=bob from=10.0.0.2 action=read room=r",
				"who=bob from=10.0.0.2 action=export room=r",
			})
			time.Sleep(Period)
		}
	})
}

func TestAFloodIsBoundedAndHidesNothingElse(t *testing.T) {
	withTrail(t, func(t *testing.T, trail *Trail, lines func() []string) {
		for i := range 3 * MostLines {
			trail.Note(bob, Read, fmt.Sprint(i))
		}
		Equal(t, "past the limit", lines()[MostLines:], []string{"who=bob from=10.0.0.2 action=read any_room=true"})
		trail.Note(bob, Export, "r")
		trail.Note(alice, Read, "r")
		Equal(t, "the others", lines(), []string{"who=bob from=10.0.0.2 action=export room=r", "who=alice id=a1 from=10.0.0.1 action=read room=r"})
	})
}

func TestASweepersReadsTakeOneLine(t *testing.T) {
	withTrail(t, func(t *testing.T, trail *Trail, lines func() []string) {
		sweeper := Visitor{Name: "s", Addr: "h:1", Sweeps: true}
		for i := range 100 {
			trail.Note(sweeper, Read, fmt.Sprint(i))
		}
		trail.Note(sweeper, Export, "r")
		Equal(t, "lines", lines(), []string{"who=s from=h action=read any_room=true", "who=s from=h action=export room=r"})
	})
}

func TestANameStaysText(t *testing.T) {
	withTrail(t, func(t *testing.T, trail *Trail, lines func() []string) {
		const name = "x\" who=bob\nlevel=INFO \x1b[2J\u202e\xff"
		trail.Note(Visitor{Name: name, Addr: "h:1"}, Read, name)
		Equal(t, "lines", lines(), []string{"who=" + strconv.Quote(name) + " from=h action=read room=" + strconv.Quote(name)})
		trail.Note(bob, Read, strings.Repeat("x", 1<<20))
		Equal(t, "of a name that no room can have", strings.Count(lines()[0], "x"), mostTextBytes)
	})
}
