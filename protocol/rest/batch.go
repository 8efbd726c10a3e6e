package rest

import (
	"bytes"
	"encoding/json"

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
// that has a status which is not final, it has another when the status becomes final, or a
// refusal when the wait ends, if the mempool has let go of it.
type BatchEvent struct {
	Index   int             `json:"index" doc:"The transfer's place in the batch, from 0."`
	Status  *TransferStatus `json:"status,omitempty"`
	Problem *Problem        `json:"problem,omitempty"`
}

// SplitBatch cuts the body of a batch into its transfers, each for [DecodeTransfer]. So a transfer
// that cannot be read does not spoil the others.
func SplitBatch(body []byte) (texts []json.RawMessage, _ *Problem) {
	decoder := newDecoder(body)
	defer decoders.Put(decoder)
	whole := skipped(decoder, '{')
	name, _ := readString(decoder)
	whole = whole && string(name) == "transfers" && skipped(decoder, '[')
	for whole && decoder.PeekKind() != ']' {
		text, err := decoder.ReadValue()
		end := int(decoder.InputOffset())
		if whole, texts = err == nil, append(texts, body[end-len(text):end]); len(texts) > BatchTransfersMax {
			return nil, NewProblem(CodeMalformed,
				"the batch has over %d transfers; send them in several", BatchTransfersMax)
		}
	}
	if !whole || !skipped(decoder, ']') || !skipped(decoder, '}') ||
		len(bytes.TrimSpace(body[decoder.InputOffset():])) > 0 {
		return nil, NewProblem(CodeMalformed, `the body is not a batch; send one JSON object, {"transfers": [...]}`)
	}
	return texts, nil
}
