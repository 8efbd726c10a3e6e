package rest

import (
	"iter"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Latency says where the wait for finality has gone lately, as one node saw it, and which validators have added to it.
type Latency struct {
	Blocks       int         `json:"blocks" doc:"How many of the latest finalized blocks were timed."`
	BackupBlocks int         `json:"backup_blocks" doc:"Those of them that a backup made, since the first proposer was absent or late."`
	Stages       []StageWait `json:"stages,omitempty" nullable:"false" doc:"In order. The last, total, is from a block's date to its finality, and so leaves out the first."`
	Late         Laggards    `json:"late" doc:"Their notarize votes often come over half a slot after the first, or the open round waits for them."`
	Absent       Laggards    `json:"absent" doc:"No vote of theirs was counted in the last five slots in which any was."`
}

// StageWait is how long blocks spent in one stage.
type StageWait struct {
	Stage    string `json:"stage" enum:"interval,arrival,transfers,execution,notarization,finalization,total"`
	MedianMs uint64 `json:"median_ms"`
	P90Ms    uint64 `json:"p90_ms"`
	MaxMs    uint64 `json:"max_ms"`
}

// Laggards are some of the validators in the set.
type Laggards struct {
	Validators int           `json:"validators"`
	Stake      ledger.Amount `json:"stake"`
	Keys       []wire.Bytes  `json:"keys,omitempty" nullable:"false" doc:"Of the ten with the most stake. GET /v1/validators marks them all."`
}

// How a validator's votes can lag.
const (
	LagLate   = "late"
	LagAbsent = "absent"
)

// ByLag yields the late and then the absent.
func (l *Latency) ByLag() iter.Seq2[string, Laggards] {
	return func(yield func(string, Laggards) bool) { _ = yield(LagLate, l.Late) && yield(LagAbsent, l.Absent) }
}
