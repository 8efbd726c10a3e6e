package chain_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// mined returns a node's new blocks by height, genesis included.
func mined(node *chaintest.Node, height int) []*ledger.Block {
	return append([]*ledger.Block{node.GenesisBlock()}, node.Extend(ledger.KindWork, node.GenesisBlock(), height)...)
}

func withDeposit(settings *network.Handoff, block *ledger.Block) *network.Handoff {
	settings.Beacon = &network.Beacon{Rules: network.DefaultRules(), DepositBlock: block.Header.Ref()}
	return settings
}

func TestNoWorkChildOfATerminalBlockIsBuiltOrTaken(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, blocks := net.Node(chaintest.ThresholdAt(5)), mined(net.Node(nil), 30)
	node.Take(blocks[:6]...)
	for _, shadow := range blocks[6:] {
		wantError(t, node.Import(shadow), blocktree.ErrWrongSide)
	}
	_, err := node.Build(builder.Request{Kind: ledger.KindWork, Parent: blocks[5].Header.Hash()})
	wantError(t, err, blocktree.ErrWrongSide)
	node.WantHead(blocks[5])
	if status := node.Status(); status.Phase != handoff.PhaseHandoff || node.Has(blocks[6].Header.Hash()) {
		t.Fatalf("phase %s, or the shadow block was stored", status.Phase)
	}
}

func TestALateUpgraderDropsItsShadowChainOffersItsTransfersAndJoins(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, upgraded := net.Node(nil), net.Node(chaintest.ThresholdAt(5))
	blocks := mined(node, 600)
	upgraded.Take(blocks[:5]...)
	terminal := upgraded.Mine(blocks[4])
	transition := upgraded.Propose(terminal, blocks[300].Body.Transfers...)
	node.Take(terminal)
	wantError(t, node.Import(transition), blocktree.ErrWrongSide)

	node = node.Restart(chaintest.ThresholdAt(5))
	node.WantHead(blocks[5])
	for i, shadow := range blocks[6:] {
		if node.Dropped[594-i].Header != shadow.Header || node.Block(shadow.Header.Hash()) != nil {
			t.Fatalf("shadow block %s was not offered back in its turn, or is still served", shadow.Header.Ref())
		}
	}
	wantError(t, node.Import(blocks[6]), blocktree.ErrWrongSide)
	node.Take(transition)
	node.MustFollow(transition, transition)
	node.WantHead(transition)
}

func TestArmingAndBothOverridesWorkLiveUntilTheHandoffSettles(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, legacy := net.Node(&network.Handoff{}), net.Node(nil)
	blocks := mined(legacy, 12)
	rival := legacy.Mine(blocks[6])
	node.Take(blocks[:11]...)

	// Armed when already crossed.
	check(t, node.SetSettings(chaintest.ThresholdAt(8)))
	node.WantHead(blocks[8])
	abandoned := node.Propose(blocks[8])
	node.MustFollow(abandoned, nil)

	// A higher threshold undoes the transition, and the blocks that were shadows count again.
	check(t, node.SetSettings(chaintest.ThresholdAt(11)))
	node.WantHead(blocks[10])
	wantError(t, node.Import(abandoned), blocktree.ErrWrongSide)
	node.Take(blocks[11])
	node.WantHead(blocks[11])

	// A pin beats any weight of work, once its block has come.
	pinned := &network.Handoff{Threshold: chaintest.ThresholdAt(11).Threshold, TerminalHash: rival.Header.Hash()}
	check(t, node.SetSettings(pinned))
	if !slices.Contains(node.Wanted().Blocks, pinned.TerminalHash) {
		t.Fatal("the pinned block is not wanted")
	}
	node.Take(rival)
	node.WantHead(rival)
	wantError(t, node.Import(blocks[12]), blocktree.ErrWrongSide)
	wantError(t, node.Follow(blocks[11], nil), blocktree.ErrWrongSide)

	transition := node.Propose(rival)
	node.MustFollow(transition, transition)
	check(t, node.SetSettings(chaintest.ThresholdAt(11))) // It comes too late, and undoes nothing.
	node.WantHead(transition)
	node.Close()
	for _, other := range []*network.Handoff{nil, withDeposit(chaintest.ThresholdAt(11), blocks[2])} {
		if _, err := net.Open(node.FS, other); err == nil {
			t.Fatalf("a settled store opened under %+v", other)
		}
	}
	if status := node.Restart(chaintest.ThresholdAt(11)).Status(); status.Phase != handoff.PhaseStaked || *status.Terminal != rival.Header || *status.Finalized != transition.Header {
		t.Fatalf("after a restart: %+v", status)
	}
}

