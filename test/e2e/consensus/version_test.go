//go:build e2e

package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/lab/faulty"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// Slots are the real 2 s, since the test is about how long transfers wait. Only eras and the notice are short.
func TestARollingUpgradeChangesTheRulesWithNoLongWaitAndStopsTheNodeThatIsLeftOld(t *testing.T) {
	t.Parallel()
	harness.Lab()
	const waitMax = 10 * time.Second
	newest := ledger.NewestVersion.Number()
	rules := network.DefaultRules()
	rules.FirstVersion, rules.EpochSlots, rules.EraSlots, rules.NoticeSlots = newest-1, 1, 6, 6
	c := newCluster(t, rules, 23, 23, 23, 23, 8)
	upgraded, old := c.nodes[:4], c.nodes[4]
	c.startOld(c.nodes...)
	c.arm()
	c.await("the handoff is settled", func(n *node) bool { return c.status(n).Phase == rest.PhaseStaked }, c.nodes...)

	// The merchant prefers the node that is left old, and has every outcome proved.
	payments, err := client.New(client.Config{URLs: []string{old.URL, upgraded[0].URL, upgraded[1].URL}, Network: c.file})
	c.must(err)
	stopLoad := c.load(payments)
	early := c.pay(old)

	for _, n := range upgraded {
		if v := c.versions(upgraded[3]); v.InForce != newest-1 || v.ChangeAtMs != nil {
			t.Fatalf("with under 90%% upgraded: %+v", v)
		}
		c.switchOff(n)
		c.start(home.EnginePart, n)
		c.start(home.ConsensusPart, n)
		votes := c.signatures(n, "finalize")
		c.await("it votes again", func(n *node) bool { return c.signatures(n, "finalize") > votes }, n)
	}
	c.await("the old node warns", func(n *node) bool {
		return strings.Contains(c.versions(n).Warning(), "will stop")
	}, old)
	warned := c.await("the rules have changed", func(n *node) bool { return c.status(n).ProtocolVersion == newest }, upgraded...)
	c.requireStoppedForNewRules(old, ledger.NewestVersion-1)
	c.awaitFinality(upgraded...)
	c.awaitFinality(upgraded...)
	waits := stopLoad()
	t.Logf("warned for %v; %d transfers, with a median wait of %v and a longest of %v",
		warned, len(waits), waits[len(waits)/2], slices.Max(waits))
	if slices.Max(waits) > waitMax {
		t.Errorf("a transfer waited more than %v", waitMax)
	}

	c.switchOff(old)
	c.start(home.EnginePart, old)
	c.start(home.ConsensusPart, old)
	c.await("each transfer is paid once", func(n *node) bool {
		account, err := n.Account(t.Context(), payee, rest.ViewFinalized)
		return err == nil && account.Balance == ledger.Amount(len(waits)+1)
	}, c.nodes...)
	c.await("the rules are the newest everywhere", func(n *node) bool {
		return c.status(n).ProtocolVersion == newest
	}, c.nodes...)
	c.requireReceipts([]wire.Hash{early}, old)
}

