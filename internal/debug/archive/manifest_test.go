package archive

import (
	"encoding/json"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

func TestAShortenedFileOfVersion2MayHaveLeftOutASplit(t *testing.T) {
	bound := source.Bound{Replica: "a", Pos: 40}
	for name, c := range map[string]struct {
		version  int
		since    source.Bound
		leftOut  history.Pos
		inherits bool
	}{
		"shortened":                  {2, bound, 32, true},
		"whole, though with a bound": {2, bound, 0, false},
		"only expired":               {2, source.Bound{}, 32, false},
		"of a version that says":     {3, bound, 32, false},
	} {
		stored := manifest{Version: c.version, Window: &source.Window{Since: c.since}, Logs: []*logEntry{{Replica: "a", Expired: c.leftOut, End: 50}}}
		Equal(t, name, Must(parseManifest(Must(json.Marshal(stored)))).head().Window.Inherits, c.inherits)
	}
}
