//go:build tap

package gate

import (
	"os"
	"path"
	"reflect"
	"runtime"

	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/tap"
)

// In a tapped build each premise notes when it refuses, and one can be switched off.
func init() {
	if os.Getenv(tap.FileVariable) == "" { // the tests are only being listed
		return
	}
	for i, doubt := range premises {
		name := path.Ext(runtime.FuncForPC(reflect.ValueOf(doubt).Pointer()).Name())[1:]
		tap.Note(tap.Premise, name, nil)
		isOff := name == os.Getenv(tap.WithoutVariable)
		premises[i] = func(g *Gate, found *finding.Finding) (*ruling.Doubt, error) {
			if isOff {
				return nil, nil
			}
			r, err := doubt(g, found)
			if r != nil {
				tap.Note(tap.Refusal, name, nil)
			}
			return r, err
		}
	}
}
