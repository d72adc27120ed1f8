package protocol

import (
	"slices"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
)

// One rule keeps a credential to its prefix: a call that names a room outside it is denied, and no reply
// names one. Each method has a Guard that applies the rule, and logs the access, so handlers know of neither.
// A method with no Guard is closed to any credential with a prefix.

// Guard stands between a caller and a handler, which it calls as answer.
type Guard[Request, Reply any] func(from *wire.Session, request Request, answer func(Request) (Reply, error)) (Reply, error)

// Guarded returns the method with a guard.
func (m Method[Request, Reply]) Guarded(guard Guard[Request, Reply]) Method[Request, Reply] {
	m.guard, m.KeepsToPrefix = guard, true
	return m
}

// Roomless is for a method whose request and reply name no room.
func (m Method[Request, Reply]) Roomless() Method[Request, Reply] {
	m.KeepsToPrefix = true
	return m
}

// Unlogged is the action of a call that gives out no key, payload or value.
const Unlogged trail.Action = ""

// About is for a method whose reply concerns only the rooms that its request names.
func (m Method[Request, Reply]) About(action trail.Action, rooms func(Request) []string) Method[Request, Reply] {
	return m.Guarded(func(from *wire.Session, request Request, answer func(Request) (Reply, error)) (none Reply, _ error) {
		if err := admit(from, action, rooms(request)); err != nil {
			return none, err
		}
		return answer(request)
	})
}

func admit(from *wire.Session, action trail.Action, rooms []string) error {
	for _, room := range rooms {
		if err := from.CheckRoom(room); err != nil {
			return err
		}
	}
	if action != Unlogged {
		for _, room := range rooms {
			from.Note(action, room)
		}
	}
	return nil
}

// AdmitListing is for the guard of a list of one room's things, or with no room of all that the caller may see.
func AdmitListing(from *wire.Session, room string) error {
	if room != "" {
		return admit(from, trail.Read, []string{room})
	}
	from.Note(trail.List, "")
	return nil
}

// RoomsOf returns the room of each item.
func RoomsOf[T any](items []T, room func(T) string) []string {
	rooms := make([]string, len(items))
	for i := range items {
		rooms[i] = room(items[i])
	}
	return rooms
}

// Within returns the items whose rooms a prefix covers. It leaves the slice as it is.
func Within[T any](prefix cluster.Prefix, items []T, room func(T) string) []T {
	if prefix == "" {
		return items
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !prefix.Covers(room(item)) })
}

// NamesWithin is Within for rooms' names.
func NamesWithin(prefix cluster.Prefix, rooms []string) []string {
	return Within(prefix, rooms, func(room string) string { return room })
}

// Within returns a cursor that names no room outside a prefix, and skips none inside it.
func (c Cursor) Within(prefix cluster.Prefix) Cursor {
	switch {
	case c.From == "" || prefix.Covers(c.From):
	case c.From < string(prefix):
		c.From = string(prefix)
	default:
		c.From = ""
	}
	return c
}

// AdmitPack is Append's guard. A node logs a pack before it looks inside, so it takes all of one or none.
func AdmitPack(from *wire.Session, packed []byte) error {
	rooms, err := pack.Rooms(packed)
	if err != nil {
		return err
	}
	return admit(from, Unlogged, rooms)
}

func roomsOfParts(parts []Part) []string {
	return RoomsOf(parts, func(p Part) string { return p.Log.Room })
}

func (r HeadRequest) rooms() []string    { return r.Rooms }
func (r SeekRequest) rooms() []string    { return roomsOfParts(r.Parts) }
func (r MarkRequest) rooms() []string    { return []string{r.Room} }
func (r RoomMarks) rooms() []string      { return []string{r.Room} }
func (r CompareRequest) rooms() []string { return []string{r.Log.Room} }
func (r ExportNotice) rooms() []string   { return []string{r.Room} }
func (id KeepsakeID) rooms() []string    { return []string{id.Room} }

