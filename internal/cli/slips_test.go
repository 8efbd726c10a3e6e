package cli

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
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

func TestEncryptingAKeyThroughALinkLeavesNoPlainCopy(t *testing.T) {
	account := enterNetwork(t)
	writeFile(t, "password", "open sesame")
	if err := os.Symlink("owner.key", "link.key"); err != nil {
		t.Fatal(err)
	}
	succeed(t, "keys encrypt link.key --password-file password")
	if _, locked, err := readKeyFile("owner.key"); locked == nil || succeed(t, "keys show link.key") != account {
		t.Errorf("the key is still in the clear (%v)", err)
	}
}

// The program catches Ctrl-C and SIGTERM. A restore that only SIGKILL could end would leave its draft to fill the disk.
func TestARestoreEndsWhenItIsInterruptedAndLeavesNoDraft(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, interrupt := context.WithCancel(t.Context())
	in, source := io.Pipe()
	defer source.Close()
	root := rootCommand()
	root.SetArgs(strings.Fields("node restore - --home h"))
	root.SetIn(in)
	ended := make(chan error, 1)
	go func() { ended <- root.ExecuteContext(ctx) }()
	file := tar.NewWriter(source)
	err := file.WriteHeader(&tar.Header{Name: "engine/000001.sst", Size: 2})
	if _, writeErr := file.Write([]byte{1}); err != nil || writeErr != nil {
		t.Fatal(err, writeErr)
	}
	interrupt()
	select {
	case err = <-ended:
	case <-time.After(30 * time.Second):
		t.Fatal("it goes on waiting for its input")
	}
	if left, _ := os.ReadDir("h"); !errors.Is(err, context.Canceled) || errors.Is(err, backup.ErrDamaged) || len(left) != 1 {
		t.Errorf("it ended with %v, and left %v", err, left)
	}
}

func TestNoValidatorIsMadeUnderAPasswordThatOpensNoneOfTheHomes(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	dir := home.Home("h")
	if err := keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{bls.GenerateKey()}, "right", keystore.Cheap); err != nil {
		t.Fatal(err)
	}
	writeFile(t, dir.PasswordFile(), "wrong")
	refuse(t, "validator create --home h", "does not open")
	writeFile(t, dir.PasswordFile(), "right")
	succeed(t, "validator create --home h")
}

// One home's keys/ that is copied over another's brings keys that its password does open.
func TestNoValidatorIsMadeInAHomeWhoseKeysHaveTwoPasswords(t *testing.T) {
	enterNetwork(t)
	succeed(t, "node init --home h --network network.json")
	dir, stranger := home.Home("h"), bls.GenerateKey()
	for password, key := range map[string]*bls.SecretKey{"one": stranger, "other": bls.GenerateKey()} {
		if err := keystore.Save(dir.ValidatorDir(), []*bls.SecretKey{key}, password, keystore.Cheap); err != nil {
			t.Fatal(err)
		}
	}
	writeFile(t, dir.PasswordFile(), "other")
	writeFile(t, dir.ValidatorDir()+"/0.json", "") // It is read first, and fails for another reason.
	refuse(t, "validator create --home h", "does not open")
	if err := os.Remove(keystore.Path(dir.ValidatorDir(), stranger.PublicKey())); err != nil {
		t.Fatal(err)
	}
	succeed(t, "validator create --home h")
}

func TestPayTakesNoZeroForItsDefaultAndNoOtherPayersFileForItsOwn(t *testing.T) {
	account := enterNetwork(t)
	succeed(t, "keys new other.key")
	pay := "pay --sign-only --network network.json --save saved.json --amount 5 --to " + succeed(t, "keys new payee.key")
	refuse(t, pay+" --key owner.key --reference "+strings.Repeat("0", 32), "zero")
	refuse(t, pay+" --key owner.key --fee-limit 0", "--fee-limit is 0")
	for range 2 {
		succeed(t, pay+" --key owner.key --fee-limit 1000 --reference "+strings.Repeat("0", 31)+"1")
	}
	refuse(t, pay+" --key other.key", "another payer, "+account)
	writeFile(t, "damaged.key", "no key")
	leaveOpen(t, pay+" --key damaged.key", "read the key")
	succeed(t, pay+" --key absent.key")
}

func TestAWarningDoesNotSpoilAnAnswerInJSON(t *testing.T) {
	for name, toOutput := range map[string]bool{"statement": false, "webhooks": true} {
		var out, errOut strings.Builder
		cmd := &cobra.Command{Use: name}
		cmd.Flags().Bool("json", true, "")
		cmd.SetOut(&out)
		cmd.SetErr(&errOut)
		if logger(cmd).Warn("a node is away"); out.Len() > 0 != toOutput || errOut.Len() > 0 == toOutput {
			t.Errorf("%s printed %q, and %q as an error", name, &out, &errOut)
		}
	}
}

func TestKeysShowInventsNoAddressForAnotherKindOfFile(t *testing.T) {
	enterNetwork(t)
	writeFile(t, "validator.json", `{"pubkey": "00"}`)
	refuse(t, "keys show validator.json", "not the key of an account")
}
