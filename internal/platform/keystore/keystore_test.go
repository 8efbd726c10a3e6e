package keystore

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// The PBKDF2 test vector of EIP-2335, whose password needs normalising.
const (
	vectorPassword = "𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑"
	vectorSecret   = "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f"
	vector         = `{"crypto": {
  "kdf": {"function": "pbkdf2", "message": "", "params": {"dklen": 32, "c": 262144, "prf": "hmac-sha256",
    "salt": "d4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3"}},
  "checksum": {"function": "sha256", "params": {}, "message": "8a9f5d9912ed7e75ea794bc5a89bca5f193721d30868ade6f73043c6ea6febf1"},
  "cipher": {"function": "aes-128-ctr", "params": {"iv": "264daa3f303d7259501c93d997d84fe6"},
    "message": "cee03fde2af33149775b7223e7845e4fb2c8ae1792e5f99fe9ecf474cc8c16ad"}},
  "pubkey": "9612d7a727c9d0a22e185a1c768478dfe919cada9266988cb32359c11f2b7b27f4ae4040902382ae2910c15e2b420d07",
  "path": "m/12381/60/0/0", "uuid": "64625def-3331-4eea-ab6f-782f3ed16a83", "version": 4}`
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadsTheStandardsVectorOnceHoweverManyCopies(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "a.json"), []byte(vector), 0o600))
	must(t, os.WriteFile(filepath.Join(dir, "copy.json"), []byte(vector), 0o600))
	keys, err := Load(dir, vectorPassword+"\n")
	must(t, err)
	if secret := keys[0].Bytes(); len(keys) != 1 || hex.EncodeToString(secret[:]) != vectorSecret {
		t.Errorf("got %d keys, the first %x", len(keys), secret)
	}
}

func TestSavedKeysComeBackAndStayPrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "validators")
	if keys, err := Load(dir, ""); err != nil || len(keys) != 0 {
		t.Fatalf("a missing folder gave %v, %v", keys, err)
	}
	saved := []*bls.SecretKey{bls.GenerateKey(), bls.GenerateKey(), bls.GenerateKey()}
	must(t, Save(dir, saved[:2], "secret", Cheap))
	must(t, Save(dir, saved[2:], "secret", Cheap))
	must(t, Save(dir, saved[:1], "must not replace the first", Cheap))

	loaded, err := Load(dir, "secret")
	must(t, err)
	listed, err := List(dir)
	must(t, err)
	entries, err := os.ReadDir(dir)
	must(t, err)
	if len(loaded) != len(saved) || len(entries) != len(saved) {
		t.Fatalf("got %d keys from %d files, want %d", len(loaded), len(entries), len(saved))
	}
	for _, key := range saved {
		at := slices.Index(listed, key.PublicKey())
		if at < 0 || loaded[at].Bytes() != key.Bytes() {
			t.Fatalf("key %s did not come back", key.PublicKey())
		}
		if info, err := entries[at].Info(); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not private: %v, %v", entries[at].Name(), info, err)
		}
	}
	if _, err := Load(dir, "guess"); !errors.Is(err, ErrWrongPassword) {
		t.Errorf("a wrong password gave %v", err)
	}
}

func TestDamagedFileIsAnErrorNotAnotherKey(t *testing.T) {
	for name, change := range map[string][2]string{
		"nonce":        {"264daa", "000000"},
		"short nonce":  {"264daa", ""},
		"endless cost": {"262144", "99999999999"},
		"version":      {`"version": 4`, `"version": 3`},
		"not JSON":     {`{"crypto"`, ""},
	} {
		dir := t.TempDir()
		damaged := bytes.Replace([]byte(vector), []byte(change[0]), []byte(change[1]), 1)
		must(t, os.WriteFile(filepath.Join(dir, "a.json"), damaged, 0o600))
		if _, err := Load(dir, vectorPassword); err == nil {
			t.Errorf("%s: the file loaded", name)
		}
	}
}

func FuzzOpen(f *testing.F) {
	stretched := make([]byte, stretchedSize)
	sealed, _ := seal(bls.KeyFromSeed([32]byte{}), newKDF(Cheap), stretched)
	seed, _ := json.Marshal(sealed)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded file
		if json.Unmarshal(data, &decoded) != nil {
			return
		}
		if key, err := decoded.open(stretched); err == nil && key.PublicKey() != decoded.PublicKey {
			t.Fatal("the secret is not the named key's")
		}
	})
}

func TestAKeyThatIsAddedLaterCostsAReaderNoSecondStretching(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		if err := Save(dir, []*bls.SecretKey{bls.GenerateKey()}, "password", Cheap); err != nil {
			t.Fatal(err)
		}
	}
	var reader Reader
	if keys, err := reader.Load(dir, "password"); len(keys) != 2 || len(reader.stretched) != 1 {
		t.Errorf("%d keys took %d stretchings (%v)", len(keys), len(reader.stretched), err)
	}
}

func TestRemovingAKeyRemovesTheDraftsThatAKilledSaveLeftOfIt(t *testing.T) {
	dir, gone, kept := t.TempDir(), bls.GenerateKey(), bls.GenerateKey()
	must(t, Save(dir, []*bls.SecretKey{gone, kept}, "password", Cheap))
	whole, err := os.ReadFile(Path(dir, gone.PublicKey()))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, ".partial-1"), whole, 0o600))
	must(t, os.WriteFile(filepath.Join(dir, ".partial-2"), whole[:len(whole)-5], 0o600))
	// These two may belong to a save that is running.
	must(t, os.WriteFile(filepath.Join(dir, ".partial-3"), nil, 0o600))
	must(t, os.Rename(Path(dir, kept.PublicKey()), filepath.Join(dir, ".partial-4")))
	must(t, Remove(dir, []bls.PublicKey{gone.PublicKey()}))
	t.Chdir(dir)
	if left, _ := filepath.Glob("*"); !slices.Equal(left, []string{".partial-3", ".partial-4"}) {
		t.Errorf("it left %v", left)
	}
}

func TestADerivedKeyMayBeLongerThanIsUsedButNotShorter(t *testing.T) {
	for size, opens := range map[string]bool{"64": true, "16": false} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "key.json"), []byte(strings.Replace(vector, `"dklen": 32`, `"dklen": `+size, 1)), 0o600))
		if _, err := Load(dir, vectorPassword); (err == nil) != opens {
			t.Errorf("with a dklen of %s: %v", size, err)
		}
	}
}
