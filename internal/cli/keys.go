package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func keysCommand() *cobra.Command {
	keys := &cobra.Command{Use: "keys", Short: "Make and inspect the keys of accounts, and of those who sign network files"}
	keys.AddCommand(&cobra.Command{
		Use:   "new FILE",
		Short: "Make a key, in a file that only you can read",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var seed [32]byte
			_, _ = rand.Read(seed[:]) // It cannot fail.
			if err := home.WriteSecret(args[0], seed); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists, and a key is never replaced; choose another name", args[0])
			} else if err != nil {
				return err
			}
			return showKey(cmd, args)
		},
	}, &cobra.Command{
		Use:   "show FILE",
		Short: "Print the address of a key",
		Args:  cobra.ExactArgs(1),
		RunE:  showKey,
	})
	return keys
}

func showKey(cmd *cobra.Command, args []string) error {
	key, err := readKey(args[0])
	if err != nil {
		return err
	}
	return show(cmd, map[string]any{"address": key.Address(), "file": args[0]}, "%s", key.Address())
}

func readKey(path string) (client.Key, error) {
	seed, err := home.ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("read the key: %w", err)
	}
	return client.KeyFromSeed(seed), nil
}
