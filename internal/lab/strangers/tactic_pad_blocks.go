package strangers

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// paddingTransfers make one block fill an answer.
const paddingTransfers = 14_000

// padBlocks claims to be far ahead, and answers each range, a slot late, with one real header over a
// body of zeros. A node that holds the header already might take that for progress, and so never
// finish asking its peers, nor sign.
func padBlocks(ctx context.Context, s *stranger) {
	s.join(ctx, home.ConsensusPart, func(g *guise) {
		newFalseBeacon(ctx, g, boast(1))
		var ranges *p2p.Service
		ranges = serve(g, "beacon-range/1", func(ctx context.Context, from p2p.PeerID, wanted *rangeRequest) any {
			sleep(ctx, s.Slot) // By then the asker has the block itself.
			genuine := ask[rangeAnswer](ctx, ranges, from, &rangeRequest{FromHeight: wanted.FromHeight, Count: 1})
			var block beacon.Block
			if genuine == nil || len(genuine.Blocks) == 0 || wire.Unmarshal(genuine.Blocks[0], &block) != nil {
				return nil
			}
			block.Payloads = []ledger.Block{{Body: ledger.Body{Transfers: make([]ledger.Transfer, paddingTransfers)}}}
			return &rangeAnswer{Blocks: [][]byte{wire.MustMarshal(&block)}}
		})
	})
}
