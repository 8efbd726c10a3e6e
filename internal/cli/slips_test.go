package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func writeFile(t *testing.T, name, text string) {
	t.Helper()
	if err := home.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestANewCheckpointReplacesOnlyACheckpoint(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "empty.json", "")
	writeFile(t, "old.json", `{"beacon_id": "`+strings.Repeat("1", 64)+`", "slot": 7, "proof": ""}`)
	const take = "receipt checkpoint --network network.json --node http://127.0.0.1:1 --checkpoint "
	for _, name := range []string{"owner.key", "network.json"} {
		refuse(t, take+name, "is not a checkpoint")
	}
	for _, name := range []string{"old.json", "empty.json", "new.json"} {
		refuse(t, take+name, "beacon") // It got as far as to look for validators.
	}
}

// The cursor would move on past the payments to the accounts that the file should have named.
func TestWebhooksRefuseAnEmptyFileOfAccounts(t *testing.T) {
	account := enterNetwork(t)
	writeFile(t, "accounts.jsonl", "\n")
	given := webhookFlags{accountsFile: "accounts.jsonl", accounts: []string{account}, url: "http://shop", secretFile: "secret"}
	if all, err := given.subscriptions(); err == nil {
		t.Errorf("it would follow %d accounts", len(all))
	}
}

// The key would not open once the real password had been put back.
func TestNoValidatorIsMadeUnderAPasswordFileThatIsEmpty(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	writeFile(t, home.Home("h").PasswordFile(), "")
	refuse(t, "validator create --home h", "password is empty")
	if keys, _ := os.ReadDir(home.Home("h").ValidatorDir()); len(keys) > 0 {
		t.Error("a key was made")
	}
}
