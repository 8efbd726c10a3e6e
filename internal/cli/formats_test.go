package cli

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// If one part went ahead, no release could run the home: the old would refuse one store, and the new the other.
func TestNeitherPartTouchesAHomeWithAStoreOfAnotherFormat(t *testing.T) {
	for refused, formats := range map[string]map[string]string{
		"consensus/8": {"engine": "engine/10", "consensus": "consensus/8"},
		"engine/9":    {"engine": "engine/9", "consensus": "consensus/9"},
		"engine/999":  {"engine": "engine/999", "consensus": "consensus/9"},
	} {
		enterNetwork(t)
		succeed(t, "node init --home h --network network.json --api.listen 127.0.0.1:0 --consensus.admin-listen 127.0.0.1:0 "+
			"--engine.p2p.listen 127.0.0.1:0 --consensus.p2p.listen 127.0.0.1:0")
		for part, format := range formats {
			db, err := disk.Open(disk.Config{Dir: "h/" + part, Format: format})
			if err != nil || db.Close() != nil {
				t.Fatal(err)
			}
		}
		before := filesIn(t, "h")
		for part := range formats {
			var said bytes.Buffer
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // It only ends a part that has wrongly started.
			code := Run(ctx, []string{part, "--home", "h"}, &said, &said)
			if cancel(); code != exitFailed || !strings.Contains(said.String(), refused) || !strings.Contains(said.String(), "do not delete") {
				t.Errorf("beside %s the %s ended with code %d: %.300s", refused, part, code, &said)
			}
			if !maps.Equal(before, filesIn(t, "h")) {
				t.Fatalf("beside %s the %s changed the home", refused, part)
			}
		}
	}
}
