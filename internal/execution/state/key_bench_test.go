package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// BenchmarkGroundClusters seals a block that pays one account in each of 4,096 clusters, whose 65 keys
// share some bits. All begin with the same byte, which is free. After that, clusters that share n bits
// take about 2^(n-2) hashes to find. With no bits shared they are ordinary accounts.
func BenchmarkGroundClusters(b *testing.B) {
	const clusters, members = 4096, leafAccountsMax + 1
	for _, bits := range []int{0, 32, 48, 64, 240} {
		ground := func(i int) ledger.Address {
			address, cluster := scattered(i), scattered(-1-i/members)
			cluster[0] = 0
			copy(address[:bits/8], cluster[:])
			return address
		}
		b.Run(fmt.Sprint(bits, "-bits"), func(b *testing.B) {
			store := newStore(b, vfs.NewMem(), bankOnly())
			defer store.db.Close()
			view, m := extend(b, store.Committed(), model{bank: bankBalance}, span(ground, 0, clusters*members, 1))
			commit(b, view, false)
			must(b, store.slots[store.slot].Flush())
			_, changes := m.with(span(func(i int) ledger.Address { return ground(i * members) }, 0, clusters, 2))
			for b.Loop() {
				_, err := view.With(changes)
				must(b, err)
			}
		})
	}
}
