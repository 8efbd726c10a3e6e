//go:build e2e

// Package merchant tests the Go client and the merchant's commands against a real devnet.
package merchant

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/devnet"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const patience = 90 * time.Second

// world is a devnet, shared by the chapters of one test.
type world struct {
	devnet.Manifest
	dir, program string
	// urls has the legacy node first, where it can do most harm.
	urls  []string
	nodes *client.Client
	// mined was paid before the handoff.
	mined rest.TransferStatus
	// deposited is when a new validator was staked.
	deposited time.Time
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	awaitBy(t, time.Now().Add(patience), what, done)
}

func awaitBy(t testing.TB, deadline time.Time, what string, done func() bool) {
	t.Helper()
	for ; !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func startDevnet(t testing.TB, config devnet.Config) *world {
	w := &world{dir: t.TempDir(), program: filepath.Join(t.TempDir(), "larchmont")}
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", w.program, "../../../cmd/larchmont").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	ended := make(chan error, 1)
	config.Dir, config.Program, config.Output = w.dir, w.program, io.Discard
	go func() { ended <- devnet.Run(t.Context(), config) }()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	await(t, "the devnet", func() bool {
		data, err := os.ReadFile(w.path("devnet.json"))
		return err == nil && json.Unmarshal(data, &w.Manifest) == nil
	})
	for i := range w.Nodes {
		w.urls = append(w.urls, w.Nodes[(i+len(w.Nodes)-1)%len(w.Nodes)].URL)
	}
	w.nodes = w.connect(t)
	return w
}

func (w *world) connect(t testing.TB) *client.Client {
	return must(client.New(client.Config{URLs: w.urls, Network: must(home.ReadNetwork(w.path("network.json")))(t)}))(t)
}

func (w *world) environment() []string {
	return append(os.Environ(), "LARCHMONT_NODE="+strings.Join(w.urls, ","), "LARCHMONT_PAYMENTS="+w.path("payments"),
		"LARCHMONT_NETWORK="+w.path("network.json"), "LARCHMONT_CHECKPOINT="+w.path("checkpoint.json"))
}

func (w *world) path(name string) string { return filepath.Join(w.dir, name) }

func (w *world) key(account int) client.Key {
	return client.KeyFromSeed([32]byte(w.Accounts[account].Seed))
}

func (w *world) command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(patient(t), w.program, args...)
	cmd.Env = w.environment()
	return cmd
}

// run runs the program, and returns what it printed.
func (w *world) run(t *testing.T, wantExit int, args ...string) []byte {
	t.Helper()
	cmd := w.command(t, args...)
	output, err := cmd.Output()
	if cmd.ProcessState.ExitCode() != wantExit {
		exit, _ := errors.AsType[*exec.ExitError](err)
		if exit != nil {
			output = append(output, exit.Stderr...)
		}
		t.Fatalf("%v: %v, want exit code %d\n%s", args, err, wantExit, output)
	}
	return output
}

// pay makes a payment of each amount, all at once, and returns their final statuses.
func (w *world) pay(t *testing.T, payer client.Key, payee ledger.Address, amounts ...ledger.Amount) (statuses []rest.TransferStatus) {
	t.Helper()
	ctx := patient(t)
	var transfers []ledger.Transfer
	for _, amount := range amounts {
		transfer := must(w.nodes.Sign(ctx, payer, client.Order{Payee: payee, Amount: amount}))(t)
		_, _ = client.Node{URL: w.Nodes[1].URL}.Submit(ctx, transfer, 0) // So that they share a block.
		transfers = append(transfers, transfer)
	}
	for _, transfer := range transfers {
		statuses = append(statuses, must(w.nodes.Settle(ctx, transfer))(t))
	}
	return statuses
}
