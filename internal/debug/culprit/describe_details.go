package culprit

import (
	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
)

const mostDifferences = 12

// noteDetails adds to some evidence, which has its Values, what points to the cause. It decides nothing.
func noteDetails(evidence *report.Evidence, k *proof.Checker, mayReplay bool) {
	k.NoteInputs(evidence)
	evidence.Differences, evidence.MoreDifferences = nil, false
	for _, value := range evidence.Values {
		key, expected, actual := k.Contents(value, mayReplay)
		found, more := jsondiff.Differences(key, expected, actual, mostDifferences-len(evidence.Differences))
		for _, d := range found {
			evidence.Differences = append(evidence.Differences, proof.Difference(d))
		}
		if evidence.MoreDifferences = more; more {
			break
		}
	}
}
