//go:build e2e

// Package operators follows the runbook on real processes. Homes are made, started and changed
// only by the commands that an operator would type.
package operators

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/process"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

const (
	// patience ends a wait for something that is bound to happen. It is no measure of speed.
	patience       = 4 * time.Minute
	openingBalance = 1_000_000_000
	// hashesPerSecond is that of all miners together, and makes a block a second.
	hashesPerSecond = 8000
)

func TestMain(m *testing.M) { harness.Main(m) }

// shell runs commands in a folder of the test's own.
type shell struct {
	*testing.T

	dir string
}

func newShell(t *testing.T) shell {
	t.Parallel()
	return shell{T: t, dir: t.TempDir()}
}

func (s shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s shell) path(name ...string) string { return filepath.Join(s.dir, filepath.Join(name...)) }

// try runs a command line, whose words hold no spaces, to its end.
func (s shell) try(format string, args ...any) (stdout, stderr string, code int) {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, harness.Program(), strings.Fields(fmt.Sprintf(format, args...))...)
	var out, errOut bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = s.dir, &out, &errOut
	_ = command.Run()
	return strings.TrimSpace(out.String()), errOut.String(), command.ProcessState.ExitCode()
}

func (s shell) run(format string, args ...any) string {
	s.Helper()
	stdout, stderr, code := s.try(format, args...)
	if s.Logf("$ larchmont %s\n%s", fmt.Sprintf(format, args...), stdout); code != 0 {
		s.Fatalf("exit code %d: %s", code, stderr)
	}
	return stdout
}

func (s shell) refused(why, format string, args ...any) {
	s.Helper()
	if _, stderr, code := s.try(format, args...); code != 1 || !strings.Contains(stderr, why) {
		s.Fatalf("%s: want exit code 1 and %q, got %d: %s", fmt.Sprintf(format, args...), why, code, stderr)
	}
}

// ask returns a command's JSON answer whatever its exit code, or the zero value if it gave none.
func ask[Answer any](s shell, format string, args ...any) (answer Answer) {
	stdout, _, _ := s.try(format+" --json", args...)
	_ = json.Unmarshal([]byte(stdout), &answer)
	return answer
}

