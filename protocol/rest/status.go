package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The rules that a node runs.
const (
	RulesUpgraded = "upgraded"
	RulesLegacy   = "legacy"
)

// The phases that clients are told of.
const (
	PhaseWork    = "work"    // the node holds no terminal block
	PhaseHandoff = "handoff" // it holds one, and none is settled
	PhaseStaked  = "staked"  // a payload is final
)

// Status answers GET /v1/status. A field is null where there is no such thing, or where reading it
// would be refused.
type Status struct {
	ChainID    wire.Hash     `json:"chain_id"`
	Rules      string        `json:"rules" enum:"upgraded,legacy"`
	Phase      string        `json:"phase" enum:"work,handoff,staked"`
	Syncing    bool          `json:"syncing" doc:"Head reads are refused. New transfers may be taken, and are then pending."`
	TimeMs     uint64        `json:"time_ms,omitempty" doc:"The time by the clock of this node."`
	Head       *BlockRef     `json:"head"`
	Finalized  *BlockRef     `json:"finalized"`
	Terminal   *Terminal     `json:"terminal"`
	TotalWork  *ledger.Work  `json:"total_work" doc:"The head's."`
	Threshold  *ledger.Work  `json:"threshold"`
	MinFee     ledger.Amount `json:"min_fee"`
	SlotMs     *uint64       `json:"slot_ms"`
	EpochSlots *uint64       `json:"epoch_slots"`
	Age                      // Of Finalized.

	Version         string        `json:"version" doc:"The program's."`
	ProtocolVersion uint32        `json:"protocol_version" doc:"Of the rules in force."`
	SuggestedFee    ledger.Amount `json:"suggested_fee" doc:"Enough to be included soon. It is only this node's word, so cap it."`
	Notice          *Notice       `json:"notice,omitempty" doc:"Present while notice of new rules stands."`
}

// Notice is a node's word that the validators are about to change the rules.
type Notice struct {
	Version uint32 `json:"version" doc:"The coming one. A verifier that does not know it will stop."`
	AtMs    uint64 `json:"at_ms" doc:"The soonest that it takes effect."`
}

// Terminal is the last mined block of the node's chain. Until it is settled a rival may replace it.
type Terminal struct {
	Height  uint64    `json:"height"`
	Hash    wire.Hash `json:"hash"`
	Settled bool      `json:"settled"`
}

// Ready answers GET /readyz.
type Ready struct {
	Ready bool `json:"ready"`
}
