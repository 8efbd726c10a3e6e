package compactblock

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// without returns some transfers with blanks at the missing places.
func without(transfers []ledger.Transfer, missing []uint16) []ledger.Transfer {
	held := slices.Clone(transfers)
	for _, place := range missing {
		held[place] = ledger.Transfer{}
	}
	return held
}

func firstPlaces(count int) (places []uint16) {
	for place := range count {
		places = append(places, uint16(place))
	}
	return places
}

func TestParityMakesUpForAsManyTransfersAsItHasShardsAndNoMore(t *testing.T) {
	for _, count := range []int{WholeMax + 1, stripeDataMax, stripeDataMax + 1, 750, stripesMax * stripeDataMax} {
		transfers := blockOf(count).Body.Transfers
		parity := parityOf(transfers)
		missing := firstPlaces(len(parity.Shards) / shardBytes)
		if got := repair(parity, without(transfers, missing), missing); !reflect.DeepEqual(got, transfers[:len(missing)]) {
			t.Errorf("%d transfers of %d were not repaired", len(missing), count)
		}
		if missing = firstPlaces(len(missing) + 1); repair(parity, without(transfers, missing), missing) != nil {
			t.Errorf("%d transfers of %d came from fewer shards", len(missing), count)
		}
		if bytes := len(wire.MustMarshal(&parityMessage{Parity: *parity})); !HasParity(count) || bytes > parityBytesMax {
			t.Errorf("the parity of %d transfers, in %d bytes, would not be sent", count, bytes)
		}
	}
	if count := stripesMax*stripeDataMax + 1; HasParity(count) || parityOf(blockOf(count).Body.Transfers) != nil {
		t.Errorf("%d transfers have parity", count)
	}
}

func TestParityCoversTransfersOfAnyLength(t *testing.T) {
	random, transfers := rand.New(rand.NewPCG(1, 2)), blockOf(ledger.MemoBytesMax*2).Body.Transfers
	for i := range transfers {
		transfers[i].Memo = bytes.Repeat([]byte{byte(i)}, i/2+1)
	}
	parity := parityOf(transfers)
	for range 50 {
		var missing []uint16
		var want []ledger.Transfer
		for _, place := range random.Perm(len(transfers))[:12] {
			missing, want = append(missing, uint16(place)), append(want, transfers[place])
		}
		if !reflect.DeepEqual(repair(parity, without(transfers, missing), missing), want) {
			t.Fatalf("places %v were not repaired", missing)
		}
	}
}

// FuzzParity shows that no parity makes a filler take a transfer that is not the block's, or keeps it from taking the right ones later.
func FuzzParity(f *testing.F) {
	block := blockOf(300)
	genuine := parityOf(block.Body.Transfers)
	f.Add([]byte{}, uint16(0), byte(0))
	f.Add([]byte{}, uint16(0), byte(255))
	f.Add([]byte{}, uint16(70), byte(1))
	f.Add([]byte{0, 0, 5}, uint16(0), byte(0))
	f.Add([]byte{255}, uint16(0), byte(0))
	f.Fuzz(func(t *testing.T, long []byte, at uint16, flip byte) {
		parity := &engineapi.Parity{Shards: slices.Clone(genuine.Shards)}
		parity.Shards[int(at)%len(parity.Shards)] ^= flip
		for _, place := range long {
			parity.Long = append(parity.Long, 2*uint16(place))
		}
		pool := block.Body.Transfers[64:]
		filler := Filler{ChainID: chainID, Search: func(search Search) { search.Among(chainID, pool) }}
		fill := &engineapi.Fill{Parity: parity}
		fill.Compact.Block, fill.Compact.ShortIDs = Compact(chainID, block)
		whole, _, _ := filler.Fill(t.Context(), fill)
		if whole != nil && len(whole.Unchecked) != 64 {
			t.Errorf("the signatures of %d repaired transfers will be checked, want 64", len(whole.Unchecked))
		}
		if pool = block.Body.Transfers; whole == nil && (len(long) > 0 || flip != 0) {
			whole, _, _ = filler.Fill(t.Context(), fill)
		}
		if whole == nil || !reflect.DeepEqual(whole.Block, block) {
			t.Error("the block was not filled rightly")
		}
	})
}

// carried plays a block's way from a proposer that answers no question, through an aggregator, to a host. Both lack 40 of its transfers.
type carried struct {
	block                               *ledger.Block
	proposer, aggregator, host, another *node
}

func newCarried(t *testing.T) carried {
	nodes, block := connected(t, 4, unhurried), blockOf(750)
	for _, n := range nodes {
		n.holds(block.Body.Transfers[40:])
		for _, other := range nodes {
			p2ptest.Await(t, "all take parity", func() bool { return other == n || n.parities.ListedBy(other.host.ID()) })
		}
	}
	return carried{block, nodes[0], nodes[1], nodes[2], nodes[3]}
}

func ids(n *node) []p2p.PeerID { return []p2p.PeerID{n.host.ID()} }

func TestParityFollowsItsBlockThroughAnAggregatorWhicheverComesFirst(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for _, parityFirst := range []bool{true, false} {
			c := newCarried(t)
			if parityFirst {
				c.proposer.SendParity(c.block, ids(c.aggregator))
				time.Sleep(time.Second)
			}
			c.aggregator.begin(c.block, c.proposer) // It never fills the block, so it can answer no question either.
			c.aggregator.Invite(c.block.Header.Hash(), ids(c.host))
			if !parityFirst {
				time.AfterFunc(time.Second, func() { c.proposer.SendParity(c.block, ids(c.aggregator)) })
			}
			mustFill(t, c.host.begin(c.block, c.aggregator), c.block)
		}
	})
}

func TestAFalseParityIsNotPassedOnAndGivesWayToTheSenders(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCarried(t)
		finish := c.aggregator.begin(c.block, c.proposer)
		c.aggregator.Invite(c.block.Header.Hash(), ids(c.host))
		forged := *c.block
		forged.Body.Transfers = without(c.block.Body.Transfers, firstPlaces(40))
		c.another.SendParity(&forged, ids(c.aggregator))
		time.Sleep(time.Second)
		c.host.mu.Lock()
		if len(c.host.early) > 0 {
			t.Error("it was passed on")
		}
		c.host.mu.Unlock()

		c.proposer.SendParity(c.block, ids(c.aggregator))
		time.Sleep(time.Second)
		c.another.SendParity(&forged, ids(c.aggregator))
		time.Sleep(time.Second)
		mustFill(t, finish, c.block)
	})
}

func TestABlockWithNoParityAndNoAnswerStaysIncomplete(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCarried(t)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := c.host.begin(c.block, c.aggregator)(ctx); !errors.Is(err, ErrIncomplete) {
			t.Errorf("got %v, so the tests of parity show nothing", err)
		}
	})
}

func BenchmarkRepair(b *testing.B) {
	transfers, missing := blockOf(750).Body.Transfers, firstPlaces(54)
	parity, held := parityOf(transfers), without(transfers, missing)
	for b.Loop() {
		repair(parity, held, missing)
	}
}