func TestRivalTerminalBlocksAreStillListedAfterARestart(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(3))
	blocks := mined(node, 2)
	first, rival := node.Mine(blocks[2]), node.Mine(blocks[2])
	node.MustFollow(node.Propose(rival), nil)
	if listed := node.Restart(node.Settings()).Terminals(); !slices.Equal(listed, []ledger.Header{rival.Header, first.Header}) {
		t.Fatalf("listed %+v", listed)
	}
}

func TestAPinOnTheOwnChainRollsItBack(t *testing.T) {
	node := chaintest.NewNetwork(t).Node(&network.Handoff{})
	blocks := mined(node, 9)
	check(t, node.SetSettings(&network.Handoff{TerminalHash: blocks[4].Header.Hash()}))
	node.WantHead(blocks[4])
}

func TestTheDepositBlockIsNeverReorganisedPast(t *testing.T) {
	net := chaintest.NewNetwork(t)
	ours, heavier := mined(net.Node(nil), 5), mined(net.Node(nil), 40)
	node := net.Node(withDeposit(&network.Handoff{}, ours[3]))
	node.Take(ours...)
	for _, block := range heavier[1:] {
		wantError(t, node.Import(block), blocktree.ErrStale)
	}
	if node.SetSettings(withDeposit(chaintest.ThresholdAt(2), ours[3])) == nil {
		t.Fatal("a threshold below the deposit block was taken")
	}
	node.WantHead(ours[5])

	misled := net.Node(&network.Handoff{})
	misled.Take(heavier...)
	if misled.SetSettings(withDeposit(&network.Handoff{}, ours[3])) == nil {
		t.Fatal("a running node dropped its chain for a deposit block that it has never seen")
	}
	misled.WantHead(heavier[40])
	misled = misled.Restart(withDeposit(&network.Handoff{}, ours[3]))
	misled.Take(ours...)
	misled.WantHead(ours[5])
}

func TestPayloadsDrainLaterStakeRequestsInOrder(t *testing.T) {
	net := chaintest.NewNetwork(t)
	maker := net.Node(&network.Handoff{})
	var deposits []ledger.Transfer
	for amount := range ledger.Amount(150) {
		deposits = append(deposits, net.Pay(0, ledger.StakingAccount, ledger.DepositMin+amount))
	}
	declined := net.Pay(1, ledger.StakingAccount, chaintest.Funds)
	depositBlock := maker.Mine(maker.GenesisBlock(), deposits[:10]...)
	settings := withDeposit(chaintest.ThresholdAt(2), depositBlock)
	settings.Beacon.Refunds = []ledger.Withdrawal{{Payee: net.Address(0), Amount: 10*ledger.DepositMin + 45}}
	check(t, maker.SetSettings(settings))
	terminal := maker.Mine(depositBlock, append([]ledger.Transfer{declined}, deposits[10:140]...)...)
	blocks := []*ledger.Block{depositBlock, terminal, maker.Propose(terminal, deposits[140:]...)}
	blocks = append(blocks, maker.Extend(ledger.KindStaked, blocks[2], 3)...)

	handed, err := maker.StakeRequests(depositBlock.Header.Hash())
	check(t, err)
	var counts []int
	for _, block := range blocks[2:] {
		handed, counts = append(handed, block.Body.Requests...), append(counts, len(block.Body.Requests))
	}
	if !slices.Equal(counts, []int{64, 64, 12, 0}) ||
		!slices.EqualFunc(handed, deposits, func(r ledger.StakeRequest, t ledger.Transfer) bool { return r.Amount == t.Amount }) {
		t.Fatalf("payloads handed over %v, and in all %v", counts, handed)
	}
	// This node reads the queue from its disk, where the maker read it from blocks in memory.
	node := net.Node(maker.Settings())
	node.Take(blocks[:2]...)
	for _, payload := range blocks[2:] {
		node.Take(payload)
		node.MustFollow(payload, payload)
	}
}

