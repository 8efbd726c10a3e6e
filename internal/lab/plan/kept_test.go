package plan

import (
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

func TestEveryKeptScenarioCanBePlanned(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.toml")
	deeper, _ := filepath.Glob("../../../scenarios/*/*.toml")
	if len(paths) == 0 || len(deeper) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range append(paths, deeper...) {
		s, err := scenario.Read(path)
		if err == nil {
			_, err = New(s, 1)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}
