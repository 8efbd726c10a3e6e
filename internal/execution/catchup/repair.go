package catchup

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	repairEvery = time.Second
	// repairWithin keeps a block that no peer holds from delaying the others for long.
	repairWithin = 15 * time.Second
)

// repair fetches again the blocks that the disk has damaged, until ctx ends. It runs beside the rest and
// reports no progress, because the node is not behind for lack of an old block.
func (s *Syncer) repair(ctx context.Context) {
	for pause := repairEvery; ; {
		if !await.Sleep(ctx, pause) {
			return
		}
		pause = repairEvery
		for _, header := range s.chain.Damaged() {
			asking, cancel := context.WithTimeout(ctx, repairWithin)
			blocks, err := s.fetchBlocks(asking, holders(&header), span{Newest: header.Hash(), Count: 1}, 1)
			if cancel(); err == nil {
				err = s.chain.Repair(blocks[0])
			}
			if err != nil {
				s.log.Debug("no peer has supplied a damaged block yet", "block", header.Ref(), "reason", err)
				pause = repairWithin
			}
		}
	}
}
