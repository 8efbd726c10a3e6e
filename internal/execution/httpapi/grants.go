package httpapi

import (
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// grantRoutes read grants, and list the grants and holds whose terms the node has seen.
func (s *Server) grantRoutes() []route {
	cursor := parameter{name: "cursor", in: "query", details: "The last page's next_cursor.", pattern: hashPattern}
	problems := []rest.Code{rest.CodeMalformed, rest.CodeBadAddress, rest.CodeNoFinalityYet, rest.CodeSyncing}
	const seen = " The ledger keeps only a hash of the terms, so a node lists those that it has seen in a block. Nothing proves that the list is whole."
	return []route{{
		id: "getGrants", method: http.MethodGet, path: "/v1/accounts/{address}/grants", handle: s.getGrants, claim: alwaysFinalized,
		summary:    "List an account's open grants",
		details:    "They are those under which others may act for it. The grant that founds an account is seen once it has been used." + seen,
		parameters: orFresh(addressParameter, cursor), answers: ok("A page.", rest.Grants{}), problems: problems,
	}, {
		id: "getGrant", method: http.MethodGet, path: "/v1/accounts/{address}/grants/{terms}", handle: s.getGrant, claim: alwaysFinalized,
		summary: "See whether a grant is open, and what is left of its limit",
		details: "It is as of the finalized block. For a proof, ask /v1/rows/{row}/proof for its id.",
		parameters: orFresh(addressParameter, parameter{
			name: "terms", in: "path", details: "The grant's encoding, which docs/bundles.md describes.", pattern: "^([0-9a-f]{2}){112,304}$",
		}),
		answers: ok("The grant's status.", rest.GrantStatus{}), problems: problems,
	}, {
		id: "getHolds", method: http.MethodGet, path: "/v1/accounts/{address}/holds", handle: s.getHolds, claim: alwaysFinalized,
		summary:    "List an account's open holds",
		details:    "They are those that it owns or may take, even after their deadlines." + seen,
		parameters: orFresh(addressParameter, cursor), answers: ok("A page.", rest.Holds{}), problems: problems,
	}}
}

func (s *Server) getGrant(w http.ResponseWriter, r *http.Request) error {
	owner, err := parseAddress(r)
	if err != nil {
		return err
	}
	var grant ledger.Grant
	if err := grant.ParseTerms(r.PathValue("terms")); err != nil {
		return rest.NewProblem(rest.CodeMalformed, "%v", err)
	}
	status, err := s.Chain.Grant(owner, &grant)
	if err != nil {
		return refusal(err)
	}
	status.Age = s.ageOf(query.ViewFinalized, status.Block.TimeMs)
	return writeJSON(w, http.StatusOK, &status)
}

func (s *Server) getGrants(w http.ResponseWriter, r *http.Request) error {
	owner, from, err := parseTermsQuery(r)
	if err != nil {
		return err
	}
	list, err := s.Chain.Grants(owner, from)
	if err != nil {
		return refusal(err)
	}
	list.Age = s.ageOf(query.ViewFinalized, list.Block.TimeMs)
	return writeJSON(w, http.StatusOK, &list)
}

func (s *Server) getHolds(w http.ResponseWriter, r *http.Request) error {
	account, from, err := parseTermsQuery(r)
	if err != nil {
		return err
	}
	list, err := s.Chain.Holds(account, from)
	if err != nil {
		return refusal(err)
	}
	list.Age = s.ageOf(query.ViewFinalized, list.Block.TimeMs)
	return writeJSON(w, http.StatusOK, &list)
}

func parseTermsQuery(r *http.Request) (account ledger.Address, from ledger.Row, err error) {
	if cursor := queryValue(r, "cursor"); cursor != "" && wire.DecodeHex(from[:], []byte(cursor)) != nil {
		return account, from, rest.NewProblem(rest.CodeMalformed, "cursor is %.80q; give the last page's next_cursor", cursor)
	}
	account, err = parseAddress(r)
	return account, from, err
}
