package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/wire"
)

// An expectation is an operator's word that a build is meant to differ from others. Nodes don't look inside one.
//
// They are few, so every node keeps them all. One is saved once a quorum has fsynced it, a reader merges the
// lists of a quorum that has caught up, and each round of repair copies what a node lacks. A withdrawal is a newer version.

// ExpectationsLevel is the level from which a cluster has expectations.
const ExpectationsLevel cluster.Level = 3

// The calls about expectations.
var (
	// PutExpectation returns once one, or a newer version of it, is fsynced. Its handler asks MayExpect.
	PutExpectation   = method[Expectation, None](90, "put expectation", cluster.RoleReader, 16<<10).About(Unlogged, func(e Expectation) []string { return []string{string(e.Prefix)} })
	ListExpectations = method[None, ExpectationsReply](91, "list expectations", readers, 256).Guarded(guardExpectations)
)

// The limits on expectations.
const (
	MaxExpectations     = 256 // that are kept, withdrawn ones too
	MaxExpectationBytes = 1024
	MaxExpectationLife  = 90 * 24 * time.Hour
	// ExpectationsLag is how old a list a sweeper may go by, unless it can't get a newer.
	ExpectationsLag = time.Second
)

// ErrNoExpectations is for a cluster whose level is too low.
var ErrNoExpectations = errors.New("the cluster keeps expectations only after `admin upgrade`")

// ErrMayNotExpect is for a credential that fails MayExpect.
var ErrMayNotExpect = errors.New("that takes the cluster's operator.json, cluster.json or admin.json")

// MayExpect reports whether a credential may change expectations. One that can read and record could silence a room's pages anyway.
func MayExpect(role cluster.Role) bool {
	const client = cluster.RoleReader | cluster.RoleRecorder
	return role&(cluster.RoleOperator|cluster.RoleAdmin) != 0 || role&client == client
}

// Expectation is one version of one. Its prefix, its build and its path name it. Times are Unix seconds, by the nodes' clocks.
type Expectation struct {
	Prefix    cluster.Prefix `cbor:"1,keyasint,omitempty"` // of the rooms that it is for
	Build     string         `cbor:"2,keyasint"`
	Path      string         `cbor:"3,keyasint"`
	Version   uint64         `cbor:"4,keyasint"`
	Until     int64          `cbor:"5,keyasint"` // it is for the records through then
	Withdrawn bool           `cbor:"6,keyasint,omitempty"`
	// Latest is the greatest Until of any version. It is forgotten once the records of that time have expired.
	Latest int64 `cbor:"7,keyasint"`
}

// Validate checks the limits on one.
func (e Expectation) Validate() error {
	if e.Build == "" || e.Path == "" || len(e.Build) > MaxExpectationBytes || len(e.Path) > MaxExpectationBytes {
		return fmt.Errorf("an expectation's build and path have 1 to %d bytes each", MaxExpectationBytes)
	}
	return nil
}

func (e Expectation) compareName(other Expectation) int {
	return cmp.Or(cmp.Compare(e.Prefix, other.Prefix), cmp.Compare(e.Build, other.Build), cmp.Compare(e.Path, other.Path))
}

// supersedes reports whether one replaces another of its name. Of two that were written at once, the one that silences less does.
func (e Expectation) supersedes(old Expectation) bool {
	if e.Version == old.Version && e.Withdrawn != old.Withdrawn {
		return e.Withdrawn
	}
	return cmp.Or(cmp.Compare(e.Version, old.Version), cmp.Compare(old.Until, e.Until), cmp.Compare(e.Latest, old.Latest)) > 0
}

// Expectations has at most one of each name, in order. Its methods don't change it.
type Expectations []Expectation

// Find returns the version that a list has of an expectation.
func (list Expectations) Find(named Expectation) (_ Expectation, found bool) {
	if i, found := slices.BinarySearchFunc(list, named, Expectation.compareName); found {
		return list[i], true
	}
	return Expectation{}, false
}

// With returns the newest version of each in two lists.
func (list Expectations) With(others ...Expectation) Expectations {
	list = slices.Clone(list)
	for _, e := range others {
		if i, found := slices.BinarySearchFunc(list, e, Expectation.compareName); !found {
			list = slices.Insert(list, i, e)
		} else if e.supersedes(list[i]) {
			list[i] = e
		}
	}
	return list
}

// Kept returns those that may still bear on a retained record.
func (list Expectations) Kept(m *cluster.Map, now time.Time) Expectations {
	return slices.DeleteFunc(slices.Clone(list), func(e Expectation) bool { return now.Sub(time.Unix(e.Latest, 0)) > m.Retention+time.Hour })
}

// ExpectationsReply answers ListExpectations.
type ExpectationsReply struct {
	Expectations Expectations
	Ready        bool  // the node has caught up with those that were saved on it
	Now          int64 // by its wall clock, in Unix seconds
}

// guardExpectations leaves those that are for some room of the caller's.
func guardExpectations(from *wire.Session, request None, answer func(None) (ExpectationsReply, error)) (ExpectationsReply, error) {
	reply, err := answer(request)
	reply.Expectations = slices.DeleteFunc(slices.Clone(reply.Expectations), func(e Expectation) bool {
		return !from.Prefix.Covers(string(e.Prefix)) && !e.Prefix.Covers(string(from.Prefix))
	})
	return reply, err
}
