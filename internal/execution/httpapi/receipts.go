package httpapi

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// eraChangesMax keeps an answer to some milliseconds of work. Each change is found by reading a whole set.
const eraChangesMax = 16

var receiptParameter = parameter{
	name: "receipt", in: "query", pattern: "^(true|false)$", example: "true",
	details: "With true, a final status carries its receipt, if the node can make one.",
}

func (s *Server) receiptRoutes() []route {
	problems := []rest.Code{
		rest.CodeMalformed, rest.CodeUnknownTransfer, rest.CodeNoReceipt, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
	}
	return []route{{
		id: "getReceipt", method: http.MethodGet, path: "/v1/transfers/{id}/receipt", serve: s.getReceipt,
		summary: "Prove a final outcome",
		details: "The receipt proves that the transfer was applied, was declined, or expired without being included.",
		parameters: []parameter{idParameter, {
			name: "transfer", in: "query",
			details: "The signed transfer, as the JSON that was sent. No block holds one that expired, so that proof needs it.",
		}},
		answers:  ok("The receipt.", rest.Receipt{}),
		problems: problems,
	}, {
		id: "askReceipt", method: http.MethodPost, path: "/v1/receipts", serve: s.askReceipt,
		summary: "Prove the outcome of a transfer that is given",
		details: "It is the call above with the transfer as its body, since a bundle may be too long for a URL. It submits nothing. " +
			"A bundle that lacks signatures makes no valid receipt, but its proof still shows that it has expired.",
		body:     ledger.Transfer{},
		answers:  ok("The receipt.", rest.Receipt{}),
		problems: problems,
	}, {
		id: "getFinality", method: http.MethodGet, path: "/v1/finality", serve: s.getFinality, claim: s.claimFrom("height"),
		summary: "Tie a block to the newest finalization",
		details: "This renews an old receipt, whose signers have been replaced. " +
			"A node that has pruned the block can still answer, and one that never had it asks its peers.",
		parameters: []parameter{
			{name: "height", in: "query", details: "The block. By default, the finalized one.", pattern: numberPattern, example: "0"},
		},
		answers: ok("The proof.", rest.Finality{}),
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeUnknownBlock, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getEras", method: http.MethodGet, path: "/v1/eras", handle: s.getEras,
		summary: "Follow the validator set",
		details: "Each change closes one era, and gives the next set as a difference from that era's.",
		parameters: []parameter{
			{name: "from", in: "query", details: "The era whose set the caller holds. By default, 0.", pattern: numberPattern, example: "0"},
		},
		answers:  ok("The next changes, if there are any.", rest.Eras{}),
		problems: []rest.Code{rest.CodeMalformed, rest.CodeUnknownEra, rest.CodeSyncing},
	}, {
		id: "getEra", method: http.MethodGet, path: "/v1/eras/{era}", handle: s.getEra,
		summary:    "Read a whole validator set",
		details:    "The proof that closes an era names the next era's validators. From a node that you trust, it is a checkpoint.",
		parameters: []parameter{{name: "era", in: "path", details: "The era that is closed.", pattern: numberPattern, example: "0"}},
		answers:    ok("The proof.", rest.Era{}),
		problems:   []rest.Code{rest.CodeMalformed, rest.CodeUnknownEra, rest.CodeSyncing},
	}}
}

// receiptWish is a caller's ?receipt=, with the transfer if the caller sent one.
type receiptWish struct {
	wanted   bool
	transfer *ledger.Transfer
}

func receiptWishOf(r *http.Request) (receiptWish, error) {
	wanted, err := truthIn(r, "receipt")
	return receiptWish{wanted: wanted}, err
}

func truthIn(r *http.Request, name string) (bool, error) {
	text := queryValue(r, name)
	if text != "" && text != "true" && text != "false" {
		return false, rest.NewProblem(rest.CodeMalformed, "%s is %.24q; give true or false", name, text)
	}
	return text == "true", nil
}

// attachReceipt gives a final status its receipt, if that is wanted and cheap. The receipt of an
// old block means reading and hashing the block, so it is left to the route that is metered for that.
func (s *Server) attachReceipt(status *rest.TransferStatus, wish receiptWish) {
	if wish.wanted && status.Final {
		status.Receipt, _ = s.Chain.ProveRecent(status.ID, wish.transfer) // Without one, the caller asks for it.
	}
}

func (s *Server) getReceipt(c *call) error {
	id, err := parseID(c.r)
	if err != nil {
		return err
	}
	text := queryValue(c.r, "transfer")
	if text == "" {
		return s.answerReceipt(c, id, nil)
	}
	given, problem := rest.DecodeTransfer([]byte(text))
	if problem != nil || given.ID(s.Chain.ChainID()) != id {
		return notThatTransfer()
	}
	return s.answerReceipt(c, id, &given)
}

func (s *Server) askReceipt(c *call) error {
	body, err := c.readBody(transferBytesMax, "send one transfer")
	if err != nil {
		return err
	}
	given, problem := rest.DecodeTransfer(body)
	if problem != nil {
		return notThatTransfer()
	}
	return s.answerReceipt(c, given.ID(s.Chain.ChainID()), &given)
}

