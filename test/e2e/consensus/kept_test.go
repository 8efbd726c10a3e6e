//go:build e2e

package consensus

import (
	"crypto/ed25519"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// till sends transfers of 1, each once, and notes those that its node took.
type till struct {
	*cluster

	node   *node
	key    ed25519.PrivateKey
	payee  ledger.Address
	serial atomic.Uint64
	mu     sync.Mutex
	taken  []ledger.Transfer
}

// newTill funds it in the genesis.
func (c *cluster) newTill(n *node) *till {
	number := byte(len(c.file.Genesis.Accounts))
	t := &till{cluster: c, node: n, key: ed25519.NewKeyFromSeed(append(make([]byte, 31), number)), payee: ledger.Address{9, number}}
	c.file.Genesis.Accounts = append(c.file.Genesis.Accounts, network.Account{Address: ledger.AddressOf(t.key), Balance: 1 << 30})
	c.publish()
	return t
}

func (t *till) send(count int, life time.Duration) {
	batch := make([]ledger.Transfer, count)
	for i := range batch {
		batch[i] = ledger.Transfer{Payee: t.payee, Amount: 1, Fee: 1, ExpiresAtMs: uint64(time.Now().Add(life).UnixMilli())}
		binary.BigEndian.PutUint64(batch[i].Reference[:], t.serial.Add(1))
		batch[i].Sign(t.file.ChainID(), t.key)
	}
	_ = t.node.SubmitBatch(t.Context(), batch, 0, false, func(event rest.BatchEvent) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if event.Status != nil {
			t.taken = append(t.taken, batch[event.Index])
		}
	})
}

func (t *till) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.taken)
}

// sendThrough has the fault strike while calls are being answered.
func (t *till) sendThrough(fault func()) {
	var calls sync.WaitGroup
	var struck atomic.Bool
	defer calls.Wait()
	defer struck.Store(true)
	before := t.count()
	for range 4 {
		calls.Go(func() {
			for ; !struck.Load(); time.Sleep(time.Millisecond) {
				t.send(2, time.Hour-time.Minute)
			}
		})
	}
	t.await("it takes transfers", func(*node) bool { return t.count() > before+100 }, t.node)
	fault()
}

// countPaid waits for the outcome of each that was taken. It only asks by id, so nothing is sent again.
func (t *till) countPaid() (paid int) {
	for _, transfer := range t.taken {
		t.await("a transfer that was taken has an outcome", func(n *node) bool {
			got, err := n.Transfer(t.Context(), transfer.ID(t.file.ChainID()), time.Second)
			if got.Status == rest.Finalized {
				paid++
			}
			return err == nil && got.Final
		}, t.node)
	}
	return paid
}

func (c *cluster) nodeCommand(n *node, args ...string) {
	if said, err := exec.Command(harness.Program(), slices.Concat([]string{"node"}, args, []string{"--home", string(n.home)})...).CombinedOutput(); err != nil {
		c.Fatalf("%v: %v: %s", args, err, said)
	}
}

// The faults come in a stall, and the one peer then loses its memory, so nothing but the log can have the transfers.
func TestWhatWasCalledPendingOutlivesKillsBadDisksAndARestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, quickRules(), 2, 2, 0)
	witness, validators, gateway := c.nodes[0], c.nodes[1], c.nodes[2]
	patient, hasty := c.newTill(gateway), c.newTill(gateway)
	c.startAll()
	c.arm()
	c.awaitFinality(c.nodes...)
	for _, part := range home.Parts() {
		c.kill(part, validators)
	}
	restart := func() { c.kill(home.EnginePart, gateway); c.start(home.EnginePart, gateway) }
	for range 3 {
		patient.sendThrough(restart)
	}
	c.await("it takes some that will expire", func(*node) bool { hasty.send(500, 8*time.Second); return hasty.count() > 0 }, gateway)
	expiry := time.Now().Add(8 * time.Second)
	for _, action := range []string{"disk_full", "sync_fails"} {
		c.kill(home.EnginePart, gateway)
		order := c.startOnBadDisk(home.EnginePart, gateway)
		patient.sendThrough(func() { order(action); c.awaitEnd(home.EnginePart, gateway) })
		c.start(home.EnginePart, gateway)
	}
	patient.sendThrough(restart)
	c.await("it answers", func(n *node) bool { _, err := n.Status(c.Context()); return err == nil }, gateway)
	backup := filepath.Join(t.TempDir(), "node.tar")
	c.nodeCommand(gateway, "backup", backup)
	c.kill(home.EnginePart, gateway)
	c.must(os.RemoveAll(gateway.home.MempoolDir()))
	c.start(home.EnginePart, gateway)
	patient.sendThrough(func() { c.kill(home.EnginePart, gateway) })
	c.must(gateway.home.RemoveChain(home.EnginePart))
	c.nodeCommand(gateway, "restore", backup)
	c.kill(home.EnginePart, witness)
	c.start(home.EnginePart, witness, gateway)

	time.Sleep(time.Until(expiry))
	for _, part := range home.Parts() {
		c.start(part, validators)
	}
	if paid := patient.countPaid(); paid != patient.count() {
		t.Errorf("of %d that were taken, %d were paid", patient.count(), paid)
	}
	// The stalled round's block may have some of those that expire.
	paid := hasty.countPaid()
	if account, err := c.finalAccount(gateway, hasty.payee); err != nil || int(account.Balance) != paid {
		t.Errorf("%d were called paid, and their payee has %d (%v)", paid, account.Balance, err)
	}
	t.Logf("%d were paid, and %d expired", patient.count()+paid, hasty.count()-paid)
}
