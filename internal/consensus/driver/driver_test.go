package driver_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var quiet = slog.New(slog.DiscardHandler)

type nowhere struct{}

func (nowhere) SetPosition(beacon.Position, *beacon.Committee, func(*beacon.Committee) []wire.Hash) {}
func (nowhere) Announce(beacon.Vote)                                                                {}

func newDriver(t *testing.T, network *consensustest.Network, config driver.Config) *driver.Driver {
	t.Helper()
	config.Core, config.Genesis, config.Logger, config.Metrics = network.Core, network.Genesis, quiet, driver.NewMetrics(nil)
	d, err := driver.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// run starts a driver, and an engine client for its engine.
func run(t *testing.T, network *consensustest.Network, d *driver.Driver, on *store.Store, engine engineapi.Engine, outbox driver.Outbox) {
	feed := engineclient.New(engineclient.Config{Engine: engine, Store: on, Logger: quiet, OnResults: d.Executed,
		Report: func() engineapi.Report { return engineapi.Report{} }}, network.Settings)
	p2ptest.Start(t, func(ctx context.Context) error { feed.Run(ctx); return nil })
	p2ptest.Start(t, func(ctx context.Context) error {
		return d.Run(ctx, driver.World{Outbox: outbox, Collector: nowhere{}, Engine: feed, Fetch: func(wire.Hash) {}, Offer: func(*beacon.Block) {}})
	})
}

// powerCut is an outbox, and an engine, that looks at what a power cut would leave on the disk at
// the moment when each vote, block or finality leaves the driver. It certifies every vote.
type powerCut struct {
	*testing.T
	*consensustest.Network
	*consensustest.Engine

	disk                  *vfs.MemFS
	logPath               string
	driver                *driver.Driver
	votes, blocks, finals atomic.Int32
}

func (p *powerCut) survivor(look func(*store.Store)) {
	left := consensustest.OpenStore(p, p.disk.CrashClone(vfs.CrashCloneCfg{}))
	defer left.Close()
	look(left)
}

func (p *powerCut) requireLogged(kind string, block wire.Hash) {
	text, _ := os.ReadFile(p.logPath)
	if !slices.ContainsFunc(strings.Split(string(text), "\n"), func(line string) bool {
		return strings.Contains(line, `"kind":"`+kind+`"`) && strings.Contains(line, block.String())
	}) {
		p.Errorf("%s %s left before it was logged", kind, block.Short())
	}
}

func (*powerCut) PublishSign(*beacon.SignOfLife) {}

func (p *powerCut) PublishBlock(block *beacon.Block) {
	p.requireLogged("block", block.Header.Hash())
	p.survivor(func(left *store.Store) {
		recorded := func(r core.TurnRange) bool { return r.First <= block.Header.Turn() && block.Header.Turn() <= r.Last }
		if left.Block(block.Header.Hash()) == nil || !slices.ContainsFunc(left.Safety().Proposed, recorded) {
			p.Errorf("block %s left before it was durable", block.Header.Ref())
		}
	})
	p.blocks.Add(1)
}

func (p *powerCut) Cast(statement beacon.Statement, _ ...bls.PublicKey) {
	if statement.Kind != beacon.Here {
		p.requireLogged(statement.Kind.String(), statement.Block)
		p.survivor(func(left *store.Store) {
			safety := left.Safety()
			recorded := statement.Position.Less(safety.Position) || statement.Kind == beacon.Notarize &&
				safety.Position == statement.Position && slices.Contains(safety.Notarized, beacon.Ref{Slot: statement.Slot, Hash: statement.Block})
			if !recorded || statement.Slot > 0 && left.Block(statement.Block) == nil {
				p.Errorf("%s left while the disk held only %+v", statement, safety)
			}
		})
		p.votes.Add(1)
	}
	committee := p.driver.View().Verifier.Newest()
	checked, err := p.Core.Checker.Checked(committee, *p.Certificate(committee, statement))
	if err != nil {
		p.Error(err)
	}
	go p.driver.Collected(p.Context(), checked)
}

func (p *powerCut) ForkChoiceUpdated(ctx context.Context, choice engineapi.ForkChoice) (engineapi.ForkChoiceStatus, error) {
	if choice.Finality != nil {
		p.survivor(func(left *store.Store) {
			checkpoint, found := left.Checkpoint()
			if !found || left.Link(checkpoint.Header.Hash()).Payload().Height < choice.Finality.Header.Height {
				p.Errorf("payload %s was called final before that was durable", choice.Finality.Header.Ref())
			}
		})
		p.finals.Add(1)
	}
	return p.Engine.ForkChoiceUpdated(ctx, choice)
}

func TestNothingLeavesBeforeItWouldSurviveAPowerCut(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := consensustest.NewNetwork(t, 0)
		network.Core.Checker.Scheme = ownBlocks{}
		cut := &powerCut{
			T: t, Network: network, Engine: consensustest.NewEngine(network.Settings, network.Terminal),
			disk: vfs.NewCrashableMem(), logPath: filepath.Join(t.TempDir(), "signatures.log"),
		}
		live := consensustest.OpenStore(t, cut.disk)
		signatures, err := signing.OpenLog(cut.logPath)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = errors.Join(live.Close(), signatures.Close()) })
		cut.driver = newDriver(t, network, driver.Config{Store: live, Signatures: signatures, Signer: custody.NewKeyring(network.Core.Checker.BeaconID, network.Secrets...)})
		run(t, network, cut.driver, live, cut, cut)
		cut.driver.Surveyed(t.Context())
		p2ptest.Await(t, "a few of each have left", func() bool { return cut.votes.Load() > 10 && cut.blocks.Load() > 5 && cut.finals.Load() > 3 })
	})
}

