package execution

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const hourMs = ledger.LifetimeMaxMs

var shop = ledger.Address{1}

// A steered engine runs whole, as under [Run]. The test plays its consensus layer.
type steered struct {
	*node

	t    *testing.T
	log  *running
	stop func()
}

// oldNetwork began 40 days ago, and its first block is terminal.
func oldNetwork() *network.File {
	file := testNetwork()
	file.Genesis.TimeMs -= 40 * 24 * hourMs
	file.Handoff = &network.Handoff{Threshold: 150}
	return networktest.Sign(file)
}

func ordinaryConfig(t *testing.T, file *network.File, boot ...*steered) Config {
	config := testConfig(t, file)
	config.FS = vfs.NewMem()
	for _, other := range boot {
		config.Settings.Engine.P2P.Boot = append(config.Settings.Engine.P2P.Boot, other.host.Address())
	}
	return config
}

func archiveConfig(t *testing.T, file *network.File, boot ...*steered) Config {
	config := ordinaryConfig(t, file, boot...)
	config.Settings.History.Duration = 0
	return config
}

func steer(t *testing.T, config Config) *steered {
	e := &steered{t: t, log: &running{t: t}}
	config.Logger = slog.New(slog.NewTextHandler(e.log, nil))
	e.node = newNode(config)
	for _, step := range []func(context.Context) error{e.enterHome, e.listen, e.openChain, e.assemble} {
		e.must(step(t.Context()))
	}
	e.stop = p2ptest.Start(t, func(ctx context.Context) error { return errors.Join(e.run(ctx), e.close()) })
	return e
}

func (e *steered) must(err error) {
	e.t.Helper()
	if err != nil {
		e.t.Fatal(err)
	}
}

func (e *steered) logged(text string) bool {
	e.log.mu.Lock()
	defer e.log.mu.Unlock()
	return strings.Contains(e.log.log.String(), text)
}

// finalize tells the engine that a payload is final and is the head, and reports whether it has got there.
func (e *steered) finalize(block *ledger.Block) bool {
	hash := block.Header.Hash()
	proof := wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})
	choice := engineapi.ForkChoice{Head: hash, Finality: &ledger.Finality{Header: block.Header, Proof: proof}}
	status, err := e.engine.ForkChoiceUpdated(e.t.Context(), choice)
	e.must(err)
	choice.LeaseUntilMs, choice.Run = e.Clock.NowMs()+4000, status.Run
	status, err = e.engine.ForkChoiceUpdated(e.t.Context(), choice)
	e.must(err)
	return status.Finalized == block.Header.Ref() && e.chain.Status().ServesFinal
}

// reaches goes on naming the finalized block, as a consensus layer does, until the engine is there or the time is up.
func (e *steered) reaches(final *ledger.Block, within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		if e.finalize(final) {
			return true
		}
	}
	return false
}

// grow finalizes payloads that are stepMs apart on all the engines. The first payload ever pays the shop.
func grow(count int, stepMs uint64, engines ...*steered) (last *ledger.Block, paid wire.Hash) {
	maker := engines[0]
	for range count {
		parent := maker.chain.Head()
		request := builder.Request{Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: parent.Hash(), TimeMs: parent.TimeMs + stepMs}
		switch parent.Height {
		case 0:
			request.Kind, request.Version = ledger.KindWork, ledger.Version1
		case 1:
			payment := ledger.Transfer{Payee: shop, Amount: 5, Fee: 1, ExpiresAtMs: request.TimeMs + 1000}
			paid = payment.Sign(maker.chain.ChainID(), payerKey)
			request.Candidates = []ledger.Transfer{payment}
		}
		block, err := maker.chain.Build(request)
		maker.must(err)
		last = chaintest.Seal(block)
		for _, e := range engines {
			if e.must(e.chain.Import(last)); last.Header.Kind == ledger.KindStaked {
				e.finalize(last)
			}
		}
	}
	time.Sleep(5 * time.Second) // For those that prune to do so.
	return last, paid
}

