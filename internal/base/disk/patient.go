package disk

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Patient is a file system that repeats the reads which fail, so that a hiccup isn't taken for a bad sector.
type Patient struct {
	FS
	left atomic.Int64
}

// WaitAtMost sets how long all later reads together may wait.
func (p *Patient) WaitAtMost(total time.Duration) { p.left.Store(int64(total)) }

func (p *Patient) insist(read func() error) error {
	for pause := time.Millisecond; ; pause = min(2*pause, time.Second) {
		if err := read(); !Unreadable(err) || p.left.Add(-int64(pause)) < 0 {
			return err
		}
		time.Sleep(pause)
	}
}

// Open implements FS.
func (p *Patient) Open(name string, options ...vfs.OpenOption) (File, error) {
	var file File
	if err := p.insist(func() (err error) { file, err = p.FS.Open(name, options...); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

type patientFile struct {
	File
	fs *Patient
}

func (f patientFile) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.fs.insist(func() (err error) { n, err = f.File.ReadAt(b, offset); return err })
	return n, err
}
