package testpool

import (
	"regexp"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func namesOf(tests []*test) (names []string) {
	for _, t := range tests {
		names = append(names, t.name)
	}
	return names
}

var someTests = []*test{
	{folder: "a", name: "new"},
	{folder: "a", name: "dear", cost: cost{cpu: 9, wall: 3}},
	{folder: "a", name: "sleepy", cost: cost{cpu: 1, wall: 6}},
	{folder: "b", name: "pinned", cost: cost{cpu: 12, wall: 4}},
	{folder: "b", name: "fair", cost: cost{cpu: 2, wall: 2}},
	{folder: "a", name: "newer"},
}

func TestABudgetKeepsNeededAndNewTestsAndDropsTheDearest(t *testing.T) {
	needed := regexp.MustCompile("pinned")
	Equal(t, "on four cores", namesOf(within(5*time.Second, 4, someTests, needed)), []string{"pinned", "new", "newer", "fair"})
	Equal(t, "on many", namesOf(within(5*time.Second, 32, someTests, needed)), []string{"pinned", "new", "newer", "fair", "dear"})
}

func TestEachTestIsInOneJobAndThoseThatMayBeLongestGoFirst(t *testing.T) {
	var got [][]string
	for _, j := range plan(append([]*test{{folder: "b", name: "soak", cost: cost{cpu: 20, wall: 200}}}, someTests...), false) {
		got = append(got, namesOf(j))
	}
	Equal(t, "the jobs", got, [][]string{{"soak"}, {"new", "newer"}, {"pinned"}, {"dear"}, {"sleepy"}, {"fair"}})
}
