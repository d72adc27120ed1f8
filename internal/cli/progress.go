package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// progressDelay keeps the bar out of work that is over before anyone wonders.
const progressDelay = 500 * time.Millisecond

// progress is a bar on standard error, drawn only on a terminal. It is safe
// for concurrent use.
type progress struct {
	terminal io.Writer // nil if nothing is to be drawn
	label    string
	start    time.Time

	mu      sync.Mutex
	bar     *progressbar.ProgressBar
	stopped bool
}

// startProgress begins a bar. Stop it before printing anything else.
func (app *App) startProgress(label string) *progress {
	p := &progress{label: label, start: time.Now()}
	if isTerminal(app.Stderr) {
		p.terminal = app.Stderr
	}
	return p
}

// startQuietProgress is startProgress for work that prints as it goes. It
// draws only if the output goes to a file, since a pipe may end on the terminal too.
func (app *App) startQuietProgress(label string) *progress {
	if file, ok := app.Stdout.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return app.startProgress(label)
		}
	}
	return &progress{}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Update says how far the work has got, in any unit. The total may change.
func (p *progress) Update(done, total int64) {
	if p.terminal == nil || total <= 0 || time.Since(p.start) < progressDelay {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return
	}
	const steps = 1000
	if p.bar == nil {
		p.bar = progressbar.NewOptions(steps, progressbar.OptionSetWriter(p.terminal),
			progressbar.OptionSetDescription(p.label), progressbar.OptionThrottle(100*time.Millisecond))
	}
	// The library stops drawing a bar that has once been full. A bar that can't be drawn fails no work.
	_ = p.bar.Set(min(int(steps*float64(done)/float64(total)), steps-1))
}

// Stage returns Update for one stage of the work, whose bar replaces any other's.
func (p *progress) Stage(label string) func(done, total int64) {
	return func(done, total int64) {
		p.mu.Lock()
		if p.label != label && p.bar != nil && !p.stopped {
			_ = p.bar.Clear()
			p.bar = nil
		}
		p.label = label
		p.mu.Unlock()
		p.Update(done, total)
	}
}

// Print writes a line in the bar's place. The bar comes back with the next Update.
func (p *progress) Print(w io.Writer, line string) {
	_ = p.Aside(func() error { // narration that can't be written fails no work
		_, err := fmt.Fprintln(w, line)
		return err
	})
}

// Aside is Print, for output whose failure matters.
func (p *progress) Aside(write func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	return write()
}

// Stop erases the bar. It may be called again.
func (p *progress) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bar != nil && !p.stopped {
		_ = p.bar.Clear()
	}
	p.stopped = true
}
