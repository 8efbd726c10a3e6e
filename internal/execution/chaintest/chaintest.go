// Package chaintest makes real chains on disks in memory, for tests of the chain and of what is built on it.
package chaintest

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The constants of every test network. Blocks that are BlockTimeMs apart keep the difficulty.
const (
	GenesisMs   = 1_800_000_000_000
	BlockTimeMs = 1000
	SlotMs      = 2000
	Difficulty  = 64
	Funds       = 1_000_000 * 1_000_000 // A million of the smallest deposit.
	Payers      = 4
)

// T is the part of testing.T, or of rapid.T, that is needed.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// Network is a genesis, its keys and a clock. The clock starts a day after genesis, and moves
// only by a slot for each block made, Take or Follow.
type Network struct {
	// StartAlone has nodes begin with no peers, as real ones do.
	StartAlone bool

	Genesis network.Genesis
	ChainID wire.Hash
	NowMs   atomic.Uint64

	t       T
	keys    []ed25519.PrivateKey
	serial  uint64
	replays *replays
}

// WithOwnClock returns the same network, with a clock that goes its own way from the present time.
func (n *Network) WithOwnClock() *Network {
	own := &Network{Genesis: n.Genesis, ChainID: n.ChainID, t: n.t, keys: n.keys, serial: n.serial, replays: n.replays}
	own.NowMs.Store(n.NowMs.Load())
	return own
}

// NewNetwork gives each of the payers its funds.
func NewNetwork(t T) *Network {
	n := &Network{t: t, replays: new(replays), Genesis: network.Genesis{TimeMs: GenesisMs, Difficulty: Difficulty, BlockTimeMs: BlockTimeMs, MinFee: 1}}
	for i := range Payers {
		seed := wire.Sum("chaintest", []byte{byte(i)})
		n.keys = append(n.keys, ed25519.NewKeyFromSeed(seed[:]))
		n.Genesis.Accounts = append(n.Genesis.Accounts, network.Account{Address: n.Address(i), Balance: Funds})
	}
	n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
	n.NowMs.Store(GenesisMs + 24*ledger.LifetimeMaxMs)
	return n
}

// Address is a payer's.
func (n *Network) Address(payer int) ledger.Address { return ledger.AddressOf(n.keys[payer]) }

// Pay signs a new transfer with a fee of 1, which blocks in the first hour may include.
func (n *Network) Pay(payer int, payee ledger.Address, amount ledger.Amount) ledger.Transfer {
	return n.Sign(payer, ledger.Transfer{Payee: payee, Amount: amount, Fee: 1, ExpiresAtMs: GenesisMs + ledger.LifetimeMaxMs})
}

// Sign gives a transfer a new reference, and signs it. One to the staking account that has no memo gets
// one of a deposit's size, which proves no key.
func (n *Network) Sign(payer int, t ledger.Transfer) ledger.Transfer {
	if t.Payee == ledger.StakingAccount && t.Memo == nil {
		t.Memo = make([]byte, ledger.DepositMemoBytes)
	}
	n.serial++
	binary.BigEndian.PutUint64(t.Reference[:], n.serial)
	t.Sign(n.ChainID, n.keys[payer])
	return t
}

// ThresholdAt makes the block at that height terminal, on a chain that keeps the difficulty.
func ThresholdAt(height uint64) *network.Handoff {
	return &network.Handoff{Threshold: ledger.Work(height*Difficulty + Difficulty/2)}
}

// Node is a chain with peers, on its own disk.
type Node struct {
	*chain.Chain
	Network *Network
	FS      vfs.FS
	DB      *disk.DB
	// Dropped lists the blocks whose transfers were offered back to the pool.
	Dropped []*ledger.Block
	// UndoMs is how far the clock moves for each of them.
	UndoMs uint64
}

// Node opens a chain on a new disk. Nil settings are the old rules.
func (n *Network) Node(settings *network.Handoff, options ...func(*chain.Config)) *Node {
	n.t.Helper()
	node, err := n.Open(vfs.NewMem(), settings, options...)
	node.must(err)
	return node
}

