package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// FoundEvidence takes evidence of conflicting votes. It is rare, so it is verified in full.
func (d *Driver) FoundEvidence(ctx context.Context, evidence beacon.Evidence) {
	if verified, err := d.View().Verifier.Evidence(&evidence); err == nil {
		d.submit(ctx, func() { d.step(verified) })
	}
}

// reportEvidence names each key in the log and the metrics. Under version 4 nothing else may follow.
func (d *Driver) reportEvidence(found core.FoundEvidence) {
	const lone, kept = "a validator signed two things that conflict; if it is yours, look for a second copy of its key",
		"a validator signed both ways; the evidence will go into a block"
	for _, key := range found.Keys {
		d.log.Warn(map[bool]string{false: lone, true: kept}[found.Kept], "validator", key, "era", found.Evidence.Era())
		d.signedTwice.Store(key, true)
		d.config.Metrics.signedTwice.WithLabelValues(key.String()).Set(1)
	}
}

// SignedTwice reports whether this run has seen a key sign two things that conflict.
func (d *Driver) SignedTwice(key bls.PublicKey) bool {
	_, seen := d.signedTwice.Load(key)
	return seen
}

// SubmitEvidence is [Driver.FoundEvidence] for evidence of any era, and for one who waits to hear whether it is kept
// for a block. If so, it is on disk by then.
func (d *Driver) SubmitEvidence(ctx context.Context, evidence *beacon.Evidence) (bool, error) {
	verified, err := d.verifyEvidence(d.View().Verifier, *evidence)
	if err != nil {
		return false, err
	}
	var kept bool
	if err := d.do(ctx, func() { kept = d.step(verified).Relay }); err != nil {
		return false, err
	}
	return kept, nil
}

// verifyEvidence joins votes to their era's set, if that is too old for the core to know.
func (d *Driver) verifyEvidence(verifier *core.Verifier, evidence beacon.Evidence) (core.VerifiedEvidence, error) {
	if verified, err := verifier.Evidence(&evidence); !errors.Is(err, core.ErrPastEra) {
		return verified, err
	}
	if era := evidence.Era(); era == 0 {
		evidence.Sets = []beacon.Set{d.config.Genesis.State.Current().Set}
	} else if held := d.config.Store.Eras(era-1, 1); len(held) > 0 && held[0].Next.Era == era {
		evidence.Sets = []beacon.Set{held[0].Next}
	} else {
		return core.VerifiedEvidence{}, fmt.Errorf("this node does not hold the set of era %d; send the votes to one that does", era)
	}
	return verifier.Evidence(&evidence)
}

// recallEvidence gives a new core the evidence that the last one held, and deletes what it has no use for. Blocks of a
// slot that has yet to come wait, since the core would refuse them, and it may be the clock that is wrong.
func (d *Driver) recallEvidence() {
	d.unrecalled = nil
	for _, evidence := range d.config.Store.Evidence() {
		if d.isEarly(evidence) {
			d.unrecalled = append(d.unrecalled, evidence)
		} else if !d.offerEvidence(evidence) {
			d.config.Store.Save(core.Save{Spent: []*beacon.Evidence{evidence}})
		}
	}
}

// recallDueEvidence deletes nothing: by now the core may refuse a piece because it has heard of it again.
func (d *Driver) recallDueEvidence() {
	d.unrecalled = slices.DeleteFunc(d.unrecalled, func(evidence *beacon.Evidence) bool {
		due := !d.isEarly(evidence)
		if due {
			d.offerEvidence(evidence)
		}
		return due
	})
}

func (d *Driver) isEarly(evidence *beacon.Evidence) bool {
	return len(evidence.Headers) > 0 && evidence.Headers[0].Header.Slot > d.config.Core.Clock.SlotAt(d.config.Clock.NowMs())
}

func (d *Driver) offerEvidence(evidence *beacon.Evidence) (kept bool) {
	verified, err := d.verifyEvidence(d.core.Verifier(), *evidence)
	return err == nil && d.step(verified).Relay
}
