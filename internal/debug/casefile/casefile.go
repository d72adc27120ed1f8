// Package casefile writes the small file that proves a culprit again with no
// cluster, and rechecks it, perhaps under a mended reducer.
//
// A case is an export (package archive) of the records around the culprit,
// whose attachment is this JSON:
//
//	version   1
//	report    the original one, without large values, or those of its outcomes, which the records give again
//	expected  for a misapplied event, the hash of its keys as they should have been
//	lasting   the same, for the lasting split
//	meant     for a dispute, the room's expectations
//
// # Checking a fix
//
// A reducer that mends a misapplied event by rejecting it must apply one of the last 16 before it that had an effect, and reject
// none. A case with no such event can't tell.
//
// To show a `misapplied` or a `duplicate`, --broken-cmd must give what the faulty replica recorded. For an `order` or a `content` it
// must give two different results. For a `disputed` it must give two outcomes or, unless the split is `nondeterministic`, one
// side's record. The fix must then give the other side's value at every path that this one recorded, but for those that were
// expected to differ. If a case has a lasting split too, the command must show both: `--incident` writes a case of one.
//
// `--check-fix` exits 0 or 1 only from replays whose outcomes are known. Otherwise it exits 2: the reducer uses a key that the
// records don't list, goes by the order of an object's fields, or needs a state that the case doesn't hold. So it does in place of
// 0 for a misapplied event that v0.5's Node package marked `(rejected earlier)`. Record the same events with that reducer, and
// bisect those.
//
// A reducer that doesn't vouch for its keys is asked again beside all the keys in the case's records, and must answer the same. One
// that writes whatever key it is given, even an absent one, is held only to the event's own keys. A command's read of a key that is
// in none of those can't be seen, unless it answers `"reached":true`.
package casefile

import (
	"encoding/json"
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/archive"
	rules "example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

const version = 1

// Case is an opened case.
type Case struct {
	Version  int               `json:"version"`
	Report   report.Report     `json:"report"`
	Expected history.StateHash `json:"expected,omitzero"`
	// Lasting is nil in a case that was written before it was kept.
	Lasting *history.StateHash `json:"lasting,omitempty"`
	Meant   rules.Set          `json:"meant,omitempty"`

	src source.Source
}

// From returns the case that a source holds, or nil if it is no case.
func From(src source.Source) (*Case, error) {
	file, isFile := src.(*archive.File)
	if !isFile {
		return nil, nil
	}
	attachment, err := file.Attachment()
	if err != nil || len(attachment) == 0 {
		return nil, err
	}
	c, err := decode(attachment)
	if err == nil {
		c.src = src
	}
	return c, err
}

func decode(attachment []byte) (*Case, error) {
	var c Case
	err := json.Unmarshal(attachment, &c)
	switch {
	case c.Version > version:
		return nil, fmt.Errorf("the case has version %d, and this program reads version %d", c.Version, version)
	case err != nil:
		return nil, fmt.Errorf("the case's report: %w", err)
	case c.Version != version || c.Report.Culprit == nil:
		return nil, errors.New("the file's attachment is not a case")
	}
	return &c, nil
}

// Culprits returns the splits that the case proves.
func (c *Case) Culprits() []*report.Culprit {
	if c.Report.Lasting != nil {
		return []*report.Culprit{c.Report.Culprit, c.Report.Lasting}
	}
	return []*report.Culprit{c.Report.Culprit}
}
