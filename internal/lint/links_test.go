package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// The documents send a newcomer to files by name, and nothing else notices when one is renamed.
func TestTheDocumentsLinkToFilesThatExist(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^:#)\s]+)[#)]`) // Neither a URL nor a place on the same page.
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md", "experiments/*.md"} {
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
				if _, err := os.Stat(filepath.Join(filepath.Dir(page), match[1])); err != nil {
					t.Errorf("%s links to %s, which is not there", page, match[1])
				}
			}
		}
	}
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
