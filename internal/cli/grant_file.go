package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// grantFile has a grant's terms, of which the ledger keeps only a hash. It is no secret. What `grant list --json` prints of
// each grant can be read as one.
type grantFile struct {
	ID    wire.Hash      `json:"id"`
	Owner ledger.Address `json:"owner"`
	Grant *ledger.Grant  `json:"grant"`
}

func newGrantFile(owner ledger.Address, grant *ledger.Grant) grantFile {
	row, _ := grant.Row(owner)
	return grantFile{wire.Hash(row), owner, grant}
}

func readGrantFile(path string) (f grantFile, _ error) {
	if err := readJSON(path, &f); err != nil {
		return f, unread(err)
	} else if f.Grant == nil || newGrantFile(f.Owner, f.Grant).ID != f.ID { // Other terms name a grant that never was, and so seems closed.
		return f, unread(fmt.Errorf("%s is no grant's file, or has been changed; `grant new` or `grant list --json` gives one", path))
	}
	return f, f.Grant.Check()
}

// create never replaces a file, since the terms in it may be all that opens an account.
func (f grantFile) create(cmd *cobra.Command, path string) error {
	text, err := json.MarshalIndent(f, "", "  ")
	if held, unread := readGrantFile(path); err == nil && (unread != nil || held.ID != f.ID) {
		err = home.CreateFile(path, append(text, '\n'), 0o644)
	}
	if err != nil {
		return err
	}
	return show(cmd, f, "%s", f)
}

func (f grantFile) String() string {
	return fmt.Sprintf("grant %s of %s: %s", f.ID, f.Owner, describeGrant(f.Grant))
}

func describeGrant(g *ledger.Grant) string {
	who := fmt.Sprintf("%d of %s", g.Threshold, g.Keys)
	if len(g.Keys) == 1 {
		who = g.Keys[0].String()
	}
	if g.Full() {
		return who + " may do ANYTHING with the account"
	}
	every, with := (time.Duration(min(g.PeriodMs, 1<<43)) * time.Millisecond).String(), "anyone"
	if g.PeriodMs == ledger.MonthMs {
		every = "a month"
	}
	total := new(big.Int).Mul(new(big.Int).SetUint64(uint64(g.Limit)), big.NewInt(int64(g.Periods)))
	if g.Party != (ledger.Address{}) {
		with = g.Party.String()
	}
	return fmt.Sprintf("%s may %s, with %s, up to %s in each of %d periods of %s from %s, which is %s in all",
		who, g.Kinds, with, g.Limit, g.Periods, every, formatTime(g.StartMs), total)
}

// keysFlags returns a reader of a grant's keys and threshold.
func keysFlags(cmd *cobra.Command) func() (*ledger.Grant, error) {
	texts := cmd.Flags().StringSlice("keys", nil, "the `addresses` of up to seven keys that sign under the grant")
	threshold := cmd.Flags().Int("threshold", 0, "how many of them must sign; needed with several keys")
	require(cmd, "keys")
	return func() (_ *ledger.Grant, err error) {
		keys := make([]ledger.Address, len(*texts))
		for i, text := range *texts {
			if keys[i], err = ledger.ParseAddress(text); err != nil {
				return nil, fmt.Errorf("--keys: %w", err)
			}
		}
		if !cmd.Flags().Changed("threshold") && len(keys) > 1 {
			return nil, errors.New("say with --threshold how many of the keys must sign")
		} else if !cmd.Flags().Changed("threshold") {
			*threshold = 1
		}
		return client.FullGrant(*threshold, keys...)
	}
}

func foundGrantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found FILE --keys ADDRESS,… --threshold N",
		Short: "Make an account that has no key of its own, and that some keys share",
		Long: "Write the full grant that founds an account, and print that account's address. It sends nothing: the account is\n" +
			"ready to be paid. The same keys and threshold always give the same file and address.\n\n" +
			"Such an account pays no fees and cannot stake, so each key that proposes a payment needs a little money of its own.",
		Args: cobra.ExactArgs(1),
	}
	keys := keysFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		grant, err := keys()
		if err != nil {
			return err
		}
		return newGrantFile(grant.Account(), grant).create(cmd, args[0])
	}
	return cmd
}

func newGrantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new FILE --owner ADDRESS --keys ADDRESS,… (--full | --allow KIND,… --limit N --every SPAN --periods N)",
		Short: "Write a grant's terms, for its owner to open",
		Long: "Write a grant's terms. It sends nothing; `grant open` does.\n\n" +
			"A grant's limit is its only guard. The ledger cannot tell a true bill or refund from a false one, and across the\n" +
			"end of a period twice the limit can go within seconds.",
		Args: cobra.ExactArgs(1),
	}
	var owner ledger.Address
	var a client.Allowance
	keys, flags := keysFlags(cmd), cmd.Flags()
	flags.Var(textFlag{&owner, "address"}, "owner", "the account in whose name the keys act")
	full := flags.Bool("full", false, "let the keys do all that the account's own key may, but stake")
	kinds := flags.StringSlice("allow", nil, "the `kinds` of step: pay, hold, capture, release or refund")
	flags.Var(textFlag{&a.Party, "address"}, "party", "the only other account that a step may name (default: any)")
	limit := flags.String("limit", "", `the most that may be used in one period, as in "500.00 LAR"`)
	flags.String("network", "", "the network file, for an amount with its unit")
	periodFlags(cmd, &a)
	flags.Func("start", "the `time` or local date at which the first period begins, or with month the first billing day (default: now)", func(text string) (err error) {
		a.Start, err = parseStart(text, time.Local)
		return err
	})
	flags.Func("reference", "a UUID that tells this grant from an equal one, which never opens again once revoked", func(text string) (err error) {
		a.Reference, err = client.ParseReference(text)
		return err
	})
	require(cmd, "owner")
	cmd.MarkFlagsOneRequired("full", "allow")
	cmd.MarkFlagsRequiredTogether("allow", "limit", "every", "periods")
	for _, bound := range []string{"allow", "party", "start"} {
		cmd.MarkFlagsMutuallyExclusive("full", bound)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		grant, err := keys()
		if err == nil && *full {
			grant.Reference = a.Reference
		} else if err == nil {
			a.Keys, a.Threshold = grant.Keys, int(grant.Threshold)
			grant, err = limitedGrant(cmd, a, *kinds, *limit)
		}
		if err != nil {
			return err
		}
		return newGrantFile(owner, grant).create(cmd, args[0])
	}
	return cmd
}

// periodFlags also makes now the start.
func periodFlags(cmd *cobra.Command, a *client.Allowance) {
	a.Start = time.Now()
	cmd.Flags().Func("every", "the length of a period: month, or a `span` such as 1d", func(text string) (err error) {
		if a.Period = client.Month; text != "month" {
			a.Period, err = duration.Parse(text)
		}
		return err
	})
	cmd.Flags().Uint32Var(&a.Periods, "periods", 0, "how many periods the grant lasts")
}

func limitedGrant(cmd *cobra.Command, a client.Allowance, kinds []string, limit string) (_ *ledger.Grant, err error) {
	a.Kinds = make([]ledger.StepKind, len(kinds))
	for i, name := range kinds {
		if err := a.Kinds[i].UnmarshalText([]byte(name)); err != nil {
			return nil, fmt.Errorf("--allow takes %s, and not %.24q", ledger.SpendingKinds, name)
		}
	}
	if a.Limit, err = parseAmount(cmd, "limit", limit); err != nil {
		return nil, err
	}
	return a.Grant()
}
