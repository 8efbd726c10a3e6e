package client

import (
	"context"
	"io"
	"net/http"
	"strconv"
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

func (c *ticking) answer(r *http.Request) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.advance()
	if r.URL.Path == "/v1/ledger" {
		from, _ := strconv.Atoi(r.URL.Query().Get("from"))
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
			chain := &ticking{
				chainID: v.Network.ChainID(), waiting: map[wire.Hash]ledger.Transfer{}, heights: map[wire.Hash]uint64{},
				blocks: []ledger.Block{{Header: ledger.Header{TimeMs: uint64(time.Now().UnixMilli()) + 2000}}},
			}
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
