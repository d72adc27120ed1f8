// Bugindex prints the index of journal/bugs. From the repository's root:
//
//	go run ./tools/bugindex > journal/bugs/README.md
//
// A bug is filed under the package of the first test that its entry names.
package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	declaredTest = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	namedTest    = regexp.MustCompile(`Test\w+`)
	isLimit      = regexp.MustCompile(`(?i)status\W+(an? )?limit`)
	isOpen       = regexp.MustCompile(`(?i)status\W+open`)
)

// The headings that come before and after those of packages.
const open, limits, others = "Open", "Limits", "Fixed, with no Go test named"

func main() {
	text, err := index(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(text)
}

func index(project fs.FS) (string, error) {
	packages, err := packagesByTest(project)
	if err != nil {
		return "", err
	}
	knownIssues, err := fs.ReadFile(project, "docs/known-issues.md")
	if err != nil {
		return "", err
	}
	entries, err := fs.Glob(project, "journal/bugs/[a-z0-9]*.md")
	if err != nil {
		return "", err
	}
	lines := map[string][]string{}
	for _, entry := range entries {
		text, err := fs.ReadFile(project, entry)
		if err != nil {
			return "", err
		}
		heading := others
		if strings.Contains(string(knownIssues), entry) || isOpen.Match(text) {
			heading = open
		} else if isLimit.Match(text) {
			heading = limits
		}
		for _, test := range namedTest.FindAllString(string(text), -1) {
			if heading == others && packages[test] != "" {
				heading = "Fixed, tested in `" + packages[test] + "`"
			}
		}
		title, _, _ := strings.Cut(strings.TrimPrefix(string(text), "# "), "\n")
		lines[heading] = append(lines[heading], fmt.Sprintf("- [%s](%s)\n", title, path.Base(entry)))
	}

	text := "# Bugs\n\n`go run ./tools/bugindex` prints this index.\n"
	rank := map[string]int{open: -2, limits: -1, others: 1}
	for _, heading := range slices.SortedFunc(maps.Keys(lines), func(a, b string) int { return cmp.Or(rank[a]-rank[b], cmp.Compare(a, b)) }) {
		text += fmt.Sprintf("\n## %s\n\n%s", heading, strings.Join(lines[heading], ""))
	}
	return text, nil
}

func packagesByTest(project fs.FS) (map[string]string, error) {
	packages := map[string]string{}
	return packages, fs.WalkDir(project, ".", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(project, file)
		for _, match := range declaredTest.FindAllSubmatch(text, -1) {
			packages[string(match[1])] = path.Dir(file)
		}
		return err
	})
}
