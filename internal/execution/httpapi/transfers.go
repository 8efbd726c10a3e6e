package httpapi

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/pool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func (s *Server) sendTransfer(w http.ResponseWriter, r *http.Request, call *heldCall) error {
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
		return err
	})
	if err != nil {
		return err
	}
	if call != nil && !status.Final {
		call.id, call.expiresAtMs = status.ID, expiresAtMs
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
	var status rest.TransferStatus
	err = s.turns.take(r.Context(), func() (err error) {
		status, err = s.statusOf(id, 0)
		return err
	})
	// An unknown transfer may be on its way from another node. A syncing node sends the client on at once.
	if call != nil && !status.Final && (err == nil || hasCode(err, rest.CodeUnknownTransfer)) {
		call.id = id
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

func (s *Server) getReceipt(w http.ResponseWriter, r *http.Request) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	found, err := s.Chain.Prove(id)
	if errors.Is(err, chain.ErrNotFound) {
		return s.whyNoReceipt(id)
	} else if err != nil {
		return refusal(err)
	}
	proof := receipt.Proof{
		Index: found.Index, Block: found.Block.Header, Final: found.Finality.Header,
		OutcomePath: found.OutcomePath, AncestorPath: found.AncestorPath,
	}
	if err := wire.Unmarshal(found.Finality.Proof, &proof.Finality); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, receipt.New(s.Chain.ChainID(), &found.Transfer, found.Outcome, &proof))
}

func (s *Server) whyNoReceipt(id wire.Hash) error {
	status, err := s.statusOf(id, 0)
	if err != nil {
		return err
	}
	if status.Reason == rest.ReasonExpired {
		problem := rest.NewProblem(rest.CodeNoReceipt, "the transfer expired, so no block holds it; it is safe to sign a new one")
		problem.Retryable = false
		return problem
	}
	return rest.NewProblem(rest.CodeNoReceipt, "the transfer is not final yet; wait for that with /v1/transfers/{id}?wait=30s")
}

func (s *Server) getEra(w http.ResponseWriter, r *http.Request) error {
	era, err := strconv.ParseUint(r.PathValue("era"), 10, 64)
	if err != nil {
		return rest.NewProblem(rest.CodeMalformed, "that is not an era; give a whole number below 2^64")
	}
	proof, err := s.Chain.Era(era)
	if errors.Is(err, chain.ErrNotFound) {
		return rest.NewProblem(rest.CodeUnknownEra, "this node holds no proof that era %d has closed; ask later, or ask another node", era)
	} else if err != nil {
		return refusal(err)
	}
	return writeJSON(w, http.StatusOK, &rest.Era{Era: era, Proof: proof})
}

func query(r *http.Request, name string) string {
	if r.URL.RawQuery == "" {
		return ""
	}
	return r.URL.Query().Get(name)
}
