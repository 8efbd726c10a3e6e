package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// stint is how long one host is fetched from before the next has its turn. It is a time and not a
	// number of blocks, so a host that drips its answers delays the rebuild by no more than its share.
	stint = time.Minute
	// A round asks up to peersPerRound peers that claim the history. Archives may be too few to be among the
	// peers, so it also tries strangersPerRound of the other hosts that this one has heard of.
	peersPerRound, strangersPerRound, strangersKnownMax = 8, 4, 1024
	// restsPerStore leaves the chain free for four times as long as storing an answer took.
	restsPerStore = 4
	spareAtOnce   = 256

	pauseMin, pauseMax = time.Second, time.Minute
)

// Rebuild fetches whatever history the chain lacks, until ctx ends. Only an archive should run it.
func (e *Exchange) Rebuild(ctx context.Context) {
	var helpful []p2p.PeerID // The strangers that gave blocks in the last round.
	for pause := pauseMin; await.Sleep(ctx, pause); {
		before, lacks := e.Chain.OlderBlock()
		if !lacks {
			pause = pauseMin // A snapshot may yet make a new gap.
			continue
		}
		helpful = e.round(ctx, before.Height, helpful)
		switch after, lacks := e.Chain.OlderBlock(); {
		case ctx.Err() != nil:
		case e.Chain.Status().HistoryFrom == 0:
			e.Logger.Info("the archive has rebuilt its history, back to genesis")
		case !lacks || after != before:
			e.Logger.Info("rebuilding the archive's history", "blocks_left", e.Chain.Status().HistoryFrom)
			pause = pauseMin
		default:
			if pause = min(2*pause, pauseMax); pause == pauseMax {
				e.Logger.Warn("no node that was asked holds older history; add an archive to engine.p2p.boot, "+
					"or restore a backup", "blocks_left", after.Height+1)
			}
		}
	}
}

// round gives each of some hosts a stint. It returns the hosts that gave blocks and are not peers.
func (e *Exchange) round(ctx context.Context, height uint64, strangers []p2p.PeerID) (helpful []p2p.PeerID) {
	e.takeSpareCopies(ctx)
	claimants := e.peersWhere(func(p *peers.Peer) bool { return p.HistoryFrom <= height && height <= p.Head.Height })
	for _, id := range firstOf(claimants, peersPerRound) {
		e.fetchFrom(ctx, id)
	}
	for _, id := range firstOf(shuffled(e.Host.Strangers(strangersKnownMax)), strangersPerRound) {
		if !slices.Contains(strangers, id) {
			strangers = append(strangers, id)
		}
	}
	for _, id := range strangers {
		if e.fetchFrom(ctx, id) {
			helpful = append(helpful, id)
		}
	}
	return firstOf(shuffled(helpful), strangersPerRound)
}

// takeSpareCopies needs no other host, and is all that an archive which has lost its store may have.
func (e *Exchange) takeSpareCopies(ctx context.Context) {
	for wanted, lacks := e.Chain.OlderBlock(); lacks && ctx.Err() == nil; wanted, lacks = e.Chain.OlderBlock() {
		storing := time.Now()
		var blocks []*ledger.Block
		for next, transfers := wanted, 0; len(blocks) < spareAtOnce && transfers < ledger.TransfersMax; {
			block := e.Chain.Spare().Block(next)
			if block == nil {
				break
			}
			blocks, transfers = append(blocks, block), transfers+len(block.Body.Transfers)
			next = ledger.Ref{Height: next.Height - 1, Hash: block.Header.Parent} // There is no copy of the genesis's parent.
		}
		if len(blocks) == 0 {
			return
		}
		older, err := e.Chain.CheckOlder(wanted, blocks)
		if err == nil {
			err = e.Chain.AddOlder(older)
		}
		if err != nil {
			e.Logger.Debug("spare copies of old blocks could not be stored", "reason", err)
			return
		}
		await.Sleep(ctx, restsPerStore*time.Since(storing))
	}
}

// fetchFrom takes blocks from one host until it fails or its stint is over, and reports whether it gave any.
func (e *Exchange) fetchFrom(ctx context.Context, from p2p.PeerID) (gave bool) {
	for began := time.Now(); time.Since(began) < stint; {
		wanted, lacks := e.Chain.OlderBlock()
		if !lacks {
			break
		}
		var list blockList
		err := e.ask(ctx, e.blocks, from, &blocksRequest{Newest: wanted.Hash}, &list)
		if errors.Is(err, p2p.ErrBusy) && gave && await.Sleep(ctx, pauseMin) {
			continue // We have only outrun its limit on requests.
		}
		if err != nil || len(list.Blocks) == 0 {
			break
		}
		storing := time.Now()
		older, err := e.Chain.CheckOlder(wanted, list.Blocks)
		if err != nil {
			e.Host.Ban(from, err)
			break
		}
		if err := e.Chain.AddOlder(older); err != nil {
			if !errors.Is(err, chain.ErrClosed) {
				e.Logger.Debug("old blocks came too late to be stored", "reason", err)
			}
			break
		}
		gave = true
		await.Sleep(ctx, restsPerStore*time.Since(storing))
	}
	return gave
}