func (s shell) await(what string, holds func() bool) {
	s.Helper()
	for began := time.Now(); !holds(); time.Sleep(250 * time.Millisecond) {
		if time.Since(began) > patience {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

// daemon starts a command that runs until it is signalled, or the test ends.
func (s shell) daemon(logPath string, args ...string) *exec.Cmd {
	child, err := process.Start(s.Context(), process.Spec{Program: harness.Program(), Args: args, LogFile: logPath})
	s.must(err)
	s.Cleanup(func() {
		_ = child.Wait()
		harness.ShowIfFailed(s.T, logPath)
	})
	return child
}

func (s shell) stop(child *exec.Cmd, signal os.Signal) {
	s.Helper()
	s.must(child.Process.Signal(signal))
	s.must(child.Wait())
}

func (s shell) read(path string) string {
	text, err := os.ReadFile(path)
	s.must(err)
	return string(text)
}

func (s shell) newAccount(keyFile string) ledger.Address {
	address, err := ledger.ParseAddress(s.run("keys new %s", keyFile))
	s.must(err)
	return address
}

// network is a chain whose stake is all paid by owner.key.
type network struct {
	shell

	owner, shopper ledger.Address
	nodes          []*node
	bootFlags      string
	// nodeFlags go to `node init` for the next homes.
	nodeFlags string
}

type node struct {
	client.Node

	home       string
	feeAccount ledger.Address
	supervisor *exec.Cmd
	validators []string
}

func (n *node) log() string { return filepath.Join(n.home, "node.log") }

// newNetwork starts a chain on the old rules, with a node for each share of the hash rate.
func newNetwork(t *testing.T, hashShares ...float64) *network {
	return newNetworkWith(t, "", hashShares...)
}

func newNetworkWith(t *testing.T, nodeFlags string, hashShares ...float64) *network {
	w := &network{shell: newShell(t), nodeFlags: nodeFlags}
	w.owner, w.shopper = w.newAccount("owner.key"), w.newAccount("shopper.key")
	w.run("network init --account %s=%d --account %s=%d --block-time 1s --difficulty %d", w.owner, openingBalance, w.shopper, openingBalance, hashesPerSecond)
	for _, share := range hashShares {
		w.start(w.newNode(share))
	}
	return w
}

func (w *network) newNode(hashShare float64) *node {
	name, api := fmt.Sprint("node-", len(w.nodes)), harness.FreePort()
	n := &node{Node: client.Node{URL: "http://" + api}, home: w.path(name), feeAccount: w.newAccount(name + "-fees.key")}
	flags := fmt.Sprintf("--api.listen %s --engine.hashes-per-second %.0f --engine.p2p.test-network --consensus.p2p.test-network", api, hashShare*hashesPerSecond)
	for _, listener := range []string{"engine.p2p.listen", "consensus.admin-listen", "consensus.p2p.listen"} {
		flags += fmt.Sprintf(" --%s %s", listener, harness.FreePort())
	}
	flags += " --consensus.time-servers " + harness.TimeServer(w.T, func() time.Duration { return 0 })
	boot := w.run("node init --home %s --network network.json --fee-account %s %s %s %s", name, n.feeAccount, flags, w.bootFlags, w.nodeFlags)
	if w.nodes = append(w.nodes, n); len(w.nodes) == 1 {
		w.bootFlags = boot
	}
	return n
}

func (w *network) start(n *node) { n.supervisor = w.daemon(n.log(), "node", "--home", n.home) }

func (w *network) install(file string, nodes ...*node) {
	w.Helper()
	for _, n := range nodes {
		w.run("network install %s --home %s", file, n.home)
	}
}

// awaitEach waits until something holds of each node's account of itself.
func (w *network) awaitEach(what string, holds func(rest.Handoff) bool, nodes ...*node) {
	w.Helper()
	for _, n := range nodes {
		w.await(filepath.Base(n.home)+" "+what, func() bool {
			state, err := n.Handoff(w.Context())
			return err == nil && holds(state)
		})
	}
}

func (w *network) awaitServing(nodes ...*node) {
	w.Helper()
	w.awaitEach("serves", func(h rest.Handoff) bool { return !h.Sync.Syncing }, nodes...)
}

func (w *network) awaitSettled(nodes ...*node) (terminal rest.Terminal) {
	w.Helper()
	w.awaitEach("has settled", func(h rest.Handoff) bool {
		if h.Phase != rest.PhaseStaked || h.Sync.Syncing {
			return false
		}
		if terminal.Settled && *h.Terminal != terminal {
			w.Fatalf("two terminal blocks were settled: %+v and %+v", terminal, *h.Terminal)
		}
		terminal = *h.Terminal
		return true
	}, nodes...)
	return terminal
}

func (w *network) readiness(n *node) operator.Readiness {
	return ask[operator.Readiness](w.shell, "handoff status --home %s", n.home)
}

func failedChecks(r operator.Readiness) (names []string) {
	for _, check := range r.Checks {
		if !check.OK {
			names = append(names, check.Name)
		}
	}
	return names
}

func (w *network) awaitReady(nodes ...*node) {
	w.Helper()
	for _, n := range nodes {
		w.await(filepath.Base(n.home)+" is ready", func() bool {
			r := w.readiness(n)
			return r.Ready && r.StakeOnline == 1
		})
	}
}

func (w *network) upgradeAll() {
	w.awaitServing(w.nodes...)
	w.run("network upgrade network.json")
	w.install("network.json", w.nodes...)
}

func (w *network) createValidators(n *node, count int) []string {
	keys := ask[struct{ Validators []string }](w.shell, "validator create --home %s --count %d", n.home, count).Validators
	if len(keys) != count {
		w.Fatalf("made %d keys of %d", len(keys), count)
	}
	n.validators = append(n.validators, keys...)
	return keys
}

// startBeacon stakes that many validators on each of the first nodes, and waits until they finalize.
func (w *network) startBeacon(ruleFlags string, validators ...int) {
	w.draftBeacon(ruleFlags, validators...)
	w.install("beacon.json", w.nodes...)
	w.awaitReady(w.nodes...)
}

// draftBeacon goes as far as writing beacon.json.
func (w *network) draftBeacon(ruleFlags string, validators ...int) {
	total := 0
	for i, count := range validators {
		w.createValidators(w.nodes[i], count)
		w.run("validator deposit --home %s --key owner.key", w.nodes[i].home)
		total += count
	}
	w.await("every deposit is buried", func() bool {
		stdout, _, _ := w.try("network beacon-genesis --home %s --out beacon.json --depth 6 --start-in 5s %s", w.nodes[0].home, ruleFlags)
		return strings.Contains(stdout, fmt.Sprintf("of %d validators", total))
	})
}

// schedule runs a `handoff` command at the first node, and returns the file that it changed there.
func (w *network) schedule(command string) (file string) {
	w.Helper()
	w.run("handoff %s --home %s", command, w.nodes[0].home)
	return home.Home(w.nodes[0].home).NetworkFile()
}
