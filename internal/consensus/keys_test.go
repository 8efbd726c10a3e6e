package consensus_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAKeyMovesBetweenRunningNodes(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		from, to := c.nodes[1], c.nodes[2]
		c.start(c.nodes...)
		c.awaitSettling(c.nodes...)

		password, err := from.config.Home.Password()
		c.must(err)
		keys, err := keystore.Load(from.config.Home.ValidatorDir(), password)
		c.must(err)
		c.must(os.Remove(filepath.Join(from.config.Home.ValidatorDir(), keys[0].PublicKey().String()+".json")))
		c.await("the key is dropped", func(s engineState) bool { return s.Report.Keys == 0 }, from)

		password, err = to.config.Home.Password()
		c.must(err)
		c.must(keystore.Save(to.config.Home.ValidatorDir(), keys, password, keystore.Cheap))
		c.must(signing.Begin(to.config.Home, []bls.PublicKey{keys[0].PublicKey()})) // The move stalls the chain, so the key is adopted.
		c.await("both keys vote", func(s engineState) bool { return s.Report.ActiveKeys == 2 }, to)
		// Here a node that starts afresh has a new port, which only the first node can tell the other.
		c.await("all have met again", func(s engineState) bool { return s.Report.Peers == 2 }, c.nodes...)
		c.awaitSettling(c.nodes...)

		// The first node has a third of the stake, so what is left finalizes only with the moved key.
		c.cutPower(c.nodes[0])
		for range 3 { // Its last votes may still finalize a block or two.
			c.awaitSettling(from, to)
		}
		c.requireOneChain(from, to)
	})
}

func TestAKeyThatCannotBeReadIsReportedUntilItIsGoneAndStopsNoOther(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 1)
		n := c.nodes[0]
		damaged := filepath.Join(n.config.Home.ValidatorDir(), "0-damaged.json")
		c.must(os.WriteFile(damaged, []byte("{"), 0o600))
		c.start(n)
		c.await("the fault is reported, and the other key is loaded", func(s engineState) bool {
			faults := s.Report.KeyFaults
			return s.Report.ActiveKeys == 1 && len(faults) == 1 &&
				strings.HasPrefix(faults[0].Detail, "keystore keys/validators/0-damaged.json")
		}, n)
		c.must(os.Remove(damaged))
		c.await("the fault is cleared", func(s engineState) bool { return len(s.Report.KeyFaults) == 0 }, n)
	})
}
