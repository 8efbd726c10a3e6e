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
	for _, pattern := range []string{"*.md", "docs/*.md"} {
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
