package registrar

import (
	"context"
	"errors"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/uplink"
)

// listed is a registry that is only read.
type listed struct {
	Registry
	rows    []Row
	failure error
}

func (l *listed) List(context.Context, string) (string, []Row, error) {
	return "generation", slices.Clone(l.rows), l.failure
}

func TestAClusterReadsNoOtherClustersRows(t *testing.T) {
	rowOf := func(tag, cluster uint64) Row { return encode(protocol.Row{Tag: tag}, cluster) }
	unmarked := rowOf(3, 8)
	unmarked.ID = unmarked.ID[:len(unmarked.ID)-len(clusterMark(8))]
	r := &Registrar{registry: &listed{rows: []Row{rowOf(1, 7), rowOf(2, 8), unmarked}}, link: new(uplink.Link), cluster: 7}
	Equal(t, "its own, and one of v0.6", Must(r.read(t.Context(), "")).Rows, []protocol.Row{{Tag: 1, Kin: true}, {Tag: 3}})
}

func TestTheHostIsToldOnceEachTimeThatTheRegistryFails(t *testing.T) {
	registry, warnings := new(listed), 0
	r := &Registrar{registry: registry, link: new(uplink.Link), warn: func(err error) {
		Equal(t, err.Error(), errors.Is(err, ErrRegistryFails), true)
		warnings++
	}}
	down := errors.New("down")
	for _, registry.failure = range []error{down, down, nil, down} {
		_, _ = r.read(t.Context(), "") // the nodes get its error
	}
	Equal(t, "the warnings", warnings, 2)
}
