package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const defaultFeeAccount = "default"

func validatorFeesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "fees --home DIR", Short: "Show or choose the account that gets each validator's fees", Args: cobra.NoArgs,
		Long: "Show or choose the account that gets each validator's fees. Run it in the home that has the keys, which may be a\n" +
			"signer's. Nothing needs a restart. By default fees go to the node's fee_account, or without one to the owner.",
	}
	dir := homeFlag(cmd)
	chosen := cmd.Flags().StringSlice("validator", nil, "a validator's key")
	to := cmd.Flags().String("to", "", "an address, or owner, or "+defaultFeeAccount)
	cmd.MarkFlagsRequiredTogether("validator", "to")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := heldValidators(*dir, *chosen)
		if err == nil && *to != "" {
			err = chooseFeeAccount(*dir, keys, *to)
		}
		accounts, readErr := dir.ReadFeeAccounts()
		if err := cmp.Or(err, readErr); err != nil {
			return err
		}
		answer, lines := map[bls.PublicKey]string{}, make([]string, len(keys))
		for i, key := range keys {
			answer[key] = defaultFeeAccount
			if account, own := accounts[key]; own {
				answer[key] = account.String()
			}
			lines[i] = fmt.Sprintf("%.*s…  %s", shortKeyDigits, key, answer[key])
		}
		return show(cmd, map[string]any{"fee_accounts": answer}, "%s", strings.Join(lines, "\n"))
	}
	return cmd
}

func chooseFeeAccount(dir home.Home, keys []bls.PublicKey, to string) error {
	var account home.FeeAccount
	if err := account.UnmarshalText([]byte(to)); err != nil && to != defaultFeeAccount {
		return fmt.Errorf("--to takes an address, or owner, or %s: %w", defaultFeeAccount, err)
	}
	return dir.ChangeFeeAccounts(func(accounts home.FeeAccounts) {
		for _, key := range keys {
			if accounts[key] = account; to == defaultFeeAccount {
				delete(accounts, key)
			}
		}
	})
}

// heldValidators returns the chosen keys, which must be in the home, or else all that are.
func heldValidators(dir home.Home, chosen []string) ([]bls.PublicKey, error) {
	keys, err := parseValidators(dir, chosen)
	held, listErr := keystore.List(dir.ValidatorDir())
	if err := cmp.Or(dir.Find(), dir.CheckUser(), err); err != nil || len(chosen) == 0 {
		return held, cmp.Or(err, listErr)
	}
	return keys, checkHeld(dir, chosen)
}

func checkHeld(dir home.Home, chosen []string) error {
	keys, err := parseValidators(dir, chosen)
	if err != nil {
		return err
	}
	held, listErr := keystore.List(dir.ValidatorDir())
	for _, key := range keys {
		if !slices.Contains(held, key) {
			return cmp.Or(listErr, fmt.Errorf("%s does not hold validator %s; if a signer does, run this in its home", dir, key))
		}
	}
	return nil
}
