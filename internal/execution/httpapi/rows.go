package httpapi

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// rowRoutes read the parts of the state that are not accounts.
func (s *Server) rowRoutes() []route {
	return []route{{
		id: "getHold", method: http.MethodGet, path: "/v1/holds/{id}", handle: s.getHold, claim: alwaysFinalized,
		summary: "See whether a hold is open",
		details: "It is as of the finalized block. The ledger keeps only a hash of a hold's terms, so give them all. " +
			"The entry that opened it, in the feeds of its owner and its taker, has them.",
		parameters: orFresh(
			parameter{name: "id", in: "path", details: "The hold's id.", pattern: hashPattern},
			parameter{name: "owner", in: "query", details: "Whose money it is.", pattern: addressPattern},
			parameter{name: "taker", in: "query", details: "Who may capture it.", pattern: addressPattern},
			parameter{name: "amount", in: "query", details: "How much is held.", pattern: numberPattern},
			parameter{name: "deadline_ms", in: "query", details: "The last time at which it can be captured.", pattern: numberPattern}),
		answers:  ok("The hold's status.", rest.HoldStatus{}),
		problems: []rest.Code{rest.CodeMalformed, rest.CodeNoFinalityYet, rest.CodeSyncing},
	}, {
		id: "getRowProof", method: http.MethodGet, path: "/v1/rows/{row}/proof", handle: s.getRowProof, claim: alwaysFinalized, provesRow: true,
		summary:    "Prove a hold, a grant, or a sale's refunds",
		details:    "It is a balance's proof, for any row of the state. docs/bundles.md says which row holds what.",
		parameters: orFresh(parameter{name: "row", in: "path", details: "The row's key.", pattern: hashPattern}),
		answers:    ok("The proof; docs/api.md says how to check it.", rest.BalanceProof{}),
		problems:   []rest.Code{rest.CodeMalformed, rest.CodeNoFinalityYet, rest.CodeSyncing},
	}}
}

func (s *Server) getRowProof(w http.ResponseWriter, r *http.Request) error {
	row, err := wire.ParseHash(r.PathValue("row"))
	if err != nil {
		return rest.NewProblem(rest.CodeMalformed, "that is not a row's key (%v); give 64 lower-case hex digits", err)
	}
	return s.proveRow(w, ledger.Row(row))
}

func (s *Server) getHold(w http.ResponseWriter, r *http.Request) error {
	hold, err := parseHold(r)
	if err != nil {
		return rest.NewProblem(rest.CodeMalformed, "give the hold's id, owner, taker, amount and deadline_ms: %.200s", err.Error())
	}
	held, at, err := s.Chain.ReadRow(hold.Row())
	if err != nil {
		return refusal(err)
	}
	return writeJSON(w, http.StatusOK, &rest.HoldStatus{Hold: hold, Open: held > 0, Block: at, Age: s.ageOf(query.ViewFinalized, at.TimeMs)})
}

func parseHold(r *http.Request) (hold ledger.Hold, err error) {
	hold.DeadlineMs, err = strconv.ParseUint(queryValue(r, "deadline_ms"), 10, 64)
	err = errors.Join(
		hold.ID.UnmarshalText([]byte(r.PathValue("id"))),
		hold.Owner.UnmarshalText([]byte(queryValue(r, "owner"))),
		hold.Taker.UnmarshalText([]byte(queryValue(r, "taker"))),
		hold.Amount.UnmarshalText([]byte(queryValue(r, "amount"))),
		err)
	return hold, err
}
