//go:build e2e

package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func quickRules() network.Rules {
	rules := network.DefaultRules()
	rules.SlotMs = 500
	return rules
}

// fillState gives the genesis enough accounts to be kept in files. A few would stay in the store's log.
func (c *cluster) fillState() {
	c.file.Genesis.Filler = network.Filler{Count: 400_000, Balance: 5}
	c.publish()
}

// startOnBadDisk runs a part under the lab, and returns a function that makes its disk fail in some way.
func (c *cluster) startOnBadDisk(part home.Part, n *node) (order func(action string)) {
	orders := c.startFaulty(part, n)
	_, err := io.WriteString(orders, "[]\n")
	c.must(err)
	return func(action string) {
		_, err := fmt.Fprintf(orders, "[{\"Action\": %q}]\n", action)
		c.must(err)
	}
}

// awaitEnd waits for a part to end by itself.
func (c *cluster) awaitEnd(part home.Part, n *node) (exitCode int) {
	child := n.running[part]
	delete(n.running, part)
	overdue := time.AfterFunc(patience, func() { _ = child.Process.Kill() })
	if _ = child.Wait(); !overdue.Stop() {
		c.Fatalf("the %s process of %s went on", part, n.home)
	}
	return child.ProcessState.ExitCode()
}

// requireStop waits for a part to fail, with last words that hold its store's folder, all the phrases and no stack trace.
func (c *cluster) requireStop(part home.Part, n *node, phrases ...string) {
	c.Helper()
	c.requireStopIn([]string{n.home.DataDir(part)}, part, n, phrases...)
}

// requireStopIn is [cluster.requireStop] for a fault that any of several stores may meet first.
func (c *cluster) requireStopIn(dirs []string, part home.Part, n *node, phrases ...string) {
	c.Helper()
	code := c.awaitEnd(part, n)
	log, err := os.ReadFile(n.home.LogFile(part))
	c.must(err)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	last := strings.Join(lines[max(len(lines)-3, 0):], "\n")
	c.Logf("%s: %s", part, lines[len(lines)-1])
	named := max(slices.IndexFunc(dirs, func(dir string) bool { return strings.Contains(last, dir) }), 0)
	for _, phrase := range append(phrases, dirs[named]) {
		if code != 1 || !strings.Contains(last, phrase) || strings.Contains(string(log), "goroutine ") {
			c.Fatalf("the %s process ended with code %d, and not plainly with %q", part, code, phrase)
		}
	}
}

func TestABadDiskStopsItsPartWithTheRemedyAndTheRemedyWorks(t *testing.T) {
	for _, part := range home.Parts() {
		t.Run(string(part), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, quickRules(), 4, 0, 1)
			c.fillState()
			victim := c.nodes[2]
			dir := victim.home.DataDir(part)
			c.startAll()
			c.arm()
			var sent []wire.Hash
			rejoins := func() {
				sent = append(sent, c.pay(victim))
				c.requirePaidOnce(sent, victim)
			}
			rejoins()

			written := []string{dir}
			if part == home.EnginePart {
				written = append(written, victim.home.MempoolDir())
			}
			for action, cause := range map[string]string{"disk_full": "space", "sync_fails": "input/output error"} {
				c.kill(part, victim)
				order := c.startOnBadDisk(part, victim)
				rejoins()
				order(action)
				c.requireStopIn(written, part, victim, cause, "start")
				c.start(part, victim)
				rejoins()
			}

			c.kill(part, victim)
			format := map[home.Part]string{home.EnginePart: chain.Format, home.ConsensusPart: store.Format}[part]
			swapFormat(c, dir, format, "later/9")
			c.start(part, victim)
			c.requireStop(part, victim, "another format", "later/9", "run the release that wrote it")
			swapFormat(c, dir, "later/9", format)
			c.start(part, victim)
			rejoins()

			// A log whose end is lost looks like one torn by a crash, so the part comes back as from an old disk.
			c.kill(part, victim)
			logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
			c.must(err)
			c.must(os.Truncate(logs[len(logs)-1], 100))
			c.start(part, victim)
			rejoins()

			patterns := []string{"*.sst", "MANIFEST-*", "OPTIONS-*"}
			if part == home.EnginePart {
				patterns = append(patterns, "*.rows")
			}
			for _, pattern := range patterns {
				c.kill(part, victim)
				swapFormat(c, dir, format, format) // Opening a store turns its log into tables.
				damage(c, filepath.Join(dir, pattern))
				c.start(part, victim)
				c.requireStop(part, victim, "corrupt", "delete")
				c.must(os.RemoveAll(dir))
				c.start(part, victim)
				rejoins()
			}
		})
	}
}

