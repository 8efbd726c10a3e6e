package aggregation

import (
	"context"
	"errors"
	"testing"
	"time"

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

// The directory keeps one record for a key, so a third copy's claim can replace an answer on its way.
func TestAnAnswerThatAThirdCopyDisplacedIsGivenAgainAtOnce(t *testing.T) {
	n := newTestNetwork(t, 1)
	oldest, second, third := n.claimant(1, n.secrets...), n.claimant(2, n.secrets...), n.claimant(3, n.secrets...)
	hearAfterHold(oldest, n.claimOver(second, oldest))
	hearAfterHold(second, n.claimOver(third, oldest))
	hearAfterHold(oldest, second.records.directory.Records())
	hearAfterHold(second, oldest.records.directory.Records())
	if len(oldest.twin) != 0 || len(second.twin) != 1 {
		t.Errorf("the oldest has %d orders to stop, and the second %d", len(oldest.twin), len(second.twin))
	}
}

func TestATwinThatNeverStopsIsAnsweredOnlySoOften(t *testing.T) {
	n := newTestNetwork(t, 1)
	older, deaf := n.claimant(1, n.secrets...), n.claimant(2, n.secrets...)
	answers := 0
	for range 2 * repeatsMax {
		before := older.records.own.Sequence
		older.records.signedAt = time.Now().Add(time.Hour) // However slow the machine, reclaimAfter does not pass.
		if hearAfterHold(older, n.claimOver(deaf, older)); older.records.own.Sequence != before {
			answers++
		}
	}
	if answers != 1+repeatsMax {
		t.Errorf("it answered %d times", answers)
	}
}

func TestAHostSignsItsRecordAgainOnceWhenAskedAndOthersTakeItsDate(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 1)
		host, other := n.claimant(1, n.secrets...), n.claimant(0)
		dated := func() uint64 {
			host.records.refresh(t.Context())
			hear(other, host.records.directory.Records())
			return other.Roll().Answers[0].DatedMs
		}
		first := dated()
		time.Sleep(time.Hour)
		if host.RenewRecordBefore(first); dated() != first {
			t.Fatal("it signed again though its record was recent enough")
		}
		host.RenewRecordBefore(first + 1)
		renewed := dated()
		if time.Sleep(time.Hour); renewed < first+3_600_000 || dated() != renewed || len(host.twin) > 0 {
			t.Errorf("its record was dated %d, then %d and then %d", first, renewed, dated())
		}
	})
}

func TestAHostWhoseRecordAFastClockHasDatedAheadStillSignsItAgainWhenAsked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 1)
		host := n.claimant(1, n.secrets...)
		host.records.own.Sequence += 365 * 24 * 3_600_000
		hearAfterHold(host, n.claimOver(host, host))
		number := func() uint64 { return host.records.directory.Lookup(n.secrets[0].PublicKey()).Sequence }
		ahead := number()
		time.Sleep(7 * time.Hour)
		host.RenewRecordBefore(uint64(time.Now().Add(-6 * time.Hour).UnixMilli()))
		for range 3 {
			if host.records.refresh(t.Context()); number() != ahead+1 {
				t.Fatalf("its record went from %d to %d", ahead, number())
			}
		}
	})
}

// claimOver is a claim of c's that replaces the last one of its rival, and names nobody.
func (n *testNetwork) claimOver(c, rival *Collector) []directory.Record {
	claim := c.records.own
	claim.Sequence, claim.Outbids = max(claim.Sequence, rival.records.own.Sequence)+1, 0
	root := claim.Root(testChain)
	return []directory.Record{directory.Sign(testChain, claim, n.secrets[0].Sign(root[:]), c.config.Host.Sign)}
}

// hearAfterHold is [hear] once the directory's wait between two records for one key is over.
func hearAfterHold(c *Collector, records []directory.Record) {
	for _, record := range records {
		c.records.directory.Put(record)
	}
	c.records.refresh(context.Background())
}

// The one on probation hears the other's votes, and gives the key up whatever the records say.
func TestAKeyOnProbationOustsNoCopyThatVotes(t *testing.T) {
	for others := range 2 {
		n := newTestNetwork(t, 2)
		waiting, voting := n.claimant(1, n.secrets[:1+others]...), n.claimant(2, n.secrets[0])
		waiting.records.probation = newProbation([]bls.PublicKey{n.secrets[0].PublicKey()})
		for range 3 {
			hearAfterHold(waiting, voting.records.directory.Records())
			hearAfterHold(voting, waiting.records.directory.Records())
		}
		if len(voting.twin) != 0 || len(waiting.twin) != 1 {
			t.Errorf("with %d other keys, it has %d orders to stop, and the copy that votes %d", others, len(waiting.twin), len(voting.twin))
		}
	}
}

// Work that grew with the cube of their number would outlast the limit on any test.
func TestThousandsOfKeysOnProbationAreClaimedFromAnotherNode(t *testing.T) {
	n := newTestNetwork(t, 1)
	for i := range 8000 {
		n.secrets = append(n.secrets, bls.KeyFromSeed([32]byte{byte(i), byte(i >> 8), 1}))
	}
	n.committee = n.era(0, n.secrets)
	importer, old := n.claimant(2, n.secrets...), n.claimant(1, n.secrets...) // So the old node's record is the later.
	importer.records.probation = newProbation(importer.records.signer.keys)
	hearAfterHold(importer, old.records.directory.Records())
	if claim := importer.records.own; claim.Outbids != old.records.run.ID || claim.Run != importer.records.run.YetToVote() {
		t.Errorf("its claim outbids %d, as run %+v", claim.Outbids, claim.Run)
	}
}
