package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// till is a chain of version 3 with one sale of 1,000. It finalizes each refund step at once, in a block of its own.
type till struct {
	chainID wire.Hash
	seller  Key
	sale    ledger.Transfer
	floor   ledger.Amount // A lower bid is turned away.
	old     bool          // The sale is from before version 3.
	age     time.Duration // Of its newest block.

	mu                sync.Mutex
	balance, refunded ledger.Amount
	marks             map[ledger.Row]bool
	totals            map[ledger.Row]ledger.Amount // What has been refunded of each step.
	feed              []rest.FeedEntry
	statuses          map[wire.Hash]rest.TransferStatus
}

func newTill(v vectors) *till {
	seller := KeyFromSeed([32]byte{9})
	c := &till{chainID: v.Network.ChainID(), seller: seller, balance: 1 << 40, marks: map[ledger.Row]bool{}}
	c.totals = map[ledger.Row]ledger.Amount{}
	c.sale = ledger.Transfer{Payer: payer.Address(), Payee: seller.Address(), Amount: 1000}
	c.statuses = map[wire.Hash]rest.TransferStatus{c.sale.ID(c.chainID): {Block: &rest.BlockRef{Height: 1}}}
	return c
}

func (c *till) answer(r *http.Request) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	head := ledger.Header{Height: uint64(len(c.feed) + 1), TimeMs: uint64(time.Now().Add(-c.age).UnixMilli()), Version: ledger.NewestVersion}
	switch path := r.URL.Path; {
	case path == "/v1/ledger":
		block := ledger.Block{Header: head}
		if r.URL.Query().Get("from") == "1" {
			block.Header.Height, block.Body.Transfers, block.Body.Outcomes = 1, []ledger.Transfer{c.sale}, []ledger.Outcome{ledger.Applied}
			if c.old {
				block.Header.Version = 0
			}
		}
		block.CommitBody(block.Body.IDs(c.chainID))
		return &rest.Run{Blocks: []ledger.Block{block}}
	case strings.HasPrefix(path, "/v1/rows/"):
		leaf := c.rows()
		final := ledger.Header{Height: head.RootHeight(), StateRoot: wire.Sum("larchmont/state/leaf/v1", leaf)}
		return rest.BalanceProof{Block: wire.MustMarshal(&receipt.BlockProof{Block: head, Ancestry: receipt.Ancestry{Final: final}}), Leaf: leaf}
	case strings.HasPrefix(path, "/v1/accounts/"):
		reference, err := ParseReference(r.URL.Query().Get("reference"))
		other := func(e rest.FeedEntry) bool { return err == nil && ledger.Reference(e.Reference) != reference }
		return rest.Feed{Transfers: slices.DeleteFunc(slices.Clone(c.feed), other), Block: rest.BlockRef{Height: head.Height}}
	case r.Method == http.MethodPost:
		body, _ := io.ReadAll(r.Body)
		bundle, _ := rest.DecodeTransfer(body)
		return c.take(bundle)
	default:
		id, _ := wire.ParseHash(path[len(path)-64:])
		return c.statuses[id]
	}
}

// rows returns the whole state as one leaf.
func (c *till) rows() (leaf []byte) {
	add := func(row ledger.Row, held ledger.Amount) {
		leaf = binary.LittleEndian.AppendUint64(append(leaf, row[:]...), uint64(held))
	}
	add(c.seller.Address().Row(), c.balance)
	for mark := range c.marks {
		add(mark, ledger.RowDeposit)
	}
	for total, refunded := range c.totals {
		add(total, refunded)
	}
	return leaf
}

