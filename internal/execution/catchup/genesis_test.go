package catchup

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// namedNetwork is a crowded one whose genesis only names its state.
type namedNetwork struct {
	*chaintest.Network
	t    *testing.T
	file []byte
}

func newNamedNetwork(t *testing.T) *namedNetwork {
	return launchFrom(t, crowdedNetwork(t).Node(nil))
}

// launchFrom makes a node's network begin anew, with the state that the node has reached.
func launchFrom(t *testing.T, old *chaintest.Node) *namedNetwork {
	n := &namedNetwork{Network: old.Network, t: t}
	accounts, err := old.State().Committed().Pin()
	n.must(err)
	var content bytes.Buffer
	file := state.NewFileWriter(&content)
	n.must(accounts.Each(file.Append))
	n.Genesis.State, err = file.Finish()
	n.must(err)
	n.file, n.Genesis.Accounts, n.Genesis.Filler = content.Bytes(), nil, network.Filler{}
	n.ChainID = (&network.File{Genesis: n.Genesis}).ChainID()
	return n
}

func (n *namedNetwork) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// withFile gives a chain the state file as it is now.
func (n *namedNetwork) withFile(c *chain.Config) {
	fs := vfs.NewMem()
	file, err := fs.Create("network.state", vfs.WriteCategoryUnspecified)
	n.must(err)
	_, err = file.Write(bytes.Clone(n.file))
	n.must(errors.Join(err, file.Close()))
	c.GenesisFile, err = state.OpenFile(fs, "network.state", n.Genesis.State)
	n.must(err)
}

func (e *engine) awaitAccounts() *engine {
	e.t.Helper()
	p2ptest.Await(e.t, "it has its accounts", func() bool { return !e.Wanted().Accounts })
	return e
}

func TestANamedStateSpreadsFromOneFileAndOutlivesTheNodeThatHadIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNamedNetwork(t)
		first := start(t, n.Node(nil, n.withFile)).awaitAccounts()
		blocks := history(first.Node, 9, 0)

		empty := n.Node(nil)
		_, unbuilt := empty.Build(builder.Request{Parent: empty.HashAt(0), TimeMs: blocks[0].Header.TimeMs})
		if err := empty.Import(blocks[0]); !errors.Is(err, blocktree.ErrNoHistory) || !errors.Is(unbuilt, blocktree.ErrNoHistory) {
			t.Errorf("with no accounts, to judge a block gave %v, and to build one %v", err, unbuilt)
		}
		if at := empty.Status(); at.ServesFinal || !strings.Contains(at.Syncing.Text, "lacks the opening balances") {
			t.Errorf("with no accounts, its status is %+v", at)
		}
		second := start(t, empty, first)
		second.awaitHead(chaintest.Last(blocks))
		first.stop()
		start(t, n.Node(nil), second).awaitHead(chaintest.Last(blocks))
	})
}

func TestADamagedStateFileIsMadeUpByPeersThoughOneLies(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNamedNetwork(t)
		source := n.Node(nil, n.withFile)
		liar := prepare(t, source, Config{})
		tamper(liar, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			chunk, err := liar.honest().chunk(ctx, wanted)
			if err == nil {
				chunk.Rows[len(chunk.Rows)-1]++
			}
			return chunk, err
		})
		n.file[state.RowBytes-8]++
		damaged := start(t, n.Node(nil, n.withFile), liar.startServing())
		if _, err := newServer(n.Node(nil, n.withFile).Chain).chunk(t.Context(), &chunkRequest{Block: source.HashAt(0)}); err == nil {
			t.Error("a damaged chunk was served")
		}
		p2ptest.Await(t, "the liar is banned", func() bool { return damaged.host.Banned(liar.host.ID()) })
		prepare(t, source, Config{}, damaged).startServing()
		damaged.awaitAccounts().WantHead(source.GenesisBlock())
	})
}

func TestAFetchOfTheNamedStateResumesAfterARestart(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNamedNetwork(t)
		source := prepare(t, n.Node(nil, n.withFile), Config{})
		var restarted atomic.Bool
		tamper(source, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			if isFirst := wanted.Subtree.Depth == 0; isFirst == restarted.Load() {
				return nil, errLacking
			}
			return source.honest().chunk(ctx, wanted)
		})
		fresh := start(t, n.Node(nil), source.startServing())
		p2ptest.Await(t, "it has a chunk", func() bool {
			begun := fresh.State().Importing()
			return begun != nil && len(begun.Wanted()) > 1
		})
		fresh.stop()
		restarted.Store(true)
		start(t, fresh.Restart(nil), source).awaitAccounts().WantHead(source.GenesisBlock())
	})
}

