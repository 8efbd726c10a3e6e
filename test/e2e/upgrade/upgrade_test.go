//go:build e2e

package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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

// Six nodes with equal stake begin on the first release. One at a time they change to the second,
// three of them while miners still mine, and the rules go from version 1 to 3. Then the six change to this source, and
// the rules to the newest. A legacy miner runs the second release throughout. The checker is told of no restart, so it excuses nothing.
func TestANetworkGoesThroughEveryReleaseToTheNewestRulesOneNodeAtATimeUnderLoad(t *testing.T) {
	s := newShell(t)
	r := &rollout{shell: s}
	rec := s.rehearse(rehearse.Options{
		Scenario: s.scenario(), Author: s.author, Meanwhile: r.play, Release: filepath.Dir(s.first), LegacyRelease: filepath.Dir(s.second),
	})
	s.requireRelay(rec, r.halves)
}

// Half of the stake runs each program, so no quorum at the handoff is all of one.
func TestNodesOfTheLastReleaseHandOffBesideNewOnes(t *testing.T) {
	s := newShell(t)
	played := s.scenario()
	played.Loads = played.Loads[:1]
	s.rehearse(rehearse.Options{Scenario: played, Release: filepath.Dir(s.second), Unreleased: 3, Meanwhile: func(live *rehearse.Live) {
		r := &rollout{shell: s, Live: live}
		r.awaitFinalBlockOfEach(live.Plan.Upgraded())
	}})
}

func (s shell) scenario() *scenario.Scenario {
	played, err := scenario.Read("upgrade.toml")
	s.must(err)
	planned, err := plan.New(played, 1)
	s.must(err)
	s.must(home.WriteSecret(s.path("network.key"), [32]byte(planned.NetworkKey().Seed())))
	return played
}

// rehearse plays a run, and has the checker judge its promises and its waits.
func (s shell) rehearse(options rehearse.Options) *record.Record {
	options.OutDir, options.Progress, options.Programs = s.outDir(), s.Output(), filepath.Dir(s.current)
	s.must(rehearse.Run(s.Context(), options))
	rec, err := record.Load(options.OutDir)
	s.must(err)
	result := check.Run(rec, false)
	report.Summarize(s.Output(), result)
	if s.must(report.Write(options.OutDir, rec, result)); !result.Passed() {
		s.Error("the checker failed the run")
	}
	return rec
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

	// from is the program that is being replaced, and to is the next.
	from, to string
	// upgraded and waiting are the staked nodes that run the next program, and the one before.
	upgraded, waiting []int
	// moved are the validators that have left their first node.
	moved []bls.PublicKey
	// halves is when each program last had half of the stake, after the handoff.
	halves mix
	asides *sync.WaitGroup
}

func (r *rollout) play(live *rehearse.Live) {
	r.Live, r.asides = live, new(sync.WaitGroup)
	defer r.asides.Wait()
	r.awaitBlockOf(r.Plan.Upgraded())
	first := r.replace(r.first, r.second)
	r.awaitVersion(ledger.Version3)
	r.asides.Wait()
	second := r.replace(r.second, r.current)

	// The first node keeps the stores that were upgraded in place, which the checker is yet to read.
	first.requireWhole(r.upgraded[1])
	second.requireWhole(r.upgraded[3])
	first.wakeSleeper()

	r.requireTimeServers()
	r.awaitVersion(ledger.NewestVersion)
	r.awaitFinalBlockOfEach(r.upgraded)
	r.awaitEachKindOfStep()
	first.requireReceipts()
	second.requireReceipts()
	first.saveReceipt("late.json", r.current, r.awaitFinalBlockOf(r.upgraded).Transfers[0].ID, r.upgraded[0])
	first.verifyReceipt("late.json", r.current, r.upgraded[0])
}

// aside runs a slow check that stops no node beside what follows.
func (r *rollout) aside(name string, check func(r *rollout)) {
	own := *r
	r.asides.Go(func() {
		own.Run(name, func(t *testing.T) {
			own.T = t
			check(&own)
		})
	})
}

// replace takes every staked node from one program to the next, and returns what the first of those stored.
func (r *rollout) replace(from, to string) *leftovers {
	r.from, r.to, r.upgraded, r.waiting = from, to, nil, r.Plan.Upgraded()
	for range 3 {
		r.upgradeNext(syscall.SIGTERM)
	}
	r.awaitFinalBlockOf(r.upgraded)
	r.halves = mix{from: time.Now(), upgraded: slices.Clone(r.upgraded)}
	left := r.leave()
	for range 2 { // Enough blocks to judge the relay by.
		r.awaitFinalBlockOfEach(r.Plan.Upgraded())
	}
	r.halves.until = time.Now()
	r.upgradeNext(syscall.SIGKILL) // Its stores are left as a crash leaves them.
	r.upgradeNext(syscall.SIGTERM)

	// The last node of the release falls behind, and has only new ones to catch up from.
	last := r.waiting[0]
	restart := r.Kill(last, scenario.Both)
	left.wakeSleeper = r.keepStores(last)
	for range 3 {
		r.awaitFinalBlockOf(r.upgraded)
	}
	restart()
	r.awaitFinalBlockOf([]int{last})
	r.moveValidator(last, r.upgraded[2])
	r.upgradeNext(syscall.SIGTERM)
	return left
}

// upgradeNext follows the runbook: it restarts a node on the next program, and waits until its `status` passes.
func (r *rollout) upgradeNext(stop syscall.Signal) {
	node := r.waiting[0]
	restart := r.upgrade(node, r.to, stop)
	r.requireSigningRecord(node)
	if r.to == r.current {
		r.nameTimeServer(node)
	}
	restart()
	r.upgraded, r.waiting = append(r.upgraded, node), r.waiting[1:]
	r.awaitSuccess(r.to, "status --home %s", r.Home(node))
}

// nameTimeServer is the changelog's step. The releases refuse that setting, so it is added while the node is down.
func (r *rollout) nameTimeServer(node int) {
	const section = "[consensus]\n"
	text, err := os.ReadFile(r.Home(node).SettingsFile())
	r.must(err)
	server := harness.TimeServer(r.T, func() time.Duration { return 0 })
	named := strings.Replace(string(text), section, fmt.Sprintf("%stime_servers = [%q]\n", section, server), 1)
	r.must(os.WriteFile(r.Home(node).SettingsFile(), []byte(named), 0o644))
}

func (r *rollout) requireTimeServers() {
	for _, node := range r.upgraded {
		r.await("a node's time server has answered", func() error {
			var handoff rest.Handoff
			if err := r.API.Get(r.Context(), node, "/v1/handoff", &handoff); err != nil || handoff.Consensus == nil {
				return errors.Join(errors.New("it has no report"), err)
			}
			if servers := handoff.Consensus.TimeServers; servers == nil || *servers != (rest.TimeServers{Named: 1, Answered: 1}) {
				return fmt.Errorf("node %d reports %+v", node, servers)
			}
			return nil
		})
	}
}

func (r *rollout) upgrade(node int, program string, stop syscall.Signal) (restart func()) {
	r.Logf("%s: upgrading node %d to %s (%v)", time.Now().Format(time.TimeOnly), node, program, stop)
	restart, err := r.Upgrade(node, filepath.Dir(program), stop)
	r.must(err)
	return restart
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
	witness := r.Plan.Upgraded()[0]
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
