package cli

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestFilesThatWindowsHasSavedGiveTheSameResults(t *testing.T) {
	for name, form := range map[string]encoding.Encoding{
		"UTF-8": unicode.UTF8, "UTF-8 with a mark": unicode.UTF8BOM,
		"UTF-16LE": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "UTF-16BE": unicode.UTF16(unicode.BigEndian, unicode.UseBOM),
	} {
		t.Run(name, func(t *testing.T) {
			account, dir := enterNetwork(t), home.Home("h")
			addresses := succeed(t, "node init --home h --network network.json --engine.p2p.listen 127.0.0.1:7")
			if err := os.WriteFile(dir.PasswordFile(), []byte("sésame \n"), 0o600); err != nil {
				t.Fatal(err)
			}
			if err := keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.KeyFromSeed([32]byte{1})}, "sésame ", keystore.Cheap); err != nil {
				t.Fatal(err)
			}
			keystores, _ := filepath.Glob("h/keys/validators/*")
			for _, path := range append(keystores, "owner.key", "network.json", dir.SettingsFile(), dir.PasswordFile(), dir.PeerKeyFile(home.EnginePart)) {
				text, _ := os.ReadFile(path)
				saved, _ := form.NewEncoder().String(strings.ReplaceAll(string(text)+"\n", "\n", "\r\n"))
				if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if succeed(t, "keys show owner.key") != account || succeed(t, "node address --home h") != addresses {
				t.Error("a key or a setting was misread")
			}
			succeed(t, "node init --home other --network network.json")
			password, _ := dir.Password()
			if keys, err := keystore.Load(dir.ValidatorDir(), password); len(keys) != 1 {
				t.Errorf("the validator's key: %v", err)
			}
		})
	}
}

// Its accented letters would all count as one, and the password as typed would not open the key.
func TestNoKeyIsLockedWithAPasswordInAnOldCodePageOrOfOnlyAMark(t *testing.T) {
	t.Chdir(t.TempDir())
	for saved, why := range map[string]string{"s\xE9same\r\n": "UTF-8", "\xEF\xBB\xBF\r\n": "empty"} {
		if err := os.WriteFile("password", []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		refuse(t, "keys new locked.key --encrypt --password-file password", why)
	}
}

func TestSettingsThatAreSpoiltAreNotTakenForTheDefaults(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	for saved, why := range map[string]string{"": "empty", "\xEF\xBB\xBF": "empty", "\nhistory_gb\u00A0= 1": "line 2"} {
		if err := os.WriteFile("h/node.toml", []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		refuse(t, "node address --home h", why)
	}
}

// PowerShell saves an empty variable so, and the first release took that for a password.
func TestAKeyThatTheFirstReleaseLockedWithOnlyAMarkStillOpens(t *testing.T) {
	var locked keystore.Account
	text, readErr := os.ReadFile("testdata/locked-with-a-mark.json")
	path := filepath.Join(t.TempDir(), "password")
	if err := errors.Join(readErr, json.Unmarshal(text, &locked), os.WriteFile(path, []byte("\xFF\xFE\r\x00\n\x00"), 0o600)); err != nil {
		t.Fatal(err)
	}
	password, readErr := home.ReadPassword(path)
	if _, err := locked.Open(password); err != nil {
		t.Error(readErr, err)
	}
}

func TestSpacesAroundAKeyDoNotCount(t *testing.T) {
	account := enterNetwork(t)
	text, _ := os.ReadFile("owner.key")
	if err := os.WriteFile("owner.key", []byte(" "+strings.TrimSpace(string(text))+" \t \n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if succeed(t, "keys show owner.key") != account {
		t.Error("the key was misread")
	}
}
