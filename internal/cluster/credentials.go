package cluster

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/big"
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
	Limits
}

// Credential describes c's.
func (c *Config) Credential() Credential {
	return Credential{ID: c.ID, Name: c.Name, Roles: c.Role.Names(), Limits: c.Limits}
}

// Enrol notes a credential that has just been issued, in a map that isn't in force yet.
func (m *Map) Enrol(c Credential) error {
	m.revokeLongExpired()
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

// revokeLongExpired keeps expired credentials from filling the list. It leaves them a day, in case this clock is wrong.
func (m *Map) revokeLongExpired() {
	for _, c := range slices.Clone(m.Credentials) {
		if c.Expired() && time.Since(c.Expires) > 24*time.Hour {
			m.Revoke(c.ID)
		}
	}
}

// An ID says under which map its credential was issued, so that a map can revoke old ones by not listing them.
// The admin's and those of earlier releases are 20 random bytes instead, which no map forgets.
//
//	| 0x5f, 0x01 | version: 6, big-endian | random: 10 |
const serialMark, serialLen, versionBits = 0x5f01, 18, 48

func newSerial(version uint64) *big.Int {
	serial := make([]byte, serialLen)
	_, _ = rand.Read(serial) // it never fails
	binary.BigEndian.PutUint64(serial, serialMark<<versionBits|version)
	return new(big.Int).SetBytes(serial)
}

// issuedUnder returns the version in an ID, or zero.
func issuedUnder(id string) uint64 {
	serial, err := hex.DecodeString(id)
	if err != nil || len(serial) != serialLen || binary.BigEndian.Uint16(serial) != serialMark {
		return 0
	}
	return binary.BigEndian.Uint64(serial) & (1<<versionBits - 1)
}

// Revokes reports whether a credential no longer counts.
func (m *Map) Revokes(id string) bool {
	if issued := issuedUnder(id); issued > 0 && issued <= m.Forgotten {
		return !slices.ContainsFunc(m.Credentials, func(c Credential) bool { return c.ID == id }) &&
			!slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Credential == id })
	}
	return slices.Contains(m.Revoked, id)
}

// mostRevoked keeps a map within what a connection takes.
const mostRevoked = 4096

// Revoke ends a client's credential, or one whose node has been taken out, in a map that isn't in force yet.
func (m *Map) Revoke(id string) {
	m.Credentials = slices.DeleteFunc(m.Credentials, func(c Credential) bool { return c.ID == id })
	if m.Revokes(id) {
		return
	}
	if m.Revoked = append(m.Revoked, id); len(m.Revoked) <= mostRevoked {
		return
	}
	// Only the oldest go, so that a credential which is on its way into the map isn't taken for revoked.
	oldest := slices.MinFunc(m.Revoked, func(a, b string) int { return cmp.Compare(issuedUnder(a)-1, issuedUnder(b)-1) }) // zero last
	m.Forgotten = max(m.Forgotten, issuedUnder(oldest))
	m.Revoked = slices.DeleteFunc(m.Revoked, func(id string) bool { return issuedUnder(id) > 0 && issuedUnder(id) <= m.Forgotten })
}
