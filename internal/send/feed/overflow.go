package feed

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
)

// overflow keeps lines that wait to be printed in a file with no name, or in memory once that has failed. The zero value is empty.
type overflow struct {
	file *os.File
	size int64
	rest []byte
}

func (o *overflow) add(lines []byte) {
	if o.file == nil && o.rest == nil {
		o.file, _ = createUnnamed("splitpoint-acks-") // or nil
	}
	if o.file != nil && o.rest == nil {
		written, _ := o.file.Write(lines)
		o.size, lines = o.size+int64(written), lines[written:]
	}
	o.rest = append(o.rest, lines...)
}

// drain gives each line, and closes the file.
func (o *overflow) drain(take func(line []byte)) error {
	var all io.Reader = bytes.NewReader(o.rest)
	if o.file != nil {
		defer o.file.Close()
		all = io.MultiReader(io.NewSectionReader(o.file, 0, o.size), all)
	} else if o.rest == nil {
		return nil
	}
	for in := bufio.NewReader(all); ; {
		line, err := in.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("can't read acknowledgements back: %w", err)
		}
		take(line)
	}
}

// createUnnamed makes a file under $TMPDIR that goes when it is closed.
func createUnnamed(prefix string) (*os.File, error) {
	file, err := os.CreateTemp("", prefix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
