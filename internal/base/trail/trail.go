// Package trail logs who did what to which room, in a bounded number of lines.
//
// Each line has the message "access", and the fields who, from and action. Its values are only ever
// attributes, which slog's handlers quote, so no name can begin a line or a field of its own.
package trail

import (
	"hash/maphash"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// Period is how long a line stands for its repeats.
	Period = 10 * time.Minute
	// MostLines is how many lines one visitor's reads get in a Period, and so do each of their other actions.
	MostLines = 10_000
	// mostTextBytes has room for any room's name.
	mostTextBytes = 4096
)

// Action is what a visitor did, or tried.
type Action string

// The actions. The first four are for Note, and the rest for Change.
const (
	Read   Action = "read"
	Export Action = "export"
	List   Action = "list"
	Denied Action = "denied"

	Seal     Action = "seal"
	WriteOff Action = "write-off"
	Propose  Action = "propose"
	Expect   Action = "expect"
	Withdraw Action = "withdraw"
)

// Visitor is who acts, and from where.
type Visitor struct {
	Name string
	ID   string // of their credential, if they have one
	Addr string // host:port
	// Sweeps says that it is their job to read every room, so that naming each would tell nothing.
	Sweeps bool
}

// Trail is safe for concurrent use.
type Trail struct {
	log  *slog.Logger
	seed maphash.Seed

	mu     sync.Mutex
	began  time.Time // this Period
	logged map[account]map[uint64]bool
}

// account has lines of its own, so that nobody's flood hides what another does.
type account struct {
	name, id string
	action   Action
}

// New returns a Trail that writes to log.
func New(log *slog.Logger) *Trail { return &Trail{log: log, seed: maphash.MakeSeed()} }

// Note logs an action on a room, or on none, unless this Period has that line. Past MostLines, and for a
// sweeper's reads, one line with any_room stands for all rooms. So the log may overstate, but leaves nothing out.
func (t *Trail) Note(who Visitor, action Action, room string) {
	switch isNew, anyRoom := t.enter(who, action, room); {
	case !isNew:
	case anyRoom:
		t.Change(who, action, "any_room", true)
	case room == "":
		t.Change(who, action)
	default:
		t.Change(who, action, "room", clip(room))
	}
}

func (t *Trail) enter(who Visitor, action Action, room string) (isNew, anyRoom bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.began) >= Period {
		t.began, t.logged = time.Now(), map[account]map[uint64]bool{}
	}
	key := account{who.Name, who.ID, action}
	if t.logged[key] == nil {
		t.logged[key] = map[uint64]bool{}
	}
	logged := t.logged[key]
	line := maphash.Comparable(t.seed, [2]string{who.host(), room})
	if logged[line] {
		return false, false
	}
	anyRoom = who.Sweeps && action == Read || len(logged) >= MostLines
	if anyRoom {
		line = maphash.String(t.seed, who.host())
	}
	isNew = !logged[line]
	logged[line] = true
	return isNew, anyRoom
}

// Change logs an action every time. Its details are as slog takes them.
func (t *Trail) Change(who Visitor, action Action, details ...any) {
	fields := []any{"who", clip(who.Name)}
	if who.ID != "" {
		fields = append(fields, "id", who.ID)
	}
	fields = append(fields, "from", who.host(), "action", string(action))
	t.log.Info("access", append(fields, details...)...)
}

// host leaves out the port, which is new with each connection.
func (v Visitor) host() string {
	host, _, _ := net.SplitHostPort(v.Addr) // an address that isn't TCP's has none
	return host
}

func clip(text string) string { return text[:min(len(text), mostTextBytes)] }