// ownBlocks checks real signatures on blocks, and stamps on votes.
type ownBlocks struct{ consensustest.Stamps }

func (ownBlocks) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return beacon.BLS{}.SignedBy(key, root, signature)
}

func TestAPauseIsNoticedByTheMonotonicClock(t *testing.T) {
	for name, paused := range map[string]bool{"running": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				network, on := consensustest.NewNetwork(t, 0), consensustest.NewStore(t)
				slot := time.Duration(network.Core.Clock.SlotMs) * time.Millisecond
				fake := clock.NewFake(time.UnixMilli(int64(network.Core.Clock.StartMs(100))))
				d := newDriver(t, network, driver.Config{Store: on, Clock: fake.Read})
				run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
				d.Surveyed(t.Context())
				fake.Advance(20 * slot)
				committee := d.View().Verifier.Newest()
				here, err := network.Core.Checker.Checked(committee, *network.Certificate(committee, beacon.Statement{Kind: beacon.Here, Slot: 120}))
				if err != nil {
					t.Fatal(err)
				}
				d.Collected(t.Context(), here)
				p2ptest.Await(t, "it is in touch", func() bool { return d.View().Syncing.IsZero() })
				before := d.View()
				if !before.SyncingAt(network.Core.Clock.StartMs(120)).IsZero() || before.SyncingAt(network.Core.Clock.StartMs(124)).IsZero() {
					t.Errorf("a view that is kept through a pause is good until %d", before.LeaseUntilMs)
				}
				pass := func(span time.Duration) {
					fake.Advance(span)
					time.Sleep(slot)
					synctest.Wait() // The driver's timer may be due at this very moment.
				}
				if paused {
					pass(4 * slot) // All at once: a driver that took a step on the way would not have been paused.
				} else {
					for range 4 {
						pass(slot)
					}
				}
				if d.View().Syncing.IsZero() == paused {
					t.Errorf("it says %q", d.View().Syncing)
				}
			})
		})
	}
}

