package httpapi

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// transferBytesMax is five times the largest transfer, which leaves room for any indentation.
const transferBytesMax = 4 << 10

func (s *Server) sendTransfer(c *call) error {
	body, err := c.readBody(transferBytesMax, "send one transfer")
	if err != nil {
		return err
	}
	poll, wish, err := s.optionsOf(c.r)
	if err != nil {
		return err
	}
	if s.offersEnough(body) {
		c.Favor()
	}
	q := &inquiry{wish: wish}
	err = c.Turn(c.r.Context(), func() error {
		transfer, problem := rest.DecodeTransfer(body)
		if problem != nil {
			return problem
		} else if s.outbid(c, &transfer) {
			return mempoolFull()
		}
		checked, err := s.Pool.Check(&transfer)
		if err != nil {
			return rest.InvalidTransfer(err)
		}
		s.take(c, q, checked, &transfer)
		return q.err
	})
	if err == nil && !q.status.Final {
		err = s.await(c, poll, []*inquiry{q}, nil)
	}
	if err = cmp.Or(err, q.err); err != nil {
		return err
	}
	return writeJSON(c.w, submittedCode(q.status), &q.status)
}

func (s *Server) optionsOf(r *http.Request) (poll longPoll, wish receiptWish, err error) {
	if poll, err = s.longPollOf(r); err == nil {
		wish, err = receiptWishOf(r)
	}
	return poll, wish, err
}

// offersEnough reports whether there is a backlog, and the body names a fee that would go before it.
// Such a payer may share an address with the flood, as behind a processor or a proxy.
func (s *Server) offersEnough(body []byte) bool {
	var offer struct {
		Fee ledger.Amount `json:"fee"`
	}
	suggested := s.Pool.SuggestedFee()
	return suggested > s.Pool.MinFee() && json.Unmarshal(body, &offer) == nil && offer.Fee >= suggested
}

// outbid reports whether a transfer can be refused unchecked. One that is in a block, or has expired,
// is not: its sender is asking for an outcome, and work that was accepted comes first.
func (s *Server) outbid(c *call, transfer *ledger.Transfer) bool {
	if transfer.ExpiresAtMs <= s.Clock.NowMs() || !s.Pool.Outbid(transfer) {
		return false
	}
	status, err := s.statusOf(c, transfer.ID(s.Chain.ChainID()), transfer.ExpiresAtMs)
	return err == nil && status.Status == rest.Pending
}

func mempoolFull() *rest.Problem {
	return rest.NewProblem(rest.CodeBusy,
		"the mempool is full of transfers that go before this one; this is no verdict, so send it again shortly")
}

// take submits a transfer, and makes q the inquiry about it.
func (s *Server) take(c *call, q *inquiry, checked *mempool.Checked, transfer *ledger.Transfer) {
	q.id, q.expiresAtMs = checked.ID(), max(transfer.ExpiresAtMs, 1) // Zero would mean not known.
	if q.status, q.err = s.submit(c, checked, q.expiresAtMs); q.err == nil && q.wish.wanted {
		q.wish.transfer = transfer
		s.attachReceipt(&q.status, q.wish)
	}
}

func submittedCode(status rest.TransferStatus) int {
	if status.Final {
		return http.StatusOK
	}
	return http.StatusAccepted
}

// submit answers from the chain if that can, and otherwise offers the transfer to the pool.
func (s *Server) submit(c *call, checked *mempool.Checked, expiresAtMs uint64) (rest.TransferStatus, error) {
	id := checked.ID()
	status, err := s.statusOf(c, id, expiresAtMs)
	if err != nil || status.Status != rest.Pending {
		if status.Reason == rest.ReasonExpired {
			s.Pool.NoteExpired(id, expiresAtMs) // So that asking by id gives the same verdict.
		}
		return status, err
	}
	const noVerdict = "this is no verdict, so send the same transfer again"
	switch err := s.Pool.Submit(checked); {
	case errors.Is(err, mempool.ErrPastExpiry):
		if _, seen := s.Pool.Expiry(id); seen {
			return status, nil
		}
		return status, rest.NewProblem(rest.CodePastExpiry, "the expiry is behind this node's clock, %d, but not yet behind finalized time; %s for one",
			s.Clock.NowMs(), noVerdict)
	case errors.Is(err, mempool.ErrExpiryTooFar):
		return status, rest.NewProblem(rest.CodeExpiryTooFar, "the expiry is more than an hour ahead of this node's clock, %d; %s within its last hour",
			s.Clock.NowMs(), noVerdict)
	case errors.Is(err, mempool.ErrFeeTooLow):
		return status, rest.NewProblem(rest.CodeFeeTooLow, "the fee is below this node's minimum of %s. The minimum can "+
			"fall, and this transfer could then be paid, so sign another only once this one has expired", s.Pool.MinFee())
	case errors.Is(err, mempool.ErrUnfunded):
		return status, rest.NewProblem(rest.CodeUnfunded, "the payer cannot cover this fee and those of its waiting transfers; %s once it is funded", noVerdict)
	case errors.Is(err, mempool.ErrFull):
		return status, mempoolFull()
	default:
		return status, err
	}
}

