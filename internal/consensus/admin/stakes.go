package admin

import (
	"net/http"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Stakes answers GET /v1/stakes: whose the staking account's money is, but for the deposits that still wait in the engine.
type Stakes struct {
	// Block is the finalized payload, or zero before the handoff.
	Block  wire.Hash           `json:"block"`
	Claims []ledger.Withdrawal `json:"claims"`
}

// StakesAt reads them from a finalized block.
func StakesAt(finalized core.Checkpoint) Stakes {
	return Stakes{Block: finalized.Header.Payload, Claims: finalized.State.Claims()}
}

func serveStakes(w http.ResponseWriter, _ *http.Request, now *Snapshot) {
	writeJSON(w, StakesAt(now.Chain.Finalized))
}