func TestUnderANewGenesisANewClientPaysTheMinersFeeAndThenTheLowerOne(t *testing.T) {
	t.Parallel()
	c := newClusterWithFee(t, network.DefaultRules(), 10, 2, 2)
	requireFee := func(want ledger.Amount) {
		for _, trusting := range []bool{false, true} {
			payments, err := client.New(client.Config{URLs: []string{c.nodes[0].URL}, Network: c.file, TrustNodes: trusting})
			c.must(err)
			if transfer, err := payments.Sign(t.Context(), c.payer, client.Order{Payee: payee, Amount: 1}); err != nil || transfer.Fee != want {
				t.Errorf("a fee of %s, want %s (trusting: %t): %v", transfer.Fee, want, trusting, err)
			}
		}
	}
	c.startAll()
	c.awaitFinality(c.nodes...)
	requireFee(10)
	payments, err := client.New(client.Config{URLs: []string{c.nodes[0].URL}, Network: c.file})
	c.must(err)
	cheap := ledger.Transfer{Payer: c.payer.Address(), Payee: payee, Amount: 1, Fee: 1}
	cheap.ExpiresAtMs = uint64(time.Now().Add(30 * time.Minute).UnixMilli())
	cheap.Signature, _ = c.payer.Sign(t.Context(), cheap.ID(c.file.ChainID()))
	status, err := payments.Settle(t.Context(), cheap)
	if status.Final || !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "only once this one has expired") {
		t.Fatalf("a fee that is too low for now: %+v, %v", status, err)
	}
	c.arm()
	c.await("the handoff is settled", func(n *node) bool { return c.status(n).Phase == rest.PhaseStaked }, c.nodes...)
	requireFee(1)

	// The transfer that was refused is paid after all, which is why its payer was not told to sign another.
	if status, err := payments.Settle(t.Context(), cheap); err != nil || status.Status != rest.Finalized {
		t.Fatalf("the cheap transfer under the new rules: %+v, %v", status, err)
	}
	c.await("the library pays the lower fee", func(*node) bool { // It keeps the nodes' suggestions for a moment.
		next, err := payments.Sign(t.Context(), c.payer, client.Order{Payee: payee, Amount: 1})
		return err == nil && next.Fee == 1
	}, c.nodes[0])
	c.requireReceipts([]wire.Hash{cheap.ID(c.file.ChainID())}, c.nodes[0])
}

// startOld starts nodes as a release that does not know the newest rules.
func (c *cluster) startOld(nodes ...*node) {
	for _, n := range nodes {
		c.start(home.EnginePart, n)
		orders := c.startFaulty(home.ConsensusPart, n)
		c.must(json.NewEncoder(orders).Encode([]faulty.Order{{Action: faulty.OldProgram}}))
	}
}

// status is zero for a node that does not answer, as are its versions.
func (c *cluster) status(n *node) rest.Status {
	status, _ := n.Status(c.Context())
	return status
}

func (c *cluster) versions(n *node) rest.Versions {
	if detail, err := n.Handoff(c.Context()); err == nil && detail.Consensus != nil {
		return detail.Consensus.Versions
	}
	return rest.Versions{}
}

func (c *cluster) requireStoppedForNewRules(n *node, known ledger.Version) {
	c.await("it says why it has stopped", func(n *node) bool {
		detail, err := n.Handoff(c.Context())
		return err == nil && strings.Contains(detail.Sync.Reason, "this program knows only "+known.String())
	}, n)
	if status := c.status(n); !status.Syncing || status.Head != nil || status.ProtocolVersion != known.Number() {
		c.Errorf("the old node says %+v", status)
	}
	if log, _ := os.ReadFile(n.home.LogFile(home.ConsensusPart)); !strings.Contains(string(log), "this program is too old") {
		c.Error("the old node's log has no warning")
	}
}

// load pays 50 times a second until it is stopped, and then returns how long each took to be proved final, sorted.
func (c *cluster) load(payments *client.Client) (stop func() []time.Duration) {
	var (
		payers sync.WaitGroup
		mu     sync.Mutex
		waits  []time.Duration
	)
	pay := func() {
		began := time.Now()
		transfer, err := payments.Sign(c.Context(), c.payer, client.Order{Payee: payee, Amount: 1})
		var status rest.TransferStatus
		if err == nil {
			status, err = payments.Settle(c.Context(), transfer)
		}
		if status.Status != rest.Finalized && c.Context().Err() == nil {
			c.Errorf("a transfer is %+v: %v", status, err)
		}
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits, time.Since(began))
	}
	ctx, cancel := context.WithCancel(c.Context())
	payers.Go(func() {
		for tick := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-tick {
			payers.Go(pay)
		}
	})
	c.Cleanup(payers.Wait)
	return func() []time.Duration {
		cancel()
		payers.Wait()
		slices.Sort(waits)
		return waits
	}
}
