package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

func TestLaterClaimsWaitForATrimAndSurviveACrashAtAnyTime(t *testing.T) {
	for name, meanwhile := range map[string]func(*Store){
		"nothing":     func(*Store) {},
		"a trim":      func(s *Store) { Check(s.log.trim()) },
		"an eviction": func(s *Store) { s.journal.evict(); s.journal.evict(); Check(s.log.trim()) },
	} {
		fs := vfs.NewCrashableMem()
		s := openOn(t, fs)
		for epoch := range uint64(3) {
			Check(s.Claim([]Claim{{RunID{"r", "a", 1 + epoch}, []byte("claim")}}))
		}
		runs, _, err := loadRuns(s.index, "r")
		Check(err)
		Equal(t, "the runs in the index", len(runs), 1)
		meanwhile(s)
		Equal(t, "the runs after "+name+" and a crash", len(Must(openOn(t, fs.CrashClone(vfs.CrashCloneCfg{})).Log("r", "a")).Logs[0].Runs), 3)
	}
}
