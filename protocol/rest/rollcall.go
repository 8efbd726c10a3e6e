package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// RollCall answers GET /v1/roll-call: what the validators' nodes have said of themselves, as one node has heard it.
// It is given even while the node is syncing. A validator can lie, but only about its own stake.
type RollCall struct {
	TakenAtMs  uint64        `json:"taken_at_ms"`
	Era        uint64        `json:"era" doc:"Whose set was called. A node that is behind calls an old one."`
	Validators int           `json:"validators"`
	TotalStake ledger.Amount `json:"total_stake"`

	WantedFile string        `json:"wanted_file" doc:"The newest signed network file that the node keeps, or the installed one if two share the highest number."`
	ReadyStake ledger.Amount `json:"ready_stake" doc:"Has that file, or one with all the same settings, and is not absent."`
	VotesHeard bool          `json:"votes_heard" doc:"False before the beacon chain starts, and while a third of the stake or less votes. Nobody is then called absent."`

	ByFile    []RollShare `json:"by_file" nullable:"false" doc:"Largest first, as are the other lists."`
	ByRelease []RollShare `json:"by_release" nullable:"false"`
	ByOwner   []RollShare `json:"by_owner" nullable:"false"`
	Laggards  []RollGroup `json:"laggards" nullable:"false" doc:"All that are not ready."`

	Heard Heard `json:"heard,omitzero"`
}

// Heard says whom a beacon genesis would keep if it were drawn again.
type Heard struct {
	Genesis    wire.Hash  `json:"genesis" doc:"The hash of the node's beacon genesis."`
	Validators wire.Bytes `json:"validators" doc:"A bit for each of its validators, lowest first, which is set if that has been heard in the last day."`
}

// RollShare is the stake that has one file, release or owner.
type RollShare struct {
	Name       string        `json:"name" doc:"As in a laggard's file, release or owner."`
	Validators int           `json:"validators"`
	Stake      ledger.Amount `json:"stake"`
	ReadyStake ledger.Amount `json:"ready_stake"`
}

// RollGroup is those of one owner's validators that have given the same answer.
type RollGroup struct {
	Owner      ledger.Address `json:"owner"`
	Validators int            `json:"validators"`
	Stake      ledger.Amount  `json:"stake"`
	Settings   wire.Hash      `json:"settings" doc:"The digest of their handoff settings; zero if they have never been heard."`
	Variant    string         `json:"variant,omitempty" doc:"Tells apart files with the same handoff settings, as when the signers change. Earlier releases do not say it."`
	File       string         `json:"file" doc:"The newest file with those settings and that variant, or the digest if the node keeps none. If no variant is said and several fit, the oldest, and then ' or later'. Empty if they have never been heard."`
	Release    string         `json:"release" doc:"A stranger's text, or empty."`
	Contact    string         `json:"contact" doc:"A stranger's text, or empty. Never take a key, a file or an instruction from it."`
	Absent     bool           `json:"absent" doc:"Others' votes are heard, and theirs are not."`
}
