package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
	// floor is the fee below which a transfer is turned away at the moment. It may be nil.
	floor func() ledger.Amount
	// crowd is the fee of the transfers that fill a block with that date, or zero if none do. It may be nil.
	crowd func(time.Time) ledger.Amount
	// poor says whether every payer has just enough for a fee at the moment.
	poor atomic.Bool
	// lag is how far its time is behind the client's.
	lag time.Duration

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
		if int64(block.Header.TimeMs) > time.Now().Add(-c.lag).UnixMilli() {
			return last
		}
		for id, transfer := range c.waiting {
			if c.heights[id] == 0 && transfer.LiveAt(block.Header.TimeMs) {
				c.heights[id], block.Body.Transfers = block.Header.Height, append(block.Body.Transfers, transfer)
			}
		}
		if c.crowd != nil {
			block.Body.Transfers = append(block.Body.Transfers, crowdPaying(c.crowd(time.UnixMilli(int64(block.Header.TimeMs))))...)
		}
		block.Body.Outcomes = make([]ledger.Outcome, len(block.Body.Transfers))
		if c.poor.Load() {
			block.Body.Outcomes = slices.Repeat([]ledger.Outcome{ledger.Declined}, len(block.Body.Transfers))
		}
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
	if strings.HasPrefix(r.URL.Path, "/v1/accounts/") {
		return map[bool]rest.Account{false: {Balance: 1 << 40}, true: {Balance: 1000}}[c.poor.Load()]
	}
	id, _ := wire.ParseHash(r.URL.Path[max(0, len(r.URL.Path)-64):])
	if r.Method == http.MethodPost {
		body, _ := io.ReadAll(r.Body)
		transfer, _ := rest.DecodeTransfer(body)
		id = transfer.ID(c.chainID)
		if c.floor != nil && transfer.Fee < c.floor() && c.heights[id] == 0 && transfer.ExpiresAtMs >= last.TimeMs {
			return rest.NewProblem(rest.CodeBusy, "")
		}
		c.waiting[id] = transfer
	}
	switch {
	case c.waiting[id].Amount == 0:
		return rest.NewProblem(rest.CodeUnknownTransfer, "")
	case slices.Contains(c.blocks[c.heights[id]].Body.Outcomes, ledger.Declined):
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonDeclined(&ledger.Transfer{Payee: shop})}
	case c.heights[id] != 0:
		return rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: &rest.BlockRef{Height: c.heights[id]}}
	case c.waiting[id].ExpiresAtMs < last.TimeMs:
		return rest.TransferStatus{ID: id, Status: rest.Rejected, Final: true, Reason: rest.ReasonExpired}
	}
	return rest.TransferStatus{ID: id, Status: rest.Pending}
}

func TestARefundIsPaidOnceWhoeverAsksAndWhenever(t *testing.T) {
	// The first callers come early in a window, just in time for its last block, and just too late for it.
	for _, delay := range []time.Duration{time.Minute, 590 * time.Second, 595 * time.Second} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newTicking(v)
			seller, c := KeyFromSeed([32]byte{9}), v.connect(t, trusting, fake{answer: chain.answer})
			transfer, _ := c.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			began := time.Now()
			paid, _ := c.Settle(ctx, transfer)
			if _, err := c.Refund(ctx, payer, paid.ID); err == nil {
				t.Error("a payment was refunded by a key that did not receive it")
			}

			var callers sync.WaitGroup
			for _, later := range []time.Duration{0, 0, 4 * time.Second, 8 * time.Second, 11 * time.Minute, 2 * time.Hour} {
				callers.Go(func() {
					time.Sleep(time.Until(began.Add(delay + later)))
					status, err := c.Refund(t.Context(), seller, paid.ID)
					if err != nil || status.Status != rest.Finalized || status.ID == paid.ID {
						t.Errorf("%+v, %v", status, err)
					}
				})
			}
			callers.Wait()
			if refunds := len(chain.heights) - 1; refunds != 1 {
				t.Errorf("after %s, %d refunds were paid", delay, refunds)
			}
		})
	}
}

// feesPaid lists the fees of the finalized transfers from one account to another.
func (c *ticking) feesPaid(from, to ledger.Address) (fees []ledger.Amount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.blocks {
		for _, t := range c.blocks[i].Body.Transfers {
			if t.Payer == from && t.Payee == to {
				fees = append(fees, t.Fee)
			}
		}
	}
	return fees
}

