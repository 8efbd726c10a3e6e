package strangers

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// warpBlockTimes is the longest interval that lowers the difficulty further.
	warpBlockTimes = 8
	// The first warpHonestBlocks are dated as they come, and the rest ahead.
	warpHonestBlocks, warpBlocks = 1, 200
	// warpEvery bounds a stranger's hash rate. One fork takes a little over three blocks' work.
	warpEvery = 10 * time.Second
)

// warpTime really mines. It dates its blocks far apart, which brings the difficulty down to 1, so that a
// lucky run of three blocks' work makes a long fork which outweighs the head. Its headers break no rule but
// that their time has not come, and their blocks are withheld. A node that counted that work would say that it is
// syncing, or rest its miner, for a chain that it can never have.
func warpTime(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		e := newFalseEngine(g, 0, lifetime)
		var mu sync.Mutex
		var tip ledger.Header
		var minedAt time.Time
		e.lie(ctx, func(ctx context.Context, peer p2p.PeerID, status *peers.Status) {
			last, found := e.header(ctx, peer, status.LastWork.Hash)
			mu.Lock()
			defer mu.Unlock()
			if found && last.TotalWork >= tip.TotalWork && time.Since(minedAt) >= warpEvery {
				tip, minedAt = e.warp(last), time.Now()
			}
			if tip.TotalWork > status.Work {
				claimWork(status, tip)
			}
		})
	})
}

func (e *falseEngine) warp(tip ledger.Header) ledger.Header {
	blockTimeMs := uint64(e.WorkBlockTime.Milliseconds())
	for i := range warpBlocks {
		timeMs := tip.TimeMs + warpBlockTimes*blockTimeMs
		if i < warpHonestBlocks {
			timeMs = tip.TimeMs + 1
		}
		block := emptyChild(tip, ledger.KindWork, timeMs)
		h := &block.Header
		h.Difficulty = work.Difficulty(&tip, timeMs, blockTimeMs)
		h.TotalWork = tip.TotalWork + h.Difficulty
		for !work.Search(h, uint64(h.Difficulty)) {
		}
		e.forged.Add(h.Hash(), block)
		tip = *h
	}
	return tip
}
