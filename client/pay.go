package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// pollWait is how long a node is asked to hold a call while the transfer is not final.
	pollWait = 8 * time.Second
	// retryPause is the least time between two calls to one node about one transfer.
	retryPause = 250 * time.Millisecond
	// refusalPatience is how long a silent node is waited for, when the others have refused or included the transfer.
	// It runs from when that node is asked, since a liar that is asked first can choose that moment.
	refusalPatience = 2 * time.Second
)

// ErrUnknown means that the outcome is not proved yet. The transfer may still apply: settle the
// same one again, and do not sign another.
var ErrUnknown = errors.New("the outcome is not known yet")

var errSilent = errors.New("it has not answered")

// Settle sends a transfer until its outcome is proved final, which includes being rejected. The
// status then has the receipt, unless the nodes are trusted.
//
// If ctx ends first, the error is [ErrUnknown] with what each node last said, and the status is not
// final. The same comes early if no node takes the transfer because its payer cannot cover the fee,
// or the fee is too low, unless another asks for it again. Any other error means that this call sent nothing.
func (c *Client) Settle(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	return c.send(ctx, &payment{transfer: transfer, wait: pollWait})
}

// Include is [Client.Settle] for the time before the handoff, when nothing is final: it also returns
// once a node says that a block holds the transfer. That has no proof, and the block may be orphaned. The other
// nodes are first sent the transfer too, and may prove an outcome or say that it was declined. A silent one costs two seconds.
//
// If that block declined the transfer, the status has WouldDecline and the error is [ErrUnknown].
func (c *Client) Include(ctx context.Context, transfer ledger.Transfer) (rest.TransferStatus, error) {
	status, err := c.send(ctx, &payment{transfer: transfer, wait: retryPause, untilIncluded: true})
	if err == nil && status.WouldDecline {
		err = fmt.Errorf("%w: its block declined the transfer, so the money has not moved, but that block may be undone",
			ErrUnknown)
	}
	return status, err
}

// payment is one transfer on its way, which does not change once it has been sent.
type payment struct {
	transfer      ledger.Transfer
	id            wire.Hash
	wait          time.Duration
	untilIncluded bool
	// insistent is for a transfer that is given up only if every node refuses it.
	insistent bool
}

// report is what one call to one node came to. Its status is final only on proof.
type report struct {
	index  int
	status rest.TransferStatus
	err    error
}

// send offers the payment to the preferred node, and to all the others as well once that one has
// failed or had its time. The first proof ends it, so a node can hold a payment up only for [hedgeDelay].
func (c *Client) send(ctx context.Context, p *payment) (rest.TransferStatus, error) {
	if err := c.identify(ctx, p); err != nil {
		return rest.TransferStatus{}, err
	}
	calls, release := outlast(ctx)
	defer release()
	reports, over := make(chan report), make(chan struct{})
	defer close(over)
	order, started := c.order(), 0
	start := func(count int) {
		for ; started < count; started++ {
			go c.offer(calls, order[started], p, reports, over)
		}
	}

	heard := newTally(p.id, len(order))
	hedge := time.After(hedgeDelay)
	var included *rest.TransferStatus // It has no proof, so it stands only once the others have had their say.
	for start(1); !heard.refused() || p.insistent && !heard.unanimous(); {
		select {
		case r := <-reports:
			if r.status.Final {
				c.prefer(r.index)
				return r.status, nil
			}
			if p.untilIncluded && r.status.Status == rest.Included && (included == nil || r.status.WouldDecline) {
				included = &r.status
			}
			if ctx.Err() == nil { // A call that we cut short would hide what the node really said.
				heard.add(r)
			}
			if included != nil || r.err != nil {
				start(len(order))
			}
		case <-hedge:
			start(len(order))
		case <-ctx.Done():
			return *cmp.Or(included, &heard.status), heard.unknown(c)
		}
		if included != nil && !slices.Contains(heard.last, nil) {
			return *included, nil
		}
	}
	return heard.status, heard.refusal(c)
}

// identify checks a transfer. A node's word that the bytes are bad is no verdict, but our own check is.
func (c *Client) identify(ctx context.Context, p *payment) error {
	if err := c.renew(ctx); err != nil {
		return err
	}
	for c.ChainID().IsZero() {
		if _, err := c.Status(ctx); err != nil && !sleep(ctx, retryPause) {
			return fmt.Errorf("%w: %w", ErrUnknown, err)
		}
	}
	if p.id = p.transfer.ID(c.ChainID()); !p.transfer.Verify(p.id) {
		return fmt.Errorf("%w: the transfer was altered, or signed for a chain other than %s",
			ledger.ErrBadSignature, c.ChainID().Short())
	}
	return p.transfer.Check()
}

