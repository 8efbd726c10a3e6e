package operator

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// safeOnlineShare leaves room for an eighth of the stake to fail on the day, and still finalize.
	safeOnlineShare = 0.8
	// finalityLagSlotsMax is several times the usual two slots.
	finalityLagSlotsMax = 16
	sampleBlocksMin     = 8
	// z90 is the normal quantile that leaves 5% on each side.
	z90 = 1.645
)

// Forecast is when a threshold will be crossed.
type Forecast struct {
	Threshold     ledger.Work `json:"threshold"`
	WorkPerSecond float64     `json:"work_per_second"`
	ExpectedMs    uint64      `json:"expected_ms"`
	// Nine times in ten the terminal block falls between these, if the hash rate holds.
	EarliestMs uint64 `json:"earliest_ms"`
	LatestMs   uint64 `json:"latest_ms"`
	// IfRate says what happens if it does not.
	IfRate []RateChange `json:"if_rate"`
}

// RateChange is the expected time if the hash rate were multiplied by Factor from now on.
type RateChange struct {
	Factor     float64 `json:"factor"`
	ExpectedMs uint64  `json:"expected_ms"`
}

// Plan finds the threshold that the observed rate of work reaches at a time. It refuses while the
// beacon chain could not safely take over.
func Plan(node rest.Handoff, at time.Time) (Forecast, error) {
	if err := CheckBeacon(node); err != nil {
		return Forecast{}, err
	}
	return forecast(node.Work, node.TimeMs, uint64(max(at.UnixMilli(), 0)))
}

// CheckBeacon reports whether, as this node sees it, mining may be given an end.
func CheckBeacon(node rest.Handoff) error {
	c := node.Consensus
	switch {
	case node.Phase == rest.PhaseStaked:
		return errors.New("the handoff is settled, and can no longer be changed")
	case c == nil || !c.Up:
		return errors.New("this node's consensus process is not running, so it cannot see the beacon chain; start it with `larchmont node`")
	case c.TotalStake == 0:
		return errors.New("there is no beacon chain yet; run `larchmont network beacon-genesis` first")
	case c.FinalizedSlot == 0 || c.Slot > c.FinalizedSlot+finalityLagSlotsMax:
		return fmt.Errorf("the beacon chain is not finalizing (slot %d, finalized %d), so ending mining would leave nothing final; see `larchmont handoff status`", c.Slot, c.FinalizedSlot)
	case share(c.OnlineStake, c.TotalStake) < safeOnlineShare:
		return fmt.Errorf("only %.0f%% of stake is online, and %.0f%% is the least safe margin over 2/3; find the missing validators first", 100*share(c.OnlineStake, c.TotalStake), 100*safeOnlineShare)
	}
	return nil
}

func share[T ledger.Amount | int](part, whole T) float64 {
	return float64(part) / float64(max(whole, 1))
}

// forecast treats blocks as a Poisson process. The time to find m more has a relative variance of
// 1/m, and a rate measured over n has 1/n. The second soon dominates: for a day far off, it is the
// sample that limits what can be said.
func forecast(work rest.WorkProgress, nowMs, atMs uint64) (Forecast, error) {
	if atMs <= nowMs {
		return Forecast{}, errors.New("that time has passed; to end mining at once, use `larchmont handoff override --now`")
	}
	if work.SampleBlocks < sampleBlocksMin || work.PerSecond <= 0 {
		return Forecast{}, fmt.Errorf("%d blocks are too few to tell the hash rate by; wait for %d", work.SampleBlocks, sampleBlocksMin)
	}
	spanMs := float64(atMs - nowMs)
	// Work comes in whole blocks, so on average the terminal one overshoots by half of one.
	remaining := max(work.PerSecond*spanMs/1000-float64(work.Difficulty)/2, 1)
	blocks := math.Ceil(remaining / float64(work.Difficulty))
	spread := math.Exp(z90 * math.Sqrt(1/blocks+1/float64(work.SampleBlocks)))

	f := Forecast{
		Threshold: work.TotalWork + ledger.Work(remaining), WorkPerSecond: work.PerSecond,
		ExpectedMs: atMs, EarliestMs: nowMs + uint64(spanMs/spread), LatestMs: nowMs + uint64(spanMs*spread),
	}
	for _, factor := range []float64{0.5, 0.9, 1.1, 2} {
		f.IfRate = append(f.IfRate, RateChange{Factor: factor, ExpectedMs: nowMs + uint64(spanMs/factor)})
	}
	return f, nil
}