func (c *till) take(bundle ledger.Transfer) any {
	id, at := bundle.ID(c.chainID), rest.BlockRef{Height: uint64(len(c.feed) + 2)}
	if known, ok := c.statuses[id]; ok {
		return known
	} else if bundle.Bid() < c.floor {
		return rest.NewProblem(rest.CodeBusy, "")
	}
	status, outcome := rest.TransferStatus{ID: id, Status: rest.Finalized, Final: true, Block: &at, Transfer: &bundle}, ledger.Applied
	if slices.ContainsFunc(bundle.Steps(), func(step ledger.Step) bool {
		sale, _ := c.sale.SaleAt(int(step.SaleStep))
		total, mark := step.RefundRows()
		return c.marks[mark] || c.totals[total]+step.Amount > sale.Amount || step.Amount > c.balance
	}) {
		status.Status, status.Reason, outcome = rest.Rejected, rest.ReasonBundleDeclined, ledger.Declined
	} else {
		for _, step := range bundle.Steps() {
			total, mark := step.RefundRows()
			c.marks[mark], c.refunded = true, c.refunded+step.Amount
			c.totals[total] += step.Amount
		}
	}
	_, debit := bundle.Moved(bundle.Payer, outcome)
	c.statuses[id], c.balance = status, c.balance-debit
	c.feed = append(c.feed, rest.FeedEntry{
		Cursor: Cursor{Height: at.Height, Index: 1}.String(), Kind: rest.EntryTransfer, ID: &id, Payer: &bundle.Payer,
		Fee: bundle.Fee, Reference: bundle.Reference[:], Steps: bundle.Steps(), Outcome: outcome, Block: at,
	})
	return status
}

// slowly lets all callers read the state before any refund arrives.
func (c *till) slowly(r *http.Request) any {
	if r.Method == http.MethodPost {
		time.Sleep(100 * time.Millisecond)
	}
	return c.answer(r)
}

func TestTillsThatRefundAtOnceAtDifferentFeesAreAllToldOfOneRefund(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		ids := make([]wire.Hash, 4)
		var tills sync.WaitGroup
		for i, multiple := range []ledger.Amount{1, 1, 2, 2} {
			node := fake{answer: chain.slowly, status: func(s *rest.Status) { s.SuggestedFee = multiple * s.MinFee }}
			tills.Go(func() {
				status, err := v.connect(t, trusting, node).Refund(ctx, chain.seller, chain.sale.ID(chain.chainID))
				if ids[i] = status.ID; err != nil || status.Status != rest.Finalized {
					t.Errorf("%+v, %v", status, err)
				}
			})
		}
		tills.Wait()
		if chain.refunded != 1000 || len(chain.feed) != 2 || len(slices.Compact(ids)) != 1 {
			t.Errorf("%d went back, %d bundles paid a fee, and the tills were told of %v", chain.refunded, len(chain.feed), ids)
		}
	})
}

func TestAWholeRefundThatAPartOvertakesReturnsTheRest(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		c, id := v.connect(t, trusting, fake{answer: chain.slowly}), chain.sale.ID(chain.chainID)
		part := make(chan error, 1)
		go func() {
			_, err := c.RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1})
			part <- err
		}()
		time.Sleep(50 * time.Millisecond)
		status, err := c.Refund(ctx, chain.seller, id)
		if err = cmp.Or(err, <-part); err != nil || status.Status != rest.Finalized || chain.refunded != 1000 || len(chain.feed) != 3 {
			t.Errorf("%d went back in %d bundles: %+v, %v", chain.refunded, len(chain.feed), status, err)
		}
	})
}

func TestARefundStepOutbidsAFloodThatALiarHides(t *testing.T) {
	simulate(t, func(_ context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		chain.floor = 4 * v.Network.Genesis.MinFee
		honest := fake{answer: chain.answer, status: func(s *rest.Status) { s.SuggestedFee = chain.floor }}
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		status, err := v.connect(t, trusting, fake{answer: chain.answer}, honest).Refund(ctx, chain.seller, chain.sale.ID(chain.chainID))
		if err != nil || status.Status != rest.Finalized || len(chain.feed) != 1 || chain.feed[0].Fee != 3*chain.floor {
			t.Errorf("%+v, %v, after %+v", status, err, chain.feed)
		}
	})
}

func TestALiarCannotMakeARefundStepDear(t *testing.T) {
	for _, alone := range []bool{false, true} {
		simulate(t, func(_ context.Context, t *testing.T, v vectors) {
			chain, least := newTill(v), v.Network.Genesis.MinFee
			chain.floor = 2 * least
			nodes := []fake{{answer: chain.answer, status: func(s *rest.Status) { s.SuggestedFee = 100 * least }}}
			if !alone {
				nodes = append(nodes, fake{answer: chain.answer})
			}
			_, err := v.connect(t, trusting, nodes...).Refund(t.Context(), chain.seller, chain.sale.ID(chain.chainID))
			if err != nil || len(chain.feed) != 1 {
				t.Fatalf("%d bundles were paid: %v", len(chain.feed), err)
			} else if fee := chain.feed[0].Fee; fee != 3*4*least {
				t.Errorf("among %d nodes it paid %s, where the least is %s", len(nodes), fee, 3*least)
			}
		})
	}
}

