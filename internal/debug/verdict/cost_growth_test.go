package verdict_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// wantGrowth asks about a room at two sizes, and bounds the ratio of the work.
func wantGrowth(t *testing.T, sizes [2]int, most time.Duration, want string, build func(size int) *play) {
	var work [2]time.Duration
	for i, size := range sizes {
		p := build(size)
		src, began := p.capture(), cpuTime()
		report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))
		if work[i] = cpuTime() - began; !strings.HasPrefix(gist(report), want) {
			t.Fatal(gist(report))
		}
	}
	if t.Log(work); work[1] > most*work[0] {
		t.Errorf("the work rose from %v to %v", work[0], work[1])
	}
}

func TestManyHealedSplitsTakeLinearTime(t *testing.T) {
	for name, heal := range map[string]func(a, b *actor){
		"resynced":    func(a, b *actor) { a.log("check", "state"); b.restores(a, "", "state", true) },
		"overwritten": func(a, b *actor) {},
	} {
		t.Run(name, func(t *testing.T) {
			wantGrowth(t, [2]int{4_000, 32_000}, 24, "misapplied a:1 on b [k0] healed", func(splits int) *play {
				p, a, b := newPlay()
				for i := range splits {
					if b.botch(a.make("k%d=1", i%50), fmt.Sprintf("k%d=7", i%50)); name == "overwritten" {
						b.apply(a.make("k%d=2", i%50))
					}
				}
				heal(a, b)
				run(1, "n+1", a, b)
				return p
			})
		})
	}
}

// Each pair of lineages is judged, so four times the moves may take sixteen times the work. By their cube it is sixty-four.
func TestMovesAfterASkipDoNotTakeTimeByTheirCube(t *testing.T) {
	wantGrowth(t, [2]int{60, 240}, 32, "skipped kim:2 on b", func(moves int) *play {
		p, a, b := newPlay()
		live := []*actor{a, b, p.cast("c")}
		run(1, "k+1", a, live[1:]...)
		run(1, "k+1", a, live[2])
		for i := range moves {
			run(3, "n+1", live[0], live[1:]...)
			heir := p.cast(fmt.Sprint("pod-", i))
			live[i%3].log("check", "state")
			heir.restores(live[i%3], "", "state", true)
			live[i%3] = heir
		}
		run(1, "n+1", live[0], live[1:]...)
		return p
	})
}

// Each move sights the split again, and each asks how the lineages in use began.
func TestMovesWithNoFromDoNotTakeTimeByTheirCube(t *testing.T) {
	wantGrowth(t, [2]int{150, 1200}, 32, "misapplied a:1 on b", func(moves int) *play {
		p, a, b := newPlay()
		live := []*actor{a, b, p.cast("c")}
		openEmpty(live...)
		fault := a.make("k+1")
		b.botch(fault, "k+9")
		live[2].apply(fault)
		for i := range moves {
			run(2, "n+1", live[0], live[1:]...)
			heir := p.cast(fmt.Sprint("pod-", i))
			live[i%3].log("check", "state")
			heir.restores(live[i%3], "", "state", false)
			live[i%3] = heir
		}
		run(1, "n+1", live[0], live[1:]...)
		return p
	})
}

func TestLoadsThatMigrateDoNotSendThePassBackForEachPair(t *testing.T) {
	const loads = 40
	p := &play{rule: compute, numbers: map[string]uint64{}}
	host := p.cast("host")
	openEmpty(host)
	run(1, "title=1", host)
	for i := range loads {
		guest := p.cast(fmt.Sprint("guest-", i))
		host.log("check", "state")
		guest.restores(host, "title=2", "state", true)
		run(2, "n+1", host, guest)
		guest.log("check", "state")
	}
	rounds := 0
	q := verdict.Query{Room: room, Reducer: p.reducer(), Progress: func(int64, int64) { rounds++ }}
	Equal(t, "the kind", Must(verdict.Bisect(t.Context(), p.capture(), q)).Culprit.Kind, report.Drift)
	if rounds > loads {
		t.Errorf("%d loads took %d rounds", loads, rounds)
	}
}
