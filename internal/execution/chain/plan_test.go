package chain_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestABeaconGenesisThatTheChainContradictsIsRefusedLiveAtAStartAndOnCatchingUp(t *testing.T) {
	for name, spoil := range map[string]func(*network.Beacon){
		"the height is too low":  func(b *network.Beacon) { b.DepositBlock.Height-- },
		"the height is too high": func(b *network.Beacon) { b.DepositBlock.Height += 1000 },
		"an invented validator":  func(b *network.Beacon) { b.Validators = []network.Validator{{Stake: b.MinStake}} },
		"an invented refund":     func(b *network.Beacon) { b.Refunds = []ledger.Withdrawal{{Amount: 1}} },
	} {
		t.Run(name, func(t *testing.T) {
			net := chaintest.NewNetwork(t)
			node := net.Node(&network.Handoff{})
			blocks := mined(node, 6)
			right, wrong := withDeposit(&network.Handoff{}, blocks[3]), withDeposit(&network.Handoff{}, blocks[3])
			spoil(wrong.Beacon)

			wantError(t, node.SetSettings(wrong), handoff.ErrWrongGenesis)
			node.Close()
			refused, err := net.Open(node.FS, wrong)
			wantError(t, err, handoff.ErrWrongGenesis)
			refused.Close()
			node = node.Restart(&network.Handoff{})
			check(t, node.SetSettings(right))
			node.WantHead(blocks[6])

			newcomer := net.Node(wrong)
			for _, block := range blocks[1:] {
				_ = newcomer.Import(block) // Which of them it takes depends on the mistake.
			}
			if err := newcomer.Upkeep(); !errors.Is(err, handoff.ErrWrongGenesis) && newcomer.Status().Syncing.IsZero() {
				t.Fatalf("a node that took the file before it had the chain serves the head (%v)", err)
			}
		})
	}
}

func TestARestartDoesNotReplaceABeaconGenesisThatHasPassedItsCheck(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(&network.Handoff{})
	blocks := mined(node, 4)
	check(t, node.SetSettings(withDeposit(&network.Handoff{}, blocks[2])))
	other := withDeposit(&network.Handoff{}, blocks[3])
	if node = node.Restart(&network.Handoff{}); node.SetSettings(other) == nil {
		t.Error("it took another by way of a file that has none")
	}
	node.Close()
	if _, err := net.Open(node.FS, other); err == nil {
		t.Error("it started on another")
	}
}

func TestTheDepositBlockBeatsAHeavierForkBelowIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, attacker := net.Node(&network.Handoff{}), net.Node(nil)
	honest := []*ledger.Block{node.GenesisBlock()}
	for range 400 {
		honest = append(honest, node.Mine(chaintest.Last(honest)))
	}
	// Blocks that come at once raise the difficulty, so the fork is the heavier while it is still short.
	fork := []*ledger.Block{attacker.GenesisBlock()}
	for chaintest.Last(fork).Header.TotalWork <= honest[400].Header.TotalWork {
		fork = append(fork, attacker.Make(ledger.KindWork, chaintest.Last(fork), 1))
	}
	node.Take(fork[1:]...)
	deposit := honest[len(fork)+1]
	settings := withDeposit(&network.Handoff{}, deposit)
	check(t, node.SetSettings(settings))
	node.WantHead(honest[400])

	misled := net.Node(settings)
	misled.Take(fork[1:]...)
	if misled.Status().Syncing.IsZero() || !slices.Contains(misled.Wanted().Blocks, deposit.Header.Hash()) {
		t.Fatal("a node that has only the fork serves it, or does not ask for the deposit block")
	}
	misled.Take(honest[1 : len(fork)+3]...)
	misled.WantHead(honest[len(fork)+2])
}

func TestATerminalBlockThatValidatorsIgnoreIsNotServedAsTheHead(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node := net.Node(&network.Handoff{})
	blocks := mined(node, 3)
	settings := withDeposit(chaintest.ThresholdAt(3), blocks[1])
	settings.Beacon.TimeMs = blocks[3].Header.TimeMs
	check(t, node.SetSettings(settings))
	syncing := func(head *ledger.Block, emptySlot uint64) string {
		choice := engineapi.ForkChoice{LeaseUntilMs: net.NowMs.Load() + chaintest.SlotMs, EmptySlot: emptySlot}
		if head != nil {
			choice.Head = head.Header.Hash()
		}
		check(t, node.Choose(t.Context(), choice))
		return node.Status().Syncing.Text
	}
	if reason := syncing(nil, 8); reason != "" {
		t.Fatalf("eight empty slots can be chance, and it says %q", reason)
	}
	// The second is a payload of the node's own validators, which the others will pass over.
	transition := node.Propose(blocks[3])
	for _, head := range []*ledger.Block{nil, transition} {
		if reason := syncing(head, 9); !strings.Contains(reason, "larchmont network install") {
			t.Fatalf("after nine it says %q", reason)
		}
	}
	node.MustFollow(transition, transition)
	if reason := node.Status().Syncing.Text; reason != "" {
		t.Fatalf("the validators were only late, and it still says %q", reason)
	}
}
