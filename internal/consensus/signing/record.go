// Package signing keeps what a node's validators have signed apart from the chain data, and carries it from one node to
// another, as EIP-3076 does for Ethereum.
//
// Rule 12 ("Starting") makes a start safe with no record at all, but for three rare cases: a finalize that a whole quorum
// has yet to hear of, a block that was signed ahead of time, and a slow clock that is shown old votes. A record closes
// them. It holds only high-water marks, so an old one bars nothing, and a new one bars a round or two.
//
// The home's signing/ has the node's own record, which a [Keeper] writes, and a file for each key, with the [Record]
// that the key came with. That is empty for a key that was made in the home. A key with no file was copied in by hand, or
// restored from a backup of keys/, and nothing is known of its past. That is why these files do not lie in keys/.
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

// Of returns the record of each key in a home: its node's, on top of the one that the key came with. It is nil for a key
// that has none. The node must no longer be signing with them.
func Of(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey) ([]*Record, error) {
	newest, err := readNewest(dir)
	if err != nil {
		return nil, err
	}
	records, unrecorded := make([]*Record, len(keys)), Unrecorded(dir, keys)
	for i, key := range keys {
		came, err := Imported(dir, beaconID, []bls.PublicKey{key})
		if err != nil {
			return nil, err
		}
		if !slices.Contains(unrecorded, key) {
			records[i] = &Record{Imported: came.With(newest.safetyOn(beaconID).Export()), BeaconID: wire.Hash(beaconID)}
		}
	}
	return records, nil
}

// Path is where a home keeps the record that a key came with.
func Path(dir home.Home, key bls.PublicKey) string {
	return filepath.Join(dir.SigningDir(), key.String()+".record")
}

// Unrecorded picks the keys that have no record in a home.
func Unrecorded(dir home.Home, keys []bls.PublicKey) []bls.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key bls.PublicKey) bool {
		_, err := os.Stat(Path(dir, key))
		return err == nil
	})
}

// Begin gives an empty record to those of the keys that have none.
func Begin(dir home.Home, keys []bls.PublicKey) error {
	if err := os.MkdirAll(dir.SigningDir(), 0o700); err != nil {
		return err
	}
	for _, key := range keys {
		file, err := os.OpenFile(Path(dir, key), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return syncNames(dir)
}

// SaveNew puts keys that have never signed in a home, each with an empty record.
func SaveNew(dir home.Home, secrets []*bls.SecretKey, password string, cost keystore.Cost) error {
	keys := make([]bls.PublicKey, len(secrets))
	for i, secret := range secrets {
		keys[i] = secret.PublicKey()
	}
	if err := Begin(dir, keys); err != nil {
		return err
	}
	return keystore.Save(dir.ValidatorDir(), secrets, password, cost)
}

// Save keeps the record that a key comes with. The key must be put in the home only afterwards.
func (r Record) Save(dir home.Home, key bls.PublicKey) error {
	encoded, err := json.Marshal(r)
	if err := errors.Join(err, os.MkdirAll(dir.SigningDir(), 0o700)); err != nil {
		return err
	}
	return errors.Join(home.WriteFile(Path(dir, key), encoded, 0o600), syncNames(dir))
}

// Imported merges the records that some keys came with, for a core that signs with them all alike.
func Imported(dir home.Home, beaconID beacon.ID, keys []bls.PublicKey) (merged core.Imported, _ error) {
	for _, key := range keys {
		var r Record
		encoded, err := os.ReadFile(Path(dir, key))
		if len(encoded) > 0 && err == nil {
			err = json.Unmarshal(encoded, &r)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return merged, fmt.Errorf("the signing record %s cannot be read; import the key again, "+
				"or delete the record, after which the key counts as copied in by hand: %w", Path(dir, key), err)
		}
		if r.BeaconID == wire.Hash(beaconID) {
			merged = merged.With(r.Imported)
		}
	}
	return merged, nil
}

// syncNames makes the names in signing/ durable, and its own.
func syncNames(dir home.Home) error {
	for _, path := range []string{dir.SigningDir(), string(dir)} {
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
