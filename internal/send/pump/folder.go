package pump

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/send/spool"
)

// createSpool falls back on the temporary folder for a service that has no
// home, or can't write there.
func (r *Recorder) createSpool() (err error) {
	o, id := &r.options, r.options.Destination.ID()
	if o.Spool == "" {
		if state := stateHome(); filepath.IsAbs(state) {
			o.Spool = filepath.Join(state, "splitpoint", "spool", id)
			if r.spool, err = spool.Create(o.Spool, id, o.SpoolBytes); err == nil {
				return nil
			}
		}
		o.Spool = filepath.Join(os.TempDir(), fmt.Sprintf("splitpoint-spool-%d-%s", os.Getuid(), id))
		r.spool, err = spool.CreatePrivate(o.Spool, id, o.SpoolBytes)
		return err
	}
	r.spool, err = spool.Create(o.Spool, id, o.SpoolBytes)
	return err
}

func stateHome() string {
	return cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(os.Getenv("HOME"), ".local", "state"))
}

// spoolID tells a spool folder from those of other host names and paths.
func spoolID(folder string) uint64 {
	host, _ := os.Hostname()
	path, _ := filepath.Abs(folder)
	return xxh3.HashString(host + "\x00" + path)
}
