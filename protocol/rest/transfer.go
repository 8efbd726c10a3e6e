package rest

import (
	"errors"
	"io"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Stage is how far a transfer has come.
type Stage string

// The stages. The last two are final, and then never change on any node.
const (
	Pending   Stage = "pending"
	Included  Stage = "included"
	Finalized Stage = "finalized" // the money moved
	Rejected  Stage = "rejected"  // it never will
)

// The reasons for which a well-formed transfer is rejected.
const (
	ReasonInsufficientFunds = "insufficient_funds"
	ReasonExpired           = "expired"
	// ReasonDepositDeclined means that the payer lacked the money, or that the stake queue had no place for it. A block
	// does not record which.
	ReasonDepositDeclined = "deposit_declined"
	// ReasonBundleDeclined means that some step could not be taken, so none was. A block does not record which.
	ReasonBundleDeclined = "bundle_declined"
)

// TransferTextMax is above the JSON of any transfer, with room for indentation. The largest bundle takes under 12 kB.
const TransferTextMax = 16 << 10

// ReasonDeclined is the reason for a transfer that a finalized block declined.
func ReasonDeclined(t *ledger.Transfer) string {
	if t.Bundle != nil {
		return ReasonBundleDeclined
	} else if t.Payee == ledger.StakingAccount {
		return ReasonDepositDeclined
	}
	return ReasonInsufficientFunds
}

// TransferStatus answers POST /v1/transfers and GET /v1/transfers/{id}.
type TransferStatus struct {
	ID     wire.Hash `json:"id"`
	Status Stage     `json:"status" enum:"pending,included,finalized,rejected"`
	Final  bool      `json:"final" doc:"True for finalized and rejected, which never change on any node."`
	Reason string    `json:"reason,omitempty" enum:"insufficient_funds,expired,deposit_declined,bundle_declined" doc:"Goes with rejected. A deposit is declined for want of funds, or because the stake queue has no place for that amount. A bundle is declined if any of its steps cannot be taken."`
	Block  *BlockRef `json:"block,omitempty" doc:"Goes with included, finalized, and every reason but expired."`

	WouldDecline bool `json:"would_decline,omitempty" doc:"Goes with included, if that block declined the transfer, so the money has not moved. It is no verdict: the block may be undone."`
	PastExpiry   bool `json:"past_expiry,omitempty" doc:"Goes with pending, once the expiry is behind the node's clock. It is no verdict: wait for one."`

	Receipt  *Receipt         `json:"receipt,omitempty" doc:"Goes with a recent final status, on request. Otherwise ask for it."`
	Transfer *ledger.Transfer `json:"transfer,omitempty" doc:"In an answer to GET, if the node holds it."`
}

// DecodeTransfer reads the body of POST /v1/transfers. Unlike json.Unmarshal into a
// [ledger.Transfer], it refuses missing, repeated and unknown fields, which would otherwise surface as a
// puzzling bad signature. It applies [ledger.Transfer.Check], but does not verify the signature.
func DecodeTransfer(body []byte) (ledger.Transfer, *Problem) {
	decoder := newDecoder(body)
	defer decoders.Put(decoder)
	var transfer ledger.Transfer
	if err := readTransfer(decoder, &transfer); err != nil {
		return ledger.Transfer{}, InvalidTransfer(err)
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return ledger.Transfer{}, NewProblem(CodeMalformed, "the body goes on after the transfer; send one JSON object")
	}
	if err := transfer.Check(); err != nil {
		return ledger.Transfer{}, InvalidTransfer(err)
	}
	return transfer, nil
}

// InvalidTransfer is the answer to bytes that can never apply, for the reason err.
func InvalidTransfer(err error) *Problem {
	switch {
	case errors.Is(err, ledger.ErrBadAddress):
		return NewProblem(CodeBadAddress, "%v; correct the address and sign again", err)
	case errors.Is(err, ledger.ErrBadAmount):
		return NewProblem(CodeBadAmount, "%v; correct it and sign again", err)
	case errors.Is(err, ledger.ErrBadSignature):
		return NewProblem(CodeBadSignature,
			"the payer, or a signer of its bundle, did not sign this transfer for this chain; sign its id, made with the chain_id of /v1/status")
	default:
		return NewProblem(CodeMalformed, "%.200s; /docs describes a transfer", err.Error())
	}
}
