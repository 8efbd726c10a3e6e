package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// openingPoll is how often the nodes are asked for a hold's transfer while it is not final.
const openingPoll = 500 * time.Millisecond

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hold",
		Short: "Set money aside for someone, who may take up to that much",
		Long: "Set money aside for a taker, who may capture up to that much once, or release it. After its deadline\n" +
			"anyone may return it. A hold is named by the id of the transfer that opened it, or by a file with that\n" +
			"transfer's receipt, which outlasts the nodes' history.\n\n" +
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
	cmd := &cobra.Command{Use: kind.String() + " ID|RECEIPT --key FILE", Short: short, Args: cobra.ExactArgs(1)}
	connect := p.sendingFlags(cmd)
	numberFlag(cmd)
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
		hold, reference, err := findHold(cmd, nodes, args[0], p.timeout)
		if err != nil {
			return err
		}
		signer, err := p.owner()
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
		Use:   "show ID|RECEIPT",
		Short: "Show a hold's terms, and prove whether it is open",
		Long: "Show a hold's terms. Exit code 0 means that it is open, 20 that it is closed or past its deadline,\n" +
			"and 3 that no node proves either.",
		Args: cobra.ExactArgs(1),
	}
	connect := freshFlags(cmd)
	numberFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := connect()
		if err != nil {
			return err
		}
		hold, _, err := findHold(cmd, nodes, args[0], time.Minute)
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

func numberFlag(cmd *cobra.Command) {
	cmd.Flags().Int("number", 0, "which hold, counted from 1, if the transfer opened several")
}

// findHold returns the terms of a hold that a transfer opens, and that transfer's reference.
func findHold(cmd *cobra.Command, nodes *client.Client, name string, timeout time.Duration) (ledger.Hold, ledger.Reference, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	opening, err := findOpening(ctx, cmd, nodes, name)
	holds := opening.Opens()
	number, _ := cmd.Flags().GetInt("number")
	if len(holds) == 1 {
		number = cmp.Or(number, 1)
	}
	switch {
	case err != nil:
	case len(holds) == 0:
		err = errors.New("that transfer opens no hold")
	case number < 1 || number > len(holds):
		err = fmt.Errorf("say which of that transfer's holds you mean, with a --number from 1 to %d", len(holds))
	default:
		return holds[number-1], opening.Reference, nil
	}
	return ledger.Hold{}, ledger.Reference{}, err
}

// findOpening does not check a receipt's proof, since the ledger ends a hold only on its true terms.
func findOpening(ctx context.Context, cmd *cobra.Command, nodes *client.Client, name string) (none ledger.Transfer, _ error) {
	id, err := wire.ParseHash(name)
	if err != nil {
		var kept rest.Receipt
		if err := readJSON(name, &kept); err != nil {
			return none, fmt.Errorf("give a transfer's id, or a file with its receipt: %w", unread(err))
		}
		if nodes.ChainID().IsZero() { // A trusted node says which chain this is.
			if _, err := nodes.Status(ctx); err != nil {
				return none, exitError{exitNotKnown, err}
			}
		}
		openedOn := cmp.Or(kept.ChainID, nodes.ChainID())
		if kept.Transfer.ID(openedOn) != kept.ID { // Other terms name a hold that never was, and so seems closed.
			return none, unread(fmt.Errorf("%s is damaged", name))
		} else if openedOn != nodes.ChainID() {
			logger(cmd).Warn("the hold was opened on another chain, and is on this one only if an export carried it over", "opened_on", openedOn.Short())
		}
		return kept.Transfer, nil
	}
	status, err := nodes.Lookup(ctx, id)
	for err == nil && !status.Final && await.Sleep(ctx, openingPoll) { // It may soon be final, or a liar may have been quickest.
		status, err = nodes.Lookup(ctx, id)
	}
	switch {
	case err != nil:
		return none, exitError{exitNotKnown, fmt.Errorf("no node proves that transfer; if it is old, give its receipt: %w", err)}
	case !status.Final:
		return none, exitError{exitNotKnown, fmt.Errorf("%w: the transfer that opens the hold is not final", client.ErrUnknown)}
	case status.Status == rest.Rejected:
		return none, exitError{exitRejected, errors.New("that transfer was rejected, so it opened no hold")}
	default:
		return *status.Transfer, nil
	}
}
