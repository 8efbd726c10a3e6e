// Package program keeps a program's exit code true where Go's and cobra's defaults would not.
package program

import (
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// AbortOnCrash makes a panic, a fatal error of the runtime or SIGQUIT end the process by SIGABRT. Go would exit with 2,
// which scripts take for a verdict. Memory holds keys, so it also turns off the core dump that this signal asks for.
func AbortOnCrash() {
	// Linux ignores a limit of 0 if it pipes dumps to a program, and takes 1 byte to mean none of either kind.
	// That fails only if the hard limit is 0 already. The filter then leaves all memory out of a piped dump.
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{Cur: 1, Max: 1})
	_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0o600) // Only Linux has it.
	debug.SetTraceback("crash")
}

// StopSignals are those on which the program should stop in good order.
func StopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // As it is under nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	if os.Getpid() == 1 { // A container's first process cannot end by its own signal, and Go then exits with 2.
		signals = append(signals, syscall.SIGQUIT, syscall.SIGABRT)
	}
	return signals
}

// RefuseUnknownCommands makes every command that only groups others fail unless one of those is named. Cobra would
// print help and succeed, so a mistyped check would pass everything. The program's name alone still asks for help.
func RefuseUnknownCommands(cmd *cobra.Command) {
	if !cmd.Runnable() {
		cmd.RunE = refuse
	}
	for _, child := range cmd.Commands() {
		RefuseUnknownCommands(child)
	}
}

func refuse(cmd *cobra.Command, args []string) error {
	switch {
	case len(args) > 0:
		return fmt.Errorf("unknown command %q, so nothing was done; see `%s --help`", args[0], cmd.CommandPath())
	case cmd.HasParent():
		return fmt.Errorf("a command is missing, so nothing was done; see `%s --help`", cmd.CommandPath())
	}
	return cmd.Help()
}
