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
package casefile

import (
	"encoding/json"
	"errors"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/archive"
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
