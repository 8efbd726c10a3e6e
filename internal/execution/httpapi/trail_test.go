package httpapi

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestAProofTrailsTheFinalizedBlockByTwoUnlessItWaitsForAHeight(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := stakedNode(t, nil)
		n.idle()
		n.payShop(1)
		paid := n.Chain.Head().Height
		wantProof := func(query string, height uint64, balance int) {
			t.Helper()
			proof := decode[rest.BalanceProof](n.get(proofPath(shop)+query), 200)
			if leaf, at, err := receipt.OpenRow(shop.Row(), &proof); err != nil || at.Height != height || int(leaf.Held(shop.Row())) != balance {
				t.Errorf("%q proves %d at block %d: %v", query, leaf.Held(shop.Row()), at.Height, err)
			}
		}
		wantProof("", paid-2, 0)
		if block := decode[rest.Block](n.get("/v1/blocks/finalized"), 200); block.StateHeight != paid-2 {
			t.Errorf("block %d has the root after block %d", block.Height, block.StateHeight)
		}
		if said := decode[rest.Account](n.get(fmt.Sprint(accountPath(shop), "?min_height=", paid)), 200); said.Balance != 10 {
			t.Errorf("the node's word, which need not wait, is %+v", said)
		}
		own := fmt.Sprint("?min_height=", paid)
		n.get(proofPath(shop)+own).wantProblem(503, rest.CodeSyncing)
		wentOn := after(time.Second, n.idle)
		wantProof(own, paid, 10)
		wentOn()
	})
}

// No later header will prove the count, so the last blocks are read whole.
func TestInAStallACountedFeedAndListStillHaveAllThatIsFinal(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		first := n.Chain.Head().Height + 1
		cursor := fmt.Sprint(first, "-0")
		heard, stop := followHotel(t, n.behind(proving, honest), cursor)
		defer stop()
		time.Sleep(time.Second)
		n.payHotel(1)
		n.settle(rest.Applied, payStep(5))
		want := n.hotelsFeed("&cursor=" + cursor)
		if time.Sleep(20 * time.Second); len(want) != 2 || !reflect.DeepEqual(heard(), want) {
			t.Errorf("the feed gave %d of %d entries", len(heard()), len(want))
		}
		listed, err := n.behind(proving, honest).Search(t.Context(), merchant.Query{Account: hotel, Newest: true, Limit: 2})
		if err != nil || len(listed) != 2 || *listed[0].ID != *want[1].ID || *listed[1].ID != *want[0].ID {
			t.Errorf("the newest are %+v: %v", listed, err)
		}
	})
}

func TestAFeedTurnsFromBlocksToItsCountAsSoonAsThatIsProved(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := bundlingNode(t)
		n.idle()
		var w tap
		heard, stop := followHotel(t, n.behind(w.attach, honest), "")
		defer stop()
		time.Sleep(time.Second)
		n.countHotel()
		time.Sleep(time.Second)
		n.idle()
		time.Sleep(time.Second)
		bodies := w.bodies.Load()
		n.payHotel(2)
		if time.Sleep(time.Second); !reflect.DeepEqual(heard(), n.hotelsFeed("")) || w.bodies.Load() != bodies {
			t.Errorf("it heard of %d entries, with %d more calls for blocks", len(heard()), w.bodies.Load()-bodies)
		}
	})
}