func TestARefundStepIsSentOnlyIfItsFeeAndDepositsAreCovered(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		c := v.connect(t, trusting, fake{answer: chain.answer})
		chain.balance = 1000 + 3*v.Network.Genesis.MinFee + 1
		if _, err := c.Refund(ctx, chain.seller, chain.sale.ID(chain.chainID)); !errors.Is(err, ErrUnknown) || len(chain.feed) > 0 {
			t.Errorf("with 1 too little, %d bundles were sent: %v", len(chain.feed), err)
		}
		chain.balance++
		for range 2 { // The repeat finds the account empty.
			if status, err := c.Refund(ctx, chain.seller, chain.sale.ID(chain.chainID)); status.Status != rest.Finalized || chain.balance != 0 {
				t.Errorf("%+v, %v, and %d is left", status, err, chain.balance)
			}
		}
	})
}

func TestARefundWhoseAccountIsEmptiedWhileItWaitsGoesThroughAfterATopUp(t *testing.T) {
	for _, old := range []bool{false, true} {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain := newTill(v)
			chain.old = old
			c, id, funds := v.connect(t, trusting, fake{answer: chain.slowly}), chain.sale.ID(chain.chainID), chain.balance
			leave := func(balance ledger.Amount) {
				chain.mu.Lock()
				defer chain.mu.Unlock()
				chain.balance = balance
			}
			emptying := fake{answer: func(r *http.Request) any {
				if r.Method == http.MethodPost {
					leave(chain.sale.Amount - 1)
				}
				return chain.answer(r)
			}}
			first, err := v.connect(t, trusting, emptying).Refund(ctx, chain.seller, id)
			if first.Status == rest.Finalized || len(chain.feed) != 1 {
				t.Errorf("old %t: the first try gave %+v, %v, after %d bundles", old, first, err, len(chain.feed))
			}
			leave(funds)
			paid, err := c.Refund(t.Context(), chain.seller, id)
			if paid.Status != rest.Finalized || chain.refunded != chain.sale.Amount {
				t.Errorf("old %t: after the top-up it gave %+v, %v", old, paid, err)
			}
			leave(0)
			if repeat, err := c.Refund(t.Context(), chain.seller, id); repeat.ID != paid.ID {
				t.Errorf("old %t: once the refund had emptied the account, a repeat gave %+v, %v", old, repeat, err)
			}
		})
	}
}

func TestARefundIsFoundInABundleThatHasAnotherReference(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		c, id := v.connect(t, trusting, fake{answer: chain.answer}), chain.sale.ID(chain.chainID)
		sale, _ := chain.sale.SaleAt(0)
		bundle, _ := c.Sign(ctx, chain.seller, Order{Steps: []ledger.Step{sale.Refund(300, ledger.Reference{1})}})
		first, _ := c.Settle(ctx, bundle)
		if repeat, err := c.RefundPart(ctx, chain.seller, id, 300, ledger.Reference{1}); err != nil || repeat.ID != first.ID || len(chain.feed) != 1 {
			t.Errorf("the same refund: %+v, %v", repeat, err)
		}
		if _, err := c.RefundPart(ctx, chain.seller, id, 301, ledger.Reference{1}); !errors.Is(err, ErrNotRefundable) {
			t.Errorf("another amount: %v", err)
		}
	})
}

func TestARefundFailsOnlyIfItsPaymentIsProvedToBeNoSale(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		id := chain.sale.ID(chain.chainID)
		elsewhere := fake{answer: func(r *http.Request) any {
			if r.URL.Path == "/v1/ledger" {
				return chain.answer(r)
			}
			return rest.TransferStatus{Block: &rest.BlockRef{Height: 2}}
		}}
		for name, node := range map[string]fake{
			"restarting": refusing(rest.CodeSyncing), "behind": refusing(rest.CodeUnknownTransfer), "naming another block": elsewhere,
		} {
			if _, err := v.connect(t, trusting, node).Refund(ctx, chain.seller, id); !errors.Is(err, ErrUnknown) {
				t.Errorf("with a node that is %s: %v", name, err)
			}
		}
		if _, err := v.connect(t, trusting, fake{answer: chain.answer}).Refund(ctx, customer, id); err == nil || errors.Is(err, ErrUnknown) {
			t.Errorf("with another's key: %v", err)
		}
	})
}

