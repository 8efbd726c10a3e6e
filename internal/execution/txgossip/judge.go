package txgossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/spare"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// batchMin arrivals go to the pool without waiting for a beat. A larger batch would make no signature cheaper.
	batchMin = 1024
	// batchesMax may be with the pool at once, so that one which waits for the disk does not hold up the next.
	batchesMax = 3
	// inboxMax new transfers may wait for the pool before senders are slowed.
	inboxMax = 4096
)

// Flush gives the pool what has arrived since the last beat, for a block that is about to be built or
// filled. It returns when that is done, or is no longer worth waiting for. It sends nothing.
func (r *Gossip) Flush() {
	r.config.Host.ReadHeld()
	r.judgeArrivals()
}

// judgeArrivals is [Gossip.Flush] for what has been read already.
func (r *Gossip) judgeArrivals() {
	late := time.NewTimer(r.beatLasts() / 2)
	defer late.Stop()
	for range 2 { // On another core, the last message that was read may still have been on its way to the router.
		r.mu.Lock()
		r.judge(1)
		batches := slices.Clone(r.judging)
		r.mu.Unlock()
		for _, judged := range batches {
			select {
			case <-judged:
			case <-late.C:
				return
			}
		}
	}
}

// judge hands the arrivals to the pool, if there are so many and it has room for a batch. It requires mu.
func (r *Gossip) judge(arrivalsMin int) {
	if r.stopped || len(r.judging) == batchesMax || r.router.Waiting() < arrivalsMin {
		return
	}
	if r.router.Waiting() >= inboxMax {
		close(r.drained)
		r.drained = make(chan struct{})
	}
	arrivals, judged := r.router.TakeArrivals(), make(chan struct{})
	r.judging = append(r.judging, judged)
	go func() {
		defer r.nudge()
		defer close(judged)
		transfers := spareTransfers.Take(len(arrivals))
		defer spareTransfers.Return(transfers)
		decoded, verdicts := r.offerToPool(arrivals, *transfers)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.noteVerdicts(decoded, *transfers, verdicts)
		r.judging = slices.DeleteFunc(r.judging, func(other chan struct{}) bool { return other == judged })
		r.judge(batchMin)
	}()
}

// stopJudging returns once the pool has no batch, so that it can be closed.
func (r *Gossip) stopJudging() {
	r.mu.Lock()
	r.stopped = true
	batches := slices.Clone(r.judging)
	r.mu.Unlock()
	close(r.done)
	for _, judged := range batches {
		<-judged
	}
}

var spareTransfers spare.Lists[ledger.Transfer]

// offerToPool decodes the arrivals into transfers, which the pool copies.
func (r *Gossip) offerToPool(arrivals []*plumtree.Transfer, transfers []ledger.Transfer) (decoded []*plumtree.Transfer, verdicts []error) {
	decoded = arrivals[:0]
	for _, a := range arrivals {
		if err := transfers[len(decoded)].UnmarshalSSZ(a.Encoded); err != nil {
			r.blame(a, err)
		} else {
			decoded = append(decoded, a)
		}
	}
	verdicts = r.config.Pool.AddRemote(transfers[:len(decoded)])
	for i, err := range verdicts {
		if errors.Is(err, mempool.ErrInvalid) {
			r.blame(decoded[i], err)
		}
	}
	return decoded, verdicts
}

// noteVerdicts requires mu.
func (r *Gossip) noteVerdicts(arrivals []*plumtree.Transfer, transfers []ledger.Transfer, verdicts []error) {
	nowMs, taken := r.nowMs(), 0
	for i, a := range arrivals {
		if errors.Is(verdicts[i], mempool.ErrWasted) {
			r.sender(p2p.PeerID(a.From)).waste.ReserveN(time.Now(), transfers[i].Weight())
		}
		switch err := verdicts[i]; {
		case err == nil:
			taken++
			r.router.Accept(nowMs, a)
		case errors.Is(err, mempool.ErrKnown):
			r.count.duplicates.Inc()
		case !errors.Is(err, mempool.ErrInvalid):
			r.count.refused.Inc()
			r.router.Refuse(a)
		}
	}
	r.count.taken.Add(float64(taken))
}

func (r *Gossip) blame(a *plumtree.Transfer, err error) {
	r.count.refused.Inc()
	r.config.Host.Ban(p2p.PeerID(a.From), fmt.Errorf("it relayed a bad transfer: %w", err))
}
