package client

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var customer = KeyFromSeed([32]byte{7})

func TestARequestIsReadAsScannersDeliverIt(t *testing.T) {
	chainID := wire.Hash{0xab}
	order := Order{
		Payee: shop, AnyAmount: true, Reference: ledger.Reference{0xcd}, Memo: []byte{}, Label: "Café\u00a0№ 1",
		Issued: time.UnixMilli(1000), Expires: time.UnixMilli(2000),
	}
	uri := order.Request(chainID)
	for _, text := range []string{uri, uri + "\r\n", uri + "\t", "\x02" + uri + "\x03", "]Q1" + uri, "\ufeff" + uri + "\x00"} {
		if got, err := ParseRequest(text, chainID); err != nil || !reflect.DeepEqual(got, order) {
			t.Errorf("%q: %+v, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		strings.ToUpper(uri): "Caps Lock",
		strings.NewReplacer(":", "Ö", "?", "_").Replace(uri): "keyboard layout",
		strings.Replace(uri, "=2000", "=-1", 1):              "expires is",
		strings.Replace(uri, "label=", "label=%1b", 1):       "one line",
		strings.Replace(uri, "=any", "=0", 1):                "amount is 0",
		uri + "&AMOUNT=1":                                    "repeated",
	} {
		if _, err := ParseRequest(text, chainID); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: want %q, got %v", text, want, err)
		}
	}
	order.Label = ""
	if got, err := ParseRequest(strings.ToUpper(order.Request(chainID)), chainID); !reflect.DeepEqual(got, order) {
		t.Errorf("in capitals: %+v, %v", got, err)
	}
}

func TestATransferKeepsToItsStartAndItsRequestsExpiryAndIsStillItsOwn(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		soon, later, ids := time.Now().Add(time.Minute), time.Now().Add(48*time.Hour), map[wire.Hash]bool{}
		for range 1500 {
			capped, err := SignOffline(ctx, &v.Network, customer, Order{Payee: shop, Amount: 1, Reference: ledger.Reference{1}, Expires: soon})
			if atMs := uint64(soon.UnixMilli()); err != nil || capped.LiveAt(atMs+1) || !capped.LiveAt(atMs-3000) {
				t.Fatalf("for an expiry at %d: %+v, %v", atMs, capped, err)
			}
			ahead, err := SignOffline(ctx, &v.Network, customer, Order{Payee: shop, Amount: 1, Reference: ledger.Reference{1}, Start: later})
			if atMs := uint64(later.UnixMilli()); err != nil || ahead.LiveAt(atMs-1) || !ahead.LiveAt(atMs+3000) {
				t.Fatalf("for a start at %d: %+v, %v", atMs, ahead, err)
			}
			ids[capped.ID(wire.Hash{})], ids[ahead.ID(wire.Hash{})] = true, true
		}
		if len(ids) != 3000 {
			t.Errorf("3000 orders got %d ids", len(ids))
		}
	})
}

// ahead makes a node say that it is later than our clock does.
func ahead(by time.Duration) func(*rest.Status) {
	return func(s *rest.Status) {
		s.TimeMs = uint64(time.Now().Add(by).UnixMilli())
		s.Finalized = &rest.BlockRef{TimeMs: s.TimeMs}
	}
}

// chainAhead is an honest node of a chain that is ahead of our clock.
func chainAhead(by time.Duration) fake {
	return newGrowing(100, time.Second, -by).late(0).with(ahead(by))
}

func TestOnlyAProvedHeaderMovesTheTimeAndOnlyForward(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		check := func(name string, c *Client, lead, cost time.Duration) {
			began := time.Now()
			for range 3 {
				transfer, err := c.Sign(ctx, customer, Order{Payee: shop, Amount: 1, Fee: v.Network.Genesis.MinFee})
				if life := time.Until(time.UnixMilli(int64(transfer.ExpiresAtMs))); err != nil || life != lead+DefaultLifetime {
					t.Errorf("%s: it expires in %v, or %v", name, life, err)
				}
			}
			if time.Since(began) > cost {
				t.Errorf("%s: signing took %v", name, time.Since(began))
			}
		}
		silent := fake{status: ahead(time.Hour), answer: func(r *http.Request) any { <-r.Context().Done(); return nil }}
		check("a slow clock", v.connect(t, trusting, chainAhead(6*time.Minute)), 6*time.Minute, 0)
		check("an old header", v.connect(t, trusting, chainAhead(-6*time.Minute)), 0, 0)
		check("an old header and a new", v.connect(t, trusting, chainAhead(time.Minute), chainAhead(time.Hour)), time.Hour, 0)
		check("a header with no proof", v.connect(t, nil, chainAhead(time.Hour)), 0, 0)
		check("a claim and then silence", v.connect(t, nil, silent), 0, 3*time.Second)
		check("one node that calls our clock fast", v.connect(t, nil, chainAhead(-2*time.Hour), fake{}), 0, time.Second)
	})
}

