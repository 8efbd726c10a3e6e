package signing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/bls"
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