func (e *steered) wantAt(final *ledger.Block, bySnapshot bool) {
	e.t.Helper()
	if !e.reaches(final, 10*time.Minute) {
		e.stop()
		e.t.Fatalf("it did not catch up:\n%s", &e.log.log)
	}
	if took := e.logged("installed a snapshot"); took != bySnapshot {
		e.t.Errorf("it took a snapshot: %t; its history begins at height %d", took, e.chain.Status().HistoryFrom)
	}
}

func (e *steered) wantItsPast(final *ledger.Block, paid wire.Hash) {
	e.t.Helper()
	e.wantAt(final, false)
	if _, err := e.chain.Prove(paid, nil); err != nil {
		e.t.Errorf("the receipt that it gave before: %v", err)
	}
	if balance, _, err := e.chain.BalanceAt(2, shop); err != nil || balance != 5 {
		e.t.Errorf("the balance that it gave before: %d, %v", balance, err)
	}
}

func TestAnArchiveInItsFirstRunReplaysAGapThatAnotherNodeWouldJump(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		keeping, pruning := archiveConfig(t, file, source), ordinaryConfig(t, file, source)
		keeping.Settings.Engine.SnapshotBeyond, pruning.Settings.Engine.SnapshotBeyond = 100, 100
		archive, ordinary := steer(t, keeping), steer(t, pruning)
		_, paid := grow(20, hourMs, source, archive, ordinary)

		last, _ := grow(400, hourMs/60, source)
		archive.wantItsPast(last, paid)
		ordinary.wantAt(last, true)
	})
}

// leftBehind is a stopped archive, whose one peer has pruned what it lacks. A second archive, which has it all, is
// stopped too.
type leftBehind struct {
	ordinary      *steered
	config, other Config
	tip           uint64
	last          *ledger.Block
	paid          wire.Hash
}

func leaveBehind(t *testing.T) (l leftBehind) {
	if race.Detector {
		t.Skip("it waits for minutes, so it needs the virtual clock")
	}
	file := oldNetwork()
	l.ordinary = steer(t, ordinaryConfig(t, file))
	l.other = archiveConfig(t, file, l.ordinary)
	other := steer(t, l.other)
	l.other.Settings.Engine.P2P.Listen, _, _ = strings.Cut(other.host.Address(), "/p2p/")
	l.config = archiveConfig(t, file, l.ordinary, other)
	archive := steer(t, l.config)
	l.last, l.paid = grow(20, hourMs, l.ordinary, other, archive)
	l.tip = l.last.Header.Height
	archive.stop()
	l.last, _ = grow(1000, hourMs/4, l.ordinary, other)
	other.stop()
	if from := l.ordinary.chain.Status().HistoryFrom; from <= l.tip+1 {
		t.Fatalf("the ordinary node's history begins at %d, so it has not pruned the gap", from)
	}
	return l
}

func TestAnArchiveWhosePeersHavePrunedTheGapWaitsForAnotherArchive(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		l := leaveBehind(t)
		l.config.Settings.Engine.GiveUpHistoryBelow = l.tip // This was for an earlier occasion.
		archive := steer(t, l.config)
		if archive.reaches(l.last, 3*time.Minute) || !archive.logged("engine.give_up_history_below = 21") {
			t.Errorf("it did not wait, and say what its operator can do:\n%s", &archive.log.log)
		}
		steer(t, l.other).finalize(l.last)
		archive.wantItsPast(l.last, l.paid)
	})
}

func TestAnArchiveTakesASnapshotOnItsOperatorsWordOrIfItIsEmpty(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		l := leaveBehind(t)
		l.config.Settings.Engine.GiveUpHistoryBelow = l.tip + 1
		steer(t, l.config).wantAt(l.last, true)

		file, err := home.ReadNetwork(l.ordinary.Home.NetworkFile())
		if err != nil {
			t.Fatal(err)
		}
		steer(t, archiveConfig(t, file, l.ordinary)).wantAt(l.last, true)

		fromGenesis := archiveConfig(t, file, l.ordinary)
		fromGenesis.Settings.Engine.SnapshotBeyond = 4_000_000_000
		if steer(t, fromGenesis).reaches(l.last, time.Minute) {
			t.Error("an archive that was told to replay from genesis took a snapshot")
		}
	})
}

