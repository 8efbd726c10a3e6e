package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A panel or an alert of a metric that is gone stays empty, and says nothing.
func TestThePanelsAndAlertsNameMetricsThatTheSourceHas(t *testing.T) {
	var source strings.Builder
	err := filepath.WalkDir(filepath.Join(root, "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		source.Write(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	// The source may add these parts itself.
	metric := regexp.MustCompile(`\blarchmont_(?:beacon_|signer_)?(\w+?)(?:_bucket)?\b`)
	for _, file := range []string{"deploy/grafana/larchmont.json", "deploy/prometheus/alerts.yml"} {
		text, err := os.ReadFile(filepath.Join(root, file))
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range metric.FindAllStringSubmatch(string(text), -1) {
			if !strings.Contains(source.String(), name[1]+`"`) {
				t.Errorf("%s names %s", file, name[0])
			}
		}
	}
}
