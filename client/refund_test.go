package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ticking is a chain that finalizes a block every 10 s. Like a real one, it applies an id once, and
// nothing that has expired.
type ticking struct {
	chainID wire.Hash
	mu      sync.Mutex
	blocks  []ledger.Block
	waiting map[wire.Hash]ledger.Transfer
	heights map[wire.Hash]uint64
}

func newTicking(v vectors) *ticking {
	return &ticking{
		chainID: v.Network.ChainID(), waiting: map[wire.Hash]ledger.Transfer{}, heights: map[wire.Hash]uint64{},
		blocks: []ledger.Block{{Header: ledger.Header{TimeMs: uint64(time.Now().UnixMilli()) + 2000}}},
	}
}

func (c *ticking) advance() (last *ledger.Header) {
	for {
		last = &c.blocks[len(c.blocks)-1].Header
		block := ledger.Block{Header: ledger.Header{Parent: last.Hash(), Height: last.Height + 1, TimeMs: last.TimeMs + 10_000}}
		if int64(block.Header.TimeMs) > time.Now().UnixMilli() {
			return last
		}
		for id, transfer := range c.waiting {
			if c.heights[id] == 0 && transfer.LiveAt(block.Header.TimeMs) {
				c.heights[id], block.Body.Transfers = block.Header.Height, append(block.Body.Transfers, transfer)
			}
		}
		block.Body.Outcomes = make([]ledger.Outcome, len(block.Body.Transfers))
		block.CommitBody(block.Body.IDs(c.chainID))
		c.blocks = append(c.blocks, block)
	}
}

func crowdPaying(fee ledger.Amount) []ledger.Transfer {
	if fee == 0 {
		return nil
	}
	return slices.Repeat([]ledger.Transfer{{Payer: shop, Payee: shop, Amount: 1, Fee: fee}}, pricedWeightMin)
}

func (c *ticking) answer(r *http.Request) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.advance()
	if r.URL.Path == "/v1/ledger" {
		from, err := strconv.Atoi(r.URL.Query().Get("from"))
		if err != nil {
			from = int(last.Height)
		}
		return &rest.Run{Blocks: c.blocks[min(from, len(c.blocks)):min(from+7, len(c.blocks))]}
	}
	id, _ := wire.ParseHash(r.URL.Path[max(0, len(r.URL.Path)-64):])
	if r.Method == http.MethodPost {
		body, _ := io.ReadAll(r.Body)
		transfer, _ := rest.DecodeTransfer(body)
		id = transfer.ID(c.chainID)
		c.waiting[id] = transfer
	}
	switch {
	case c.waiting[id].Amount == 0:
		return rest.NewProblem(rest.CodeUnknownTransfer, "")
	case c.heights[id] != 0:
		return rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: &rest.BlockRef{Height: c.heights[id]}}
	case c.waiting[id].ExpiresAtMs < last.TimeMs:
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired}
	}
	return rest.TransferStatus{ID: id, Status: rest.Pending}
}

// newOldTill has a sale from before version 3.
func newOldTill(v vectors) (_ *till, sale wire.Hash) {
	chain := newTill(v)
	chain.old = true
	return chain, chain.sale.ID(chain.chainID)
}

// addPlain finalizes a plain transfer that has the reference of the sale's refund.
func (c *till) addPlain(from Key, to ledger.Address, amount ledger.Amount, outcome ledger.Outcome) wire.Hash {
	plain, _ := Cosign(context.Background(), c.chainID, from, ledger.Transfer{
		Payer: from.Address(), Payee: to, Amount: amount, Fee: ledger.Amount(len(c.feed)), Reference: refundReference(c.sale.ID(c.chainID)),
	})
	id := plain.ID(c.chainID)
	entry := rest.TransferEntry(id, plain, outcome)
	entry.Block.Height = uint64(len(c.feed) + 2)
	entry.Cursor = Cursor{Height: entry.Block.Height, Index: 1}.String()
	c.feed = append(c.feed, entry)
	c.statuses[id] = rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: &entry.Block, Transfer: &plain}
	return id
}

func TestAnOldSaleIsRefundedOnceWhoeverAsksAndWhenever(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, id := newOldTill(v)
		chain.addPlain(chain.seller, payer.Address(), 1000, ledger.Declined) // None of these is the sale's refund.
		chain.addPlain(payer, chain.seller.Address(), 1000, ledger.Applied)
		chain.addPlain(chain.seller, chain.seller.Address(), 1, ledger.Applied)
		c := v.connect(t, trusting, fake{answer: chain.slowly})
		if _, err := c.RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1}); err != nil || chain.refunded != 300 {
			t.Errorf("%d went back in part: %v", chain.refunded, err)
		}
		var callers sync.WaitGroup
		for _, later := range []time.Duration{0, 0, 4 * time.Second, 8 * time.Second, 11 * time.Minute, 2 * time.Hour} {
			callers.Go(func() {
				time.Sleep(later)
				if status, err := c.Refund(t.Context(), chain.seller, id); err != nil || status.Status != rest.Finalized {
					t.Errorf("%+v, %v", status, err)
				}
			})
		}
		if callers.Wait(); chain.refunded != 1000 || len(chain.feed) != 5 {
			t.Errorf("%d went back in %d bundles", chain.refunded, len(chain.feed)-3)
		}
	})
}

