package faulty

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// process is one part of a faulty node.
type process struct {
	scale      int // Zero on a stage, whose nodes share one machine.
	home       home.Home
	part       home.Part
	orders     *orders
	disk       *badDisk
	logs       io.Writer
	sockets    sockets.Network
	countAs    func(p2p.PeerID) netip.Addr
	wrapEngine func(engineapi.Engine) engineapi.Engine
	// returned is set once run has.
	returned atomic.Bool
}

// Run is one part of a faulty node, as a process of its own, until ctx ends.
func Run(ctx context.Context, h home.Home, part home.Part, input io.Reader, evidence, logs io.Writer) error {
	// It waits for the first line, so that a process restarted under a fault never runs without it.
	var first []Order
	lines := json.NewDecoder(input)
	if err := lines.Decode(&first); err != nil {
		return fmt.Errorf("read orders: %w", err)
	}
	var writing sync.Mutex
	orders := newOrders(first, func(e Evidence) {
		writing.Lock()
		defer writing.Unlock()
		_ = json.NewEncoder(evidence).Encode(e) // If the lab has gone, this process is about to follow.
	})
	p := &process{home: h, part: part, orders: orders, logs: logs, disk: newBadDisk(func() bool {
		orders.credit(scenario.DiskFull, "writes refused", 1)
		return orders.has(scenario.DiskFull)
	})}
	p.scale = tuning.Scale()
	p.disk.failing = func() bool { return orders.has(SyncFails) }
	if orders.has(scenario.Strangers) {
		p.countAs = strangers.CountAs()
	}
	go p.follow(lines)
	if part == home.EnginePart {
		go tuning.Run(ctx, tuning.EngineBudget())
	} else {
		go tuning.Run(ctx, tuning.ConsensusBudget())
	}
	return p.run(ctx)
}

// follow takes orders until there are no more. The power is cut from within,
// because only this process knows what it has not synced.
func (p *process) follow(lines *json.Decoder) {
	for {
		var next []Order
		if lines.Decode(&next) != nil {
			return
		}
		if p.orders.replace(next); !p.orders.has(scenario.PowerLoss) {
			continue
		}
		lostBytes, err := p.disk.cutPower()
		if err != nil {
			_, _ = fmt.Fprintln(p.logs, "could not drop everything that was not synced:", err)
		}
		p.orders.credit(scenario.PowerLoss, "power cuts", 1)
		p.orders.credit(scenario.PowerLoss, "unsynced bytes lost", lostBytes)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
}

func (p *process) run(ctx context.Context) error {
	defer p.returned.Store(true)
	settings, err := p.home.ReadSettings()
	if err != nil {
		return err
	}
	log, err := settings.NewLogger(p.logs, p.part)
	if err != nil {
		return err
	}
	onNetwork := func(host *p2p.Host) { go (&flooder{orders: p.orders}).run(ctx, host) }
	if p.part == home.EnginePart {
		return p.runEngine(ctx, execution.Config{
			Home: p.home, Settings: settings, Logger: log, Clock: clock.Skewed(p.orders.skew), FS: p.disk,
			Sockets: p.sockets, CountAs: p.countAs, OnNetwork: onNetwork, Scale: tuning.Scale(),
		})
	}
	validator, err := newCrookedValidator(p.home, p.orders)
	if err != nil {
		return err
	}
	return consensus.Run(ctx, consensus.Config{
		Home: p.home, Settings: settings, Logger: log, Clock: clock.Skewed(p.orders.skew), FS: p.disk,
		Sockets: p.sockets, CountAs: p.countAs, OnNetwork: onNetwork, WrapOutbox: validator.wrap,
		Uptime: p.uptime, Scale: p.scale, TimeSource: p.askTime,
		VersionsBehind: uint32(len(p.orders.all(OldProgram))),
		WrapEngine: func(engine engineapi.Engine) engineapi.Engine {
			if p.wrapEngine != nil {
				engine = p.wrapEngine(engine)
			}
			validator.engine = engine
			return accomplice{engine, validator}
		},
	})
}

func (p *process) runEngine(ctx context.Context, config execution.Config) error {
	file, err := home.ReadNetwork(p.home.NetworkFile())
	if err != nil {
		return err
	}
	own := client.Node{URL: "http://" + config.Settings.API.Listen, HTTP: &http.Client{
		Transport: &http.Transport{DialContext: sockets.OrSystem(p.sockets).DialContext},
	}}
	replayer := &replayingEngine{}
	config.WrapEngine = func(engine engineapi.Engine) engineapi.Engine { replayer.Engine = engine; return replayer }
	config.Mine = func(ctx context.Context, mined miner.Chain) {
		if whole, offered := mined.(interface{ Chain() *chain.Chain }); offered {
			replayer.chain.Store(whole.Chain())
		}
		m := &crookedMiner{
			Chain: mined, orders: p.orders, home: p.home, log: config.Logger, blockTimeMs: file.Genesis.BlockTimeMs,
		}
		m.parentOf = func(ctx context.Context, hash wire.Hash) (wire.Hash, error) {
			block, err := own.Block(ctx, hash)
			return block.ParentHash, err
		}
		m.run(ctx, float64(config.Settings.Engine.HashesPerSecond))
	}
	return execution.Run(ctx, config)
}

// BootFile, in a home, names the boot of the machine on which a faulty process runs. Two starts are on the same boot
// if it holds the same name for both. Without it, every start is a reboot.
const BootFile = "lab-boot"

// uptime counts from 1970 by the true time, so that any change of the skew is a step.
func (p *process) uptime() (bootID string, since time.Duration) {
	id, _ := os.ReadFile(filepath.Join(string(p.home), BootFile))
	return string(id), time.Since(time.Unix(0, 0))
}

// askTime models the time servers on a stage, whose time is virtual and whose sockets carry no UDP.
func (p *process) askTime(ctx context.Context, server network.TimeServer) (time.Time, error) {
	if p.sockets != nil {
		return time.Now(), nil
	}
	return timeserver.Ask(ctx, server)
}
