package faulty

import (
	"context"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"syscall"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/lab/strangers"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Run is one part of a faulty node, until ctx ends.
func Run(ctx context.Context, h home.Home, part home.Part, input io.Reader, evidence, logs io.Writer) error {
	settings, err := h.ReadSettings()
	if err != nil {
		return err
	}
	log, err := settings.NewLogger(logs, part)
	if err != nil {
		return err
	}
	orders, err := readOrders(input, evidence)
	if err != nil {
		return err
	}
	disk := newBadDisk(func() bool {
		orders.credit(scenario.DiskFull, "writes refused", 1)
		return orders.has(scenario.DiskFull)
	})
	disk.failing = func() bool { return orders.has(SyncFails) }
	go follow(orders, disk, log)
	onNetwork := func(host *p2p.Host) { go (&flooder{orders: orders}).run(ctx, host) }
	var countAs func(p2p.PeerID) netip.Addr
	if orders.has(scenario.Strangers) {
		countAs = strangers.CountAs()
	}

	if part == home.EnginePart {
		file, err := home.ReadNetwork(h.NetworkFile())
		if err != nil {
			return err
		}
		go tuning.Run(ctx, tuning.EngineBudget())
		replayer := &replayingEngine{}
		return execution.Run(ctx, execution.Config{
			Home: h, Settings: settings, Logger: log, Clock: clock.Skewed(orders.skew), FS: disk, OnNetwork: onNetwork,
			CountAs:    countAs,
			WrapEngine: func(engine engineapi.Engine) engineapi.Engine { replayer.Engine = engine; return replayer },
			Mine: func(ctx context.Context, mined miner.Chain) {
				if whole, offered := mined.(interface{ Chain() *chain.Chain }); offered {
					replayer.chain.Store(whole.Chain())
				}
				m := &crookedMiner{Chain: mined, orders: orders, home: h, log: log, blockTimeMs: file.Genesis.BlockTimeMs}
				m.parentOf = func(ctx context.Context, hash wire.Hash) (wire.Hash, error) {
					block, err := client.Node{URL: "http://" + settings.API.Listen}.Block(ctx, hash)
					return block.ParentHash, err
				}
				m.run(ctx, float64(settings.Engine.HashesPerSecond))
			},
		})
	}
	validator, err := newCrookedValidator(h, orders)
	if err != nil {
		return err
	}
	go tuning.Run(ctx, tuning.ConsensusBudget())
	return consensus.Run(ctx, consensus.Config{
		Home: h, Settings: settings, Logger: log, Clock: clock.Skewed(orders.skew), FS: disk, OnNetwork: onNetwork, WrapOutbox: validator.wrap,
		CountAs: countAs,
		WrapEngine: func(engine engineapi.Engine) engineapi.Engine {
			validator.engine = engine
			return accomplice{engine, validator}
		},
	})
}

// follow takes orders until there are no more. The power is cut from within,
// because only this process knows what it has not synced.
func follow(orders *orders, disk *badDisk, log *slog.Logger) {
	for orders.readLine() == nil {
		if !orders.has(scenario.PowerLoss) {
			continue
		}
		lostBytes, err := disk.cutPower()
		if err != nil {
			log.Error("could not drop everything that was not synced", "error", err)
		}
		orders.credit(scenario.PowerLoss, "power cuts", 1)
		orders.credit(scenario.PowerLoss, "unsynced bytes lost", lostBytes)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
}
