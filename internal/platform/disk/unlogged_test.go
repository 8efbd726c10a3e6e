package disk_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestAStoreWithNoLoggerSaysWhyItEndsTheProcess(t *testing.T) {
	const childVariable = "DISK_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		db, err := disk.Open(disk.Config{Dir: "d", FS: vfs.NewMem()})
		must(t, err)
		db.Fatal(syscall.ENOSPC)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if said, err := child.CombinedOutput(); err == nil || !strings.Contains(string(said), "larchmont: disk is full") {
		t.Fatalf("it said %q: %v", said, err)
	}
}