// Open opens the chain on a disk. The node is closed when the test ends, if not before.
func (n *Network) Open(fs vfs.FS, settings *network.Handoff, options ...func(*chain.Config)) (*Node, error) {
	node := &Node{Network: n, FS: fs}
	n.t.Cleanup(node.Close)
	var err error
	store := chain.StoreConfig("engine")
	store.FS, store.CacheBytes, store.MemtableBytes, store.Fatal = fs, 1<<20, 1<<20, func(err error) { panic(err) }
	node.DB, err = disk.Open(store)
	if err != nil {
		return node, err
	}
	config := chain.Config{
		DB: node.DB, Network: &network.File{Genesis: n.Genesis, Handoff: settings},
		Clock: clock.Steady(func() time.Time { return time.UnixMilli(int64(n.NowMs.Load())) }),
		OnHeadChange: func(move chain.HeadChange) {
			for _, dropped := range move.Dropped {
				node.Dropped = append(node.Dropped, dropped.Block)
				n.NowMs.Add(node.UndoMs)
			}
		},
	}
	for _, option := range options {
		option(&config)
	}
	if node.Chain, err = chain.Open(context.Background(), config); err != nil {
		node.Close()
		return node, err
	}
	node.SetPeering(!n.StartAlone, readiness.Reason{})
	return node, node.Upkeep()
}

// Upkeep is one round of [chain.Chain.Run].
func (node *Node) Upkeep() error {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	return node.Run(ended)
}

// Close closes the chain and its disk.
func (node *Node) Close() {
	if node.Chain != nil {
		node.Chain.Close()
	}
	if db := node.DB; db != nil {
		node.DB = nil
		node.must(db.Close())
	}
}

// Restart closes the node, and opens its disk under those settings.
func (node *Node) Restart(settings *network.Handoff, options ...func(*chain.Config)) *Node {
	node.Network.t.Helper()
	node.Close()
	restarted, err := node.Network.Open(node.FS, settings, options...)
	node.must(err)
	return restarted
}

// GenesisBlock is the genesis block, unless it has been pruned.
func (node *Node) GenesisBlock() *ledger.Block { return node.Block(node.HashAt(0)) }

// VersionOf returns the rules under which a new network makes blocks of a kind.
func VersionOf(kind ledger.Kind) ledger.Version {
	if kind == ledger.KindWork {
		return ledger.Version1
	}
	return ledger.NewestVersion
}

// Make builds, seals and imports a new block, intervalMs after its parent, with a new fee account.
func (node *Node) Make(kind ledger.Kind, parent *ledger.Block, intervalMs uint64, transfers ...ledger.Transfer) *ledger.Block {
	node.Network.t.Helper()
	node.Network.serial++
	node.Network.NowMs.Add(SlotMs)
	block, err := node.Build(builder.Request{
		Kind: kind, Version: VersionOf(kind), Parent: parent.Header.Hash(), TimeMs: parent.Header.TimeMs + intervalMs, Candidates: transfers,
		FeeAccount: ledger.Address(wire.Sum("maker", binary.BigEndian.AppendUint64(nil, node.Network.serial))),
	})
	node.must(err)
	node.Take(Seal(block))
	return block
}

// Mine makes a work block.
func (node *Node) Mine(parent *ledger.Block, transfers ...ledger.Transfer) *ledger.Block {
	node.Network.t.Helper()
	return node.Make(ledger.KindWork, parent, BlockTimeMs, transfers...)
}

// Propose makes a payload.
func (node *Node) Propose(parent *ledger.Block, transfers ...ledger.Transfer) *ledger.Block {
	node.Network.t.Helper()
	return node.Make(ledger.KindStaked, parent, BlockTimeMs, transfers...)
}

// Extend makes count blocks in a line, each with one transfer.
func (node *Node) Extend(kind ledger.Kind, parent *ledger.Block, count int) []*ledger.Block {
	node.Network.t.Helper()
	blocks := make([]*ledger.Block, count)
	for i := range blocks {
		payment := ledger.Transfer{Payee: node.Network.Address((i + 1) % Payers), Amount: 10, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + ledger.LifetimeMaxMs}
		parent = node.Make(kind, parent, BlockTimeMs, node.Network.Sign(i%Payers, payment))
		blocks[i] = parent
	}
	return blocks
}

// Take imports blocks that must be accepted.
func (node *Node) Take(blocks ...*ledger.Block) {
	node.Network.t.Helper()
	node.Network.NowMs.Add(SlotMs)
	for _, block := range blocks {
		node.must(node.Insist(func() error { return node.Import(block) }))
		node.Network.replays.blocks.Store(block.Header.Hash(), block)
	}
}

