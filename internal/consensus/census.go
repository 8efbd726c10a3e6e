package consensus

import (
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// censusInterval is long because the list is large: 350 kB for 1,500 validators.
const censusInterval = 10 * time.Second

// census lists the validators for the public API, which the engine serves.
type census struct {
	mu         sync.Mutex
	takenAt    time.Time
	inStall    bool // It was taken in one, so the network may have been far ahead.
	lastSeenMs map[bls.PublicKey]uint64
}

// validators returns the list if one is due, or else nil. None is due while the node is syncing, and one is as soon as that ends,
// or a stall does. Nor is one due of an old block before a quorum has vouched for the node, whose disk may be as old as that.
func (n *node) validators(view *driver.View, syncing readiness.Reason) *rest.Validators {
	n.census.mu.Lock()
	defer n.census.mu.Unlock()
	old := n.Clock.NowMs() > n.slots.StartMs(view.Finalized.Header.Slot+1)+uint64(censusInterval.Milliseconds())
	if !syncing.IsZero() || old && !view.WasVouched {
		n.census.takenAt = time.Time{}
		return nil
	}
	if time.Since(n.census.takenAt) < censusInterval && (view.Stalled || !n.census.inStall) {
		return nil
	}
	n.census.inStall = view.Stalled
	committee, online := view.Verifier.Newest(), n.collector.Status().Online
	records, lags := view.Finalized.State.Validators(), n.lags()
	list := n.census.take(records, n.Clock.NowMs(), func(key bls.PublicKey) bool {
		index, member := committee.Index(key)
		return member && online.Has(index)
	})
	for i := range records {
		list[i].Lag, list[i].RetiresFromMs = lags.Of(records[i].Key), n.retiresFromMs(view.Finalized.State, &records[i])
	}
	return &rest.Validators{Validators: list, FinalizedSlot: uint64(view.Finalized.Header.Slot)}
}

func (n *node) retiresFromMs(state *registry.State, v *registry.Validator) *uint64 {
	if slot, applies := n.rules.RetiresFrom(state, v); applies {
		return new(n.slots.StartMs(slot))
	}
	return nil
}

// take forgets whoever is no longer among the records.
func (c *census) take(records []registry.Validator, nowMs uint64, online func(bls.PublicKey) bool) []rest.Validator {
	list, lastSeenMs := make([]rest.Validator, len(records)), make(map[bls.PublicKey]uint64, len(records))
	for i, record := range records {
		list[i] = rest.Validator{
			Key: record.Key[:], Owner: record.Owner, Stake: record.Stake,
			Stage: record.Stage.String(), SinceSlot: uint64(record.SinceSlot), Slashed: record.Slashed, Forfeit: record.Forfeit(),
			RetiredForSilence: record.RetiredForSilence(),
		}
		seenMs, seen := c.lastSeenMs[record.Key]
		if online(record.Key) {
			seenMs, seen = nowMs, true
		}
		if seen {
			list[i].LastSeenMs, lastSeenMs[record.Key] = &seenMs, seenMs
		}
	}
	c.takenAt, c.lastSeenMs = time.Now(), lastSeenMs
	return list
}
