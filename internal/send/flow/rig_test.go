package flow_test

import (
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/flow"
)

const (
	ms, second = time.Millisecond, time.Second
	packBytes  = 1000
)

// rig is a Flow and the time that it is told. Nodes are named by a letter.
type rig struct {
	flow.Flow
	now time.Time
}

// event is something that a Flow hears of.
type event func(*rig)

func play(events ...event) *rig {
	r := &rig{now: time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)}
	all(reach("abcd"), all(events...))(r)
	return r
}

func all(events ...event) event {
	return func(r *rig) {
		for _, e := range events {
			e(r)
		}
	}
}

func each(nodes string, do func(r *rig, node string)) event {
	return func(r *rig) {
		for node := range strings.SplitSeq(nodes, "") {
			do(r, node)
		}
	}
}

func pass(d time.Duration) event     { return func(r *rig) { r.now = r.now.Add(d) } }
func saved(took time.Duration) event { return func(r *rig) { r.Saved(took, r.now) } }

func heard(recorders int, usualWait time.Duration) event {
	return func(r *rig) { r.Heard(recorders, usualWait, r.now) }
}

func reach(nodes string) event { return each(nodes, func(r *rig, n string) { r.Reached(n, r.now) }) }
func miss(nodes string) event  { return each(nodes, (*rig).Missed) }

func refuse(nodes string) event {
	return each(nodes, func(r *rig, n string) { r.SetRefusing(n, true) })
}

func send(nodes string) event {
	return each(nodes, func(r *rig, n string) { r.Sent(n, packBytes, r.now) })
}

func answer(nodes string, took time.Duration) event {
	return each(nodes, func(r *rig, n string) { r.Answered(n, packBytes, took, r.now) })
}

func fail(nodes string) event {
	return all(send(nodes), miss(nodes), each(nodes, func(r *rig, n string) { r.Failed(n, packBytes, r.now) }))
}

var overload = all(saved(2*second), pass(16*second), saved(2*second))

// layout has a node for each letter, in no zone, and three homes if it can. A capital is being drained.
func layout(nodes string) *flow.Layout {
	m := &cluster.Map{Version: 1, Copies: 3}
	for letter := range strings.SplitSeq(nodes, "") {
		node := cluster.Node{Name: strings.ToLower(letter), State: cluster.Active}
		if node.Name != letter {
			node.State = cluster.Draining
		}
		m.Nodes = append(m.Nodes, node)
	}
	return flow.NewLayout(m)
}

// choose plans a run whose candidates are all the nodes, in order. Each has a
// mark in copies: '.' for unsent, '>' for sent, '+' for synced and 'x' for refused.
func (r *rig) choose(l *flow.Layout, copies string, overdue bool) (chosen string) {
	var run []flow.Copy
	for node, mark := range copies {
		state := map[rune]flow.CopyState{'.': flow.Unsent, '>': flow.Sent, '+': flow.Synced, 'x': flow.Refused}[mark]
		run = append(run, flow.Copy{Node: uint16(node), State: state})
	}
	for _, node := range r.Plan(l, overdue, r.now).Choose(run) {
		chosen += l.Map.Nodes[node].Name
	}
	return chosen
}
