package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// These follow the rule by which a node suggests a fee (docs/api.md, "Fees and backlogs").
const (
	pricedBlocks    = 4
	pricedWeightMin = 512
	// priceMultipleMax is the most by which a true suggestion passes the price: one step, which from a price of 1
	// doubles it, and twice that for a place in a full mempool.
	priceMultipleMax = 4
	// priceAgeMax keeps a liar from showing the blocks of an earlier flood.
	priceAgeMax = 2 * time.Minute
	// priceTimeout is all that a liar can gain by sending its blocks slowly.
	priceTimeout = 30 * time.Second
)

var errNoPrice = errors.New("its blocks do not bear the suggested fee out")

// provedFees is [Client.fees] for an order whose fee nobody has chosen or limited. It believes a suggestion only as far
// as the price of a place in the last finalized blocks bears it out. The nodes that suggest more must show those blocks.
func (c *Client) provedFees(ctx context.Context, order Order) (least, suggested ledger.Amount, _ error) {
	least, claimed, err := c.fees(ctx, order)
	if err != nil || credible(claimed, least) == claimed {
		return least, claimed, err
	}
	var mu sync.Mutex
	price := least
	note := func(shown ledger.Amount) ledger.Amount {
		mu.Lock()
		defer mu.Unlock()
		price = max(price, shown)
		return credible(claimed, price)
	}
	sinceMs := c.now().Add(-c.fastBy(ctx) - priceAgeMax).UnixMilli()
	calls, cancel := context.WithTimeout(ctx, priceTimeout)
	defer cancel()
	_, _ = first(calls, c, func(ctx context.Context, node Node) (none struct{}, _ error) {
		status, err := node.Status(ctx)
		for from, read := "finalized", 0; err == nil && read < pricedBlocks && note(0) < min(claimed, status.SuggestedFee); read++ {
			var blocks []ledger.Block
			if blocks, err = c.runFrom(ctx, node, "limit=1&from="+from); len(blocks) == 0 || int64(blocks[0].Header.TimeMs) < sinceMs {
				break
			}
			note(priceOf(&blocks[0]))
			from = fmt.Sprint(blocks[0].Header.Height - 1)
		}
		if note(0) < claimed {
			return none, cmp.Or(err, errNoPrice)
		}
		return none, nil
	})
	return least, note(0), ctx.Err()
}

// credible cuts a suggestion down to what a price could account for.
func credible(suggested, price ledger.Amount) ledger.Amount {
	if price = max(price, 1); price > suggested/priceMultipleMax {
		return suggested
	}
	return price * priceMultipleMax
}

// priceOf returns the lowest bid that a block took, or zero if it had room for any.
func priceOf(block *ledger.Block) ledger.Amount {
	if block.Body.Weight() < pricedWeightMin {
		return 0
	}
	price := block.Body.Transfers[0].Bid()
	for i := range block.Body.Transfers {
		price = min(price, block.Body.Transfers[i].Bid())
	}
	return price
}
