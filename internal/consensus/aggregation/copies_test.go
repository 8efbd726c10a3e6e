package aggregation

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// startCopy starts a copy of a home, which has its peer id and its saved records, and has it vote.
func startCopy(n *testNetwork, identity p2p.Identity, address string, saved []directory.Record) *Collector {
	config, disk := p2ptest.Config(), vfs.NewMem()
	config.Identity, config.Advertise = identity, address
	if len(saved) > 0 {
		if err := store(disk, "", saved); err != nil {
			n.Fatal(err)
		}
	}
	c, err := New(Config{Host: p2ptest.New(n, config), Checker: beacon.NewChecker(testChain), Slots: n.slots, Signer: custody.NewKeyring(testChain, n.secrets...), FS: disk, ClaimOnceVoting: true})
	if err != nil {
		n.Fatal(err)
	}
	c.SetPosition(beacon.Position{}, n.committee, noSalts)
	c.voting.Store(true)
	c.records.open(n.Context())
	return c
}

func TestOfTwoCopiesThatStartTogetherOneStops(t *testing.T) {
	for name, second := range map[string]string{"two addresses": "192.0.2.2:8431", "one address": "192.0.2.1:8431"} {
		t.Run(name, func(t *testing.T) {
			p2ptest.SoleBubble(t, func(t *testing.T) {
				n, identity := newTestNetwork(t, 1), p2p.NewIdentity()
				saved := startCopy(n, identity, "192.0.2.1:8431", nil).records.directory.Records() // Before the power cut.
				a, b := startCopy(n, identity, "192.0.2.1:8431", saved), startCopy(n, identity, second, saved)
				for range 10 {
					hear(a, b.records.directory.Records())
					hear(b, a.records.directory.Records())
				}
				if stopped := len(a.twin) + len(b.twin); stopped != 1 {
					t.Errorf("after ten exchanges of records, %d of the two have stopped", stopped)
				}
			})
		})
	}
}
