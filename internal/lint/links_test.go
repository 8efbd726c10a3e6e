package lint

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The documents send a newcomer to files and headings by name, and nothing else notices when one is renamed.
func TestTheDocumentsLinkToFilesAndHeadingsThatExist(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^:#)\s]*)(?:#([^)\s]*))?\)`) // Not a URL.
	for _, pattern := range []string{"*.md", "docs/*.md", "deploy/*.md", "journal/*.md", "experiments/*.md"} {
		pages, _ := filepath.Glob(filepath.Join(root, pattern))
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			text, err := os.ReadFile(page)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range link.FindAllStringSubmatch(string(text), -1) {
				target, anchor := filepath.Join(filepath.Dir(page), cmp.Or(match[1], filepath.Base(page))), match[2]
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s links to %s, which is not there", page, match[1])
				} else if anchor != "" && filepath.Ext(target) == ".md" && !slices.Contains(anchorsOf(t, target), anchor) {
					t.Errorf("%s links to %s#%s, and there is no such heading", page, match[1], anchor)
				}
			}
		}
	}
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(t *testing.T, page string) (anchors []string) {
	t.Helper()
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	punctuation := regexp.MustCompile(`[^\w\- ]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(string(text), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// A newcomer is sent to "`name`, in [file]", and must find it there.
func TestTheArchitectureNamesWhatItsFilesHold(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "docs", "architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	pointers := regexp.MustCompile("`(\\w+)`, in \\[[^]]+\\]\\(([^)]+)\\)").FindAllStringSubmatch(string(page), -1)
	if len(pointers) == 0 {
		t.Fatal("the page names nothing in that form; update this test")
	}
	for _, pointer := range pointers {
		code, err := os.ReadFile(filepath.Join(root, "docs", pointer[2]))
		if err != nil || !regexp.MustCompile(`\b`+pointer[1]+`(\(| += )`).Match(code) {
			t.Errorf("docs/architecture.md says that %s is in %s, but it is not (%v)", pointer[1], pointer[2], err)
		}
	}
}
