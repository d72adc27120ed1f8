package fleet

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTargetsCountEveryMissAndLeaveOutYoungSkipsAndTouchedRooms(t *testing.T) {
	var all answers
	add := func(rooms Rooms, topic Topic, grade Grade, took time.Duration, why string) {
		all = append(all, &answer{question: question{Topic: topic}, period: period{second(0), second(0).Add(took)}, Args: []string{}, Rooms: rooms, Grade: grade, Why: why})
	}
	add(guideRooms, pageWithHashes, Right, 20*time.Millisecond, "")
	add(guideRooms, pageWithHashes, Vague, 20*time.Millisecond, "it names no key")
	add(guideRooms, pageWithout, Refused, time.Second, `replica "pod-1" is silent (recorder abcdef and 2 more)`)
	add(guideRooms, pageWithout, Refused, 2*time.Second, `replica "replica-b" is silent (recorder 12)`)
	add(guideRooms, youngSkipWithout, Right, 9*time.Second, "")
	add(guideRooms, healthyLive, Right, 300*time.Millisecond, "")
	add(guideRooms, healthyClosed, Right, time.Second, "")
	add(otherRooms, pageWithout, Right, 20*time.Millisecond, "")
	add(touchedRooms, pageWithout, Refused, 12*time.Second, "")
	var passing, failing Figures
	passing.addAnswers(all)
	Equal(t, "the error", passing.Err(), nil)
	Equal(t, "the misses of the commonest cause", passing.Misses[0].Count, 2)

	add(touchedRooms, healthyLive, Wrong, time.Minute, "")
	failing.addAnswers(all)
	Equal(t, "a wrong answer fails the run", failing.Err() != nil, true)
	Equal(t, "the targets", failing.Targets, []Target{
		{"wrong answers and leads", 1, 0, "", 10, false},
		{"errors", 0, 0, "", 10, true},
		{"false posts and listed splits", 0, 0, "", 0, false},
		{"pages right, guide", 25, 99.5, "%", 4, false},
		{"pages right, other", 100, 95, "%", 1, true},
		{"healthy rooms agree, guide", 100, 99, "%", 2, true},
		{"healthy rooms agree, other", 0, 95, "%", 0, false},
		{"p99 to a page's answer", 2000, 150, "ms", 5, false},
		{"p99 to agree at a live end", 300, 500, "ms", 1, true},
		{"longest refusal, in any room", 12_000, 11_000, "ms", 3, false},
	})
}

func TestAWaitForAnOldSkipCountsAgainstThePagesTime(t *testing.T) {
	page := func(took time.Duration, waited bool) *answer {
		return &answer{question: question{Topic: pageWithHashes}, period: period{second(0), second(0).Add(took)}, Args: []string{}, Rooms: guideRooms, Grade: Right, AwaitedParent: waited}
	}
	var f Figures
	f.addAnswers(answers{page(20*time.Millisecond, false), page(6*time.Second, true)})
	values := map[string]float64{}
	for _, target := range f.Targets {
		values[target.Name] = target.Value
	}
	Equal(t, "with the wait, and without", []float64{values["p99 to a page's answer"], values["  less waits for a skip"]}, []float64{6000, 20})
}