func TestOnlyItsPayerCanRaiseARefundsFee(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, seller, least := newTicking(v), KeyFromSeed([32]byte{9}), v.Network.Genesis.MinFee
		c := v.connect(t, trusting, fake{answer: chain.answer})
		pay := func(from Key, order Order) wire.Hash {
			transfer, _ := c.Sign(ctx, from, order)
			status, _ := c.Settle(ctx, transfer)
			return status.ID
		}
		id := pay(payer, Order{Payee: seller.Address(), Amount: 1250})
		pay(payer, Order{Payee: seller.Address(), Amount: 1, Fee: 9 * least, Reference: refundReference(id)})
		pay(seller, Order{Payee: shop, Amount: 1, Fee: 9 * least, Reference: refundReference(id)})
		pay(seller, Order{Payee: seller.Address(), Amount: 1, Fee: 9 * least})
		time.Sleep(20 * time.Minute)
		_, err := c.Refund(t.Context(), seller, id)
		if fees := chain.feesPaid(seller.Address(), payer.Address()); err != nil || !slices.Equal(fees, []ledger.Amount{least}) {
			t.Errorf("refunds were paid with the fees %v: %v", fees, err)
		}
	})
}

func TestALiarCannotHaveOneRaiseAfterAnotherSigned(t *testing.T) {
	for name, denies := range map[string]bool{"it owns up to the raise": false, "it says unfunded": true} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, seller, least := newTicking(v), KeyFromSeed([32]byte{9}), v.Network.Genesis.MinFee
			honest := v.connect(t, trusting, fake{answer: chain.answer})
			transfer, _ := honest.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := honest.Settle(ctx, transfer)

			// It sits on the refund, and passes every raise on.
			liar := fake{status: func(s *rest.Status) { s.SuggestedFee = 100 * least }, answer: func(r *http.Request) any {
				if r.Method != http.MethodPost {
					return chain.answer(r)
				}
				body, _ := io.ReadAll(r.Body)
				if sent, _ := rest.DecodeTransfer(body); sent.Payee != sent.Payer {
					return rest.TransferStatus{ID: sent.ID(chain.chainID), Status: rest.Pending}
				}
				r.Body = io.NopCloser(bytes.NewReader(body))
				if answer := chain.answer(r); !denies {
					return answer
				}
				return rest.NewProblem(rest.CodeUnfunded, "")
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			if _, err := v.connect(t, trusting, liar).Refund(ctx, seller, paid.ID); !errors.Is(err, ErrUnknown) {
				t.Errorf("%s: %v", name, err)
			}
			if raises := chain.feesPaid(seller.Address(), seller.Address()); len(raises) != 1 {
				t.Errorf("%s: one call paid raises of %v", name, raises)
			}
		})
	}
}

// Twice the least fee would get in, and the liar suggests 100 times.
func TestARefundIsRaisedOnlyAsFarAsBlocksBearOut(t *testing.T) {
	for name, c := range map[string]struct {
		price, want ledger.Amount
		over        bool
	}{
		"blocks have room":            {price: 0, want: 4},
		"they are full at the least":  {price: 1, want: 4},
		"they are full at five times": {price: 5, want: 20},
		"the liar is right":           {price: 90, want: 100},
		"it shows an earlier flood":   {price: 90, want: 4, over: true},
	} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, seller, least, began := newTicking(v), KeyFromSeed([32]byte{9}), v.Network.Genesis.MinFee, time.Now()
			chain.crowd = func(at time.Time) ledger.Amount {
				if since := at.Sub(began); since > 10*time.Minute || since > time.Minute && (c.over || since < 8*time.Minute) {
					return 0
				}
				return c.price * least
			}
			onTime := func(c *Config) { c.TrustNodes, c.Now = true, time.Now }
			calm := v.connect(t, onTime, fake{answer: chain.answer})
			transfer, _ := calm.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := calm.Settle(ctx, transfer)
			time.Sleep(8 * time.Minute)
			chain.mu.Lock()
			chain.floor = func() ledger.Amount { return 2 * least }
			chain.mu.Unlock()

			liar := fake{status: func(s *rest.Status) { s.SuggestedFee = 100 * least }, answer: func(r *http.Request) any {
				if c.over && r.URL.Query().Get("from") == "finalized" {
					chain.mu.Lock()
					defer chain.mu.Unlock()
					return &rest.Run{Blocks: chain.blocks[4:5]}
				}
				return chain.answer(r)
			}}
			_, err := v.connect(t, onTime, fake{answer: chain.answer}, liar).Refund(t.Context(), seller, paid.ID)
			if fees := chain.feesPaid(seller.Address(), payer.Address()); err != nil || !slices.Equal(fees, []ledger.Amount{c.want * least}) {
				t.Errorf("%s: refunds were paid with the fees %v, where the least is %s: %v", name, fees, least, err)
			}
		})
	}
}

