package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	batchTransfers = 500
	// batchesMax is how many whole batches' transfers may be open at once. With a wait of 3 s that is over 2,500
	// payments a second. Each frees its own place, when it has a result, or some node has refused it or has it in a block.
	batchesMax = 16
	// batchHedgeDelay is how long a node that has taken a batch has it to itself, if it is never silent for
	// [hedgeDelay]. It is longer than the usual wait, so that the other nodes are not given every batch as well.
	batchHedgeDelay = 6 * time.Second
	// batchPause is the least time between two calls to one node about one batch, as a busy node asks.
	batchPause = time.Second
	// uploadPatience is how long each transfer may take to reach a node, before that is called silent. With
	// [refusalPatience] a whole batch has the 10 s that a node allows.
	uploadPatience = 16 * time.Millisecond
	eventBytesMax  = 1 << 20
	// A node tells of a transfer when it is taken, and when it is final.
	eventsPerTransferMax = 2
)

// Result is what [Client.Settle] would have returned for one of many transfers.
type Result struct {
	Status rest.TransferStatus
	Err    error
}

// SettleAll is [Client.Settle] for any number of transfers, which it sends in batches. It calls done
// once for each, as soon as it has its result, and never twice at a time. It returns when all have one.
// An error means that nothing was sent. A transfer that is listed twice is one, since it would be paid only once.
func (c *Client) SettleAll(ctx context.Context, transfers []ledger.Transfer, done func(index int, _ Result)) error {
	all, rows := make([]*payment, len(transfers)), make(map[wire.Hash]int, len(transfers))
	for i, transfer := range transfers {
		all[i] = &payment{row: i, transfer: transfer}
		if err := c.identify(ctx, all[i]); err != nil {
			return fmt.Errorf("transfer %d: %w", i, err)
		}
		if twin, found := rows[all[i].id]; found {
			return fmt.Errorf("transfers %d and %d %w; sign each row by itself", twin, i, errTwins)
		}
		rows[all[i].id] = i
	}
	b := c.newBatcher(done)
	b.signedAhead = true
	for batch := range batchesOf(all) {
		for _, p := range batch {
			p.freePlace = b.takePlace()
		}
		b.batches.Go(func() { c.deliver(ctx, batch, batchHedgeDelay, b.offerBatch, b.finish) })
	}
	b.batches.Wait()
	return nil
}

// fitInACall counts by weight, so that a call with bundles is no longer than one with plain transfers.
func fitInACall(all []*payment) (count int) {
	for weight := 0; count < len(all) && weight < batchTransfers; count++ {
		weight += all[count].transfer.Weight()
	}
	return count
}

func batchesOf(all []*payment) iter.Seq[[]*payment] {
	return func(yield func([]*payment) bool) {
		for len(all) > 0 {
			count := fitInACall(all)
			if !yield(all[:count:count]) {
				return
			}
			all = all[count:]
		}
	}
}

var errTwins = errors.New("have one id, so only one would be paid")

// batcher is what the batches of one call share.
type batcher struct {
	*Client
	up        *uplink
	places    chan struct{}
	batches   sync.WaitGroup
	reporting sync.Mutex // Held while done runs.
	done      func(int, Result)
	// fetching has, for each node, an item for each receipt that it is being asked for.
	fetching []chan struct{}
	// signedAhead says that the transfers age while they wait for a place, so one that lacks only its receipt gives
	// its place up. Otherwise it keeps it, which bounds the memory of a payroll.
	signedAhead bool
}

func (c *Client) newBatcher(done func(int, Result)) *batcher {
	b := &batcher{Client: c, up: newUplink(c.nodes), places: make(chan struct{}, batchesMax*batchTransfers), done: done}
	for range c.nodes {
		b.fetching = append(b.fetching, make(chan struct{}, fetchesMax))
	}
	return b
}

func (b *batcher) takePlace() (free func()) {
	b.places <- struct{}{}
	return sync.OnceFunc(func() { <-b.places })
}

func (b *batcher) finish(p *payment, result Result) {
	b.reporting.Lock()
	defer b.reporting.Unlock()
	b.done(p.row, result)
	p.freePlace()
}

// offerBatch is the [offerer] of a batch. It sends what has no result yet, in as many calls as the uplink needs.
func (b *batcher) offerBatch(ctx context.Context, i int, batch []*payment, tell teller, over <-chan struct{}) {
	for open := slices.Clone(batch); ; {
		pause := time.After(batchPause)
		if open = slices.DeleteFunc(open, (*payment).isClosed); len(open) == 0 {
			return
		}
		silence := time.AfterFunc(refusalPatience, func() { failAll(batch, errSilent, tell) })
		err := b.usable(ctx, i)
		if silence.Stop(); err != nil {
			failAll(open, err, tell)
		}
		var calls sync.WaitGroup
		var backOff atomic.Int64
		for left := slices.Clone(open); err == nil && len(left) > 0; {
			var part upload
			if part, left = b.up.admit(i, left); len(part.members) > 0 {
				calls.Go(func() {
					if err := b.submitBatch(ctx, part, tell); err != nil {
						backOff.Store(int64(b.backOff(part.node, err)))
					}
				})
			}
		}
		if calls.Wait(); !restUntil(over, pause, time.After(time.Duration(backOff.Load()))) {
			return
		}
	}
}

