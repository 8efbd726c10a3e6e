package cli

import (
	"errors"
	"fmt"
	"io"
	"time"
	_ "time/tzdata" // A container, or Windows, may have no list of zones.

	"github.com/spf13/cobra"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/merchant/statement"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const ledgerFormat = "ledger"

var statementFormats = map[string]func(*statement.Statement, io.Writer, statement.Locale) error{
	ledgerFormat: (*statement.Statement).WriteCSV, "books": (*statement.Statement).WriteBooks,
	"ofx": (*statement.Statement).WriteOFX, "camt.053": (*statement.Statement).WriteCamt,
}

type statementFlags struct {
	from, until, format string
	statement.Locale
}

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "statement ADDRESS",
		Short: "Export a period as CSV that reconciles with its opening and closing balances", Args: cobra.ExactArgs(1),
		Long: "Export a period as CSV that reconciles with its opening and closing balances.\n\n" +
			"To prove it whole, your entries since the period began are read, or for the time before `larchmont count`,\n" +
			"every block. If that fails, or takes over --timeout,\n" +
			"the exit code is 3: the rows are true, but the balances, and that no row is missing, are the nodes' word.\n" +
			"It is 3 too, with nothing printed, if no node holds the period, or it begins before a relaunch."}
	connect := freshFlags(cmd)
	timeout := cmd.Flags().Duration("timeout", time.Minute,
		"how long to read blocks for the proof; failing that, how long each node has to list the entries")
	var f statementFlags
	flags := cmd.Flags()
	flags.StringVar(&f.from, "from", "1970-01-01T00:00:00Z", "the period's start: a date, a time, or a span from now such as -24h")
	flags.StringVar(&f.until, "until", "", "the period's end, which it does not include (default: the finalized block)")
	flags.StringVar(&f.format, "format", ledgerFormat, "ledger, for CSV as the chain has it; or for an accounting program books, which is CSV too, ofx or camt.053")
	// This shows which till or biller made each line. It is off because an importer may count the columns (journal/grants.md).
	withGrants := flags.Bool("grants", false, "in the ledger's format, add a column with the id of the grant that each line used")
	flags.Func("zone", "the time `zone` of all dates, such as Europe/Berlin or Local (default: Local, but UTC for the ledger's format)", func(name string) (err error) {
		f.Zone, err = time.LoadLocation(name)
		return err
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := ledger.ParseAddress(args[0])
		if err != nil {
			return err
		}
		period, err := f.read(cmd)
		if err != nil {
			return err
		}
		if age := time.Since(period.Until); f.until != "" && age > 0 && !cmd.Flags().Changed("max-age") {
			_ = cmd.Flags().Set("max-age", age.String()) // Any block after a period that is over will do.
		}
		nodes, err := connect()
		if err != nil {
			return err
		}
		s, err := statement.Fetch(cmd.Context(), nodes, address, period, *timeout)
		if errors.Is(err, client.ErrBeforeRelaunch) {
			return exitError{exitNotKnown, fmt.Errorf("%w\nGive that time or a later one as --from. For the time before, name the old network file and its nodes", err)}
		} else if errors.Is(err, statement.ErrNoEnd) || errors.Is(err, client.ErrHistoryMissing) || client.AnyNodeSays(err, rest.CodeHistoryUnavailable) {
			return exitError{exitNotKnown, err}
		} else if err != nil {
			return err
		}
		if s.WithGrants = *withGrants; s.LeftOut != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "larchmont: these nodes were left out:\n"+s.LeftOut.Error())
		}
		if s.Unproved != nil {
			err = exitError{exitNotKnown, fmt.Errorf("each row is proved, but the balances, and that no row is missing, "+
				"are only the nodes' word: %w", s.Unproved)}
		}
		if wantsJSON(cmd) {
			return errors.Join(show(cmd, s, ""), err)
		}
		return errors.Join(statementFormats[f.format](s, cmd.OutOrStdout(), f.Locale), err)
	}
	return cmd
}

func (f *statementFlags) read(cmd *cobra.Command) (period statement.Period, err error) {
	if statementFormats[f.format] == nil || f.format != ledgerFormat && wantsJSON(cmd) {
		return period, fmt.Errorf("--format is %q; give ledger, or without --json books, ofx or camt.053", f.format)
	}
	if f.Zone == nil {
		if f.Zone = time.Local; f.format == ledgerFormat {
			f.Zone = time.UTC
		}
	}
	if f.Currency, err = currencyOf(cmd); err != nil {
		return period, err
	} else if path, _ := cmd.Flags().GetString("network"); path == "" && f.format != ledgerFormat {
		return period, fmt.Errorf("--format %s gives amounts in the currency's units, which only the network file names; give --network FILE", f.format)
	}
	if period.From, err = f.parseTime(cmd, f.from); err == nil && f.until != "" {
		period.Until, err = f.parseTime(cmd, f.until)
	}
	return period, err
}

// parseTime takes a date for the start of that day in the zone, and says so unless the user named the zone.
func (f *statementFlags) parseTime(cmd *cobra.Command, text string) (time.Time, error) {
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return parseTime(text)
	}
	at := startOf(date, f.Zone)
	if !cmd.Flags().Changed("zone") {
		logger(cmd).Info("for the days of another time zone, give --zone", "date", text, "begins", at.Format(time.RFC3339))
	}
	return at, nil
}
