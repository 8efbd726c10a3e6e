package client

import (
	"context"
	"errors"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// fetchesMax is how many receipts one node is asked for at a time. From 200 ms away that is 320 a second.
const fetchesMax = 64

var errUnproved = errors.New("it calls the transfer final, and its receipt has yet to be fetched")

// unproved is a verdict that came without its receipt, as one does that is over a few blocks old.
type unproved struct {
	of    *payment
	claim rest.Stage
}

func (c *Client) lacksReceipt(p *payment, claim *rest.TransferStatus) bool {
	return !c.trusting && claim.ID == p.id && claim.Final && claim.Receipt == nil &&
		(claim.Status == rest.Finalized || claim.Status == rest.Rejected)
}

// fetchReceipts proves node i's verdicts while its stream is read on. So that the nodes share the work, it leaves
// for last those that another has been asked for. That one may never answer, and so has only [hedgeDelay].
func (b *batcher) fetchReceipts(ctx context.Context, i int, verdicts <-chan unproved, tell teller) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	var passed []unproved
	fetch := func(v unproved, insist bool) {
		b.fetching[i] <- struct{}{} // Whoever holds a place ends with ctx too.
		switch {
		case v.of.isClosed():
			<-b.fetching[i]
		case v.of.fetched.Swap(true) && !insist:
			<-b.fetching[i]
			passed = append(passed, v)
		default:
			fetches.Go(func() {
				defer func() { <-b.fetching[i] }()
				node := b.up.node(i)
				status, err := b.proveVerdict(ctx, node, v.of, v.claim, nil)
				b.up.note(i, node, err)
				tell(v.of, status, err)
			})
		}
	}
	for v := range verdicts {
		fetch(v, false)
	}
	if len(passed) > 0 && sleep(ctx, hedgeDelay) {
		for _, v := range passed {
			fetch(v, true)
		}
	}
}
