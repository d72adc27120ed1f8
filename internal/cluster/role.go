package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// Role is a set of permissions. A credential has one or more.
type Role uint8

// The roles.
const (
	RoleRecorder Role = 1 << iota // writes logs
	RoleReader                    // reads logs, marks and status
	RoleSweeper                   // writes marks
	RoleNode                      // serves, and repairs other nodes
	RoleAdmin                     // changes the cluster, and seals logs
	RoleOperator                  // seals logs

	AnyRole = RoleRecorder | RoleReader | RoleSweeper | RoleNode | RoleAdmin | RoleOperator
)

var roleNames = []string{"recorder", "reader", "sweeper", "node", "admin", "operator"}

// ParseRole returns the union of the named roles.
func ParseRole(names ...string) (Role, error) {
	var role Role
	for _, name := range names {
		i := slices.Index(roleNames, name)
		if i < 0 {
			return 0, fmt.Errorf("unknown role %q: want one of %s", name, strings.Join(roleNames, ", "))
		}
		role |= 1 << i
	}
	return role, nil
}

// Names lists the roles in r.
func (r Role) Names() []string {
	var names []string
	for i, name := range roleNames {
		if r&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (r Role) String() string { return strings.Join(r.Names(), ", ") }

// OnlySweeps reports whether a credential is a sweeper's, and not one that may do everything, with which people ask and nodes save.
func (r Role) OnlySweeps() bool { return r&RoleSweeper != 0 && r&(RoleAdmin|RoleNode) == 0 }
