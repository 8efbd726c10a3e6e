package signer

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func firstSetUnder(version ledger.Version) *beacon.Committee {
	set := setOf(0, 0).Set
	set.Version = version
	committee, _ := beacon.NewCommittee(set)
	return committee
}

// A teller puts votes to one vault as a node would that never says which are waivers. Its clock is at slot 100.
type teller struct {
	*testing.T

	config Config
	vault  *vault
}

func newTeller(t *testing.T, version ledger.Version) *teller {
	n := &teller{T: t, config: Config{
		Home: home.Home(t.TempDir()), BeaconID: testChain, Keyring: custody.NewKeyring(testChain, secret), FirstSet: firstSetUnder(version),
		Slots: beacon.Clock{GenesisMs: 10_000, SlotMs: 2000},
	}}
	n.restart()
	t.Cleanup(func() { _ = n.vault.close() })
	return n
}

// restart dates the start before genesis, so that only the record bars anything.
func (n *teller) restart() {
	var err error
	if n.vault != nil {
		err = n.vault.close()
	}
	if err == nil {
		n.vault, err = openVault(&n.config, 0)
	}
	if err != nil {
		n.Fatal(err)
	}
}

// signs asks for a vote, with the notarization of a round.
func (n *teller) signs(statement beacon.Statement, notarized beacon.Round, unrecorded ...int) bool {
	n.Helper()
	asked := vote{Statement: statement, Certificate: []beacon.Vote{*signedBy(others, at(beacon.Notarize, notarized, 1))}}
	asked.Unrecorded = beacon.NewBitmap(1, unrecorded...)
	_, err := n.vault.sign(n.Context(), 210_000, &request{Kind: "vote", Keys: beacon.NewBitmap(1, 0), Body: wire.MustMarshal(&asked)})
	if err != nil && !errors.As(err, new(refusal)) {
		n.Fatal(err)
	}
	return err == nil
}

func TestASignerNeverFinalizesARoundThatItHasWaivedEvenAfterARestart(t *testing.T) {
	for name, c := range map[string]struct {
		version   ledger.Version
		slot      beacon.Slot
		finalizes bool
	}{"a waiver": {ledger.Version4, 8, false}, "a plain here": {ledger.Version4, 9, true}, "version 3": {ledger.Version3, 8, true}} {
		n := newTeller(t, c.version)
		if !n.signs(at(beacon.Notarize, 1, 1), 0) || !n.signs(at(beacon.Here, 2, c.slot), 1) {
			t.Fatalf("%s is refused", name)
		}
		if n.restart(); !n.signs(at(beacon.Notarize, 2, 1), 1) || n.signs(at(beacon.Finalize, 2, 1), 2) != c.finalizes {
			t.Errorf("after %s it must notarize, and finalize: %t", name, c.finalizes)
		}
		if !n.signs(at(beacon.Finalize, 3, 1), 3) || n.signs(at(beacon.Here, 3, 12), 2) {
			t.Errorf("after %s it must finalize the next round, and then not waive that", name)
		}
	}
}

func TestASignerWaivesOnlyWithARecordAndOnlyWhereTheNetworkIs(t *testing.T) {
	n := newTeller(t, ledger.Version4)
	if n.signs(at(beacon.Here, 1, 8), 0) || !n.signs(at(beacon.Notarize, 1, 1), 0, 0) || n.signs(at(beacon.Here, 1, 8), 0) {
		t.Error("a key that has only joined its round must notarize there, and not waive it")
	}
	if !n.signs(at(beacon.Notarize, 2, 1), 1) || !n.signs(at(beacon.Here, 2, 8), 1) {
		t.Error("in the next round it has its record")
	}
	nextEra := at(beacon.Here, 0, 8)
	nextEra.Position.Era++
	if n.signs(at(beacon.Here, 1000, 8), 1) || n.signs(nextEra, 1) || !n.signs(at(beacon.Notarize, 3, 1), 2) {
		t.Error("a waiver took the record ahead of the network")
	}
}

func TestANodeAsksForAWaiverInAWayThatAnOlderSignerRefuses(t *testing.T) {
	s, statement := newSession(&Greeting{Keys: []bls.PublicKey{key}}), at(beacon.Here, 2, 8)
	s.Casting(core.Sign{Statement: statement, Waiver: true})
	if kind, _, err := encode(s.voteFor(statement)); kind != "waiver" || err != nil {
		t.Errorf("its kind is %q (%v)", kind, err)
	}
}

func TestASignerRefusesAdoptionUntilItsNodesAllowIt(t *testing.T) {
	wantAdoptionLeftToTheNodes(t, ledger.Version4)
}

// With a new disk it knows only the first era, whose rules may have changed since.
func TestASignerOfAChainThatBeganUnderVersion3RefusesAdoptionToo(t *testing.T) {
	wantAdoptionLeftToTheNodes(t, ledger.Version3)
}

func wantAdoptionLeftToTheNodes(t *testing.T, first ledger.Version) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b, refusals := newBench(t, 1), make(chan string, 1)
		b.config.FirstSet, b.config.OnAdoption = firstSetUnder(first), func(refusal string) {
			select {
			case refusals <- refusal:
			default:
			}
		}
		if b.start(); <-refusals == "" {
			t.Error("it allows adoption with no node")
		}
		p2ptest.Await(t, "the signer calls", func() bool { return b.fronts[0].Session() != nil })
		for _, said := range []string{"the keys will join by themselves", ""} {
			b.fronts[0].Session().report(beacon.Position{}, said, false)
			p2ptest.Await(t, "it says what its node does", func() bool { return <-refusals == said })
		}
	})
}
