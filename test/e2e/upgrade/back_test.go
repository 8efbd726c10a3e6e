//go:build e2e

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// This follows the runbook's "Going back", on a node whose two stores both have this source's formats.
func TestANodeWhoseStoresWereMigratedGoesBackToTheLastRelease(t *testing.T) {
	s := newShell(t)
	played := s.scenario()
	played.Loads = played.Loads[1:2]
	played.Network.Slot.Duration, played.Loads[0].Rate = 3*time.Second, 500 // A block comes every 375 ms, so nearly all are stored blinded.
	s.must(rehearse.Run(s.Context(), rehearse.Options{
		Scenario: played, Release: filepath.Dir(s.second),
		OutDir: s.outDir(), Progress: s.Output(), Programs: filepath.Dir(s.current),
		Meanwhile: func(live *rehearse.Live) { (&rollout{shell: s, Live: live}).goBack(live.Plan.Upgraded()[1]) },
	}))
}

func (r *rollout) goBack(node int) {
	dir := r.Home(node)
	r.awaitFinalBlockOf([]int{node})
	r.run(r.second, "node backup backup.tar --home %s", dir)
	r.upgrade(node, r.current, syscall.SIGTERM)()
	r.awaitSuccess(r.current, "status --home %s", dir)
	r.await("the node has made a large block", func() error {
		if count := len(r.awaitFinalBlockOf([]int{node}).Transfers); count <= compactblock.WholeMax {
			return fmt.Errorf("its last applied %d transfers", count)
		}
		return nil
	})

	restart := r.upgrade(node, r.second, syscall.SIGTERM)
	r.must(os.RemoveAll(dir.DataDir(home.EnginePart)))
	r.run(r.second, "node restore backup.tar --home %s", dir)
	// The backup is not enough, since it has no consensus store.
	if _, err := r.try(r.second, "consensus --home %s", dir); err == nil || !strings.Contains(err.Error(), "store has another format") {
		r.must(errors.Join(errors.New("the release should have refused the consensus store"), err))
	}
	r.must(os.Rename(dir.DataDir(home.ConsensusPart), dir.DataDir(home.ConsensusPart)+".newer"))
	r.requireSigningRecord(node)
	restart()
	r.awaitSuccess(r.second, "status --home %s", dir)
	r.awaitFinalBlockOf([]int{node})
}
