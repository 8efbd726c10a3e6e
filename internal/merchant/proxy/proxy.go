// Package proxy serves the payments part of a node's API, and passes on only what a [client.Client] has proved. So a
// program in any language gets the libraries' guarantees from plain HTTP. CometBFT's `light` does the same for its RPC.
//
// No answer of a node is forwarded. Each is built anew from what the client returns, and a call that it cannot prove is refused.
// That leaves three things as a node's word, none of them a verdict: a refusal, `pending`, and the suggested fee, which is capped.
package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type proxy struct{ nodes *client.Client }

// New returns the API. It has no log-in, and proves nothing to its own callers, so serve it only on loopback.
func New(nodes *client.Client) (http.Handler, error) {
	if nodes.Verifier() == nil {
		return nil, errors.New("a proxy that trusts its nodes would prove nothing; give it the network file, or call the nodes themselves")
	}
	p, mux := proxy{nodes}, http.NewServeMux()
	route := func(pattern string, serve func(http.ResponseWriter, *http.Request) error, parameters ...string) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			err := checkQuery(r.URL.RawQuery, parameters)
			if err == nil && (r.Method == http.MethodPost || r.URL.Path == "/v1/status") {
				err = nodes.CheckProvable(r.Context()) // Money would move, and be called pending for ever.
			}
			if err == nil {
				err = serve(w, r)
			}
			if err != nil {
				refuse(w, problemOf(err))
			}
		})
	}
	route("GET /v1/status", p.getStatus)
	route("POST /v1/transfers", p.sendTransfer, "wait", "receipt")
	route("POST /v1/transfers/batch", p.sendBatch, "wait", "receipt")
	route("GET /v1/transfers/{id}", p.getTransfer, "wait", "receipt")
	route("GET /v1/transfers/{id}/receipt", p.getReceipt)
	route("GET /v1/accounts/{address}", p.getAccount, "at")
	route("GET /v1/accounts/{address}/transfers", p.getFeed, "cursor", "limit", "reference", "order", "movements")
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		refuse(w, rest.NewProblem(rest.CodeNotFound, "the proxy cannot prove that call; `larchmont proxy --help` lists those that it can"))
	})
	return mux, nil
}

// checkQuery refuses what would otherwise be ignored, as a node does.
func checkQuery(query string, taken []string) error {
	values, err := url.ParseQuery(query)
	if err != nil {
		return malformed("the query cannot be read")
	}
	for name, given := range values {
		if !slices.Contains(taken, name) || len(given) > 1 {
			return malformed("through the proxy, this call takes each of [%s] at most once, and so not this %.24q", strings.Join(taken, " "), name)
		}
	}
	return nil
}

// answerError is a problem to be answered as it stands. Any other in an error is a node's word.
type answerError struct{ *rest.Problem }

func malformed(format string, args ...any) error {
	return answerError{rest.NewProblem(rest.CodeMalformed, format, args...)}
}

// problemOf gives every failure of the nodes a code that is retryable, so that no liar can call a request hopeless.
func problemOf(err error) *rest.Problem {
	if own, ok := errors.AsType[answerError](err); ok {
		return own.Problem
	}
	code := rest.CodeSyncing
	if errors.Is(err, client.ErrHistoryMissing) {
		code = rest.CodeHistoryUnavailable
	} else if errors.Is(err, client.ErrNoFinality) {
		code = rest.CodeNoFinalityYet
	}
	return rest.NewProblem(code, "no node has proved an answer: %v", err)
}

// problemAmong is [problemOf], unless some node has given one of these codes.
func problemAmong(err error, codes ...rest.Code) error {
	for _, code := range codes {
		if client.AnyNodeSays(err, code) {
			return answerError{rest.NewProblem(code, "this is a node's word, and no verdict: %v", err)}
		}
	}
	return err
}

func refuse(w http.ResponseWriter, problem *rest.Problem) {
	if problem.Code == rest.CodeSyncing {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", rest.ProblemContentType)
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // It fails only if the caller has gone.
}

func answer(w http.ResponseWriter, status int, value any) error {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value)
	return nil
}

func truthIn(r *http.Request, name string) (bool, error) {
	text := r.URL.Query().Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, malformed("%s is %.24q; give true or false", name, text)
	}
	return text == "true", nil
}

// status is the part of [rest.Status] that it takes to sign a transfer.
type status struct {
	ChainID      wire.Hash     `json:"chain_id"`
	TimeMs       int64         `json:"time_ms"`
	MinFee       ledger.Amount `json:"min_fee"`
	SuggestedFee ledger.Amount `json:"suggested_fee"`
}

func (p proxy) getStatus(w http.ResponseWriter, r *http.Request) error {
	least, suggested, err := p.nodes.Fees(r.Context())
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, status{p.nodes.ChainID(), p.nodes.Now(r.Context()).UnixMilli(), least, suggested})
}

func addressIn(r *http.Request) (ledger.Address, error) {
	address, err := ledger.ParseAddress(r.PathValue("address"))
	if err != nil {
		return address, answerError{rest.NewProblem(rest.CodeBadAddress, "%v", err)}
	}
	return address, nil
}

func (p proxy) getAccount(w http.ResponseWriter, r *http.Request) error {
	address, err := addressIn(r)
	if err != nil {
		return err
	} else if at := r.URL.Query().Get("at"); at != "" && at != string(rest.ViewFinalized) {
		return malformed("only the finalized balance can be proved; leave out at")
	}
	ctx, cancel := context.WithTimeout(r.Context(), readPatience)
	defer cancel()
	account, err := p.nodes.Account(ctx, address, rest.ViewFinalized)
	if err != nil {
		return err
	}
	account.Age = rest.Age{} // It is the node's word.
	return answer(w, http.StatusOK, account)
}
