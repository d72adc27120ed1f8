package pack_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func twoSections() []pack.Section {
	return []pack.Section{
		packtest.Section("n1", 7, logs[0].Run(1, 1, 3), logs[1].Run(1, 1, 2)),
		packtest.Section("", 7, logs[0].Run(1, 4, 4)),
	}
}

func TestABundleGivesBackItsSections(t *testing.T) {
	want := twoSections()
	bundle := pack.AppendBundle(nil, want...)
	Equal(t, "its size is within the bound", len(bundle) <= pack.BundleBytes(want...), true)
	for i := range want {
		want[i].At = bytes.Index(bundle, want[i].Pack)
		Equal(t, "a pack is taken for a bundle", pack.IsBundle(want[i].Pack), false)
	}
	Equal(t, "sections", Must(pack.ReadBundle(nil, bundle)), want)
	Equal(t, "rooms", Must(pack.Rooms(bundle)), []string{"r", "", "r"})
}

func TestSectionsOfOneShipmentDifferInName(t *testing.T) {
	s := twoSections()
	retagged := pack.NewSection("", s[1].Name.Sender, s[1].Name.Serial, []byte{1, 2, 3, 4}, s[1].Pack)
	Equal(t, "another pack has the name", s[0].Name == s[1].Name, false)
	Equal(t, "other tags have the name", retagged.Name == s[1].Name, false)
}

func TestABadBundleIsRefused(t *testing.T) {
	spoiled := func(spoil func(*pack.Section)) []byte {
		sections := twoSections()
		spoil(&sections[1])
		return pack.AppendBundle(nil, sections...)
	}
	whole := pack.AppendBundle(nil, twoSections()...)
	for name, bundle := range map[string][]byte{
		"nothing":           nil,
		"a pack":            twoSections()[0].Pack,
		"no section":        pack.AppendBundle(nil),
		"too many sections": pack.AppendBundle(nil, slices.Repeat(twoSections()[1:], pack.MaxSections+1)...),
		"cut short":         whole[:len(whole)-1],
		"a byte more":       append(slices.Clone(whole), 0),
		"a damaged pack":    spoiled(func(s *pack.Section) { s.Pack[len(s.Pack)-9]++ }),
		"a damaged tag":     spoiled(func(s *pack.Section) { s.Tags[0]++ }),
		"no tags":           spoiled(func(s *pack.Section) { *s = pack.NewSection("", 1, 1, nil, s.Pack) }),
	} {
		if _, err := pack.ReadBundle(nil, bundle); !errors.Is(err, pack.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzBundle(f *testing.F) {
	f.Add(pack.AppendBundle(nil, twoSections()...))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		sections, err := pack.ReadBundle(nil, bundle)
		if err != nil {
			return
		}
		again := Must(pack.ReadBundle(nil, pack.AppendBundle(nil, sections...)))
		for i, s := range sections {
			Equal(t, "the bytes at its place", bundle[s.At:][:len(s.Pack)], s.Pack)
			again[i].At = s.At // a varint may have been longer than it need be
			Equal(t, "the section, written again", again[i], s)
		}
	})
}
