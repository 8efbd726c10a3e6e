package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	repairEvery = time.Second
	// repairWithin keeps a block that no peer holds from delaying the others for long.
	repairWithin = 15 * time.Second
	// repairWithinMax is what that doubles to while fetches run out of time, as for a full block on a narrow line.
	repairWithinMax = 32 * repairWithin
)

// repair fetches again the blocks that the disk has damaged, until ctx ends. It runs beside the rest and
// reports no progress, because the node is not behind for lack of an old block.
func (s *Syncer) repair(ctx context.Context) {
	var searching bool // Peers have failed, so strangers are asked too.
	var warnedAt time.Time
	for pause, within := repairEvery, repairWithin; ; {
		if !await.Sleep(ctx, pause) {
			return
		}
		pause = repairEvery
		next := repairWithin
		s.fetchWantedBody(ctx)
		for _, header := range s.chain.Damaged() {
			if s.chain.Reread(header.Hash()) {
				continue
			}
			if own := s.chain.Spare().Block(header.Ref()); own != nil && s.chain.Repair(own) == nil {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, within)
			blocks, err := s.fetchBlocks(asking, holders(&header), span{Newest: header.Hash(), Count: 1}, 1)
			if cancel(); err == nil {
				err = s.chain.Repair(blocks[0])
			} else if errors.Is(err, context.DeadlineExceeded) {
				next = min(2*within, repairWithinMax)
			}
			if err != nil && ctx.Err() == nil {
				if time.Since(warnedAt) > time.Minute && searching {
					s.log.Warn("no host has supplied a damaged block yet; if it is old, add an archive to engine.p2p.boot",
						"block", header.Ref(), "reason", err)
					warnedAt = time.Now()
				}
				pause = repairWithin
			}
		}
		if pause == repairWithin {
			s.search.widen()
		} else if searching {
			s.search.narrow()
		}
		searching, within = pause == repairWithin, next
	}
}
