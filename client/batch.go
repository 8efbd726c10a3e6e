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
	up := newUplink(c.nodes)
	for batch := range slices.Chunk(members, batchTransfers) {
		for _, m := range batch {
			places <- struct{}{}
			m.freePlace = sync.OnceFunc(func() { <-places })
		}
		batches.Go(func() {
			c.sendBatch(ctx, batch, up, func(m *member, result Result) {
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
	sent   bool // To any node. The uplink's lock guards it.
	// freePlace may be called again.
	freePlace func()
}

func (m *member) isClosed() bool { return m.closed.Load() }

// A memberReport with no member is only a sign of life.
type memberReport struct {
	*member
	report
}

// sendBatch offers a batch to the preferred node, and what is left of it to all the others once
// that node has failed, refused any of it, stayed silent or had its time.
func (c *Client) sendBatch(ctx context.Context, batch []*member, up *uplink, done func(*member, Result)) {
	calls, release := outlast(ctx)
	defer release()
	reports, over := make(chan memberReport), make(chan struct{})
	defer close(over)
	order, started, open := c.order(), 0, len(batch)
	start := func(count int) {
		for ; started < count; started++ {
			i := order[started]
			go c.offerBatch(calls, i, batch, up, func(m *member, status rest.TransferStatus, err error) {
				select {
				case reports <- memberReport{m, report{i, status, err}}:
				case <-over:
				}
			}, over)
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
			// Neither is a backlog, and both can stay open for long: one that is in a block until the handoff,
			// and one that is refused until it expires, if a liar takes it.
			if r.status.Status == rest.Included || hasCode(r.err, rest.CodeUnfunded, rest.CodeFeeTooLow) {
				r.freePlace()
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
		if !m.isClosed() {
			finish(m, Result{m.heard.status, m.heard.unknown(c)})
		}
	}
}

// offerBatch keeps sending one node the members that have no result yet, in as many calls as the uplink needs.
func (c *Client) offerBatch(
	ctx context.Context, i int, batch []*member, up *uplink, tell func(*member, rest.TransferStatus, error),
	over <-chan struct{},
) {
	for open := slices.Clone(batch); ; {
		pause := time.After(batchPause)
		if open = slices.DeleteFunc(open, (*member).isClosed); len(open) == 0 {
			return
		}
		silence := time.AfterFunc(refusalPatience, func() { failAll(batch, errSilent, tell) })
		err := c.usable(ctx, i)
		if silence.Stop(); err != nil {
			failAll(open, err, tell)
		}
		var calls sync.WaitGroup
		for left := slices.Clone(open); err == nil && len(left) > 0; {
			var part upload
			if part, left = up.admit(i, left); len(part.members) > 0 {
				calls.Go(func() { c.submitBatch(ctx, part, tell) })
			}
		}
		calls.Wait()
		select {
		case <-pause:
		case <-over:
			return
		}
	}
}

func failAll(members []*member, why error, tell func(*member, rest.TransferStatus, error)) {
	for _, m := range members {
		if !m.isClosed() {
			tell(m, rest.TransferStatus{}, why)
		}
	}
}

// submitBatch makes one call, and judges each event of its stream as if it answered a single call. A node that
// has no room holds the members without a word on any, so it is silent only once its signs of life have stopped.
func (c *Client) submitBatch(ctx context.Context, part upload, tell func(*member, rest.TransferStatus, error)) {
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
	judge := func(event rest.BatchEvent) {
		switch m := open[event.Index]; {
		case m.isClosed():
		case event.Problem != nil:
			tell(m, rest.TransferStatus{}, printableProblem(event.Problem))
		default:
			status, err := c.judge(ctx, part.node, &m.payment, *event.Status)
			part.note(err)
			tell(m, status, err)
		}
	}
	err := c.usable(ctx, part.index) // It may have gone while we waited for the uplink.
	if err == nil {
		err = part.node.streamBatch(ctx, transfers, pollWait, !c.trusting,
			func() { alive(); tell(nil, rest.TransferStatus{}, nil) },
			func(event rest.BatchEvent) { alive(); judge(event) })
		part.note(err)
	}
	if part.end(err); err != nil { // Otherwise the clock runs on, for a stream that ended without a word on some.
		silence.Stop()
		failAll(open, err, tell)
	}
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
				// A stream that is cut may end in half a line.
				return cmp.Or(lines.Err(), errors.New("its stream is not that of this batch"))
			}
			each(e)
		}
	}
	return lines.Err()
}
