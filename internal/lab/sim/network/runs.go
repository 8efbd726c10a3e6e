package network

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/report"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
)

// The files of a trace, beside those that a rehearsal leaves.
const (
	scenarioFile = "scenario.toml"
	outputFile   = "output.txt"
	homesDir     = "homes"
)

// stuckAfter is real time. A run reports its progress every few virtual seconds, which take about one real one,
// or a hundred on a machine that has other work first.
const stuckAfter = 30 * time.Minute

// PlayApart plays a scenario in a process of its own, so that a panic or a hang costs only that run. The
// command must call [PlayAndExit] with the folder that is added to it. A run that fails leaves its trace there.
func PlayApart(ctx context.Context, command []string, text []byte, dir string, keep bool) error {
	if _, err := os.Stat(filepath.Join(dir, scenarioFile)); err == nil {
		_ = os.RemoveAll(dir) // It is the trace of an earlier run. Whatever is left is written over.
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	output, err := os.Create(filepath.Join(dir, outputFile))
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	if err := os.WriteFile(filepath.Join(dir, scenarioFile), text, 0o644); err != nil {
		return err
	}
	child := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{dir})...)
	// A bubble gains little from a second core, so it is better to play one run on each.
	child.Env = append([]string{"GOMAXPROCS=1", "GOGC=300"}, os.Environ()...)
	child.Stdout, child.Stderr, child.SysProcAttr = output, output, process.ChildAttributes()
	if err := child.Run(); err != nil {
		said, _ := os.ReadFile(output.Name())
		return fmt.Errorf("%w; its trace is in %s\n%s", err, dir, gist(said))
	}
	if keep {
		return nil
	}
	return os.RemoveAll(dir)
}

const verdictMark = "\n=== verdict\n"

// gist returns the part of a failed run's output that says why: the verdict, or the start of a panic.
func gist(output []byte) []byte {
	const bytesMax = 3000
	from := max(0, len(output)-bytesMax)
	for _, mark := range []string{verdictMark, "\nfatal error: ", "\npanic: "} {
		if at := bytes.Index(output, []byte(mark)); at >= 0 {
			from = at + 1
		}
	}
	return output[from:min(from+bytesMax, len(output))]
}

// PlayAndExit plays the scenario in a folder, and ends the process with status 0 if the run passed. A
// bubble can only be had from a test, and package testing ends the process that runs one.
func PlayAndExit(dir string, out io.Writer) {
	debug.SetTraceback("all")
	signal.Reset() // The program catches those that ask it to end, and nothing here would hear of that.
	progress := &watchedWriter{Writer: out}
	go progress.panicIfSilent()
	testing.Init()
	_ = flag.CommandLine.Parse(nil) // Or package testing would take the program's arguments for its own.
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{{
		Name: "Network",
		F: func(t *testing.T) {
			if err := playIn(t, dir, progress); err != nil {
				t.Error(err)
			}
		},
	}}, nil, nil)
}

func playIn(t *testing.T, dir string, out io.Writer) error {
	t.Helper()
	played, err := scenario.Read(filepath.Join(dir, scenarioFile))
	if err != nil {
		return err
	}
	rec, result, err := Play(t, Options{Scenario: played, OutDir: dir, DataDir: filepath.Join(dir, homesDir), Progress: out})
	_, _ = io.WriteString(out, verdictMark)
	if err != nil {
		return err
	}
	report.Summarize(out, result)
	if err := report.Write(dir, rec, result); err != nil || result.Passed() {
		return err
	}
	return errors.New("the run failed")
}

type watchedWriter struct {
	io.Writer
	written atomic.Bool
}

func (w *watchedWriter) Write(text []byte) (int, error) {
	w.written.Store(true)
	return w.Writer.Write(text)
}

// panicIfSilent must run outside the bubble, where the clock is real.
func (w *watchedWriter) panicIfSilent() {
	for range time.Tick(stuckAfter) {
		if !w.written.Swap(false) {
			panic("the virtual clock has stopped; look below for a goroutine that is running, or that waits for a mutex")
		}
	}
}
