package cluster

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// Prefix is the start of the names of the rooms that a credential reaches. The empty one covers all.
type Prefix string

// Covers reports whether a room lies within the prefix.
func (p Prefix) Covers(room string) bool { return strings.HasPrefix(room, string(p)) }

const maxPrefixBytes = 128

// Limits narrow what a credential's roles allow. The zero Limits narrow nothing.
type Limits struct {
	Prefix  Prefix    `json:"prefix,omitempty"`
	Expires time.Time `json:"expires,omitzero"` // in whole seconds
}

// Expired reports whether the credential has ended, by this machine's clock.
func (l Limits) Expired() bool { return !l.Expires.IsZero() && !time.Now().Before(l.Expires) }

// check reports why a credential with some roles can't have the limits under a map.
func (l Limits) check(role Role, m *Map) error {
	switch {
	case l == Limits{}:
		return nil
	case m.Level == 0:
		return errors.New("a credential can have a prefix or expire only after `admin upgrade`")
	case !l.Expires.IsZero() && role != RoleReader:
		return errors.New("only a reader's credential can expire, so that no forgotten renewal stops capture or alerts")
	case role&(RoleOperator|RoleNode|RoleAdmin) != 0:
		return errors.New("only recorders, readers and sweepers can have a prefix: an operator's seal gives up a recorder for all rooms")
	case len(l.Prefix) > maxPrefixBytes || !utf8.ValidString(string(l.Prefix)):
		return fmt.Errorf("a prefix is UTF-8 text of at most %d bytes", maxPrefixBytes)
	}
	return nil
}

// A certificate lists its limits among its roles, as organizational units. Every release grants nothing to a
// certificate with a unit that it doesn't know, so one that can't enforce a limit refuses all its calls.
const (
	prefixUnit  = "prefix"  // =HEX
	expiresUnit = "expires" // =RFC 3339
)

func unitsOf(role Role, l Limits) []string {
	units := role.Names()
	if l.Prefix != "" {
		units = append(units, prefixUnit+"="+hex.EncodeToString([]byte(l.Prefix)))
	}
	if !l.Expires.IsZero() {
		units = append(units, expiresUnit+"="+l.Expires.UTC().Format(time.RFC3339))
	}
	return units
}

// parseUnits returns no role unless it understands them all.
func parseUnits(units []string) (role Role, l Limits) {
	var roles []string
	for _, unit := range units {
		var err error
		switch name, value, _ := strings.Cut(unit, "="); name {
		case prefixUnit:
			var prefix []byte
			prefix, err = hex.DecodeString(value)
			l.Prefix = Prefix(prefix)
		case expiresUnit:
			l.Expires, err = time.Parse(time.RFC3339, value)
		default:
			roles = append(roles, unit)
		}
		if err != nil {
			return 0, Limits{}
		}
	}
	role, _ = ParseRole(roles...) // which is none if one is unknown
	return role, l
}
