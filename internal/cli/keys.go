package cli

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An account's key file holds either its seed in hex, or a [keystore.Account] in JSON.

func keysCommand() *cobra.Command {
	keys := &cobra.Command{
		Use: "keys", Short: "Make, encrypt and inspect the keys of accounts, and of those who sign network files",
	}
	keys.AddCommand(keysNewCommand(), keysEncryptCommand(), &cobra.Command{
		Use:   "show FILE",
		Short: "Print the address of a key",
		Args:  cobra.ExactArgs(1),
		RunE:  showKey,
	})
	return keys
}

func keysNewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "new FILE", Short: "Make a key, in a file that only you can read", Args: cobra.ExactArgs(1),
	}
	// A locked file is no use to a thief who lacks the password. It is off because each use then needs that, and the
	// libraries read only plain files. Turn it on for a key that a person uses by hand. The gain was not measured, and no
	// journal entry has the choice; journal/bugs/review-disks-a-key-behind-a-link-stays-plain.md has a bug in locking.
	encrypt := cmd.Flags().Bool("encrypt", false, "lock it with a password")
	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if cmd.Flags().Changed(passwordFileFlag) && !*encrypt {
			return errors.New("--password-file locks a new key only with --encrypt; give both, or neither for a plain key")
		}
		var seed [32]byte
		_, _ = rand.Read(seed[:]) // It cannot fail.
		if *encrypt {
			err = writeEncrypted(cmd, args[0], seed, home.CreateFile)
		} else {
			err = home.WriteSecret(args[0], seed)
		}
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s exists, and a key is never replaced; choose another name", args[0])
		} else if err != nil {
			return err
		}
		return showKey(cmd, args)
	}
	return cmd
}

func keysEncryptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "encrypt FILE", Short: "Lock an existing key with a password", Args: cobra.ExactArgs(1)}
	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		seed, locked, err := readKeyFile(args[0])
		if err == nil && locked != nil {
			err = fmt.Errorf("%s is encrypted already", args[0])
		}
		path := args[0]
		if err == nil { // To replace a link would leave the key in the clear.
			path, err = filepath.EvalSymlinks(path)
		}
		if err == nil {
			err = checkEncryptable(cmd, args[0], path)
		}
		if err == nil {
			err = writeEncrypted(cmd, path, seed, home.WriteFile)
		}
		if err != nil {
			return err
		}
		return showKey(cmd, args)
	}
	return cmd
}

// checkEncryptable refuses a file that looks like an account's key, but whose plain text is needed to open something,
// or would stay under another name.
// The target is where the name leads, if it is a link.
func checkEncryptable(cmd *cobra.Command, name, target string) error {
	if home.NamesNodeSecret(name) || home.NamesNodeSecret(target) {
		return fmt.Errorf("by its name %s is a node's password or peer key, and not the key of an account; "+
			"a node cannot read those once they are encrypted. If it is an account's key, rename it first", name)
	}
	key, err := os.Stat(target)
	if err != nil {
		return err
	}
	if stat, known := key.Sys().(*syscall.Stat_t); known && stat.Nlink > 1 {
		return fmt.Errorf("%s has a hard link, under which the key would stay in the clear; "+
			"delete its other names first, which `find DIR -samefile FILE` lists", name)
	}
	passwordFile, _ := cmd.Flags().GetString("password-file")
	if given, err := os.Stat(passwordFile); err == nil && os.SameFile(key, given) {
		return fmt.Errorf("%s cannot be its own password, since encrypting replaces it; name another --password-file", name)
	}
	return nil
}

func writeEncrypted(
	cmd *cobra.Command, path string, seed [32]byte, publish func(string, []byte, fs.FileMode) error,
) error {
	chosen, err := newPassword(cmd, path)
	if err != nil {
		return err
	}
	account, err := keystore.SealAccount(seed, chosen, keystore.Standard)
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(account, "", "  ")
	if err != nil {
		return err
	}
	return publish(path, append(encoded, '\n'), 0o600)
}

func showKey(cmd *cobra.Command, args []string) error {
	address, encrypted, err := addressOfKey(args[0])
	if err != nil {
		return err
	}
	return show(cmd, map[string]any{"address": address, "file": args[0], "encrypted": encrypted}, "%s", address)
}

// addressOfKey needs no password.
func addressOfKey(path string) (_ ledger.Address, encrypted bool, _ error) {
	seed, locked, err := readKeyFile(path)
	if err != nil {
		return ledger.Address{}, false, err
	} else if locked != nil {
		return locked.Address, true, nil
	}
	return client.KeyFromSeed(seed).Address(), false, nil
}

// readKeyFile returns the seed if the file is plain, and otherwise what holds it.
func readKeyFile(path string) (seed [32]byte, locked *keystore.Account, _ error) {
	text, err := home.ReadPrivate(path)
	if err == nil && bytes.HasPrefix(text, []byte("{")) {
		if err = json.Unmarshal(text, &locked); err == nil && locked.Address == (ledger.Address{}) {
			err = fmt.Errorf("%s is not the key of an account", path)
		}
	} else if err == nil {
		seed, err = home.ReadSecret(path)
	}
	if err != nil {
		return seed, nil, unread(fmt.Errorf("read the key: %w", err))
	}
	return seed, locked, nil
}

// readKey is for a command that has a [passwordFlag].
func readKey(cmd *cobra.Command, path string) (client.Key, error) {
	seed, locked, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if locked != nil {
		given, err := password(cmd, "Password of "+path)
		if err == nil {
			seed, err = locked.Open(given)
		}
		if err != nil {
			return nil, unread(fmt.Errorf("unlock %s: %w", path, err))
		}
	}
	return client.KeyFromSeed(seed), nil
}
