package expected

import (
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestExplain(t *testing.T) {
	for name, c := range map[string]struct {
		path, key, x, y string
		wholly          bool
	}{
		"a new field":               {"cards.*.edited", "cards", `{"a":{"t":1}}`, `{"a":{"edited":true,"t":1}}`, true},
		"in several cards":          {"cards.*.edited", "cards", `{"a":{"edited":1},"b":{}}`, `{"a":{},"b":{"edited":2}}`, true},
		"and another field":         {"cards.*.edited", "cards", `{"a":{"t":1},"b":{}}`, `{"a":{"t":2},"b":{"edited":true}}`, false},
		"below the path":            {"cards.*.edited", "cards", `{"a":{"edited":{"by":1}}}`, `{"a":{"edited":[]}}`, true},
		"a card that is missing":    {"cards.*.edited", "cards", `{"a":{"edited":1,"t":1}}`, `{}`, false},
		"an empty one":              {"cards.*.edited", "cards", `{"a":{}}`, `{}`, false},
		"one of another kind":       {"cards.*.edited", "cards", `{"a":{"edited":1}}`, `{"a":null}`, false},
		"a field's new object":      {"doc.meta.edited", "doc", `{"t":1}`, `{"meta":{"edited":1},"t":1}`, true},
		"a star is one part":        {"cards.*.edited", "cards", `{"a":{"b":{"edited":1}}}`, `{"a":{"b":{}}}`, false},
		"a longer name":             {"cards.*.edited", "cards", `{"a":{"editedBy":1}}`, `{"a":{}}`, false},
		"another key":               {"cards.*.edited", "lists", `{"a":{"edited":1}}`, `{"a":{}}`, false},
		"any key":                   {"*.edited", "card:7", `{}`, `{"edited":1}`, true},
		"a new key":                 {"index", "index", ``, `7`, true},
		"a key that is a path":      {"cards.*.edited", "cards.a", `{}`, `{"edited":1}`, true},
		"one that lies below it":    {"cards.*.edited", "cards.a.edited.by", ``, `1`, true},
		"an id with a dot":          {"users.*.seen", "users", `{"a.b":{}}`, `{"a.b":{"seen":1}}`, true},
		"a key with such an id":     {"users.*.seen", "users.kim@example.com", `{}`, `{"seen":1}`, true},
		"and its other field":       {"users.*.seen", "users.kim@example.com", `{}`, `{"name":1}`, false},
		"an item of a list":         {"list.*.edited", "list", `[{},{"t":1}]`, `[{},{"edited":1,"t":1}]`, true},
		"by its index":              {"list.0", "list", `[1,2]`, `[1,3]`, false},
		"a list in another order":   {"list.*.edited", "list", `[{"t":1},{"t":2}]`, `[{"t":2},{"t":1}]`, false},
		"a list and an object":      {"list.0", "list", `[1]`, `{"0":1}`, false},
		"a path as splits has it":   {"sheet:*.cells[].bold", "sheet:4", `{"cells":[{"t":1}]}`, `{"cells":[{"bold":false,"t":1}]}`, true},
		"in another family of keys": {"sheet:*.cells[].bold", "form:4", `{"cells":[{"t":1}]}`, `{"cells":[{"bold":false,"t":1}]}`, false},
		"a family's id with a dot":  {"user:*.seen", "user:kim@example.com", `{"t":1}`, `{"seen":1,"t":1}`, true},
		"a path as a report has it": {"grid[1][0]", "grid", `[[1],[2]]`, `[[1],[3]]`, true},
		"and another item":          {"grid[1][0]", "grid", `[[1],[2]]`, `[[4],[2]]`, false},
		"a name with brackets":      {"k.a[0]", "k", `{"a[0]":1}`, `{"a[0]":2}`, true},
		"a name that needs escapes": {`k.a"b`, "k", `{"a\"b":1}`, `{}`, true},
	} {
		rule, pair := Rule{Path: c.path}, Pair{c.key, []byte(c.x), []byte(c.y)}
		for _, p := range []Pair{pair, {pair.Key, pair.Y, pair.X}} {
			first, wholly := Set{{Path: "other"}, rule}.Explain(p)
			mask := Set{{Path: "other"}, rule}.MaskOf(p.Key)
			if !c.wholly || c.x != "{}" && c.y != "{}" && !strings.Contains(c.x+c.y, ":{}") && !strings.Contains(c.x, "[{}") { // an empty object is a value of its own
				Equal(t, name+": equal hashes", mask.Hash(p.X) == mask.Hash(p.Y), c.wholly)
			}
			Equal(t, name, []bool{wholly, first != nil && *first == rule}, []bool{c.wholly, c.wholly})
		}
	}
}

func TestRulesExplainTogether(t *testing.T) {
	pairs := []Pair{{"k", []byte(`{"a":1,"b":1}`), []byte(`{}`)}, {"same", []byte(`1`), []byte(`1`)}}
	_, alone := Set{{Path: "k.a"}}.Explain(pairs...)
	first, together := Set{{Path: "k.b"}, {Path: "k.a"}}.Explain(pairs...)
	Equal(t, "alone, together and the first", []any{alone, together, first.Path}, []any{false, true, "k.a"})
}

func TestAPathWithAReportsRemarkIsTurnedDown(t *testing.T) {
	for _, path := range []string{"list:*.cards (reordered)", "cards[0] (only in one)", "cards[2] (moved from 0)"} {
		Equal(t, path+" passes", CheckPath(path) == nil, false)
	}
	Check(CheckPath("sheet:*.cells[].bold"))
}
