package protocol

import "hash/fnv"

// RoomDigest stands for a room in a call that is too short for its name, or whose hearer may not know that. None is zero.
type RoomDigest uint64

// DigestOfRoom returns a room's.
func DigestOfRoom(room string) RoomDigest {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(room))
	return RoomDigest(max(sum.Sum64(), 1))
}
