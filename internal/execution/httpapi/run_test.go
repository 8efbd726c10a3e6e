package httpapi

import (
	"errors"
	"net/http"
	"reflect"
	"testing"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestProvedBlocksGiveTheSameEntriesAsTheFeed(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(3)
	n.payShop(0)
	n.payShop(2, ledger.Withdrawal{Payee: shop, Amount: 7})
	c := n.merchantOf(n.url)

	for _, address := range []ledger.Address{shop, payer, maker, ledger.StakingAccount} {
		want := decode[rest.Feed](n.get(feedPath(address)), http.StatusOK).Transfers
		var got []rest.FeedEntry
		enough := errors.New("enough")
		err := c.Follow(t.Context(), address, "", func(entry rest.FeedEntry) error {
			if got = append(got, entry); entry.Cursor == want[len(want)-1].Cursor {
				return enough
			}
			return nil
		})
		if !errors.Is(err, enough) || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v\ngot  %+v\nwant %+v", address, err, got, want)
		}
	}

	// A block that is not final yet is no part of a run.
	unfinalized := n.propose().Header.Height
	if end, err := c.Resolve(t.Context(), merchant.CursorNow); err != nil || end.Height > unfinalized {
		t.Errorf("now is %s, want %d at the latest: %v", end, unfinalized, err)
	}
	if height, err := c.FinalHeight(t.Context()); err != nil || height != unfinalized-1 {
		t.Errorf("the finalized height is %d, want %d: %v", height, unfinalized-1, err)
	}
	if block, err := c.FinalBlock(t.Context(), unfinalized); err == nil {
		t.Errorf("got block %d", block.Header.Height)
	}
}

func TestASearchGivesTheCursorsThatTheNodeDoes(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(3)
	n.payShop(2)
	c := n.merchantOf(n.url)
	for order, newest := range map[string]bool{"oldest": false, "newest": true} {
		var got []rest.FeedEntry
		for q := (merchant.Query{Account: shop, Newest: newest, Limit: 2}); ; q.Cursor = got[len(got)-1].Cursor {
			page, err := c.Search(t.Context(), q)
			if n.check(err); len(page) == 0 {
				break
			}
			got = append(got, page...)
		}
		if want := decode[rest.Feed](n.get(feedPath(shop)+"?order="+order), 200).Transfers; !reflect.DeepEqual(got, want) {
			t.Errorf("%s first:\ngot  %+v\nwant %+v", order, got, want)
		}
	}
}