// Insist asks once a slot, as the consensus layer does, for as long as a deep rival has to wait, and a minute at most.
func (node *Node) Insist(ask func() error) error {
	err := ask()
	for waitedMs := 0; errors.Is(err, chain.ErrDetourWaits) && waitedMs < 60_000; waitedMs += SlotMs {
		node.Network.NowMs.Add(SlotMs)
		err = ask()
	}
	return err
}

// Judge is [chain.Chain.WorkBlock], insisted on.
func (node *Node) Judge(block *ledger.Block) error {
	return node.Insist(func() error {
		_, err := node.WorkBlock(block.Header.Hash())
		return err
	})
}

// Follow plays the consensus layer: it names the head, and finalizes a block unless that is nil.
// The lease is two slots, and the proof of finality is signed by nobody.
func (node *Node) Follow(head, finalized *ledger.Block) error {
	choice := engineapi.ForkChoice{LeaseUntilMs: node.Network.NowMs.Add(SlotMs) + 2*SlotMs}
	if head != nil {
		choice.Head = head.Header.Hash()
	}
	if finalized != nil {
		hash := finalized.Header.Hash()
		choice.Finality = &ledger.Finality{Header: finalized.Header, Proof: wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})}
	}
	return node.Choose(context.Background(), choice)
}

// Vouched reports whether the node has a lease for its head.
func (node *Node) Vouched() bool { return node.Status().Syncing.IsZero() }

// MustFollow is Follow for a choice that must be adopted.
func (node *Node) MustFollow(head, finalized *ledger.Block) {
	node.Network.t.Helper()
	node.must(node.Follow(head, finalized))
}

// WantHead checks the head, and that the accounts on disk hash to its root and sum to the supply.
func (node *Node) WantHead(want *ledger.Block) {
	t := node.Network.t
	t.Helper()
	if status := node.Status(); status.Head != want.Header || status.Tip != want.Header {
		t.Fatalf("head is %s and tip is %s, want %s", status.Head.Ref(), status.Tip.Ref(), want.Header.Ref())
	}
	accounts := node.State().Committed()
	audit, err := accounts.Audit(context.Background())
	node.must(err)
	if audit.Supply != node.Network.Genesis.Supply() {
		t.Fatalf("the accounts sum to %d, want the supply", audit.Supply)
	}
	node.must(node.CheckState())
	// A genesis that only names its state leaves nothing to replay from.
	if want.Header.Version.RootTrails() && len(node.Network.Genesis.Accounts) > 0 && audit.Root != node.replayedRoot(want) {
		t.Fatalf("the accounts are not those that a replay of block %s gives", want.Header.Ref())
	}
}

// RootAfter returns the root of the balances after a canonical block, from the header that has it.
func (node *Node) RootAfter(block *ledger.Header) wire.Hash {
	header, _ := node.Header(node.HashAt(block.RootHeight()))
	return header.StateRoot
}

func (node *Node) must(err error) {
	if err != nil {
		node.Network.t.Helper()
		node.Network.t.Fatalf("%v", err)
	}
}

// Seal solves the puzzle of a work block, and leaves a payload as it is.
func Seal(block *ledger.Block) *ledger.Block {
	if block.Header.Kind == ledger.KindWork {
		work.Search(&block.Header, 1<<32)
	}
	return block
}

// Altered returns a changed copy of a block, sealed again.
func Altered(block *ledger.Block, change func(*ledger.Block)) *ledger.Block {
	altered := new(ledger.Block)
	if err := wire.Unmarshal(wire.MustMarshal(block), altered); err != nil {
		panic(err)
	}
	change(altered)
	return Seal(altered)
}

// Verifying makes a [chain.Config].Verified that asks about each signature.
func Verifying(known func(*ledger.Signature) bool) func([]wire.Hash, []ledger.Transfer) []bool {
	return func(_ []wire.Hash, transfers []ledger.Transfer) (all []bool) {
		for i := range transfers {
			all = append(all, known(&transfers[i].Signature))
		}
		return all
	}
}

// Last returns the last of some blocks.
func Last(blocks []*ledger.Block) *ledger.Block { return blocks[len(blocks)-1] }

// Includes reports whether the node's newest chain has a transfer.
func (n *Node) Includes(id wire.Hash, expiresAtMs uint64) bool {
	included, _ := n.Inclusion(id, expiresAtMs)
	return included
}
