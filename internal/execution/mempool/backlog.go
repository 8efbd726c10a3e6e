package mempool

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool/throttle"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file tells the throttle what the pool sees, and ranks clients' transfers for it.

const (
	// backlogFree is the backlog that is taken if nothing shows an overload: 4 s of 10,000 transfers a second.
	backlogFree = 5 * ledger.TransfersMax / 2
	stallAfter  = throttle.OutageAfter
	// A payer with lightPayerMax waiting is the first to be refused.
	lightPayerMax = 16
	// A transfer is fresh for freshMs, and its signer's clock may be ahead by clockAheadMs.
	freshMs, clockAheadMs = 3000, 1000
	// From overdueMs it ranks as fresh again, unless its payer has one part in floodShare of the backlog.
	overdueMs, floodShare = 40_000, 8
	minuteMs              = 60_000
)

// scaled is for the limits that are set for the smallest machine.
func (p *Pool) scaled(limit int) int { return limit * p.config.Scale }

func (p *Pool) uptime() time.Duration { return p.config.Clock.Since(p.opened) }

func (p *Pool) updateThrottle() {
	slow := p.config.Slow != nil && p.config.Slow()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.throttle.Update(p.uptime(), p.backlog()-p.waiting.strandedWeight, slow)
	p.retryAfter.Store(int64(p.throttle.RetryAfter()))
}

// backlog leaves out the transfers of doubted payers. They may never pay, so they must not keep others out.
func (p *Pool) backlog() int { return p.waiting.weight - p.waiting.doubtedCount }

func (p *Pool) lastBlocksTransfers() (sum int) {
	for _, size := range p.blockSizes {
		sum += size
	}
	return sum
}

func (p *Pool) stalled() bool { return p.throttle.Outage(p.uptime()) }

// Backlogged reports whether blocks are being made, and the next few will not take all that clients have.
func (p *Pool) Backlogged() bool {
	if p.SuggestedFee() == p.MinFee() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.stalled()
}

// RetryAfter is how long a client that is refused should stay away while the network is overloaded, and otherwise zero.
// It is as of the last second, and takes no lock.
func (p *Pool) RetryAfter() time.Duration { return time.Duration(p.retryAfter.Load()) }

// Throttled reports whether the network is overloaded. It takes no lock.
func (p *Pool) Throttled() bool { return p.RetryAfter() > 0 }

// leastPrice is the cheapest that the last few blocks took. Those who follow the suggested fee pay more, even if their
// suggestion is some seconds old, and a flood at a fixed fee soon does not.
func (p *Pool) leastPrice() bucket { return max(slices.Min(p.blockPrices[:]), p.waiting.lowest) }

func (p *Pool) outbids(in bucket) bool {
	return in > p.waiting.lowest && in >= bucketOf(p.SuggestedFee())
}

// refuses reports whether a client's transfer, which would wait in that bucket, must be sent again later.
// A clog may be of bids that no block takes, so it keeps out only heavy payers.
func (p *Pool) refuses(t *ledger.Transfer, in bucket) bool {
	if !p.throttle.Limits() {
		return false
	}
	rank := p.rank(t, in)
	refused := (rank == throttle.HeavyPayer || !p.waiting.clogged()) && p.throttle.Refuses(p.uptime(), rank)
	p.heldBack = p.heldBack || refused
	return refused
}

func (p *Pool) rank(t *ledger.Transfer, in bucket) throttle.Rank {
	held, nowMs := p.waiting.held(t.Payer).count, p.config.Clock.NowMs()
	floods := floodShare*held >= p.backlog() || p.waiting.clogged()
	switch {
	case p.outbids(in) && in.leastFee()/4 >= p.SuggestedFee():
		return throttle.OutbidsAll
	case p.outbids(in):
		return throttle.Outbids
	case looksOverdue(t.ExpiresAtMs, nowMs) && !floods:
		return throttle.Fresh
	case held >= lightPayerMax:
		return throttle.HeavyPayer
	case looksFresh(t.ExpiresAtMs, nowMs):
		return throttle.Fresh
	}
	return throttle.Retried
}

// looksFresh guesses whether a transfer has just been signed. Those go first, since a customer may be waiting at a till.
// Otherwise, after an overload, new payments would draw lots with all that it left with their senders.
//
// A transfer has no date but its expiry, and signers count lifetimes in whole minutes. So its age is known
// only within the minute. A false date gains only what signing anew would.
func looksFresh(expiresAtMs, nowMs uint64) bool {
	return (expiresAtMs+freshMs-nowMs)%minuteMs < freshMs+clockAheadMs
}

// looksOverdue guesses whether a transfer has been refused for long. While new payments alone use up what blocks carry, it would
// otherwise be refused for as long as that lasts. It has the rest of the minute, in which its client asks several times.
func looksOverdue(expiresAtMs, nowMs uint64) bool {
	return (expiresAtMs-nowMs)%minuteMs < minuteMs-overdueMs && !looksFresh(expiresAtMs, nowMs)
}
