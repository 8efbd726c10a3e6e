package compactblock

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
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
	for _, count := range []int{WholeMax + 1, stripeDataMax, stripeDataMax + 1, 750, 3310, stripesMax * stripeDataMax} {
		transfers := blockOf(count).Body.Transfers
		parity := parityOf(transfers, 5, 0, 2)
		missing := firstPlaces(len(parity.Shards) / shardBytes)
		if got := repair(parity, without(transfers, missing), missing); !reflect.DeepEqual(got, transfers[:len(missing)]) {
			t.Errorf("%d transfers of %d were not repaired", len(missing), count)
		}
		if missing = firstPlaces(len(missing) + 1); repair(parity, without(transfers, missing), missing) != nil {
			t.Errorf("%d transfers of %d came from fewer shards", len(missing), count)
		}
		if bytes := len(wire.MustMarshal(&parityMessage{Parity: *parityOf(transfers, 0)})); !HasParity(count) || bytes > parityBytesMax {
			t.Errorf("the parity of %d transfers, in %d bytes, would not be sent", count, bytes)
		}
	}
	if count := stripesMax*stripeDataMax + 1; HasParity(count) || parityOf(blockOf(count).Body.Transfers, 0) != nil {
		t.Errorf("%d transfers have parity", count)
	}
}

func TestParityCoversTransfersOfAnyLength(t *testing.T) {
	random, transfers := rand.New(rand.NewPCG(1, 2)), blockOf(ledger.MemoBytesMax*2).Body.Transfers
	for i := range transfers {
		transfers[i].Memo = bytes.Repeat([]byte{byte(i)}, i/2+1)
	}
	parity := parityOf(transfers, 0, 1, 2)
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
	genuine := parityOf(block.Body.Transfers, 0, 1, 2)
	f.Add([]byte{}, uint16(0), byte(0))
	f.Add([]byte{}, uint16(0), byte(255))
	f.Add([]byte{}, uint16(70), byte(1))
	f.Add([]byte{0, 0, 5}, uint16(0), byte(0))
	f.Add([]byte{255}, uint16(0), byte(0))
	f.Fuzz(func(t *testing.T, long []byte, at uint16, flip byte) {
		parity := &engineapi.Parity{Parts: genuine.Parts, Shards: slices.Clone(genuine.Shards)}
		parity.Shards[int(at)%len(parity.Shards)] ^= flip
		for _, place := range long {
			parity.Long = append(parity.Long, 2*uint16(place))
		}
		pool := block.Body.Transfers[56:]
		filler := Filler{ChainID: chainID, Search: func(search Search) { search.Among(chainID, pool) }}
		fill := &engineapi.Fill{Parity: parity}
		fill.Compact.Block, fill.Compact.ShortIDs = Compact(chainID, block)
		whole, _, _ := filler.Fill(t.Context(), fill)
		if whole != nil && len(whole.Unchecked) != 56 {
			t.Errorf("the signatures of %d repaired transfers will be checked, want 56", len(whole.Unchecked))
		}
		if pool = block.Body.Transfers; whole == nil && (len(long) > 0 || flip != 0) {
			whole, _, _ = filler.Fill(t.Context(), fill)
		}
		if whole == nil || !reflect.DeepEqual(whole.Block, block) {
			t.Error("the block was not filled rightly")
		}
	})
}

// carried plays a block's way from a proposer that answers no question, through an aggregator, to a host. All lack 20 of its
// transfers, which one part makes up for. Hosts take only the mate for an aggregator.
type carried struct {
	block                                     *ledger.Block
	proposer, aggregator, mate, host, another *node
}

func newCarried(t *testing.T) carried {
	var mate atomic.Value
	nodes := connected(t, 5, unhurried, func(_ int, n *node) {
		n.config.IsAggregator = func(id p2p.PeerID) bool { return id == mate.Load() }
	})
	block := blockOf(750)
	mate.Store(nodes[2].host.ID())
	for _, n := range nodes {
		n.holds(block.Body.Transfers[20:])
		for _, other := range nodes {
			p2ptest.Await(t, "all take parity", func() bool { return other == n || n.parities.ListedBy(other.host.ID()) })
		}
	}
	return carried{block, nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]}
}

func ids(n *node) []p2p.PeerID { return []p2p.PeerID{n.host.ID()} }

func at(place int, n *node) map[p2p.PeerID]int { return map[p2p.PeerID]int{n.host.ID(): place} }

