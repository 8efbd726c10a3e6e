package receipt

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// EraSource returns the encoded proof that closes an era, as GET /v1/eras/{era} does. It need not
// be trusted, so it may be any node, or a cache on disk.
type EraSource func(ctx context.Context, era uint64) ([]byte, error)

// ErrBeforeCheckpoint means that a receipt was signed before the verifier's first era. A node will
// give a new receipt for the same transfer, signed by the current one.
var ErrBeforeCheckpoint = errors.New("the receipt is from an era before the trusted checkpoint; fetch it again, or start from the network file")

var errNoBeacon = errors.New("the network file lists no validators; get the current one, which has a handoff.beacon section")

// Verifier checks receipts, following the validator set from era to era as they require.
// It is safe for concurrent use.
type Verifier struct {
	chainID wire.Hash
	checker beacon.Checker
	source  EraSource
	first   *beacon.Committee

	mu     sync.Mutex // Guards all below.
	latest *beacon.Committee
	// followed[i] is the hash of the set of era first.Era+1+i. A set takes 100 kB, so an earlier one
	// is fetched again when a receipt needs it, and recognised by its hash.
	followed []wire.Hash
}

// FromNetwork returns a verifier that trusts the network file's first validators. A nil source
// keeps it offline, and so to era 0.
func FromNetwork(file *network.File, source EraSource) (*Verifier, error) {
	if file.Beacon() == nil {
		return nil, errNoBeacon
	}
	return FromSet(file, beacon.GenesisSet(file.Beacon()), source)
}

// FromCheckpoint returns a verifier that trusts an encoded era proof, and starts at the era after
// it. The checkpoint must be newer than the withdrawal delay: those who have left have nothing to lose.
func FromCheckpoint(file *network.File, checkpoint []byte, source EraSource) (*Verifier, error) {
	var proof beacon.EraProof
	if err := wire.Unmarshal(checkpoint, &proof); err != nil {
		return nil, fmt.Errorf("the checkpoint is not an era proof: %w", err)
	}
	return FromSet(file, proof.Next, source)
}

// FromSet returns a verifier that trusts a validator set, such as one saved from [Verifier.Latest].
// The network file says only which chain, and which launch of its beacon chain, the set signs for.
func FromSet(file *network.File, trusted beacon.Set, source EraSource) (*Verifier, error) {
	if file.Beacon() == nil {
		return nil, errNoBeacon
	}
	first, err := beacon.NewCommittee(trusted)
	if err != nil {
		return nil, err
	}
	chainID := file.ChainID()
	checker := beacon.NewChecker(beacon.NewID(chainID, file.Beacon()))
	return &Verifier{chainID: chainID, checker: checker, source: source, first: first, latest: first}, nil
}

// Latest returns the newest set that has been followed to. The caller must not change it.
func (v *Verifier) Latest() beacon.Set {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.latest.Set
}

// Verify is [Check] against the set of the receipt's era.
func (v *Verifier) Verify(ctx context.Context, r *rest.Receipt) error {
	// What needs no set comes first, so that a plainly false receipt is called so and fetches nothing.
	proof, err := open(v.chainID, r)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	validators, err := v.committee(ctx, proof.Finality.Era())
	if err != nil {
		return err
	}
	if err := v.checker.Finality(validators, &proof.Finality); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

func (v *Verifier) committee(ctx context.Context, era beacon.Era) (*beacon.Committee, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case era < v.first.Era:
		return nil, ErrBeforeCheckpoint
	case era == v.first.Era:
		return v.first, nil
	case era < v.latest.Era:
		return v.recall(ctx, era)
	}
	for v.latest.Era < era {
		proof, err := v.fetch(ctx, v.latest.Era)
		if err != nil {
			return nil, err
		}
		next, err := v.checker.Era(v.latest, proof)
		if err != nil {
			return nil, fmt.Errorf("the proof that closes era %d is false; ask another node: %w", v.latest.Era, err)
		}
		v.latest, v.followed = next, append(v.followed, next.Hash())
	}
	return v.latest, nil
}

func (v *Verifier) recall(ctx context.Context, era beacon.Era) (*beacon.Committee, error) {
	proof, err := v.fetch(ctx, era-1)
	if err != nil {
		return nil, err
	}
	committee, err := beacon.NewCommittee(proof.Next)
	if err != nil || committee.Hash() != v.followed[era-v.first.Era-1] {
		return nil, fmt.Errorf("the proof that closes era %d is false; ask another node", era-1)
	}
	return committee, nil
}

func (v *Verifier) fetch(ctx context.Context, era beacon.Era) (*beacon.EraProof, error) {
	if v.source == nil {
		return nil, fmt.Errorf("the receipt needs the proof that closes era %d; give a node to fetch it from", era)
	}
	encoded, err := v.source(ctx, uint64(era))
	var proof beacon.EraProof
	if err == nil {
		err = wire.Unmarshal(encoded, &proof)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the proof that closes era %d: %w", era, err)
	}
	return &proof, nil
}
