package keystore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Cost is how hard a password is to guess from a stolen file.
type Cost int

const (
	// Standard is the cost that EIP-2335 recommends: 256 MiB and most of a second.
	Standard Cost = iota
	// Cheap protects nothing. It is for test networks that start many nodes at once.
	Cheap
)

const (
	fileSuffix = ".json"
	// writersMax lets the file system merge the syncs of a large batch.
	writersMax = 16
)

// Save encrypts keys into dir, which it creates if need be. A key that is
// already there is left as it is.
func Save(dir string, keys []*bls.SecretKey, password string, cost Cost) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	kdf := newKDF(cost)
	stretched, err := stretch(kdf, password)
	if err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(writersMax)
	for _, key := range keys {
		writers.Go(func() error {
			sealed, err := seal(key, kdf, stretched)
			if err != nil {
				return err
			}
			return write(dir, sealed)
		})
	}
	if err := writers.Wait(); err != nil {
		return fmt.Errorf("saving validator keys: %w", err)
	}
	return errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
}

// Load decrypts every key in dir, each once, in the order of their files' names.
// A missing folder holds no keys.
func Load(dir, password string) ([]*bls.SecretKey, error) {
	var keys []*bls.SecretKey
	stretched := make(map[module[kdfParams]][]byte)
	// Otherwise scrypt's 256 MiB would stay in the node's resident size for minutes.
	defer debug.FreeOSMemory()
	err := visit(dir, func(f *file) (err error) {
		kdf := f.Crypto.KDF
		if stretched[kdf] == nil {
			if stretched[kdf], err = stretch(kdf, password); err != nil {
				return err
			}
		}
		key, err := f.open(stretched[kdf])
		keys = append(keys, key)
		return err
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}

// List returns the public keys in dir, in the order of [Load]. It needs no password.
func List(dir string) ([]bls.PublicKey, error) {
	var keys []bls.PublicKey
	err := visit(dir, func(f *file) error {
		keys = append(keys, f.PublicKey)
		return nil
	})
	return keys, err
}

// visit passes over a second copy of a key: a host that added one secret twice
// would sign votes that never verify.
func visit(dir string, use func(*file) error) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	seen := make(map[bls.PublicKey]bool)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != fileSuffix {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		var f file
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &f)
		}
		if err == nil && !seen[f.PublicKey] {
			seen[f.PublicKey] = true
			err = use(&f)
		}
		if err != nil {
			return fmt.Errorf("keystore %s: %w", path, err)
		}
	}
	return nil
}

func write(dir string, f *file) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	temporary, err := os.CreateTemp(dir, ".partial-*") // mode 0600
	if err != nil {
		return err
	}
	_, err = temporary.Write(append(data, '\n'))
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		// Unlike a rename, a link refuses to replace its target.
		err = os.Link(temporary.Name(), filepath.Join(dir, f.PublicKey.String()+fileSuffix))
		if errors.Is(err, fs.ErrExist) {
			err = nil
		}
	}
	return errors.Join(err, os.Remove(temporary.Name()))
}

func syncDir(dir string) error {
	handle, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
