package main

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// loadSecond is what `splitpoint-lab bench load` says of the records that came due in one second.
type loadSecond struct {
	start   time.Time
	saved   int
	longest time.Duration // wait for an acknowledgement
}

// shard is what one process of the load printed.
type shard struct {
	seconds  []loadSecond
	readBack bool // it found all its records as it had sent them
}

// parseLoad reads the load's output, with the Unix time before each line.
func parseLoad(text string) (shard, error) {
	var seconds []loadSecond
	// A second's line is printed at its end or later, so the promptest one dates the load's start.
	var began time.Time
	var numbers []int
	for l := range strings.Lines(text) {
		var printed, median, p99, longest float64
		var number, saved int
		if _, err := fmt.Sscanf(l, "%f %d s %d saved ack p50 / p99 / max %f / %f / %f ms", &printed, &number, &saved, &median, &p99, &longest); err != nil {
			continue
		}
		if at := unixTime(printed - float64(number)); began.IsZero() || at.Before(began) {
			began = at
		}
		numbers = append(numbers, number)
		seconds = append(seconds, loadSecond{saved: saved, longest: time.Duration(longest * float64(time.Millisecond))})
	}
	if len(seconds) == 0 {
		return shard{}, errors.New("the load's output has no line 'UNIX-SECONDS N s RECORDS saved ...'")
	}
	for i, number := range numbers {
		seconds[i].start = began.Add(time.Duration(number-1) * time.Second)
	}
	return shard{seconds, strings.Contains(text, "all as sent, no gaps")}, nil
}

// judgeLoad holds the load's recorders to the same lag as the probe's, which have far less to send.
// A second that was never saved has no line, so only the reading back shows that none is missing.
func judgeLoad(load shard, phases phases) (findings []finding) {
	if !load.readBack {
		findings = append(findings, finding{failure, load.seconds[len(load.seconds)-1].start, "the load didn't read its records back as sent"})
	}
	for _, s := range load.seconds {
		end := s.start.Add(time.Second)
		p := phases.at(end)
		p.loadSaved, p.loadWaits = p.loadSaved+s.saved, append(p.loadWaits, s.longest)
		if s.longest-phases.outage(s.start, end.Add(s.longest)) > maxLag {
			findings = append(findings, finding{late, end, fmt.Sprintf("a record of the load waited %v", s.longest)})
		}
	}
	return findings
}
