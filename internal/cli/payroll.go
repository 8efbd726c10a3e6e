package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/payroll"
	"github.com/larchmont-pay/larchmont/internal/merchant/relaunch"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

var payrollName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,99}$`)

type payrollFlags struct {
	name, keyFile    string
	payments         payments
	amounts          payroll.Amounts
	timeout          time.Duration
	check, again     bool
	ignore, oldNodes []string
	// dir is the folder of the payroll's record, once that is known.
	dir string
}

func payrollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "payroll FILE --name NAME --key FILE", Short: "Pay each row of a spreadsheet once", Args: cobra.ExactArgs(1),
		Long: "Pay each row of a CSV once, and print a CSV of the outcomes. The file has an address and an amount in each row.\n" +
			"Columns that are headed memo or reference are used too, and everyone can read them. Any other column,\n" +
			"and any title, is refused unless --ignore names it.\n\n" +
			"Nothing is sent unless every row is right, and the payer can cover them all. After a kill or a failure, run it\n" +
			"again under the same name: it pays only what has not been paid. The file may be sorted or added to in between.\n" +
			"Rows that you have paid under another name are refused, unless you give --again. After 20 days a new memo\n" +
			"is enough, so put the month in the memos of monthly wages. A payee and reference that you have paid in any other way\n" +
			"is refused too, from whichever machine that was.\n\n" +
			"Exit code 0 means that every row is finalized, 20 that some are rejected, and 3 that some are not known yet.",
	}
	var f payrollFlags
	connect, flags := provingFlags(cmd), cmd.Flags()
	flags.StringVar(&f.name, "name", "", "what tells this payroll from your others, such as wages-2027-01")
	flags.StringVar(&f.keyFile, "key", "", "the payer's key file")
	passwordFlag(cmd)
	paymentsFlag(cmd, &f.payments)
	oldNodesFlag(cmd, &f.oldNodes)
	flags.StringSliceVar(&f.ignore, "ignore", nil, "the `headings` and titles that say nothing of what is due, or their places, as in 'name,#4,line 1'")
	flags.StringVar(&f.amounts.Unit, "unit", "", "what the amounts count, unless the file says: the network's unit, such as LAR, or minor for its smallest")
	flags.StringVar(&f.amounts.DecimalMark, "decimal-mark", "", "a point or a comma, if the file has amounts such as 1,250")
	flags.DurationVar(&f.timeout, "timeout", time.Minute, "how long to go on while no row becomes final")
	// This shows the total before it is paid. It is off because nothing is then paid. Turn it on to try a new file (journal/payrolls.md).
	flags.BoolVar(&f.check, "check", false, "only check the file and the balance, and show how each row stands")
	// This is for equal wages every week. It is off so that a mistyped name pays nobody twice (journal/payrolls.md).
	flags.BoolVar(&f.again, "again", false, "pay even the rows that another payroll has paid")
	require(cmd, "name", "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := f.open(cmd, connect, args[0])
		if err == nil {
			err = f.run(cmd, p)
		}
		if !f.check && f.dir != "" && payroll.IsBegun(f.dir) {
			return advising(err, "An earlier run may have paid some rows, so put that right and run the same command again")
		}
		return err
	}
	return cmd
}

func (f *payrollFlags) open(cmd *cobra.Command, connect connector, path string) (*payroll.Payroll, error) {
	if f.name = strings.ToLower(f.name); !payrollName.MatchString(f.name) {
		return nil, errors.New("--name takes up to 100 of the letters a to z, digits, points, dashes and underscores")
	} else if mark := f.amounts.DecimalMark; mark != "" && mark != "." && mark != "," {
		return nil, fmt.Errorf("--decimal-mark is %q; give . or ,", mark)
	}
	nodes, err := connect()
	if err != nil {
		return nil, err
	} else if nodes.Network() != nil {
		f.amounts.Currency = nodes.Network().Currency
	} else if _, err := nodes.Status(cmd.Context()); err != nil { // A trusted node says which chain this is.
		return nil, unsettled(err)
	}
	f.amounts.IsCurrencyUnknown = nodes.Network() == nil
	if f.payments, err = f.payments.orDefault(); err != nil {
		return nil, err
	}
	f.dir = filepath.Join(string(f.payments), "payrolls", nodes.ChainID().String(), f.name)
	file, err := os.Open(path)
	if err != nil {
		return nil, unread(err)
	}
	defer file.Close()
	p := &payroll.Payroll{Chain: nodes, Currency: f.amounts.Currency, Patience: f.timeout, Again: f.again, Dir: f.dir}
	if p.Rows, err = payroll.Read(file, f.amounts, f.ignore...); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.Predecessors, err = nodes.Predecessors(cmd.Context()); err != nil {
		return nil, unsettled(err)
	}
	p.OldChains = relaunch.OldNodes{URLs: f.oldNodes, Patience: f.timeout}
	p.Names = payrollNames{&payment{payments: f.payments, nodes: nodes, network: &network.File{Predecessors: p.Predecessors}, oldNodes: f.oldNodes, timeout: f.timeout}}
	p.Signer, err = readKey(cmd, f.keyFile)
	return p, err
}

func (f *payrollFlags) run(cmd *cobra.Command, p *payroll.Payroll) error {
	bar, do := newStageBar(cmd.ErrOrStderr()), p.Pay
	p.Progress = func(stage string, done, total int) { bar.show(stage, uint64(done), uint64(total), "rows") }
	if f.check {
		do = p.Check
	}
	report, err := do(cmd.Context())
	bar.clear()
	if errors.Is(err, client.ErrUnknown) {
		err = exitError{exitNotKnown, fmt.Errorf("%w\nDo not pay these rows in any other way. Run the same command again", err)}
	} else if err == nil && report.Finalized < len(report.Rows) && !f.check {
		err = exitError{exitRejected, errors.New("some rows were not paid; fund the payer if it ran short, and run the same command again")}
	}
	if errors.Is(err, payroll.ErrNoRecord) {
		return unread(err)
	} else if report == nil {
		return err
	} else if wantsJSON(cmd) {
		err = errors.Join(show(cmd, report, ""), err)
	} else {
		err = errors.Join(report.WriteCSV(cmd.OutOrStdout()), err)
		fmt.Fprintln(cmd.ErrOrStderr(), report)
	}
	if f.check || report.Finalized+report.Unknown == 0 {
		return err
	}
	return unsettled(err)
}
