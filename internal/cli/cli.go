// Package cli is the command line of the larchmont program: flags in, text or JSON out.
// Each command's work is done by the package that it names.
package cli

import (
	"cmp"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/larchmont-pay/larchmont/internal/platform/duration"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/internal/platform/program"
)

// Exit codes, for scripts.
const (
	exitFailed   = 1 // The command could not do its work.
	exitNo       = 2 // It did, and the node is not ready.
	exitNotKnown = 3 // There is no answer yet. Ask again.
	// exitRejected is every "no" about money: rejected, not found, not verified. A caller may pay again after it, so it
	// is a code that Go's runtime never exits with, as it does with 2, 4 and 5.
	exitRejected = 20
)

// exitError is an error with an exit code other than exitFailed.
type exitError struct {
	code int
	error
}

// unsettled is for a failure when money may have moved. It must not end with exitFailed, after which a caller may pay
// in another way. An error that has its own code keeps it.
func unsettled(err error) error { return advising(err, "Run the same command again") }

func advising(err error, advice string) error {
	if _, coded := errors.AsType[exitError](err); err == nil || coded {
		return err
	}
	return exitError{exitNotKnown, fmt.Errorf("%w\nDo not pay in any other way. %s", err, advice)}
}

// unsettledIfStopped is [unsettled] after a signal or an unreadable file, which may have cut short the repeat of a run that paid.
func unsettledIfStopped(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if cmd.Context().Err() != nil {
			return unsettled(err)
		} else if hidesAnEarlierRun(cmd, err) {
			return advising(err, "Mend or restore that file, and run the same command again")
		}
		return err
	}
	return cmd
}

// Run runs one command, and returns the exit code.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd() // It is a group too.
	program.RefuseUnknownCommands(root)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "larchmont:", harmless(cutLines(rewordFlagGroups(err.Error()))))
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if isDiskFault(err) {
		return process.DiskFaultCode()
	}
	return exitFailed
}

// isDiskFault includes what a file system answers once it has found damage.
func isDiskFault(err error) bool {
	const needsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux has.
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO) ||
		errors.Is(err, syscall.EROFS) || errors.Is(err, needsCleaning)
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "larchmont",
		Short: "A payments chain that hands off from mining to stake while it runs",
		Long: "A payments chain that hands off from mining to stake while it runs.\n\n" +
			"Any flag can be given in the environment instead: --api.listen is LARCHMONT_API_LISTEN.\n" +
			"Exit codes: 1 the command failed; 2 the node is not ready; 3 there is no answer yet; 20 the answer about a payment is no.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(readEnvironment(cmd.Flags()), refuseEmpty(cmd.Flags())); err != nil {
				return err
			}
			closeHomeToGroup(cmd)
			return nil
		},
	}
	// JSON spares a script from parsing text. It is off because people read text more easily: turn it on in scripts. Nothing
	// was measured, and it has no journal entry.
	root.PersistentFlags().Bool("json", false, "print JSON")
	addGroup(root, "Run a node:",
		devnetCommand(),
		nodeCommand(),
		engineCommand(),
		consensusCommand(),
		signerCommand(),
		statusCommand(),
	)
	addGroup(root, "Pay and be paid:",
		keysCommand(),
		unsettledIfStopped(payCommand()),
		unsettledIfStopped(payrollCommand()),
		requestCommand(),
		walletCommand(),
		holdCommand(),
		grantCommand(),
		approveCommand(),
		unsettledIfStopped(countCommand()),
		unsettledIfStopped(refundCommand()),
		balanceCommand(),
		findCommand(),
		receiptCommand(),
		statementCommand(),
		webhooksCommand(),
		proxyCommand(),
		openAPICommand(),
	)
	addGroup(root, "Prepare the handoff:",
		networkCommand(),
		validatorCommand(),
		handoffCommand(),
	)
	root.AddCommand(versionCommand())
	root.Version = versionLine()
	root.SetVersionTemplate("{{.Version}}\n")
	duration.AcceptDays(root)
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func environmentName(flag string) string {
	return "LARCHMONT_" + strings.ToUpper(strings.NewReplacer("-", "_", ".", "_").Replace(flag))
}

// readEnvironment sets each flag that was not given from its variable, if that is set.
func readEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	var settled []string
	flags.Visit(func(flag *pflag.Flag) { settled = append(settled, flag.Annotations[standsFor]...) })
	flags.VisitAll(func(flag *pflag.Flag) {
		if value, ok := os.LookupEnv(environmentName(flag.Name)); ok && !flag.Changed && !slices.Contains(settled, flag.Name) {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", environmentName(flag.Name), err))
			}
		}
	})
	return errors.Join(errs...)
}

// standsFor is the annotation of a flag that is another way to give the listed ones, and so beats their variables too.
const standsFor = "stands-for"

// isSetting is the annotation of a flag that stands for a key of node.toml.
const isSetting = "setting"

// refuseEmpty catches `--validator "$KEY"` with KEY unset. An empty value would stand for the flag's default, which
// may be all of a home's keys. Settings are checked apart, and three flags mean "none" when they are empty.
func refuseEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		empty := flag.Value.Type() == "string" && flag.Value.String() == ""
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			empty = strings.Join(list.GetSlice(), "") == ""
		}
		_, setting := flag.Annotations[isSetting]
		if empty && !setting && !slices.Contains([]string{"memo", "after", "network"}, flag.Name) {
			err = fmt.Errorf("--%s is empty, so nothing was done; give it a value, or leave out both it and %s",
				flag.Name, environmentName(flag.Name))
		}
	})
	return err
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// show prints value under --json, and otherwise the text.
func show(cmd *cobra.Command, value any, format string, args ...any) error {
	if wantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), harmless(fmt.Sprintf(format, args...)))
	return err
}

// showSent is [show] for a transfer that has been sent. If the output fails, the error has the text.
func showSent(cmd *cobra.Command, value any, format string, args ...any) error {
	if err := show(cmd, value, format, args...); err != nil {
		return unsettled(fmt.Errorf("%s, but that could not be printed: %w", fmt.Sprintf(format, args...), err))
	}
	return nil
}

// textFlag makes a flag of an address, an amount, a hash or the like. It shows no default.
type textFlag struct {
	into encoding.TextUnmarshaler
	kind string
}

func (f textFlag) Set(text string) error { return f.into.UnmarshalText([]byte(text)) }
func (f textFlag) Type() string          { return f.kind }
func (f textFlag) String() string        { return "" }

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func versionLine() string {
	return fmt.Sprintf("larchmont %s (commit %s, %s, %s/%s)",
		process.Version(), process.Commit(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this program",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := map[string]string{"version": process.Version(), "commit": process.Commit(), "go": runtime.Version()}
			return show(cmd, build, "%s", versionLine())
		},
	}
}
