//go:build e2e

package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// It follows "A checkpoint" in docs/runbook.md, and "Checkpoints" in internal/consensus/catchup/doc.go.
func TestAnEmptyNodeStartsFromATrustedCheckpointAndNeverFromAnotherChains(t *testing.T) {
	t.Parallel()
	rules := quickRules()
	rules.WithdrawalDelaySlots = registry.SeedsPerDelay * rules.EpochSlots // So that an exit ends the era within a few epochs.
	c, other := newCluster(t, rules, 4, 0), newCluster(t, rules, 4, 0)
	source := c.nodes[0]
	c.startAll()
	other.startAll()
	c.arm()
	sent := []wire.Hash{c.pay(source)}
	c.retireOne(source)
	other.arm()
	other.retireOne(other.nodes[0])
	checkpoint, foreign := c.fetchCheckpoint(source), other.fetchCheckpoint(other.nodes[0])
	for _, part := range home.Parts() {
		other.kill(part, other.nodes...)
	}

	joiner, misled := c.newNode(filepath.Join(t.TempDir(), "joiner")), c.newNode(filepath.Join(t.TempDir(), "misled"))
	c.publish()
	c.startFrom(foreign, misled)
	c.requireHeldBack(misled)
	c.requireJoins(checkpoint, joiner, sent)
	sent = append(sent, c.pay(joiner))
	c.requirePaidOnce(sent, source, joiner)
	c.requireHeldBack(misled)

	// The remedy that it names is enough, and the setting may stay once it has done its work.
	c.requireJoins(checkpoint, misled, sent)
	c.requireJoins(checkpoint, joiner, sent)
}

// retireOne asks for the exit of one of a node's validators, which ends the era.
func (c *cluster) retireOne(n *node) {
	payments, err := client.New(client.Config{URLs: []string{n.URL}, TrustNodes: true})
	c.must(err)
	asked := registry.Exit(c.payer.Address(), n.keys[0].PublicKey())
	order := client.Order{Payee: asked.Payee, Amount: asked.Amount, Memo: asked.Memo}
	var exit ledger.Transfer
	c.await("the node answers", func(*node) bool { exit, err = payments.Sign(c.Context(), c.payer, order); return err == nil }, n)
	c.await("the node takes the exit", func(*node) bool { _, err := n.Submit(c.Context(), exit, 0); return err == nil }, n)
}

// fetchEra returns the body of GET /v1/eras/{era}, or nil if the node lacks that proof.
func (c *cluster) fetchEra(n *node, era uint64) []byte {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodGet, fmt.Sprint(n.URL, "/v1/eras/", era), nil)
	c.must(err)
	response, err := http.DefaultClient.Do(request)
	c.must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if c.must(err); response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

func (c *cluster) fetchCheckpoint(n *node) (checkpoint []byte) {
	c.await("an era has closed", func(*node) bool {
		if own, err := n.Handoff(c.Context()); err == nil && own.Consensus != nil && own.Consensus.Era > 0 {
			checkpoint = c.fetchEra(n, own.Consensus.Era-1)
		}
		return checkpoint != nil
	}, n)
	return checkpoint
}

// startFrom starts or restarts a node with a checkpoint in its home.
func (c *cluster) startFrom(checkpoint []byte, n *node) {
	const name = "checkpoint.json"
	n.settings.Consensus.Checkpoint = name
	c.must(errors.Join(os.WriteFile(filepath.Join(string(n.home), name), checkpoint, 0o600), n.home.WriteSettings(n.settings)))
	for _, part := range home.Parts() {
		c.kill(part, n)
	}
	for _, part := range home.Parts() {
		c.start(part, n)
	}
}

func (c *cluster) consensusLogHas(n *node, text string) bool {
	log, err := os.ReadFile(n.home.LogFile(home.ConsensusPart))
	c.must(err)
	return strings.Contains(string(log), text)
}

// requireHeldBack watches a node until its log and `status` blame its checkpoint, and for some slots at least.
func (c *cluster) requireHeldBack(n *node) {
	const why = "consensus.checkpoint may be of another chain"
	refuses := func() {
		if head, err := n.Block(c.Context(), "head"); err == nil {
			c.Fatalf("with another chain's checkpoint it served height %d as the head", head.Height)
		}
	}
	until := c.slot() + 8
	c.await("its log says why it waits", func(*node) bool { refuses(); return c.slot() > until && c.consensusLogHas(n, why) }, n)
	c.await("`status` says why it waits", func(*node) bool {
		refuses()
		shown, _ := exec.CommandContext(c.Context(), harness.Program(), "status", "--node", n.URL).Output()
		return strings.Contains(string(shown), why)
	}, n)
}

// requireJoins starts a node from a checkpoint, and compares what it serves with the first node's.
func (c *cluster) requireJoins(checkpoint []byte, n *node, sent []wire.Hash) {
	source, ctx := c.nodes[0], c.Context()
	goal, err := source.Block(ctx, "finalized")
	c.must(err)
	c.startFrom(checkpoint, n)
	c.await("it serves the head", func(*node) bool {
		head, err := n.Block(ctx, "head")
		if err == nil && head.Height < goal.Height {
			c.Fatalf("it served height %d as the head, when %d was final", head.Height, goal.Height)
		}
		return err == nil
	}, n)
	// The chain is so short that, left to itself, a node would fetch every block and close era 0 itself.
	const closed = `"an era has ended" part=consensus next=1 `
	if !c.consensusLogHas(n, "restarted the beacon chain from a checkpoint") || c.consensusLogHas(n, closed) || !c.consensusLogHas(source, closed) {
		c.Fatal("it did not start from the checkpoint")
	}
	c.await("it serves the proof that it was given", func(*node) bool { return bytes.Equal(c.fetchEra(n, 0), checkpoint) }, n)
	// Had it walked there from genesis, it would have had that proof before it restarted its chain.
	c.await("it has had to go back for that proof", func(*node) bool { return c.consensusLogHas(n, "fetched the era proofs from before the checkpoint") }, n)

	c.awaitFinality(n)
	c.requirePaidOnce(sent, n)
	for _, address := range []ledger.Address{c.payer.Address(), payee, ledger.StakingAccount, source.settings.FeeAccount} {
		got, err := n.Account(ctx, address, rest.ViewFinalized)
		c.must(err)
		var want rest.Account
		c.await("the source has that block", func(*node) bool { want, err = source.AccountAt(ctx, address, got.Block.Height); return err == nil }, source)
		if got.Balance != want.Balance || got.Block.Hash != want.Block.Hash {
			c.Errorf("it gave %+v where the source gave %+v", got, want)
		}
	}

	verifier, err := receipt.NewVerifier(receipt.Config{Network: c.file})
	c.must(err)
	for _, id := range sent {
		proof, err := n.Receipt(ctx, id, nil)
		c.must(err)
		if _, err := verifier.Verify(ctx, source.Node, &proof); err != nil || proof.ID != id || proof.Outcome != rest.Applied {
			c.Errorf("its receipt for %s says that %s was %s (%v)", id.Short(), proof.ID.Short(), proof.Outcome, err)
		}
	}
}
