//go:build slow

package consensus_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/operator"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// moveKeys exports a node's keys, and makes them the only ones of some nodes.
func (c *cluster) moveKeys(t *testing.T, from *node, to ...*node) []bls.PublicKey {
	move := operator.Move{Home: from.config.Home, File: filepath.Join(t.TempDir(), "keys"), Password: "p", Cost: keystore.Cheap}
	keys, err := move.Export(t.Context(), nil)
	c.must(err)
	for _, n := range to {
		move.Home = n.config.Home
		c.must(os.RemoveAll(move.Home.ValidatorDir()))
		_, err = move.Import()
		c.must(err)
	}
	return keys
}

func TestAStallThatBeginsOnAKeysProbationEndsThoughItsNodeRestarts(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 4)
		heir := c.nodes[2]
		keys := c.moveKeys(t, heir, heir)
		c.start(c.nodes[0], c.nodes[1], c.nodes[3])
		c.awaitSettling(c.nodes[0])
		time.Sleep(10 * time.Second)
		c.start(heir)
		time.Sleep(8 * time.Second)
		c.cutPower(c.nodes[3])
		time.Sleep(2 * time.Second)
		if c.cutPower(heir); len(signing.OnProbation(heir.config.Home, keys)) == 0 {
			t.Fatal("the probation is over already")
		}
		c.start(heir)
		for range 3 { // The last votes may still finalize a block or two.
			c.awaitSettling(c.nodes[:3]...)
		}
	})
}

func TestProbationDoesNotRunOutBeforeTheNetworkIsHeard(t *testing.T) {
	for name, peers := range map[string]int{"alone": 0, "beside a node with no keys": 1} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 4)
				heir := c.nodes[2]
				keys := c.moveKeys(t, c.nodes[3], heir)
				c.start(c.nodes[2 : 3+peers]...)
				time.Sleep(30 * time.Second)
				if len(signing.OnProbation(heir.config.Home, keys)) == 0 {
					t.Fatal("the key is free to sign, though no twin could have answered")
				}
				c.start(c.nodes[:2]...)
				c.awaitSettling(c.nodes[:3]...)
			})
		})
	}
}

func TestTheProbationOfANetworksOnlyValidatorEnds(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		c.start(n)
		c.awaitSettling(n)
		c.cutPower(n)
		c.must(signing.Begin(n.config.Home, c.moveKeys(t, n, n)))
		c.start(n)
		for range 3 { // The last votes may still finalize a block or two.
			c.awaitSettling(n)
		}
	})
}

func TestAStallThatBeginsOnTheProbationOfASignersKeyEndsThoughEitherRestarts(t *testing.T) {
	for _, restarted := range []string{"the signer", "its node too"} {
		t.Run(restarted, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				c := newCluster(t, 4)
				keys, config := c.moveKeys(t, c.nodes[2], c.nodes[2]), c.nodes[2].config
				c.start(c.nodes[0], c.nodes[1], c.nodes[3])
				front := c.front(&config)
				c.awaitSettling(c.nodes[0])
				time.Sleep(10 * time.Second)
				stop := c.startSigner(config)
				time.Sleep(8 * time.Second)
				c.cutPower(c.nodes[3])
				time.Sleep(2 * time.Second)
				if stop(); len(signing.OnProbation(config.Home, keys)) == 0 {
					t.Fatal("the probation is over already")
				}
				if restarted == "its node too" {
					c.cutPower(front)
					config = c.nodes[2].config
					front = c.front(&config)
				}
				c.startSigner(config)
				for range 3 { // The last votes may still finalize a block or two.
					c.awaitSettling(c.nodes[0], c.nodes[1], front)
				}
			})
		})
	}
}
