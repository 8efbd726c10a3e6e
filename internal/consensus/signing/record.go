// Package signing keeps what a node's validators have signed apart from the chain data, and carries it from one node to
// another, as EIP-3076 does for Ethereum.
//
// Rule 12 ("Starting") makes a start safe with no record at all, but for three rare cases: a finalize that a whole quorum
// has yet to hear of, a block that was signed ahead of time, and a slow clock that is shown old votes. A record closes
// them. It holds only high-water marks, so an old one bars nothing, and a new one bars a round or two.
//
// The home's signing/ has the node's own record, which a [Keeper] writes, and an empty file, a mark, for each key whose past
// that covers. A key gets its mark when it is made in the home, is adopted, or first signs. The mark names the record and the key's
// file, so if any of the three is lost or copied, nothing is known of the key's past. The same goes for a key that was copied in by hand,
// or restored from a backup of keys/, which is why marks do not lie there. An imported key has no mark either, but the [Record] that it came with.
package signing

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Record is the last that a key signed on one beacon chain.
type Record struct {
	core.Imported

	BeaconID wire.Hash `json:"beacon_id"`
}

// Of returns the record of each key in a home: its node's if that covers the key, on top of the one that the key came with.
// It is nil for a key that has neither. The node must no longer be signing with them, so their files may be gone.
// unrecorded is what [Unrecorded] said before that.
func Of(dir home.Home, beaconID beacon.ID, keys, unrecorded []bls.PublicKey) ([]*Record, error) {
	newest, damaged, err := readNewest(dir)
	if damaged { // The node may have been writing it, for its other keys.
		newest, damaged, err = readNewest(dir)
	}
	whole := !damaged && !newest.hasLeft(dir, beaconID)
	_, byKey, importedErr := Imported(dir, beaconID, keys)
	if err := errors.Join(err, importedErr); err != nil {
		return nil, err
	}
	records := make([]*Record, len(keys))
	for i, key := range keys {
		came, found := byKey[key]
		if whole && !slices.Contains(unrecorded, key) {
			came, found = came.With(newest.safetyOn(beaconID).Export()), true
		}
		if found {
			records[i] = &Record{Imported: came, BeaconID: wire.Hash(beaconID)}
		}
	}
	return records, nil
}

// importedPath is where a home keeps the record that a key came with.
func importedPath(dir home.Home, key bls.PublicKey) string {
	return filepath.Join(dir.SigningDir(), key.String()+".record")
}

// Unrecorded picks the keys whose past a home's record does not cover.
func Unrecorded(dir home.Home, keys []bls.PublicKey) []bls.PublicKey {
	newest, _, _ := readNewest(dir) // One that cannot be read covers none.
	return newest.marker(dir).uncovered(keys)
}

// Begin has a home's record cover keys, as if they had signed nothing else. Their files must be in place.
func Begin(dir home.Home, keys []bls.PublicKey) error {
	newest, _, err := readOrStart(dir)
	if err != nil {
		return err
	}
	return newest.marker(dir).cover(keys)
}

// End has a home's record no longer cover keys, since they may sign elsewhere.
func End(dir home.Home, keys []bls.PublicKey) error {
	marks, err := readMarks(dir)
	var ended []mark
	for _, key := range keys {
		ended = append(ended, marks[key.String()]...)
	}
	return errors.Join(err, replaceMarks(dir, ended, nil))
}

// SaveNew puts keys that have never signed in a home, whose record then covers them. If it fails it leaves none,
// since `validator deposit` would stake them.
func SaveNew(dir home.Home, secrets []*bls.SecretKey, password string, cost keystore.Cost) error {
	keys := make([]bls.PublicKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = secret.PublicKey()
	}
	err := keystore.Save(dir.ValidatorDir(), secrets, password, cost)
	if err == nil {
		err = Begin(dir, keys)
	}
	if err == nil {
		return nil
	}
	var stuck error
	for _, key := range keys {
		if err := os.Remove(keystore.Path(dir.ValidatorDir(), key)); !errors.Is(err, fs.ErrNotExist) {
			stuck = errors.Join(stuck, err)
		}
	}
	_ = errors.Join(syncFolders(dir.ValidatorDir()), End(dir, keys)) // Either folder may be what could not be made.
	if stuck != nil {
		return fmt.Errorf("%w; delete these before you deposit: %w", err, stuck)
	}
	return fmt.Errorf("no key was made: %w", err)
}

// Save keeps the record that a key comes with, on top of any that it came with before. The key must be put in the home only afterwards.
func (r Record) Save(dir home.Home, key bls.PublicKey) error {
	before, _, _ := Imported(dir, beacon.ID(r.BeaconID), []bls.PublicKey{key}) // One that cannot be read is replaced.
	r.Imported = r.With(before)
	encoded, err := json.Marshal(r)
	if err := errors.Join(err, os.MkdirAll(dir.SigningDir(), 0o700)); err != nil {
		return err
	}
	return errors.Join(home.WriteFile(importedPath(dir, key), encoded, 0o600), syncNames(dir))
}

// Imported returns the records that some keys came with, and merges them for a core that signs with them all alike.
func Imported(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey) (merged core.Imported, byKey map[bls.PublicKey]core.Imported, _ error) {
	byKey = map[bls.PublicKey]core.Imported{}
	for _, key := range keys {
		var r Record
		encoded, err := os.ReadFile(importedPath(dir, key))
		if len(encoded) > 0 && err == nil {
			err = json.Unmarshal(encoded, &r)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return merged, nil, fmt.Errorf("the signing record %s cannot be read; import the key again, or delete that file: %w",
				importedPath(dir, key), err)
		}
		// Damage to a position would bar all of the node's keys for good. Without its positions a key sits out a stalled round.
		if !r.Coherent() {
			r.Imported = core.Imported{Turns: r.Turns}
		}
		if r.BeaconID == wire.Hash(beaconID) {
			merged, byKey[key] = merged.With(r.Imported), r.Imported
		}
	}
	return merged, byKey, nil
}

// syncNames makes the names in signing/ durable, and its own.
func syncNames(dir home.Home) error { return syncFolders(dir.SigningDir(), string(dir)) }

func syncFolders(paths ...string) error {
	for _, path := range paths {
		folder, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(folder.Sync(), folder.Close()); err != nil {
			return err
		}
	}
	return nil
}
