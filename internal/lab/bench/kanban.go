package bench

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/splitpoint/reducer"
)

// Kanban is the reducer of the week's product, as its good build has it. A board
// has lists, which have cards, which have comments, each under a key of its own.
// Keys are never used again, so an edit of what is gone does nothing, and
// concurrent events commute.
var Kanban = reducer.Func("kanban", kanban(goodBuild))

const (
	goodBuild = "v1"
	badBuild  = "v2" // leaves a deleted card's comments behind
)

// edit is an event's payload.
type edit struct {
	Op     string `json:"op"` // add, delete, rename or vote
	Key    string `json:"key"`
	Parent string `json:"parent,omitempty"` // add
	Title  string `json:"title,omitempty"`  // add and rename; the greatest wins
}

// item is the value of a list, a card or a comment. Its fields are in canonical order.
type item struct {
	Children []string `json:"children,omitempty"`
	Parent   string   `json:"parent,omitempty"`
	Title    string   `json:"title"`
	Votes    int      `json:"votes,omitempty"`
}

func getItem(state reducer.State, key string) (it *item) {
	_ = json.Unmarshal(state.Get(key), &it) // an absent key leaves it nil
	return it
}

func (it *item) put(state reducer.State, key string) {
	value, _ := json.Marshal(it)
	state.Set(key, value)
}

func kanban(build string) func(reducer.Event, reducer.State) error {
	var remove func(state reducer.State, key string)
	remove = func(state reducer.State, key string) {
		if it := getItem(state, key); it != nil && (build != badBuild || it.Parent == "") {
			for _, child := range it.Children {
				remove(state, child)
			}
		}
		state.Set(key, nil)
	}
	return func(event reducer.Event, state reducer.State) error {
		var e edit
		if err := json.Unmarshal(event.Payload, &e); err != nil {
			return fmt.Errorf("%w: %w", reducer.ErrRejected, err)
		}
		adopt := func(key string, change func([]string) []string) bool {
			parent := getItem(state, key)
			if parent != nil {
				parent.Children = change(parent.Children)
				slices.Sort(parent.Children)
				parent.put(state, key)
			}
			return parent != nil
		}
		switch it := getItem(state, e.Key); {
		case e.Op == "add":
			if e.Parent == "" || adopt(e.Parent, func(keys []string) []string { return append(keys, e.Key) }) {
				(&item{Parent: e.Parent, Title: e.Title}).put(state, e.Key)
			}
		case it == nil:
		case e.Op == "delete":
			if remove(state, e.Key); it.Parent != "" {
				adopt(it.Parent, func(keys []string) []string {
					return slices.DeleteFunc(keys, func(key string) bool { return key == e.Key })
				})
			}
		case e.Op == "rename":
			it.Title = max(it.Title, e.Title)
			it.put(state, e.Key)
		case e.Op == "vote":
			it.Votes++
			it.put(state, e.Key)
		default:
			return fmt.Errorf("%w: no operation %q", reducer.ErrRejected, e.Op)
		}
		return nil
	}
}
