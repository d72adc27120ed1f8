// Testpool runs the tests of some packages in one pool of processes, the longest first.
//
//	go run ./tools/testpool -budget 2m -since main ./...
//	go run ./tools/testpool -race ./recorder/...
//	go run ./tools/testpool -measure ./...      # rewrites the costs of the tests that it runs
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"time"

	"example.com/splitpoint/internal/lab/testpool"
)

func main() {
	pool := testpool.Pool{Always: new(regexp.Regexp)}
	flag.BoolVar(&pool.Race, "race", false, "use the race detector")
	flag.DurationVar(&pool.Budget, "budget", 0, "leave out the dearest tests until the rest take about this long on these cores")
	flag.TextVar(pool.Always, "always", regexp.MustCompile("^$"), "the `pattern` of tests that no budget leaves out")
	flag.StringVar(&pool.Since, "since", "", "test only packages that import one which has changed since this `commit`")
	flag.BoolVar(&pool.Measure, "measure", false, "run each test alone, and store what it costs")
	flag.Parse()
	log.SetFlags(0)
	pool.Packages = flag.Args()

	began := time.Now()
	result, err := pool.Run()
	if err != nil {
		log.Fatal(err)
	}
	for _, failure := range result.Failures {
		fmt.Println(failure)
	}
	fmt.Printf("ran %d tests of %d in %s\n", result.Ran, result.Found, time.Since(began).Round(time.Second))
	if len(result.Failures) > 0 {
		log.Fatalf("FAIL in %d processes", len(result.Failures))
	}
}
