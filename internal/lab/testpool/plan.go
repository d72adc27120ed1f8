package testpool

import (
	"cmp"
	"regexp"
	"slices"
	"time"
)

// within returns the needed tests, and as many of the others as fit a budget, the cheapest first.
func within(budget time.Duration, cores int, tests []*test, needed *regexp.Regexp) (chosen []*test) {
	left := budget.Seconds() * float64(cores)
	var others []*test
	for _, t := range tests {
		if needed.MatchString(t.name) {
			chosen, left = append(chosen, t), left-t.cost.load()
		} else {
			others = append(others, t)
		}
	}
	slices.SortStableFunc(others, func(a, b *test) int { return cmp.Compare(a.cost.load(), b.cost.load()) })
	for _, t := range others {
		if t.cost.load() <= left && t.cost.wall <= budget.Seconds() {
			chosen, left = append(chosen, t), left-t.cost.load()
		}
	}
	return chosen
}

// A job is tests of one package that share a process.
type job []*test

// cheapPerJob is how many cheap tests share a process.
const cheapPerJob = 10

// rank is how long a job may take. A test with no known cost may be new, and as long as any.
func (j job) rank() float64 {
	if j[0].cost.isCheap() {
		return unmeasuredSeconds
	}
	return j[0].cost.load()
}

// unmeasuredSeconds puts such tests behind only the few that are longest.
const unmeasuredSeconds = 90

// plan returns the jobs, those that may be longest first.
func plan(tests []*test, eachAlone bool) (jobs []job) {
	cheap := map[string]job{}
	for _, t := range tests {
		if t.cost.isCheap() && !eachAlone {
			cheap[t.folder] = append(cheap[t.folder], t)
		} else {
			jobs = append(jobs, job{t})
		}
	}
	for _, all := range cheap {
		jobs = slices.AppendSeq(jobs, slices.Chunk(all, cheapPerJob))
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(b.rank(), a.rank()) })
	return jobs
}
