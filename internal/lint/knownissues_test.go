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

func TestTheREADMENamesExactlyTheTestsOfKnownIssues(t *testing.T) {
	readme, err := os.ReadFile(filepath.Join(root, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	listed := regexp.MustCompile(`TestKnownIssue\w+`).FindAllString(string(readme), -1)
	written := testsOfKnownIssues(t)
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

func testsOfKnownIssues(t *testing.T) (names []string) {
	t.Helper()
	declared := regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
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
