//go:build e2e

// Package upgrade runs the releases, built from git, beside this source's program, and replaces them as operators would.
package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// patience ends a wait for something that is bound to happen. It is no measure of speed.
const patience = 2 * time.Minute

// The releases, each built once.
var (
	buildFirst  = sync.OnceValues(func() (string, error) { return build("8cc7da1589c3283988b2d00293ccd50455a14832") })
	buildSecond = sync.OnceValues(func() (string, error) { return build("70e3f0b28e352445b4f9c126ae4a484c865929bf") })
)

func TestMain(m *testing.M) { harness.Main(m) }

// build returns the folder of a release's programs. It lies within the harness's, and goes with that.
func build(release string) (string, error) {
	dir := filepath.Join(filepath.Dir(harness.Program()), release[:8])
	if err := os.Mkdir(dir, 0o755); err != nil {
		return "", err
	}
	archive := filepath.Join(dir, "source.tar")
	if output, err := exec.Command("git", "-C", "../../..", "archive", "--output", archive, release).CombinedOutput(); err != nil {
		return "", fmt.Errorf("this test needs commit %s in git; in a shallow clone, run `git fetch --unshallow`: %w: %s", release, err, output)
	}
	for _, step := range [][]string{
		{"tar", "-xf", archive, "-C", dir},
		// With -trimpath the build cache serves it, though its folder is new each time.
		{"go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-o", "bin/", "./cmd/..."},
	} {
		if output, err := exec.Command(step[0], step[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w: %s", step, err, output)
		}
	}
	return filepath.Join(dir, "bin"), nil
}

// shell runs any of the programs in a folder of the test's own.
type shell struct {
	*testing.T

	dir                    string
	first, second, current string
}

func newShell(t *testing.T) shell {
	t.Parallel()
	first, firstErr := buildFirst()
	second, secondErr := buildSecond()
	if err := errors.Join(firstErr, secondErr); err != nil {
		t.Fatal(err)
	}
	harness.Lab() // It lies beside the program, as a release's does.
	return shell{
		T: t, dir: t.TempDir(), current: harness.Program(),
		first: filepath.Join(first, "larchmont"), second: filepath.Join(second, "larchmont"),
	}
}

func (s shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s shell) path(name string) string { return filepath.Join(s.dir, name) }

func (s shell) read(name string) []byte {
	s.Helper()
	content, err := os.ReadFile(s.path(name))
	s.must(err)
	return content
}

func (s shell) write(name string, content []byte) {
	s.Helper()
	s.must(os.WriteFile(s.path(name), content, 0o600))
}

// try runs a command line, whose words hold no spaces, to its end. Its configuration folder is the shell's.
func (s shell) try(program, format string, args ...any) (stdout string, err error) {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, program, strings.Fields(fmt.Sprintf(format, args...))...)
	var stderr bytes.Buffer
	command.Dir, command.Env, command.Stderr = s.dir, append(os.Environ(), s.environment()...), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%.300s: %w: %s%s", command, err, output, &stderr)
	}
	return strings.TrimSpace(string(output)), err
}

func (s shell) environment() []string { return []string{"HOME=" + s.dir, "XDG_CONFIG_HOME=" + s.dir} }

func (s shell) run(program, format string, args ...any) string {
	s.Helper()
	stdout, err := s.try(program, format, args...)
	s.must(err)
	return stdout
}

// daemon starts a command that runs until it is stopped, or the test ends.
func (s shell) daemon(program, line string) (stop func()) {
	s.Helper()
	words := strings.Fields(line)
	running, cancel := context.WithCancel(s.Context())
	s.Cleanup(cancel)
	log := s.path(words[0] + ".log")
	child, err := process.Start(running, process.Spec{
		Program: program, Args: words, Env: s.environment(), LogFile: log,
		Prepare: func(command *exec.Cmd) error { command.Dir = s.dir; return nil },
	})
	s.must(err)
	stop = sync.OnceFunc(func() { cancel(); _ = child.Wait() })
	s.Cleanup(func() { stop(); harness.ShowIfFailed(s.T, log) })
	return stop
}

// await tries something until it has no error.
func (s shell) await(what string, try func() error) {
	s.Helper()
	for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Since(began) > patience {
			s.Fatalf("gave up waiting until %s: %v", what, err)
		}
	}
}

// awaitSuccess runs a command until its exit code is 0.
func (s shell) awaitSuccess(program, format string, args ...any) {
	s.Helper()
	s.await("a command succeeds", func() error { _, err := s.try(program, format, args...); return err })
}
