package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// ChangesSince says in words what admins have changed between an earlier map and this one.
func (m *Map) ChangesSince(before *Map) (changes []string) {
	was, is := before.statements(), m.statements()
	for _, gone := range lacking(was, is) {
		changes = append(changes, "- "+gone)
	}
	for _, added := range lacking(is, was) {
		changes = append(changes, "+ "+added)
	}
	return changes
}

// Deletes reports whether the map has the nodes delete something that the one before keeps, or gives up a node's copies.
func (m *Map) Deletes(before *Map) bool {
	givesUp := slices.ContainsFunc(before.Nodes, func(n Node) bool {
		if now, named := m.Node(n.Name); named {
			return now.Credential != n.Credential
		}
		return m.Lost > before.Lost
	})
	return givesUp || m.Retention < before.Retention || m.KeepCases < before.KeepCases || m.Erased.Len() > before.Erased.Len()
}

// statements lists all that admins have decided, sorted. The map's other fields follow from these.
func (m *Map) statements() []string {
	all := []string{
		fmt.Sprint("copies ", m.Copies), fmt.Sprint("retention ", m.Retention), fmt.Sprint("level ", m.Level),
		fmt.Sprint("seal-after ", m.SealAfter), fmt.Sprint("keep-cases ", m.KeepCases), fmt.Sprint("copies lost at map ", m.Lost),
		fmt.Sprint("heal-after ", m.HealAfter), fmt.Sprint("bundles ", m.Bundles), fmt.Sprint("losses mended up to map ", m.Mended),
	}
	for _, n := range m.Nodes {
		all = append(all, fmt.Sprintf("node %s: %s at %s, zone %q, credential %s", n.Name, n.State, n.Addr, n.Zone, n.Credential))
		if n.Absent {
			all = append(all, fmt.Sprintf("node %s is absent", n.Name))
		}
		if n.Drained {
			all = append(all, fmt.Sprintf("node %s holds no room", n.Name))
		}
	}
	for _, c := range m.Credentials {
		all = append(all, fmt.Sprintf("credential %s: %q, %s", c.ID, c.Name, c.Grant()))
	}
	for _, id := range m.Revoked {
		all = append(all, "revoked "+id)
	}
	for tombstone := range slices.Chunk([]byte(m.Erased), tombstoneBytes) {
		all = append(all, fmt.Sprintf("erased room with SHA-256 %x", tombstone))
	}
	slices.Sort(all)
	return all
}

// lacking returns those of some statements that a sorted list doesn't have.
func lacking(some, sorted []string) []string {
	return slices.DeleteFunc(slices.Clone(some), func(statement string) bool {
		_, found := slices.BinarySearch(sorted, statement)
		return found
	})
}

// Grant says in words what the credential allows.
func (c Credential) Grant() string {
	grant := strings.Join(c.Roles, ", ")
	if c.Prefix != "" {
		grant += fmt.Sprintf(", for rooms that start with %q", c.Prefix)
	}
	if !c.Expires.IsZero() {
		grant += ", until " + c.Expires.Format(time.RFC3339)
	}
	return grant
}
