package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func grantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grant",
		Short: "Let other keys act for an account: subscriptions, tills, shared and spare keys",
		Long: "Let other keys act for an account, fully or up to a limit in each period. They then give the grant's file as --under to\n" +
			"pay, hold, refund, count and grant. If several must sign, the first gives --save too, and the others run approve.\n\n" +
			"Exit codes are those of pay, and so is the rule: if a command is killed or exits with 3, run it again.",
	}
	cmd.AddCommand(
		newGrantCommand(), foundGrantCommand(), openGrantCommand(), revokeGrantCommand(), replaceGrantCommand(), showGrantCommand(), listGrantsCommand(),
	)
	return cmd
}

func openGrantCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use: "open FILE --key FILE", Short: "Open a grant of your account's", Args: cobra.ExactArgs(1),
		Long: "Open a grant of your account's. If it is open already this sends nothing, and exits with 0. One that was revoked never opens again.",
	}
	connect := p.sendingFlags(cmd)
	full := cmd.Flags().Bool("full", false, "agree that a full grant hands over the whole account")
	require(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := readGrantFile(args[0])
		if err != nil {
			return err
		} else if f.Grant.Full() && !*full {
			return fmt.Errorf("nothing was sent, since %s. If those keys are yours and you mean it, add --full", describeGrant(f.Grant))
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		p.step = f.Grant.Open(f.Owner)
		if done, err := p.showIfGrantIsDone(cmd, nodes); done || err != nil {
			return err
		}
		return p.send(cmd, func() (*client.Client, error) { return nodes, nil })
	}
	return unsettledIfStopped(cmd)
}

func revokeGrantCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use: "revoke FILE|ID --key FILE", Short: "End a grant for good, as when you cancel a subscription", Args: cobra.ExactArgs(1),
		Long: "End a grant for good. Name it by its file, or by the id that `grant list` prints. If it has ended already, this exits with 0.",
	}
	connect := p.sendingFlags(cmd)
	require(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		f, err := p.findGrant(cmd, nodes, args[0])
		if err != nil {
			return err
		}
		p.step = f.Grant.Revoke(f.Owner)
		return p.send(cmd, func() (*client.Client, error) { return nodes, nil })
	}
	return unsettledIfStopped(cmd)
}

// findGrant reads a file, or looks for an id among the open grants of the account that the command acts for.
func (p *payment) findGrant(cmd *cobra.Command, nodes *client.Client, name string) (none grantFile, _ error) {
	id, err := wire.ParseHash(name)
	if err != nil {
		return readGrantFile(name)
	}
	owner, err := p.owner()
	if err != nil {
		return none, err
	}
	open, err := nodes.Grants(cmd.Context(), owner)
	if i := slices.IndexFunc(open, func(s rest.GrantStatus) bool { return s.ID == id }); i >= 0 {
		return newGrantFile(owner, &open[i].Grant), nil
	}
	return none, exitError{exitNotKnown, errors.Join(
		fmt.Errorf("no node lists an open grant of %s with that id; it may have been revoked, which `grant show` proves from its file", owner), err)}
}

func replaceGrantCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use: "replace NEW_FILE --under OLD_FILE --key FILE", Short: "Put one full grant in another's place, as after a key is stolen", Args: cobra.ExactArgs(1),
		Long: "Open a full grant and revoke the old one, in one bundle that the quorums of both must sign. The address stays.\n\n" +
			"Grants that were opened under the old one stay open, so look at `grant list` afterwards. An account that has its\n" +
			"own key can never lose that one: if it is stolen, move the money.",
	}
	connect := p.sendingFlags(cmd)
	require(cmd, "key", "under")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		next, err := readGrantFile(args[0])
		if err != nil {
			return err
		} else if !next.Grant.Full() {
			return fmt.Errorf("%s is not a full grant, so it can replace none", args[0])
		}
		p.step, p.replaces = next.Grant.Open(next.Owner), true
		return p.send(cmd, connect)
	}
	return unsettledIfStopped(cmd)
}

// showIfGrantIsDone reports whether the grant that p opens or revokes is past that, and then says so.
func (p *payment) showIfGrantIsDone(cmd *cobra.Command, nodes *client.Client) (bool, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), p.timeout)
	defer cancel()
	status, err := nodes.Grant(ctx, p.step.From, p.step.Grant)
	switch opens := p.step.Kind == ledger.StepGrant; {
	case err != nil:
		return false, exitError{exitNotKnown, err}
	case status.State == rest.GrantUnopened, !opens && status.State == rest.GrantOpen:
		return false, nil
	case opens && status.State != rest.GrantOpen:
		err = exitError{exitRejected, errors.New("that grant never opens again; make another, with its own --reference or --start")}
	}
	return true, errors.Join(show(cmd, status, "%s", describeGrantStatus(status)), err)
}

func describeGrantStatus(s rest.GrantStatus) string {
	text := fmt.Sprintf("%s at %s: %s", s.State, describe(&s.Block), newGrantFile(s.Owner, &s.Grant))
	if p := s.Period; p != nil {
		text += fmt.Sprintf("; %s is left until %s", p.Left, formatTime(p.EndsAtMs))
	}
	return text
}

func showGrantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "show FILE", Short: "Prove whether a grant is open, and what is left of its limit", Args: cobra.ExactArgs(1),
		Long: "Show a grant's terms. Exit code 0 means that it is open, 20 that it is unopened, ended or revoked, and 3 that no node proves either.",
	}
	connect := freshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := readGrantFile(args[0])
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		status, err := nodes.Grant(cmd.Context(), f.Owner, f.Grant)
		if err != nil {
			return exitError{exitNotKnown, err}
		} else if status.State != rest.GrantOpen {
			err = exitError{exitRejected, errors.New("the grant is not open")}
		}
		return errors.Join(show(cmd, status, "%s", describeGrantStatus(status)), err)
	}
	return cmd
}

func listGrantsCommand() *cobra.Command {
	return listCommand("grants", (*client.Client).Grants, describeGrantStatus)
}

func listHoldsCommand() *cobra.Command {
	return listCommand("holds", (*client.Client).Holds, func(s rest.HoldStatus) string {
		return fmt.Sprintf("hold %s: %s from %s for %s, until %s", s.Hold.ID, s.Hold.Amount, s.Hold.Owner, s.Hold.Taker, formatTime(s.Hold.DeadlineMs))
	})
}

func listCommand[Item any](what string, list func(*client.Client, context.Context, ledger.Address) ([]Item, error), line func(Item) string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "list ADDRESS", Short: "List an account's open " + what, Args: cobra.ExactArgs(1),
		Long: "List an account's open " + what + ". Each is proved. But the ledger keeps only hashes, so the list is whole only if an honest\n" +
			"node has read every block. Exit code 3 means that none of these nodes says that it has.",
	}
	connect := freshFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		account, err := ledger.ParseAddress(args[0])
		if err != nil {
			return err
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		items, err := list(nodes, cmd.Context(), account)
		if err != nil {
			if err = (exitError{exitNotKnown, err}); items == nil {
				return err
			}
		}
		lines := []string{fmt.Sprintf("open %s: %d", what, len(items))}
		for _, item := range items {
			lines = append(lines, line(item))
		}
		return errors.Join(show(cmd, items, "%s", strings.Join(lines, "\n")), err)
	}
	return cmd
}
