package verdict

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/marks"
)

// leadWorkload is the size of examination that is worth a bisection beside it.
const leadWorkload = 1 << 20

// judgeQuickly names a split that lasts, by bisection alone. Where the hashes
// at the end agree or can't be compared, only the full examination can tell.
func (in *inquiry) judgeQuickly() error {
	found, err := in.bisect(true)
	if found || err != nil {
		return err
	}
	return in.judgeFully()
}

// bisect reports whether it found a split, and puts it in the report if so.
// Unless name is set, it only makes the probes.
func (in *inquiry) bisect(name bool) (bool, error) {
	in.weave()
	for _, t := range in.threads {
		if !t.last() {
			continue
		}
		ledger := examine.NewLedger(&t.Stretch)
		if empty, err := t.begin(ledger); err != nil {
			return false, err
		} else if empty || t.from.Adrift || t.from.Start != nil || len(ledger.Found) > 0 {
			continue
		}
		end, err := t.ProbeEnd(nil)
		if err != nil {
			return false, err
		}
		if in.noteProbes(t, end); !end.Differs() {
			continue
		}
		from, last, probes, err := t.Bisect(t.from, end)
		if err != nil {
			return false, err
		}
		if in.noteProbes(t, probes...); !name {
			return false, nil
		}
		limit := t.Limit
		t.Limit = last.Filled()
		if _, err = t.Examine(in.ctx, from, ledger.Absorb); err == nil {
			err = ledger.Resolve()
		}
		if t.Limit = limit; err != nil {
			return false, err
		}
		// A drift that was overwritten at once leaves the values equal, and the running hashes not.
		// A check that names no key may have seen only that, from before the window.
		found := slices.DeleteFunc(ledger.Found, func(f *examine.Finding) bool {
			return f.Standing != examine.Firm || f.Healed() || f.Kind == examine.Unexplained || f.Kind == examine.Opening || len(f.Keys) == 0 || !t.inRange(f) || (&lead{f, t}).secondHand() > 0
		})
		if len(found) > 0 {
			first := &lead{slices.MinFunc(found, (*examine.Finding).Compare), t}
			alike, err := first.wrongAlike()
			if err == nil && !alike {
				alike, err = first.repeatedAlike()
			}
			if err != nil {
				return false, err
			} else if alike {
				continue
			}
			in.threads = []*thread{t}
			in.report.Outcome, in.report.Quick = Split, true
			if in.report.Culprit, err = in.name(first); err == nil {
				// It may heal past its window, while another split keeps the hashes apart.
				in.report.Culprit.Healed, in.report.Culprit.Unfollowed = false, true
			}
			return true, err
		}
	}
	return false, nil
}

func (in *inquiry) noteProbes(t *thread, probes ...examine.Probe) {
	for _, p := range probes {
		if p.Sure {
			in.report.Probes = append(in.report.Probes, Probe{Replicas: [2]string{t.logs[0].Replica, t.logs[1].Replica}, Events: p.Cut.Size(), Hashes: p.Hashes})
		}
	}
}

// seekLead bisects beside a long examination, for someone who is waiting.
// The function that it returns waits for it, or abandons it.
func (in *inquiry) seekLead() (finish func(abandon bool)) {
	awaited := in.Lead != nil && in.workload() >= leadWorkload
	if !awaited && !in.Probes {
		return func(bool) {}
	}
	ctx, stop := context.WithCancel(in.ctx)
	scout := newInquiry(ctx, in.src, in.Query)
	scout.extent, scout.replayer, scout.prover = in.extent, in.replayer, in.prover
	done := make(chan struct{})
	go func() {
		defer close(done)
		if found, err := scout.bisect(awaited); found && err == nil {
			in.Lead(scout.report.Culprit)
		}
	}()
	return func(abandon bool) {
		if abandon {
			stop()
		}
		<-done
		stop()
		in.report.Probes = scout.report.Probes
	}
}

// confirmAgreement checks the sweeper's word against the replicas' own state
// hashes, which would show any lasting split that it had missed.
func (in *inquiry) confirmAgreement() error {
	for _, t := range in.threads {
		swept := t.upTo > 0
		if !t.last() || t.empty || t.recalledTo > 0 || t.from.Adrift || t.start != nil || t.logs[0] != in.extent.logs[0] || len(t.fresh) > 0 || swept && len(t.saved.Pages) > 0 {
			continue
		}
		near := &t.from
		if t.Lives[0].End-t.from.From[0] > leadWorkload/64 {
			near = nil
		}
		end, err := t.ProbeEnd(near)
		if err != nil {
			return err
		}
		if in.noteProbes(t, end); end.Sure && end.Differs() && swept {
			return fmt.Errorf("%w: they show no split, but the state hashes differ", marks.ErrUnusable)
		}
	}
	return nil
}
