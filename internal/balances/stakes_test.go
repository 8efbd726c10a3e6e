//go:build unix

package balances

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// A pipe that nobody writes to stands for the disk.
func TestABackupGivesUpOnAConsensusDiskThatHangs(t *testing.T) {
	dir := home.Home(t.TempDir())
	db, err := disk.Open(store.WithFormat(disk.Config{Dir: dir.DataDir(home.ConsensusPart)}))
	must(t, err)
	must(t, db.Close())
	manifests, err := filepath.Glob(db.Path("MANIFEST-*"))
	must(t, err)
	manifest := manifests[len(manifests)-1]
	must(t, os.Remove(manifest))
	must(t, syscall.Mkfifo(manifest, 0o600))

	ctx, cancel := context.WithCancel(t.Context())
	listed := make(chan []byte)
	go func() {
		stakes, _, _ := StakesToBackUp(ctx, dir)
		listed <- stakes
	}()
	pipe, err := os.OpenFile(manifest, os.O_WRONLY, 0) // This waits for the reader.
	cancel()
	must(t, err)
	if stakes := <-listed; stakes != nil {
		t.Errorf("it listed %s", stakes)
	}
	must(t, os.Remove(manifest))
	must(t, pipe.Close())
}

func TestTheRefusalOfAnOldRestoreNamesTheLedgersHeightToo(t *testing.T) {
	if err := refuseBeyondBackup(88, 121); !strings.Contains(err.Error(), "final to block 121") {
		t.Error(err)
	}
	if err := refuseBeyondBackup(88, 88); strings.Contains(err.Error(), "final to") {
		t.Error(err)
	}
}
