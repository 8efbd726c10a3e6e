package httpapi

import (
	"errors"
	"io"
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/execution/pool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (s *Server) sendTransfer(w http.ResponseWriter, r *http.Request, call *heldCall) error {
	wish, err := receiptWishOf(r)
	if err != nil {
		return err
	}
	body, err := readBody(w, r)
	if err != nil {
		return err
	}
	var status rest.TransferStatus
	var expiresAtMs uint64
	err = s.turns.take(r.Context(), func() error {
		transfer, problem := rest.DecodeTransfer(body)
		if problem != nil {
			return problem
		}
		checked, err := s.Pool.Check(&transfer)
		if err != nil {
			return rest.InvalidTransfer(err)
		}
		expiresAtMs = max(transfer.ExpiresAtMs, 1) // Zero would mean not known.
		status, err = s.submit(checked, expiresAtMs)
		if wish.wanted && err == nil {
			wish.transfer = &transfer
			s.attachReceipt(&status, wish)
		}
		return err
	})
	if err != nil {
		return err
	}
	if call != nil && !status.Final {
		call.id, call.expiresAtMs, call.wish = status.ID, expiresAtMs, wish
		return s.hold(w, r, call)
	}
	return writeJSON(w, submittedCode(status), &status)
}

func submittedCode(status rest.TransferStatus) int {
	if status.Final {
		return http.StatusOK
	}
	return http.StatusAccepted
}

func readBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, bodyBytesMax))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, rest.NewProblem(rest.CodeMalformed, "the body is over %d bytes; send one transfer", bodyBytesMax).
			WithStatus(http.StatusRequestEntityTooLarge)
	} else if err != nil {
		return nil, rest.NewProblem(rest.CodeMalformed, "the body did not arrive whole; send it again")
	}
	return body, nil
}

// submit answers from the chain if that can, and otherwise offers the transfer to the pool.
func (s *Server) submit(checked *pool.Checked, expiresAtMs uint64) (rest.TransferStatus, error) {
	id := checked.ID()
	status, err := s.statusOf(id, expiresAtMs)
	if err != nil || status.Status != rest.Pending {
		if status.Reason == rest.ReasonExpired {
			s.Pool.NoteExpired(id, expiresAtMs) // So that asking by id gives the same verdict.
		}
		return status, err
	}
	const noVerdict = "this is no verdict, so send the same transfer again"
	switch err := s.Pool.Submit(checked); {
	case errors.Is(err, pool.ErrPastExpiry):
		if _, seen := s.Pool.Expiry(id); seen {
			return status, nil
		}
		return status, rest.NewProblem(rest.CodePastExpiry, "the expiry is behind this node's clock, %d, but not yet behind finalized time; %s for one",
			s.Clock.NowMs(), noVerdict)
	case errors.Is(err, pool.ErrExpiryTooFar):
		return status, rest.NewProblem(rest.CodeExpiryTooFar, "the expiry is more than an hour ahead of this node's clock, %d; %s within its last hour",
			s.Clock.NowMs(), noVerdict)
	case errors.Is(err, pool.ErrFeeTooLow):
		return status, rest.NewProblem(rest.CodeFeeTooLow, "the fee is below the minimum of %s; sign a transfer that pays that", s.Chain.Genesis().MinFee)
	case errors.Is(err, pool.ErrUnfunded):
		return status, rest.NewProblem(rest.CodeUnfunded, "the payer cannot cover this fee and those of its waiting transfers; %s once it is funded", noVerdict)
	case errors.Is(err, pool.ErrFull):
		return status, rest.NewProblem(rest.CodeBusy, "the pool is full, and this payer has its share of it; %s shortly", noVerdict)
	default:
		return status, err
	}
}

// statusOf is the one place where a status is decided. expiresAtMs is 0 for a caller who has only
// the id, and then a transfer that neither chain nor pool knows is an error.
func (s *Server) statusOf(id wire.Hash, expiresAtMs uint64) (rest.TransferStatus, error) {
	known := expiresAtMs != 0
	if !known {
		// The pool comes first, since a transfer leaves it only after the chain has it.
		expiresAtMs, known = s.Pool.Expiry(id)
	}
	fate, err := s.Chain.Fate(id, expiresAtMs)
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
		return status, rest.NewProblem(rest.CodeUnknownTransfer, "this node does not know the transfer, which is no verdict; send it again for its status")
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

func (s *Server) getTransfer(w http.ResponseWriter, r *http.Request, call *heldCall) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	wish, err := receiptWishOf(r)
	if err != nil {
		return err
	}
	var status rest.TransferStatus
	err = s.turns.take(r.Context(), func() (err error) {
		status, err = s.statusOf(id, 0)
		s.attachReceipt(&status, wish)
		return err
	})
	// An unknown transfer may be on its way from another node. A syncing node sends the client on at once.
	if call != nil && !status.Final && (err == nil || hasCode(err, rest.CodeUnknownTransfer)) {
		call.id, call.wish = id, wish
		return s.hold(w, r, call)
	}
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, &status)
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

func query(r *http.Request, name string) string {
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get(name)
}
