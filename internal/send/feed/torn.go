package feed

import "fmt"

// unnamedReplica stands for the replica of a line that named only its room. Its log is left open, which refuses the room.
const unnamedReplica = "(unnamed)"

// markTornRooms gives that log to each room in which no other bears the loss of such a line.
func (f *feeder) markTornRooms() error {
	if len(f.torn) == 0 {
		return nil
	}
	doubted := map[string]bool{}
	for name, l := range f.logs {
		doubted[name.room] = doubted[name.room] || f.inDoubt(l)
	}
	for room, number := range f.torn {
		if doubted[room] {
			continue
		}
		delete(f.torn, room)
		f.warn(fmt.Errorf("line %d may be of any replica of room %q, so the room stays open until an end line names its replica %q", number, room, unnamedReplica))
		if err := f.stop(logName{room, unnamedReplica}, &fedLog{}); err != nil {
			return err
		}
	}
	return nil
}
