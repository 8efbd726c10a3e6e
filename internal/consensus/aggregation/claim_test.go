package aggregation

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/directory"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// claimant is a collector that is not running, so that a test carries its records by hand.
func (n *testNetwork) claimant(sinceMs uint64, keys ...*bls.SecretKey) *Collector {
	c, err := New(Config{
		Host: p2ptest.New(n, p2ptest.Config()), Checker: beacon.NewChecker(testChain), Slots: n.slots, Signer: custody.NewKeyring(testChain, keys...), FS: vfs.NewMem(),
		ClaimOnceVoting: true,
	})
	if err != nil {
		n.Fatal(err)
	}
	c.SetPosition(beacon.Position{}, n.committee, noSalts)
	c.voting.Store(sinceMs != 0)
	c.records.run.SinceMs = sinceMs
	c.records.open(n.Context())
	return c
}

func hear(c *Collector, records []directory.Record) {
	for _, record := range records {
		_, _ = c.records.add(record, false)
	}
	c.records.refresh(context.Background())
}

func TestOfTwoNodesThatVoteWithOneKeyOnlyTheNewerIsStopped(t *testing.T) {
	for _, newerClaimsLast := range []bool{true, false} {
		n := newTestNetwork(t, 3)
		var older, newer *Collector
		if newerClaimsLast {
			older, newer = n.claimant(1, n.secrets[:2]...), n.claimant(2, n.secrets[1:]...)
		} else {
			newer, older = n.claimant(2, n.secrets[1:]...), n.claimant(1, n.secrets[:2]...)
		}
		for range 2 {
			hear(older, newer.records.directory.Records())
			hear(newer, older.records.directory.Records())
		}
		if len(older.twin) != 0 || len(newer.twin) != 1 {
			t.Fatalf("the older has %d orders to stop, and the newer %d", len(older.twin), len(newer.twin))
		}
		found, _ := errors.AsType[*twin.Error](newer.Run(context.Background()))
		if found == nil || len(found.Keys) != 1 || found.Keys[0] != n.secrets[1].PublicKey() {
			t.Errorf("it must give up only the key that they share: %v", found)
		}
	}
}

func TestNoOldRecordStopsANodeEvenIfItIsDatedAhead(t *testing.T) {
	n := newTestNetwork(t, 1)
	gone := n.claimant(1, n.secrets...)
	claim := gone.records.own
	claim.Sequence, claim.Outbids = claim.Sequence+3_600_000, 5
	root := claim.Root(testChain)
	old := directory.Sign(testChain, claim, n.secrets[0].Sign(root[:]), gone.config.Host.Sign)

	heir := n.claimant(2, n.secrets...)
	hear(heir, []directory.Record{old})
	hear(heir, []directory.Record{old})
	if len(heir.twin) != 0 || !heir.Names(n.secrets[0].PublicKey()) {
		t.Error("it must go on, and take the key's record back")
	}
}

func TestANodeThatHasYetToVoteDoesNotTurnTheAggregatorsAwayFromItsTwin(t *testing.T) {
	n := newTestNetwork(t, 1)
	n.slots.SlotMs = 3_600_000 // However slow the machine, no slot passes.
	if starting := n.claimant(0, n.secrets...); len(starting.records.directory.Records()) != 0 {
		t.Error("it claimed its key")
	}
}
