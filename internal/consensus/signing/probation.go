package signing

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// probationPath is an empty file, which says that another node may be running a key.
func probationPath(dir home.Home, key bls.PublicKey) string {
	return filepath.Join(dir.SigningDir(), key.String()+".probation")
}

// BeginProbation has the home's node ask the network whether keys run elsewhere, before it next signs with them.
func BeginProbation(dir home.Home, keys []bls.PublicKey) error {
	if err := os.MkdirAll(dir.SigningDir(), 0o700); err != nil {
		return err
	}
	for _, key := range keys {
		if err := os.WriteFile(probationPath(dir, key), nil, 0o600); err != nil {
			return err
		}
	}
	return syncNames(dir)
}

// BeginProbationOfCopies begins that of each key which has no record, and whose file is new since the node's last run.
// A home that has only lost its record gives no cause to expect a twin, so the list of its files lies beside the keys.
func BeginProbationOfCopies(dir home.Home, keys []bls.PublicKey) error {
	list := filepath.Join(filepath.Dir(dir.ValidatorDir()), "seen")
	before, _ := os.ReadFile(list) // Without it, every file is new.
	seen := map[string]bool{}
	for line := range bytes.Lines(before) {
		seen[string(line)] = true
	}
	var now []byte
	var copies []bls.PublicKey
	for i, path := range keystore.Find(dir.ValidatorDir(), keys) {
		madeNs := cmp.Or(birthNs(path), changeNs(path))
		line := fmt.Appendf(nil, "%s %x\n", keys[i], madeNs)
		if now = append(now, line...); madeNs == 0 || !seen[string(line)] {
			copies = append(copies, keys[i])
		}
	}
	if copies = Unrecorded(dir, copies); len(copies) > 0 {
		if err := BeginProbation(dir, copies); err != nil {
			return err
		}
	}
	if len(now) > 0 && !bytes.Equal(now, before) {
		_ = home.WriteFile(list, now, 0o600) // The folder may be read-only.
	}
	return nil
}

// OnProbation picks the keys for which it has yet to.
func OnProbation(dir home.Home, keys []bls.PublicKey) []bls.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key bls.PublicKey) bool {
		_, err := os.Stat(probationPath(dir, key))
		return errors.Is(err, fs.ErrNotExist)
	})
}

// EndProbation notes that no other node has answered. If the note is lost, the next start only asks again.
func EndProbation(dir home.Home, keys []bls.PublicKey) {
	for _, key := range keys {
		_ = os.Remove(probationPath(dir, key))
	}
}

// keptClearance is the content of the file at [clearancePath].
type keptClearance struct {
	startup.Clearance

	// Sum ties it to the beacon chain and to the record's very file, which alone shows what the keys have signed since.
	Sum wire.Hash `json:"sum"`
}

func clearancePath(dir home.Home) string { return filepath.Join(dir.SigningDir(), "cleared") }

func (k *Keeper) sum(cleared startup.Clearance) wire.Hash {
	encoded, _ := json.Marshal([]any{k.marker.record, cleared}) // If this fails, so does the writing of the file.
	return wire.Sum("larchmont/clearance/v1", k.beaconID[:], encoded)
}

// KeepClearance replaces the one that [Keeper.Cleared] returns.
func (k *Keeper) KeepClearance(cleared startup.Clearance) error {
	encoded, err := json.Marshal(keptClearance{Clearance: cleared, Sum: k.sum(cleared)})
	if err != nil {
		return err
	}
	return home.WriteFile(clearancePath(k.dir), encoded, 0o600)
}

// Cleared returns the last clearance. It names no key if it is damaged, or the record has been lost or copied.
func (k *Keeper) Cleared() startup.Clearance {
	var kept keptClearance
	encoded, err := os.ReadFile(clearancePath(k.dir))
	if err != nil || json.Unmarshal(encoded, &kept) != nil || kept.Sum != k.sum(kept.Clearance) {
		return startup.Clearance{}
	}
	return kept.Clearance
}

// LeaveToTwin notes that another node runs keys, so that the home knows nothing of what they sign.
func LeaveToTwin(dir home.Home, keys []bls.PublicKey) error {
	return errors.Join(End(dir, keys), os.RemoveAll(clearancePath(dir)), BeginProbation(dir, keys))
}
