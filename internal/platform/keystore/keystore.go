package keystore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/textfile"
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
	fileSuffix  = ".json"
	draftPrefix = ".partial-"
	// writersMax lets the file system merge the syncs of a large batch.
	writersMax = 16
)

// Save encrypts keys into dir, which it creates if need be. A key that is
// already there is left as it is.
func Save(dir string, keys []*bls.SecretKey, password string, cost Cost) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	kdf := folderKDF(dir, cost)
	stretched, err := stretch(kdf, textOf(password))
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

// folderKDF takes over the salt of a key that is in dir already and has this cost, if there is one.
func folderKDF(dir string, cost Cost) module[kdfParams] {
	kdf := newKDF(cost)
	_ = visitAll(dir, func(_ string, f *file) error { // A file that cannot be read has no salt to offer.
		theirs := f.Crypto.KDF
		if theirs.Params.Salt = kdf.Params.Salt; theirs == kdf && len(f.Crypto.KDF.Params.Salt) == len(kdf.Params.Salt) {
			kdf = f.Crypto.KDF
		}
		return nil
	})
	return kdf
}

// Path is where [Save] puts a key.
func Path(dir string, key bls.PublicKey) string { return filepath.Join(dir, key.String()+fileSuffix) }

// Find returns the file of each key: its [Path], unless that is missing and the key lies under another name.
func Find(dir string, keys []bls.PublicKey) []string {
	others := sync.OnceValue(func() map[bls.PublicKey]string {
		found := map[bls.PublicKey]string{}
		_ = visit(dir, func(path string, f *file) error { // A file that cannot be read is nobody's.
			found[f.PublicKey] = path
			return nil
		})
		return found
	})
	paths := make([]string, len(keys))
	for i, key := range keys {
		paths[i] = Path(dir, key)
		if _, err := os.Stat(paths[i]); err != nil {
			paths[i] = cmp.Or(others()[key], paths[i])
		}
	}
	return paths
}

// Load decrypts every key in dir, each once, in the order of their files' names.
// A missing folder holds no keys. The spares are tried on a key that the password does not open.
func Load(dir, password string, spares ...string) ([]*bls.SecretKey, error) {
	keys, err := new(Reader).Load(dir, password, spares...)
	if err != nil {
		return nil, err
	}
	return keys, nil
}

// A Reader is for reading a folder again and again. It stretches a password only for salts that are new to it.
type Reader struct {
	// Progress, unless it is nil, is told as each of several new salts is done.
	Progress func(done, total int)

	stretched map[salted][]byte
}

// Load is [Load], except that along with an error it returns the keys that it could read.
func (r *Reader) Load(dir, password string, spares ...string) (keys []*bls.SecretKey, _ error) {
	o := newOpener()
	o.earlier, r.stretched = r.stretched, o.stretched
	var kdfs []module[kdfParams]
	_ = visit(dir, func(_ string, f *file) error { // The second pass meets the same errors.
		kdfs = append(kdfs, f.Crypto.KDF)
		return nil
	})
	o.stretchAll(kdfs, password, r.Progress)
	err := visit(dir, func(_ string, f *file) error {
		stretched, err := o.keyTo(&f.Crypto, password, spares...)
		if err != nil {
			return err
		}
		key, err := f.open(stretched)
		if err == nil {
			keys = append(keys, key)
		}
		return err
	})
	if o.worked { // Otherwise scrypt's 256 MiB would stay in the node's resident size for minutes.
		debug.FreeOSMemory()
	}
	return keys, err
}

// Remove deletes every file in dir that holds one of these keys, under whatever name. It deletes none if a file cannot be
// read, since that may be a copy which a node will yet load. No node loads one that is malformed.
func Remove(dir string, keys []bls.PublicKey) error {
	paths, err := draftsOf(dir, keys)
	if err != nil {
		return err
	}
	err = visitAll(dir, func(path string, f *file) error {
		if slices.Contains(keys, f.PublicKey) {
			paths = append(paths, path)
		}
		return nil
	})
	if isUnread(err) {
		return err
	}
	err = nil
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, syncDir(dir))
}

// draftsOf finds what a killed [Save] has left of these keys. A draft may be cut short, so it is searched and not parsed.
func draftsOf(dir string, keys []bls.PublicKey) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), draftPrefix) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A running Save removes its own.
			return nil, err
		}
		if slices.ContainsFunc(keys, func(key bls.PublicKey) bool { return strings.Contains(string(data), key.String()) }) {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// List returns the public keys in dir, in the order of [Load]. It needs no password.
func List(dir string) ([]bls.PublicKey, error) {
	var keys []bls.PublicKey
	err := visit(dir, func(_ string, f *file) error {
		keys = append(keys, f.PublicKey)
		return nil
	})
	return keys, err
}

// visit passes over a second copy of a key: a host that added one secret twice
// would sign votes that never verify.
func visit(dir string, use func(path string, f *file) error) error {
	seen := make(map[bls.PublicKey]bool)
	return visitAll(dir, func(path string, f *file) error {
		if seen[f.PublicKey] {
			return nil
		}
		seen[f.PublicKey] = true
		return use(path, f)
	})
}

// visitAll goes on past a file that fails, and returns the first error. A wrong password comes before any other, and
// a file that cannot be read before one that is malformed.
func visitAll(dir string, use func(path string, f *file) error) (first error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != fileSuffix {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		var f file
		data, err := textfile.ReadSmall(path)
		if err == nil && isStray(entry.Name(), textfile.Decode(data)) {
			continue
		}
		if err == nil {
			err = json.Unmarshal(textfile.Decode(data), &f)
		}
		if err == nil {
			err = use(path, &f)
		}
		if gravity(err) > gravity(first) {
			first = fmt.Errorf("keystore %s: %w", path, err)
		}
	}
	return first
}

func gravity(err error) int {
	switch {
	case errors.Is(err, ErrWrongPassword):
		return 3
	case isUnread(err):
		return 2
	case err != nil:
		return 1
	}
	return 0
}

func isUnread(err error) bool { return errors.As(err, new(*fs.PathError)) }

// isStray reports whether a file is surely no keystore, not even a damaged one: it is not named after a key, and is sound
// JSON with no sealed secret, or what macOS leaves beside a file that it copies.
func isStray(name string, text []byte) bool {
	const appleDouble = "\x00\x05\x16\x07"
	if new(bls.PublicKey).UnmarshalText([]byte(strings.TrimSuffix(name, fileSuffix))) == nil {
		return false
	}
	lower := strings.ToLower(string(text))
	sealed := strings.Contains(lower, `"crypto"`) || strings.Contains(lower, `"cipher"`)
	return json.Valid(text) && !sealed || strings.HasPrefix(lower, appleDouble)
}

func write(dir string, f *file) error {
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	temporary, err := os.CreateTemp(dir, draftPrefix+"*") // mode 0600
	if err != nil {
		return err
	}
	_, err = temporary.Write(append(data, '\n'))
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		// Unlike a rename, a link refuses to replace its target.
		err = os.Link(temporary.Name(), Path(dir, f.PublicKey))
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
