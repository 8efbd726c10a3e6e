package signer

import (
	"errors"
	"fmt"
	"os"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A follower is what a signer has verified of the chain, as a light client. It lets the keys vote only where the network is.
//
// The record alone cannot do that. A node could have the keys finalize in a round that is yet to come, which silences them until
// then, and gets them slashed if the record is lost meanwhile. Or it could wait for such a loss, and ask for a round that is past.
type follower struct {
	checker beacon.Checker
	path    string
	// set is the newest era's, and closing is the finalization that opened that era. It is nil in the first.
	set     *beacon.Committee
	closing *beacon.Vote
	// previous is the set before, if this run has had it.
	previous *beacon.Committee

	// reached is the highest position that a certificate has shown.
	reached beacon.Position
	// opener is the highest notarization, or closing. The record needs it even if a node leaves it out, since that node may hide it.
	opener *beacon.Vote
	// resumed is the lowest position of this era that a certificate has shown in freshSlot or later (rule 12, "Starting").
	resumed   *beacon.Position
	freshSlot beacon.Slot
}

// keptEra is the proof that a follower last took. It only saves fetching all the earlier ones again.
type keptEra struct {
	BeaconID wire.Hash
	Proof    beacon.EraProof
}

func newFollower(config *Config, startMs uint64) *follower {
	f := &follower{
		checker: beacon.NewRememberingChecker(config.BeaconID), path: config.Home.SignerEraFile(), set: config.FirstSet,
		freshSlot: startup.FreshSlot(config.Slots, startMs),
	}
	known := config.Trusted
	var kept keptEra
	if saved, err := os.ReadFile(f.path); err == nil && wire.Unmarshal(saved, &kept) == nil && kept.BeaconID == wire.Hash(config.BeaconID) {
		if own, err := catchup.NewTrusted(&kept.Proof); err == nil && (known == nil || known.Era < own.Era) {
			known = own
		}
	}
	if known != nil {
		f.enter(known.Committee, known.Closing.Finalization)
	}
	return f
}

func (f *follower) enter(set *beacon.Committee, closing beacon.Vote) {
	f.previous, f.set, f.closing = f.set, set, &closing
	f.reached, f.resumed, f.opener = beacon.Position{Era: set.Era}, nil, &closing
}

// takeEra goes on to the next era.
func (f *follower) takeEra(encoded []byte) error {
	kept := keptEra{BeaconID: wire.Hash(f.checker.BeaconID)}
	if err := wire.Unmarshal(encoded, &kept.Proof); err != nil {
		return err
	}
	next, err := f.checker.Era(f.set, &kept.Proof)
	if err != nil {
		return err
	}
	f.enter(next, kept.Proof.Closing.Finalization)
	return home.WriteFile(f.path, wire.MustMarshal(&kept), 0o644)
}

// take verifies a certificate of the newest era, and notes what it shows.
func (f *follower) take(certificate *beacon.Vote) error {
	if err := f.checker.Certificate(f.set, certificate); err != nil {
		return err
	}
	statement := certificate.Statement
	shown := statement.Position
	if statement.Kind != beacon.Here {
		shown = shown.NextRound()
	}
	if f.reached.Less(shown) {
		f.reached = shown
	}
	if statement.Kind == beacon.Notarize && (f.opener == nil || f.opener.Statement.Position.Less(statement.Position)) {
		f.opener = certificate
	}
	if statement.Kind != beacon.Finalize && statement.Slot >= f.freshSlot && (f.resumed == nil || statement.Position.Less(*f.resumed)) {
		f.resumed = &statement.Position
	}
	return nil
}

// admit says why a notarize, a finalize or a waiver must not be signed. Otherwise it returns the certificate for the record, if there is one.
func (f *follower) admit(asked *vote) (certificate *beacon.Vote, _ error) {
	statement, position := asked.Statement, asked.Statement.Position
	if position.Era != f.set.Era {
		return nil, fmt.Errorf("%s is not of era %d, which is the last that the signer has a proof of", statement, f.set.Era)
	}
	for i := range asked.Shown {
		if shown := &asked.Shown[i]; shown.Statement.Position.Era == f.set.Era {
			if err := f.take(shown); err != nil {
				return nil, err
			}
		}
	}
	if statement.Kind != beacon.Finalize && position.Round == 0 {
		certificate = f.closing
	} else if len(asked.Certificate) > 0 {
		certificate = &asked.Certificate[0]
		if err := f.take(certificate); err != nil {
			return nil, err
		}
	}
	if statement.Kind != beacon.Finalize && position.Round > 0 && position == f.reached {
		certificate = f.opener
	}
	switch {
	case f.reached.Less(position):
		return nil, fmt.Errorf("%s is beyond %s, and no certificate shows the network any further", statement, f.reached)
	case statement.Kind == beacon.Here: // After a blackout, waivers must come before any fresh certificate.
	case f.set.AnchorSlot >= f.freshSlot: // No earlier run can have signed in this era.
	case f.resumed == nil:
		return nil, fmt.Errorf("%s comes with no certificate of slot %d or later, when the signer had started; if that lasts, check its clock", statement, f.freshSlot)
	case position.Less(*f.resumed) || statement.Kind == beacon.Finalize && position.Round < f.resumed.Round+startup.ForgottenRounds:
		return nil, fmt.Errorf("%s may conflict with a vote from before the signer's start", statement)
	}
	return certificate, nil
}

// mayWaive reports whether a statement could be a waiver. The rules of an era that is yet to be proved may be any.
func (f *follower) mayWaive(statement beacon.Statement) bool {
	if statement.Position.Era > f.set.Era {
		return statement.Waives(ledger.NewestVersion)
	}
	return statement.Waives(f.set.Version)
}

// committee returns an era's set.
func (f *follower) committee(era beacon.Era) (*beacon.Committee, error) {
	for _, set := range []*beacon.Committee{f.set, f.previous} {
		if set != nil && set.Era == era {
			return set, nil
		}
	}
	return nil, errors.New("the signer does not know that era's validators")
}
