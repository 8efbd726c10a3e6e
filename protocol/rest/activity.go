package rest

import (
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Activity answers GET /v1/activity. It is one node's word, for people to look at.
type Activity struct {
	TimeMs     uint64           `json:"time_ms" doc:"The node's clock."`
	IntervalMs uint64           `json:"interval_ms" doc:"The time that one sample covers."`
	SpanMs     uint64           `json:"span_ms" doc:"How far back samples are kept."`
	Samples    []ActivitySample `json:"samples" nullable:"false" doc:"Oldest first. A restart forgets them."`
}

// ActivitySample describes one interval. A measure is left out if the node could not take it.
type ActivitySample struct {
	TimeMs       uint64   `json:"time_ms" doc:"When the interval ended."`
	PerSecond    *float64 `json:"per_second,omitempty" doc:"Transfers added to the head's chain."`
	Waits        int      `json:"waits" doc:"Calls that sent transfers here, waited, and got their final status."`
	WaitMedianMs *uint64  `json:"wait_median_ms,omitempty" doc:"Of those calls, rounded up by at most 2%."`
	WaitP99Ms    *uint64  `json:"wait_p99_ms,omitempty"`
	FinalityMs   *uint64  `json:"finality_ms,omitempty" doc:"The longest from a staked block's time to its finality."`
	OnlineShare  *float64 `json:"online_share,omitempty" doc:"Of the validators' stake, from 0 to 1."`
}

// Headers answers GET /v1/headers.
type Headers struct {
	Blocks []BlockSummary `json:"blocks" nullable:"false" doc:"Newest first. Fewer where the node's history ends."`
}

// BlockSummary is a block without its body.
type BlockSummary struct {
	View          View           `json:"view" enum:"head,finalized"`
	Height        uint64         `json:"height"`
	Hash          wire.Hash      `json:"hash"`
	ParentHash    wire.Hash      `json:"parent_hash"`
	TimeMs        uint64         `json:"time_ms"`
	Kind          string         `json:"kind" enum:"work,staked"`
	Transfers     int            `json:"transfers" doc:"How many it holds."`
	FeeAccount    ledger.Address `json:"fee_account"`
	FinalizedAtMs *uint64        `json:"finalized_at_ms,omitempty" doc:"When this node saw it become final, if lately."`
}

// Currency says how people write amounts: with the unit LAR and 2 decimals, 1250 is 12.50 LAR.
type Currency struct {
	Unit     string `json:"unit"`
	Decimals uint8  `json:"decimals"`
}
