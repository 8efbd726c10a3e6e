package catchup

import (
	"cmp"
	"context"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// engine is a real chain on a real loopback network.
type engine struct {
	*chaintest.Node
	t      *testing.T
	host   *p2p.Host
	peers  *peers.Set
	syncer *Syncer
	stop   func()
}

// prepare puts a chain behind a host that has not started, so that a test can
// replace its services.
func prepare(t *testing.T, node *chaintest.Node, config Config, boot ...*engine) *engine {
	t.Helper()
	hostConfig := p2ptest.Config()
	for _, b := range boot {
		hostConfig.BootNodes = append(hostConfig.BootNodes, b.host.Address())
	}
	return prepareOn(t, hostConfig, node, config)
}

func prepareOn(t *testing.T, hostConfig p2p.Config, node *chaintest.Node, config Config) *engine {
	t.Helper()
	e := &engine{Node: node, t: t, host: p2ptest.New(t, hostConfig)}
	var err error
	if e.peers, err = peers.New(peers.Config{Host: e.host, Chain: node.Chain}); err != nil {
		t.Fatal(err)
	}
	node.SetPeering(false, readiness.Reason{})
	config.Host, config.Chain, config.Peers = e.host, node.Chain, e.peers
	e.syncer = New(config)
	return e
}

func (e *engine) run(parts ...func(context.Context) error) *engine {
	e.stop = p2ptest.Start(e.t, func(ctx context.Context) error {
		var group errgroup.Group
		for _, run := range parts {
			group.Go(func() error { return run(ctx) })
		}
		return group.Wait()
	})
	return e
}

func (e *engine) start() *engine { return e.run(e.host.Run, e.peers.Run, e.syncer.Run) }

// startServing starts an engine that answers, but fetches nothing.
func (e *engine) startServing() *engine { return e.run(e.host.Run, e.peers.Run) }

func start(t *testing.T, node *chaintest.Node, boot ...*engine) *engine {
	t.Helper()
	return prepare(t, node, Config{}, boot...).start()
}

// tamper replaces one of an engine's services.
func tamper[Request, Response any](e *engine, name string, answer func(context.Context, *Request) (*Response, error)) {
	e.host.Serve(p2p.ServiceConfig{Name: name, RequestBytesMax: requestBytesMax, ResponseBytesMax: blocksBytesMax, Handle: handler(answer)})
}

// invent has an engine serve blocks that its own chain would refuse, beside those that it holds.
func (e *engine) invent(blocks ...*ledger.Block) {
	invented := map[wire.Hash]*ledger.Block{}
	for _, block := range blocks {
		invented[block.Header.Hash()] = block
	}
	line := func(wanted *span) (found []*ledger.Block) {
		for hash := wanted.Newest; len(found) < int(wanted.Count); hash = chaintest.Last(found).Header.Parent {
			block := cmp.Or(invented[hash], e.Block(hash))
			if block == nil {
				break
			}
			found = append(found, block)
		}
		return found
	}
	tamper(e, "blocks/1", func(_ context.Context, wanted *span) (*blockList, error) {
		return &blockList{Blocks: line(wanted)}, nil
	})
	tamper(e, "headers/1", func(_ context.Context, wanted *span) (*headerList, error) {
		list := new(headerList)
		for _, block := range line(wanted) {
			list.Headers = append(list.Headers, block.Header)
		}
		return list, nil
	})
}

// stranger calls a victim, says one status, and answers with what serve registers. It has no chain.
func stranger(t *testing.T, victim *engine, status peers.Status, serve func(*engine)) *engine {
	e := &engine{t: t, host: p2ptest.New(t, p2ptest.Config(victim.host))}
	statuses := e.host.Stream(p2p.StreamConfig{
		Name: "status/1", MessageBytesMax: 4096, Handle: func(p2p.PeerID, []byte) error { return nil },
	})
	e.host.WatchPeers(func(id p2p.PeerID, joined bool) {
		if joined && id == victim.host.ID() {
			statuses.Send(id, wire.MustMarshal(&status))
		}
	})
	serve(e)
	return e.run(e.host.Run)
}

// justMined sets the clock to a block's time, so that a node whose head it is has proof of being up to date.
func justMined(network *chaintest.Network, block *ledger.Block) {
	network.NowMs.Store(block.Header.TimeMs)
}

func (e *engine) awaitSyncing(reason string) {
	e.t.Helper()
	p2ptest.Await(e.t, "it is syncing, because "+reason, func() bool { return strings.Contains(e.Status().Syncing.Text, reason) })
}

func (e *engine) awaitServing() {
	e.t.Helper()
	p2ptest.Await(e.t, "it serves", func() bool { return e.Status().Syncing.IsZero() })
}

func (e *engine) honest() *server { return newServer(e.Chain) }

func (e *engine) awaitHead(block *ledger.Block) {
	e.t.Helper()
	p2ptest.Await(e.t, "the head is "+block.Header.Ref().String(), func() bool { return e.Head() == block.Header })
	e.WantHead(block)
}

func (e *engine) awaitPeers(count int) {
	e.t.Helper()
	p2ptest.Await(e.t, "its peers have spoken", func() bool { return len(e.peers.All()) == count })
}

// awaitFinal plays a consensus layer that knows only the finalized header.
func (e *engine) awaitFinal(block *ledger.Block) {
	e.t.Helper()
	p2ptest.Await(e.t, "it has reached "+block.Header.Ref().String(), func() bool {
		return e.Follow(block, block) == nil && e.Status().Syncing.IsZero()
	})
	e.WantHead(block)
}

func snapshotsEvery(blocks uint64) func(*chain.Config) {
	return func(c *chain.Config) { c.SnapshotEveryBlocks = blocks }
}

// history takes a node through the handoff, which its settings put after mined blocks.
// Only some blocks have a transfer, since signatures would be most of a test's time.
func history(node *chaintest.Node, mined, payloads int) []*ledger.Block {
	blocks := make([]*ledger.Block, mined+payloads)
	parent := node.GenesisBlock()
	for i := range blocks {
		var transfers []ledger.Transfer
		if i%8 == 0 {
			transfers = append(transfers, node.Network.Pay(0, node.Network.Address(1), 10))
		}
		if i < mined {
			parent = node.Mine(parent, transfers...)
		} else {
			parent = node.Propose(parent, transfers...)
			node.MustFollow(parent, parent)
		}
		blocks[i] = parent
	}
	return blocks
}

func replay(node *chaintest.Node, blocks []*ledger.Block) *chaintest.Node {
	for _, block := range blocks {
		if node.Take(block); block.Header.Kind == ledger.KindStaked {
			node.MustFollow(block, block)
		}
	}
	return node
}

func never(context.Context, func(*peers.Peer) bool) bool { return false }
