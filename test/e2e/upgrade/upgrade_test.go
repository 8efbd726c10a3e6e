//go:build e2e

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/report"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// Of six nodes with equal stake, two begin on this source's program and one more changes to it while miners still
// mine, so that no quorum at the handoff is all of one program. The rest follow. A seventh is a legacy miner that
// stays on the release. The rules go from version 1 to 2, which the release knows too, and to 3 once it is gone.
// The checker is told of no restart, so it excuses nothing.
func TestNodesOfTheReleaseHandOffBesideNewOnesAndUpgradeOneByOneUnderLoad(t *testing.T) {
	s := newShell(t)
	played, err := scenario.Read("upgrade.toml")
	s.must(err)
	planned, err := plan.New(played, 1)
	s.must(err)
	s.must(home.WriteSecret(s.path("network.key"), [32]byte(planned.NetworkKey().Seed())))
	out, staked := s.outDir(), planned.Upgraded()
	operators := &rollout{shell: s, upgraded: slices.Clone(staked[:2]), waiting: staked[2:]}

	s.must(rehearse.Run(t.Context(), rehearse.Options{
		Scenario: played, OutDir: out, Progress: t.Output(), Author: s.author,
		Programs: filepath.Dir(harness.Lab()), Release: filepath.Dir(s.released), Unreleased: staked[2],
		Meanwhile: operators.play,
	}))

	rec, err := record.Load(out)
	s.must(err)
	result := check.Run(rec, false)
	report.Summarize(t.Output(), result)
	if s.must(report.Write(out, rec, result)); !result.Passed() {
		t.Error("the checker failed the run")
	}
	s.requireRelay(rec, operators.halves)
}

// outDir is kept if the test fails.
func (s shell) outDir() string {
	dir, err := os.MkdirTemp("", "larchmont-upgrade-") //nolint:usetesting // It may outlive the test.
	s.must(err)
	s.Cleanup(func() {
		if s.Failed() {
			s.Logf("the record and the nodes' logs are in %s", dir)
		} else {
			s.must(os.RemoveAll(dir))
		}
	})
	return dir
}

// rollout is the operators' part in the run.
type rollout struct {
	shell
	*rehearse.Live

	// upgraded and waiting are the staked nodes that run this source's program, and the release.
	upgraded, waiting []int
	// moved is the validator that has left its first node, if any has.
	moved bls.PublicKey
	// halves is when each program had half of the stake, after the handoff.
	halves mix
}

func (r *rollout) play(live *rehearse.Live) {
	r.Live = live
	r.awaitBlockOf(r.waiting)
	r.upgradeNext(syscall.SIGTERM)

	r.awaitFinalBlockOf(r.upgraded)
	r.halves = mix{from: time.Now(), upgraded: slices.Clone(r.upgraded)}
	old := r.waiting[0]
	first := r.awaitFinalBlockOf(r.waiting)
	early := first.Transfers[0].ID
	r.Logf("the early receipt is of version %d", r.version(old))
	r.saveReceipt("early.json", r.released, early, old)
	r.verifyReceipt("early.json", r.released, old) // This leaves a checkpoint as the release keeps it.
	r.saveReceipt("crossed.json", r.released, early, r.upgraded[0])
	r.verifyReceipt("crossed.json", r.released, r.upgraded[0])

	till, stopWebhooks := r.queueWebhooks()
	r.run(r.released, "node backup backup.tar --home %s", r.Home(old))

	r.awaitFinalBlockOfEach(r.Plan.Upgraded())
	r.halves.until = time.Now()
	r.upgradeNext(syscall.SIGKILL) // Its stores are left as a crash leaves them.
	r.upgradeNext(syscall.SIGTERM)

	// The last staked node of the release falls behind, and has only new ones to catch up from.
	last := r.waiting[0]
	restart := r.Kill(last, scenario.Both)
	for range 3 {
		r.awaitFinalBlockOf(r.upgraded)
	}
	restart()
	r.awaitFinalBlockOf([]int{last})
	r.moveValidator(last, r.upgraded[1])
	r.upgradeNext(syscall.SIGTERM)

	stopWebhooks()
	r.deliverWebhooks(till, r.awaitFinalBlockOf(r.upgraded).Height)
	r.requireBackupHolds("backup.tar", first.Height)
	r.restore("backup.tar", r.upgraded[1]) // The checker is yet to read the stores that were upgraded in place.

	r.awaitVersion(ledger.Version3)
	r.awaitFinalBlockOfEach(r.upgraded)
	r.awaitEachKindOfStep()
	late := r.awaitFinalBlockOf(r.upgraded).Transfers[0].ID
	r.saveReceipt("late.json", r.current, late, old)
	for _, name := range []string{"early.json", "crossed.json", "late.json"} {
		r.verifyReceipt(name, r.current, old)
	}
	for _, node := range r.upgraded {
		r.saveReceipt("again.json", r.current, early, node)
		r.verifyReceipt("again.json", r.current, node)
	}
}