// statusOf is the one place where a status is decided. expiresAtMs is 0 for a caller who has only
// the id, and then a transfer that neither chain nor pool knows is an error.
func (s *Server) statusOf(c *call, id wire.Hash, expiresAtMs uint64) (rest.TransferStatus, error) {
	known := expiresAtMs != 0
	if !known {
		// The pool comes first, since a transfer leaves it only after the chain has it.
		expiresAtMs, known = s.Pool.Expiry(id)
	}
	if err := s.checkHistory(c, expiresAtMs); err != nil {
		return rest.TransferStatus{}, err
	}
	fate, err := s.Chain.TransferStatus(id, expiresAtMs)
	if err != nil {
		return rest.TransferStatus{}, refusal(err)
	}
	status := rest.TransferStatus{ID: id, Final: fate.Final()}
	if fate.Block != nil {
		status.Block = new(refOf(fate.Block))
	}
	switch {
	case fate.Expired:
		status.Status, status.Reason = rest.Rejected, rest.ReasonExpired
	case fate.Block == nil && !known:
		return status, rest.NewProblem(rest.CodeUnknownTransfer, "this node does not know the transfer, which is no verdict; "+
			"send it again for its status, or ask an archive if it is old")
	case fate.Block == nil:
		status.Status = rest.Pending
	case !status.Final:
		status.Status = rest.Included
	case fate.Outcome == ledger.Declined:
		status.Status, status.Reason = rest.Rejected, rest.ReasonInsufficientFunds
	default:
		status.Status = rest.Finalized
	}
	return status, nil
}

// checkHistory comes before a look-up. After a start, the first in each hour of history reads all the ids
// of that hour. Anyone can sign a transfer with any expiry, so that must not be done in a turn.
func (s *Server) checkHistory(c *call, expiresAtMs uint64) error {
	if expiresAtMs == 0 || expiresAtMs >= s.Clock.NowMs() || s.Chain.HistoryChecked(expiresAtMs) {
		return nil
	}
	return c.Chore(c.r.Context(), func() { s.Chain.CheckHistory(expiresAtMs) })
}

func (s *Server) getTransfer(c *call) error {
	id, err := parseID(c.r)
	if err != nil {
		return err
	}
	poll, wish, err := s.optionsOf(c.r)
	if err != nil {
		return err
	}
	q := &inquiry{id: id, wish: wish, wantsFields: true}
	if err := c.Turn(c.r.Context(), func() error { s.read(c, q); return nil }); err != nil {
		return err
	}
	// An unknown transfer may be on its way from another node. A syncing node sends the client on at once.
	if !q.status.Final && (q.err == nil || hasCode(q.err, rest.CodeUnknownTransfer)) {
		err = s.await(c, poll, []*inquiry{q}, nil)
	}
	if err = cmp.Or(err, q.err); err != nil {
		return err
	}
	return writeJSON(c.w, http.StatusOK, &q.status)
}

// fieldsOf returns a transfer that is waiting or in a block, or nil.
func (s *Server) fieldsOf(id wire.Hash) *ledger.Transfer {
	if waiting, found := s.Pool.Get(id); found {
		return &waiting
	}
	return s.Chain.Transfer(id)
}

func hasCode(err error, code rest.Code) bool {
	problem, ok := errors.AsType[*rest.Problem](err)
	return ok && problem.Code == code
}

func parseID(r *http.Request) (wire.Hash, error) {
	id, err := wire.ParseHash(r.PathValue("id"))
	if err != nil {
		return id, rest.NewProblem(rest.CodeMalformed, "that is not a transfer's id (%v); give 64 lower-case hex digits", err)
	}
	return id, nil
}