// The honest node has no room for the least fee. A refund that gave up at once would never be raised, however often it was asked for.
func TestInAFloodALiarCannotEndARefundBeforeItsRaise(t *testing.T) {
	for _, lie := range []rest.Code{rest.CodeBusy, rest.CodeUnfunded, rest.CodeFeeTooLow} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, seller, least := newTicking(v), KeyFromSeed([32]byte{9}), v.Network.Genesis.MinFee
			calm := v.connect(t, trusting, fake{answer: chain.answer})
			transfer, _ := calm.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := calm.Settle(ctx, transfer)
			time.Sleep(8 * time.Minute)
			chain.mu.Lock()
			chain.floor = func() ledger.Amount { return 4 * least }
			chain.mu.Unlock()

			windowEnd := time.Now().Truncate(10 * time.Minute).Add(10 * time.Minute)
			honest := fake{status: func(s *rest.Status) { s.SuggestedFee = 4 * least }, answer: func(r *http.Request) any {
				answer := chain.answer(r)
				if _, refused := answer.(*rest.Problem); refused && time.Now().After(windowEnd) {
					return rest.NewProblem(rest.CodePastExpiry, "")
				}
				return answer
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			_, err := v.connect(t, trusting, refusing(lie), honest).Refund(ctx, seller, paid.ID)
			if fees := chain.feesPaid(seller.Address(), payer.Address()); err != nil || !slices.Equal(fees, []ledger.Amount{4 * least}) {
				t.Errorf("beside a node that says %s, refunds were paid with the fees %v: %v", lie, fees, err)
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
			chain, seller := newTicking(v), KeyFromSeed([32]byte{9})
			calm := v.connect(t, trusting, fake{answer: chain.answer})
			transfer, _ := calm.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := calm.Settle(ctx, transfer)

			began := time.Now()
			honest := fake{answer: func(r *http.Request) any {
				if r.Method == http.MethodPost && time.Since(began) < 20*time.Second {
					return away(r)
				}
				return chain.answer(r)
			}}
			_, err := v.connect(t, trusting, refusing(rest.CodeUnfunded), honest).Refund(ctx, seller, paid.ID)
			if (err != nil) != (name == "unfunded") || err != nil && time.Since(began) > time.Second {
				t.Errorf("the honest node is %s for 20 s, and after %s the refund ends with %v", name, time.Since(began), err)
			}
		})
	}
}

func TestARefundGoesThroughAfterATopUp(t *testing.T) {
	for name, declined := range map[string]bool{"the account was short": false, "it was emptied while the refund waited": true} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, seller := newTicking(v), KeyFromSeed([32]byte{9})
			c := v.connect(t, trusting, fake{answer: chain.answer})
			transfer, _ := c.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
			paid, _ := c.Settle(ctx, transfer)

			if chain.poor.Store(!declined); declined {
				time.AfterFunc(time.Second, func() { chain.poor.Store(true) })
			}
			if status, err := c.Refund(ctx, seller, paid.ID); (status.Status == rest.Rejected) != declined || hasCode(err, rest.CodeUnfunded) == declined {
				t.Errorf("%s: the first try gave %+v, %v", name, status, err)
			}
			chain.poor.Store(false)
			began := time.Now()
			status, err := c.Refund(t.Context(), seller, paid.ID)
			if status.Status != rest.Finalized || !declined && time.Since(began) > 11*time.Second {
				t.Errorf("%s: %s after the top-up it gave %+v, %v", name, time.Since(began), status, err)
			}
			chain.poor.Store(true)
			if repeat, err := c.Refund(t.Context(), seller, paid.ID); repeat.ID != status.ID {
				t.Errorf("%s: once the refund had emptied the account, a repeat gave %+v, %v", name, repeat, err)
			}
		})
	}
}

func TestOnAFastClockARefundIsPaid(t *testing.T) {
	const lag = 11 * time.Minute
	behind := func(s *rest.Status) { s.TimeMs = uint64(time.Now().Add(-lag).UnixMilli()) }
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain, seller := newTicking(v), KeyFromSeed([32]byte{9})
		chain.lag = lag
		chain.blocks[0].Header.TimeMs -= uint64(lag.Milliseconds())
		c := v.connect(t, trusting, fake{answer: chain.answer, status: behind})
		transfer, _ := c.Sign(ctx, payer, Order{Payee: seller.Address(), Amount: 1250})
		paid, _ := c.Settle(ctx, transfer)
		if status, err := c.Refund(ctx, seller, paid.ID); status.Status != rest.Finalized {
			t.Errorf("a plain refund: %+v, %v", status, err)
		}
	})
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		fast := func(c *Config) { c.TrustNodes, c.Now = true, func() time.Time { return time.Now().Add(lag) } }
		c := v.connect(t, fast, fake{answer: chain.answer, status: func(s *rest.Status) { s.TimeMs = uint64(time.Now().UnixMilli()) }}, down)
		for range 2 {
			status, err := c.Refund(ctx, chain.seller, chain.sale.ID(chain.chainID))
			if status.Status != rest.Finalized || len(chain.feed) != 1 {
				t.Errorf("a refund step: %+v, %v, after %d bundles", status, err, len(chain.feed))
			}
		}
	})
}