func guardOpen(from *wire.Session, request OpenRequest, answer func(OpenRequest) (OpenReply, error)) (OpenReply, error) {
	outcomes := sift(from, &request.Logs, func(o Opening) string { return o.Log.Room })
	reply, err := answer(request)
	if err == nil {
		reply.Logs = withRefusals(reply.Logs, outcomes, func(refusal Outcome) Opened { return Opened{Outcome: refusal} })
	}
	return reply, err
}

func guardDeclare(from *wire.Session, request DeclareRequest, answer func(DeclareRequest) (DeclareReply, error)) (DeclareReply, error) {
	outcomes := sift(from, &request.Logs, func(c LogClaim) string { return c.Log.Room })
	reply, err := answer(request)
	if err == nil {
		reply.Logs = withRefusals(reply.Logs, outcomes, func(refusal Outcome) Outcome { return refusal })
	}
	return reply, err
}

// sift takes the logs outside the prefix out of a batch, and returns an outcome for each that it had, or none with no prefix.
// Each is refused by itself, so that a server which strays from its prefix goes on recording its other rooms.
func sift[Log any](from *wire.Session, logs *[]Log, room func(Log) string) []Outcome {
	if from.Prefix == "" {
		return nil
	}
	outcomes := make([]Outcome, len(*logs))
	for i, log := range *logs {
		if err := from.CheckRoom(room(log)); err != nil {
			outcomes[i].Refused = err.Error()
		}
	}
	*logs = Within(from.Prefix, *logs, room)
	return outcomes
}

// withRefusals puts sift's refusals in their places among the other logs' answers.
func withRefusals[Answer any](answers []Answer, outcomes []Outcome, refuse func(Outcome) Answer) []Answer {
	if len(outcomes) <= len(answers) {
		return answers
	}
	all := make([]Answer, len(outcomes))
	for i, outcome := range outcomes {
		if outcome.Refused != "" {
			all[i] = refuse(outcome)
		} else {
			all[i], answers = answers[0], answers[1:]
		}
	}
	return all
}

// The next three lists are in order of room. Each is made to begin at the prefix, and so ends at the first room outside it.

func guardRooms(from *wire.Session, request RoomsRequest, answer func(RoomsRequest) (RoomsReply, error)) (RoomsReply, error) {
	from.Note(trail.List, "")
	request.From = max(request.From, string(from.Prefix))
	reply, err := answer(request)
	shown := NamesWithin(from.Prefix, reply.Rooms)
	reply.Rooms, reply.More = shown, reply.More && len(shown) == len(reply.Rooms)
	return reply, err
}

func guardSilentLogs(from *wire.Session, after SilentLog, answer func(SilentLog) ([]SilentLog, error)) ([]SilentLog, error) {
	if after.Log.Room < string(from.Prefix) {
		after = SilentLog{Log: LogID{Room: string(from.Prefix)}}
	}
	page, err := answer(after)
	return Within(from.Prefix, page, func(l SilentLog) string { return l.Log.Room }), err
}

func guardKeepsakes(from *wire.Session, request KeepsakesRequest, answer func(KeepsakesRequest) (KeepsakesReply, error)) (KeepsakesReply, error) {
	if err := AdmitListing(from, request.Room); err != nil {
		return KeepsakesReply{}, err
	}
	if request.After.Room < string(from.Prefix) {
		request.After = KeepsakeID{Room: string(from.Prefix)}
	}
	reply, err := answer(request)
	shown := Within(from.Prefix, reply.Keepsakes, func(k Keepsake) string { return k.Room })
	reply.Keepsakes, reply.More = shown, reply.More && len(shown) == len(reply.Keepsakes)
	return reply, err
}

func guardStatus[Request any](from *wire.Session, request Request, answer func(Request) (NodeStatus, error)) (NodeStatus, error) {
	status, err := answer(request)
	status.Damage = Within(from.Prefix, status.Damage, Damage.room)
	return status, err
}

func guardVerify(from *wire.Session, request None, answer func(None) (Verified, error)) (Verified, error) {
	verified, err := answer(request)
	verified.Damage = Within(from.Prefix, verified.Damage, Damage.room)
	return verified, err
}

func (d Damage) room() string { return d.Room }
