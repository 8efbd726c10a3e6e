package chain_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func notarized(t *testing.T, node *chaintest.Node, payload *ledger.Block) {
	t.Helper()
	certified := handoff.Certified{Parent: payload.Header.Parent, TotalWork: payload.Header.TotalWork}
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{Certified: certified}))
}

func TestANotarizedHandoffStandsUnderEachKindOfLaterFileOnlyIfAKeptFileAllowsIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	blocks := mined(net.Node(nil), 9)
	others := net.Node(chaintest.ThresholdAt(5))
	others.Take(blocks[:6]...)
	rival, transition := others.Mine(blocks[4]), others.Propose(blocks[5])
	next := others.Propose(transition)
	pin := func(block *ledger.Block) *network.Handoff { return &network.Handoff{TerminalHash: block.Header.Hash()} }

	for name, installed := range map[string]*network.Handoff{
		"put off": chaintest.ThresholdAt(8), "called off": {}, "sooner": chaintest.ThresholdAt(3), "a rival pinned": pin(rival),
	} {
		for kept, stands := range map[*network.Handoff]bool{
			chaintest.ThresholdAt(5): true, pin(blocks[5]): true, chaintest.ThresholdAt(4): false, pin(blocks[6]): false,
		} {
			node := net.Node(installed)
			check(t, node.SetKeptPlans([]network.Plan{kept.Plan(), installed.Plan()}))
			offer := func() error {
				for _, block := range append(blocks[1:len(blocks):len(blocks)], rival) {
					_ = node.Import(block) // Some are shadow blocks.
				}
				return node.Import(transition)
			}
			if offer() == nil {
				t.Fatalf("%s: a payload that the installed file forbids was taken without a certificate", name)
			}
			notarized(t, node, transition)
			if err := offer(); (err == nil) != stands {
				t.Fatalf("%s, with %+v kept: the notarized payload gave %v", name, kept, err)
			}
			if stands {
				node.MustFollow(transition, transition)
				node = node.Restart(installed)
				node.Take(next)
				node.MustFollow(next, next)
				node.WantHead(next)
			}
			node.Close()
		}
	}
}

// The node has missed a postponement, and the lease from before the handoff still runs.
func TestANodeDoesNotServeItsOwnTerminalBlockOnceALaterOneOverrulesIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others, node := net.Node(chaintest.ThresholdAt(9)), net.Node(chaintest.ThresholdAt(3))
	blocks := mined(others, 9)
	transition := others.Propose(blocks[9])
	node.Take(blocks[:4]...)
	check(t, node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(9).Plan()}))
	serves := func(certified handoff.Certified) bool {
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Certified: certified, LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs}))
		return node.Status().Syncing.IsZero()
	}
	if !serves(handoff.Certified{}) {
		t.Fatal("it does not serve before the overruling")
	}
	if serves(handoff.Certified{Parent: transition.Header.Parent, TotalWork: transition.Header.TotalWork}) {
		t.Errorf("it serves block %d, though the validators have handed off on block 9", node.Head().Height)
	}
}

// The certified terminal block has more work than its rival, so the rival's shadow child is the first to reach that total.
func TestANodeDoesNotServeAShadowBlockThatReachesTheWorkOfAnOverruling(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, blocks := net.Node(chaintest.ThresholdAt(3)), mined(net.Node(nil), 10)
	node.Take(blocks[:4]...)
	check(t, node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(9).Plan()}))
	choice := engineapi.ForkChoice{Certified: handoff.Certified{Parent: wire.Hash{1}, TotalWork: blocks[9].Header.TotalWork + 1}}
	check(t, node.Choose(t.Context(), choice))
	node.Take(blocks[4:]...)
	choice.LeaseUntilMs = net.NowMs.Load() + chaintest.SlotMs
	check(t, node.Choose(t.Context(), choice))
	if why := node.Status().Syncing; !strings.Contains(why.Text, "validators have handed off") {
		t.Errorf("at block %d it says %q, though no file lets mining go past block 9", node.Head().Height, why.Text)
	}
}

