//go:build slow

package catchup

import (
	"context"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/snapshot"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestASnapshotBringsAQueueOfSeveralPagesThoughAPeerLiesAboutTheLaterOnes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const waiting = 20_000
		network := chaintest.NewNetwork(t)
		source := network.Node(nil, snapshotsEvery(32))
		var flood []ledger.Transfer
		for place := range uint32(waiting) {
			flood = append(flood, network.Pay(0, ledger.StakingAccount, ledger.PlacePrice(ledger.KindWork, place)))
		}
		last := source.GenesisBlock()
		for some := range slices.Chunk(flood, waiting/2) {
			last = source.Mine(last, some...)
		}
		blocks := source.Extend(ledger.KindWork, last, 108)
		last = chaintest.Last(blocks)
		justMined(network, last)

		liar, lied := prepare(t, source, Config{}), make(chan struct{}, 1)
		tamper(liar, "pivot/1", func(ctx context.Context, wanted *pivotRequest) (*snapshot.Pivot, error) {
			pivot, err := liar.honest().pivot(ctx, wanted)
			if err == nil && wanted.QueueFrom > 0 {
				pivot.Queue[0].Amount++
				select {
				case lied <- struct{}{}:
				default:
				}
			}
			return pivot, err
		})
		config := Config{TrustedBlock: blocks[67].Header.Hash()}
		fresh := prepare(t, network.Node(nil, snapshotsEvery(32)), config, liar.startServing()).start()
		p2ptest.Await(t, "the liar has had its turn", func() bool { return len(lied) > 0 })
		prepare(t, source, Config{}, fresh).startServing()
		fresh.awaitHead(last)
		if len(fresh.Recent()) > 110-64+1 {
			t.Fatalf("it executed %d blocks, though the snapshot was at height 64", len(fresh.Recent()))
		}
		if requests, err := fresh.StakeRequests(last.Header.Hash()); err != nil || len(requests) != waiting {
			t.Errorf("it lists %d deposits (%v)", len(requests), err)
		}
	})
}
