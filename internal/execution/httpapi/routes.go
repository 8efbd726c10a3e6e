package httpapi

import (
	"net/http"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// route is one call: how it is served, and how it is described.
type route struct {
	id, method, path string
	summary, details string
	parameters       []parameter
	body             any // A value of the request's type.
	answers          []answer
	problems         []rest.Code // Besides busy and malformed, which any call may give.

	// claim, if set, says what the answer will claim of the present. It may wait for a block.
	claim func(*call) claim
	// provesRow marks an answer that is as of the proved block, which may trail the finalized one.
	provesRow bool
	// healthCheck marks a call that is never told busy.
	healthCheck bool
	// anyQuery marks a page whose query is for its own scripts.
	anyQuery bool

	// A route has one of these. Each writes the answer, or returns why it did not: a *rest.Problem, or
	// the node's own failure. handle is run in one turn, so it must not wait. serve takes its own turns.
	handle func(http.ResponseWriter, *http.Request) error
	serve  func(*call) error
}

type parameter struct {
	name, in, details string
	pattern, example  string
	repeats           bool
}

type answer struct {
	status  int
	details string
	shape   any    // A value of its type, for JSON.
	event   any    // A value of the type of its events, if it can be a stream.
	media   string // For anything else.
}

const (
	hashPattern    = "^[0-9a-f]{64}$"
	addressPattern = "^larch1[02-9ac-hj-np-z]{58}$"
	numberPattern  = "^[0-9]{1,20}$"
)

var (
	idParameter      = parameter{name: "id", in: "path", details: "The transfer's id.", pattern: hashPattern}
	addressParameter = parameter{name: "address", in: "path", details: "The account.", pattern: addressPattern}
	waitParameter    = parameter{
		name: "wait", in: "query", pattern: "^[0-9]{1,6}(ms|s|m)$", example: "30s",
		details: "Hold the call until the status is final, or for this long. More than 5m counts as 5m. " +
			"A node that has no room for the wait answers at once.",
	}
)

func ok(details string, shape any) []answer {
	return []answer{{status: http.StatusOK, details: details, shape: shape}}
}

func page(details, media string) []answer {
	return []answer{{status: http.StatusOK, details: details, media: media}}
}

func (s *Server) routes() []route {
	routes := s.transferRoutes()
	routes = append(routes, s.receiptRoutes()...)
	routes = append(routes, s.ledgerRoutes()...)
	routes = append(routes, s.rowRoutes()...)
	routes = append(routes, s.grantRoutes()...)
	routes = append(routes, s.feedRoutes()...)
	routes = append(routes, s.validatorRoutes()...)
	routes = append(routes, s.explorerRoutes()...)
	routes = append(routes, s.runRoute(), s.extractRoute())
	return append(routes, s.nodeRoutes()...)
}

func (s *Server) transferRoutes() []route {
	return []route{{
		id: "sendTransfer", method: http.MethodPost, path: "/v1/transfers", serve: s.sendTransfer,
		summary: "Send a transfer",
		details: "Sending the same transfer again, to any node at any time, is safe and answers with its status. " +
			"Sign a new one only after a final rejected: no error is a verdict on a correct transfer.",
		parameters: []parameter{waitParameter, receiptParameter},
		body:       ledger.Transfer{},
		answers: []answer{
			{status: http.StatusOK, details: "The status, which is final.", shape: rest.TransferStatus{}},
			{status: http.StatusAccepted, details: "The status, which is not final yet.", shape: rest.TransferStatus{}},
		},
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeBadAddress, rest.CodeBadSignature, rest.CodeBadAmount, rest.CodeUnfunded, rest.CodeFeeTooLow,
			rest.CodeExpiryTooFar, rest.CodePastExpiry, rest.CodeNoBundlesYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "sendBatch", method: http.MethodPost, path: "/v1/transfers/batch", serve: s.sendBatch,
		summary: "Send many transfers",
		details: "Each has the result that it would have had alone, so a bad one does not spoil the others. " +
			"With Accept: text/event-stream the results come as BatchEvents: one for each transfer when it is refused, or is taken and a peer holds it, " +
			"which is within a second unless it waits for room in the mempool, and another when it becomes final. " +
			"The stream ends when all are final, or the wait is over.",
		parameters: []parameter{waitParameter, receiptParameter},
		body:       rest.Batch{},
		answers: []answer{{
			status: http.StatusOK, details: "The results, or a stream of them.",
			shape: rest.BatchResults{}, event: rest.BatchEvent{},
		}},
		problems: []rest.Code{rest.CodeSyncing},
	}, {
		id: "getTransfer", method: http.MethodGet, path: "/v1/transfers/{id}", serve: s.getTransfer,
		summary:    "Read a transfer's status",
		details:    "unknown_transfer is no verdict. To learn the fate of a transfer that no node remembers, send it again.",
		parameters: orFresh(idParameter, waitParameter, receiptParameter),
		answers:    ok("The status.", rest.TransferStatus{}),
		problems:   []rest.Code{rest.CodeMalformed, rest.CodeUnknownTransfer, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing},
	}}
}

func (s *Server) ledgerRoutes() []route {
	return []route{{
		id: "getAccount", method: http.MethodGet, path: "/v1/accounts/{address}", handle: s.getAccount, claim: s.accountClaim,
		summary: "Read a balance",
		details: "An unused address has balance 0.",
		parameters: orFresh(addressParameter,
			parameter{name: "at", in: "query", details: "finalized (the default), head, or a finalized height. One that is a moment ahead is waited for.", pattern: "^(finalized|head|[0-9]{1,19})$", example: "head"}),
		answers: ok("The balance, and the block that it was read at.", rest.Account{}),
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeBadAddress, rest.CodeUnknownBlock, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getBalanceProof", method: http.MethodGet, path: "/v1/accounts/{address}/proof", handle: s.getBalanceProof, claim: alwaysFinalized, provesRow: true,
		summary: "Prove a balance",
		details: "It is of the finalized block, and also shows the count of the feed, if it has one. " +
			"In a stall a node may have no proof until finality returns, and says syncing.",
		parameters: orFresh(addressParameter),
		answers:    ok("The proof; docs/api.md says how to check it.", rest.BalanceProof{}),
		problems:   []rest.Code{rest.CodeMalformed, rest.CodeBadAddress, rest.CodeNoFinalityYet, rest.CodeSyncing},
	}, {
		id: "getBlock", method: http.MethodGet, path: "/v1/blocks/{block}", handle: s.getBlock, claim: s.blockClaim,
		summary: "Read a block",
		details: "By hash, a recent orphan is found too.",
		parameters: orFresh(parameter{name: "block", in: "path", details: "head, finalized, a height or a hash.",
			pattern: "^(head|finalized|[0-9]{1,19}|[0-9a-f]{64})$", example: "head"}),
		answers: ok("The block.", rest.Block{}),
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeUnknownBlock, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getTree", method: http.MethodGet, path: "/v1/tree", serve: s.getTree,
		summary:  "See the recent forks",
		answers:  ok("The recent blocks.", rest.Tree{}),
		problems: []rest.Code{rest.CodeSyncing},
	}}
}

func (s *Server) nodeRoutes() []route {
	return []route{{
		id: "getStatus", method: http.MethodGet, path: "/v1/status", serve: s.getStatus, healthCheck: true,
		summary: "Read the node's status",
		answers: ok("The status, even while syncing. If a block is late it waits, for up to 1 s.", rest.Status{}),
	}, {
		id: "getHandoff", method: http.MethodGet, path: "/v1/handoff", handle: s.getHandoff,
		summary: "See the handoff coming",
		details: "For operators. It answers while syncing, so no payment may rest on it.",
		answers: ok("The node's account of itself.", rest.Handoff{}),
	}, {
		id: "getReady", method: http.MethodGet, path: "/readyz", handle: s.getReady, healthCheck: true,
		summary:  "Check readiness",
		answers:  ok("Both parts are up and in touch with the network, and any validators may finalize.", rest.Ready{}),
		problems: []rest.Code{rest.CodeSyncing},
	}, {
		id: "getMetrics", method: http.MethodGet, path: "/metrics", handle: s.getMetrics,
		summary: "Scrape metrics",
		answers: page("Prometheus's text format.", "text/plain"),
	}, {
		id: "getOpenAPI", method: http.MethodGet, path: "/openapi.json", handle: document("application/json", OpenAPI),
		summary: "Read this description",
		answers: page("OpenAPI 3.1.", "application/json"),
	}, {
		id: "getDocs", method: http.MethodGet, path: "/docs", handle: document(htmlContentType, renderDocs),
		summary: "Read this description as a page",
		answers: page("A page that loads nothing else.", "text/html"),
	}, {
		id: "getDashboard", method: http.MethodGet, path: "/{$}", handle: s.dashboard, anyQuery: true,
		summary: "Open the dashboard",
		answers: page("The dashboard.", "text/html"),
	}}
}
