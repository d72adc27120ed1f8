package truth_test

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// servers deliver a room's logs in the order of time, as a fleet does in which some are lost. A restore may
// begin a new run. The last records of the run before it then come in time, late or never, and some servers stall.
type servers struct {
	*memory.Source // what readers have, as of the last round
	*trial
	runs     map[string][]*serverRun
	from, to int64 // the room's first and last time
	rounds   int
	members  []string // the last list
}

type serverRun struct {
	epoch   uint64
	records []history.Record
	// inTime counts those that precede its crash. The rest come from round lateIn, which may be after the last.
	inTime, lateIn int
	stalls         [2]int // from and until which round
	burst          int    // of the records after a restore, which come with it
	sent           int
	// A run has its own positions and chain, from where it found its log.
	end, moved history.Pos
	chain      history.ChainHash
}

func (t *trial) newServers(rounds int) *servers {
	s := &servers{Source: new(memory.Source), trial: t, runs: map[string][]*serverRun{}, rounds: rounds}
	for _, replica := range t.room.Replicas {
		var runs []*serverRun
		for _, r := range captured(t.room, replica, t.whole) {
			if len(runs) == 0 || r.Kind == history.Restore && t.IntN(4) > 0 {
				runs = append(runs, &serverRun{epoch: uint64(len(runs) + 1)})
			}
			runs[len(runs)-1].records = append(runs[len(runs)-1].records, r)
			if s.to = max(s.to, r.Time); s.from == 0 || r.Time < s.from {
				s.from = r.Time
			}
		}
		for i, run := range runs {
			if run.inTime = len(run.records); i < len(runs)-1 || t.IntN(4) == 0 {
				run.inTime, run.lateIn = max(run.inTime-pick(t.plan, 0, 1, 2, 10), 1), 1+t.IntN(2*rounds)
			}
			if run.burst = pick(t.plan, 0, 0, 2, 5, 1000); t.IntN(4) == 0 {
				run.stalls[0] = t.IntN(rounds)
				run.stalls[1] = run.stalls[0] + 1 + t.IntN(4)
			}
		}
		s.runs[replica] = runs
	}
	return s
}

// deliver returns a round's spans, as they were written.
func (s *servers) deliver(round int) (spans []history.Span) {
	for _, replica := range s.room.Replicas {
		through := s.from + (s.to-s.from)*int64(4*round-s.IntN(2))/int64(4*s.rounds)
		if round >= s.rounds {
			through = s.to
		}
		var before *serverRun
		for _, run := range s.runs[replica] {
			end := run.inTime
			if round >= run.lateIn {
				end = len(run.records)
			}
			if isStalled := run.stalls[0] <= round && round < run.stalls[1]; !isStalled && (before == nil || before.sent > 0) {
				for run.sent < end && run.records[run.sent].Time <= through {
					spans = run.send(spans, replica, before)
					if run.records[run.sent-1].Kind == history.Restore && run.sent+run.burst < end && round < s.rounds {
						end = run.sent + run.burst
					}
				}
			}
			before = run
		}
	}
	s.showReaders()
	return spans
}

// send adds its next record to some spans.
func (run *serverRun) send(spans []history.Span, replica string, before *serverRun) []history.Span {
	r := run.records[run.sent]
	if run.sent == 0 && before != nil {
		run.end, run.chain, run.moved = before.end, before.chain, r.Pos-before.end-1
		if before.sent < len(before.records) {
			run.moved--
		}
	}
	r.Pos -= run.moved
	if last := len(spans) - 1; last < 0 || spans[last].Replica != replica || spans[last].Epoch != run.epoch || r.Pos != run.end+1 {
		spans = append(spans, history.Span{Replica: replica, Epoch: run.epoch, Gap: uint64(r.Pos - run.end - 1), Prev: run.chain})
	}
	span := &spans[len(spans)-1]
	run.sent, run.end, run.chain = run.sent+1, r.Pos, span.Next(new(history.Chainer), run.chain, &r)
	span.Records, span.Chain = append(span.Records, r), run.chain
	return spans
}

// showReaders lays the runs out at their true positions. A log that has no more to come before the room's end has left it.
func (s *servers) showReaders() {
	s.Source = &memory.Source{Interval: s.interval}
	var members []string
	for _, replica := range s.room.Replicas {
		runs := s.runs[replica]
		if len(runs) == 0 || runs[0].sent == 0 {
			continue
		}
		for _, run := range runs {
			expect.Check(s.Append(roomName, replica, run.records[:run.sent]...))
		}
		switch last := runs[len(runs)-1]; {
		case last.sent >= last.inTime && last.sent < len(last.records):
			s.SetTail(roomName, replica, source.Silent)
		case last.sent == len(last.records) && s.to-last.records[last.sent-1].Time > (s.to-s.from)/8:
			s.SetTail(roomName, replica, source.Closed)
		default:
			s.SetTail(roomName, replica, source.Live)
			members = append(members, replica)
		}
	}
	if len(members) > 0 {
		s.members = members
	}
	if len(s.members) > 0 {
		s.declare(s.Source, s.members)
	}
}

func (s *servers) newestRun(replica string) *serverRun {
	for _, run := range slices.Backward(s.runs[replica]) {
		if run.sent > 0 {
			return run
		}
	}
	return new(serverRun)
}

// Head says how each log's last run has moved.
func (s *servers) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	for i := range head.Logs {
		log, run := &head.Logs[i], s.newestRun(head.Logs[i].Replica)
		log.Move = history.Move{By: run.moved, Mask: history.Move{Mask: run.chain}.Masked(log.Chain)}
	}
	return head, err
}

// Read is for a seed, which goes by the run of a log's last span.
func (s *servers) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := s.Source.Read(ctx, room, ranges)
	for i := range spans {
		spans[i].Epoch = s.newestRun(spans[i].Replica).epoch
	}
	return spans, err
}