func TestAFastClockIsNamed(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		c := v.connect(t, func(c *Config) { c.TrustNodes, c.Now = true, time.Now }, chainAhead(-time.Hour), chainAhead(-time.Hour))
		_, unsigned := c.Sign(ctx, customer, Order{Payee: shop, Amount: 1})
		_, unread := c.FinalHeight(ctx)
		for _, err := range []error{unsigned, unread} {
			if err == nil || !strings.Contains(err.Error(), "clock is 1h0m0s ahead") {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestATillTakesOnlyAProvedPaymentOfItsOwnRequest(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		// listing shows a receipt's transfer as applied, to a till that looks back, and as alter leaves it.
		listing := func(r rest.Receipt, alter func(*rest.FeedEntry)) fake {
			entry := rest.TransferEntry(r.ID, r.Transfer, ledger.Applied)
			entry.Block = r.Block
			alter(&entry)
			return fake{answer: func(call *http.Request) any {
				if strings.HasSuffix(call.URL.Path, "/receipt") {
					return r
				} else if call.URL.Query().Has("order") {
					return rest.Feed{Transfers: []rest.FeedEntry{entry}}
				}
				return rest.Feed{NextCursor: "9-0"}
			}}
		}
		asked := func(r rest.Receipt) Order {
			return Order{Payee: r.Transfer.Payee, Amount: r.Transfer.Amount, Reference: r.Transfer.Reference}
		}
		await := func(order Order, nodes ...fake) (*Payment, error) {
			return v.connect(t, nil, nodes...).AwaitPayment(within(t, 20*time.Second), order.Request(v.Network.ChainID()))
		}
		applied, declined, asIs := v.Valid[0], v.Valid[1], func(*rest.FeedEntry) {}
		honest, inflating := listing(applied, asIs), listing(applied, func(e *rest.FeedEntry) { e.Amount++ })
		if paid, err := await(asked(applied), fake{}, saying(rest.Feed{}), inflating, honest); err != nil ||
			paid.Receipt.ID != applied.ID || paid.Amount != applied.Transfer.Amount {
			t.Errorf("with one honest node: %+v, %v", paid, err)
		}
		dearer, other, elsewhere, over := asked(applied), asked(applied), asked(applied), asked(applied)
		dearer.Amount++
		other.Reference[15]++
		elsewhere.Payee, over.Expires = applied.Transfer.Payer, time.Now()
		for name, test := range map[string]struct {
			Order
			fake
		}{
			"too little": {dearer, honest}, "a false amount": {dearer, inflating}, "another reference": {other, honest},
			"another payee": {elsewhere, honest}, "a hidden decline": {asked(declined), listing(declined, asIs)},
			"an expiry that no node proves": {over, saying(rest.Feed{})},
		} {
			if paid, err := await(test.Order, test.fake); paid != nil || !errors.Is(err, ErrUnknown) {
				t.Errorf("%s: %+v, %v", name, paid, err)
			}
		}
	})
}

func TestOnceASlowClockIsMendedALiarWhoSharesItPassesNoOldBlockForFresh(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		honest := newGrowing(500, time.Second, -time.Hour).late(0).with(ahead(time.Hour))
		c := v.connect(t, func(c *Config) { c.TrustNodes, c.Now, c.MaxAge = true, time.Now, time.Minute }, chainAhead(0), honest)
		fooled, _ := c.FinalHeight(ctx)
		c.Now(ctx)
		if height, err := c.FinalHeight(ctx); fooled != 100 || height < 500 {
			t.Errorf("it took block %d, and then %d: %v", fooled, height, err)
		}
	})
}

// listed is a node of a live chain whose index holds those entries, one to a block. It gives no block by its height.
func listed(entries ...rest.FeedEntry) fake {
	return fake{answer: func(r *http.Request) any {
		query := r.URL.Query()
		switch {
		case r.URL.Path == "/v1/ledger" && query.Has("from") && query.Get("from") != "finalized":
			return rest.NewProblem(rest.CodeSyncing, "")
		case r.URL.Path == "/v1/ledger":
			return newGrowing(100, time.Second, 0).run(r)
		case strings.HasSuffix(r.URL.Path, "/receipt"):
			return rest.Receipt{}
		}
		page := rest.Feed{Block: rest.BlockRef{Height: 100}}
		for i, entry := range entries {
			entry.Block.Height = uint64(i + 1)
			if query.Has("order") {
				entry.Cursor = Cursor{Height: entry.Block.Height}.String()
				page.Transfers = slices.Insert(page.Transfers, 0, entry)
			} else if query.Get("cursor") != CursorNow {
				entry.Cursor = Cursor{Height: entry.Block.Height, Index: 1}.String()
				page.Transfers = append(page.Transfers, entry)
			}
		}
		return page
	}}
}

var invoice = ledger.Reference{7}

func paidAt(at time.Time, amount ledger.Amount) rest.FeedEntry {
	transfer := ledger.Transfer{Payer: customer.Address(), Payee: shop, Amount: amount, Reference: invoice}
	entry := rest.TransferEntry(transfer.ID(wire.Hash{}), transfer, ledger.Applied)
	entry.Block.TimeMs = uint64(at.UnixMilli())
	return entry
}

