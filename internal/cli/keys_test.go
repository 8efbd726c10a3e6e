package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestAnEncryptedKeyKeepsItsAddressHidesItsSeedAndSignsOnlyWithItsPassword(t *testing.T) {
	account := enterNetwork(t)
	seed, err := home.ReadPrivate("owner.key")
	if err != nil || os.WriteFile("right", []byte("open sesame\n"), 0o600) != nil || os.WriteFile("wrong", nil, 0o600) != nil {
		t.Fatal(err)
	}
	refuse(t, "keys encrypt owner.key --password-file wrong", "empty")
	succeed(t, "keys encrypt owner.key --password-file right")
	if locked, _ := os.ReadFile("owner.key"); strings.Contains(string(locked), string(seed)) || succeed(t, "keys show owner.key") != account {
		t.Errorf("the file holds %s", locked)
	}
	pay := "pay --network network.json --key owner.key --amount 1 --sign-only --save signed.json --to " + account
	refuse(t, pay+" --password-file wrong", "wrong password")
	succeed(t, pay+" --password-file right")
}

func TestRootIsToldToActAsTheOwnerOfAServicesHome(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	if os.Geteuid() != 0 || os.Chown("h", 54321, 54321) != nil {
		t.Skip("only root can give a home away")
	}
	for _, command := range []string{"validator create", "validator import keys.json", "validator export --out x", "engine",
		"node restore x", "network install network.json"} {
		refuse(t, command+" --home h", "sudo -u #54321")
	}
}

func TestFlagsAndSettingsTakeDays(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "network init --out slow.json --block-time 1d --account "+account+"=1")
	succeed(t, "node init --home h --network slow.json --history 21d")
	file, err := home.ReadNetwork("slow.json")
	settings, settingsErr := home.Home("h").ReadSettings()
	if err != nil || settingsErr != nil || file.Genesis.BlockTimeMs != 86_400_000 || settings.History.Hours() != 504 {
		t.Errorf("%+v (%v), %v (%v)", file, err, settings.History, settingsErr)
	}
}

func TestAPasswordMayComeThroughAPipe(t *testing.T) {
	enterNetwork(t)
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	_, err = in.WriteString("open sesame\n")
	if err := errors.Join(err, in.Close(), os.WriteFile("same", []byte("open sesame"), 0o600)); err != nil {
		t.Fatal(err)
	}
	succeed(t, fmt.Sprintf("keys encrypt network.key --password-file /dev/fd/%d", out.Fd()))
	succeed(t, "network sign network.json --key network.key --password-file same")
}

// A home's password and its peer keys are 32 bytes in hex, just as an account's key is.
func TestEncryptRefusesTheSecretsThatANodeReadsByItself(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "chosen", "open sesame")
	succeed(t, "node init --home h --network network.json")
	succeed(t, "validator create --home h")
	if err := errors.Join(os.Symlink("h/keys/password", "link.key"), os.Mkdir("mounted", 0o700),
		home.WriteSecret("mounted/password", [32]byte{1}), home.WriteSecret("mounted/engine-peer.hex", [32]byte{2}),
		home.WriteSecret("mounted/secret", [32]byte{3}), os.Symlink("mounted/secret", "password")); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"h/keys/password", "link.key", "mounted/password", "mounted/engine-peer.hex", "password"} {
		before, _ := os.ReadFile(path)
		refuse(t, "keys encrypt "+path+" --password-file chosen", "not the key of an account")
		if after, err := os.ReadFile(path); err != nil || string(after) != string(before) {
			t.Errorf("%s has changed (%v)", path, err)
		}
	}
	succeed(t, "keys new h/keys/owner.key")
	succeed(t, "keys encrypt h/keys/owner.key --password-file chosen")
}

func TestEncryptRefusesAKeyAsItsOwnPassword(t *testing.T) {
	enterNetwork(t)
	refuse(t, "keys encrypt owner.key --password-file ./owner.key", "its own password")
	if _, err := home.ReadSecret("owner.key"); err != nil {
		t.Error(err)
	}
}

func TestAKeyThatIsGivenAPasswordIsNeverSavedInTheClear(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "chosen", "open sesame")
	refuse(t, "keys new new.key --password-file chosen", "--encrypt")
	succeed(t, "keys new new.key --password-file chosen --encrypt") // It would not replace a file.
}

func TestEncryptLeavesNoHardLinkInTheClear(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "chosen", "open sesame")
	if err := os.Link("owner.key", "other.key"); err != nil {
		t.Fatal(err)
	}
	refuse(t, "keys encrypt owner.key --password-file chosen", "hard link")
	if err := os.Remove("other.key"); err != nil {
		t.Fatal(err)
	}
	succeed(t, "keys encrypt owner.key --password-file chosen")
}