// swapFormat rewrites the version that a closed store carries.
func swapFormat(c *cluster, dir, from, to string) {
	db, err := disk.Open(disk.Config{Dir: dir, Format: from})
	c.must(err)
	c.must(errors.Join(db.Set([]byte("\x00format"), []byte(to), pebble.Sync), db.Close()))
}

// damage flips bits all through some files, but for their ends.
func damage(c *cluster, pattern string) {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		c.Fatalf("nothing matches %s (%v)", pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		for i := 20; i < len(data)*3/4; i += 50 {
			data[i] ^= 0x55
		}
		c.must(errors.Join(err, os.WriteFile(path, data, 0o600)))
	}
}

// Each cut comes the moment after a receipt, when its finality has had the least time to reach a disk.
func TestEveryReceiptHoldsAfterEveryNodeLosesPowerAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 1, 1, 1)
	c.fillState()
	verifier, err := receipt.NewVerifier(receipt.Config{Network: c.file})
	c.must(err)
	var given []rest.Receipt
	var sent []wire.Hash
	for round := range 5 {
		var cuts []func(string)
		for _, n := range c.nodes {
			for _, part := range home.Parts() {
				cuts = append(cuts, c.startOnBadDisk(part, n))
			}
		}
		if round == 0 {
			c.arm()
		}
		giver := c.nodes[round%len(c.nodes)]
		sent = append(sent, c.pay(giver))
		given = append(given, c.receipt(giver, sent[round]))
		for _, cut := range cuts {
			cut("power_loss")
		}
		for _, n := range c.nodes {
			for _, part := range home.Parts() {
				c.awaitEnd(part, n)
			}
		}

		// With only the giver's engine running, nobody can have told it again.
		c.start(home.EnginePart, giver)
		c.await("the engine is up", func(n *node) bool {
			own, err := n.Handoff(t.Context())
			if err == nil && own.Sync.FinalizedHeight < given[round].Block.Height {
				t.Fatalf("it gave a receipt at height %d, and its disk has finalized %d", given[round].Block.Height, own.Sync.FinalizedHeight)
			}
			return err == nil
		}, giver)
		c.kill(home.EnginePart, giver)
	}

	c.startAll()
	c.requirePaidOnce(append(sent, c.pay(c.nodes[0])), c.nodes...)
	for _, before := range given {
		_, err = verifier.Verify(t.Context(), nil, &before)
		c.must(err)
		for _, n := range c.nodes {
			now := c.receipt(n, before.ID)
			_, err = verifier.Verify(t.Context(), nil, &now)
			if c.must(err); now.Block != before.Block || now.Outcome != before.Outcome || !reflect.DeepEqual(now.Transfer, before.Transfer) {
				t.Errorf("%s now proves %+v, in place of %+v", n.home, now, before)
			}
		}
	}
}

func (c *cluster) receipt(n *node, id wire.Hash) (given rest.Receipt) {
	c.await("there is a receipt", func(n *node) bool {
		_, _ = n.Transfer(c.Context(), id, time.Second) // It returns the moment that the transfer is final.
		var err error
		given, err = n.Receipt(c.Context(), id, nil)
		return err == nil
	}, n)
	return given
}
