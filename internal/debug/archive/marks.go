package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sort"
	"strings"

	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// markPageBytes is the size past which a page of marks ends.
const markPageBytes = 8 << 10

// markPage locates a JSON list of marks, in order of key.
type markPage struct {
	FirstKey []byte `json:"firstKey"`
	Offset   int64  `json:"offset"`
}

type storedMark struct {
	Key     []byte `json:"key"` // not a string, since it needn't be UTF-8
	Version uint64 `json:"version"`
	Value   []byte `json:"value"`
}

func writeMarks(w *writer, all []source.Mark) ([]markPage, error) {
	rest := slices.DeleteFunc(slices.Clone(all), func(m source.Mark) bool { return len(m.Value) == 0 })
	slices.SortFunc(rest, func(a, b source.Mark) int { return strings.Compare(a.Key, b.Key) })
	var pages []markPage
	for len(rest) > 0 {
		var stored []storedMark
		for size := 0; len(rest) > 0 && size < markPageBytes; rest = rest[1:] {
			m := rest[0]
			stored, size = append(stored, storedMark{[]byte(m.Key), m.Version, m.Value}), size+len(m.Key)+len(m.Value)
		}
		body, err := json.Marshal(stored)
		if err != nil {
			return nil, err
		}
		offset, err := w.put(marksFrame, body)
		if err != nil {
			return nil, err
		}
		pages = append(pages, markPage{stored[0].Key, offset})
	}
	return pages, nil
}

// Mark implements source.Source.
func (f *File) Mark(_ context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	if err := f.admit(room); err != nil {
		return source.Mark{}, err
	}
	pages, wanted := f.manifest.Marks, []byte(key)
	after := sort.Search(len(pages), func(i int) bool { return bytes.Compare(pages[i].FirstKey, wanted) > 0 })
	if after == 0 {
		return source.Mark{}, nil
	}
	var stored []storedMark
	body, err := f.load(pages[after-1].Offset, marksFrame)
	if err == nil && json.Unmarshal(body, &stored) != nil {
		err = frame.ErrDamaged
	}
	if isDamage(err) {
		return source.Mark{}, f.manifest.allLost(source.Chain)
	}
	for _, m := range stored {
		if bytes.Equal(m.Key, wanted) && m.Version >= atLeast {
			return source.Mark{Key: key, Version: m.Version, Value: m.Value}, nil
		}
	}
	return source.Mark{}, err
}