func TestAGossipedBlockIsRelayedWithoutTheEngineAndAForgeryIsBlamed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, on := consensustest.NewNetwork(t, 2), consensustest.NewStore(t)
		genuine := network.NewChain(t, consensustest.NewStore(t)).Grow(1).Tip()
		engine := consensustest.NewEngine(network.Settings)
		engine.Change(func(s *consensustest.EngineState) { s.Down = true })
		d := newDriver(t, network, driver.Config{Store: on})
		run(t, network, d, on, engine, nil)

		unsigned, swapped := *genuine, *genuine
		unsigned.Signature[0]++
		swapped.Payloads = []ledger.Block{{Header: genuine.Payload().Header, Body: ledger.Body{Withdrawals: make([]ledger.Withdrawal, 1)}}}
		for _, forged := range []*beacon.Block{&unsigned, &swapped} {
			if relay, err := d.Gossiped(t.Context(), forged); relay || !errors.Is(err, p2p.ErrMisbehaved) {
				t.Fatalf("a forgery gave %v, %v", relay, err)
			}
		}
		// The forgeries had its hash, and must not have spoiled it.
		for _, want := range []bool{true, false} {
			if relay, err := d.Gossiped(t.Context(), genuine); relay != want || err != nil {
				t.Fatalf("the block gave %v, %v; want %v", relay, err, want)
			}
		}
	})
}

func TestARelayerCanNeitherChangeACompactBlockNorSpoilIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network, on := consensustest.NewNetwork(t, 2), consensustest.NewStore(t)
		block := network.NewChain(t, consensustest.NewStore(t)).Grow(1).Tip()
		d := newDriver(t, network, driver.Config{Store: on})
		run(t, network, d, on, consensustest.NewEngine(network.Settings), nil)
		genuine := beacon.CompactBlock{Block: *block, ShortIDs: []ledger.ShortID{{1}}}
		genuine.Seal = consensustest.Stamp(genuine.Root(network.Core.Checker.BeaconID))

		retagged, altered := genuine, genuine
		retagged.ShortIDs = []ledger.ShortID{{2}}
		altered.Block.Payloads = []ledger.Block{{Header: block.Payload().Header, Body: ledger.Body{Outcomes: []ledger.Outcome{ledger.Declined}}}}
		for _, forged := range []*beacon.CompactBlock{&retagged, &altered} {
			if relay, err := d.GossipedCompact(t.Context(), forged); relay || !errors.Is(err, p2p.ErrMisbehaved) {
				t.Fatalf("a forgery gave %v, %v", relay, err)
			}
		}
		for _, want := range []bool{true, false} {
			if relay, err := d.GossipedCompact(t.Context(), &genuine); relay != want || err != nil {
				t.Fatalf("the compact block gave %v, %v; want %v", relay, err, want)
			}
		}
		if err := d.Reconstructed(t.Context(), &altered.Block); !errors.Is(err, beacon.ErrWrongBody) || on.Link(block.Header.Hash()) != nil {
			t.Fatalf("a block that was filled wrongly gave %v", err)
		}
		if err := d.Reconstructed(t.Context(), block); err != nil || on.Link(block.Header.Hash()) == nil {
			t.Fatalf("the filled block was not stored: %v", err)
		}
	})
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnHourWithoutFinalityStaysOnDiskAndAllOfItFinalizes(t *testing.T) {
	p2ptest.SoleBubble(t, func(t *testing.T) {
		const hour, transfers = 1800, 104
		network := consensustest.NewNetwork(t, 2*hour)
		network.Core.Rules.EpochSlots = 16
		source := network.NewChain(t, consensustest.NewStore(t))
		source.Alter = func(payload *ledger.Block) {
			payload.Body.Transfers = make([]ledger.Transfer, transfers)
			payload.Header.BodyHash = payload.Body.Hash()
		}
		source.Grow(hour)
		on, engine := source.Store, consensustest.NewEngine(network.Settings, network.Terminal)

		before := heapBytes()
		d := newDriver(t, network, driver.Config{Store: on})
		run(t, network, d, on, engine, nil)
		p2ptest.Await(t, "the hour has been executed again", func() bool { return d.View().Head.Height == hour })
		onDisk := int64(hour * on.Link(source.Tip().Header.Hash()).Bytes)
		if grown := heapBytes() - before; grown > onDisk/4 {
			t.Errorf("%d bytes of blocks cost %d of memory", onDisk, grown)
		}

		source.Store = consensustest.NewStore(t)
		source.GrowFinal(2)
		if err := d.Import(t.Context(), source.Blocks[hour:], &source.Status().Finalized.Proof.Finalization); err != nil {
			t.Fatal(err)
		}
		p2ptest.Await(t, "the engine has finalized it all", func() bool { return engine.State().Finalized.Hash == source.Tip().Header.Payload })
	})
}
