package consensustest

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Network is a beacon genesis some slots ago. Its epoch is one slot, so an era lasts 256.
type Network struct {
	Core     core.Config
	Genesis  core.Checkpoint
	Settings engineapi.Configuration
	Secrets  []*bls.SecretKey
	Terminal ledger.Header
}

// NewNetwork returns a network under the newest rules, of three validators whose signatures are checked by [Stamps].
func NewNetwork(t testing.TB, slotsAgo uint64, refunds ...ledger.Withdrawal) *Network {
	t.Helper()
	return NewNetworkUnder(t, ledger.NewestVersion, slotsAgo, refunds...)
}

// NewNetworkUnder is [NewNetwork] with other first rules.
func NewNetworkUnder(t testing.TB, rules ledger.Version, slotsAgo uint64, refunds ...ledger.Withdrawal) *Network {
	t.Helper()
	const slotMs = 200
	genesis := &network.Beacon{
		TimeMs:  uint64(time.Now().UnixMilli()) - slotsAgo*slotMs,
		Rules:   network.Rules{SlotMs: slotMs, EpochSlots: 1, MinStake: 1, WithdrawalDelaySlots: 1, FirstVersion: rules.Number()},
		Refunds: refunds,
	}
	n := &Network{Settings: engineapi.Configuration{ChainID: wire.Hash{1}, Threshold: Threshold, KnownVersion: ledger.NewestVersion}, Terminal: WorkBlock(1, Threshold, 0)}
	for i := range byte(3) {
		n.Secrets = append(n.Secrets, bls.KeyFromSeed([32]byte{i}))
		genesis.Validators = append(genesis.Validators, network.Validator{Key: n.Secrets[i].PublicKey(), Stake: 1})
	}
	state, err := registry.Genesis(genesis)
	if err != nil {
		t.Fatal(err)
	}
	n.Genesis = core.Genesis(state)
	n.Core = core.Config{
		Checker: beacon.Checker{BeaconID: beacon.NewID(n.Settings.ChainID, genesis), Scheme: Stamps{}},
		Clock:   beacon.Clock{GenesisMs: genesis.TimeMs, SlotMs: slotMs},
		Rules:   registry.NewRules(n.Settings.ChainID, genesis.Rules), Handoff: handoff.Rule{Threshold: Threshold}, KnownVersion: ledger.NewestVersion,
	}
	return n
}

// Stamps is a scheme in which the signature of a root is the root, so that long chains cost little.
// A set mixes in its seed, so that sets on different chains do not sign alike.
type Stamps struct{}

// Stamp signs for [Stamps].
func Stamp(root wire.Hash) (signature bls.Signature) {
	copy(signature[:], root[:])
	return signature
}

// SignedBy implements [beacon.Scheme].
func (Stamps) SignedBy(_ bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return signature == Stamp(root)
}

// SignedByAll implements [beacon.Scheme].
func (Stamps) SignedByAll(committee *beacon.Committee, _ beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	return signature == Stamp(wire.Sum("", committee.Seed[:], root[:]))
}

