package internal_test

import (
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// layers are the folders here, from the lowest up.
var layers = []string{"base", "format", "cluster", "send", "capture", "debug", "lab", "cli"}

// Only tests may import from a higher folder. Files for other platforms count too.
func TestFoldersImportOnlyDownwards(t *testing.T) {
	folderOf := func(path string) string { return strings.Split(filepath.ToSlash(path), "/")[0] }
	imports := 0
	Check(filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		own := slices.Index(layers, folderOf(path))
		if own < 0 {
			t.Errorf("%s lies in none of the folders %v", path, layers)
		}
		for _, spec := range Must(parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)).Imports {
			imported, isOurs := strings.CutPrefix(Must(strconv.Unquote(spec.Path.Value)), "example.com/splitpoint/internal/")
			if !isOurs {
				continue
			}
			if imports++; slices.Index(layers, folderOf(imported)) > own {
				t.Errorf("%s imports %s, from a higher folder", path, imported)
			}
		}
		return nil
	}))
	if imports == 0 {
		t.Error("no file imports another of these packages: has the module's path changed?")
	}
}

// Pebble needs guards against its own habits, which the index has. Its file system
// interface is also package disk's. Tests may use its stand-ins for a disk, and read an index from outside.
func TestOnlyTheIndexImportsPebble(t *testing.T) {
	const pebble, index = "github.com/cockroachdb/pebble", "capture/store/index"
	indexImportsIt := false
	Check(filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		folder := filepath.ToSlash(filepath.Dir(path))
		for _, spec := range Must(parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)).Imports {
			switch imported := Must(strconv.Unquote(spec.Path.Value)); {
			case !strings.HasPrefix(imported, pebble):
			case folder == index:
				indexImportsIt = true
			case folder != "base/disk" || !strings.HasSuffix(imported, "/vfs"):
				t.Errorf("%s imports %s, and should go through %s", path, imported, index)
			}
		}
		return nil
	}))
	if !indexImportsIt {
		t.Errorf("%s doesn't import %s: has either moved?", index, pebble)
	}
}

// The checker is a second opinion on a culprit, so it may not use the code that found one.
func TestTheCheckerOnlyReadsAndReplays(t *testing.T) {
	var used []string
	for _, imported := range Must(build.ImportDir("debug/proof", 0)).Imports {
		if name, isDebug := strings.CutPrefix(imported, "example.com/splitpoint/internal/debug/"); isDebug {
			used = append(used, name)
		}
	}
	Equal(t, "its imports from debug", used, []string{"replay", "timeline"})
}
