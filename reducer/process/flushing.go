package process

import "time"

const (
	// leastTrial is how long a trial waits beyond what the command is known to need.
	leastTrial = 300 * time.Millisecond
	// leastTrust is the same for a command that has flushed. It is short, since a long answer may only have overflowed a buffer.
	leastTrust = 2 * time.Second
	// trialsApart is the factor by which the requests grow between two rounds of trials.
	trialsApart = 4
	// unflushedAfter is in requests.
	unflushedAfter = 16
)

// flushing is what is known of whether a command answers while its input is open.
//
// One that holds its answers back looks just like one that is slow. Closing its input is always safe, but
// costs a process. So a trial waits longer than any closed copy has taken, which a command that flushes passes.
type flushing struct {
	trusted    bool          // it has answered with its input open, and not run out of patience since
	hasFlushed bool          // it has ever been trusted
	longest    time.Duration // from the closing of an input to the answer
	requests   int           // since it was last trusted
	trialAt    int           // the request from which trials are due
}

// patience is how long to wait for one answer.
type patience struct {
	open, total time.Duration // with the input open, and in all
	trusting    bool
	informed    bool // a trial that allowed for how slow the command is
}

func (f *flushing) next(timeout time.Duration) patience {
	p := patience{trusting: f.trusted}
	trial := min(leastTrial, timeout/2) + 2*f.longest
	if f.trusted {
		p.open = min(leastTrust, timeout/2) + 2*f.longest
	} else if f.requests++; f.requests >= f.trialAt {
		p.open, p.informed = trial, f.longest > 0
	}
	p.open = min(p.open, timeout)
	p.total = max(timeout, p.open+min(2*f.longest, timeout))
	return p
}

// note takes in how a copy answered.
func (f *flushing) note(c *child, waited patience) {
	if !c.spent {
		f.trusted, f.hasFlushed, f.requests, f.trialAt = true, true, 0, 0
		return
	}
	f.longest = max(f.longest, c.afterClosing)
	if waited.trusting {
		f.trusted = false
	} else if waited.informed {
		f.trialAt = trialsApart * f.requests
	}
}

// absent reports whether it is plain by now that the command doesn't flush. One that has flushed is only slow at times.
func (f *flushing) absent() bool {
	return !f.hasFlushed && f.requests > unflushedAfter && f.requests < f.trialAt
}
