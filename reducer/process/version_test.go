package process

import (
	"os"
	"testing"
)

func TestVersionChangesUnlessTheCodeIsVouchedFor(t *testing.T) {
	t.Chdir(t.TempDir())
	version := func(script, given string) string {
		if err := os.WriteFile("r.py", []byte(script), 0o600); err != nil {
			t.Fatal(err)
		}
		return New(t.Context(), Options{Command: "python3 'r.py'|cat", Version: given}).Version()
	}
	if first := version("old", ""); first == version("old", "") {
		t.Error("a command with no version passes for the same, though what it imports may have changed")
	}
	first := version("old", "1")
	if first != version("old", "1") || first == version("old", "2") || first == version("new", "1") {
		t.Error("the version must follow the given one and the script, and nothing else")
	}
}
