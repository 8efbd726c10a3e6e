package engineapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Each call is a POST to its own path.
const (
	pathNewPayloads           = "/engine/v1/new-payloads"
	pathFinalPayloads         = "/engine/v1/final-payloads"
	pathSealPayload           = "/engine/v1/seal-payload"
	pathForkChoiceUpdated     = "/engine/v1/fork-choice-updated"
	pathGetPayload            = "/engine/v1/get-payload"
	pathFillPayload           = "/engine/v1/fill-payload"
	pathRepairPayload         = "/engine/v1/repair-payload"
	pathReadPayload           = "/engine/v1/read-payload"
	pathHandoffSettings       = "/engine/v1/handoff-settings"
	pathExchangeConfiguration = "/engine/v1/exchange-configuration"
	pathWorkBlock             = "/engine/v1/work-block"
	pathTerminalBlocks        = "/engine/v1/terminal-blocks"
	pathStakeRequests         = "/engine/v1/stake-requests"
	pathPendingStakeRequests  = "/engine/v1/pending-stake-requests"
	pathAddEra                = "/engine/v1/add-era"
)

// messageBytesMax fits the largest call: a full range of full payloads.
const messageBytesMax = PayloadsMax * (ledger.BlockBytesMax + 4)

// streamedBytesMin is the size from which the client holds no encoded copy of a message, which is slower.
const streamedBytesMin = 1 << 20

const binaryType = "application/octet-stream"

// Blocks and headers travel as SSZ, the form in which they are hashed. The rest is JSON, for people to read.
type (
	payloadList struct {
		Payloads []*ledger.Block `ssz-max:"64"`
	}
	headerList struct {
		Headers []ledger.Header `ssz-max:"65536"`
	}
	fillWithParity struct {
		Fill   Fill
		Parity Parity
	}
	blockQuery struct {
		Hash wire.Hash `json:"hash"`
	}
	configurationExchange struct {
		Configuration Configuration `json:"configuration"`
		Report        Report        `json:"report"`
	}
	eraRecord struct {
		Era   uint64     `json:"era"`
		Proof wire.Bytes `json:"proof"`
	}
	nothing struct{}
)

func isBinary(message any) bool {
	switch message.(type) {
	case *payloadList, *headerList, *Fill, *fillWithParity, *Filled, *Excerpt, *ledger.CompactBlock, *ledger.Block, *ledger.Header:
		return true
	}
	return false
}

func encode(message any) (data []byte, contentType string, err error) {
	if isBinary(message) {
		data, err = wire.Marshal(message)
		return data, binaryType, err
	}
	data, err = json.Marshal(message)
	return data, "application/json", err
}

// readMessage takes the sender's word for up to a block, where growing by steps would allocate it twice over.
func readMessage(body io.Reader, announcedBytes int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(announcedBytes, 0), ledger.BlockBytesMax)+bytes.MinRead))
	_, err := buffer.ReadFrom(body)
	return buffer.Bytes(), err
}

func decode(data []byte, message any) error {
	if isBinary(message) {
		return wire.Unmarshal(data, message)
	}
	return jsonv1.Unmarshal(data, message) // It reads the census of 350 kB in half the standard library's time.
}

// statusErrors are the errors that keep their identity, by the HTTP status that carries them.
var statusErrors = map[int]error{
	http.StatusGone:     ErrUnknownBlock, // Not 404, which a wrong address would also answer.
	http.StatusConflict: ErrRefused,
}

func statusOf(err error) int {
	for _, status := range []int{http.StatusGone, http.StatusConflict} {
		if errors.Is(err, statusErrors[status]) {
			return status
		}
	}
	return http.StatusInternalServerError
}

// remoteError is the engine's own words, with the identity that its status gives it, if any.
type remoteError struct {
	text     string
	identity error
}

func (e *remoteError) Error() string { return "engine: " + e.text }
func (e *remoteError) Unwrap() error { return e.identity }
