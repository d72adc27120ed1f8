package sweep

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/template"
	"text/template/parse"
	"time"

	"example.com/splitpoint/internal/debug/report"
)

// sampleFindings fills every field, and every list with more than a template would pick from.
func sampleFindings() []Finding {
	text := strings.Repeat("x", 1000)
	list := slices.Repeat([]string{text}, 16)
	findings := make([]Finding, len(list))
	for i := range findings {
		findings[i] = Finding{
			Room: text, Incident: Incident{Kind: "order", ID: text, Replica: fmt.Sprint(text, i), Pos: 1}, With: text, Keys: list,
			Suspect: &Suspicion{Kind: "order", Replica: text, Reason: "undecided"}, LastSoundCheck: &report.SoundCheck{Pos: 1, Time: time.Now()},
			Healed: report.Healed, Time: time.Now(), Found: time.Now(), Cause: Cause{Group: text, Build: text, Builds: list, Payload: text, Paths: list, Readings: []report.Reading{"misapplied", report.OrDrift, report.OrReducer}},
		}
	}
	return findings
}

// rehearse executes every branch of a template, which it spoils. Go checks a field's name only when it comes to it.
func rehearse(t *template.Template, w io.Writer, data any) error {
	for _, part := range t.Templates() {
		takeAllBranches(part.Root)
	}
	// Unlike the built-in ones, these evaluate all their arguments. Each gives what it would if all were true.
	and := func(first any, rest ...any) any { return append([]any{first}, rest...)[len(rest)] }
	or := func(first any, _ ...any) any { return first }
	err := t.Funcs(template.FuncMap{"and": and, "or": or}).Execute(w, data)
	if err != nil && strings.Contains(err.Error(), "out of range") { // its condition may have guarded against that
		return nil
	}
	return err
}

func takeAllBranches(list *parse.ListNode) {
	if list == nil {
		return
	}
	var nodes []parse.Node
	for _, node := range list.Nodes {
		var branch *parse.BranchNode
		switch node := node.(type) {
		case *parse.BreakNode, *parse.ContinueNode:
			continue
		case *parse.IfNode:
			branch = &node.BranchNode
		case *parse.WithNode:
			branch = &node.BranchNode
		case *parse.RangeNode:
			branch = &node.BranchNode
		}
		if nodes = append(nodes, node); branch == nil {
			continue
		}
		takeAllBranches(branch.List)
		takeAllBranches(branch.ElseList)
		// Both arms of an if get one list, and so it runs either way. Any else has the dot of an if, and the variables of its pipeline.
		either := func(list *parse.ListNode) parse.Node {
			return &parse.IfNode{BranchNode: parse.BranchNode{NodeType: parse.NodeIf, Pipe: branch.Pipe, List: list, ElseList: list}}
		}
		if node.Type() == parse.NodeIf {
			nodes[len(nodes)-1] = either(branch.List)
		}
		if branch.ElseList != nil {
			nodes = append(nodes, either(branch.ElseList))
		}
	}
	list.Nodes = nodes
}
