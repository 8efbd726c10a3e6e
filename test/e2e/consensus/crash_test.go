//go:build e2e

package consensus

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var payee = ledger.Address{3}

// Each step of the handoff is held open, by keeping back the proposers or the quorum, while a
// process is killed in it.
func TestKillingEitherProcessAtEachStepOfTheHandoffChangesNoOutcome(t *testing.T) {
	for _, part := range home.Parts() {
		t.Run(string(part), func(t *testing.T) {
			t.Parallel()
			killAtEachStep(t, part)
		})
	}
}

func killAtEachStep(t *testing.T, part home.Part) {
	rules := network.DefaultRules()
	rules.SlotMs = 500
	c := newCluster(t, rules, 2, 1, 3)
	victim, half, otherHalf := c.nodes[0], c.nodes[:2], c.nodes[2]
	crash := func(nodes ...*node) {
		c.kill(part, nodes...)
		c.start(part, nodes...)
	}
	c.startAll()
	c.awaitFinality(c.nodes...)

	sent := []wire.Hash{c.pay(victim)}
	crash(victim) // Before the terminal block.

	sent = append(sent, c.pay(victim))
	c.kill(home.ConsensusPart, otherHalf)
	c.signal(home.ConsensusPart, syscall.SIGSTOP, half...)
	detail, err := victim.Handoff(t.Context()) // It names no head once its lease has run out.
	c.must(err)
	c.armAbove(detail.Work.TotalWork)
	crash(victim) // After the terminal block, before any transition block.

	c.signal(home.ConsensusPart, syscall.SIGCONT, half...)
	// Half of the stake makes no blocks, so the first payload comes with the quorum.
	sent = append(sent, c.pay(victim))
	crash(victim) // In the stall.
	c.start(home.ConsensusPart, otherHalf)
	builtOn := c.awaitPayload(victim)
	minedByMs := uint64(time.Now().UnixMilli())
	sent = append(sent, c.pay(victim))
	crash(victim) // After the transition block.

	c.awaitPayload(victim)
	sent = append(sent, c.pay(victim))
	var final rest.Block
	c.await("a payload is final", func(n *node) bool {
		var err error
		final, err = n.Block(t.Context(), "finalized")
		return err == nil
	}, victim)
	terminal := c.settledTerminal(victim, builtOn, minedByMs)
	crash(c.nodes...) // After it.

	sent = append(sent, c.pay(victim))
	c.requirePaidOnce(sent, c.nodes...)
	for _, n := range c.nodes {
		again, err := n.Block(t.Context(), final.Height)
		settled, terminalErr := n.Block(t.Context(), terminal.Height)
		if err != nil || again.Hash != final.Hash || terminalErr != nil || settled.Hash != terminal.Hash {
			t.Errorf("%s has block %s for %s, and terminal block %s for %s (%v, %v)", n.home, again.Hash, final.Hash, settled.Hash, terminal.Hash, err, terminalErr)
		}
	}
}

func (c *cluster) startAll() {
	for _, part := range home.Parts() {
		c.start(part, c.nodes...)
	}
}

// arm sets a threshold a few blocks ahead, and waits for every engine to hold a terminal block.
func (c *cluster) arm() {
	var head rest.Block
	c.await("the miner has a head", func(n *node) bool {
		var err error
		head, err = n.Block(c.Context(), "head")
		return err == nil
	}, c.nodes[0])
	c.armAbove(head.TotalWork)
}

func (c *cluster) armAbove(work ledger.Work) {
	c.file.Handoff.Threshold = work + 8*c.file.Genesis.Difficulty
	c.publish()
	c.await("there is a terminal block", func(n *node) bool {
		status, err := n.Status(c.Context())
		return err == nil && status.Phase != "work"
	}, c.nodes...)
}

func (c *cluster) awaitPayload(n *node) (terminal rest.Terminal) {
	c.await("the head is a payload", func(n *node) bool {
		// With no quorum it names no head, so this goes by the blocks that it holds.
		detail, err := n.Handoff(c.Context())
		if err != nil || detail.Terminal == nil {
			return false
		}
		terminal = *detail.Terminal
		return detail.Sync.Height > terminal.Height
	}, n)
	return terminal
}