// The ledger would pay a step beside the plain refund, which it does not count.
func TestAnOldSaleThatWasRefundedPlainlyIsNotRefundedAgain(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, id := newOldTill(v)
		plain, c := chain.addPlain(chain.seller, payer.Address(), 1000, ledger.Applied), v.connect(t, trusting, fake{answer: chain.answer})
		if status, err := c.Refund(ctx, chain.seller, id); err != nil || status.ID != plain {
			t.Errorf("a repeat: %+v, %v", status, err)
		}
		if _, err := c.RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1}); !errors.Is(err, ErrNotRefundable) {
			t.Errorf("a part: %v", err)
		}
		pruned := fake{answer: func(r *http.Request) any {
			if strings.HasSuffix(r.URL.Path, "/transfers") {
				return rest.Feed{Block: rest.BlockRef{Height: 9}, HistoryMissing: &rest.HistoryGap{BelowHeight: 9}}
			}
			return chain.answer(r)
		}}
		if _, err := v.connect(t, trusting, pruned).Refund(ctx, chain.seller, id); !errors.Is(err, ErrUnknown) || chain.refunded != 0 {
			t.Errorf("with no whole search, %d went back: %v", chain.refunded, err)
		}
	})
}

func TestInAFloodALiarCannotEndARefundBeforeItsFeeIsRaised(t *testing.T) {
	for _, lie := range []rest.Code{rest.CodeBusy, rest.CodeUnfunded, rest.CodeFeeTooLow} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain, id := newOldTill(v)
			chain.floor = 4 * v.Network.Genesis.MinFee
			honest := fake{answer: chain.answer, status: func(s *rest.Status) { s.SuggestedFee = chain.floor }}
			_, err := v.connect(t, trusting, refusing(lie), honest).Refund(within(t, 5*time.Minute), chain.seller, id)
			if err != nil || len(chain.feed) != 1 || chain.feed[0].Fee != 3*chain.floor {
				t.Errorf("beside a node that says %s: %+v, %v", lie, chain.feed, err)
			}
		})
	}
}

// Twice the least fee would get in, and the liar suggests 100 times.
func TestARefundIsRaisedOnlyAsFarAsBlocksBearOut(t *testing.T) {
	for name, c := range map[string]struct {
		price, want ledger.Amount
		age         time.Duration
	}{
		"blocks have room":            {price: 0, want: 4},
		"they are full at the least":  {price: 1, want: 4},
		"they are full at five times": {price: 5, want: 20},
		"the liar is right":           {price: 90, want: 100},
		"it shows an earlier flood":   {price: 90, want: 4, age: 7 * time.Minute},
	} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain, id := newOldTill(v)
			least := v.Network.Genesis.MinFee
			chain.floor = 2 * least
			liar := fake{status: func(s *rest.Status) { s.SuggestedFee = 100 * least }, answer: func(r *http.Request) any {
				if r.URL.RawQuery != "limit=1&from=finalized" {
					return chain.answer(r)
				}
				block := ledger.Block{Header: ledger.Header{Height: 9, TimeMs: uint64(time.Now().Add(-c.age).UnixMilli())}}
				block.Body.Transfers = crowdPaying(c.price * least)
				block.Body.Outcomes = make([]ledger.Outcome, len(block.Body.Transfers))
				block.CommitBody(block.Body.IDs(chain.chainID))
				return &rest.Run{Blocks: []ledger.Block{block}}
			}}
			onTime := func(c *Config) { c.TrustNodes, c.Now, c.MaxAge = true, time.Now, time.Minute }
			_, err := v.connect(t, onTime, fake{answer: chain.answer}, liar).Refund(t.Context(), chain.seller, id)
			if err != nil || len(chain.feed) != 1 || chain.feed[0].Fee != 3*c.want*least {
				t.Errorf("%s: %+v, where the least is %s: %v", name, chain.feed, least, err)
			}
		})
	}
}

func TestARefundIsGivenUpOnlyIfEveryNodeRefusesIt(t *testing.T) {
	for name, away := range map[string]func(*http.Request) any{
		"syncing":  refusing(rest.CodeSyncing).answer,
		"silent":   func(r *http.Request) any { <-r.Context().Done(); return nil },
		"unfunded": refusing(rest.CodeUnfunded).answer,
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, id := newOldTill(v)
			began := time.Now()
			honest := fake{answer: func(r *http.Request) any {
				if r.Method == http.MethodPost && time.Since(began) < 20*time.Second {
					return away(r)
				}
				return chain.answer(r)
			}}
			_, err := v.connect(t, trusting, refusing(rest.CodeUnfunded), honest).Refund(ctx, chain.seller, id)
			if (err != nil) != (name == "unfunded") || err != nil && time.Since(began) > time.Second {
				t.Errorf("the honest node is %s for 20 s, and after %s the refund ends with %v", name, time.Since(began), err)
			}
		})
	}
}

func TestOnAFastClockARefundIsPaidUnlessItsSaleIsOld(t *testing.T) {
	for _, old := range []bool{false, true} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newTill(v)
			chain.old = old
			fast := func(c *Config) {
				c.TrustNodes, c.Now = true, func() time.Time { return time.Now().Add(11 * time.Minute) }
			}
			c := v.connect(t, fast, fake{answer: chain.answer, status: func(s *rest.Status) { s.TimeMs = uint64(time.Now().UnixMilli()) }}, down)
			for range 2 {
				status, err := c.Refund(ctx, chain.seller, chain.sale.ID(chain.chainID))
				if old { // Nothing tells this from a liar that hides an earlier release's refund behind an old time.
					if !errors.Is(err, ErrUnknown) || !strings.Contains(err.Error(), "clock is 11m0s ahead") || len(chain.feed) > 0 {
						t.Errorf("an old sale: %+v, %v, after %d bundles", status, err, len(chain.feed))
					}
				} else if status.Status != rest.Finalized || len(chain.feed) != 1 {
					t.Errorf("%+v, %v, after %d bundles", status, err, len(chain.feed))
				}
			}
		})
	}
}
