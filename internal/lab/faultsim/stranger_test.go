package faultsim

import (
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

func (p *process) noteSaved() {
	if p.firstSaved.IsZero() {
		p.firstSaved = time.Now()
	}
}

// isAwaited reports whether a recorder lives, and the nodes knew it by some moment. An agreement
// must then cover its runs.
func (p *process) isAwaited(asked time.Time) bool {
	return p != nil && before(p.firstSaved, asked) && !p.dead.Load()
}

// checkBesideASilentStranger freezes a recorder that never held any of the rooms. It may change no split in a room whose
// logs are all in their first run and live. It must refuse, at once, any agreement past a close or over idle replicas, whose
// hosts make no checks here. Those still get their answer for the range that the refusal offers.
func (w *world) checkBesideASilentStranger() {
	if w.expiring() || len(w.members()) < 3 { // the rooms would expire meanwhile, or the stranger couldn't save
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, mostRecovery)
	defer cancel()
	nodes := w.connect(readerMachine)
	defer nodes.Close()
	src, earlier := w.sabotage.source(nodes), map[*room]*report.Report{}
	for _, r := range w.rooms {
		earlier[r] = w.ask(ctx, src, r, verdict.Query{})
	}
	stranger := w.addKnownServer(ctx, "stranger")
	w.note("a stranger is frozen")
	thaw := w.network.cut(isolating(stranger.name)...)
	time.Sleep(mostLag + time.Second)
	for _, r := range w.rooms {
		asked := time.Now()
		answer := w.ask(ctx, src, r, verdict.Query{})
		switch unbroken, closed := w.countLogs(r); {
		case earlier[r] == nil || earlier[r].Outcome == report.Refused:
		case unbroken == len(r.logs):
			if earlier[r].Outcome == report.Agree {
				w.demandPromptRefusal(r, answer, asked)
				if asked = time.Now(); answer != nil && answer.Whole != nil {
					replica, pos, _ := strings.Cut(answer.Whole.Until, ":")
					answer = w.ask(ctx, src, r, verdict.Query{Until: source.Bound{Replica: replica, Pos: history.Pos(Must(strconv.Atoi(pos)))}})
				}
			}
			w.demandVerdict(r.name, r.began(), answer, asked, "beside a silent stranger")
			w.countAnswer("given beside a stranger")
		case closed > 0 && earlier[r].Outcome == report.Agree:
			w.demandPromptRefusal(r, answer, asked)
			w.countAnswer("refused for a stranger")
		}
	}
	thaw()
	ctx, cancel = context.WithTimeout(w.ctx, 2*mostRecovery)
	defer cancel()
	w.checkAskingAgain(ctx, src, stranger)
}

// addKnownServer starts a server, and has it save a record, so that the nodes know it.
func (w *world) addKnownServer(ctx context.Context, name string) *server {
	s := &server{world: w, name: name, spool: filepath.Join(filepath.Dir(w.servers[0].spool), name)}
	w.mu.Lock()
	s.start()
	w.servers = append(w.servers, s)
	log := Must(s.recorder.Log("elsewhere", name))
	s.onSaved[log] = func(history.Pos) {}
	Check(log.Append(&recorder.Event{ID: history.ID{Origin: origin, Seq: 1}, Payload: []byte("0")}))
	w.mu.Unlock()
	if err := s.flush(ctx); err != nil {
		w.violate(liveness, "with one node lost, a new recorder can't save: %v", err)
	}
	time.Sleep(time.Second)
	return s
}

// countLogs counts those that are live in their only run, and those that are closed.
func (w *world) countLogs(r *room) (unbroken, closed int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range r.logs {
		first := w.writers[slices.IndexFunc(w.writers, func(wr *writer) bool { return wr.ledger == l })]
		switch {
		case l.contested || l.sealed:
		case first.log != nil && l.openings == 1:
			unbroken++
		case first.closed:
			closed++
		}
	}
	return unbroken, closed
}

func (w *world) demandPromptRefusal(r *room, report *report.Report, asked time.Time) {
	switch took := time.Since(asked); {
	case report == nil:
		w.violate(liveness, "beside a silent stranger, %s gets an error", r.name)
	case report.Reason != source.Unflushed:
		w.violate(promise5, "a silent stranger may have gone on from the end of a log in %s, but: %s", r.name, describe(report))
	case took > atOnce:
		w.violate(liveness, "beside a silent stranger, the refusal of %s takes %v", r.name, took)
	}
}

func (w *world) countAnswer(kind string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tally.Answers[kind]++
}
