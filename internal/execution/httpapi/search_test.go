package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// A front stands before the node. It returns its own answer to a call, or nil to pass the call on.
type front func(*http.Request) any

func honest(*http.Request) any { return nil }

func frozen(r *http.Request) any { <-r.Context().Done(); return nil }

// fronts is a network in which host i is front i.
type fronts struct {
	*node
	all []front
}

func (f fronts) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	answer, w := f.all[i](r), httptest.NewRecorder()
	if err := r.Context().Err(); err != nil {
		return nil, err
	} else if answer == nil {
		r = r.Clone(r.Context())
		r.URL.Host = strings.TrimPrefix(f.url, "http://")
		return f.client.Transport.RoundTrip(r)
	} else if problem, ok := answer.(*rest.Problem); ok {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(answer)
	return w.Result(), nil
}

// behind returns a client that shares the node's clock, and takes a block of a minute's age unless change says otherwise.
func (n *node) behind(change func(*merchant.Config), all ...front) *merchant.Client {
	file := *n.file
	file.CheckpointLifetimeMs = 2 * genesisMs // The beacon chain of the harness begins in 1970.
	config := merchant.Config{
		Network: &file, MaxAge: time.Minute, HTTP: &http.Client{Transport: fronts{n, all}},
		Now: func() time.Time { return time.UnixMilli(int64(n.nowMs.Load())) },
	}
	for i := range all {
		config.URLs = append(config.URLs, fmt.Sprint("http://", i))
	}
	change(&config)
	c, err := merchant.New(config)
	n.check(err)
	return c
}

func proving(*merchant.Config)    {}
func trusting(c *merchant.Config) { c.TrustNodes = true }

// shopWithSales has sales in blocks 5 and 46, which a search for the newest reads in different stretches.
func shopWithSales(t *testing.T) (n *node, oldest, newest []rest.FeedEntry) {
	n = stakedNode(t, nil)
	n.payShop(3)
	for range 40 {
		n.propose()
	}
	n.payShop(2)
	list := func(order string) []rest.FeedEntry {
		return decode[rest.Feed](n.get(feedPath(shop)+"?order="+order), 200).Transfers
	}
	return n, list("oldest"), list("newest")
}

// keeping refuses the blocks below a height with a code, and gives a page for every list.
func keeping(height int, code rest.Code, page func() rest.Feed) front {
	return func(r *http.Request) any {
		if from, err := strconv.Atoi(r.URL.Query().Get("from")); r.URL.Path == "/v1/ledger" && err == nil && from < height {
			return rest.NewProblem(code, "")
		} else if r.URL.Path == feedPath(shop) {
			return page()
		}
		return nil
	}
}

func listing(gap *rest.HistoryGap, entries ...rest.FeedEntry) func() rest.Feed {
	return func() rest.Feed {
		return rest.Feed{Transfers: entries, HistoryMissing: gap, Block: rest.BlockRef{Height: 46}}
	}
}

func endless() rest.Feed {
	time.Sleep(time.Second / 10)
	return rest.Feed{HasMore: true}
}

func TestAListIsWholeAndInOrderThoughEveryNodeHidesATransfer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, oldest, newest := shopWithSales(t)
		for lie, page := range map[string]func() rest.Feed{"none": listing(nil), "one": listing(nil, oldest[1]), "no end": endless} {
			c := n.behind(proving, keeping(0, "", page))
			for _, test := range []struct {
				merchant.Query
				want []rest.FeedEntry
			}{
				{merchant.Query{}, oldest},
				{merchant.Query{Newest: true}, newest},
				{merchant.Query{Limit: 1, Cursor: oldest[1].Cursor}, oldest[2:3]},
				{merchant.Query{Limit: 1, Cursor: newest[2].Cursor, Newest: true}, newest[3:4]},
				{merchant.Query{Reference: new(ledger.Reference(oldest[0].Reference)), Newest: true}, newest[4:]},
				{merchant.Query{Reference: &ledger.Reference{9}}, oldest[:0]},
			} {
				test.Account = shop
				if got, err := c.Search(t.Context(), test.Query); err != nil || !reflect.DeepEqual(got, test.want) {
					t.Errorf("it lists %s, and %+v gave %v\ngot  %+v\nwant %+v", lie, test.Query, err, got, test.want)
				}
			}
		}
	})
}

func TestAListSaysWhereHistoryEnds(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, oldest, newest := shopWithSales(t)
		pruned := keeping(40, rest.CodeHistoryUnavailable, listing(&rest.HistoryGap{BelowHeight: 40}, newest[:2]...))
		for _, trust := range []func(*merchant.Config){proving, trusting} {
			q := merchant.Query{Account: shop, Newest: true}
			got, err := n.behind(trust, pruned).Search(t.Context(), q)
			if !reflect.DeepEqual(got, newest[:2]) || !errors.Is(err, merchant.ErrHistoryMissing) {
				t.Errorf("a pruned node gave %d, and %v", len(got), err)
			}
			if got, err := n.behind(trust, pruned, honest).Search(t.Context(), q); !reflect.DeepEqual(got, newest) || err != nil {
				t.Errorf("beside an archive it gave %d, and %v", len(got), err)
			}
			q.Since = time.UnixMilli(int64(newest[0].Block.TimeMs))
			if got, err := n.behind(trust, pruned).Search(t.Context(), q); !reflect.DeepEqual(got, newest[:2]) || err != nil {
				t.Errorf("since a time that it holds, it gave %d, and %v", len(got), err)
			}
			q.Newest = false
			if got, err := n.behind(trust, honest).Search(t.Context(), q); !reflect.DeepEqual(got, oldest[3:]) || err != nil {
				t.Errorf("oldest first since that time, it gave %d, and %v", len(got), err)
			}
		}
	})
}

