package httpapi

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestProvedBlocksGiveTheSameEntriesAsTheFeed(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(3)
	n.payShop(0)
	n.payShop(2, ledger.Withdrawal{Payee: shop, Amount: 7})
	now := func() time.Time { return time.UnixMilli(0) } // The beacon chain of the harness begins in 1970.
	c, err := merchant.New(merchant.Config{URLs: []string{n.url}, Network: n.file, Now: now})
	n.check(err)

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

func TestASearchTakesFromReceiptsTheCursorsThatTheNodeGives(t *testing.T) {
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

func TestASearchAsksAgainANodeWhoseListWasBehind(t *testing.T) {
	n := stakedNode(t, nil)
	n.payShop(3)
	target, _ := url.Parse(n.url)
	// lister passes calls on to the node, and changes its first list.
	lister := func(first []rest.FeedEntry) string {
		var asked atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == feedPath(shop) && !asked.Swap(true) {
				_ = json.NewEncoder(w).Encode(rest.Feed{Transfers: first})
			} else {
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	second := decode[rest.Feed](n.get(feedPath(shop)), 200).Transfers[1:2]
	for order, newest := range map[string]bool{"oldest": false, "newest": true} {
		// The third is after the latest that any first list had, so nothing vouches for what comes before it.
		all := decode[rest.Feed](n.get(feedPath(shop)+"?order="+order), 200).Transfers
		want := all[:2]
		if newest {
			want = all[1:]
		}
		got, err := n.merchantOf(lister(nil), lister(second)).Search(t.Context(), merchant.Query{Account: shop, Newest: newest})
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s first: %v\ngot  %+v\nwant %+v", order, err, got, want)
		}
	}
}
