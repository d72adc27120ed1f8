// Package registrar keeps a recorder's promise to its registry: that each run for which the host holds a state has
// a row there, or its opening on the nodes. It also reads the registry for the nodes, which have no way to.
//
// The promise is made to one generation of the registry, and a row in any other doesn't count. A recorder that
// meets another begins a new session with no promise, and makes one anew when nothing rests on the last.
package registrar

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/cluster/protocol"
)

// Registry and Row are described in package recorder.
type (
	Registry interface {
		Add(ctx context.Context, row Row) (generation string, err error)
		Remove(ctx context.Context, rows []Row) error
		List(ctx context.Context, room string) (generation string, rows []Row, err error)
	}
	Row struct{ Room, ID, Replica, Server string }
)

// rowID is what a Row.ID holds, in hexadecimal. The hash of its cluster's name follows, which v0.6 neither wrote nor reads.
type rowID struct {
	Version           uint8
	Session           protocol.Session
	Spool, Tag, Epoch uint64
}

const rowVersion = 1

func encode(row protocol.Row, cluster uint64) Row {
	id, _ := binary.Append(nil, binary.BigEndian, rowID{rowVersion, row.Recorder.Session, row.Spool, row.Tag, row.Epoch}) // its size is fixed
	return Row{Room: row.Log.Room, ID: hex.EncodeToString(id) + clusterMark(cluster), Replica: row.Log.Replica, Server: row.Recorder.Name}
}

func clusterMark(cluster uint64) string { return fmt.Sprintf("%016x", cluster) }

// isOfOtherCluster reports whether a row names one. Several may share a database.
func isOfOtherCluster(row Row, cluster uint64) bool {
	unmarked := hex.EncodedLen(binary.Size(rowID{}))
	return len(row.ID) == unmarked+len(clusterMark(cluster)) && row.ID[unmarked:] != clusterMark(cluster)
}

func decode(row Row) (protocol.Row, error) {
	var id rowID
	raw, err := hex.DecodeString(row.ID)
	if err == nil {
		_, err = binary.Decode(raw, binary.BigEndian, &id)
	}
	if err != nil || id.Version != rowVersion {
		return protocol.Row{}, fmt.Errorf("the registry has a row that this recorder can't read: %.100q", row.ID)
	}
	return protocol.Row{
		Log: protocol.LogID{Room: row.Room, Replica: row.Replica}, Recorder: protocol.Recorder{Session: id.Session, Name: row.Server},
		Spool: id.Spool, Tag: id.Tag, Epoch: id.Epoch, Kin: len(raw) > binary.Size(id), // which came with the cluster's mark
	}, nil
}

// Continues is described in package recorder.
const Continues = " continues "

// IDOf is how the nodes know a generation.
func IDOf(generation string) protocol.RegistryID {
	name, _, _ := strings.Cut(generation, Continues)
	return protocol.RegistryID(xxh3.HashString(name) | 1)
}

func continuedBy(generation string) (earlier []protocol.RegistryID) {
	for _, name := range strings.Split(generation, Continues)[1:] {
		earlier = append(earlier, IDOf(name))
	}
	return earlier
}
