package execution

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// fullAt has one byte free in one folder, and plenty elsewhere.
type fullAt struct {
	vfs.FS

	dir string
}

func (f fullAt) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if dir == f.dir {
		return vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func TestTheReportNamesTheFullestOfTheNodesDisks(t *testing.T) {
	for name, folder := range map[string]func(home.Home) string{
		"home":      func(h home.Home) string { return string(h) },
		"mempool":   home.Home.MempoolDir,
		"consensus": func(h home.Home) string { return h.DataDir(home.ConsensusPart) },
	} {
		t.Run(name, func(t *testing.T) {
			config := testConfig(t, testNetwork())
			config.FS = fullAt{FS: vfs.Default, dir: folder(config.Home)}
			var report rest.Handoff
			if openWired(t, config).describe(&report); report.Disk.FreeBytes != 1 {
				t.Errorf("it says that %d bytes are free", report.Disk.FreeBytes)
			}
		})
	}
}
