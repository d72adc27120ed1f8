package marks

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

// laggingCopy holds marks. Its batches come from a copy that has lost some, has old versions of others, and stops short.
type laggingCopy struct {
	source.Source
	marks map[string]source.Mark
}

func (c laggingCopy) PutMarks(_ context.Context, _ string, marks []source.Mark) error {
	for _, mark := range marks {
		c.marks[mark.Key] = mark
		if len(mark.Value) == 0 {
			delete(c.marks, mark.Key)
		}
	}
	return nil
}

func (c laggingCopy) Mark(_ context.Context, _, key string, _ uint64) (source.Mark, error) {
	return c.marks[key], nil
}

func (c laggingCopy) MarksAtHand(_ context.Context, _ string, keys []string) (marks []source.Mark) {
	old := source.Mark{Version: 1, Value: Must(encode(words{1}))}
	for i, key := range keys[:len(keys)-1] {
		marks = append(marks, []source.Mark{c.marks[key], {}, old}[i%3])
	}
	return marks
}

func TestListsOfKeysKeepJustTheirKeysAsTheyAreMergedAndParted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) (keys []uint64) {
		for range n {
			keys = append(keys, random.Uint64())
		}
		return slices.Sorted(slices.Values(keys))
	}
	src := laggingCopy{marks: map[string]source.Mark{}}
	book, given := New(src, "r"), draw(3*longestWhole)
	stored := StoredPrelude{Keys: []List{{Ref: Ref{"k/whole", book.next()}, Len: len(given)}}}
	Check(book.put("k/whole", words(given)))
	for visit, added := range []int{0, 10, 1, 3000, 500, 9000, 40_000, 9000, 7, 0} {
		Check(book.Save(t.Context(), src))
		unheard := draw(200)
		asked := slices.Sorted(slices.Values(slices.Concat(given, unheard)))
		Equal(t, "the keys that no list has", Must(New(src, "r").unlisted(t.Context(), stored.Keys, asked)), unheard)

		if visit%2 == 0 { // as after a restart
			clear(book.keys)
		}
		given = slices.Sorted(slices.Values(append(given, draw(added)...)))
		Check(book.addKeys(t.Context(), &stored, fmt.Sprint("k/", visit), slices.Clone(given)))
		Equal(t, "a long list is stored whole", slices.ContainsFunc(stored.Keys, List.lacksParts), false)
	}
	book.Preludes["a"] = stored
	book.KeepPreludes(nil)
	Check(book.Save(t.Context(), src))
	Equal(t, "entries beside the book, once the prelude is deleted", len(src.marks)-1, 0)
}
