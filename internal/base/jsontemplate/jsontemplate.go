// Package jsontemplate expands the Go templates in the strings of a JSON value, one by one, so that no text can break out of its string.
package jsontemplate

import (
	"io"
	"strings"
	"text/template"
	"text/template/parse"
)

// Expand takes a value as encoding/json has decoded it, and changes it in place.
func Expand(value any, execute func(*template.Template, io.Writer, any) error, data any) (_ any, err error) {
	switch value := value.(type) {
	case string:
		var text strings.Builder
		t, err := template.New("template").Parse(value)
		if err == nil {
			err = execute(t, &text, data)
		}
		return text.String(), err
	case []any:
		for i := 0; i < len(value) && err == nil; i++ {
			value[i], err = Expand(value[i], execute, data)
		}
	case map[string]any:
		for name := range value {
			if value[name], err = Expand(value[name], execute, data); err != nil {
				break
			}
		}
	}
	return value, err
}

// Rehearse executes every branch of a template, which it spoils. Go checks a field's name only when it comes to it.
func Rehearse(t *template.Template, w io.Writer, data any) error {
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