// upgradeNext follows the runbook: it restarts a node on the new program, and waits until its `status` passes.
func (r *rollout) upgradeNext(stop syscall.Signal) {
	node := r.waiting[0]
	r.Logf("upgrading node %d (%v)", node, stop)
	restart := r.Upgrade(node, stop)
	r.requireSigningRecord(node)
	restart()
	r.upgraded, r.waiting = append(r.upgraded, node), r.waiting[1:]
	r.awaitSuccess(r.current, "status --home %s", r.Home(node))
}

// version is that of a node's rules, or zero if it does not answer.
func (r *rollout) version(node int) uint32 {
	var status rest.Status
	_ = r.API.Get(r.Context(), node, "/v1/status", &status)
	return status.ProtocolVersion
}

func (r *rollout) awaitVersion(want ledger.Version) {
	r.Helper()
	for _, node := range r.upgraded {
		r.await("a node is under "+want.String(), func() error {
			if got := r.version(node); got != want.Number() {
				return fmt.Errorf("node %d says %d", node, got)
			}
			return nil
		})
	}
}

func (r *rollout) saveReceipt(name, program, id string, node int) {
	r.Helper()
	r.await("a node has finalized "+id, func() error {
		if answer := r.API.Lookup(r.Context(), node, id, 0); !answer.Final {
			return fmt.Errorf("it answers %+v", answer)
		}
		return nil
	})
	r.write(name, []byte(r.run(program, "receipt get %s --network network.json --node %s", id, r.URLs[node])))
}

func (r *rollout) verifyReceipt(name, program string, node int) {
	r.Helper()
	r.run(program, "receipt verify %s --network network.json --node %s", name, r.URLs[node])
}

func (r *rollout) awaitBlockOf(nodes []int) {
	r.Helper()
	r.awaitBlock(false, func(maker int) bool { return slices.Contains(nodes, maker) })
}

func (r *rollout) awaitFinalBlockOf(nodes []int) *record.Block {
	r.Helper()
	return r.awaitBlock(true, func(maker int) bool { return slices.Contains(nodes, maker) })
}

// awaitEachKindOfStep keeps the load going until its bundles have shown all that the checker asks of them.
func (r *rollout) awaitEachKindOfStep() {
	r.Helper()
	const blocksMax = 100
	seen := map[string]bool{}
	for blocks := 0; len(seen) < int(ledger.StepCount); blocks++ {
		if blocks == blocksMax {
			r.Fatalf("only these kinds of step have applied: %v", seen)
		}
		for _, transfer := range r.awaitFinalBlockOf(r.upgraded).Transfers {
			for _, step := range transfer.Steps {
				seen[step.Kind] = true
			}
		}
	}
}

// awaitFinalBlockOfEach shows that each node's keys still sign. The others' quorum would hide one whose keys did not.
func (r *rollout) awaitFinalBlockOfEach(nodes []int) {
	r.Helper()
	nodes = slices.Clone(nodes)
	r.awaitBlock(true, func(maker int) bool {
		nodes = slices.DeleteFunc(nodes, func(node int) bool { return node == maker })
		return len(nodes) == 0
	})
}

// awaitBlock follows the blocks above the present head, or only those that were proposed and finalized. It returns the
// first that applies a transfer and whose maker is wanted, with only its applied transfers.
func (r *rollout) awaitBlock(final bool, wanted func(maker int) bool) (block *record.Block) {
	r.Helper()
	witness := r.upgraded[0] // It is never restarted.
	var height uint64
	r.await("a node names its head", func() error {
		if height = r.API.Status(r.Context(), witness).Head.Height; height == 0 {
			return errors.New("it is down or syncing")
		}
		return nil
	})
	r.await("the awaited nodes have made a block", func() (err error) {
		for ; ; height++ {
			var view string
			if block, view, err = r.API.Block(r.Context(), witness, fmt.Sprint(height+1)); err != nil {
				return err
			} else if final && view != "finalized" {
				return fmt.Errorf("block %d is not final", block.Height)
			}
			block.Transfers = slices.DeleteFunc(block.Transfers, func(t record.Included) bool { return t.Outcome != "applied" })
			maker := slices.IndexFunc(r.Plan.Nodes, func(n plan.Node) bool { return r.Plan.FeeAccount(n.Index).String() == block.FeeAccount })
			if len(block.Transfers) > 0 && (!final || block.Kind == "staked") && wanted(maker) {
				return nil
			}
		}
	})
	return block
}
