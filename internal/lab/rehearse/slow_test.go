package rehearse

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/observe"
)

func TestTheRecordKeepsTheLogsAsTheyWereWhenANodesLongestSyncEnded(t *testing.T) {
	log := &process{logPath: filepath.Join(t.TempDir(), "log")}
	n := &node{engine: log, consensus: log}
	var watch syncWatch
	syncFor := func(fromMs, tookMs int64, last string) {
		if err := os.WriteFile(log.logPath, []byte(strings.Repeat("an old line\n", 2000)+last), 0o600); err != nil {
			t.Fatal(err)
		}
		syncing := observe.Status{AtMs: fromMs}
		syncing.Syncing = true
		watch.see(n, syncing)
		syncing.AtMs++
		watch.see(n, syncing)
		watch.see(n, observe.Status{AtMs: fromMs + tookMs})
	}
	if syncFor(1000, slowSyncMs-1, "quick"); n.seen.SlowSync != nil {
		t.Fatal("a quick return was kept")
	}
	syncFor(100_000, 90_000, "slowest")
	syncFor(300_000, 30_000, "slow")
	kept := n.seen.SlowSync
	if tail := kept.EngineLog; kept.FromMs != 100_000 || !strings.HasSuffix(tail, "slowest") || !strings.HasPrefix(tail, "an old") || len(tail) > logTailBytes {
		t.Fatalf("kept %+v", kept)
	}
}
