package protocol

import "example.com/splitpoint/internal/cluster"

// Scope stands for a credential's prefix where the hearer may not know that. The zero one has all rooms.
type Scope struct {
	Bytes  int
	Digest RoomDigest
}

// ScopeOf returns a prefix's.
func ScopeOf(prefix cluster.Prefix) Scope {
	if prefix == "" {
		return Scope{}
	}
	return Scope{len(prefix), DigestOfRoom(string(prefix))}
}

// MayMeet reports whether some room may have both the scope's prefix and another. A digest doesn't tell what a longer one begins with.
func (s Scope) MayMeet(prefix string) bool { return s.Bytes > len(prefix) || s.Covers(prefix) }

// Covers reports whether a room has the prefix.
func (s Scope) Covers(room string) bool {
	return s.Bytes <= 0 || s.Bytes <= len(room) && DigestOfRoom(room[:s.Bytes]) == s.Digest
}
