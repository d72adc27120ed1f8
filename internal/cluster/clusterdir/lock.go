package clusterdir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"example.com/splitpoint/internal/base/disk"
)

// ErrInUse reports a folder that another process runs from.
var ErrInUse = errors.New("already running")

// ExitGrace is how long a process that was just killed may hold on to its lock and its port.
const ExitGrace = 3 * time.Second

// Claim makes this process the only one that runs from dir, until release is
// called or it ends, and writes its pid there.
func Claim(ctx context.Context, dir string) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	waiting, cancel := context.WithTimeout(ctx, ExitGrace)
	defer cancel()
	if _, err := lock.TryLockContext(waiting, 10*time.Millisecond); err != nil {
		if ctx.Err() == nil && errors.Is(err, context.DeadlineExceeded) {
			err = ErrInUse
		}
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	release = func() { lock.Close() }
	path, pid := filepath.Join(dir, PidFile), fmt.Appendln(nil, os.Getpid())
	if err = disk.WriteFile(path, pid); err != nil {
		// This reuses the old file's space. A node on a full disk must start, to serve and to expire records.
		err = os.WriteFile(path, pid, 0o600)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// InUse reports whether some process has claimed dir.
func InUse(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}
