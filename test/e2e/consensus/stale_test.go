//go:build e2e

package consensus

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// staleSlots is rule 13's bound: 8 slots, and the rest of the one in which a node was cut off.
const staleSlots = 9

func hasCode(err error, code rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Code == code
}

// lastFinal is the height of a node's finalized block, even if it is out of touch.
func (c *cluster) lastFinal(n *node) uint64 {
	c.Helper()
	detail, err := n.Handoff(c.Context())
	c.must(err)
	return detail.Sync.FinalizedHeight
}

// requireNoHead asks a node for the head again and again, for longer than a lease can last.
func (c *cluster) requireNoHead(n *node, when string) {
	c.Helper()
	refusals := 0
	for until := c.slot() + staleSlots; c.slot() < until || refusals == 0; time.Sleep(10 * time.Millisecond) {
		if account, err := n.Account(c.Context(), payee, rest.ViewHead); err == nil {
			c.Fatalf("%s, it served height %d as the head", when, account.Block.Height)
		} else if hasCode(err, rest.CodeSyncing) {
			refusals++
		}
	}
}

func TestAStaleOrIsolatedNodeNeverServesTheHeadBeyondRule13(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 4, 3, 3)
	others, victim := c.nodes[:2], c.nodes[2]
	c.startAll()
	c.arm()
	var sent []wire.Hash
	settle := func(nodes ...*node) {
		sent = append(sent, c.pay(nodes[0]))
		c.requirePaidOnce(sent, nodes...)
	}
	signalAll := func(signal syscall.Signal, nodes ...*node) {
		for _, part := range home.Parts() {
			c.signal(part, signal, nodes...)
		}
	}
	outlastLease := func() { time.Sleep(time.Duration(staleSlots*c.slots.SlotMs) * time.Millisecond) }
	settle(victim)

	// Its connections stay open, and its own validators go on proposing, but they are under a third.
	signalAll(syscall.SIGSTOP, others...)
	outlastLease()
	c.requireNoHead(victim, "cut off")
	c.await("it calls no block the newest that is final", func(n *node) bool {
		_, err := n.Account(t.Context(), payee, rest.ViewFinalized)
		return hasCode(err, rest.CodeSyncing)
	}, victim)
	if _, err := victim.AccountAt(t.Context(), payee, c.lastFinal(victim)); err != nil {
		t.Errorf("cut off, it does not serve what is final: %v", err)
	}
	signalAll(syscall.SIGCONT, others...)
	settle(victim)

	c.signal(home.ConsensusPart, syscall.SIGSTOP, victim)
	outlastLease()
	c.requireNoHead(victim, "with its consensus process hung")
	c.signal(home.ConsensusPart, syscall.SIGCONT, victim)
	settle(victim)

	for _, part := range home.Parts() {
		c.kill(part, victim)
	}
	settle(others...)
	signalAll(syscall.SIGSTOP, others...)
	for _, part := range home.Parts() {
		c.start(part, victim)
	}
	c.requireNoHead(victim, "started on an old disk with no peer to ask")
	if _, err := victim.Account(t.Context(), payee, rest.ViewFinalized); !hasCode(err, rest.CodeSyncing) {
		t.Errorf("on an old disk, a finalized read gave %v", err)
	}
	signalAll(syscall.SIGCONT, others...)
	settle(victim)
}

// shadowDepth is twice the blocks whose states an engine keeps in memory, and past a first request for headers.
const shadowDepth = 100

func TestALateUpgraderLeavesItsShadowChainAndItsMerchantIsPaidOnTheRealOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 0, 0)
	upgraded, late := c.nodes[:2], c.nodes[2]
	c.nodes = upgraded
	c.giveFirstFile(late, nil, 0)
	c.startAll()
	c.arm()
	c.nodes = append(c.nodes, late)
	sent := []wire.Hash{c.pay(upgraded[0])}
	c.requirePaidOnce(sent, upgraded...)
	status, err := upgraded[0].Status(t.Context())
	c.must(err)

	late.settings.Engine.HashesPerSecond = 100_000
	c.must(late.home.WriteSettings(late.settings))
	c.start(home.EnginePart, late)
	var depth uint64
	c.await("it is deep in the shadow chain", func(n *node) bool {
		detail, err := n.Handoff(t.Context())
		depth = detail.Sync.Height
		return err == nil && depth > status.Terminal.Height+shadowDepth
	}, late)
	c.requireNoHead(late, "on the shadow chain")

	// While the others are dead, this transfer can get no further than a shadow block.
	c.signal(home.EnginePart, syscall.SIGSTOP, upgraded...)
	sent = append(sent, c.payAlone(late))
	var shadow rest.TreeBlock
	c.await("the transfer is in a shadow block", func(n *node) bool {
		tree, _ := n.Tree(t.Context()) // An error leaves it empty.
		for _, block := range tree.Blocks {
			if block.Height > depth && block.Transfers > 0 {
				shadow = block
			}
		}
		return shadow.Height > 0
	}, late)
	c.kill(home.EnginePart, c.nodes...)
	c.start(home.EnginePart, upgraded...)

	c.publish()
	for _, part := range home.Parts() {
		c.start(part, late)
	}
	c.requirePaidOnce(sent, c.nodes...)
	if final := c.receipt(late, sent[1]); final.Block.Hash == shadow.Hash {
		t.Errorf("the receipt names shadow block %d", shadow.Height)
	}
	if now, err := late.Status(t.Context()); err != nil || *now.Terminal != *status.Terminal {
		t.Errorf("its terminal block is %+v, not %+v (%v)", now.Terminal, status.Terminal, err)
	}
}