func failAll(members []*payment, why error, tell teller) {
	for _, m := range members {
		if !m.isClosed() {
			tell(m, rest.TransferStatus{}, why)
		}
	}
}

// submitBatch makes one call, and judges each event of its stream as if it answered a single call. A node that
// has no room holds the members without a word on any, so it is silent only once its signs of life have stopped.
func (b *batcher) submitBatch(ctx context.Context, part upload, tell teller) error {
	open := part.members
	transfers := make([]ledger.Transfer, len(open))
	for n, m := range open {
		transfers[n] = m.transfer
	}
	sending := time.Duration(len(open)) * uploadPatience
	silence := time.AfterFunc(refusalPatience+sending, func() { failAll(open, errSilent, tell) })
	alive := func() {
		part.end(nil)
		silence.Reset(refusalPatience)
	}
	verdicts := make(chan unproved, eventsPerTransferMax*len(open))
	var fetcher sync.WaitGroup
	fetcher.Go(func() { b.fetchReceipts(ctx, part.index, verdicts, tell) })
	defer fetcher.Wait()
	defer close(verdicts)
	judge := func(event rest.BatchEvent) {
		switch m := open[event.Index]; {
		case m.isClosed():
		case event.Problem != nil:
			part.node.refusals.note(event.Problem)
			tell(m, rest.TransferStatus{}, printableProblem(event.Problem))
		case b.lacksReceipt(m, event.Status):
			if tell(m, rest.TransferStatus{}, errUnproved); b.signedAhead {
				m.freePlace()
			}
			verdicts <- unproved{m, event.Status.Status}
		default:
			status, err := b.judge(ctx, part.node, m, *event.Status)
			part.note(err)
			tell(m, status, err)
		}
	}
	err := b.usable(ctx, part.index) // It may have gone while we waited for the uplink.
	if err == nil {
		err = part.node.streamBatch(ctx, transfers, pollWait, !b.trusting,
			func() { alive(); tell(nil, rest.TransferStatus{}, nil) },
			func(event rest.BatchEvent) { alive(); judge(event) })
		part.note(err)
	}
	if part.end(err); err != nil { // Otherwise the clock runs on, for a stream that ended without a word on some.
		silence.Stop()
		failAll(open, err, tell)
	}
	return err
}

// SubmitBatch sends up to [rest.BatchTransfersMax] transfers, and passes on the events of the next
// wait. Each is the node's word, but its index is in range and it has a status or a problem.
func (n Node) SubmitBatch(
	ctx context.Context, transfers []ledger.Transfer, wait time.Duration, receipts bool, each func(rest.BatchEvent),
) error {
	return n.streamBatch(ctx, transfers, wait, receipts, func() {}, each)
}

// streamBatch also calls alive for each of the comments with which a node fills a silence.
func (n Node) streamBatch(
	ctx context.Context, transfers []ledger.Transfer, wait time.Duration, receipts bool,
	alive func(), each func(rest.BatchEvent),
) error {
	body, err := json.Marshal(rest.Batch{Transfers: transfers})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wait+n.patience())
	defer cancel()
	path := fmt.Sprintf("/v1/transfers/batch?wait=%dms&receipt=%t", wait.Milliseconds(), receipts)
	stream, err := n.open(ctx, http.MethodPost, path, body, "text/event-stream")
	if err != nil {
		return err
	}
	defer stream.Close()
	lines := bufio.NewScanner(io.LimitReader(stream, answerBytesMax))
	lines.Buffer(nil, eventBytesMax)
	for left := eventsPerTransferMax * len(transfers); lines.Scan(); {
		if lines.Text() == "event: "+rest.EventProblem {
			return errors.New("it ended the stream early")
		} else if lines.Text() == ":" {
			alive()
		}
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data:")); found {
			var e rest.BatchEvent
			if left--; left < 0 || json.Unmarshal(data, &e) != nil || e.Index < 0 || e.Index >= len(transfers) ||
				e.Status == nil && e.Problem == nil {
				// A stream that is cut may end in half a line.
				return cmp.Or(lines.Err(), errors.New("its stream is not that of this batch"))
			}
			each(e)
		}
	}
	return lines.Err()
}
