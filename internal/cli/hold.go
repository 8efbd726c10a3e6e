package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold",
		Short: "Set money aside for someone, who may take up to that much",
		Long: "Set money aside for a taker, who may capture up to that much once, or release it. After its deadline\n" +
			"anyone may return it. A hold is named by the id of the transfer that opened it, or by a file with that\n" +
			"transfer's receipt, which outlasts the nodes' history. The id that `hold list` prints serves too,\n" +
			"as does a file with one item of `hold list --json`.\n\n" +
			"Exit codes are those of pay, and so is the rule: if a command is killed or exits with 3, run it again.",
	}
	cmd.AddCommand(
		openHoldCommand(),
		showHoldCommand(),
		listHoldsCommand(),
		endHoldCommand(ledger.StepCapture, "Take some or all of a hold as its taker, and give back the rest"),
		endHoldCommand(ledger.StepRelease, "Give a whole hold back, as its taker"),
		endHoldCommand(ledger.StepReturn, "Give a hold back to its owner after its deadline, as anyone"),
	)
	return cmd
}

func openHoldCommand() *cobra.Command {
	var p payment
	cmd := &cobra.Command{
		Use:   "open --key FILE --to ADDRESS --amount N --deadline TIME",
		Short: "Set your money aside for a taker",
		Long: "Set your money aside for a taker. It is named, saved and repeated as a payment is.\n" +
			"A repeat that goes on with an earlier run's transfer keeps that one's deadline.",
		Args: cobra.NoArgs,
	}
	connect := p.sendingFlags(cmd)
	p.payeeFlags(cmd)
	var deadline time.Time
	cmd.Flags().Func("deadline", "the last `time` for a capture: a local date, to its end, a time, or a span from now such as 72h", func(text string) (err error) {
		deadline, err = parseDeadline(text, time.Local)
		p.when = text
		return err
	})
	require(cmd, "key", "to", "amount", "deadline")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if p.order.Amount, err = parseAmount(cmd, "amount", p.amount); err != nil {
			return err
		}
		p.step = ledger.Step{Kind: ledger.StepHold, DeadlineMs: uint64(deadline.UnixMilli())}
		return p.send(cmd, connect)
	}
	return unsettledIfStopped(cmd)
}

func endHoldCommand(kind ledger.StepKind, short string) *cobra.Command {
	var p payment
	cmd := &cobra.Command{Use: kind.String() + " ID|FILE --key FILE", Short: short, Args: cobra.ExactArgs(1)}
	connect := p.sendingFlags(cmd)
	holdNameFlags(cmd)
	require(cmd, "key")
	if kind == ledger.StepCapture {
		cmd.Flags().StringVar(&p.amount, "amount", "", "how much to take")
		p.splitFlag(cmd)
		require(cmd, "amount")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		signer, err := p.owner()
		if err != nil {
			return err
		}
		hold, reference, err := findHold(cmd, nodes, args[0], signer, p.timeout)
		if err != nil {
			return err
		} else if kind != ledger.StepReturn && signer != hold.Taker {
			return fmt.Errorf("only the hold's taker, %s, can %s it", hold.Taker, kind)
		} else if kind == ledger.StepReturn && nodes.Now(cmd.Context()).UnixMilli() <= int64(hold.DeadlineMs) {
			return fmt.Errorf("the hold's deadline is %s; until then only its taker can release it", formatTime(hold.DeadlineMs))
		}
		p.step, p.order.Reference = hold.Release(), reference
		if p.step.Kind = kind; kind == ledger.StepCapture {
			if p.step.Amount, err = parseAmount(cmd, "amount", p.amount); err != nil {
				return err
			}
		}
		return p.send(cmd, func() (*client.Client, error) { return nodes, nil })
	}
	return unsettledIfStopped(cmd)
}

func showHoldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show ID|FILE",
		Short: "Show a hold's terms, and prove whether it is open",
		Long: "Show a hold's terms. Exit code 0 means that it is open, 20 that it is closed or past its deadline,\n" +
			"and 3 that no node proves either.",
		Args: cobra.ExactArgs(1),
	}
	connect := freshFlags(cmd)
	holdNameFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		hold, _, err := findHold(cmd, nodes, args[0], ledger.Address{}, time.Minute)
		if err != nil {
			return err
		}
		status, err := nodes.Hold(cmd.Context(), hold)
		if err != nil {
			return exitError{exitNotKnown, err}
		}
		return showHold(cmd, hold, status)
	}
	return cmd
}

func showHold(cmd *cobra.Command, hold ledger.Hold, status rest.HoldStatus) (err error) {
	state, overdue := "open", status.Open && status.Block.TimeMs > hold.DeadlineMs
	if !status.Open {
		state, err = "closed", exitError{exitRejected, errors.New("the hold is not open")}
	} else if overdue {
		state, err = "overdue", exitError{exitRejected, errors.New("the deadline has passed, so the hold cannot be captured; `hold return` gives it back")}
	}
	answer := struct {
		rest.HoldStatus
		Overdue bool `json:"overdue,omitempty"`
	}{status, overdue}
	return errors.Join(show(cmd, answer, "%s at %s: %s from %s for %s, until %s", state, describe(&status.Block),
		hold.Amount, hold.Owner, hold.Taker, formatTime(hold.DeadlineMs)), err)
}
