package record

// Traffic is how one [[load]] block ran.
type Traffic struct {
	// Rate is the transfers a second asked for, over all hosts.
	Rate float64 `json:"rate"`
	// BundleShare is the share of them that were to be bundles.
	BundleShare float64 `json:"bundle_share,omitempty"`
	// GrantShare is the same for bundles with grants.
	GrantShare float64 `json:"grant_share,omitempty"`
	FromMs     int64   `json:"from_ms"`
	UntilMs    int64   `json:"until_ms"`
	// Arrivals counts scheduled arrivals, and should be near Rate times the span. A
	// conflicting pair is one arrival and two transfers.
	Arrivals int64 `json:"arrivals"`
	// Late counts arrivals first sent over a second after their time, and Dropped
	// those never sent because too many were open. Both mean that load fell short.
	Late    int64 `json:"late"`
	Dropped int64 `json:"dropped"`
	// spansMs, in a merged record, is how long the load lasted on each host.
	spansMs []int64
}

// hostsApartMsMax is how far apart two hosts may see the terminal block.
const hostsApartMsMax = 1000

// SpanMs is for how long the load should have had its whole rate. Each host begins and ends its share by its
// own sight of the terminal block, so that is a little less than from the first beginning to the last end.
func (t Traffic) SpanMs() int64 {
	whole, sum := t.UntilMs-t.FromMs, int64(0)
	if len(t.spansMs) == 0 {
		return whole
	}
	for _, spanMs := range t.spansMs {
		sum += spanMs
	}
	return max(sum/int64(len(t.spansMs)), whole-hostsApartMsMax)
}

// Kinds of transfer.
const (
	// Ordinary is valid and funded: it must be finalized, and counts in the waits.
	Ordinary = "ordinary"
	// Conflict is valid, and one of two whose payer can afford one amount and both
	// fees: at most one applies. The two share a payer, who sends nothing else.
	// A bundle that may be declined is of this kind too. The replay says whether it should have been.
	Conflict = "conflict"
	// Invalid has a Flaw, and must never be included.
	Invalid = "invalid"
	// Dust is sent once, by the fault of that name or by `churn`. It may be included, but is owed no outcome.
	Dust = "dust"
)

// Flaws of an invalid transfer.
const (
	NoQuorum     = "no_quorum"
	BadSignature = "bad_signature"
	WrongChain   = "wrong_chain"
	// Expired is well signed, but expired before genesis. A node may answer
	// "rejected", or refuse it with no verdict.
	Expired   = "expired"
	Overflow  = "overflow"
	Truncated = "truncated"
)

// Transfer is one transfer, as signed, and every answer about it.
type Transfer struct {
	// ID is its id on this chain, whatever was signed.
	ID   string `json:"id"`
	Kind string `json:"kind"`
	Flaw string `json:"flaw,omitempty"`
	// Load indexes Record.Loads.
	Load int `json:"load"`
	// ArrivalMs is the scheduled arrival, from which its wait is timed.
	ArrivalMs   int64  `json:"arrival_ms"`
	Payer       string `json:"payer"`
	Payee       string `json:"payee"`
	Amount      uint64 `json:"amount"`
	Fee         uint64 `json:"fee"`
	ExpiresAtMs int64  `json:"expires_at_ms"`
	// Reference, Memo and Signature are hex.
	Memo      string `json:"memo,omitempty"`
	Reference string `json:"reference"`
	Signature string `json:"signature"`
	// Bundle is nil in a plain transfer.
	Bundle *Bundle `json:"bundle,omitempty"`
	// ViaLegacy is true if it went first to a legacy node. Its client then only
	// watches for it on upgraded nodes for a while, before sending it to one.
	ViaLegacy bool `json:"via_legacy,omitempty"`
	// Impatient is true if its merchant ignores Retry-After.
	Impatient bool `json:"impatient,omitempty"`
	// Answers are ordered by arrival.
	Answers []Answer `json:"answers"`
}

// Calls that an Answer can be to.
const (
	// Submit and Await are the merchant's own POSTs and GETs, failing over from
	// node to node until it has a final answer.
	Submit = "submit"
	Await  = "await"
	// Resubmit is a repeat sent to another node at once, later, or after expiry.
	Resubmit = "resubmit"
	// Lookup is a status read at any node.
	Lookup = "lookup"
)

// Reply is the part that all answers share.
type Reply struct {
	Node int `json:"node"`
	// AskedMs is when the request left, AtMs when the answer or the failure came.
	AskedMs int64 `json:"asked_ms"`
	AtMs    int64 `json:"at_ms"`
	// HTTP is the status code, or 0 if there was no answer.
	HTTP int `json:"http"`
	// Code is an error's code, or "unreadable" for a body that did not parse.
	Code  string   `json:"code,omitempty"`
	Block BlockRef `json:"block,omitzero"`
	// RetryAfterS is the header Retry-After, if there was one.
	RetryAfterS int `json:"retry_after_s,omitempty"`
}

// Answer is one answer about a transfer. Status is empty for an error.
type Answer struct {
	Reply
	Call   string `json:"call"`
	Status string `json:"status,omitempty"`
	Final  bool   `json:"final,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// Outcome is the first final answer that the merchant's own calls got, or nil. A
// transfer's wait runs from ArrivalMs to that answer's AtMs.
func (t *Transfer) Outcome() *Answer {
	for i := range t.Answers {
		if a := &t.Answers[i]; a.Final && (a.Call == Submit || a.Call == Await) {
			return a
		}
	}
	return nil
}

// BalanceRead is one GET /v1/accounts/{address}. Balance holds if HTTP is 200.
type BalanceRead struct {
	Reply
	Address string `json:"address"`
	// At is the view asked for: "head" or "finalized".
	At      string `json:"at"`
	Balance uint64 `json:"balance,omitempty"`
	// Stale is the node's mark that the block may not be the newest.
	Stale bool `json:"stale,omitempty"`
}