// settledTerminal returns the terminal block under a node's finalized payloads. A payload that is not final binds
// nobody, so that may be a rival of the one that was built on first. But nothing is mined after a transition block,
// so a rival must have been there by then.
func (c *cluster) settledTerminal(n *node, builtOn rest.Terminal, minedByMs uint64) rest.Terminal {
	detail, err := n.Handoff(c.Context())
	if err != nil || detail.Terminal == nil || !detail.Terminal.Settled {
		c.Fatalf("a payload is final, and the terminal block is %+v (%v)", detail.Terminal, err)
	}
	settled, err := n.Block(c.Context(), detail.Terminal.Height)
	c.must(err)
	parent, err := n.Block(c.Context(), settled.Height-1)
	c.must(err)
	if threshold := c.file.Handoff.Threshold; settled.Kind != "work" || settled.TotalWork < threshold || parent.TotalWork >= threshold {
		c.Errorf("block %s was settled on, which did not cross the threshold", settled.Hash)
	}
	if settled.Hash != builtOn.Hash && settled.TimeMs > minedByMs {
		c.Errorf("terminal block %s was settled on, which was mined after there was a payload on %s", settled.Hash, builtOn.Hash)
	}
	return *detail.Terminal
}

// pay has one node take a transfer of 1. It is never sent again once taken, so a crash could lose it.
func (c *cluster) pay(n *node) wire.Hash {
	return c.payUntil(n, func(err error) bool { return err == nil })
}

// payAlone is for a node that no peer answers. That must keep the transfer, and may not call it pending.
func (c *cluster) payAlone(n *node) wire.Hash {
	return c.payUntil(n, func(err error) bool {
		if err == nil {
			c.Fatalf("%s vouches for a transfer that no peer holds", n.home)
		}
		return strings.Contains(err.Error(), "keeps the transfer")
	})
}

func (c *cluster) payUntil(n *node, taken func(error) bool) wire.Hash {
	payments, err := client.New(client.Config{URLs: []string{n.URL}, TrustNodes: true})
	c.must(err)
	var transfer ledger.Transfer
	c.await("the node answers", func(*node) bool {
		transfer, err = payments.Sign(c.Context(), c.payer, client.Order{Payee: payee, Amount: 1, Lifetime: 30 * time.Minute})
		return err == nil
	}, n)
	c.await("the node takes the transfer", func(n *node) bool {
		_, err := n.Submit(c.Context(), transfer, 0)
		return taken(err)
	}, n)
	return transfer.ID(c.file.ChainID())
}

func (c *cluster) requirePaidOnce(sent []wire.Hash, nodes ...*node) {
	for _, id := range sent {
		c.await("transfer "+id.Short()+" is final", func(n *node) bool {
			status, err := n.Transfer(c.Context(), id, 0)
			return err == nil && status.Status == rest.Finalized
		}, nodes...)
	}
	for _, n := range nodes {
		if account, err := c.finalAccount(n, payee); err != nil || account.Balance != ledger.Amount(len(sent)) {
			c.Errorf("%s: %d transfers of 1 gave a balance of %d (%v)", n.home, len(sent), account.Balance, err)
		}
	}
}

// finalAccount waits out `syncing`, but only where [cluster.requireFairRefusal] allows it.
func (c *cluster) finalAccount(n *node, address ledger.Address) (account rest.Account, err error) {
	c.await("it gives a finalized balance", func(n *node) bool {
		before, unreported := n.Handoff(c.Context())
		c.must(unreported)
		if account, err = n.Account(c.Context(), address, rest.ViewFinalized); err == nil {
			lease := startup.LeaseSlots * time.Duration(c.file.Beacon().SlotMs) * time.Millisecond
			if n.gaveBalance = new(account); time.UnixMilli(int64(account.Block.TimeMs)).Sub(n.disturbedAt) > lease {
				n.disturbedAt = time.Time{}
			}
		} else if n.gaveBalance != nil {
			c.requireFairRefusal(n, before.Sync.FinalizedHeight, err)
		}
		return !hasCode(err, rest.CodeSyncing)
	}, n)
	return account, err
}

// requireFairRefusal judges an engine that has given a finalized balance, and now refuses one. It must still give the
// first by its height. And unless it has met a fault, finality must have paused there, by the date of the block that it had.
func (c *cluster) requireFairRefusal(n *node, finalHeight uint64, refusal error) {
	gave, refusedAt := n.gaveBalance, time.Now()
	if past, err := n.AccountAt(c.Context(), gave.Address, gave.Block.Height); err != nil || past.Balance != gave.Balance {
		c.Fatalf("%s gave a balance of %d at height %d, and now gives %d (%v)", n.home, gave.Balance, gave.Block.Height, past.Balance, err)
	}
	final, err := n.Block(c.Context(), finalHeight)
	c.must(err)
	pause := min(time.Duration(c.file.Beacon().SlotMs)*time.Millisecond, 1500*time.Millisecond) // A lease's least, or a head's life.
	if age := refusedAt.Sub(time.UnixMilli(int64(final.TimeMs))); n.disturbedAt.IsZero() && age < pause {
		c.Fatalf("%s has a finalized block that is %v old, and refuses: %v", n.home, age, refusal)
	}
}