// After a long split, the minority's consensus layer goes on choosing, extending and building on its
// own chain until the other has been executed.
func TestADeepRivalIsExecutedOnceWhileConsensusKeepsToItsOwnFork(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(1)
	node, minority, majority := net.Node(settings), net.Node(settings), net.Node(settings)
	terminal := mined(node, 1)[1]
	minority.Take(terminal)
	majority.Take(terminal)
	ours, theirs := minority.Extend(ledger.KindStaked, terminal, 61), majority.Extend(ledger.KindStaked, terminal, 100)
	node.Take(ours[:60]...)
	node.MustFollow(ours[59], nil)
	wanted := theirs[0].Header.Hash()
	choose := func(head *ledger.Block) {
		t.Helper()
		check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: head.Header.Hash(), Wanted: wanted, LeaseUntilMs: net.NowMs.Load() + 4000}))
	}

	for i, payload := range theirs {
		check(t, node.Import(payload))
		net.NowMs.Add(5000) // However slowly they come.
		choose(ours[58+i%2])
		wantError(t, node.Import(ours[60]), readiness.ErrSyncing)
		_, err := node.Build(builder.Request{Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: ours[59].Header.Hash(), TimeMs: ours[60].Header.TimeMs})
		wantError(t, err, readiness.ErrSyncing)
		_, _, err = node.Balance(query.ViewHead, net.Address(0))
		wantError(t, err, readiness.ErrSyncing)
	}
	if len(node.Dropped) != 60 {
		t.Fatalf("%d blocks were undone, want each of its own once", len(node.Dropped))
	}

	// If the rival is not chosen after all, the head is served again at once.
	wanted = wire.Hash{}
	choose(ours[59])
	node.WantHead(ours[59])
	check(t, node.Import(ours[60]))
	choose(theirs[99])
	node.WantHead(theirs[99])
}

func TestFinalityIsNeverLoweredOrForkedFrom(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(2))
	blocks := mined(node, 2)
	rival := node.Extend(ledger.KindStaked, node.Mine(blocks[1]), 5)
	payloads := node.Extend(ledger.KindStaked, blocks[2], 4)
	sibling := node.Extend(ledger.KindStaked, payloads[0], 4)
	node.MustFollow(payloads[3], payloads[2])

	wantError(t, node.Follow(rival[4], nil), blocktree.ErrStale)
	wantError(t, node.Follow(sibling[3], nil), blocktree.ErrStale)
	for _, behind := range []*ledger.Block{nil, blocks[2], payloads[0]} {
		node.MustFollow(behind, payloads[0])
		if status := node.Status(); *status.Finalized != payloads[2].Header || status.Syncing.IsZero() {
			t.Fatalf("a consensus layer that is behind left %+v", status)
		}
		node.WantHead(payloads[3])
	}
}

func TestFinalityOnARefusedBlockStopsAllAnswers(t *testing.T) {
	for _, name := range []string{"known invalid", "invalid once fetched", "conflicting"} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			node := net.Node(chaintest.ThresholdAt(1))
			terminal := mined(node, 1)[1]
			final, rival := node.Propose(terminal), node.Propose(terminal)
			bad := chaintest.Altered(node.Propose(final), func(b *ledger.Block) { b.Header.StateRoot[0]++ })
			node.MustFollow(final, final)
			switch name {
			case "known invalid":
				wantError(t, node.Import(bad), blocktree.ErrInvalid)
				wantError(t, node.Follow(bad, bad), blocktree.ErrInvalid)
			case "invalid once fetched":
				wantError(t, node.Follow(bad, bad), blocktree.ErrUnknownParent)
				wantError(t, node.Import(bad), blocktree.ErrInvalid)
			default:
				wantError(t, node.Follow(rival, rival), blocktree.ErrStale)
			}
			node.MustFollow(final, final)
			if _, _, err := node.Balance(query.ViewFinalized, net.Address(0)); !errors.Is(err, readiness.ErrSyncing) || !strings.Contains(err.Error(), "refuses") {
				t.Fatalf("a finalized read gave %v", err)
			}
		})
	}
}

