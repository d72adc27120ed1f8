package lineage_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
)

// fill gives about half of a value's fields, or all, something other than zero.
func fill(v reflect.Value, random *rand.Rand, all bool) {
	switch isFooting := v.Type() == reflect.TypeFor[lineage.Footing](); {
	case !all && v.Type() != reflect.TypeFor[lineage.Link]() && random.IntN(2) == 0:
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				fill(v.Field(i), random, all || isFooting)
			}
		}
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(string(rune('a' + random.IntN(26))))
	case v.Kind() == reflect.Slice:
		v.SetBytes([]byte{byte(random.Uint32())})
	default:
		v.SetUint(1 + random.Uint64()>>random.IntN(64))
	}
}

func TestLinksAreStoredWithAllTheirFields(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 1000 {
		links, read := make(lineage.Links, 2), lineage.Links{}
		fill(reflect.ValueOf(&links[1]).Elem(), random, round == 0)
		Check(read.UnmarshalBinary(Must(links.MarshalBinary())))
		Equal(t, "links", read, links)
	}
}

func FuzzLinks(f *testing.F) {
	full := make(lineage.Links, 2)
	fill(reflect.ValueOf(&full[1]).Elem(), rand.New(rand.NewPCG(1, 2)), true)
	f.Add(Must(full.MarshalBinary()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var links, again lineage.Links
		if links.UnmarshalBinary(encoded) == nil {
			Check(again.UnmarshalBinary(Must(links.MarshalBinary())))
			Equal(t, "links", again, links)
		}
	})
}
