package history

import "fmt"

// Limits on a list of a room's replicas.
const (
	MaxMembers      = 10_000
	MaxMembersBytes = 1 << 20 // all the names together
)

// CheckMembers fails for a list that is past them.
func CheckMembers(members []string) error {
	size := 0
	for _, name := range members {
		size += len(name)
	}
	if len(members) > MaxMembers || size > MaxMembersBytes {
		return fmt.Errorf("%d members with names of %d bytes are past the limit of %d members and %d MiB", len(members), size, MaxMembers, MaxMembersBytes>>20)
	}
	return nil
}
