package chain_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// stall is a disk that, once armed, holds the next operation of one kind until it is released.
type stall struct {
	vfs.FS
	kind              atomic.Pointer[errorfs.OpKind]
	reached, released chan struct{}
}

func (s *stall) String() string { return "stall" }

func (s *stall) MaybeError(op errorfs.Op) error {
	if kind := s.kind.Load(); kind != nil && *kind == op.Kind && s.kind.CompareAndSwap(kind, nil) {
		close(s.reached)
		<-s.released
	}
	return nil
}

// during runs stalled until the disk holds it, then all of meanwhile, and then the rest of stalled.
func (s *stall) during(t *testing.T, kind errorfs.OpKind, stalled, meanwhile func()) {
	start := func(do func()) chan struct{} {
		done := make(chan struct{})
		go func() { defer close(done); do() }()
		return done
	}
	s.kind.Store(&kind)
	first := start(stalled)
	select {
	case <-s.reached:
	case <-first:
		t.Fatal("the first never reached the disk")
	}
	second := start(meanwhile)
	select {
	case <-second:
	case <-time.After(20 * time.Minute): // A second that waits does so for ever, so this need not be short.
		t.Error("the second waited for the first")
	}
	close(s.released)
	<-first
	<-second
}

// stalling returns a node with a settled handoff, whose last block is final, on a disk that can stall.
func stalling(t *testing.T) (*chaintest.Node, *stall, *ledger.Block) {
	disk := &stall{reached: make(chan struct{}), released: make(chan struct{})}
	disk.FS = errorfs.Wrap(vfs.NewMem(), disk)
	net := chaintest.NewNetwork(t)
	net.NowMs.Store(chaintest.GenesisMs) // So that its transfers are still live.
	node, err := net.Open(disk, chaintest.ThresholdAt(1), withSmallRuns)
	if err != nil {
		t.Fatal(err)
	}
	last := chaintest.Last(node.Extend(ledger.KindStaked, node.Mine(node.GenesisBlock()), 3))
	node.MustFollow(last, last)
	return node, disk, last
}

func TestAQueryStuckInTheStoreHoldsUpNoBlockAndAnswersForItsOwnMoment(t *testing.T) {
	t.Run("an old balance", func(t *testing.T) {
		undoDuring(t, func(node *chaintest.Node, paid *ledger.Block, payment *ledger.Transfer) {
			if balance, at, err := node.BalanceAt(paid.Header.Height-2, payment.Payee); err != nil || balance != 0 {
				t.Errorf("the balance at %d was %d (%v)", at.Header.Height, balance, err)
			}
		})
	})
	t.Run("a transfer whose block is undone meanwhile", func(t *testing.T) {
		undoDuring(t, func(node *chaintest.Node, paid *ledger.Block, payment *ledger.Transfer) {
			status, err := node.TransferStatus(payment.ID(node.ChainID()), payment.ExpiresAtMs)
			if err != nil || status.Block == nil || status.Block.Header != paid.Header || status.Block.View != query.ViewHead {
				t.Errorf("the transfer is %+v (%v)", status, err)
			}
		})
	})
}

// undoDuring finalizes a rival of the block that holds a payment, while a question about that payment is stuck in the store.
func undoDuring(t *testing.T, ask func(node *chaintest.Node, paid *ledger.Block, payment *ledger.Transfer)) {
	node, disk, final := stalling(t)
	// Enough payments that the one asked about has pages of the indexes that the reorg does not need.
	var payments []ledger.Transfer
	for i := range 750 {
		payments = append(payments, node.Network.Pay(0, ledger.Address{byte(i), 1, byte(i >> 8)}, 7))
	}
	paid := node.Propose(final, payments...)
	ids := paid.Body.IDs(node.ChainID())
	inOrder := slices.SortedFunc(slices.Values(ids), func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) })
	payment := &paid.Body.Transfers[slices.Index(ids, inOrder[len(ids)/2])]
	// The ids of the last eight blocks are in memory too.
	head := paid
	for i := range 8 {
		head = node.Propose(head, node.Network.Pay(1, ledger.Address{byte(i), 2}, 7))
	}
	node.MustFollow(head, nil)
	rival := node.Propose(final)
	check(t, errors.Join(node.SettleIndex(), node.DB.Flush()))
	node.MustFollow(head, nil) // This renews the lease.
	before := node.Now()
	defer before.Close()
	before.HashAt(1) // This opens the new file. Pebble has all who need a file wait for the one who is opening it.

	disk.during(t, errorfs.OpFileReadAt, func() { ask(node, paid, payment) }, func() {
		next := node.Propose(rival)
		node.MustFollow(next, next)
	})
	id := payment.ID(node.ChainID())
	_, stillThere, _ := before.Archive.Find(id, 0)
	if !stillThere || before.HashAt(paid.Header.Height) != paid.Header.Hash() || node.Includes(id, 0) {
		t.Error("the reorg must undo the payment, but not for a query that began before it")
	}
}

func TestABlockStuckInTheStoreHoldsUpNoQuery(t *testing.T) {
	node, disk, final := stalling(t)
	payment := node.Network.Pay(0, ledger.Address{1}, 7)
	id, next := payment.ID(node.ChainID()), node.Propose(final, payment)
	node.MustFollow(next, nil)

	check(t, node.DB.Sync())

	disk.during(t, errorfs.OpFileWrite, func() { node.MustFollow(next, next) }, func() {
		// Finality is on its way to the disk, so nobody may have heard of it yet.
		if status, err := node.TransferStatus(id, payment.ExpiresAtMs); err != nil || status.Block == nil || status.Final() {
			t.Errorf("the transfer is %+v (%v)", status, err)
		}
		if balance, _, err := node.Balance(query.ViewFinalized, payment.Payee); err != nil || balance != 0 {
			t.Errorf("the finalized balance is %d (%v)", balance, err)
		}
		if waiting := slices.Collect(node.Unfinalized()); len(waiting) != 1 || len(waiting[0].Body.Transfers) != 1 {
			t.Errorf("%d blocks are not final", len(waiting))
		}
		if receipt, err := node.ProveBlock(final.Header.Height); err != nil || receipt.Ancestry.Final != final.Header {
			t.Errorf("the last finalized block is not proved by itself (%v)", err)
		}
	})
	if status, err := node.TransferStatus(id, payment.ExpiresAtMs); err != nil || !status.Final() {
		t.Errorf("afterwards the transfer is %+v (%v)", status, err)
	}
}
