package testpool

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func (p Pool) runAll(jobs []job, cores int) (failures []error) {
	var running errgroup.Group
	running.SetLimit(cores)
	failures = make([]error, len(jobs))
	for i, j := range jobs {
		running.Go(func() error {
			failures[i] = p.run(j)
			return nil
		})
	}
	_ = running.Wait() // no job returns an error
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

func (p Pool) run(j job) error {
	var names []string
	for _, t := range j {
		names = append(names, t.name)
	}
	pattern := "^(" + strings.Join(names, "|") + ")$"
	cmd := exec.Command(j[0].binary, "-test.timeout", "15m", "-test.run", pattern)
	cmd.Dir = filepath.Join(p.Checkout, j[0].folder)
	if p.Env != nil {
		cmd.Env = append(cmd.Environ(), p.Env(j[0].folder, j[0].name)...)
	}
	if p.Race {
		// With several threads, Go 1.26's race runtime crashes on the timers of a synctest bubble.
		// It goes by what synchronises two accesses, and so finds races on one thread too.
		cmd.Args = append(cmd.Args, "-test.cpu", "1")
	}
	began := time.Now()
	out, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s\nFAIL (%w): go test ./%s -run '%s'", out, err, j[0].folder, pattern)
	}
	j[0].cost = cost{(cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), time.Since(began).Seconds()}
	return nil
}
