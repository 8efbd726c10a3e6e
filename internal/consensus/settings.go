package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// This process reads only the genesis from the network file. The engine holds the chain, so it is
// the one that can check a handoff section, and this process runs whichever the engine has taken.
// The two therefore cannot settle on different files, in whatever order they crash and start.

const (
	settingsPollInterval = 200 * time.Millisecond
	settingsCallTimeout  = 10 * time.Second
)

// settingsPollEvery is longer under pressure, since the polls take a fiftieth of an eighth of a core.
func settingsPollEvery() time.Duration {
	if tuning.UnderPressure() {
		return 5 * settingsPollInterval
	}
	return settingsPollInterval
}

// engineSettings returns the settings that the engine runs. They are the known ones if it does not answer.
func (p *process) engineSettings(ctx context.Context, known engineapi.Settings) (engineapi.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, settingsCallTimeout)
	defer cancel()
	settings, err := p.engine.HandoffSettings(ctx, known.Digest)
	if err != nil {
		return known, nil //nolint:nilerr // It may be starting. Either process can die alone.
	}
	if settings.ChainID != p.chainID {
		return known, fmt.Errorf("the engine follows chain %s, and %s is for %s; put the right file there",
			settings.ChainID.Short(), p.Home.NetworkFile(), p.chainID.Short())
	}
	if settings.Digest == known.Digest {
		settings.Handoff = known.Handoff
	}
	return settings, nil
}

// awaitBeacon returns the engine's network file once that has a beacon genesis which the operator's checkpoint does not
// contradict, or nil if ctx ends first. Meanwhile it tells the engine that this process is up.
func (p *process) awaitBeacon(ctx context.Context, genesis network.Genesis) (*network.File, error) {
	p.Logger.Info("waiting until the engine is up, with a network file that has a beacon genesis")
	var settings engineapi.Settings
	var warn sync.Once
	for ok := true; ok; ok = await.Sleep(ctx, settingsPollInterval) {
		var err error
		if settings, err = p.engineSettings(ctx, settings); err != nil {
			return nil, err
		}
		file := &network.File{Genesis: genesis, Handoff: settings.Handoff}
		report := engineapi.Report{Keys: len(p.keyring.signing()), KeyFaults: p.keyring.faults(p.Home)}
		ready := false
		if file.Beacon() == nil {
			report.KeyFaults = append(report.KeyFaults, p.signerFaultsOn(beacon.ID{}, 0)...)
		} else if why := p.foreignCheckpoint(file); why != nil {
			warn.Do(func() { p.Logger.Warn("not serving the head", "why", why) })
			report.Syncing = readiness.Peers.Because(why.Error())
		} else {
			ready, report.Syncing = true, readiness.Starting.Because("starting")
		}
		// The next round repeats it.
		_, _ = p.engine.ExchangeConfiguration(ctx, p.configuration(settings.Handoff, settings.Overruling), report)
		if ready {
			p.firstOverruling, p.variant = settings.Overruling, settings.Variant
			return file, file.Check()
		}
	}
	return nil, nil
}

// foreignCheckpoint says whether the operator's is of another chain. Any other fault of it ends the start a moment later.
func (p *process) foreignCheckpoint(file *network.File) error {
	if path := p.Home.CheckpointFile(p.Settings); path != "" {
		if _, err := catchup.ReadTrusted(path, beacon.NewID(p.chainID, file.Beacon()), file.Handoff, nil); errors.Is(err, catchup.ErrOtherChain) {
			return err
		}
	}
	return nil
}

// errOtherBeacon follows only a restart of the engine, since a running one gives up its beacon genesis only for one that replaces it.
var errOtherBeacon = errors.New("the engine has started with a network file that lacks this beacon genesis; " +
	"run `larchmont network install` with the current file")

// errReplaced ends a node, so that another can begin on its file's new beacon genesis.
var errReplaced = errors.New("the beacon genesis has been replaced")

// followEngine takes the engine's new thresholds, pins and overrulings until ctx ends.
func (n *node) followEngine(ctx context.Context) error {
	known := engineapi.Settings{Digest: n.file.Handoff.Digest(), Handoff: n.file.Handoff, Overruling: n.firstOverruling, Variant: n.variant}
	for await.Sleep(ctx, settingsPollEvery()) {
		next, err := n.engineSettings(ctx, known)
		if err != nil {
			return err
		}
		if next.Variant != known.Variant {
			n.variant, known.Variant = next.Variant, next.Variant
			n.collector.SetCard(cardOf(n.Settings.Consensus, n.variant))
		}
		if next.Digest == known.Digest && next.Overruling.Equal(known.Overruling) {
			continue
		}
		file := &network.File{Genesis: n.file.Genesis, Handoff: next.Handoff}
		if err := file.Check(); err != nil {
			return err
		}
		if next.Handoff.BeaconHash() != n.file.Beacon().Hash() {
			if !next.Handoff.SetsOthersAside() {
				return errOtherBeacon
			}
			n.file, n.firstOverruling = file, next.Overruling
			return errReplaced
		}
		n.file, known = file, next
		n.collector.SetSignal(next.Digest) // First, so that no report pairs the new settings with the old count.
		n.engineClient.Configure(n.configuration(next.Handoff, next.Overruling))
		change := core.RuleChanged{Rule: handoff.RuleOf(next.Handoff), Overruling: next.Overruling}
		n.driver.Configure(ctx, change, next.Digest)
		n.Logger.Info("took the engine's new handoff settings",
			"digest", next.Digest.Short(), "overruled", next.Overruling != nil)
	}
	return nil
}

func (p *process) configuration(section *network.Handoff, overruling *handoff.Overruling) engineapi.Configuration {
	rule := overruling.InForce(handoff.RuleOf(section))
	return engineapi.Configuration{
		ChainID: p.chainID, Threshold: rule.Threshold, TerminalHash: rule.Pinned, HandoffDigest: section.Digest(),
		Overruling: overruling, KnownVersion: p.knownVersion(),
	}
}
