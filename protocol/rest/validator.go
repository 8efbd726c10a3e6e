package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Validators answers GET /v1/validators. It is one node's word, and may be some seconds old.
type Validators struct {
	Validators    []Validator `json:"validators" nullable:"false" doc:"Everyone between a final deposit and its payout."`
	FinalizedSlot uint64      `json:"finalized_slot" doc:"The slot of the beacon block that they were read at."`
}

// Validator answers GET /v1/validators/{key}.
type Validator struct {
	Key        wire.Bytes     `json:"key" doc:"A BLS public key of 48 bytes."`
	Owner      ledger.Address `json:"owner"`
	Stake      ledger.Amount  `json:"stake" doc:"Before version 3 of the rules, 0 once slashed."`
	Stage      string         `json:"stage" enum:"queued,joining,active,exiting,ejected,leaving,left"`
	SinceSlot  uint64         `json:"since_slot" doc:"When it reached its stage."`
	Slashed    bool           `json:"slashed"`
	Forfeit    ledger.Amount  `json:"forfeit" doc:"The part of a slashed stake that its payout will burn. It rises if more stake is convicted before then."`
	LastSeenMs *uint64        `json:"last_seen_ms" doc:"When this node last found that it had voted lately, if ever since the node started."`
	Lag        string         `json:"lag,omitempty" enum:"late,absent" doc:"Set if its votes lag, as consensus.latency in /v1/handoff explains."`

	RetiresFromMs     *uint64 `json:"retires_from_ms,omitempty" doc:"The soonest that it could be retired for silence. Each sign of life, and each stay by its owner, puts this off."`
	RetiredForSilence bool    `json:"retired_for_silence,omitempty"`
}
