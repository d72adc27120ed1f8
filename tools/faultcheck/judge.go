package main

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// maxLag is how far capture may lag, by the fifth promise.
const maxLag = 10 * time.Second

// The ways to break a promise.
const (
	lost         = "acknowledged, but not there"
	altered      = "not what was sent"
	hashChanged  = "another hash"
	wrongVerdict = "wrong verdict"
	wrongMending = "wrong comparison or rebuilt state"
	partial      = "answered from partial data"
	falseRange   = "untrue refusal"
	needless     = "no answer for a whole history"
	late         = "acknowledged late or never"
	unlisted     = "split listed late or never"
	falseLead    = "false split listed"
	failure      = "recorder or check failed"
)

// story is what happened to one log.
type story struct {
	lines    map[uint64]line
	sent     steps
	saved    steps
	readBack bool
}

// steps is a position that grows with time.
type steps []step

type step struct {
	at  time.Time
	pos uint64
}

func (s *steps) add(at time.Time, pos uint64) {
	if len(*s) == 0 || pos > (*s)[len(*s)-1].pos {
		*s = append(*s, step{at, pos})
	}
}

// by returns the position that was reached before t.
func (s steps) by(t time.Time) uint64 {
	if i := sort.Search(len(s), func(i int) bool { return !s[i].at.Before(t) }); i > 0 {
		return s[i-1].pos
	}
	return 0
}

// reached returns when the position was first at pos or past it.
func (s steps) reached(pos uint64) (time.Time, bool) {
	if i := sort.Search(len(s), func(i int) bool { return s[i].pos >= pos }); i < len(s) {
		return s[i].at, true
	}
	return time.Time{}, false
}

type roomStory struct {
	truth
	logs map[string]*story
}

func (r *roomStory) log(replica string) *story {
	if r.logs[replica] == nil {
		r.logs[replica] = &story{lines: map[uint64]line{}}
	}
	return r.logs[replica]
}

// given is how much of a log its recorder surely had before t. A line in a pipe may be unread.
func (r *roomStory) given(replica string, t time.Time) uint64 {
	if r.Writer == live || r.Writer == cutOff {
		return r.log(replica).sent.by(t)
	}
	return r.log(replica).saved.by(t)
}

// begun says whether every log had an acknowledgement before t.
func (r *roomStory) begun(t time.Time) bool {
	for _, log := range r.logs {
		if log.saved.by(t) == 0 {
			return false
		}
	}
	return true
}

// shown says whether the recorders had all that shows the fault before t.
func (r *roomStory) shown(t time.Time) bool {
	for replica, pos := range r.Shows {
		if r.given(replica, t) < pos {
			return false
		}
	}
	return r.Shows != nil
}

// finding is a broken promise.
type finding struct {
	kind string
	at   time.Time
	text string
}

// judge holds a log against the promises. It adds its figures to the phases.
func judge(entries []entry, phases phases) (findings []finding) {
	rooms := map[string]*roomStory{}
	for _, e := range entries {
		switch r := rooms[e.Room]; {
		case e.Truth != nil:
			rooms[e.Room] = &roomStory{*e.Truth, map[string]*story{}}
		case e.Failure != "":
			findings = append(findings, finding{failure, e.At, e.Room + " " + e.Failure})
		case e.Listing != nil:
		case r == nil:
			return []finding{{failure, e.At, "the log has no truth for room " + e.Room}}
		case e.Sent != nil:
			r.log(e.Replica).lines[e.Sent.Pos] = *e.Sent
			r.log(e.Replica).sent.add(e.At, e.Sent.Pos)
		case e.Saved > 0:
			r.log(e.Replica).saved.add(e.At, e.Saved)
		}
	}
	if len(rooms) == 0 {
		findings = append(findings, finding{kind: failure, text: "the log has no rooms"})
	}
	cuts, kills := cutsOf(rooms), killsOf(entries, rooms)
	for _, e := range entries {
		if a := e.Answer; a != nil {
			q := question{answer: a, room: rooms[e.Room], replica: e.Replica, ended: e.At, outage: phases.outage(a.Began, e.At) > 0}
			overlaps := func(s silence) bool { return s.bearsOn(q.room) && s.from.Before(e.At) && s.to.After(a.Began) }
			q.unheard, q.afterKill = slices.ContainsFunc(cuts, overlaps), slices.ContainsFunc(kills, overlaps)
			phases.at(a.Began).count(a, e.At.Sub(a.Began))
			if kind, why := q.judge(); kind != "" {
				call := fmt.Sprintf("%s %s %s (%s, until %d, %v)", strings.TrimSpace(a.Command+" "+a.Form), e.Room, e.Replica, q.room.Writer, a.Until, e.At.Sub(a.Began).Round(time.Millisecond))
				findings = append(findings, finding{kind, a.Began, call + ": " + strings.TrimSpace(why)})
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(rooms)) {
		for replica, log := range rooms[name].logs {
			if !log.readBack {
				findings = append(findings, finding{kind: failure, text: name + " " + replica + " was never read back"})
			}
			if at, why := log.judgeWaits(rooms[name].Writer, phases); why != "" {
				findings = append(findings, finding{late, at, name + " " + replica + ": " + why})
			}
		}
	}
	return append(findings, judgeListings(entries, rooms, phases)...)
}

// silence is a time in which some room's recorder couldn't be heard.
type silence struct {
	room     *roomStory
	from, to time.Time
}

func (s silence) bearsOn(r *roomStory) bool { return !s.room.Registered || s.room == r }

// cutsOf returns from when to when a recorder that was to be cut off had held a line for over a second.
func cutsOf(rooms map[string]*roomStory) (cuts []silence) {
	for _, r := range rooms {
		for _, log := range r.logs {
			for _, sent := range log.sent {
				if saved, _ := log.saved.reached(sent.pos); r.Writer == cutOff && saved.Sub(sent.at) > time.Second {
					cuts = append(cuts, silence{r, sent.at.Add(time.Second), saved})
				}
			}
		}
	}
	return cuts
}

// killsOf returns from when to when a recorder was dead, with its spool unsent. One whose spool is never sent excuses nothing.
func killsOf(entries []entry, rooms map[string]*roomStory) (kills []silence) {
	killed := map[string]time.Time{}
	for _, e := range entries {
		if at, dead := killed[e.Room]; dead && e.SpoolSent {
			kills = append(kills, silence{rooms[e.Room], at, e.At})
		} else if e.Killed {
			killed[e.Room] = e.At
		}
	}
	return kills
}

// judgeWaits returns the first line that waited too long. Time in an outage doesn't count.
func (s *story) judgeWaits(writer string, phases phases) (at time.Time, why string) {
	for _, sent := range s.sent {
		savedAt, saved := s.saved.reached(sent.pos)
		if !saved {
			return sent.at, fmt.Sprintf("position %d was never acknowledged", sent.pos)
		}
		if writer == cutOff {
			continue
		}
		wait := savedAt.Sub(sent.at)
		if p := phases.at(sent.at); writer == live && sent.pos > 5 {
			p.waits = append(p.waits, wait)
		} else {
			p.openings = append(p.openings, wait)
		}
		if why == "" && wait-phases.outage(sent.at, savedAt) > maxLag {
			at, why = sent.at, fmt.Sprintf("position %d waited %v", sent.pos, wait)
		}
	}
	return at, why
}
