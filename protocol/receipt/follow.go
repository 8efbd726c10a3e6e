package receipt

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// followEvery is about the shortest that an era can be.
	followEvery = 30 * time.Second
	// followsPerLifetime keeps a checkpoint fresh on a network whose withdrawal delay is only minutes.
	followsPerLifetime = 8
	// renewAfter is over two eras, so a checkpoint that is older can nearly always be renewed.
	renewAfter = 6 * time.Hour
	// renewTimeout is what a frozen node costs, if no other has anything recent.
	renewTimeout = 5 * time.Second
)

// Follow keeps the checkpoint fresh until ctx ends. It asks every node, each at its own pace, so
// that none can hold the verifier back by hiding an era or by answering slowly.
func (v *Verifier) Follow(ctx context.Context, nodes ...Source) {
	if v.genesis == nil {
		return
	}
	var followers sync.WaitGroup
	for _, node := range nodes {
		followers.Go(func() {
			for failing := false; ctx.Err() == nil; {
				err := v.CatchUp(ctx, node)
				if err != nil && !failing && ctx.Err() == nil {
					v.config.Logger.Warn("could not follow the validators through a node", "error", err)
				}
				failing = err != nil
				select {
				case <-ctx.Done():
				case <-time.After(v.followPause()):
				}
			}
		})
	}
	followers.Wait()
}

func (v *Verifier) followPause() time.Duration {
	return max(time.Second, min(followEvery, v.lifetime/followsPerLifetime))
}

// Renew is [Verifier.Follow] for a program that runs only now and then. If the checkpoint is some hours old, it asks
// every node until one has made it recent. It tries no more often than Follow does, and a failure spoils no proof.
func (v *Verifier) Renew(ctx context.Context, nodes ...Source) {
	v.mu.Lock()
	due := v.aging() && time.Since(v.renewed) >= v.followPause()
	if due {
		v.renewed = time.Now()
	}
	v.mu.Unlock()
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			_ = v.CatchUp(ctx, node)
			v.mu.Lock()
			defer v.mu.Unlock()
			if !v.aging() {
				cancel()
			}
		})
	}
	calls.Wait()
}

// aging allows a quarter of the lifetime, on a network whose withdrawal delay is short.
func (v *Verifier) aging() bool {
	return v.genesis != nil && v.config.Now().Sub(v.timeOf(v.at.slot)) > min(renewAfter, v.lifetime/4)
}

// CatchUp follows the validators as far as one node can prove, and saves the checkpoint.
func (v *Verifier) CatchUp(ctx context.Context, node Source) error {
	if err := v.followTo(ctx, node, math.MaxUint64); err != nil {
		return err
	}
	// The newest finalization dates the checkpoint. Before the handoff only the eras do.
	_, _, err := v.fetchAncestry(ctx, node, nil)
	if problem, refused := errors.AsType[*rest.Problem](err); refused && problem.Code == rest.CodeNoFinalityYet {
		return nil
	}
	return err
}

// followTo follows the eras one by one until it reaches that one, or the node has no more.
//
// It never skips one. Signatures are checked against sums of keys, so one invented key in a set
// that nobody trusted has vouched for could cancel all the others.
func (v *Verifier) followTo(ctx context.Context, node Source, wanted beacon.Era) error {
	defer func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.genesis != nil {
			v.save()
		}
	}()
	for {
		v.mu.Lock()
		at, err := v.at, v.ready()
		v.mu.Unlock()
		if err != nil || at.validators.Era >= wanted {
			return err
		}
		era := at.validators.Era
		answer, err := node.Eras(ctx, uint64(era))
		if err != nil {
			return fmt.Errorf("fetch the proof that closes era %d: %w", era, err)
		}
		v.Heed(answer.Notice)
		for _, encoded := range answer.Changes {
			if err := v.step(era, encoded); err != nil {
				return fmt.Errorf("the proof that closes era %d is false; ask another node: %w", era, err)
			}
			era++
		}
		if len(answer.Changes) == 0 || uint64(era) >= answer.Current {
			return nil
		}
	}
}

// step closes an era, unless another caller has done so meanwhile.
func (v *Verifier) step(era beacon.Era, encoded []byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	old := v.at.validators
	if old.Era != era {
		return nil
	}
	change, err := decode[beacon.EraChange](encoded)
	if err != nil {
		return err
	}
	proof, err := change.Apply(&old.Set)
	if err != nil {
		return err
	}
	next, err := v.checker.Era(old, proof)
	if err == nil {
		v.at = &checkpoint{validators: next, opening: &proof.Closing, slot: next.AnchorSlot}
	}
	return err
}

// keyCache is [beacon.BLS] with keys that stay parsed from era to era, since few of them change.
type keyCache map[bls.PublicKey]*bls.ParsedKey

func (keyCache) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return key.Verify(root[:], signature)
}

func (c keyCache) SignedByAll(set *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	if len(c) > 2*set.Size() {
		maps.DeleteFunc(c, func(key bls.PublicKey, _ *bls.ParsedKey) bool {
			_, member := set.Index(key)
			return !member
		})
	}
	keys := make([]*bls.ParsedKey, 0, signers.Count())
	for i := range signers.All() {
		key := set.Members[i].Key
		if c[key] == nil {
			parsed, err := key.Parse()
			if err != nil {
				return false
			}
			c[key] = parsed
		}
		keys = append(keys, c[key])
	}
	return bls.AggregateKeys(keys).Verify(root[:], signature)
}