func TestALatecomerTakesAFinalizedSnapshotThoughNobodyKeepsTheNamedState(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, settings := newNamedNetwork(t), chaintest.ThresholdAt(10)
		first := start(t, n.Node(settings, n.withFile)).awaitAccounts()
		first.stop()
		source := first.Restart(settings, snapshotsEvery(32))
		final := chaintest.Last(history(source, 10, 100))
		if _, err := source.Snapshots.Chunks(source.HashAt(0)); err == nil {
			t.Fatal("block 0's accounts are kept for ever")
		}
		late := start(t, n.Node(settings, snapshotsEvery(32)), prepare(t, source, Config{}).startServing())
		late.awaitPeers(1)
		late.awaitFinal(final)
	})
}

func TestAGenesisThatMisstatesItsSupplyOrCountHaltsTheNode(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for _, misstate := range []func(*network.State){func(s *network.State) { s.Supply++ }, func(s *network.State) { s.Accounts-- }} {
			n := newNamedNetwork(t)
			var sound chain.Config
			n.withFile(&sound)
			misstate(&n.Genesis.State)
			fromFile := start(t, n.Node(nil, func(c *chain.Config) { c.GenesisFile = sound.GenesisFile }))
			for _, e := range []*engine{fromFile, start(t, n.Node(nil), fromFile)} {
				if e.awaitSyncing("no chain can begin"); !e.Wanted().Accounts {
					t.Error("it installed them all the same")
				}
			}
		}
	})
}

func TestASnapshotThatIsOnlyOfferedCostsNoneOfTheNamedStateThatWasFetched(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, settings := newNamedNetwork(t), chaintest.ThresholdAt(10)
		first := start(t, n.Node(settings, n.withFile)).awaitAccounts()
		first.stop()
		node := first.Restart(settings, snapshotsEvery(32), n.withFile)
		final, source := chaintest.Last(history(node, 10, 100)), prepare(t, node, Config{})
		var tempted atomic.Bool
		tamper(source, "pivot/1", func(context.Context, *pivotRequest) (*snapshot.Pivot, error) {
			tempted.Store(true)
			return nil, errLacking
		})
		tamper(source, "chunk/1", func(ctx context.Context, wanted *chunkRequest) (*state.Chunk, error) {
			if isFirst := wanted.Subtree.Depth == 0; isFirst == tempted.Load() {
				return nil, errLacking
			}
			return source.honest().chunk(ctx, wanted)
		})
		late := start(t, n.Node(settings, snapshotsEvery(32)), source.startServing())
		p2ptest.Await(t, "it has a chunk", func() bool {
			begun := late.State().Importing()
			return begun != nil && len(begun.Wanted()) > 1
		})
		late.awaitFinal(final)
	})
}

// Only a chain that begins with an exported state has counted accounts while its blocks are mined.
func TestAStopgapThatPaysACountedAccountIsValidAcrossMidnight(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		old := chaintest.NewNetwork(t).Node(chaintest.ThresholdAt(1))
		terminal, shop := old.Mine(old.GenesisBlock()), old.Network.Address(1)
		counting := old.Network.Sign(1, ledger.Transfer{
			Fee: 50, ExpiresAtMs: chaintest.GenesisMs + ledger.LifetimeMaxMs,
			Bundle: &ledger.Bundle{Steps: []ledger.Step{{Kind: ledger.StepCount, From: shop, To: shop}}},
		})
		counted, err := old.Build(builder.Request{
			Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: terminal.Header.Hash(),
			TimeMs: terminal.Header.TimeMs + chaintest.SlotMs, Candidates: []ledger.Transfer{counting},
		})
		if err != nil {
			t.Fatal(err)
		}
		old.Take(counted)
		old.MustFollow(counted, counted)

		const dayMs = 24 * 60 * 60 * 1000
		const midnightMs = (chaintest.GenesisMs/dayMs + 1) * dayMs
		old.Network.Genesis.TimeMs = midnightMs - 2*chaintest.BlockTimeMs
		n := launchFrom(t, old)
		node := start(t, n.Node(nil, n.withFile)).awaitAccounts().Node
		sale := n.Sign(0, ledger.Transfer{Payee: shop, Amount: 5, Fee: 1, ExpiresAtMs: midnightMs + 60_000})
		template, err := node.Build(builder.Request{Parent: node.HashAt(0), TimeMs: midnightMs - 2, Candidates: []ledger.Transfer{sale}})
		n.must(err)
		empty := node.Mine(node.GenesisBlock())
		for _, timeMs := range []uint64{midnightMs, midnightMs - 1} {
			block, err := builder.Stopgap(node.Reader, builder.Request{Parent: empty.Header.Hash(), TimeMs: timeMs}, nil, template)
			n.must(err)
			if n.must(node.Import(chaintest.Seal(block))); timeMs < midnightMs && len(block.Body.Transfers) != 1 {
				t.Error("on the template's own day it lacks the sale")
			}
		}
	})
}
