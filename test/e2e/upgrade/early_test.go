//go:build e2e

package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
)

// The network is under version 1, and one operator skips a release. Whatever this source does to that home, the second
// release must be able to vote from it. So a new format may not be applied while the chain is under retired rules.
func TestAHomeThatIsUpgradedTooSoonIsReadAndGoesBackToTheLastRelease(t *testing.T) {
	s := newShell(t)
	played := s.scenario()
	played.Loads = played.Loads[:1]
	s.must(rehearse.Run(s.Context(), rehearse.Options{
		Scenario: played, Author: s.author, Release: filepath.Dir(s.first),
		OutDir: s.outDir(), Progress: s.Output(), Programs: filepath.Dir(s.current),
		Meanwhile: func(live *rehearse.Live) { (&rollout{shell: s, Live: live}).upgradeTooSoon(live.Plan.Upgraded()[1]) },
	}))
}

func (r *rollout) upgradeTooSoon(node int) {
	block := r.awaitFinalBlockOf([]int{node})
	r.saveReceipt("before.json", r.first, block.Transfers[0].ID, node) // So this node has finalized it.
	r.upgrade(node, r.current, syscall.SIGTERM)()
	requireAdvice := func() {
		r.await("the node names the release that can vote", func() error {
			text, err := r.try(r.current, "status --home %s", r.Home(node))
			if err == nil || !strings.Contains(text, "run release 70e3f0b2") || strings.Contains(text, "OFFLINE") {
				return fmt.Errorf("it says %q (%w)", text, err)
			}
			return nil
		})
	}
	requireAdvice()
	r.verifyReceipt("before.json", r.current, r.Plan.Upgraded()[0])
	r.run(r.current, "node backup backup.tar --home %s", r.Home(node))
	r.requireBackupHolds("backup.tar", block.Height)
	requireAdvice() // Its peers have offered their checkpoints by now.
	r.run(r.current, "node export running.csv --home %s", r.Home(node))

	restart := r.upgrade(node, r.second, syscall.SIGTERM)
	r.run(r.current, "node export stopped.csv --home %s", r.Home(node))
	r.requireSigningRecord(node)
	restart()
	r.awaitSuccess(r.second, "status --home %s", r.Home(node))
	r.awaitFinalBlockOf([]int{node})
}
