//go:build e2e

package operators

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	loadInterval = 200 * time.Millisecond
	// pauseMax is the longest that a transfer may wait, or the chain stand still.
	pauseMax = 20 * time.Second
)

var payee = ledger.Address{3}

// load pays 1 to payee at a steady rate, whatever the answers. A transfer is offered to one node
// after another until one takes it, and never after that, so a node that loses one is found out.
type load struct {
	*network

	stopSending context.CancelFunc
	tasks       sync.WaitGroup

	mu                       sync.Mutex
	sent                     []wire.Hash
	longestTake, longestWait time.Duration
}

func (w *network) startLoad(nodes ...*node) *load {
	seed, err := home.ReadSecret(w.path("shopper.key"))
	w.must(err)
	status, err := nodes[0].Status(w.Context())
	w.must(err)
	sending, stop := context.WithCancel(w.Context())
	l := &load{network: w, stopSending: stop}
	w.Cleanup(l.tasks.Wait)
	l.tasks.Go(func() {
		for i, due := 0, time.Now(); sending.Err() == nil; i, due = i+1, due.Add(loadInterval) {
			time.Sleep(time.Until(due))
			transfer := ledger.Transfer{Payee: payee, Amount: 1, Fee: 1, ExpiresAtMs: uint64(due.Add(30 * time.Minute).UnixMilli())}
			binary.BigEndian.PutUint64(transfer.Reference[:], uint64(i))
			id := transfer.Sign(status.ChainID, ed25519.PrivateKey(client.KeyFromSeed(seed)))
			turn := i % len(nodes)
			l.tasks.Go(func() { l.settle(transfer, id, due, slices.Concat(nodes[turn:], nodes[:turn])) })
		}
	})
	return l
}

func (l *load) settle(transfer ledger.Transfer, id wire.Hash, due time.Time, nodes []*node) {
	ctx, cancel := context.WithTimeout(l.Context(), patience)
	defer cancel()
	atAnyNode := func(done func(*node) bool) time.Duration {
		for ctx.Err() == nil && !slices.ContainsFunc(nodes, done) {
			time.Sleep(loadInterval)
		}
		return time.Since(due)
	}
	take := atAnyNode(func(n *node) bool {
		_, err := n.Submit(ctx, transfer, 0)
		return err == nil
	})
	wait := atAnyNode(func(n *node) bool {
		status, err := n.Transfer(ctx, id, 5*time.Second)
		return err == nil && status.Final
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent, l.longestTake, l.longestWait = append(l.sent, id), max(l.longestTake, take), max(l.longestWait, wait)
}

// finish ends the load, and requires of each node that every transfer was finalized once, and that
// no money was made or lost. It returns the finalized chain.
func (l *load) finish(nodes ...*node) []rest.Block {
	l.stopSending()
	l.tasks.Wait()
	l.Logf("%d transfers: the slowest was taken after %v, and final after %v", len(l.sent), l.longestTake, l.longestWait)
	var height uint64
	l.awaitEach("answers", func(h rest.Handoff) bool { height = max(height, h.Sync.FinalizedHeight); return true }, nodes...)
	l.awaitEach("has finalized it all", func(h rest.Handoff) bool { return h.Sync.FinalizedHeight >= height && !h.Sync.Syncing }, nodes...)

	chain, applied := make([]rest.Block, height+1), map[wire.Hash]int{}
	var deposits ledger.Amount // A mark leaves these in the state, and in no account.
	for i := range chain {
		var err error
		chain[i], err = nodes[0].Block(l.Context(), i)
		l.must(err)
		for _, transfer := range chain[i].Transfers {
			applied[transfer.ID]++
			for _, step := range transfer.Steps {
				if step.IsMark() && transfer.Outcome == ledger.Applied {
					deposits += 2 * ledger.RowDeposit
				}
			}
		}
	}
	for _, id := range l.sent {
		if applied[id] != 1 {
			l.Errorf("transfer %s is in %d finalized blocks", id.Short(), applied[id])
		}
	}
	accounts := []ledger.Address{l.owner, l.shopper, payee, ledger.StakingAccount, ledger.BurnAccount}
	for _, n := range l.nodes {
		accounts = append(accounts, n.feeAccount)
	}
	for _, n := range nodes {
		var supply ledger.Amount
		for _, address := range accounts {
			account, err := n.AccountAt(l.Context(), address, height)
			l.must(err)
			if supply += account.Balance; account.Block.Hash != chain[height].Hash || address == payee && int(account.Balance) != len(l.sent) {
				l.Errorf("%s has %+v, after %d payments and block %s", n.home, account, len(l.sent), chain[height].Hash)
			}
		}
		if supply+deposits != 2*openingBalance {
			l.Errorf("on %s the balances sum to %d, and the deposits to %d", n.home, supply, deposits)
		}
	}
	return chain
}
