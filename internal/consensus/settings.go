package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This process reads only the genesis from the network file. The engine holds the chain, so it is
// the one that can check a handoff section, and this process runs whichever the engine has taken.
// The two therefore cannot settle on different files, in whatever order they crash and start.

const (
	settingsPollInterval = 200 * time.Millisecond
	settingsCallTimeout  = 10 * time.Second
)

// engineSettings returns the network file that the engine runs, or nil if that has the known
// digest or the engine does not answer.
func (p *process) engineSettings(ctx context.Context, genesis network.Genesis, known wire.Hash) (*network.File, error) {
	ctx, cancel := context.WithTimeout(ctx, settingsCallTimeout)
	defer cancel()
	settings, err := p.engine.HandoffSettings(ctx, known)
	if err != nil {
		return nil, nil //nolint:nilerr // It may be starting. Either process can die alone.
	}
	if settings.ChainID != p.chainID {
		return nil, fmt.Errorf("the engine follows chain %s, and %s is for %s; put the right file there",
			settings.ChainID.Short(), p.Home.NetworkFile(), p.chainID.Short())
	}
	if settings.Digest == known {
		return nil, nil
	}
	file := &network.File{Genesis: genesis, Handoff: settings.Handoff}
	return file, file.Check()
}

// awaitBeacon returns the engine's network file once that has a beacon genesis, or nil if ctx ends
// first. Meanwhile it tells the engine that this process is up.
func (p *process) awaitBeacon(ctx context.Context, genesis network.Genesis) (*network.File, error) {
	p.Logger.Info("waiting until the engine is up, with a network file that has a beacon genesis")
	file := &network.File{Genesis: genesis}
	for ok := true; ok; ok = sleep(ctx, settingsPollInterval) {
		if next, err := p.engineSettings(ctx, genesis, file.Handoff.Digest()); err != nil {
			return nil, err
		} else if next != nil {
			file = next
		}
		keys, _ := keystore.List(p.Home.ValidatorDir()) // A fault there is reported when they are loaded.
		report := engineapi.Report{Keys: len(keys)}
		if file.Beacon() != nil {
			report.Syncing = readiness.Starting.Because("starting")
		}
		_, _ = p.engine.ExchangeConfiguration(ctx, p.configuration(file), report) // The next round repeats it.
		if file.Beacon() != nil {
			return file, nil
		}
	}
	return nil, nil
}

// errOtherBeacon follows only a restart of the engine, since a running one keeps its beacon genesis.
var errOtherBeacon = errors.New("the engine has started with a network file that lacks this beacon genesis; " +
	"run `larchmont network install` with the current file")

// followEngine takes the engine's new thresholds and pins until ctx ends.
func (n *node) followEngine(ctx context.Context) error {
	for digest := n.file.Handoff.Digest(); sleep(ctx, settingsPollInterval); {
		next, err := n.engineSettings(ctx, n.file.Genesis, digest)
		switch {
		case err != nil:
			return err
		case next == nil:
			continue
		case next.Beacon() == nil || next.Beacon().Hash() != n.file.Beacon().Hash():
			return errOtherBeacon
		}
		n.file, digest = next, next.Handoff.Digest()
		n.collector.SetSignal(digest) // First, so that no report pairs the new settings with the old count.
		n.engineClient.Configure(n.configuration(next))
		n.driver.Configure(ctx, handoff.RuleOf(next.Handoff), digest)
		n.Logger.Info("took the engine's new handoff settings", "digest", digest.Short())
	}
	return nil
}

func (p *process) configuration(file *network.File) engineapi.Configuration {
	rule := handoff.RuleOf(file.Handoff)
	return engineapi.Configuration{
		ChainID: p.chainID, Threshold: rule.Threshold, TerminalHash: rule.Pinned, HandoffDigest: file.Handoff.Digest(),
	}
}
