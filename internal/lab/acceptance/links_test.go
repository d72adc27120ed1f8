package acceptance

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

const checkout = "../../.."

var (
	link        = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`) // a colon makes it a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// archived is what tools/release.sh puts beside the program.
var archived = []string{"README.md", "CHANGELOG.md", "LICENSE", "docs", "journal", "deploy"}

// prose returns a page without its fenced blocks.
func prose(path string) string { return fence.ReplaceAllString(string(Must(os.ReadFile(path))), "") }

// anchors returns those that GitHub gives a page's headings.
func anchors(path string) (all []string) {
	for _, h := range heading.FindAllStringSubmatch(prose(path), -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return all
}

func TestTheManualsLinksLeadToPagesAndHeadings(t *testing.T) {
	t.Parallel()
	for _, page := range append(Must(filepath.Glob(checkout+"/docs/*.md")), checkout+"/README.md", checkout+"/CHANGELOG.md") {
		for _, l := range link.FindAllStringSubmatch(prose(page), -1) {
			target, anchor := filepath.Join(filepath.Dir(page), l[1]), l[2]
			if l[1] == "" {
				target = page
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which doesn't exist", filepath.Base(page), l[1])
			} else if top, _, _ := strings.Cut(Must(filepath.Rel(checkout, target)), "/"); !slices.Contains(archived, top) {
				t.Errorf("%s links to %s, which a release's archive lacks", filepath.Base(page), l[1])
			} else if anchor != "" && !slices.Contains(anchors(target), anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", filepath.Base(page), l[1], anchor)
			}
		}
	}
}

func TestTheReadmeLinksToEveryPage(t *testing.T) {
	t.Parallel()
	readme := prose(checkout + "/README.md")
	for _, page := range Must(filepath.Glob(checkout + "/docs/*.md")) {
		if name := "docs/" + filepath.Base(page); !strings.Contains(readme, "("+name+")") {
			t.Errorf("README.md has no link to %s", name)
		}
	}
}
