package cli

import (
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
	for _, command := range []string{"validator create", "validator import keys.json", "validator export --out x", "engine"} {
		refuse(t, command+" --home h", "sudo -u #54321")
	}
}
