package main

import (
	"strings"
	"testing"
	"testing/fstest"

	. "example.com/splitpoint/internal/base/expect"
)

func TestEachBugIsFiledOnce(t *testing.T) {
	project := fstest.MapFS{}
	for file, text := range map[string]string{
		"docs/known-issues.md":   "[Cause](../journal/bugs/d.md)",
		"store/store_test.go":    "func TestKept(t *testing.T) {}",
		"journal/bugs/README.md": "# Bugs",
		"journal/bugs/a.md":      "# A\n`TestGone`",
		"journal/bugs/b.md":      "# B\n`TestGone`, then `TestKept`",
		"journal/bugs/c.md":      "# C\n**Status: a limit.** `TestKept`",
		"journal/bugs/d.md":      "# D\n`TestKept`",
	} {
		project[file] = &fstest.MapFile{Data: []byte(text)}
	}
	Equal(t, "its sections", strings.Split(Must(index(project)), "\n## ")[1:], []string{
		"Open\n\n- [D](d.md)\n",
		"Limits\n\n- [C](c.md)\n",
		"Fixed, tested in `store`\n\n- [B](b.md)\n",
		"Fixed, with no Go test named\n\n- [A](a.md)\n",
	})
}
