package driver

import (
	"errors"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrTrustExpired refuses whatever peers send once the newest set that the node knows may have been paid out. Its keys
// could then sign a false history at no cost. Ethereum calls the span for which a set can be trusted the weak
// subjectivity period.
var ErrTrustExpired = errors.New("by this machine's clock, what the node knows of the validators is older than the withdrawal delay, " +
	"so former validators could mislead it, and it takes no block or vote. If the clock is right, set consensus.checkpoint to the " +
	"newest era proof from a node that you trust, and restart. If there is no newer one, as after a long halt, run " +
	"`larchmont node trust --home DIR --era N`, with the era that such a node is in")

// TrustConfig says for how long a node believes the newest set that it knows. The zero value is for ever.
type TrustConfig struct {
	LifetimeMs uint64
	// CheckpointMs is when the set of the operator's checkpoint, if any, took office.
	CheckpointMs uint64
	Home         home.Home
}

// TrustExpired reports whether the node refuses its peers with [ErrTrustExpired]. It keeps no memory of that, so a clock
// that was years fast leaves no mark.
func (d *Driver) TrustExpired() bool {
	return d.olderThan(d.View().trustedMs, d.config.Trust.LifetimeMs)
}

func (d *Driver) olderThan(timeMs, ageMs uint64) bool {
	return ageMs != 0 && d.config.Clock.NowMs() > timeMs+ageMs
}

// renewTrust returns when the node's newest set was last known to be in office. Usually the finalized block shows that.
// In a halt it is shown by over a third of that set being heard at the node's position, or else by the operator.
func (d *Driver) renewTrust(view *View) (trustedMs uint64) {
	const renewalsPerLifetime = 64
	config, era := d.config.Trust, max(view.Verifier.Newest().Era, d.config.TrustedEra)
	latest := func() uint64 {
		provedMs := max(d.config.Core.Clock.StartMs(view.Finalized.Header.Slot), config.CheckpointMs)
		if d.vouched.Era > era {
			return provedMs
		}
		return max(provedMs, d.vouched.TimeMs)
	}
	switch nowMs := d.config.Clock.NowMs(); {
	case d.olderThan(latest(), config.LifetimeMs):
		d.vouched = config.Home.ReadTrust(d.config.Core.Checker.BeaconID)
	case d.olderThan(latest(), config.LifetimeMs/renewalsPerLifetime) && nowMs < view.LeaseUntilMs:
		d.vouched = home.Trust{BeaconID: wire.Hash(d.config.Core.Checker.BeaconID), Era: era, TimeMs: nowMs}
		if err := config.Home.WriteTrust(d.vouched); err != nil {
			d.log.Warn("could not note that the validators are still in office", "why", err)
		}
	}
	return latest()
}