// awaitInvoice waits for a request of 500 that is issued now, and lives for a second.
func (v vectors) awaitInvoice(ctx context.Context, t *testing.T, entries ...rest.FeedEntry) (*Payment, error) {
	order := Order{Payee: shop, Amount: 500, Reference: invoice, Issued: time.Now(), Expires: time.Now().Add(time.Second)}
	return v.connect(t, trusting, listed(entries...)).AwaitPayment(ctx, order.Request(v.Network.ChainID()))
}

func TestAPaymentFromBeforeARequestDoesNotPayIt(t *testing.T) {
	for age, want := range map[time.Duration]error{issuedEarly: nil, issuedEarly + time.Millisecond: ErrRequestExpired} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			if _, err := v.awaitInvoice(ctx, t, paidAt(time.Now().Add(-age), 500)); !errors.Is(err, want) {
				t.Errorf("paid %s before: %v", age, err)
			}
		})
	}
}

func TestAnExpiredRequestNamesEveryPaymentThatWasTooSmall(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		short := []rest.FeedEntry{paidAt(time.Now(), 200), paidAt(time.Now(), 300)}
		_, err := v.awaitInvoice(ctx, t, short...)
		for _, entry := range short {
			if !errors.Is(err, ErrRequestExpired) || !strings.Contains(err.Error(), entry.ID.String()) {
				t.Errorf("the payment of %s is not named: %v", entry.Amount, err)
			}
		}
	})
}

func TestACapturePaysARequestAndNoOtherStepOfAHoldDoes(t *testing.T) {
	for kind, want := range map[ledger.StepKind]error{
		ledger.StepCapture: nil, ledger.StepHold: ErrRequestExpired, ledger.StepRelease: ErrRequestExpired, ledger.StepReturn: ErrRequestExpired,
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			entry := paidAt(time.Now(), 0)
			entry.Steps = []ledger.Step{{Kind: kind, From: customer.Address(), To: shop, Amount: 500}}
			if _, err := v.awaitInvoice(ctx, t, entry); !errors.Is(err, want) {
				t.Errorf("%s: %v", kind, err)
			}
		})
	}
}

func TestATillSaysWhenNoNodeGoesBackToItsRequest(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain, began := newGrowing(1000, time.Second, 0), time.Now()
		pruned := fake{answer: func(r *http.Request) any {
			if !strings.HasSuffix(r.URL.Path, "/transfers") {
				return chain.after(0, "", 800).answer(r)
			}
			page := rest.Feed{Block: rest.BlockRef{Height: 1 << 20}, NextCursor: "1000-0"}
			if from, _ := ParseCursor(r.URL.Query().Get("cursor")); r.URL.Query().Has("order") || from.Height > 0 && from.Height < 800 {
				page.HistoryMissing = &rest.HistoryGap{BelowHeight: 800}
			}
			return page
		}}
		await := func(order Order, nodes ...fake) (ended bool, _ error) {
			ctx := within(t, time.Minute)
			order.Payee, order.Amount, order.Reference = shop, 500, invoice
			_, err := v.connect(t, timely, nodes...).AwaitPayment(ctx, order.Request(v.Network.ChainID()))
			return ctx.Err() == nil, err
		}
		old := Order{Issued: began.Add(-10 * time.Minute), Expires: began.Add(-9 * time.Minute)}
		if ended, err := await(old, pruned, pruned); !ended || !errors.Is(err, ErrUnknown) || !errors.Is(err, ErrHistoryMissing) {
			t.Errorf("an old request: ended %t, %v", ended, err)
		}
		if ended, err := await(old, pruned, refusing(rest.CodeSyncing)); ended || !errors.Is(err, ErrUnknown) {
			t.Errorf("beside a node that may be an archive: ended %t, %v", ended, err)
		}
		if _, err := await(Order{Issued: began, Expires: began.Add(time.Second)}, pruned); !errors.Is(err, ErrRequestExpired) {
			t.Errorf("a recent request: %v", err)
		}
		if ended, err := await(Order{}, pruned); ended || !strings.Contains(err.Error(), "no payment from block 800 on") {
			t.Errorf("a request that never expires: ended %t, %v", ended, err)
		}
	})
}

func TestNowWaitsForAFarNodeIfTheNearOneIsSyncing(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		var asked atomic.Bool
		near := refusing(rest.CodeSyncing).with(func(s *rest.Status) { s.Syncing = true })
		far := fake{
			status: func(s *rest.Status) {
				time.Sleep(2 * surveyGrace)
				s.Finalized = &rest.BlockRef{TimeMs: uint64(time.Now().Add(2 * time.Hour).UnixMilli())}
			},
			answer: func(*http.Request) any { asked.Store(true); return rest.NewProblem(rest.CodeBusy, "") },
		}
		if v.connect(t, trusting, near, far).Now(ctx); !asked.Load() {
			t.Error("the far node was not asked to prove its later time")
		}
	})
}