// relay has a node pass its part on to the host. It never fills the block, so it can answer no question either.
func (c carried) relay(n *node) (finish func(context.Context) (*ledger.Block, error)) {
	finish = n.begin(c.block, c.proposer)
	n.PassParity(c.block.Header.Hash(), ids(c.host))
	return finish
}

func TestParityFollowsItsBlockThroughAnAggregatorWhicheverComesFirst(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for _, parityFirst := range []bool{true, false} {
			c := newCarried(t)
			if parityFirst {
				c.proposer.SendParity(c.block, at(0, c.aggregator))
				time.Sleep(time.Second)
			}
			if c.relay(c.aggregator); !parityFirst {
				time.AfterFunc(time.Second, func() { c.proposer.SendParity(c.block, at(0, c.aggregator)) })
			}
			mustFill(t, c.host.begin(c.block, c.aggregator), c.block)
		}
	})
}

func TestThePartsOfTwoAggregatorsAddUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCarried(t)
		c.host.holds(c.block.Body.Transfers[2*partShards:])
		c.relay(c.aggregator)
		c.relay(c.mate)
		c.proposer.SendParity(c.block, map[p2p.PeerID]int{c.aggregator.host.ID(): 1, c.mate.host.ID(): 4})
		mustFill(t, c.host.begin(c.block, c.aggregator), c.block)
	})
}

// What does not fit comes a round trip later, on a connection that is new or has been idle.
func TestABlockOfTheUsualSizeAndAPartFitInTheFirstWindowOfTCP(t *testing.T) {
	const windowBytes, restOfBlockBytes = 10 * 1448, 2000
	for count := WholeMax + 1; count <= 1250; count += 59 {
		part := wire.MustMarshal(&parityMessage{Parity: *parityOf(blockOf(count).Body.Transfers, 0)})
		if bytes := restOfBlockBytes + count*len(ledger.ShortID{}) + len(part); bytes > windowBytes {
			t.Errorf("%d transfers take %d bytes", count, bytes)
		}
	}
}

// The host lacks too many for the part when that comes, and few enough a moment later.
func TestAPartBringsTheNextLookForward(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCarried(t)
		c.host.holds(c.block.Body.Transfers[90:])
		time.AfterFunc(tickMin/2, func() {
			for place, n := range []*node{c.aggregator, c.mate} {
				n.SendParity(c.block, at(place, c.host))
			}
		})
		time.AfterFunc(2*tickMin, func() { c.host.holds(c.block.Body.Transfers[40:]) })
		began := time.Now()
		if mustFill(t, c.host.begin(c.block, c.aggregator), c.block); time.Since(began) > 2*halvesIn {
			t.Errorf("it took %v of virtual time", time.Since(began))
		}
	})
}

func TestAFalsePartIsNotPassedOnAndGivesWayToTheSenders(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCarried(t)
		finish := c.relay(c.aggregator)
		forged := *c.block
		forged.Body.Transfers = without(c.block.Body.Transfers, firstPlaces(20))
		c.another.SendParity(&forged, at(0, c.aggregator))
		c.mate.SendParity(&forged, at(1, c.aggregator))
		time.Sleep(time.Second)
		c.host.mu.Lock()
		c.aggregator.mu.Lock()
		if taken := len(c.aggregator.cached[0].parts); len(c.host.early) > 0 || taken != 1 {
			t.Errorf("%d were passed on, and %d taken; want only the aggregator's taken", len(c.host.early), taken)
		}
		c.aggregator.mu.Unlock()
		c.host.mu.Unlock()

		c.proposer.SendParity(c.block, at(0, c.aggregator))
		time.Sleep(time.Second)
		c.mate.SendParity(&forged, at(0, c.aggregator))
		time.Sleep(time.Second)
		mustFill(t, finish, c.block)
	})
}

func TestAMessageOfNoPartOrOfSeveralIsMisbehaviour(t *testing.T) {
	for _, parts := range [][]byte{nil, {0, 1}, {PartsMax}} {
		message := wire.MustMarshal(&parityMessage{Parity: engineapi.Parity{Parts: parts}})
		if err := new(Exchange).receiveParity("noisy", message); !errors.Is(err, p2p.ErrMisbehaved) {
			t.Errorf("the parts %v gave %v", parts, err)
		}
	}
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
	parity, held := parityOf(transfers, 0, 1, 2), without(transfers, missing)
	for b.Loop() {
		repair(parity, held, missing)
	}
}