// minePast gives a node's disk some hours of old blocks. The first holds a transfer, and another
// that was valid then is never sent.
func (c *cluster) minePast(n *node, blocks int) (included, unsent ledger.Transfer) {
	genesisMs := c.file.Genesis.TimeMs
	sign := func(reference byte) ledger.Transfer {
		t := ledger.Transfer{Payer: c.payer.Address(), Payee: payee, Amount: 1, Fee: 1, ExpiresAtMs: genesisMs + ledger.LifetimeMaxMs/2}
		t.Reference[0] = reference
		var err error
		t.Signature, err = c.payer.Sign(c.Context(), t.ID(c.file.ChainID()))
		c.must(err)
		return t
	}
	included, unsent = sign(1), sign(2)
	db, err := disk.Open(chain.StoreConfig(n.home.DataDir(home.EnginePart)))
	c.must(err)
	past, err := chain.Open(c.Context(), chain.Config{DB: db, Network: c.file})
	c.must(err)
	stepMs := (c.slots.GenesisMs - genesisMs) / uint64(blocks)
	for range blocks {
		head := past.Head()
		block, err := past.Build(builder.Request{
			Parent: head.Hash(), TimeMs: head.TimeMs + stepMs, FeeAccount: n.settings.FeeAccount, Candidates: []ledger.Transfer{included},
		})
		c.must(err)
		work.Search(&block.Header, 1<<32)
		c.must(past.Import(block))
	}
	past.Close()
	c.must(db.Close())
	return included, unsent
}

func TestAPrunedNodeSaysHistoryUnavailableWhereAFullOneGivesTheVerdict(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 3, 0)
	full, pruned := c.nodes[0], c.nodes[1]
	c.file.Genesis.TimeMs -= 6 * ledger.LifetimeMaxMs
	c.publish()
	included, unsent := c.minePast(full, 600)
	pruned.settings.History.Duration = 2 * time.Hour
	c.must(pruned.home.WriteSettings(pruned.settings))
	c.startAll()
	c.await("it has the old blocks", func(n *node) bool { _, err := n.Block(t.Context(), 600); return err == nil }, pruned)
	c.arm()
	recent := c.pay(pruned)
	c.receipt(full, recent)
	c.receipt(pruned, recent)
	var oldest uint64
	c.await("it has pruned", func(n *node) bool {
		own, _ := n.Handoff(t.Context())
		oldest = own.Sync.OldestHeight
		return oldest > 1
	}, pruned)

	for transfer, want := range map[*ledger.Transfer]rest.Stage{&included: rest.Finalized, &unsent: rest.Rejected} {
		if status, err := full.Submit(t.Context(), *transfer, 0); err != nil || status.Status != want {
			t.Errorf("the full node says %+v (%v), not %s", status, err, want)
		}
		if status, err := pruned.Submit(t.Context(), *transfer, 0); !hasCode(err, rest.CodeHistoryUnavailable) {
			t.Errorf("the pruned node says %+v (%v) of a transfer that is %s", status, err, want)
		}
	}
	if _, err := pruned.Block(t.Context(), 1); !hasCode(err, rest.CodeHistoryUnavailable) {
		t.Errorf("a pruned block gave %v", err)
	}
	feed, err := pruned.Feed(t.Context(), payee, "")
	if !errors.Is(err, client.ErrHistoryMissing) || feed.HistoryMissing == nil || feed.HistoryMissing.BelowHeight != oldest || len(feed.Transfers) != 1 || *feed.Transfers[0].ID != recent {
		t.Errorf("its feed should name the gap below %d, and then list one transfer: %+v (%v)", oldest, feed, err)
	}
	if account, err := pruned.Account(t.Context(), payee, rest.ViewFinalized); err != nil || account.Balance != 2 {
		t.Errorf("the balance is %d (%v), not 2", account.Balance, err)
	}

	// A merchant who names both nodes is led past the pruned one.
	both, err := client.New(client.Config{URLs: []string{pruned.URL, full.URL}, TrustNodes: true})
	c.must(err)
	if status, err := both.Settle(t.Context(), included); err != nil || status.Status != rest.Finalized {
		t.Errorf("the client got %+v (%v)", status, err)
	}
}
