package casefile

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Encode returns the content of the file that Write would save.
func Encode(ctx context.Context, src source.Source, report *verdict.Report, r reducer.Reducer) (content []byte, _ error) {
	err := withScratchPath(func(path string) error {
		_, err := Write(ctx, path, src, report, r)
		if err == nil {
			content, err = os.ReadFile(path)
		}
		return err
	})
	return content, err
}

// Decode opens the case in a file's content, for as long as use runs.
func Decode(ctx context.Context, content []byte, use func(*Case) error) error {
	return withScratchPath(func(path string) error {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
		file, err := archive.Open(ctx, path, nil)
		if err != nil {
			return err
		}
		defer file.Close()
		c, err := From(file)
		if err != nil {
			return err
		} else if c == nil {
			return errors.New("the file is not a case")
		}
		return use(c)
	})
}

func withScratchPath(work func(path string) error) error {
	dir, err := os.MkdirTemp("", "splitpoint-case-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return work(filepath.Join(dir, "case"))
}
