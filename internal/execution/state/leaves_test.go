package state

import (
	"bytes"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestTheLeafCacheGivesOnlyTheVersionAskedForAndForgetsTheOldest(t *testing.T) {
	cache := newLeafCache()
	address := func(i int) ledger.Address { return ledger.Address{0, byte(i >> 4), byte(i << 4)} }
	at := func(i int) Subtree { return subtreeOf(address(i), bucketDepth) }
	leaf := func(i int) rows { return rows{}.append(address(i), ledger.Amount(i+1)) }
	for i := range shelfLeavesMax + 1 {
		cache.put(at(i), wire.Hash{1}, leaf(i))
	}
	for i := range shelfLeavesMax + 1 {
		var got rows
		found := cache.use(at(i), wire.Hash{1}, func(r rows) { got = bytes.Clone(r) })
		if found != (i > 0) || found && !bytes.Equal(got, leaf(i)) {
			t.Fatalf("leaf %d: found %v, with rows %x", i, found, got)
		}
	}
	if cache.offer(at(1), wire.Hash{2}, leaf(2)); cache.use(at(1), wire.Hash{2}, func(rows) {}) {
		t.Fatal("it gave another version of the leaf")
	}
}
