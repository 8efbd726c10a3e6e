package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// clockSlack is how far this machine's clock may be from the chain's before it counts as wrong.
	clockSlack = 3 * time.Second
	// clockProofRest is how long a node is not asked again, once it has named a later time and not proved it.
	clockProofRest = time.Minute
)

// provedClock is this machine's clock, moved forward to the latest time that a finalized header has proved. An old header
// proves nothing of the present, since a node may be cut off or lying, so nothing moves it back.
type provedClock struct {
	asking sync.Mutex  // Held while the nodes are asked, so that no caller signs by the wrong time meanwhile.
	rested []time.Time // When each node may be asked again. It is guarded by asking.

	mu       sync.Mutex // Guards all below.
	latest   time.Time  // The date of the newest header. One that came more promptly may be in proved.
	proved   time.Time
	provedAt time.Time // With a monotonic reading, so that setting the machine's clock right is not counted twice.
}

// lead is how far this machine's clock is proved to be slow. It is in whole seconds, so that it does not jitter.
func (p *provedClock) lead() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); !p.proved.IsZero() {
		return max(0, p.proved.Add(now.Sub(p.provedAt)).Sub(now).Truncate(time.Second))
	}
	return 0
}

func (p *provedClock) now() time.Time { return time.Now().Add(p.lead()) }

// atLeast returns a clock that is never behind the proved time.
func (p *provedClock) atLeast(clock func() time.Time) func() time.Time {
	return func() time.Time {
		if p.lead() > 0 && p.now().After(clock()) {
			return p.now()
		}
		return clock()
	}
}

func (p *provedClock) isBehind(block *rest.BlockRef) bool {
	return block != nil && int64(block.TimeMs) > p.now().Add(clockSlack).UnixMilli()
}

func (p *provedClock) newest() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest
}

func (p *provedClock) advance(provedMs uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	date := time.UnixMilli(int64(provedMs))
	if date.After(p.latest) {
		p.latest = date
	}
	if p.proved.IsZero() || date.After(p.proved.Add(time.Since(p.provedAt))) {
		p.proved, p.provedAt = date, time.Now()
	}
}

// Now returns the time by which this client signs. That is the machine's, unless a node proves a finalized block with a
// later date. A node that only claims one costs three seconds at most, once a minute.
func (c *Client) Now(ctx context.Context) time.Time {
	if found, _ := c.candidates(ctx); len(found) > 0 && found[0].status.Syncing {
		_, _ = c.allCandidates(ctx) // Only a node that is further away may be able to prove the time.
	}
	lead := c.mendClock(ctx)
	return time.Now().Add(lead)
}

func (c *Client) mendClock(ctx context.Context) (lead time.Duration) {
	found, _ := c.candidates(ctx)
	c.clock.asking.Lock()
	defer c.clock.asking.Unlock()
	found = slices.DeleteFunc(found, func(node candidate) bool {
		return !c.clock.isBehind(node.status.Finalized) || time.Now().Before(c.clock.rested[node.index])
	})
	if len(found) > 0 {
		c.proveTime(ctx, found)
	}
	return c.clock.lead()
}

// askTime has the nodes prove their finalized blocks, until those that have come are enough.
func (c *Client) askTime(ctx context.Context, nodes []candidate, enough func() bool) {
	calls, cancel := context.WithTimeout(ctx, feeProofTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() {
			if blocks, _ := c.headersFrom(calls, c.nodes[node.index], "from=finalized"); len(blocks) > 0 {
				c.clock.advance(blocks[len(blocks)-1].Header.TimeMs)
			}
			if enough() {
				cancel()
			}
		})
	}
	asking.Wait()
}

// reached returns a time, no later than wanted, that every block to come is dated after. If no block is proved it can
// only allow for the hour by which a miner may date a payment back.
func (c *Client) reached(ctx context.Context, wanted time.Time) time.Time {
	enough := func() bool { return !c.clock.newest().Before(wanted) }
	if !enough() {
		found, _ := c.candidates(ctx)
		c.askTime(ctx, found, enough)
	}
	if proved := c.clock.newest(); proved.IsZero() {
		return wanted.Add(-ledger.LifetimeMaxMs * time.Millisecond)
	} else if proved.Before(wanted) {
		return proved
	}
	return wanted
}

func (c *Client) proveTime(ctx context.Context, claimants []candidate) {
	unproved := func(node candidate) bool { return c.clock.isBehind(node.status.Finalized) }
	c.askTime(ctx, claimants, func() bool { return !slices.ContainsFunc(claimants, unproved) })
	for _, node := range claimants {
		if unproved(node) && ctx.Err() == nil {
			c.clock.rested[node.index] = time.Now().Add(clockProofRest)
		}
	}
}

// checkNotFast refuses an order whose transfer all the nodes would turn away as too far ahead. It could otherwise be paid an hour
// later, when its payer had given it up. One node's word stops no payment.
func (c *Client) checkNotFast(ctx context.Context, order Order) error {
	if !order.Start.IsZero() { // Its expiry does not come from our clock.
		return nil
	}
	lifetime := cmp.Or(order.Lifetime, DefaultLifetime)
	if !order.Expires.IsZero() {
		lifetime = min(lifetime, order.Expires.Sub(c.now()))
	}
	room := max(0, ledger.LifetimeMaxMs*time.Millisecond-lifetime)
	if ahead := c.aheadOfAll(ctx, clockSlack+room); ahead > 0 {
		return fmt.Errorf("no node would take the transfer: %w", fastClockError(ahead))
	}
	return nil
}

// fastBy returns how far this machine's clock is ahead of every node that answers, or zero if it is nearly right.
// That is the nodes' word, so nothing that is read by it is [fresh], or may say no.
func (c *Client) fastBy(ctx context.Context) time.Duration {
	found, _ := c.allCandidates(ctx)
	var leads []time.Duration
	for _, node := range found {
		if s := c.survey(ctx, node.index); s.upgraded() && s.status.TimeMs != 0 {
			leads = append(leads, c.now().Sub(time.UnixMilli(int64(s.status.TimeMs)).Add(time.Since(s.began))))
		}
	}
	if len(leads) == 0 || slices.Min(leads) <= clockSlack {
		return 0
	}
	return slices.Min(leads)
}

// aheadOfAll returns how far this machine's clock is ahead, if every node has just put that above a limit. Otherwise it is zero.
func (c *Client) aheadOfAll(ctx context.Context, limit time.Duration) (ahead time.Duration) {
	for i := range c.nodes {
		s := c.survey(ctx, i)
		if !s.upgraded() && !s.legacy() || s.status.TimeMs == 0 {
			return 0
		}
		if ahead = c.now().Sub(time.UnixMilli(int64(s.status.TimeMs)).Add(time.Since(s.began))); ahead <= limit {
			return 0
		}
	}
	return ahead
}

// A fastClockError is how far this machine's clock is ahead of a node's.
type fastClockError time.Duration

func (e fastClockError) Error() string {
	return fmt.Sprintf("this machine's clock is %v ahead of the node's, so check that it is right", time.Duration(e).Round(time.Second))
}

// blameFastClock adds this machine's clock to an error as its likely cause, if it is well ahead of a node's.
func blameFastClock(err error, ours time.Time, theirsMs uint64) error {
	if ahead := ours.Sub(time.UnixMilli(int64(theirsMs))); theirsMs != 0 && ahead > clockSlack {
		return fmt.Errorf("%w; %w", err, fastClockError(ahead))
	}
	return err
}