// sellInTwoSteps makes the sale a bundle that pays 600 and 400, and returns its id.
func (c *till) sellInTwoSteps() wire.Hash {
	first := ledger.Step{Kind: ledger.StepPay, From: c.sale.Payer, To: c.sale.Payee, Amount: 600}
	second := first
	second.Amount = 400
	c.sale = Order{Steps: []ledger.Step{first, second}}.unsigned(payer)
	id := c.sale.ID(c.chainID)
	c.statuses[id] = rest.TransferStatus{Block: &rest.BlockRef{Height: 1}}
	return id
}

func TestASaleOfTwoStepsIsRefundedWholeAndOnce(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		c, id := v.connect(t, trusting, fake{answer: chain.answer}), chain.sellInTwoSteps()
		chain.balance = 700 + 3*v.Network.Genesis.MinFee
		if status, err := c.Refund(ctx, chain.seller, id); !errors.Is(err, ErrUnknown) || status.Final || chain.refunded != 600 {
			t.Errorf("with money for one step, %d went back: %+v, %v", chain.refunded, status, err)
		}
		chain.balance = 1 << 40
		for range 2 {
			if status, err := c.Refund(ctx, chain.seller, id); status.Status != rest.Finalized || chain.refunded != 1000 || len(chain.feed) != 2 {
				t.Errorf("%d went back in %d bundles: %v", chain.refunded, len(chain.feed), err)
			}
		}
	})
}

// Each part is asked for three times, by callers whose bundles arrive in any order, and then once more.
func TestASaleOfTwoStepsIsRefundedInPartsEachOnce(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
			chain, random, parts := newTill(v), rand.New(rand.NewPCG(seed, 0)), []ledger.Amount{500, 100, 250}
			id := chain.sellInTwoSteps()
			refund := func(i int, amount ledger.Amount, delay time.Duration) error {
				node := fake{answer: func(r *http.Request) any { time.Sleep(delay); return chain.answer(r) }}
				_, err := v.connect(t, trusting, node).RefundPart(ctx, chain.seller, id, amount, ledger.Reference{byte(i + 1)})
				return err
			}
			var callers sync.WaitGroup
			for i := range 3 * len(parts) {
				delay := time.Duration(random.IntN(50)) * time.Millisecond
				callers.Go(func() {
					if err := refund(i/3, parts[i/3], delay); err != nil {
						t.Errorf("seed %d, part %d: %v", seed, i/3, err)
					}
				})
			}
			callers.Wait()
			for i, amount := range parts {
				if same, other := refund(i, amount, 0), refund(i, amount-1, 0); same != nil || !errors.Is(other, ErrNotRefundable) {
					t.Errorf("seed %d, a repeat of part %d: %v; with another amount: %v", seed, i, same, other)
				}
			}
			if err := refund(9, 151, 0); !errors.Is(err, ErrNotRefundable) || chain.refunded != 850 {
				t.Errorf("seed %d: %d went back; more than is left: %v", seed, chain.refunded, err)
			}
			if _, err := v.connect(t, trusting, fake{answer: chain.answer}).Refund(ctx, chain.seller, id); err != nil || chain.refunded != 1000 {
				t.Errorf("seed %d: with the rest, %d went back: %v", seed, chain.refunded, err)
			}
		})
	}
}

func TestNoPartIsRefundedOfASaleWithTwoPayers(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		chain := newTill(v)
		chain.sellInTwoSteps()
		chain.sale.Bundle.Steps[1].From = ledger.Address{5}
		id := chain.sale.ID(chain.chainID)
		chain.statuses[id] = rest.TransferStatus{Block: &rest.BlockRef{Height: 1}}
		_, err := v.connect(t, trusting, fake{answer: chain.answer}).RefundPart(ctx, chain.seller, id, 1, ledger.Reference{1})
		if err == nil || !strings.Contains(err.Error(), "several accounts") || len(chain.feed) > 0 {
			t.Errorf("%d bundles were sent: %v", len(chain.feed), err)
		}
	})
}
