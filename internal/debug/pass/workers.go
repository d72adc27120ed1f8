package pass

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// The pass uses several cores to read lanes, to keep their steps, to replay records and to judge pairs,
// always through the method each.
//
// A task may read the pass and its forest. It writes only to its own lane, pair or share of a result, and to its
// worker. Once all tasks have ended, merge takes what their workers hold, in the tasks' order. So neither the
// state nor the marks depend on which task ended first.

// worker is one goroutine's tools, and what it has found since it was last merged.
type worker struct {
	replayer *replay.Replayer // for the screen and for thinning
	judge    *judge.Judge
	// With Evidence, the judge has a replayer of its own, whose reducer is the examiner.
	examiner *replay.Examiner

	incidents []*judge.Incident // that have healed
	suspects  []history.Place   // for Evidence.Suspect

	unreplayed map[string]history.Interval // for Tally.Unreplayed
}

// newJudge returns a worker that can judge too. With an examiner, it notes the evidence of each stretch.
func (p *Pass) newJudge(replayer *replay.Replayer, examiner *replay.Examiner) *worker {
	w := &worker{replayer: replayer, examiner: examiner}
	w.judge = &judge.Judge{Origins: p.opt.Origins, Forest: p.opt.Forest, Replayer: replayer, Limit: p.opt.Limit, Cleared: p.opt.Cleared}
	w.judge.Unreplayed = w.noteUnreplayed
	if examiner == nil {
		return w
	}
	w.judge.Replayer = replay.New(examiner)
	w.judge.Judged = func(suspects [2][]*judge.Step) {
		examiner.Settle(len(suspects[0])+len(suspects[1]) > 0, p.Reach())
		for _, steps := range suspects {
			for _, step := range steps {
				w.suspects = append(w.suspects, step.At)
			}
		}
	}
	return w
}

// replayWorker returns a worker that reads and replays beside others.
func (p *Pass) replayWorker() *worker { return &worker{replayer: p.lead.replayer.Fork()} }

// judgeWorker returns a worker that judges beside others.
func (p *Pass) judgeWorker() *worker {
	var examiner *replay.Examiner
	if p.lead.examiner != nil {
		examiner = p.lead.examiner.Fork()
	}
	w := p.newJudge(p.lead.replayer.Fork(), examiner)
	w.judge.Hasty = p.Hasty()
	return w
}

// inTurn is the width at which the pass's own worker does one task after another.
const inTurn = 1

// each does some tasks, up to width of them at a time, each with a new worker. It returns the error of the first that failed, in their order.
func (p *Pass) each(tasks, width int, hire func(*Pass) *worker, do func(w *worker, task int) error) error {
	if width <= inTurn {
		for task := range tasks {
			err := do(p.lead, task)
			p.merge(p.lead)
			if err != nil {
				return err
			}
		}
		return nil
	}
	workers, errs := make([]*worker, tasks), make([]error, tasks)
	var group errgroup.Group
	group.SetLimit(width)
	for task := range tasks {
		group.Go(func() error {
			// Workers that were allocated in a row would count their replays on one cache line.
			workers[task] = hire(p)
			errs[task] = do(workers[task], task)
			return nil
		})
	}
	_ = group.Wait() // errs has them all
	for _, w := range workers {
		p.merge(w)
	}
	return cmp.Or(errs...)
}

// merge moves what a worker has found to the pass.
func (p *Pass) merge(w *worker) {
	p.Closed = append(p.Closed, w.incidents...)
	p.takeUnreplayed(w)
	for _, at := range w.suspects {
		p.opt.Evidence.Suspect(at)
	}
	w.incidents, w.suspects = nil, w.suspects[:0]
	if w == p.lead { // its counts and its exam are the pass's
		return
	}
	p.lead.replayer.Count(w.replayer.Calls())
	if w.examiner != nil {
		p.lead.judge.Replayer.Count(w.judge.Replayer.Calls())
		p.lead.examiner.Join(w.examiner, p.Reach())
	}
}

// noteUnsound adds to the evidence a record that the reducer doesn't reproduce.
func (p *Pass) noteUnsound(step *judge.Step) error {
	if p.opt.Evidence == nil {
		return nil
	}
	p.opt.Evidence.Suspect(step.At)
	e, err := p.entry(step)
	if err != nil || !p.lead.examiner.Wants() {
		return err
	}
	_, _, err = p.lead.judge.Replayer.Check(e) // again, for the examiner to see
	p.lead.examiner.Settle(true, p.Reach())
	return err
}

// entry returns a step's record. Tasks may ask at the same time, once Options.Forest has been called.
func (p *Pass) entry(step *judge.Step) (*timeline.Entry, error) {
	if e := p.gathered[step]; e != nil {
		return e, nil
	}
	return p.lead.judge.Entry(step)
}
