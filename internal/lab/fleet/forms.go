package fleet

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/pflag"
)

// pageForm is a way to ask about a page. Each has figures of its own.
type pageForm struct {
	name         string
	topic, young Topic // young is for a skip whose parent may yet come
	hashes       bool  // it gives those of two replicas that differ
	flags        []string
}

var pageForms = []pageForm{
	{name: "hashes", topic: pageWithHashes, young: youngSkipWithHashes, hashes: true},
	{name: "bare", topic: pageWithout, young: youngSkipWithout},
	{name: "live", topic: pageLive, young: youngSkipLive, flags: []string{"--live"}},
}

// AddFormsFlag lets a flag choose the forms of a page.
func AddFormsFlag(flags *pflag.FlagSet, forms *[]string) {
	flags.StringSliceVar(forms, "forms", []string{"hashes", "live", "bare"}, "ask about each page in these ways at once: with two hashes, bare, or live")
}

func checkForms(names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(pageForms, func(f pageForm) bool { return f.name == name }) {
			return fmt.Errorf("there is no form %q: want hashes, bare or live", name)
		}
	}
	if len(names) == 0 {
		return errors.New("--forms needs at least one")
	}
	return nil
}
