package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	merchant "github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const dayMs = 24 * 60 * 60 * 1000

func isExtract(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/extract") }

// tap stands between a client and some fronts. It has host i tell lie i, if there is one, in each extract.
type tap struct {
	http.RoundTripper
	lies          []func(*rest.Extract)
	bytes, bodies atomic.Int64 // With the headers; and how many calls asked for whole blocks.
}

func (w *tap) attach(c *merchant.Config) { w.RoundTripper, c.HTTP.Transport = c.HTTP.Transport, w }

func (w *tap) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/ledger" && !r.URL.Query().Has("headers") {
		w.bodies.Add(1)
	}
	sent, _ := httputil.DumpRequest(r, false)
	w.bytes.Add(int64(len(sent)))
	answer, err := w.RoundTripper.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	got, _ := httputil.DumpResponse(answer, true)
	w.bytes.Add(int64(len(got)))
	if i, _ := strconv.Atoi(r.URL.Host); i < len(w.lies) && isExtract(r) {
		data, _ := io.ReadAll(answer.Body)
		if x := new(rest.Extract); wire.Unmarshal(data, x) == nil && len(x.Blocks) > 0 {
			w.lies[i](x)
			data = wire.MustMarshal(x)
		}
		answer.Body = io.NopCloser(bytes.NewReader(data))
	}
	return answer, nil
}

// payHotel finalizes a block that pays the hotel so many times, among eight payments to another.
func (n *node) payHotel(times int, withdrawals ...ledger.Withdrawal) {
	for range times {
		transfer, _ := n.sign(func(t *ledger.Transfer) { t.Payee, t.Memo = hotel, []byte("room 4") })
		n.post(transfer, "").wantStatus(202, "pending")
	}
	n.payShop(8, withdrawals...)
	n.idle()
}

func (n *node) skipDays(days uint64) {
	n.nowMs.Add(days * dayMs)
	n.finalize(n.propose())
}

func (n *node) countHotel() {
	n.settle(rest.Applied, ledger.Step{Kind: ledger.StepCount, From: hotel, To: hotel})
}

func (n *node) hotelsFeed(query string) []rest.FeedEntry {
	return decode[rest.Feed](n.get(feedPath(hotel)+"?limit=1000"+query), 200).Transfers
}

// hotelWithHistory has entries under two versions, and its counting begins with the fourth. The rest span four days.
func hotelWithHistory(t *testing.T) *node {
	n := workNode(t, nil)
	n.version = ledger.Version2
	n.handOff()
	n.payHotel(2)
	n.version = ledger.NewestVersion
	n.payHotel(1)
	n.countHotel()
	n.payHotel(2)
	n.skipDays(1)
	n.payHotel(1, ledger.Withdrawal{Payee: hotel, Amount: 7})
	n.settle(rest.Applied, ledger.Step{Kind: ledger.StepHold, From: payer, To: hotel, Amount: 5, DeadlineMs: n.nowMs.Load() + 1e6})
	n.settle(rest.Declined, ledger.Step{Kind: ledger.StepCount, From: hotel, To: hotel})
	n.skipDays(1)
	n.payHotel(0)
	n.skipDays(1)
	n.payHotel(9)
	n.payHotel(1)
	n.payHotel(2)
	n.payHotel(0)
	return n
}

// overHours runs a test that takes too much work for the race detector.
func overHours(t *testing.T, test func(*testing.T)) {
	if race.Detector {
		t.Skip("it is too slow under the race detector")
	}
	p2ptest.Bubble(t, test)
}

// Each payment is made once the last has been heard of, so this is quick, and runs under the race detector too.
func TestACountedFeedHearsOfEachPaymentOnceThroughSeveralNodes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		cursor := fmt.Sprint(n.Chain.Head().Height+1, "-0")
		n.payHotel(1)
		var heard []rest.FeedEntry
		err := n.behind(proving, honest, honest, honest).Follow(t.Context(), hotel, cursor, func(entry rest.FeedEntry) error {
			if heard = append(heard, entry); len(heard) == 10 {
				return io.EOF
			}
			n.payHotel(1)
			return nil
		})
		if want := n.hotelsFeed("&cursor=" + cursor); len(want) != 10 || !reflect.DeepEqual(heard, want) {
			t.Errorf("it ended with %v\ngot  %+v\nwant %+v", err, heard, want)
		}
	})
}

