package execution

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func earlierNetwork() *network.File {
	file := testNetwork()
	file.Genesis.TimeMs -= 1000
	return networktest.Sign(file)
}

// crashable gives an engine a disk on which the folders above its own are safe.
func crashable(t *testing.T) (Config, *vfs.MemFS) {
	config, fs := testConfig(t, earlierNetwork()), vfs.NewCrashableMem()
	path := config.Home.DataDir(home.EnginePart)
	err := fs.MkdirAll(path, 0o700)
	for ; err == nil && path != "/"; path = fs.PathDir(path) {
		var dir vfs.File
		if dir, err = fs.OpenDir(fs.PathDir(path)); err == nil {
			err = errors.Join(dir.Sync(), dir.Close())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	config.FS = fs
	return config, fs
}

func (w wired) stop() {
	w.must(w.close())
	w.closers = nil
}

// wantAfterPowerLoss starts again with only what had been synced, and looks for the transfer.
func (w wired) wantAfterPowerLoss(fs *vfs.MemFS) {
	config, id := w.Config, w.transfer.ID(w.chain.ChainID())
	config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	w.stop()
	if _, kept := openWired(w.t, config).pool.Get(id); !kept {
		w.t.Error("the transfer is lost")
	}
}

// goRun runs a part until the function that it returns is called.
func (w wired) goRun(part func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := part(ctx); err != nil && ctx.Err() == nil {
			w.t.Error(err)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestAnOrphanIsOnDiskBeforeItsBlockIsDropped(t *testing.T) {
	config, fs := crashable(t)
	w := openWired(t, config)
	w.submit()
	genesis := w.chain.Head()
	w.must(w.chain.Import(w.block(genesis, w.transfer)))
	rival := w.block(genesis)
	w.must(w.chain.Import(rival))
	w.must(w.chain.Import(w.block(rival.Header)))
	w.must(w.db.Sync())
	w.wantAfterPowerLoss(fs)
}

func TestAMinedTransferOutlivesAPowerCutThatLosesItsBlock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config, fs := crashable(t)
		w := openWired(t, config)
		w.submit()
		w.stop()
		transfer := w.transfer
		w = openWired(t, config) // The first upkeep after a restart reviews it.
		w.transfer = transfer
		w.must(w.chain.Import(w.block(w.chain.Head(), w.transfer)))
		stop := w.goRun(w.pool.Run)
		time.Sleep(1500 * time.Millisecond)
		stop()
		w.wantAfterPowerLoss(fs)
	})
}

// The transfer comes in a block before its client sends it, so it is never pushed. The legacy node does not know the
// new file's signer, so it has only its peer's word.
func TestALegacyNodeOffersWhatItsBlocksHoldOnceAPeerHasHandedOff(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		file := earlierNetwork()
		legacy := openWired(t, testConfig(t, file))
		defer legacy.goRun(legacy.run)()
		upgradedFile := *file
		upgradedFile.Handoff = &network.Handoff{Threshold: 150}
		upgradedFile.Sequence, upgradedFile.Signers = file.Sequence+1, networktest.Signers(1, 1)
		config := testConfig(t, networktest.SignedBy(&upgradedFile, 1))
		config.Settings.Engine.P2P.Boot = []string{legacy.host.Address()}
		upgraded := openWired(t, config)
		defer upgraded.goRun(upgraded.run)()
		terminal := legacy.block(legacy.chain.Head())
		legacy.must(legacy.chain.Import(terminal))
		upgraded.must(upgraded.chain.Import(terminal))
		time.Sleep(20 * time.Second)

		legacy.must(legacy.chain.Import(legacy.block(terminal.Header, legacy.transfer)))
		legacy.submit()
		if time.Sleep(30 * time.Second); upgraded.pool.Len() != 0 {
			t.Fatal("the transfer came before the handoff")
		}
		payload, err := upgraded.chain.Build(builder.Request{Kind: ledger.KindStaked, Version: ledger.NewestVersion, Parent: terminal.Header.Hash(), TimeMs: upgraded.Clock.NowMs()})
		upgraded.must(err)
		upgraded.must(upgraded.chain.Import(chaintest.Seal(payload)))
		hash := payload.Header.Hash()
		final := &ledger.Finality{Header: payload.Header, Proof: wire.MustMarshal(&beacon.FinalityProof{Certified: beacon.Header{Payload: hash}})}
		for range 30 {
			upgraded.must(upgraded.chain.Choose(t.Context(), engineapi.ForkChoice{Head: hash, Finality: final, LeaseUntilMs: upgraded.Clock.NowMs() + 4000}))
			time.Sleep(time.Second)
		}
		if upgraded.pool.Len() != 1 {
			t.Error("the real chain's pool lacks the transfer")
		}
	})
}

func TestAnOrphanThatNoClientSentHereOutlivesAPowerCut(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		config, fs := crashable(t)
		w := openWired(t, config)
		genesis, id := w.chain.Head(), w.transfer.ID(w.chain.ChainID())
		w.must(w.chain.Import(w.block(genesis, w.transfer)))
		rival := w.block(genesis)
		w.must(w.chain.Import(rival))
		w.must(w.chain.Import(w.block(rival.Header)))
		w.must(w.db.Sync())
		config.FS = fs.CrashClone(vfs.CrashCloneCfg{})
		w.stop()
		w = openWired(t, config)
		w.goRun(w.pool.Run)() // It ends after its first upkeep.
		if _, kept := w.pool.Get(id); !kept {
			t.Error("the transfer is lost")
		}
	})
}

func TestThePoolTakesUpTheRulesOfASnapshot(t *testing.T) {
	w := newWired(t)
	w.headMoved(chain.HeadChange{Snapshot: &ledger.Header{Version: ledger.NewestVersion}})
	bundle := w.transfer
	bundle.Payee, bundle.Amount, bundle.Fee = ledger.Address{}, 0, 10
	bundle.Bundle = &ledger.Bundle{Steps: []ledger.Step{{Kind: ledger.StepPay, From: bundle.Payer, To: ledger.Address{1}, Amount: 1}}}
	bundle.Sign(w.chain.ChainID(), payerKey)
	w.must(w.pool.AddRemote([]ledger.Transfer{bundle})[0])
}
