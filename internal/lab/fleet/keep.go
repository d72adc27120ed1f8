package fleet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// mostWrongKept bounds what a program that is always wrong leaves behind unasked.
const mostWrongKept = 50

// keeper names the files in which misses are kept. A day's timing never repeats, so a wrong answer is kept even if no folder was given.
type keeper struct {
	mu        sync.Mutex
	count     int
	temporary string // made for the first wrong answer
}

// place returns ROOMS/GRADE-ROOM-N in some folder, or nothing if the answer isn't to be kept.
func (k *keeper) place(a *answer, folder string) (_ string, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !a.missed() || folder == "" && (a.Grade != Wrong || k.count == mostWrongKept) {
		return "", nil
	}
	if folder == "" {
		if k.temporary == "" {
			if k.temporary, err = os.MkdirTemp("", "splitpoint-wrong-"); err != nil {
				return "", err
			}
		}
		folder = k.temporary
	}
	k.count++
	folder = filepath.Join(folder, string(a.Rooms))
	return filepath.Join(folder, fmt.Sprintf("%s-%s-%d", a.Grade, a.Room, k.count)), os.MkdirAll(folder, 0o700)
}

// keep writes a miss's question, answer and truth, and beside them its room's export or why there is none.
func (o *onCall) keep(a *answer) error {
	path, err := o.keeper.place(a, o.day.ExportMissedTo)
	if path == "" || err != nil {
		return err
	}
	miss := struct {
		*answer
		NoExport string `json:"no_export,omitempty"`
	}{answer: a}
	if a.Grade != Right { // to export the slow would make more of them slow
		if _, _, err := o.run("export", a.Room, "--out", path+".split"); err != nil {
			miss.NoExport = err.Error()
		}
	}
	text, err := json.MarshalIndent(miss, "", " ")
	if err != nil {
		return err
	}
	a.keptIn = path + ".json"
	return os.WriteFile(a.keptIn, text, 0o600)
}