// offer keeps sending the payment to one node. The first call asks for no wait, so that a node that
// has taken the transfer can be told from one that is frozen.
func (c *Client) offer(ctx context.Context, i int, p *payment, reports chan<- report, over <-chan struct{}) {
	tell := func(r report) (heard bool) {
		select {
		case reports <- r:
			return true
		case <-over:
			return false
		}
	}
	silence := time.AfterFunc(refusalPatience, func() { tell(report{index: i, err: errSilent}) })
	for node, wait := c.nodes[i], time.Duration(0); ; wait = p.wait {
		pause := time.After(retryPause)
		status, err := rest.TransferStatus{}, c.usable(ctx, i)
		if err == nil {
			status, err = c.submit(ctx, node, p, wait)
			node = node.after(err)
		}
		if silence.Stop(); !tell(report{i, status, err}) || status.Final {
			return
		}
		if wait > 0 || err != nil {
			select {
			case <-pause:
			case <-over:
				return
			}
		}
	}
}

// submit makes one call.
func (c *Client) submit(
	ctx context.Context, node Node, p *payment, wait time.Duration,
) (none rest.TransferStatus, _ error) {
	path := "/v1/transfers?receipt=true"
	if c.trusting {
		path = "/v1/transfers"
	}
	claim, err := node.submit(ctx, path, p.transfer, wait)
	if err != nil {
		return none, err
	}
	return c.judge(ctx, node, p, claim)
}

// judge passes on only what is proved of a node's answer, or is labelled not final.
func (c *Client) judge(
	ctx context.Context, node Node, p *payment, claim rest.TransferStatus,
) (none rest.TransferStatus, _ error) {
	verdict := claim.Status == rest.Finalized && claim.Block != nil || claim.Status == rest.Rejected
	switch {
	case claim.ID != p.id:
		return none, fmt.Errorf("it answered for transfer %s", claim.ID.Short())
	case claim.Final != verdict:
		return none, errors.New("its answer contradicts itself")
	case claim.Final && c.trusting:
		return claim, nil
	case claim.Final:
		proved, err := c.verifier.Prove(ctx, node, &p.transfer, claim.Receipt)
		if err != nil {
			return none, fmt.Errorf("it calls the transfer %s, and has not proved it: %w", claim.Status, err)
		}
		return statusOf(&proved.Receipt), nil
	case claim.Status == rest.Included && claim.Block != nil:
		claim.Block.View = rest.ViewHead
		return rest.TransferStatus{ID: p.id, Status: rest.Included, Block: claim.Block, WouldDecline: claim.WouldDecline}, nil
	}
	return rest.TransferStatus{ID: p.id, Status: rest.Pending}, nil
}

// statusOf reads the status from a proved receipt, and so takes nothing from the node's own verdict.
func statusOf(proved *rest.Receipt) rest.TransferStatus {
	status := rest.TransferStatus{ID: proved.ID, Status: rest.Rejected, Final: true, Receipt: proved}
	switch proved.Outcome {
	case rest.Applied:
		status.Status, status.Block = rest.Finalized, &proved.Block
	case rest.Declined:
		status.Reason, status.Block = rest.ReasonDeclined(proved.Transfer.Payee), &proved.Block
	case rest.Expired:
		status.Reason = rest.ReasonExpired
	}
	return status
}

// tally is what the nodes have said of a payment that is not final.
type tally struct {
	last   []*report // For each node; nil until it has answered, failed or fallen silent.
	taken  bool      // Some node has said that it holds the transfer.
	status rest.TransferStatus
}

func newTally(id wire.Hash, nodes int) tally {
	return tally{last: make([]*report, nodes), status: rest.TransferStatus{ID: id, Status: rest.Pending}}
}

func (t *tally) add(r report) {
	if errors.Is(r.err, errSilent) && t.last[r.index] != nil {
		return
	}
	if t.last[r.index] = &r; r.err == nil {
		t.taken, t.status = true, r.status
	}
}

// refused reports whether waiting is of no use: no node has taken the transfer, and one has refused
// it for a reason that only the payer can mend. That one may lie, so a node that asks for it again is heard out.
func (t *tally) refused() bool {
	if t.taken || slices.Contains(t.last, nil) {
		return false
	}
	said := func(codes ...rest.Code) bool {
		return slices.ContainsFunc(t.last, func(r *report) bool { return hasCode(r.err, codes...) })
	}
	return said(rest.CodeUnfunded, rest.CodeFeeTooLow) && !said(rest.CodeBusy, rest.CodePastExpiry)
}

// unanimous reports whether every upgraded node has refused the transfer.
func (t *tally) unanimous() bool {
	return !slices.ContainsFunc(t.last, func(r *report) bool {
		return r == nil || !hasCode(r.err, rest.CodeUnfunded, rest.CodeFeeTooLow) && !errors.Is(r.err, errLegacy)
	})
}

func (t *tally) unknown(c *Client) error { return fmt.Errorf("%w: %w", ErrUnknown, t.reasons(c)) }

func (t *tally) refusal(c *Client) error {
	return fmt.Errorf("%w: no node takes the transfer for now. Fund the payer if it is unfunded, and send "+
		"this same transfer again. Sign another only once this one is rejected: %w", ErrUnknown, t.reasons(c))
}

func (t *tally) reasons(c *Client) (all error) {
	for i, r := range t.last {
		why := errSilent
		if r != nil && r.err != nil {
			why = r.err
		} else if r != nil {
			why = fmt.Errorf("the transfer is %s", r.status.Status)
		}
		all = errors.Join(all, c.blame(i, why))
	}
	return all
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, span time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(span):
		return true
	}
}
