package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// beyond is a position that no log reaches.
const beyond = 1 << 40

// keepAsking asks random questions, mostly about the newest rooms.
func (p *probe) keepAsking(ctx context.Context, random *rand.Rand) {
	for p.pause(100 * time.Millisecond) {
		p.mu.Lock()
		rooms := p.rooms
		p.mu.Unlock()
		if random.IntN(3) > 0 {
			rooms = rooms[max(0, len(rooms)-16):]
		}
		r := rooms[random.IntN(len(rooms))]
		questions := []answer{
			{Command: "cat"}, {Command: "cat"}, {Command: "replay"},
			{Command: "bisect"}, {Command: "bisect"}, {Command: "bisect"},
			{Command: "bisect", Until: r.truth.Clean}, {Command: "bisect", Until: beyond},
		}
		p.ask(ctx, r.name, r.replicas[random.IntN(len(r.replicas))], questions[random.IntN(len(questions))], r.replicas...)
	}
}

// readBack asks for every verdict, also of an export, for every log both ways, and for what mends a room.
func (p *probe) readBack(ctx context.Context) {
	var asking errgroup.Group
	asking.SetLimit(2 * askers)
	ask := func(room, replica, command, form string) {
		asking.Go(func() error {
			p.ask(ctx, room, replica, answer{Command: command, Form: form, Final: true})
			return nil
		})
	}
	for _, r := range p.rooms {
		ask(r.name, "", "bisect", "")
		ask(r.name, "", "bisect", ofExport)
		ask(r.name, r.faulty, "rebuild", "")
		for _, replica := range r.replicas {
			ask(r.name, replica, "cat", "")
			ask(r.name, replica, "replay", "")
		}
	}
	p.compareAll(ctx)
	_ = asking.Wait()
}

// ask runs a's command as a new process, and logs what it gave. A bounded question names
// all the replicas, since a room that lists none gets no agreement while any recorder is silent.
func (p *probe) ask(ctx context.Context, room, replica string, a answer, all ...string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	args := []string{a.Command, "--cluster", p.cluster, room, replica}
	if a.Command == "bisect" {
		args[len(args)-1] = "--json"
	}
	if a.Until > 0 {
		args = append(append(args, all...), "--until", fmt.Sprintf("%s:%d", replica, a.Until))
	}
	a.Began = time.Now()
	switch a.Form {
	case ofRunning:
		args = append(args, ofRunning)
	case ofExport:
		file := filepath.Join(p.spools, path.Base(room)+".split")
		if p.execute(ctx, &a, "export", "--cluster", p.cluster, room, "--out", file); a.Exit != 0 && a.Exit != 3 {
			p.failed(room, fmt.Errorf("export: exit %d: %s", a.Exit, a.Stderr))
			return
		}
		args[1], args[2] = "--local", file
	}
	if err := a.parse(p.execute(ctx, &a, args...)); err != nil {
		a.Exit, a.Stderr = -1, fmt.Sprintf("%s: output that can't be read: %v", a.Stderr, err)
	}
	p.log.add(entry{Room: room, Replica: replica, Answer: &a})
}

// execute notes in a how the program ended.
func (p *probe) execute(ctx context.Context, a *answer, args ...string) (stdout []byte) {
	cmd := exec.CommandContext(ctx, p.program, args...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	a.Exit, a.Stderr = cmd.ProcessState.ExitCode(), stderr.String()
	if a.Exit < 0 {
		a.Stderr += err.Error()
	}
	return stdout
}

func (a *answer) parse(stdout []byte) error {
	for text := range bytes.Lines(stdout) {
		switch a.Command {
		case "bisect":
			return json.Unmarshal(text, &a.Report)
		case "rebuild":
			return a.parseRestore(text)
		}
		var l line
		if err := json.Unmarshal(text, &l); err != nil {
			return err
		}
		r := row{Pos: l.Pos, ID: l.ID, Hash: l.Hash}
		if a.Command == "cat" {
			r.Content = l.digest()
		}
		a.Rows = append(a.Rows, r)
	}
	return nil
}
