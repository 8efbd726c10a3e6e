package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	batchTransfers = 500
	// batchesMax is how many whole batches' transfers may be open at once. With a wait of 3 s that is over 2,500
	// payments a second. Each frees its own place, when it has a result or some node has refused it.
	batchesMax = 16
	// batchHedgeDelay is how long a node that has taken a batch has it to itself, if it is never silent for
	// [hedgeDelay]. It is longer than the usual wait, so that the other nodes are not given every batch as well.
	batchHedgeDelay = 6 * time.Second
	// batchPause is the least time between two calls to one node about one batch, as a busy node asks.
	batchPause    = time.Second
	eventBytesMax = 1 << 20
)

// Result is what [Client.Settle] would have returned for one of many transfers.
type Result struct {
	Status rest.TransferStatus
	Err    error
}

// SettleAll is [Client.Settle] for any number of transfers, which it sends in batches. It calls done
// once for each, as soon as it has its result, and never twice at a time. It returns when all have one.
// An error means that nothing was sent.
func (c *Client) SettleAll(ctx context.Context, transfers []ledger.Transfer, done func(index int, _ Result)) error {
	members := make([]*member, len(transfers))
	for i, transfer := range transfers {
		members[i] = &member{index: i, payment: payment{transfer: transfer}}
		if err := c.identify(ctx, &members[i].payment); err != nil {
			return fmt.Errorf("transfer %d: %w", i, err)
		}
		members[i].heard = newTally(members[i].id, len(c.nodes))
	}
	var batches sync.WaitGroup
	var reporting sync.Mutex
	places := make(chan struct{}, batchesMax*batchTransfers)
	for batch := range slices.Chunk(members, batchTransfers) {
		for _, m := range batch {
			places <- struct{}{}
			m.freePlace = sync.OnceFunc(func() { <-places })
		}
		batches.Go(func() {
			c.sendBatch(ctx, batch, func(m *member, result Result) {
				reporting.Lock()
				defer reporting.Unlock()
				done(m.index, result)
				m.freePlace()
			})
		})
	}
	batches.Wait()
	return nil
}

// member is a payment in a batch. Only the batch's own goroutine touches heard, or sets closed.
type member struct {
	payment
	index  int
	heard  tally
	closed atomic.Bool
	// freePlace may be called again.
	freePlace func()
}

// A memberReport with no member is only a sign of life.
type memberReport struct {
	*member
	report
}

// sendBatch offers a batch to the preferred node, and what is left of it to all the others once
// that node has failed, refused any of it, stayed silent or had its time.
func (c *Client) sendBatch(ctx context.Context, batch []*member, done func(*member, Result)) {
	calls, release := outlast(ctx)
	defer release()
	reports, over := make(chan memberReport), make(chan struct{})
	defer close(over)
	order, started, open := c.order(), 0, len(batch)
	start := func(count int) {
		for ; started < count; started++ {
			go c.offerBatch(calls, order[started], batch, reports, over)
		}
	}
	finish := func(m *member, result Result) {
		if !m.closed.Swap(true) {
			open--
			done(m, result)
		}
	}

	silence, hedge := time.NewTimer(hedgeDelay), time.After(batchHedgeDelay)
	for start(1); open > 0 && ctx.Err() == nil; {
		select {
		case r := <-reports:
			if silence.Reset(hedgeDelay); r.member == nil {
				continue
			} else if r.status.Final {
				c.prefer(r.report.index)
				finish(r.member, Result{Status: r.status})
			} else if ctx.Err() == nil { // A call that we cut short would hide what the node really said.
				if r.heard.add(r.report); r.heard.refused() {
					finish(r.member, Result{r.heard.status, r.heard.refusal(c)})
				}
			}
			if hasCode(r.err, rest.CodeUnfunded, rest.CodeFeeTooLow) {
				r.freePlace() // A liar that takes it can keep it open until it expires.
			}
			if r.err != nil {
				start(len(order))
			}
		case <-silence.C:
			start(len(order))
		case <-hedge:
			start(len(order))
		case <-ctx.Done():
		}
	}
	for _, m := range batch {
		if !m.closed.Load() {
			finish(m, Result{m.heard.status, m.heard.unknown(c)})
		}
	}
}

// offerBatch keeps sending one node the members that have no result yet. A node that has no room holds them
// without a word on any, so it is silent only once its signs of life have stopped.
func (c *Client) offerBatch(
	ctx context.Context, i int, batch []*member, reports chan<- memberReport, over <-chan struct{},
) {
	pass := func(m *member, status rest.TransferStatus, err error) {
		select {
		case reports <- memberReport{m, report{i, status, err}}:
		case <-over:
		}
	}
	silence := time.AfterFunc(refusalPatience, func() {
		for _, m := range batch {
			pass(m, rest.TransferStatus{}, errSilent)
		}
	})
	defer silence.Stop()
	tell := func(m *member, status rest.TransferStatus, err error) {
		silence.Reset(refusalPatience)
		pass(m, status, err)
	}
	for open := slices.Clone(batch); ; {
		pause := time.After(batchPause)
		if open = slices.DeleteFunc(open, func(m *member) bool { return m.closed.Load() }); len(open) == 0 {
			return
		}
		if err := c.submitBatch(ctx, i, open, tell); err != nil {
			for _, m := range open {
				tell(m, rest.TransferStatus{}, err)
			}
		}
		select {
		case <-pause:
		case <-over:
			return
		}
	}
}

// submitBatch makes one call, and judges each event of its stream as if it answered a single call.
func (c *Client) submitBatch(
	ctx context.Context, i int, open []*member, tell func(*member, rest.TransferStatus, error),
) error {
	if err := c.usable(ctx, i); err != nil {
		return err
	}
	transfers := make([]ledger.Transfer, len(open))
	for n, m := range open {
		transfers[n] = m.transfer
	}
	alive := func() { tell(nil, rest.TransferStatus{}, nil) }
	return c.nodes[i].streamBatch(ctx, transfers, pollWait, !c.trusting, alive, func(event rest.BatchEvent) {
		switch m := open[event.Index]; {
		case m.closed.Load():
		case event.Problem != nil:
			tell(m, rest.TransferStatus{}, printableProblem(event.Problem))
		default:
			status, err := c.judge(ctx, c.nodes[i], &m.payment, *event.Status)
			tell(m, status, err)
		}
	})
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
	ctx, cancel := context.WithTimeout(ctx, wait+answerTimeout)
	defer cancel()
	path := fmt.Sprintf("/v1/transfers/batch?wait=%dms&receipt=%t", wait.Milliseconds(), receipts)
	stream, err := n.open(ctx, http.MethodPost, path, body, "text/event-stream")
	if err != nil {
		return err
	}
	defer stream.Close()
	lines := bufio.NewScanner(io.LimitReader(stream, answerBytesMax))
	lines.Buffer(nil, eventBytesMax)
	for left := 2 * len(transfers); lines.Scan(); {
		if lines.Text() == "event: "+rest.EventProblem {
			return errors.New("it ended the stream early")
		} else if lines.Text() == ":" {
			alive()
		}
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data:")); found {
			var e rest.BatchEvent
			if left--; left < 0 || json.Unmarshal(data, &e) != nil || e.Index < 0 || e.Index >= len(transfers) ||
				e.Status == nil && e.Problem == nil {
				return errors.New("its stream is not that of this batch")
			}
			each(e)
		}
	}
	return lines.Err()
}
