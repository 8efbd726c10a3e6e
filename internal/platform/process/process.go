// Package process runs child processes that do not outlive their parent. The node, the devnet, the lab and the
// end-to-end tests all start theirs here.
package process

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const (
	// stopGrace is how long a child has to close its store after SIGTERM.
	stopGrace = 10 * time.Second

	restartPauseMin = 250 * time.Millisecond
	restartPauseMax = 8 * time.Second
	// healthyRun is how long a child must last for its next restart to be prompt again.
	healthyRun = 30 * time.Second
)

// Spec says what to run.
type Spec struct {
	Program string
	Args    []string
	Env     []string // Added to the parent's.
	// What the child prints is appended to LogFile if that is set, and otherwise goes to Output.
	LogFile string
	Output  io.Writer
	// Prepare, if set, may change the command before it starts, say to take a pipe.
	Prepare func(*exec.Cmd) error
}

// Start runs the child until it exits or ctx ends, which stops it gently. The caller must Wait.
func Start(ctx context.Context, spec Spec) (*exec.Cmd, error) {
	if spec.LogFile != "" {
		log, err := os.OpenFile(spec.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		defer log.Close() // The child has its own copy.
		spec.Output = log
	}
	child := exec.CommandContext(ctx, spec.Program, spec.Args...)
	child.Env = append(os.Environ(), spec.Env...)
	child.Stdout, child.Stderr = spec.Output, spec.Output
	child.SysProcAttr = ChildAttributes()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.WaitDelay = stopGrace
	if spec.Prepare != nil {
		if err := spec.Prepare(child); err != nil {
			return nil, err
		}
	}
	return child, child.Start()
}

// Pipes takes a command's input and standard output, for [Spec].Prepare.
func Pipes(cmd *exec.Cmd) (in io.WriteCloser, out io.Reader, err error) {
	cmd.Stdout = nil
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	return in, out, errors.Join(inErr, outErr)
}

// ErrCannotStart means that a supervised child gave up at its first attempt, and has said why.
var ErrCannotStart = errors.New("could not start, for the reason given above")

// A supervised child has supervisedVariable set, and exits with exitDiskFault if its disk fails. Others see code 1.
const (
	supervisedVariable = "LARCHMONT_SUPERVISED"
	exitDiskFault      = 75 // EX_TEMPFAIL in sysexits.h.
)

// DiskFaultCode is the exit code of a process that its disk has stopped. It has [Supervise] try again.
func DiskFaultCode() int {
	if os.Getenv(supervisedVariable) == "" {
		return 1
	}
	return exitDiskFault
}

// Supervise keeps a child running until ctx ends. Once the child has run it backs off but never gives
// up, because causes such as a full disk pass by themselves. A first run that soon exits with code 1
// is [ErrCannotStart]: that is a mistake in the settings, and whoever made it is still watching. A disk fault is no
// such mistake, however soon it comes: see [DiskFaultCode].
func Supervise(ctx context.Context, spec Spec, log *slog.Logger) error {
	spec.Env = append(slices.Clip(spec.Env), supervisedVariable+"=1")
	pause := restartPauseMin
	for first := true; ctx.Err() == nil; first = false {
		started := time.Now()
		child, err := Start(ctx, spec)
		if err == nil {
			log.Info("started", "pid", child.Process.Pid)
			err = child.Wait()
		}
		switch {
		case ctx.Err() != nil:
			continue
		case time.Since(started) > healthyRun:
			pause = restartPauseMin
		case first && child != nil && child.ProcessState.ExitCode() == 1:
			return ErrCannotStart
		}
		log.Error("the process ended, and will be started again", "how", cmp.Or(err, errors.New("cleanly")), "in", pause)
		await.Sleep(ctx, pause)
		pause = min(2*pause, restartPauseMax)
	}
	return nil
}
