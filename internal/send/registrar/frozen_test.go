package registrar

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Users' databases hold such rows, and the nodes' rolls such ids. Never change either.
func TestARowOfTheFirstVersion(t *testing.T) {
	const id = "01" + "0102030405060708090a0b0c0d0e0f10" + "0000000000000011" + "0000000000000012" + "0000000000000013"
	Equal(t, "the row", Must(decode(Row{Room: "doc", ID: id, Replica: "a", Server: "web-1"})), protocol.Row{
		Log:      protocol.LogID{Room: "doc", Replica: "a"},
		Recorder: protocol.Recorder{Session: protocol.Session{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}, Name: "web-1"},
		Spool:    0x11, Tag: 0x12, Epoch: 0x13,
	})
	Equal(t, "a generation's id", IDOf("generation"), protocol.RegistryID(8069717607491552057))
}

// From v0.7 a row's id ends in its cluster's mark, and a generation names those that it continues.
func TestARowWithItsClustersMark(t *testing.T) {
	row := Row{ID: "01" + "0102030405060708090a0b0c0d0e0f10" + "0000000000000011" + "0000000000000012" + "0000000000000013" + "00000000000000ab"}
	Equal(t, "its epoch, and whether its recorder keeps its kin", []any{Must(decode(row)).Epoch, Must(decode(row)).Kin}, []any{uint64(0x13), true})
	Equal(t, "it is another's, to its cluster and to another", []bool{isOfOtherCluster(row, 0xab), isOfOtherCluster(row, 0xac)}, []bool{false, true})
	Equal(t, "the id of a generation that continues another", IDOf("generation continues other"), protocol.RegistryID(8069717607491552057))
}
