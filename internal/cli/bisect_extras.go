package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/format/source"
)

// addExtras does what was asked for beside the verdict.
func (b *bisectCall) addExtras(ctx context.Context, asker *ask.Asker, v *render.Verdict) error {
	err := b.writeCase(ctx, asker, v)
	if b.htmlPath != "" {
		err = errors.Join(err, asker.AddScene(ctx, v))
	}
	return err
}

func (b *bisectCall) writeCase(ctx context.Context, asker *ask.Asker, v *render.Verdict) error {
	if b.casePath == "" {
		return nil
	}
	switch size, err := asker.WriteCase(ctx, v, b.casePath); {
	case errors.Is(err, ask.ErrNoCulprit):
		fmt.Fprintln(b.app.Stderr, err)
	case err != nil:
		return err
	default:
		noteExport(ctx, asker.Source, v.Room)
		b.sayCaseWritten(uint64(size))
	}
	return nil
}

func (b *bisectCall) writeKeptCase(ctx context.Context, src source.Source, annals *sweep.Annals, kept *sweep.Kept) error {
	if b.casePath == "" {
		return nil
	}
	content, err := annals.Case(ctx, kept)
	if err != nil {
		return err
	}
	if err := disk.WriteFile(b.casePath, content); err != nil {
		return fmt.Errorf("writing the case: %w", err)
	}
	noteExport(ctx, src, b.question.Room)
	b.sayCaseWritten(uint64(len(content)))
	return nil
}

func (b *bisectCall) sayCaseWritten(size uint64) {
	fmt.Fprintf(b.app.Stderr, "wrote %s (%s)\n", render.Name(b.casePath), humanize.Bytes(size))
}

func (b *bisectCall) writePage(v *render.Verdict) error {
	if b.htmlPath == "" {
		return nil
	}
	var page bytes.Buffer
	if err := v.HTML(&page); err != nil {
		return err
	}
	if err := disk.WriteFile(b.htmlPath, page.Bytes()); err != nil {
		return fmt.Errorf("writing the page: %w", err)
	}
	fmt.Fprintf(b.app.Stderr, "wrote %s\n", render.Name(b.htmlPath))
	return nil
}
