package casefile

import (
	"context"
	"errors"
	"io"
	"os"

	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
)

// Decode opens the case in a file's content, for as long as use runs.
func Decode(ctx context.Context, content []byte, use func(*Case) error) error {
	scratch, err := namelessFile()
	if err != nil {
		return err
	}
	if _, err := scratch.WriteAt(content, 0); err != nil {
		return errors.Join(err, scratch.Close())
	}
	file, err := archive.OpenFile(ctx, scratch, nil)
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
}

func contentOf(ctx context.Context, src source.Source, plan archive.Plan) ([]byte, error) {
	scratch, err := namelessFile()
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	written, err := archive.WriteInto(ctx, scratch, src, plan)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(scratch, 0, written.Bytes))
}

// namelessFile returns one that goes with its process, however that ends. No erasure would reach a case that was left behind.
func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "splitpoint-case-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
