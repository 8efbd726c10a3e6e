package chain_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var replaySeeds = flag.Uint64("replays", 2, "how many random histories to offer old transfers to")

// A paidBlock is a block with the plain model of its chain: every id that it or an ancestor holds.
type paidBlock struct {
	*ledger.Block
	parent *paidBlock
	paid   map[wire.Hash]bool
}

// since lists the block and its ancestors above a height, lowest first.
func (b *paidBlock) since(height uint64) (blocks []*ledger.Block) {
	for ; b != nil && b.Header.Height > height; b = b.parent {
		blocks = append(blocks, b.Block)
	}
	slices.Reverse(blocks)
	return blocks
}

// replays is one history. The node suffers, and the server only follows.
type replays struct {
	*testing.T
	random       *rand.Rand
	net          *chaintest.Network
	node, server *chaintest.Node
	disk         *vfs.MemFS
	signed       []ledger.Transfer
	head, final  *paidBlock
}

// Every transfer that was ever signed is offered to every block, through forks, crashes, snapshots and pruning, while
// time moves by milliseconds or by hours.
func TestNoHistoryLetsATransferBePaidTwiceOrCalledExpiredWhenPaid(t *testing.T) {
	for seed := range *replaySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &replays{T: t, random: rand.New(rand.NewPCG(seed, 1)), net: chaintest.NewNetwork(t)}
			r.net.NowMs.Add(1000 * ledger.LifetimeMaxMs)
			r.server = r.net.Node(chaintest.ThresholdAt(1), vouch, snapshotsEvery(4))
			r.open(vfs.NewCrashableMem())
			r.head = &paidBlock{Block: r.node.Mine(r.node.GenesisBlock()), paid: map[wire.Hash]bool{}}
			r.server.Take(r.head.Block)
			r.head = r.extend(r.head)
			r.final = r.head
			for range 150 {
				r.step()
				r.askOfAll()
			}
		})
	}
}

func (r *replays) open(disk *vfs.MemFS) {
	node, err := r.net.Open(disk, chaintest.ThresholdAt(1), vouch, snapshotsEvery(4), func(c *chain.Config) { c.Retention = 1 })
	check(r.T, err)
	r.node, r.disk = node, disk
}

func (r *replays) step() {
	switch dice := r.random.IntN(20); {
	case dice < 4: // A fork of any length takes over.
		for r.head != r.final && r.random.IntN(4) > 0 {
			r.head = r.head.parent
		}
		for range 1 + r.random.IntN(4) {
			r.head = r.extend(r.head)
		}
	case dice < 7:
		for r.final = r.head; r.random.IntN(2) == 0; {
			r.head = r.extend(r.head)
		}
	case dice < 10:
		r.crash()
	case dice < 11 && len(r.server.Snapshots.Offered()) > 0:
		r.rejoin()
	default: // The next is built while this one is committed.
		r.head = r.extend(r.head)
		var committing sync.WaitGroup
		var err error
		parent := r.head
		committing.Go(func() { err = r.node.Follow(parent.Block, r.final.Block) })
		r.head = r.extend(parent)
		committing.Wait()
		check(r.T, err)
	}
	r.follow(r.server)
	r.follow(r.node)
	check(r.T, r.node.Upkeep())
}

func (r *replays) follow(node *chaintest.Node) {
	check(r.T, node.Insist(func() error { return node.Follow(r.head.Block, r.final.Block) }))
}

func (r *replays) crash() {
	crashed := r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.random.IntN(101), RNG: r.random})
	r.node.Close()
	r.open(crashed)
	r.catchUp()
}

// rejoin starts from a snapshot, with a restart somewhere in the hour before it.
func (r *replays) rejoin() {
	r.node.Close()
	r.open(vfs.NewCrashableMem())
	install(r.T, r.node, r.server)
	for next := r.node.Wanted().Backfill; !next.Hash.IsZero() && r.random.IntN(4) > 0; next = r.node.Wanted().Backfill {
		check(r.T, r.node.Backfill(r.server.Block(next.Hash)))
	}
	r.crash()
}