func notThatTransfer() error {
	return rest.NewProblem(rest.CodeMalformed, "transfer is not the signed transfer with that id; give the JSON that was sent")
}

// answerReceipt takes the transfer with that id, whose signature is unchecked, or nil.
func (s *Server) answerReceipt(c *call, id wire.Hash, transfer *ledger.Transfer) error {
	expiresAtMs, _ := s.Pool.Expiry(id)
	if transfer != nil {
		expiresAtMs = max(transfer.ExpiresAtMs, 1)
	}
	if err := s.checkHistory(c, expiresAtMs); err != nil {
		return err
	}
	return c.answer(c.Turn, func(w http.ResponseWriter) error {
		if transfer == nil {
			expiresAtMs = 0
		} else if transfer.Bundle == nil && !transfer.Verify(id) { // A bundle may have expired for want of signatures.
			return notThatTransfer()
		}
		found, err := s.Chain.Prove(id, transfer)
		if errors.Is(err, blocktree.ErrNotFound) {
			return s.whyNoReceipt(id, expiresAtMs)
		} else if err != nil {
			return refusal(err)
		}
		return writeJSON(w, http.StatusOK, found)
	})
}

func (s *Server) whyNoReceipt(id wire.Hash, expiresAtMs uint64) error {
	status, _, err := s.statusOf(id, expiresAtMs, false)
	switch why := s.recency().WhyNoDenial(); {
	case hasCode(err, rest.CodeUnknownTransfer) && !why.IsZero():
		return syncing(why)
	case err != nil:
		return err
	case status.Reason != rest.ReasonExpired:
		return rest.NewProblem(rest.CodeNoReceipt, "the transfer is not final yet; wait for that with /v1/transfers/{id}?wait=30s")
	case expiresAtMs != 0:
		return rest.NewProblem(rest.CodeNoReceipt, "the transfer expired, but no finalized header covers its expiry yet; ask again shortly")
	}
	problem := rest.NewProblem(rest.CodeNoReceipt, "the transfer expired, so no block holds it; give it as ?transfer= for the proof")
	problem.Retryable = false
	return problem
}

func (s *Server) getFinality(c *call) error {
	height, err := numberIn(c.r, "height", query.Newest)
	if err != nil {
		return err
	}
	var leaf wire.Hash
	var ancestry *receipt.Ancestry
	var lacking error
	err = c.Turn(c.r.Context(), func() error {
		leaf, ancestry, lacking = s.Chain.ProveAncestry(height)
		return nil
	})
	if err != nil {
		return err
	}
	if errors.Is(lacking, blocktree.ErrNoHistory) && s.BorrowAncestry != nil {
		leaf, ancestry, lacking = s.BorrowAncestry(c.r.Context(), height) // Between turns, since it waits for peers.
	}
	if lacking != nil {
		return blockRefusal(lacking)
	}
	return c.answer(c.Turn, func(w http.ResponseWriter) error {
		return writeJSON(w, http.StatusOK, &rest.Finality{Leaf: leaf, Proof: wire.MustMarshal(ancestry)})
	})
}

func (s *Server) getEras(w http.ResponseWriter, r *http.Request) error {
	from, err := numberIn(r, "from", 0)
	if err != nil {
		return err
	}
	changes, current, err := s.Chain.EraChanges(from, eraChangesMax)
	if err != nil {
		return eraRefusal(from, err)
	}
	answer := rest.Eras{BeaconID: s.beaconID(), Current: current, Changes: make([]wire.Bytes, len(changes)), Notice: s.notice()}
	for i, change := range changes {
		answer.Changes[i] = wire.MustMarshal(change)
	}
	return writeJSON(w, http.StatusOK, &answer)
}

// beaconID is zero while there is no beacon genesis.
func (s *Server) beaconID() (id wire.Hash) {
	if settings := s.Chain.Settings(); settings != nil && settings.Beacon != nil {
		id = wire.Hash(beacon.NewID(s.Chain.ChainID(), settings.Beacon))
	}
	return id
}

func (s *Server) getEra(w http.ResponseWriter, r *http.Request) error {
	era, err := strconv.ParseUint(r.PathValue("era"), 10, 64)
	if err != nil {
		return rest.NewProblem(rest.CodeMalformed, "that is not an era; give a whole number below 2^64")
	}
	id := s.beaconID() // First, since a chain that has only just replaced another has no proof to give.
	proof, err := s.Chain.Era(era)
	if err != nil {
		return eraRefusal(era, err)
	}
	return writeJSON(w, http.StatusOK, &rest.Era{BeaconID: id, Era: era, Proof: proof})
}

func eraRefusal(era uint64, err error) error {
	if errors.Is(err, blocktree.ErrNotFound) {
		return rest.NewProblem(rest.CodeUnknownEra, "this node holds no proof that era %d has closed; ask later, or ask another node", era)
	}
	return refusal(err)
}

func numberIn(r *http.Request, name string, otherwise uint64) (uint64, error) {
	text := queryValue(r, name)
	if text == "" {
		return otherwise, nil
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, rest.NewProblem(rest.CodeMalformed, "%s is %.24q; give a whole number below 2^64", name, text)
	}
	return number, nil
}
