package operator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// SafeOnlineShare leaves room for an eighth of the stake to fail on the day, and still finalize.
	SafeOnlineShare = 0.8
	// FinalityLagSlotsMax is several times the usual two slots.
	FinalityLagSlotsMax = 16
	sampleBlocksMin     = 8
	// z90 is the normal quantile that leaves 5% on each side.
	z90 = 1.645
	// rateChangeDeviations is a difference between two samples that chance makes three times in a thousand.
	rateChangeDeviations = 3
)

// ErrSettled refuses to make a new plan once a payload is final.
var ErrSettled = errors.New("the handoff is settled, and can no longer be changed")

// Forecast is when a threshold will be crossed.
type Forecast struct {
	Threshold     ledger.Work `json:"threshold"`
	WorkPerSecond float64     `json:"work_per_second"`
	SampleBlocks  int         `json:"sample_blocks"`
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

// History reads a node's blocks by height, as [client.Node] does.
type History interface {
	Block(ctx context.Context, name any) (rest.Block, error)
}

// Plan finds the threshold that the observed rate of work reaches at a time. It refuses while the
// beacon chain could not safely take over.
func Plan(ctx context.Context, node rest.Handoff, history History, at time.Time) (Forecast, error) {
	if err := CheckBeacon(node); err != nil {
		return Forecast{}, err
	}
	work, atMs := node.Work, uint64(max(at.UnixMilli(), 0))
	switch {
	case atMs <= node.TimeMs:
		return Forecast{}, errors.New("that time has passed; to end mining at once, use `larchmont handoff override --now`")
	case work.SampleBlocks < sampleBlocksMin || work.PerSecond <= 0:
		return Forecast{}, fmt.Errorf("%d blocks are too few to tell the hash rate by; wait for %d", work.SampleBlocks, sampleBlocksMin)
	case node.Work.Stalled && node.Warning != "":
		return Forecast{}, errors.New(node.Warning)
	case node.Work.Stalled:
		return Forecast{}, fmt.Errorf("nothing has been mined for %s, so there is no hash rate to plan by; use `larchmont handoff override --now`", sinceLastBlock(node))
	}
	work, err := widen(ctx, node, history, atMs-node.TimeMs)
	return forecast(work, node.TimeMs, atMs), err
}

// widen measures the rate as far back as the plan looks ahead, since the node's own sample would
// place a day three weeks off only to within two days. It doubles the sample, and stops where the
// blocks that it would add were mined at another rate than the later ones.
func widen(ctx context.Context, node rest.Handoff, history History, spanMs uint64) (rest.WorkProgress, error) {
	work := node.Work
	// The wait for block 1 says only when the miners were started.
	held := int(node.Sync.Height - min(max(node.Sync.OldestHeight, 1), node.Sync.Height))
	for work.SampleMs < spanMs && work.SampleBlocks < held {
		wider := work
		wider.SampleBlocks = min(2*work.SampleBlocks, held)
		first, err := history.Block(ctx, node.Sync.Height-uint64(wider.SampleBlocks))
		if err != nil {
			return work, fmt.Errorf("measure the hash rate: %w", err)
		}
		wider.SampleMs = node.TimeMs - first.TimeMs
		wider.PerSecond = 1000 * float64(work.TotalWork-first.TotalWork) / float64(wider.SampleMs)
		byChance := math.Sqrt(1/float64(work.SampleBlocks) - 1/float64(wider.SampleBlocks))
		if math.Abs(math.Log(wider.PerSecond/work.PerSecond)) > rateChangeDeviations*byChance {
			break
		}
		work = wider
	}
	return work, nil
}

func sinceLastBlock(node rest.Handoff) time.Duration {
	return (time.Duration(max(node.TimeMs, node.Work.LastBlockMs)-node.Work.LastBlockMs) * time.Millisecond).Round(time.Second)
}

const redrawHint = ". If depositors have gone for good, and no day was ever planned, `larchmont network beacon-genesis` draws it again without them"

// CheckBeacon reports whether, as this node sees it, mining may be given an end.
func CheckBeacon(node rest.Handoff) error {
	c := node.Consensus
	switch {
	case node.Phase == rest.PhaseStaked:
		return ErrSettled
	case node.Warning != "" && node.Sync.Syncing:
		return errors.New(node.Warning)
	case node.Phase == rest.PhaseHandoff:
		return errors.New("mining has ended, and validators may settle it at any moment, whatever a new file says; " +
			"see the runbook before you use `override --force`")
	case c == nil || !c.Up:
		return errors.New("this node's consensus process is not running, so it cannot see the beacon chain; start it with `larchmont node`")
	case c.TotalStake == 0:
		return errors.New("there is no beacon chain yet; run `larchmont network beacon-genesis` first")
	case c.FinalizedSlot == 0 || c.Slot > c.FinalizedSlot+FinalityLagSlotsMax:
		return fmt.Errorf("the beacon chain is not finalizing (slot %d, finalized %d), so ending mining would leave nothing final; see `larchmont handoff status`"+redrawHint, c.Slot, c.FinalizedSlot)
	case share(c.OnlineStake, c.TotalStake) < SafeOnlineShare:
		return fmt.Errorf("only %s of stake is online, and %.0f%% is the least safe margin over 2/3; find the missing validators first"+redrawHint, OnlineShare(share(c.OnlineStake, c.TotalStake), 0), 100*SafeOnlineShare)
	case node.Sync.Syncing && node.Sync.Cause != string(readiness.Mining): // That is what an override is for.
		return fmt.Errorf("this node is syncing (%s), so it cannot tell where the chain stands; wait, or use another", node.Sync.Reason)
	}
	return nil
}

func share[T ledger.Amount | int](part, whole T) float64 {
	return float64(part) / float64(max(whole, 1))
}

// forecast treats blocks as a Poisson process. The time to find m more has a relative variance of
// 1/m, and a rate measured over n has 1/n.
func forecast(work rest.WorkProgress, nowMs, atMs uint64) Forecast {
	spanMs := float64(atMs - nowMs)
	// Work comes in whole blocks, so on average the terminal one overshoots by half of one.
	remaining := max(work.PerSecond*spanMs/1000-float64(work.Difficulty)/2, 1)
	blocks := math.Ceil(remaining / float64(work.Difficulty))
	spread := math.Exp(z90 * math.Sqrt(1/blocks+1/float64(work.SampleBlocks)))

	f := Forecast{
		Threshold: work.TotalWork + ledger.Work(remaining), WorkPerSecond: work.PerSecond, SampleBlocks: work.SampleBlocks,
		ExpectedMs: atMs, EarliestMs: nowMs + uint64(spanMs/spread), LatestMs: nowMs + uint64(spanMs*spread),
	}
	for _, factor := range []float64{0.5, 0.9, 1.1, 2} {
		f.IfRate = append(f.IfRate, RateChange{Factor: factor, ExpectedMs: nowMs + uint64(spanMs/factor)})
	}
	return f
}