func TestMiningResumesUnderTheInstalledFileIfTheNotarizedBlockIsLeftBehind(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(5))
	blocks := mined(node, 5)
	transition := node.Propose(blocks[5])
	check(t, errors.Join(node.SetSettings(chaintest.ThresholdAt(9)), node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(5).Plan()})))
	sixth := node.Mine(blocks[5])

	notarized(t, node, transition)
	node.WantHead(blocks[5])
	node.MustFollow(nil, nil)
	if node.WantHead(sixth); node.Status().Phase != handoff.PhaseWork {
		t.Error(node.Status().Phase)
	}
}

// It hears only of a later finalized payload, and is restarted when it has taken a run of them but marked none final.
func TestANewcomerWithOnlyTheNewestFileFollowsAHandoffUnderAnEarlierPlan(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others := net.Node(chaintest.ThresholdAt(5))
	blocks := mined(others, 5)
	payloads := others.Extend(ledger.KindStaked, blocks[5], 8)
	last := chaintest.Last(payloads)

	node := net.Node(&network.Handoff{})
	if wantError(t, node.Follow(last, last), blocktree.ErrWrongSide); node.Status().Halted == "" {
		t.Fatal("with no file that allows the handoff, it did not halt")
	}
	check(t, node.SetKeptPlans([]network.Plan{{TerminalHash: blocks[5].Header.Hash()}}))
	if halted := node.Status().Halted; halted != "" {
		t.Fatal(halted)
	}
	node.Take(blocks[1:]...)
	node.Take(payloads[0])
	if taken, err := node.ImportFinal(t.Context(), payloads[1:6]); taken != 5 || err != nil {
		t.Fatal(taken, err)
	}
	node = node.Restart(&network.Handoff{})
	node.Take(payloads[6:]...)
	node.MustFollow(last, last)
	node.WantHead(last)
}

func TestASnapshotPastAnOverrulingIsTakenOnlyIfAKeptFileAllowsItsTerminalBlock(t *testing.T) {
	net, calledOff := chaintest.NewNetwork(t), &network.Handoff{}
	server := net.Node(chaintest.ThresholdAt(5), snapshotsEvery(10))
	blocks := finalize(server, mined(server, 5), 20)
	last, trusted := chaintest.Last(blocks), server.Snapshots.Offered()[0].Hash()
	pivot, err := server.Pivot(trusted)
	check(t, err)

	node := net.Node(calledOff)
	check(t, node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(4).Plan()}))
	wantError(t, node.Follow(last, last), blocktree.ErrUnknownParent)
	wantError(t, node.CheckPivot(pivot, trusted), blocktree.ErrWrongSide)

	check(t, node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(5).Plan()}))
	height := install(t, node, server).Height
	node = node.Restart(calledOff)
	backfill(t, node, server)
	node.Take(blocks[height+1:]...)
	node.MustFollow(last, last)
	node.WantHead(last)
}

// The later file pins one of the two, so without word of the other the engine would see no need to overrule it.
func TestBothOfTwoNotarizedRivalsStandThoughTheInstalledFileAllowsOnlyOne(t *testing.T) {
	net := chaintest.NewNetwork(t)
	others := net.Node(chaintest.ThresholdAt(5))
	blocks := mined(others, 5)
	rival := others.Mine(blocks[4])
	others.Take(rival)
	pinned, other := others.Propose(blocks[5]), others.Propose(rival)

	for _, contested := range []bool{false, true} {
		installed := &network.Handoff{TerminalHash: blocks[5].Header.Hash()}
		node := net.Node(installed)
		check(t, node.SetKeptPlans([]network.Plan{chaintest.ThresholdAt(5).Plan(), installed.Plan()}))
		node.Take(blocks[1:]...)
		certified := handoff.Certified{Parent: pinned.Header.Parent, TotalWork: pinned.Header.TotalWork, Contested: contested}
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Certified: certified}))
		_ = node.Import(rival)
		check(t, node.Import(pinned))
		if err := node.Import(other); (err == nil) != contested {
			t.Errorf("contested: %t; the rival's payload gave %v", contested, err)
		}
	}
}
