package uplink

import (
	"slices"
	"testing"

	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAVouchNamesEverySessionThatItsRecorderHasGivenUp(t *testing.T) {
	var s session
	var ids []protocol.Session
	for range 4 {
		s.begin()
		ids = append(ids, s.id)
	}
	var request protocol.VouchRequest
	s.name(&request)
	if named := append(slices.Clip(request.Earlier), request.Replaces, request.Session); !slices.Equal(named, ids) {
		t.Errorf("it names %x, of %x", named, ids)
	}
}
