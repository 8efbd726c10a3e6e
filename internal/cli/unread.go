package cli

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"
)

// unreadError is a failure to read a file or make sense of it. Unlike a mistake in the command line, it may strike the
// repeat of a run that has paid.
type unreadError struct{ error }

func (e unreadError) Unwrap() error { return e.error }

func unread(err error) error {
	if err == nil {
		return nil
	}
	return unreadError{err}
}

// unsignedError is the failure of a run that has found no earlier transfer to stand for its payment.
type unsignedError struct{ error }

func (e unsignedError) Unwrap() error { return e.error }

// hidesAnEarlierRun reports whether a failure has kept a command from learning what an earlier run of it may have paid.
func hidesAnEarlierRun(cmd *cobra.Command, err error) bool {
	_, isUnread := errors.AsType[unreadError](err)
	_, isUnsigned := errors.AsType[unsignedError](err)
	return isUnread && !isUnsigned && mayHaveRunBefore(cmd)
}

// mayHaveRunBefore is false if the places where a run saves its transfers do not exist. No more can be told without the
// network file and the key, by which they are filed.
func mayHaveRunBefore(cmd *cobra.Command) bool {
	folder, err := cmd.Flags().GetString("payments")
	if err != nil {
		return true // A refund saves nothing.
	}
	mayExist := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
	}
	file, _ := cmd.Flags().GetString("save") // A payroll has none.
	dir, err := payments(folder).orDefault()
	return mayExist(file) || err == nil && mayExist(string(dir)+"/")
}
