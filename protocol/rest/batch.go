package rest

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// BatchTransfersMax is how many transfers one call may send.
const BatchTransfersMax = 1000

// Batch is the body of POST /v1/transfers/batch.
type Batch struct {
	Transfers []ledger.Transfer `json:"transfers" nullable:"false" maxItems:"1000"`
}

// BatchResults answers POST /v1/transfers/batch.
type BatchResults struct {
	Results []BatchResult `json:"results" nullable:"false" doc:"One for each transfer, in the same order."`
}

// BatchResult has either a status or a problem, as the call for that transfer alone would have given.
type BatchResult struct {
	Status  *TransferStatus `json:"status,omitempty"`
	Problem *Problem        `json:"problem,omitempty"`
}

// BatchEvent is a [BatchResult] in a stream. Each transfer has one when it is taken or refused. If
// that has a status which is not final, it has another when the status becomes final.
type BatchEvent struct {
	Index   int             `json:"index" doc:"The transfer's place in the batch, from 0."`
	Status  *TransferStatus `json:"status,omitempty"`
	Problem *Problem        `json:"problem,omitempty"`
}

// SplitBatch cuts the body of a batch into its transfers, each for [DecodeTransfer]. So a transfer
// that cannot be read does not spoil the others.
func SplitBatch(body []byte) ([]json.RawMessage, *Problem) {
	// The object is read a token at a time, since package json would let its key repeat, and clear the
	// whole array for each repeat. It skips what an array has no room for, so countless items allocate nothing.
	var texts *[BatchTransfersMax + 1]json.RawMessage
	decoder := json.NewDecoder(bytes.NewReader(body))
	next := func(want json.Token) bool {
		token, err := decoder.Token()
		return err == nil && token == want
	}
	whole := next(json.Delim('{')) && next("transfers") && decoder.Decode(&texts) == nil && next(json.Delim('}'))
	if !whole || texts == nil || len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return nil, NewProblem(CodeMalformed, `the body is not a batch; send one JSON object, {"transfers": [...]}`)
	}
	count := slices.IndexFunc(texts[:], func(text json.RawMessage) bool { return text == nil })
	if count < 0 {
		return nil, NewProblem(CodeMalformed, "the batch has over %d transfers; send them in several", BatchTransfersMax)
	}
	return texts[:count], nil
}
