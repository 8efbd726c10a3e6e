package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestThePageOfKnownIssuesNamesExactlyTheirTests(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	listed := regexp.MustCompile(`TestKnownIssue\w+`).FindAllString(string(page), -1)
	written := testsNamed(t, "TestKnownIssue")
	for _, name := range written {
		if !slices.Contains(listed, name) {
			t.Errorf("%s has no entry in the README's known issues", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(written, name) {
			t.Errorf("the README names %s, and there is no such test", name)
		}
	}
}

func TestTheLimitsNameOnlyTestsThatExist(t *testing.T) {
	written := testsNamed(t, "Test")
	for _, file := range []string{"security.md", "limits.md"} {
		page, err := os.ReadFile(filepath.Join(root, "docs", file))
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1) {
			if !slices.Contains(written, name) {
				t.Errorf("docs/%s names %s, and there is no such test", file, name)
			}
		}
	}
}

func testsNamed(t *testing.T, prefix string) (names []string) {
	t.Helper()
	declared := regexp.MustCompile(`(?m)^func (` + prefix + `\w+)`)
	for _, folder := range []string{"client", "cmd", "internal", "protocol", "test"} {
		err := filepath.WalkDir(filepath.Join(root, folder), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, match := range declared.FindAllSubmatch(source, -1) {
				names = append(names, string(match[1]))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return names
}
