package driver_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fork is two certificates of the first era.
func fork(network *consensustest.Network) *beacon.Evidence {
	evidence := new(beacon.Evidence)
	for i, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
		vote := network.Certificate(network.Genesis.State.Current(), beacon.Statement{Kind: kind, Block: wire.Hash{byte(i + 1)}})
		evidence.Votes = append(evidence.Votes, *vote)
	}
	return evidence
}

// doubleVote is validator 2's alone. Only version 3 slashes that, or a [doubleBlock].
func doubleVote(network *consensustest.Network) *beacon.Evidence {
	evidence := fork(network)
	for i := range evidence.Votes {
		evidence.Votes[i].Signers = beacon.NewBitmap(3, 2)
	}
	return evidence
}

type offence func(*consensustest.Network) *beacon.Evidence

// underEachVersion plays a test with the least votes that each version slashes.
func underEachVersion(t *testing.T, play func(*testing.T, ledger.Version, offence)) {
	for version, least := range map[ledger.Version]offence{ledger.Version3: doubleVote, ledger.NewestVersion: fork} {
		t.Run(version.String(), func(t *testing.T) { play(t, version, least) })
	}
}

func doubleBlock(network *consensustest.Network) *beacon.Evidence { return doubleBlockIn(network, 1) }

func doubleBlockIn(network *consensustest.Network, slot beacon.Slot) *beacon.Evidence {
	evidence := new(beacon.Evidence)
	for i := range byte(2) {
		header := beacon.Header{Slot: slot, Proposer: network.Secrets[2].PublicKey(), Signal: wire.Hash{i}}
		signature := consensustest.Stamp(header.Root(network.Core.Checker.BeaconID))
		evidence.Headers = append(evidence.Headers, beacon.SignedHeader{Header: header, Signature: signature})
	}
	return evidence
}

// isNews starts a driver on a store, and reports whether the evidence adds to what that driver holds for its next block.
func isNews(t *testing.T, network *consensustest.Network, on *store.Store, evidence *beacon.Evidence) bool {
	t.Helper()
	d := newDriver(t, network, driver.Config{Store: on})
	run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
	kept, err := d.SubmitEvidence(t.Context(), evidence)
	if err != nil {
		t.Fatal(err)
	}
	return kept
}

func TestEvidenceThatWaitsForABlockOutlivesAPowerCut(t *testing.T) {
	for name, c := range map[string]struct {
		offence   func(*consensustest.Network) *beacon.Evidence
		erasLater beacon.Era
		fork      bool
	}{
		"two votes":                 {offence: doubleVote},
		"two blocks":                {offence: doubleBlock},
		"votes of a forgotten set":  {offence: doubleVote, erasLater: 3},
		"a fork":                    {offence: fork, fork: true},
		"a fork of a forgotten set": {offence: fork, fork: true, erasLater: 3},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				version, votes := ledger.Version3, doubleVote
				if c.fork {
					version, votes = ledger.NewestVersion, fork
				}
				network := consensustest.NewNetworkUnder(t, version, 2000)
				open := func(disk *vfs.MemFS) *store.Store {
					on := consensustest.OpenStore(t, disk)
					t.Cleanup(func() { _ = on.Close() })
					return on
				}
				disk := vfs.NewCrashableMem()
				if !isNews(t, network, open(disk), c.offence(network)) {
					t.Fatal("a node that had never heard of the offence did not keep it")
				}
				left, blank := open(disk.CrashClone(vfs.CrashCloneCfg{})), open(vfs.NewCrashableMem())
				for _, on := range []*store.Store{left, blank} {
					for chain := network.NewChain(t, on); chain.Status().Position.Era < c.erasLater; {
						chain.GrowFinal(1)
					}
				}
				another := votes(network)
				slices.Reverse(another.Votes)
				if !isNews(t, network, blank, another) {
					t.Fatal("other evidence against the offender is refused even by a node that holds none")
				}
				if isNews(t, network, left, another) {
					t.Error("the offender is forgotten")
				}
			})
		})
	}
}

// An offender can gossip a block with evidence against itself that names a made-up set. True evidence of an old era is
// then no news, so the node must not lose the one that it kept.
func TestEvidenceThatBringsASetOfItsOwnOutlivesARestart(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version, offence offence) {
		for name, seed := range map[string]*wire.Hash{"the true set": nil, "a made-up set": {1}} {
			t.Run(name, func(t *testing.T) {
				p2ptest.Bubble(t, func(t *testing.T) {
					network, disk := consensustest.NewNetworkUnder(t, version, 2000), vfs.NewCrashableMem()
					on := consensustest.OpenStore(t, disk)
					t.Cleanup(func() { _ = on.Close() })
					for chain := network.NewChain(t, on); chain.Status().Position.Era < 3; {
						chain.GrowFinal(1)
					}
					decoy, set := offence(network), network.Genesis.State.Current().Set
					set.Seed = *cmp.Or(seed, &set.Seed)
					for i := range decoy.Votes {
						decoy.Votes[i].Signature = network.Certificate(&beacon.Committee{Set: set}, decoy.Votes[i].Statement).Signature
					}
					if decoy.Sets = []beacon.Set{set}; !isNews(t, network, on, decoy) {
						t.Fatal("a node that had never heard of the offence did not keep it")
					}
					left := consensustest.OpenStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
					t.Cleanup(func() { _ = left.Close() })
					if isNews(t, network, left, offence(network)) {
						t.Error("the offender is forgotten")
					}
				})
			})
		}
	})
}