// followHotel returns what tells all that has been heard so far.
func followHotel(t *testing.T, c *merchant.Client, cursor string) (heard func() []rest.FeedEntry, stop func()) {
	var mu sync.Mutex
	var following sync.WaitGroup
	entries := []rest.FeedEntry{}
	ctx, cancel := context.WithCancel(t.Context())
	following.Go(func() {
		err := c.Follow(ctx, hotel, cursor, func(entry rest.FeedEntry) error {
			mu.Lock()
			defer mu.Unlock()
			entries = append(entries, entry)
			return nil
		})
		if ctx.Err() == nil {
			t.Errorf("the feed from %q ended: %v", cursor, err)
		}
	})
	return func() []rest.FeedEntry { mu.Lock(); defer mu.Unlock(); return slices.Clone(entries) },
		func() { cancel(); following.Wait(); time.Sleep(10 * time.Second) }
}

func TestACountedFeedFromAnyCursorIsTheNodesOwnAndReadsNoBlockOnceItIsCounted(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		all, cursors := n.hotelsFeed(""), []string{""}
		for _, entry := range all {
			cursors = append(cursors, entry.Cursor)
		}
		for height := range n.Chain.Head().Height + 1 {
			cursors = append(cursors, fmt.Sprint(height+1, "-0"))
		}
		for i, cursor := range cursors {
			var w tap
			heard, stop := followHotel(t, n.behind(func(c *merchant.Config) { w.attach(c); c.TrustNodes = i%3 == 2 }, honest), cursor)
			time.Sleep(time.Second)
			from, _ := merchant.ParseCursor(cursor)
			if got, want := heard(), n.hotelsFeed("&cursor="+from.String()); !reflect.DeepEqual(got, want) {
				t.Errorf("from %q\ngot  %+v\nwant %+v", cursor, got, want)
			} else if stop(); (w.bodies.Load() == 0) != (from.Height > all[3].Block.Height) {
				t.Errorf("from %q it asked for blocks %d times", cursor, w.bodies.Load())
			}
		}
	})
}

func TestACountedListAndStatementAreWholeAndReadNoBlockOnceItIsCounted(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		noTransfer := func(e rest.FeedEntry) bool { return e.Kind != rest.EntryTransfer }
		oldest, newest := slices.DeleteFunc(n.hotelsFeed(""), noTransfer), slices.DeleteFunc(n.hotelsFeed("&order=newest"), noTransfer)
		for i := range oldest {
			var w tap
			c, since, count := n.behind(w.attach, func(r *http.Request) any { n.goOnFor(r); return honest(r) }), time.UnixMilli(int64(oldest[i].Block.TimeMs)), len(oldest)-i
			if got, err := c.Search(t.Context(), merchant.Query{Account: hotel, Newest: true, Limit: count}); err != nil || !reflect.DeepEqual(got, newest[:count]) {
				t.Errorf("the newest %d are %+v: %v", count, got, err)
			}
			want := oldest[slices.IndexFunc(oldest, func(e rest.FeedEntry) bool { return e.Block == oldest[i].Block }):]
			if got, err := c.Search(t.Context(), merchant.Query{Account: hotel, Since: since, Limit: 100}); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("since entry %d there are %+v: %v", i, got, err)
			}
			s, err := statement.Fetch(t.Context(), c, hotel, statement.Period{From: since}, time.Minute)
			n.check(err)
			before := decode[rest.Account](n.get(fmt.Sprint(accountPath(hotel), "?at=", want[0].Block.Height-1)), 200)
			rows := n.hotelsFeed(fmt.Sprint("&cursor=", want[0].Block.Height, "-0"))
			if !s.Proved || len(s.Rows) != len(rows) || s.Opening != before || (w.bodies.Load() == 0) != (i > 3) {
				t.Errorf("since entry %d, with %d calls for blocks, the statement is %+v", i, w.bodies.Load(), s)
			}
		}
	})
}