// OpenStore opens a store on a file system. The caller closes it.
func OpenStore(t testing.TB, fs vfs.FS) *store.Store {
	t.Helper()
	// In every other run with -race, Pebble keeps its cache on the Go heap, where tests of memory count it.
	opened, err := store.Open(disk.Config{Dir: "consensus", FS: fs, CacheBytes: 1 << 20, MemtableBytes: 1 << 20, Fatal: func(error) {}}, wire.Hash{1})
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

// NewStore returns an empty store in memory, which is closed when the test ends.
func NewStore(t testing.TB) *store.Store {
	t.Helper()
	opened := OpenStore(t, vfs.NewMem())
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// Chain makes blocks by the real rules, and saves them as a node would.
type Chain struct {
	*Network

	Store  *store.Store
	Blocks []*beacon.Block // Blocks[i] has height i+1.
	// Slot is the last that has been used. Raise it to leave slots empty, and so to make a fork.
	Slot beacon.Slot
	// Parent is what the next payload extends. While it is nil, blocks have no payload.
	Parent *ledger.Header
	// Alter, if set, may change each payload before it is proposed.
	Alter func(*ledger.Block)

	t    testing.TB
	core *core.Core
}

// NewChain starts a chain whose first block is a transition block.
func (n *Network) NewChain(t testing.TB, into *store.Store) *Chain {
	t.Helper()
	started, err := core.New(n.Core, n.Core.Clock.GenesisMs, n.Genesis, core.Safety{})
	if err != nil {
		t.Fatal(err)
	}
	return &Chain{Network: n, Store: into, Parent: &n.Terminal, t: t, core: started}
}

// Status is that of a node which has followed the chain.
func (c *Chain) Status() core.Status { return c.core.Status() }

// Tip returns the newest block.
func (c *Chain) Tip() *beacon.Block { return c.Blocks[len(c.Blocks)-1] }

// Grow adds blocks that are not final. Each is notarized only as its child is made, so the newest has no votes.
func (c *Chain) Grow(count int) *Chain {
	for range count {
		c.add()
	}
	return c
}

// GrowFinal adds blocks, each notarized and finalized in its slot.
func (c *Chain) GrowFinal(count int) *Chain {
	return c.growCertified(count, beacon.Notarize, beacon.Finalize)
}

// GrowNotarized is [Chain.GrowFinal] with no finalizations.
func (c *Chain) GrowNotarized(count int) *Chain { return c.growCertified(count, beacon.Notarize) }

func (c *Chain) growCertified(count int, kinds ...beacon.Kind) *Chain {
	for range count {
		c.add()
		for _, kind := range kinds {
			c.certify(kind)
		}
	}
	return c
}

// certify has everyone cast a vote for the head.
func (c *Chain) certify(kind beacon.Kind) {
	status := c.Status()
	statement := beacon.Statement{Kind: kind, Position: status.Head.Position, Slot: status.Head.Slot, Block: status.Head.Hash()}
	c.step(c.core.Verifier().Vote(c.Certificate(status.HeadState.Current(), statement)))
}

// Charge gives the chain's maker evidence for its next block.
func (c *Chain) Charge(evidence *beacon.Evidence) { c.step(c.core.Verifier().Evidence(evidence)) }

// Certificate returns a statement as signed by all of a set.
func (n *Network) Certificate(committee *beacon.Committee, statement beacon.Statement) *beacon.Vote {
	root := statement.Root(n.Core.Checker.BeaconID)
	return &beacon.Vote{Statement: statement, Signers: beacon.NewBitmap(3, 0, 1, 2), Signature: Stamp(wire.Sum("", committee.Seed[:], root[:]))}
}

func (c *Chain) add() {
	c.t.Helper()
	if status := c.Status(); status.Position == status.Head.Position {
		c.certify(beacon.Notarize)
	}
	c.Slot++
	proposal, _ := c.core.Proposal(c.Slot)
	for state := c.Status().HeadState; state.Bars(proposal.Proposer); { // A slashed validator's rank is passed over.
		proposal.Rank++
		proposal.Proposer = state.Proposer(c.Core.Rules, proposal.Duty)
	}
	parent := c.Parent
	var payload *ledger.Block
	if parent != nil {
		payload = Payload(parent, proposal.TimeMs, proposal.Withdrawals)
		if payload.Header.Version = proposal.Version; c.Alter != nil {
			c.Alter(payload)
		}
		c.Parent = &payload.Header
	}
	reveal := Stamp(beacon.RevealRoot(c.Core.Checker.BeaconID, proposal.Duty))
	block, err := c.core.Assemble(proposal, reveal, payload, wire.Hash{})
	if err != nil {
		c.t.Fatal(err)
	}
	block.Signature = Stamp(block.Header.Root(c.Core.Checker.BeaconID))
	verified, err := c.core.Verifier().Block(block)
	c.step(core.BlockReceived{Block: verified, Source: core.Fetched}, err)
	c.step(core.Executed{Block: block.Header.Hash(), Verdict: ledger.Valid, Terminal: parent}, nil)
	c.Blocks = append(c.Blocks, block)
}

func (c *Chain) step(event core.Event, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	c.Store.Save(c.core.Step(c.Core.Clock.StartMs(c.Slot), event).Save)
}