func (r *replays) catchUp() {
	backfill(r.T, r.node, r.server)
	var from uint64
	if final := r.node.Status().Finalized; final != nil {
		from = final.Height
	}
	_, err := r.node.ImportFinal(r.Context(), r.final.since(from))
	check(r.T, err)
	for _, block := range r.head.since(r.final.Header.Height) {
		r.node.Take(block)
	}
}

func (r *replays) span() uint64 {
	scales := []uint64{1, 1000, 4096, 4096, 30_000, 5 * minuteMs, 5 * minuteMs, ledger.LifetimeMaxMs}
	scale := scales[r.random.IntN(len(scales))]
	return []uint64{scale, 1 + r.random.Uint64N(scale)}[r.random.IntN(2)]
}

func (r *replays) extend(parent *paidBlock) *paidBlock {
	timeMs := parent.Header.TimeMs + r.span()
	for i := range r.random.IntN(6) {
		payment := ledger.Transfer{Payee: r.net.Address(1), Amount: 1, Fee: 100, ExpiresAtMs: timeMs + r.span() - uint64(i%2)}
		if i == 3 {
			step := ledger.Step{Kind: ledger.StepPay, From: r.net.Address(0), To: r.net.Address(1), Amount: 1}
			payment.Payee, payment.Amount, payment.Bundle = ledger.Address{}, 0, &ledger.Bundle{Steps: []ledger.Step{step}}
		}
		r.signed = append(r.signed, r.net.Sign(0, payment))
	}
	block, err := r.node.Build(builder.Request{
		Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Header.Hash(), TimeMs: timeMs, Candidates: r.signed,
	})
	check(r.T, err)
	child := &paidBlock{Block: block, parent: parent, paid: maps.Clone(parent.paid)}
	ids := block.Body.IDs(r.net.ChainID)
	for _, transfer := range r.signed {
		id := transfer.ID(r.net.ChainID)
		if taken := slices.Contains(ids, id); taken != (transfer.LiveAt(timeMs) && !parent.paid[id]) {
			r.Fatalf("block %s: taken %v, though paid before %v", block.Header.Ref(), taken, parent.paid[id])
		} else if taken {
			child.paid[id] = true
		} else if transfer.LiveAt(timeMs) {
			r.wantRepeatRefused(block, transfer)
		}
	}
	r.node.Take(block)
	r.server.Take(block)
	return child
}

// wantRepeatRefused swaps in a transfer that moves the same money, so only the guard can tell.
func (r *replays) wantRepeatRefused(block *ledger.Block, paid ledger.Transfer) {
	if len(block.Body.Transfers) == 0 || paid.Bundle != nil || block.Body.Transfers[0].Bundle != nil || r.random.IntN(8) > 0 {
		return
	}
	wantError(r.T, r.node.Import(chaintest.Altered(block, func(b *ledger.Block) {
		b.Body.Transfers[0] = paid
		b.CommitBody(b.Body.IDs(r.net.ChainID))
	})), blocktree.ErrInvalid)
}

func (r *replays) askOfAll() {
	for _, transfer := range r.signed {
		id := transfer.ID(r.net.ChainID)
		status, err := r.node.TransferStatus(id, transfer.ExpiresAtMs)
		if err != nil && transfer.ExpiresAtMs < r.final.Header.TimeMs {
			wantError(r.T, err, blocktree.ErrNoHistory)
			continue
		}
		check(r.T, err)
		paid := r.head.paid[id]
		if status.Held() != paid || status.Expired != (!paid && transfer.ExpiresAtMs < r.final.Header.TimeMs) {
			r.Fatalf("at block %s, a transfer that is paid: %v has the status %+v", r.head.Header.Ref(), paid, status)
		}
	}
}
