package faulty

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// askForReplay, as a request's TransfersMax, asks a [replayingEngine] for a replay. No honest proposer sends it.
	askForReplay = math.MaxUint32
	// A replay comes from up to replayDepthMax blocks back, so from blocks that are final and from ones that are not.
	replayDepthMax = 8
	replayWithin   = time.Second
)

// replaying returns a payload for the honest one's place that repeats an earlier block's transfer, or nil.
func replaying(engine engineapi.Engine, honest *ledger.Block) *ledger.Block {
	ctx, cancel := context.WithTimeout(context.Background(), replayWithin)
	defer cancel()
	payload, err := engine.GetPayload(ctx, engineapi.PayloadRequest{
		Parent: honest.Header.Parent, TimeMs: honest.Header.TimeMs, FeeAccount: honest.Header.FeeAccount,
		Withdrawals: honest.Body.Withdrawals, TransfersMax: askForReplay, Version: honest.Header.Version,
	})
	if err != nil {
		return nil
	}
	return payload
}

// replayingEngine can build a payload in which nothing is wrong, except that an earlier block already
// holds its one transfer. So only the replay guard stands between that payload and a double payment.
type replayingEngine struct {
	engineapi.Engine
	chain atomic.Pointer[chain.Chain]
}

// GetPayload has the chain execute a stand-in, which differs from the earlier transfer only in its reference.
// That passes the replay guard and moves the same money, so the state root holds for the earlier one too.
func (e *replayingEngine) GetPayload(ctx context.Context, request engineapi.PayloadRequest) (*ledger.Block, error) {
	c := e.chain.Load()
	if request.TransfersMax != askForReplay || c == nil {
		return e.Engine.GetPayload(ctx, request)
	}
	earlier, found := earlierTransfer(c, request.Parent, request.TimeMs)
	if !found {
		return nil, errors.Join(engineapi.ErrRefused, errors.New("no recent block holds a transfer that is still live"))
	}
	standIn := earlier
	standIn.Reference[0]++
	built, err := c.Build(builder.Request{
		Kind: ledger.KindStaked, Parent: request.Parent, TimeMs: request.TimeMs, FeeAccount: request.FeeAccount,
		Withdrawals: request.Withdrawals, Candidates: []ledger.Transfer{standIn}, Version: request.Version,
	})
	if err != nil || len(built.Body.Transfers) != 1 {
		return nil, errors.Join(engineapi.ErrRefused, errors.New("the transfer cannot be paid again"), err)
	}
	built.Body.Transfers[0] = earlier
	built.CommitBody([]wire.Hash{earlier.ID(c.ChainID())})
	return built, nil
}

func earlierTransfer(c *chain.Chain, hash wire.Hash, liveAtMs uint64) (earlier ledger.Transfer, found bool) {
	for range 1 + rand.IntN(replayDepthMax) {
		block := c.Block(hash)
		if block == nil {
			break
		}
		for _, t := range block.Body.Transfers {
			if t.LiveAt(liveAtMs) {
				earlier, found = t, true
			}
		}
		hash = block.Header.Parent
	}
	return earlier, found
}
