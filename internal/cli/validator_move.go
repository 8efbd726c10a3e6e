package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
)

func validatorExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export --home DIR --out FILE",
		Short: "Take validator keys out of a home, with their signing record, into a file with a password of its own",
		Args:  cobra.NoArgs,
	}
	dir := homeFlag(cmd)
	out := cmd.Flags().String("out", "", "the file to make")
	chosen := cmd.Flags().StringSlice("validator", nil, "a validator's key (default: all in the home)")
	passwordFlag(cmd)
	require(cmd, "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := parseValidators(*dir, *chosen)
		if err := cmp.Or(dir.Find(), dir.CheckUser(), err); err != nil {
			return err
		}
		move := operator.Move{Home: *dir, File: *out, Cost: keystore.Standard}
		if move.Password, err = newPassword(cmd, *out); err != nil {
			return err
		}
		if keys, err = move.Export(cmd.Context(), keys); err != nil {
			return err
		}
		return show(cmd, map[string]any{"validators": keys, "file": *out},
			"%s\nThis node no longer has these keys. They are in %s, and do not vote until you run "+
				"`larchmont validator import` on another.", lines(keys), *out)
	}
	return cmd
}

func validatorImportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "import FILE --home DIR", Short: "Put keys in a home, from an export, an EIP-2335 keystore or a folder of those", Args: cobra.ExactArgs(1)}
	dir := homeFlag(cmd)
	passwordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		move := operator.Move{Home: *dir, File: args[0], Cost: keystore.Standard}
		if move.Password, err = password(cmd, "Password of "+args[0]); err != nil {
			return err
		}
		move.Progress = showKeystoresOpened(cmd)
		keys, err := move.Import()
		if err != nil {
			return err
		}
		next := "A running node loads them by itself. Move more keys, and delete %s, only once " +
			"`larchmont status` passes, and counts them among the keys that are voting."
		voting := operator.AwaitVoting(cmd.Context(), *dir, keys)
		if voting {
			next = "The node is voting with them. Delete %s."
		}
		return show(cmd, map[string]any{"validators": keys, "voting": voting}, "%s\n"+next, lines(keys), args[0])
	}
	return cmd
}

func showKeystoresOpened(cmd *cobra.Command) func(done, total int) {
	return func(done, total int) { fmt.Fprintf(cmd.ErrOrStderr(), "Opened %d of %d keystores.\n", done, total) }
}

func validatorAdoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "adopt --home DIR", Short: "Let keys with no signing record vote in a stalled round that the others cannot waive, at a risk to their stake", Args: cobra.NoArgs,
	}
	dir := homeFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := cmp.Or(dir.Find(), dir.CheckUser()); err != nil {
			return err
		}
		keys, unread := keystore.List(dir.ValidatorDir())
		if keys = signing.Unrecorded(*dir, keys); len(keys) == 0 {
			return cmp.Or(unread, fmt.Errorf("%s has no key without a signing record; if a signer has, run this in its home", *dir))
		}
		if err := operator.CheckAdoption(cmd.Context(), *dir); err != nil {
			return err
		}
		if err := signing.Begin(*dir, keys); err != nil {
			return err
		}
		if unread != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "A key may have been left out. Restore this file, and adopt again: %v\n", unread)
		}
		return show(cmd, map[string]any{"validators": keys}, "%s\nThe signing record now covers these. Restart the consensus process, or the signer.", lines(keys))
	}
	return cmd
}
