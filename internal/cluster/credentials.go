package cluster

import (
	"fmt"
	"slices"
	"time"
)

// MaxCredentials keeps a map within what a connection takes.
const MaxCredentials = 2000

// Credential is the map's note of a client's credential, by which it can be listed and revoked. It holds no secret.
type Credential struct {
	ID     string    `json:"id"`
	Name   string    `json:"name"`
	Roles  []string  `json:"roles"`
	Issued time.Time `json:"issued,omitzero"`
}

// Credential describes c's.
func (c *Config) Credential() Credential {
	return Credential{ID: c.ID, Name: c.Name, Roles: c.Role.Names()}
}

// Enrol notes a credential that has just been issued, in a map that isn't in force yet.
func (m *Map) Enrol(c Credential) error {
	if slices.ContainsFunc(m.Credentials, func(other Credential) bool { return other.ID == c.ID }) {
		return nil
	} else if len(c.Name) > maxNameLen {
		return fmt.Errorf("a credential's name has at most %d bytes", maxNameLen)
	} else if len(m.Credentials) >= MaxCredentials {
		return fmt.Errorf("a cluster has at most %d credentials: revoke some, or let servers share one", MaxCredentials)
	}
	c.Issued = time.Now().UTC().Truncate(time.Second)
	m.Credentials = append(m.Credentials, c)
	return nil
}
