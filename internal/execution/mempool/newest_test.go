package mempool

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestTheNewestAreKnownEvenOnceABlockHasTakenThem(t *testing.T) {
	b := newBench(t, 1000, vfs.NewMem())
	taken := b.fill(1, newestMax+10)
	b.HeadMoved(nil, b.block(taken...))
	newest := map[wire.Hash]bool{}
	for id, transfer := range b.Newest() {
		newest[id] = id == b.id(*transfer)
	}
	for i, transfer := range taken {
		if newest[b.id(transfer)] != (i >= 10) {
			t.Errorf("transfer %d of %d is among the newest: %t", i, len(taken), i < 10)
		}
	}
}