func TestSpentEvidenceDoesNotTakeAlongAnotherWithTheSameVotes(t *testing.T) {
	network, on := consensustest.NewNetworkUnder(t, ledger.Version3, 2000), consensustest.NewStore(t)
	lasting, decoy := doubleVote(network), doubleVote(network)
	decoy.Sets = []beacon.Set{network.Genesis.State.Current().Set}
	on.Save(core.Save{Evidence: []*beacon.Evidence{decoy, lasting}})
	if on.Save(core.Save{Spent: []*beacon.Evidence{decoy}}); len(on.Evidence()) != 1 {
		t.Error("both were deleted")
	}
}

func TestEvidenceOfEveryEraOutlivesARestartAtEveryHeight(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version, offence offence) {
		p2ptest.Bubble(t, func(t *testing.T) {
			network := consensustest.NewNetworkUnder(t, version, 2000)
			chain := network.NewChain(t, consensustest.NewStore(t))
			for chain.Status().Position.Era < 2 {
				status := chain.GrowFinal(1).Status()
				d := newDriver(t, network, driver.Config{Store: chain.Store})
				evidence := new(beacon.Evidence)
				for i, kind := range []beacon.Kind{beacon.Notarize, beacon.Finalize} {
					statement := beacon.Statement{Kind: kind, Position: status.Position, Block: wire.Hash{byte(i + 1)}}
					vote := network.Certificate(d.View().Verifier.Newest(), statement)
					vote.Signers = offence(network).Votes[i].Signers
					evidence.Votes = append(evidence.Votes, *vote)
				}
				chain.Store.Save(core.Save{Evidence: []*beacon.Evidence{evidence}})
				if newDriver(t, network, driver.Config{Store: chain.Store}); len(chain.Store.Evidence()) != 1 {
					t.Fatalf("a start at %v deleted it", status.Position)
				}
				chain.Store.Save(core.Save{Spent: []*beacon.Evidence{evidence}})
			}
		})
	})
}

// letPass returns once the driver has gone round its loop after that time.
func letPass(t *testing.T, d *driver.Driver, span time.Duration) {
	time.Sleep(span)
	d.Executed(t.Context(), nil)
}

// A power cut may also cost a machine its time of day.
func TestEvidenceOutlivesAStartWithAClockThatIsSetBack(t *testing.T) {
	for _, back := range []time.Duration{0, 3 * time.Second} {
		t.Run(back.String(), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network, on := consensustest.NewNetworkUnder(t, ledger.Version3, 2000), consensustest.NewStore(t)
				on.Save(core.Save{Evidence: []*beacon.Evidence{doubleBlockIn(network, 2000)}})
				slow := clock.Steady(func() time.Time { return time.Now().Add(-back) })
				d := newDriver(t, network, driver.Config{Store: on, Clock: slow})
				if len(on.Evidence()) != 1 {
					t.Fatalf("a start with a clock %s slow deleted it", back)
				}
				run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
				letPass(t, d, back)
				if news, err := d.SubmitEvidence(t.Context(), doubleVote(network)); news || err != nil {
					t.Errorf("after a start with a clock %s slow, the offender is forgotten (%v)", back, err)
				}
			})
		})
	}
}

func TestEvidenceThatIsHeardAgainBeforeItsSlotStaysOnTheDisk(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, on := consensustest.NewNetworkUnder(t, ledger.Version3, 2000), consensustest.NewStore(t)
		offence := doubleBlockIn(network, 2004)
		on.Save(core.Save{Evidence: []*beacon.Evidence{offence}})
		d := newDriver(t, network, driver.Config{Store: on})
		run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
		if _, err := d.SubmitEvidence(t.Context(), offence); err != nil {
			t.Fatal(err)
		}
		if letPass(t, d, time.Second); len(on.Evidence()) != 1 {
			t.Error("it was deleted when its slot came")
		}
	})
}

func TestEvidenceLeavesTheDiskOnceAFinalizedBlockHasActedOnIt(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version, offence offence) {
		p2ptest.Bubble(t, func(t *testing.T) {
			network := consensustest.NewNetworkUnder(t, version, 100)
			chain := network.NewChain(t, consensustest.NewStore(t)).GrowFinal(2)
			if chain.Charge(offence(network)); len(chain.Grow(1).Store.Evidence()) != 1 {
				t.Fatal("it is not stored until its block is final")
			}
			if chain.GrowFinal(2); len(chain.Store.Evidence()) > 0 {
				t.Error("it is still stored")
			}

			// A node that took a checkpoint never saw that block.
			chain.Store.Save(core.Save{Evidence: []*beacon.Evidence{offence(network)}})
			if newDriver(t, network, driver.Config{Store: chain.Store}); len(chain.Store.Evidence()) > 0 {
				t.Error("a start left it there")
			}
		})
	})
}
