package testpool

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// costsFile has a line for each test that isn't cheap: its folder, its name, and its cost. A budget takes a new test for cheap.
const costsFile = ".ci/costs.txt"

// cost is what a test takes when it runs alone, in seconds.
type cost struct{ cpu, wall float64 }

func (c cost) isCheap() bool { return max(c.cpu, c.wall) < 0.5 }

// load is how long a test holds a place in the pool, or how long it would with its share of the cores.
func (c cost) load() float64 { return max(c.cpu, c.wall, 0.1) }

// costs are by a test's folder and name, with a space between.
type costs map[string]cost

func readCosts() (costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, err
	}
	known := costs{}
	for line := range strings.Lines(string(text)) {
		var folder, name string
		var c cost
		if _, err := fmt.Sscan(line, &folder, &name, &c.cpu, &c.wall); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		known[folder+" "+name] = c
	}
	return known, nil
}

// rewrite replaces what is known of these tests' packages.
func (known costs) rewrite(measured []*test) error {
	for _, t := range measured {
		maps.DeleteFunc(known, func(key string, _ cost) bool { return strings.HasPrefix(key, t.folder+" ") })
	}
	for _, t := range measured {
		if !t.cost.isCheap() {
			known[t.folder+" "+t.name] = t.cost
		}
	}
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(known)) {
		text = fmt.Appendf(text, "%s %.1f %.1f\n", key, known[key].cpu, known[key].wall)
	}
	return os.WriteFile(costsFile, text, 0o644)
}
