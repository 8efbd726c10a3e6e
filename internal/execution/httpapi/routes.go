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
	problems         []rest.Code // Besides busy, which any call that is not free may give.

	cost cost
	// handle writes the answer, or returns why it did not: a *rest.Problem, or the node's own failure.
	handle func(http.ResponseWriter, *http.Request) error
}

// cost says which limits a call falls under.
type cost uint8

const (
	ordinary cost = iota
	free          // Never refused, since health checks depend on it.
	bulky         // Reads whole blocks, or has a long answer.
)

type parameter struct {
	name, in, details string
	pattern, example  string
}

type answer struct {
	status  int
	details string
	shape   any    // A value of its type, for JSON.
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
		details: "Hold the call until the status is final, or for this long. More than 5m counts as 5m.",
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
	return append(routes, s.nodeRoutes()...)
}

func (s *Server) transferRoutes() []route {
	return []route{{
		id: "sendTransfer", method: http.MethodPost, path: "/v1/transfers", handle: s.mayWait(s.sendTransfer),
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
			rest.CodeExpiryTooFar, rest.CodePastExpiry, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getTransfer", method: http.MethodGet, path: "/v1/transfers/{id}", handle: s.mayWait(s.getTransfer),
		summary:    "Read a transfer's status",
		details:    "unknown_transfer is no verdict. To learn the fate of a transfer that no node remembers, send it again.",
		parameters: []parameter{idParameter, waitParameter, receiptParameter},
		answers:    ok("The status.", rest.TransferStatus{}),
		problems:   []rest.Code{rest.CodeMalformed, rest.CodeUnknownTransfer, rest.CodeHistoryUnavailable, rest.CodeSyncing},
	}}
}

func (s *Server) ledgerRoutes() []route {
	return []route{{
		id: "getAccount", method: http.MethodGet, path: "/v1/accounts/{address}", handle: s.getAccount,
		summary: "Read a balance",
		details: "An unused address has balance 0.",
		parameters: []parameter{addressParameter,
			{name: "at", in: "query", details: "finalized (the default), head, or a finalized height.", pattern: "^(finalized|head|[0-9]{1,19})$", example: "head"}},
		answers: ok("The balance, and the block that it was read at.", rest.Account{}),
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeBadAddress, rest.CodeUnknownBlock, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getFeed", method: http.MethodGet, path: "/v1/accounts/{address}/transfers", handle: s.getFeed,
		summary: "Follow an account",
		details: "Its finalized transfers in order, with the withdrawals and fees that it received. With Accept: text/event-stream " +
			"the answer is a stream that does not end: each entry is an event whose id is its cursor.",
		parameters: []parameter{addressParameter,
			{name: "cursor", in: "query", details: "Start after this place. now skips all that is final already.", pattern: cursorPattern},
			{name: "limit", in: "query", details: "Entries in a page: 1 to 1000, and 100 by default.", pattern: "^([1-9][0-9]{0,2}|1000)$"},
			{name: "Last-Event-ID", in: "header", details: "Takes the place of cursor when a stream resumes.", pattern: cursorPattern}},
		answers:  []answer{{status: http.StatusOK, details: "A page, or a stream.", shape: rest.Feed{}, media: eventStream}},
		problems: []rest.Code{rest.CodeMalformed, rest.CodeBadAddress, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing},
	}, {
		id: "getBlock", method: http.MethodGet, path: "/v1/blocks/{block}", handle: s.getBlock, cost: bulky,
		summary: "Read a block",
		details: "By hash, a recent orphan is found too.",
		parameters: []parameter{{name: "block", in: "path", details: "head, finalized, a height or a hash.",
			pattern: "^(head|finalized|[0-9]{1,19}|[0-9a-f]{64})$", example: "head"}},
		answers: ok("The block.", rest.Block{}),
		problems: []rest.Code{
			rest.CodeMalformed, rest.CodeUnknownBlock, rest.CodeNoFinalityYet, rest.CodeHistoryUnavailable, rest.CodeSyncing,
		},
	}, {
		id: "getTree", method: http.MethodGet, path: "/v1/tree", handle: s.getTree, cost: bulky,
		summary:  "See the recent forks",
		answers:  ok("The recent blocks.", rest.Tree{}),
		problems: []rest.Code{rest.CodeSyncing},
	}}
}

func (s *Server) nodeRoutes() []route {
	return []route{{
		id: "getStatus", method: http.MethodGet, path: "/v1/status", handle: s.getStatus, cost: free,
		summary: "Read the node's status",
		answers: ok("The status, even while syncing.", rest.Status{}),
	}, {
		id: "getHandoff", method: http.MethodGet, path: "/v1/handoff", handle: s.getHandoff, cost: bulky,
		summary: "See the handoff coming",
		details: "For operators. It answers while syncing, so no payment may rest on it.",
		answers: ok("The node's account of itself.", rest.Handoff{}),
	}, {
		id: "getReady", method: http.MethodGet, path: "/readyz", handle: s.getReady, cost: free,
		summary:  "Check readiness",
		answers:  ok("Both parts are up, and neither is syncing.", rest.Ready{}),
		problems: []rest.Code{rest.CodeSyncing},
	}, {
		id: "getMetrics", method: http.MethodGet, path: "/metrics", handle: s.getMetrics, cost: bulky,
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
		id: "getDashboard", method: http.MethodGet, path: "/{$}", handle: s.dashboard,
		summary: "Open the dashboard",
		answers: page("The dashboard.", "text/html"),
	}}
}
