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
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const patience = 90 * time.Second

// world is a devnet of four upgraded nodes and a legacy one, shared by the chapters of one test.
type world struct {
	devnet.Manifest
	dir, program string
	// urls has the legacy node first, where it can do most harm.
	urls  []string
	nodes *client.Client
	// mined was paid before the handoff.
	mined rest.TransferStatus
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for ctx := patient(t); !done(); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func start(t *testing.T) *world {
	w := &world{dir: t.TempDir(), program: filepath.Join(t.TempDir(), "larchmont")}
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", w.program, "../../cmd/larchmont").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	ended := make(chan error, 1)
	go func() {
		ended <- devnet.Run(t.Context(), devnet.Config{Dir: w.dir, Nodes: 5, Legacy: 1, Validators: 8, HandoffAfter: 10 * time.Second, Program: w.program, Output: io.Discard})
	}()
	t.Cleanup(func() {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	await(t, "the devnet", func() bool {
		data, err := os.ReadFile(w.path("devnet.json"))
		return err == nil && json.Unmarshal(data, &w.Manifest) == nil
	})
	for _, i := range []int{4, 0, 1, 2, 3} {
		w.urls = append(w.urls, w.Nodes[i].URL)
	}
	w.nodes = must(client.New(client.Config{URLs: w.urls}))(t)
	return w
}

func (w *world) path(name string) string { return filepath.Join(w.dir, name) }

func (w *world) key(account int) client.Key {
	return client.KeyFromSeed([32]byte(w.Accounts[account].Seed))
}

func (w *world) command(t *testing.T, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(patient(t), w.program, args...)
	cmd.Env = append(os.Environ(), "LARCHMONT_NODE="+strings.Join(w.urls, ","), "LARCHMONT_NETWORK="+w.path("network.json"))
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