// liesOf are about the hotel's last block, in which it was paid twice.
func liesOf(n *node) map[string]func(*rest.Extract) {
	last := func(x *rest.Extract) *rest.Excerpt { return &x.Blocks[len(x.Blocks)-1] }
	extract := func(account ledger.Address, from uint64) *rest.Extract {
		x, until, err := n.Chain.ProveCount(hotel, from, true)
		n.check(err)
		x.Next = from
		n.check(n.Chain.Extend(x, account, until))
		return x
	}
	hide := func(x *rest.Extract) { last(x).Transfers = last(x).Transfers[:1] }
	older := n.hotelsFeed("")[8].Block.Height // It has one entry, on an earlier day.
	return map[string]func(*rest.Extract){
		"hides one":            hide,
		"hides a block":        func(x *rest.Extract) { x.Blocks = x.Blocks[:len(x.Blocks)-1] },
		"has endless pages":    func(x *rest.Extract) { x.Blocks, x.Next = nil, 1 },
		"repeats one":          func(x *rest.Extract) { last(x).Transfers[1] = last(x).Transfers[0] },
		"repeats a block":      func(x *rest.Extract) { hide(x); x.Blocks = append(x.Blocks, *last(x)) },
		"gives an older one":   func(x *rest.Extract) { hide(x); x.Blocks = append(extract(hotel, older).Blocks[:1], x.Blocks...) },
		"gives another's":      func(x *rest.Extract) { last(x).Transfers = extract(shop, last(x).Header.Height).Blocks[0].Transfers },
		"alters an amount":     func(x *rest.Extract) { last(x).Transfers[0].Terms[65]++ },
		"alters an outcome":    func(x *rest.Extract) { last(x).Transfers[0].Outcome = ledger.Declined },
		"alters a date":        func(x *rest.Extract) { last(x).Header.TimeMs++ },
		"empties a body":       func(x *rest.Extract) { last(x).Body = wire.MustMarshal(new(ledger.Body)) },
		"has no count":         func(x *rest.Extract) { x.Account.Leaf = nil },
		"has another day":      func(x *rest.Extract) { hide(x); x.Opening = extract(hotel, older).Opening },
		"has no day":           func(x *rest.Extract) { hide(x); x.Opening = nil },
		"forges the final one": func(x *rest.Extract) { x.Proof[40]++ },
	}
}

func TestNoLiarHidesOrInventsAnEntryOfACountedFeed(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		pay := func() { // The shop has two payments too, which a liar can give for the hotel's.
			for _, payee := range append([]ledger.Address{hotel, hotel, shop, shop}, slices.Repeat([]ledger.Address{{9}}, 8)...) {
				transfer, _ := n.sign(func(t *ledger.Transfer) { t.Payee = payee })
				n.post(transfer, "").wantStatus(202, "pending")
			}
			n.payShop(0)
			n.idle()
		}
		for name, lie := range liesOf(n) {
			for _, nodes := range [][]front{{honest}, {honest, honest}} {
				w, cursor := tap{lies: []func(*rest.Extract){lie}}, fmt.Sprint(n.Chain.Head().Height+1, "-0")
				pay()
				heard, stop := followHotel(t, n.behind(w.attach, nodes...), cursor)
				patience := map[int]time.Duration{1: 10 * time.Second, 2: time.Second / 10}[len(nodes)]
				time.Sleep(patience)
				pay()
				time.Sleep(patience)
				if got, want := heard(), n.hotelsFeed("&cursor="+cursor); !reflect.DeepEqual(got, want) || (w.bodies.Load() == 0) != (len(nodes) == 2) {
					t.Errorf("the first of %d nodes %s, and after %d calls for blocks\ngot  %+v\nwant %+v", len(nodes), name, w.bodies.Load(), got, want)
				}
				stop()
			}
		}
	})
}