func TestALiarThatKeepsBlocksBackNeitherHoldsASearchNorMakesItANo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, _, newest := shopWithSales(t)
		forged, misplaced := newest[2], newest[2]
		forged.Amount, misplaced.Cursor = forged.Amount+1, "999-0"
		away := func(*http.Request) any { return rest.NewProblem(rest.CodeSyncing, "") }
		liar := func(page func() rest.Feed) front { return keeping(20, rest.CodeBusy, page) }
		for name, test := range map[string]struct {
			nodes []front
			found int
		}{
			"its pages never end":              {[]front{liar(endless), away}, 2},
			"beside a frozen node":             {[]front{liar(endless), frozen}, 2},
			"it lists nothing":                 {[]front{liar(listing(nil))}, 2},
			"it alters an entry":               {[]front{liar(listing(nil, forged))}, 2},
			"it repeats an entry":              {[]front{liar(listing(nil, newest[2], newest[2]))}, 3},
			"it gives a false cursor":          {[]front{liar(listing(nil, misplaced))}, 3},
			"another lists what it leaves out": {[]front{liar(listing(nil)), liar(endless), liar(listing(nil, newest[2:]...))}, 5},
		} {
			q, began := merchant.Query{Account: shop, Newest: true, Patience: 2 * time.Second}, time.Now()
			got, err := n.behind(proving, test.nodes...).Search(t.Context(), q)
			limit := 2*q.Patience + 6*time.Second // A frozen node also holds up the renewal of the harness's old checkpoint, by 5 s.
			if !reflect.DeepEqual(got, newest[:test.found]) || !errors.Is(err, merchant.ErrNotWhole) || time.Since(began) > limit {
				t.Errorf("%s: after %s it gave %d, and %v", name, time.Since(began), len(got), err)
			}
		}
		q := merchant.Query{Account: shop, Newest: true, Patience: time.Second, Reference: &ledger.Reference{9}}
		if got, err := n.behind(proving, liar(listing(nil, newest[2]))).Search(t.Context(), q); len(got) > 0 || err == nil {
			t.Errorf("a true payment with another reference gave %d, and %v", len(got), err)
		}
	})
}

func TestANodeThatIsAwayForAWhileDoesNotLeaveASearchToALiar(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, oldest, _ := shopWithSales(t)
		for _, refused := range [][]string{{"/v1/ledger"}, {"/v1/ledger", "/v1/status"}} {
			back, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			away := func(r *http.Request) any {
				if back.Err() == nil && slices.Contains(refused, r.URL.Path) {
					return rest.NewProblem(rest.CodeBusy, "")
				}
				return nil
			}
			began := time.Now()
			got, err := n.behind(proving, keeping(20, rest.CodeBusy, endless), frozen, away).Search(t.Context(), merchant.Query{Account: shop})
			if !reflect.DeepEqual(got, oldest) || err != nil || time.Since(began) > 20*time.Second {
				t.Errorf("with %v refused it gave %d after %s, and %v", refused, len(got), time.Since(began), err)
			}
		}
	})
}

func TestANodeThatStaysAwayNeitherHoldsASearchNorCutsItShort(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n, oldest, _ := shopWithSales(t)
		away := func(*http.Request) any { return rest.NewProblem(rest.CodeSyncing, "") }
		slow := func(*http.Request) any { time.Sleep(time.Second); return nil }
		for name, trust := range map[string]func(*merchant.Config){"proving": proving, "trusting": trusting} {
			began, q := time.Now(), merchant.Query{Account: shop}
			got, err := n.behind(trust, away, honest).Search(t.Context(), q)
			if !reflect.DeepEqual(got, oldest) || err != nil || time.Since(began) >= time.Second {
				t.Errorf("%s beside a prompt node, it gave %d after %s, and %v", name, len(got), time.Since(began), err)
			}
			began = time.Now()
			if _, err := n.behind(trust, away, frozen, frozen).Search(t.Context(), q); err == nil || time.Since(began) > 10*time.Second {
				t.Errorf("%s beside frozen nodes, it ended after %s with %v", name, time.Since(began), err)
			}
			if got, err := n.behind(trust, away, slow).Search(t.Context(), q); !reflect.DeepEqual(got, oldest) || err != nil {
				t.Errorf("%s beside a slow node, it gave %d, and %v", name, len(got), err)
			}
		}
	})
}
