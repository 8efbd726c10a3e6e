package cli

import (
	"errors"
	"os"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// enterHome is [enterNetwork], with a home h that has an empty store.
func enterHome(t *testing.T, flags string) (account string) {
	account = enterNetwork(t)
	succeed(t, "node init --home h --network network.json "+flags)
	db, err := disk.Open(disk.Config{Dir: "h/engine"})
	noErrors(t, err)
	noErrors(t, db.Close())
	return account
}

func noErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestABackupFailsIfItsSettingsWouldNotStartANode(t *testing.T) {
	for _, c := range []struct{ file, text string }{
		{"node.toml", "lost"}, {"node.toml", ""}, {"node.toml", "history = '7"}, {"network.json", "{"}, {"networks/installed.json", ""},
	} {
		enterHome(t, "")
		succeed(t, "node backup whole.tar --home h")
		noErrors(t, os.MkdirAll("h/networks", 0o700), os.WriteFile("h/"+c.file, []byte(c.text), 0o600))
		if c.text == "lost" {
			noErrors(t, os.Remove("h/"+c.file))
		}
		refuse(t, "node backup node.tar --home h", c.file)
	}
}