func TestFinalityThatCannotBeConnectedIsWantedAndTakesEffectOnArrival(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, peer := net.Node(chaintest.ThresholdAt(3)), net.Node(chaintest.ThresholdAt(3))
	blocks := mined(peer, 3)
	blocks = append(blocks, peer.Extend(ledger.KindStaked, blocks[3], 200)...)
	final := chaintest.Last(blocks)
	wantError(t, node.Follow(final, final), blocktree.ErrUnknownParent)
	if wanted := node.Wanted().Finalized; wanted == nil || *wanted != final.Header || node.Status().Syncing.IsZero() {
		t.Fatalf("wanted %v", wanted)
	}
	// Neither a restart nor a consensus layer that has forgotten its finality undoes the progress.
	node.Take(blocks[:100]...)
	wantError(t, node.Follow(nil, nil), blocktree.ErrUnknownParent)
	if node = node.Restart(node.Settings()); node.Status().Tip.Height < 80 {
		t.Fatalf("the tip fell back to %d", node.Status().Tip.Height)
	}
	wantError(t, node.Follow(final, final), blocktree.ErrUnknownParent)
	node.Take(blocks[80:]...)
	node.WantHead(final)
	if status := node.Status(); *status.Finalized != final.Header || node.Wanted().Finalized != nil || len(node.Dropped) > 0 {
		t.Fatalf("%+v, after dropping %d blocks", status, len(node.Dropped))
	}
}

func TestReadinessFollowsPeersThenTheLease(t *testing.T) {
	net := chaintest.NewNetwork(t)
	const hourOfBlocks = ledger.LifetimeMaxMs / chaintest.BlockTimeMs
	net.StartAlone = true
	node := net.Node(chaintest.ThresholdAt(hourOfBlocks + 2))
	want := func(story string, head, final error) {
		t.Helper()
		_, _, headErr := node.Balance(query.ViewHead, net.Address(0))
		_, _, finalErr := node.Balance(query.ViewFinalized, net.Address(0))
		if !errors.Is(headErr, head) || !errors.Is(finalErr, final) || (node.Status().Syncing.IsZero()) != (head == nil) {
			t.Fatalf("%s: head gave %v and finalized gave %v", story, headErr, finalErr)
		}
	}
	node.SetPeering(false, readiness.Reason{})
	want("no peers since the start", readiness.ErrSyncing, readiness.ErrSyncing)
	node.SetPeering(true, readiness.Behind.Because("fetching"))
	want("fetching more work", readiness.ErrSyncing, readiness.ErrSyncing)
	node.SetPeering(true, readiness.Reason{})
	blocks := mined(node, 1)
	want("silence, over an hour from the threshold", nil, blocktree.ErrNoFinality)

	last := node.Mine(blocks[1])
	want("within the hour, and it has never had a lease", readiness.ErrSyncing, readiness.ErrSyncing)
	node.MustFollow(nil, nil)
	want("with its first", nil, blocktree.ErrNoFinality)
	net.NowMs.Add(4000)
	want("within the hour, without a lease", readiness.ErrSyncing, blocktree.ErrNoFinality)
	node.MustFollow(nil, nil)
	want("with one", nil, blocktree.ErrNoFinality)
	node.SetPeering(false, readiness.Reason{})
	want("with one, but no peers", readiness.ErrSyncing, blocktree.ErrNoFinality)

	check(t, node.SetSettings(chaintest.ThresholdAt(2)))
	want("with a terminal block, only the lease decides", nil, blocktree.ErrNoFinality)
	transition := node.Propose(last)
	node.MustFollow(transition, transition)
	want("settled", nil, nil)
	net.NowMs.Add(4000)
	want("the lease has lapsed", readiness.ErrSyncing, nil)
	next := node.Propose(transition) // Building needs no lease.
	node.MustFollow(transition, transition)
	wantError(t, node.Follow(chaintest.Altered(next, func(b *ledger.Block) { b.Header.Signal[0]++ }), nil), blocktree.ErrUnknownParent)
	want("consensus has a head that the engine lacks", readiness.ErrSyncing, nil)

	node = node.Restart(node.Settings())
	want("after a start, until it has caught up", readiness.ErrSyncing, readiness.ErrSyncing)
	node.MustFollow(next, transition)
	want("caught up", nil, nil)
}

