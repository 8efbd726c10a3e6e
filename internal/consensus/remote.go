package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signer"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file is the side of a node whose keys are with a remote signer. signer.go is the other.

// signerGrace is how long a node waits for its signer's first call, which would make it start again.
const signerGrace = time.Second

// listenForSigner returns the task that takes the signer's calls.
func (p *process) listenForSigner(ctx context.Context) (serve func() error, _ error) {
	settings := p.Settings.Signer
	seed, err := p.Home.PeerSeed(home.SignerPart)
	if err != nil {
		return nil, err
	}
	socket, err := sockets.OrSystem(p.Sockets).Listen(ctx, "tcp", settings.Listen)
	if err != nil {
		return nil, fmt.Errorf("choose a free address for signer.listen: %w", err)
	}
	p.remote = &signer.Listener{
		Identity: seed, SignerID: settings.ID, Logger: p.Logger, OnRun: func() { await.Nudge(p.keyring.changed) },
	}
	return func() error { return p.remote.Serve(ctx, socket) }, nil
}

// awaitSigner returns at once for a node that has none.
func (p *process) awaitSigner(ctx context.Context) {
	for began := time.Now(); p.remote != nil && p.remote.Session() == nil && time.Since(began) < signerGrace && ctx.Err() == nil; {
		await.Signal(ctx, p.keyring.changed, signerGrace-time.Since(began))
	}
}

// latestSession returns the signer's latest run, if that is on this beacon chain.
func (p *process) latestSession(beaconID beacon.ID) *signer.Session {
	select {
	case <-p.keyring.changed: // It is about to be seen to.
	default:
	}
	if session := p.remote.Session(); session != nil && session.BeaconID == wire.Hash(beaconID) {
		return session
	}
	return nil
}

// signerFaults says what keeps a node from signing through its signer. To be the standby is no fault.
func (n *node) signerFaults() []rest.KeyFault {
	return n.signerFaultsOn(n.beaconID, len(n.signer.Keys()))
}

// signerFaultsOn takes the zero id while there is no beacon genesis.
func (p *process) signerFaultsOn(beaconID beacon.ID, keys int) (faults []rest.KeyFault) {
	if p.remote == nil {
		return nil
	}
	if own := len(p.keyring.signing()); own > 0 {
		faults = append(faults, rest.KeyFault{
			Fault: rest.KeySilent, Keys: own, Detail: "this node has a signer, so it does not sign with the keys in its own home",
			Remedy: "move them to the signer's home, with `larchmont validator export` and `import`",
		})
	}
	offline := rest.KeyFault{Fault: rest.KeyOffline, Keys: max(keys, 1)}
	latest, early := p.remote.Session(), beaconID == beacon.ID{}
	told, waiting := p.remote.Waiting()
	switch linked := latest != nil && latest.Linked(); {
	case !linked && !waiting:
		offline.Detail = "the signer is not connected"
		offline.Remedy = "start `larchmont signer`, and see its log for why it cannot reach this node's signer.listen"
	case early && !linked:
		return appendSigners(faults, told)
	case early:
		offline.Detail, offline.Remedy = "the signer has a beacon genesis, and this node has none yet", "install the current network file here"
	case !linked || latest.BeaconID != wire.Hash(beaconID):
		offline.Detail, offline.Remedy = "the signer is on another beacon chain", "copy this node's network.json to the signer's home"
	default:
		return appendSigners(faults, latest.Faults())
	}
	return append(faults, offline)
}

// appendSigners adds faults that the signer has worded for its own home.
func appendSigners(faults, told []rest.KeyFault) []rest.KeyFault {
	for _, fault := range told {
		fault.Remedy += atSigner
		faults = append(faults, fault)
	}
	return faults
}

// errSignersHome keeps a node from starting in a signer's home, where the two would only take turns at the lock.
var errSignersHome = errors.New("this home is a signer's, since signer.nodes is set; run `larchmont signer` in it")

// stillOnProbation picks those that are, from keys that include all of them.
func (n *node) stillOnProbation(keys []bls.PublicKey) []bls.PublicKey {
	if n.session != nil {
		return n.session.Probation()
	}
	return signing.OnProbation(n.Home, keys)
}

func (n *node) endProbation(keys []bls.PublicKey) {
	if n.session != nil {
		n.session.EndProbation(keys)
	} else {
		signing.EndProbation(n.Home, keys)
	}
}