func TestACountedFeedIsPromptBesideNodesThatAreSilentOrProveNoCount(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		var broken atomic.Bool
		extracts := func(answer front) front {
			return func(r *http.Request) any {
				if broken.Load() && isExtract(r) {
					return answer(r)
				}
				return nil
			}
		}
		refusing := func(code rest.Code) front {
			return extracts(func(*http.Request) any { return rest.NewProblem(code, "") })
		}
		for name, test := range map[string]struct {
			nodes  []front
			within time.Duration
			blocks bool
		}{
			"silent":                 {[]front{extracts(frozen), frozen, honest}, time.Second / 10, false},
			"busy":                   {[]front{refusing(rest.CodeBusy), honest}, time.Second / 10, false},
			"no such call":           {[]front{refusing(rest.CodeNotFound)}, 4 * time.Second, true},
			"no state, and a silent": {[]front{extracts(frozen), refusing(rest.CodeSyncing)}, 12 * time.Second, true},
		} {
			var w tap
			broken.Store(false)
			heard, stop := followHotel(t, n.behind(w.attach, test.nodes...), fmt.Sprint(n.Chain.Head().Height+1, "-0"))
			time.Sleep(time.Second)
			broken.Store(true)
			for paid := 1; paid <= 4; paid++ {
				n.payHotel(1)
				if time.Sleep(test.within); len(heard()) != paid {
					t.Errorf("%s: %d of %d payments were heard of", name, len(heard()), paid)
				}
				time.Sleep(time.Duration(paid) * 97 * time.Second)
			}
			if stop(); w.bodies.Load() > 0 != test.blocks {
				t.Errorf("%s: there were %d calls for blocks", name, w.bodies.Load())
			}
		}
	})
}

func TestACountedFeedReadsNoBlockAfterAnOutageAtItsStartOrLater(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := hotelWithHistory(t)
		var w tap
		var up atomic.Bool
		heard, stop := followHotel(t, n.behind(w.attach, func(r *http.Request) any {
			if up.Load() {
				return nil
			}
			return frozen(r)
		}), fmt.Sprint(n.Chain.Head().Height+1, "-0"))
		defer stop()
		for paid := 2; paid <= 4; paid += 2 {
			up.Store(false)
			for range 2 {
				n.payHotel(1)
				time.Sleep(time.Minute)
			}
			up.Store(true)
			if time.Sleep(time.Minute + time.Second); len(heard()) != paid || w.bodies.Load() > 0 {
				t.Errorf("%d of %d payments were heard of, with %d calls for blocks", len(heard()), paid, w.bodies.Load())
			}
		}
	})
}

func TestASmallShopsFeedThroughFourNodesTakesUnder20MBADay(t *testing.T) {
	overHours(t, func(t *testing.T) {
		n := bundlingNode(t)
		n.countHotel()
		n.idle()
		var w tap
		heard, stop := followHotel(t, n.behind(w.attach, honest, honest, honest, honest), fmt.Sprint(n.Chain.Head().Height+1, "-0"))
		const sales, share = 100, 10 // It plays a tenth of the day.
		for range sales / share {
			for range 24 * time.Hour / sales / (6 * time.Second) {
				time.Sleep(6 * time.Second)
				n.payShop(0)
			}
			n.payHotel(1)
			time.Sleep(time.Second)
		}
		stop()
		if t.Log(share*w.bytes.Load(), "bytes a day"); len(heard()) != sales/share || share*w.bytes.Load() > 20e6 || w.bodies.Load() > 0 {
			t.Errorf("%d payments were heard of, with %d calls for blocks", len(heard()), w.bodies.Load())
		}
	})
}

func TestAnExtractRefusesWhatItCannotRead(t *testing.T) {
	n, path := hotelWithHistory(t), accountPath(hotel)+"/extract?"
	for _, query := range []string{"from=-1", "from=1e9", "whole_day=yes", "wait=30", "until=x"} {
		n.get(path+query).wantProblem(400, rest.CodeMalformed)
	}
	n.get("/v1/accounts/hotel/extract").wantProblem(422, rest.CodeBadAddress)
	n.get(path+"until=999").wantProblem(503, rest.CodeSyncing)
	for _, query := range []string{"from=18446744073709551615&whole_day=true", "from=0&whole_day=true", "from=9&until=3", "from=999&wait=1ms"} {
		if got := n.get(path + query); got.status != 200 {
			t.Errorf("%s: %s", query, got.body)
		}
	}
}