// An engine that is catching up executes batches ahead of the consensus layer's head, which follows behind.
func TestPayloadsThatRunAheadOfTheHeadAreNotUndoneWhileTheirChainIsWanted(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(1)
	node, maker := net.Node(settings), net.Node(settings)
	terminal := mined(node, 1)[1]
	maker.Take(terminal)
	payloads := maker.Extend(ledger.KindStaked, terminal, 60)
	for i, payload := range payloads {
		node.Take(payload)
		choice := engineapi.ForkChoice{Head: payloads[i/10].Header.Hash(), Wanted: payloads[0].Header.Hash()}
		check(t, node.Choose(t.Context(), choice))
	}
	node.MustFollow(payloads[59], nil)
	if node.WantHead(payloads[59]); len(node.Dropped) > 0 {
		t.Errorf("%d blocks were undone", len(node.Dropped))
	}
}

// A settled node takes a later file, since it may carry new signers. Whatever that says of mining must change nothing.
func TestNoLaterPlanMovesASettledNode(t *testing.T) {
	net := chaintest.NewNetwork(t)
	blocks := mined(net.Node(nil), 8)
	for name, later := range map[string]*network.Handoff{
		"called off": {}, "earlier": chaintest.ThresholdAt(2), "later": chaintest.ThresholdAt(7),
		"far later": chaintest.ThresholdAt(1000), "a shadow block is pinned": {TerminalHash: blocks[6].Header.Hash()},
	} {
		node := net.Node(chaintest.ThresholdAt(4))
		node.Take(blocks[1:5]...)
		final := node.Propose(blocks[4])
		node.MustFollow(final, final)
		check(t, node.SetSettings(later))
		for range 2 {
			for _, shadow := range blocks[5:] {
				if node.Import(shadow) == nil || node.Has(shadow.Header.Hash()) {
					t.Errorf("%s: it took the shadow block at height %d", name, shadow.Header.Height)
				}
			}
			for _, parent := range []*ledger.Block{blocks[4], final} {
				if _, err := node.Build(builder.Request{Kind: ledger.KindWork, Parent: parent.Header.Hash()}); err == nil {
					t.Errorf("%s: it would mine on block %d", name, parent.Header.Height)
				}
			}
			final = node.Propose(final)
			node.MustFollow(final, final)
			if s := node.Status(); s.Phase != handoff.PhaseStaked || *s.Terminal != blocks[4].Header ||
				*s.Finalized != final.Header || s.Head != final.Header || !s.Syncing.IsZero() {
				t.Fatalf("%s: %+v", name, s)
			}
			node = node.Restart(later)
		}
	}
}

func TestADepositIsPendingUntilAFinalizedPayloadHasHandedItOver(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(chaintest.ThresholdAt(1))
	payload := node.Propose(mined(node, 1)[1], net.Pay(0, ledger.StakingAccount, ledger.DepositMin))
	next := node.Extend(ledger.KindStaked, payload, 1)[0]
	for i, final := range []*ledger.Block{nil, payload, next} {
		node.MustFollow(next, final)
		if pending := node.PendingStakeRequests(); len(pending) == 1 == (final == next) {
			t.Errorf("with %d payloads final, %d requests are pending", i, len(pending))
		}
	}
}
