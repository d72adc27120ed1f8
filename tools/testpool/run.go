package main

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// runAll prints the output of each job that fails, and returns how many did.
func runAll(jobs []job, cores int) int {
	var pool errgroup.Group
	var failed atomic.Int32
	pool.SetLimit(cores)
	for _, j := range jobs {
		pool.Go(func() error {
			if err := j.run(); err != nil {
				failed.Add(1)
				fmt.Println(err)
			}
			return nil
		})
	}
	_ = pool.Wait() // no job returns an error
	return int(failed.Load())
}

func (j job) run() error {
	var names []string
	for _, t := range j {
		names = append(names, t.name)
	}
	pattern := "^(" + strings.Join(names, "|") + ")$"
	cmd := exec.Command(j[0].binary, "-test.timeout", "15m", "-test.run", pattern)
	cmd.Dir = j[0].folder
	if *race {
		// With several threads, Go 1.26's race runtime crashes on the timers of a synctest bubble.
		// It goes by what synchronises two accesses, and so finds races on one thread too.
		cmd.Args = append(cmd.Args, "-test.cpu", "1")
	}
	began := time.Now()
	out, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s\nFAIL (%w): go test ./%s -run '%s'", out, err, cmd.Dir, pattern)
	}
	j[0].cost = cost{(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), time.Since(began).Seconds()}
	return nil
}
