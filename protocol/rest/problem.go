package rest

import (
	"fmt"
	"net/http"
)

// ProblemContentType is the media type of every error answer.
const ProblemContentType = "application/problem+json"

// Code names an error. Codes never change their meaning; programs should act on them, not on text.
type Code string

// These bytes can never apply. That says nothing of a correct copy of the same transfer.
const (
	CodeMalformed    Code = "malformed"
	CodeBadAddress   Code = "bad_address"
	CodeBadSignature Code = "bad_signature"
	CodeBadAmount    Code = "bad_amount"
)

// Not taken here and now. None of these is a verdict on the transfer.
const (
	CodeUnfunded           Code = "unfunded"
	CodeFeeTooLow          Code = "fee_too_low"
	CodeExpiryTooFar       Code = "expiry_too_far"
	CodePastExpiry         Code = "past_expiry"
	CodeHistoryUnavailable Code = "history_unavailable"
	CodeNoFinalityYet      Code = "no_finality_yet"
	CodeNoBundlesYet       Code = "no_bundles_yet"
	CodeBusy               Code = "busy"
	CodeSyncing            Code = "syncing"
)

// This node has no such thing.
const (
	CodeUnknownTransfer  Code = "unknown_transfer"
	CodeUnknownBlock     Code = "unknown_block"
	CodeUnknownEra       Code = "unknown_era"
	CodeUnknownValidator Code = "unknown_validator"
	CodeNotFound         Code = "not_found"
	CodeMethodNotAllowed Code = "method_not_allowed"
)

// CodeNoReceipt means that the transfer is known but its outcome cannot be proved: either not yet,
// or, if it expired, not until the caller supplies the transfer.
const CodeNoReceipt Code = "no_receipt"

// Problem is an error answer, after RFC 9457.
type Problem struct {
	Type      string `json:"type" doc:"Where this node explains the code."`
	Title     string `json:"title" doc:"The HTTP status in words."`
	Status    int    `json:"status" doc:"The HTTP status."`
	Code      Code   `json:"code" enum:"malformed,bad_address,bad_signature,bad_amount,unfunded,fee_too_low,expiry_too_far,past_expiry,history_unavailable,no_finality_yet,no_bundles_yet,busy,syncing,unknown_transfer,unknown_block,unknown_era,unknown_validator,not_found,method_not_allowed,no_receipt" doc:"Stable; act on this."`
	Retryable bool   `json:"retryable" doc:"Whether the same request may succeed later, or at another node."`
	Detail    string `json:"detail" doc:"What happened and what to do about it."`
}

// NewProblem returns the answer for a code, with that code's usual HTTP status.
func NewProblem(code Code, format string, args ...any) *Problem {
	status, retryable := code.treatment()
	problem := &Problem{
		Type:      "/docs#" + string(code),
		Code:      code,
		Retryable: retryable,
		Detail:    fmt.Sprintf(format, args...),
	}
	return problem.WithStatus(status)
}

// WithStatus changes the HTTP status of p, and returns p.
func (p *Problem) WithStatus(status int) *Problem {
	p.Status, p.Title = status, http.StatusText(status)
	return p
}

func (p *Problem) Error() string { return string(p.Code) + ": " + p.Detail }

func (c Code) treatment() (status int, retryable bool) {
	switch c {
	case CodeMalformed:
		return http.StatusBadRequest, false
	case CodeBadAddress, CodeBadSignature, CodeBadAmount:
		return http.StatusUnprocessableEntity, false
	case CodeNotFound:
		return http.StatusNotFound, false
	case CodeMethodNotAllowed:
		return http.StatusMethodNotAllowed, false
	case CodeUnknownTransfer, CodeUnknownBlock, CodeUnknownEra, CodeUnknownValidator:
		return http.StatusNotFound, true
	case CodeBusy:
		return http.StatusTooManyRequests, true
	case CodeSyncing:
		return http.StatusServiceUnavailable, true
	default:
		return http.StatusConflict, true
	}
}