// It fetches mined blocks from its peers before its consensus layer has told it what is final.
func TestAWipedArchiveThatHasFetchedSomeMinedBlocksStillStartsFromASnapshot(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, archiveConfig(t, file))
		last, _ := grow(400, hourMs/60, source)
		config := archiveConfig(t, file, source)
		config.Settings.Engine.SnapshotBeyond = 100
		archive := steer(t, config)
		archive.log.stop = archive.stop
		archive.log.await("it has a mined block", func() bool { return archive.chain.Status().Tip.Height > 0 })
		time.Sleep(5 * time.Second)
		archive.wantAt(last, true)
	})
}

// So it is when node.toml has been made anew, or the store has been restored into another home.
func TestAnArchivesStoreIsPrunedOnlyOnItsOperatorsWord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		config := archiveConfig(t, file)
		archive := steer(t, config)
		last, paid := grow(500, hourMs, archive)
		archive.stop()

		pruning := ordinaryConfig(t, file)
		pruning.FS, pruning.Home = config.FS, config.Home
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, pruning); err == nil || !strings.Contains(err.Error(), "engine.give_up_history_below = 501") {
			t.Errorf("the start ended with: %v", err)
		}
		archive = steer(t, config)
		archive.wantItsPast(last, paid)
		archive.stop()

		pruning.Settings.Engine.GiveUpHistoryBelow = 501
		ordinary := steer(t, pruning)
		if grow(10, hourMs, ordinary); ordinary.chain.Status().HistoryFrom == 0 {
			t.Error("it has pruned nothing")
		}
		ordinary.stop()
		pruning.Settings.Engine.GiveUpHistoryBelow = 0
		steer(t, pruning) // It is an archive no more.
	})
}

// So it is when node.toml has been cut short or made anew, a flag has been left out, or the store has been restored
// into another home.
func TestALongHistoryIsCutShortOnlyOnItsOperatorsWord(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		short := ordinaryConfig(t, oldNetwork())
		long := short
		long.Settings.History.Duration = 90 * 24 * time.Hour
		e := steer(t, long)
		last, paid := grow(500, hourMs, e)
		e.stop()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, short); err == nil || !strings.Contains(err.Error(), "engine.give_up_history_below = 501") {
			t.Errorf("the start ended with: %v", err)
		}
		long.Settings.History.Duration = 60 * 24 * time.Hour // It holds less than that, so this needs no word.
		e = steer(t, long)
		e.wantItsPast(last, paid)
		e.stop()

		short.Settings.Engine.GiveUpHistoryBelow = 501
		e = steer(t, short)
		if grow(10, hourMs, e); e.chain.Status().HistoryFrom == 0 {
			t.Error("it has pruned nothing")
		}
		e.stop()
		short.Settings.Engine.GiveUpHistoryBelow = 0
		steer(t, short)
	})
}

// Its peer still offers the snapshot at height 320, though it has pruned that block.
func TestANodeTakesItsOnlyPeersNewestSnapshotThoughTheOlderOnesBlocksArePruned(t *testing.T) {
	if race.Detector {
		t.Skip("it needs the virtual clock, on which nothing is pruned until the last block has come")
	}
	p2ptest.Bubble(t, func(t *testing.T) {
		file := oldNetwork()
		source := steer(t, ordinaryConfig(t, file))
		last, _ := grow(700, hourMs, source)
		if offers, from := source.chain.Snapshots.Offered(), source.chain.Status().HistoryFrom; len(offers) != 2 || from <= offers[1].Height {
			t.Fatalf("it offers %d snapshots, and its history begins at %d", len(offers), from)
		}
		steer(t, ordinaryConfig(t, file, source)).wantAt(last, true)
	})
}
