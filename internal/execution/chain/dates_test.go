package chain_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// withTransfers returns a copy of a block that has those transfers, and commits to them. It is invalid.
func withTransfers(net *chaintest.Network, block *ledger.Block, transfers []ledger.Transfer) *ledger.Block {
	return chaintest.Altered(block, func(b *ledger.Block) {
		b.Body.Transfers, b.Body.Outcomes = transfers, slices.Repeat([]ledger.Outcome{ledger.Applied}, len(transfers))
		b.CommitBody(b.Body.IDs(net.ChainID))
	})
}

// A transfer's expiry says which hour the replay guard reads, and the first read of an hour checks its whole index.
// The chain would stand still meanwhile, with every miner hashing on the block.
func TestTheExpiriesInABlockCannotMakeANodeReadItsOldHistory(t *testing.T) {
	const hours, intervalMs = 60, 2 * ledger.LifetimeMaxMs
	net := chaintest.NewNetwork(t)
	net.NowMs.Add(hours * intervalMs)
	node := net.Node(nil)
	blocks := mined(node, 1)
	for range hours {
		parent := chaintest.Last(blocks)
		payment := ledger.Transfer{Payee: net.Address(1), Amount: 3, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + intervalMs}
		blocks = append(blocks, node.Make(ledger.KindWork, parent, intervalMs, net.Sign(0, payment)))
	}
	head := chaintest.Last(blocks)
	maker := net.Node(nil)
	maker.Take(blocks[1:]...)
	next := maker.Mine(head)
	reads := func(expiry func(hour int) uint64) int64 {
		node = node.Restart(nil)
		check(t, node.DB.Compact(t.Context(), []byte{0}, []byte{0xFF, 0xFF}, false)) // Or the count depends on how many tables overlap.
		var transfers []ledger.Transfer
		for hour := range hours {
			transfers = append(transfers, net.Sign(0, ledger.Transfer{Payee: net.Address(1), Amount: 3, Fee: 1, ExpiresAtMs: expiry(hour)}))
		}
		before := node.DB.Metrics().BlockCache
		wantError(t, node.Import(withTransfers(net, next, transfers)), blocktree.ErrInvalid)
		after := node.DB.Metrics().BlockCache
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	// These pass the guard, and are refused for the state root.
	live := reads(func(int) uint64 { return next.Header.TimeMs })
	for name, expiry := range map[string]func(int) uint64{
		"one in each past hour": func(hour int) uint64 { return blocks[hour+1].Header.TimeMs },
		"zero":                  func(int) uint64 { return 0 },
	} {
		if cost := reads(expiry); cost > live {
			t.Errorf("%s: %d reads of the store's blocks, where live transfers cost %d", name, cost, live)
		}
	}
}

// A miner may date its block a millisecond after the parent, however long ago that was.
func TestABackdatedTerminalBlockDoesNotLookLikeOneThatValidatorsIgnore(t *testing.T) {
	const waitedSlots = 20
	for name, intervalMs := range map[string]uint64{"true date": waitedSlots * chaintest.SlotMs, "backdated": 1} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			node, maker := net.Node(nil), net.Node(nil)
			blocks := mined(maker, 2)
			terminal := maker.Make(ledger.KindWork, blocks[2], intervalMs)
			node.Take(blocks[1:]...)
			settings := withDeposit(chaintest.ThresholdAt(3), blocks[1])
			settings.Beacon.TimeMs = blocks[2].Header.TimeMs
			node = node.Restart(settings)
			syncingAt := func(slot uint64) string {
				net.NowMs.Store(settings.Beacon.TimeMs + slot*chaintest.SlotMs)
				check(t, node.Choose(t.Context(), engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, EmptySlot: slot}))
				return node.Status().Syncing.Text
			}
			if reason := syncingAt(waitedSlots); reason != "" {
				t.Fatalf("before the block it says %q", reason)
			}
			check(t, node.Import(terminal))
			if reason := syncingAt(waitedSlots + 8); reason != "" {
				t.Errorf("eight slots after the block came it says %q", reason)
			}
			if syncingAt(waitedSlots+9) == "" {
				t.Error("it still serves after nine")
			}
		})
	}
}

// Such a node has not seen mining go on until now, so the block may be as old as it says.
func TestANodeThatCatchesUpToAnOldTerminalBlockGivesValidatorsNoMoreTime(t *testing.T) {
	net := chaintest.NewNetwork(t)
	blocks := mined(net.Node(nil), 3)
	settings := withDeposit(chaintest.ThresholdAt(3), blocks[1])
	settings.Beacon.TimeMs = blocks[3].Header.TimeMs
	node := net.Node(settings)
	node.SetPeering(false, readiness.Behind.Because("fetching"))
	node.Take(blocks[1:3]...)
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, EmptySlot: 20}))
	check(t, node.Import(blocks[3]))
	if reason := node.Status().Syncing.Text; !strings.Contains(reason, "another plan") {
		t.Errorf("it says %q", reason)
	}
}

func TestTheGraceAfterTheBeaconGenesisEndsWithTheConsensusProcess(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(&network.Handoff{})
	settings := withDeposit(&network.Handoff{}, mined(node, 1)[1])
	settings.Beacon.TimeMs = net.NowMs.Load()
	check(t, node.SetSettings(settings))
	check(t, node.Status().Syncing.Err())
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{}))
	check(t, node.Status().Syncing.Err())
	if net.NowMs.Add(2 * chaintest.SlotMs); node.Status().Syncing.IsZero() {
		t.Error("it serves a head two slots after the last word from its consensus process")
	}
}
