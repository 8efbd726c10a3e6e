package consensus

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/signer"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// process is what exists before there is a beacon chain to run.
type process struct {
	Config

	chainID wire.Hash
	engine  engineapi.Engine
	node    atomic.Pointer[node] // Nil unless the beacon chain runs.
	keyring keyring
	remote  *signer.Listener // Nil unless the keys are with a signer.
	// checkpointLifetimeMs is the network file's, which is zero but on test networks.
	checkpointLifetimeMs uint64
	// firstOverruling is the one that the engine had when the beacon chain started here. It is usually nil.
	firstOverruling *handoff.Overruling
	// variant is that of the engine's network file. While a node runs, only followEngine may touch it.
	variant string
}

// Run is the consensus process. It returns nil once ctx has ended and all is closed.
func Run(ctx context.Context, config Config) error { return (&process{Config: config}).run(ctx) }

func (p *process) run(ctx context.Context) error {
	config := p.Config
	if len(config.Settings.Signer.Nodes) > 0 {
		return errSignersHome
	}
	release, err := config.Home.LockToRun(ctx, home.ConsensusPart, config.Logger)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer release()
	file, err := home.ReadNetwork(config.Home.NetworkFile())
	if err != nil {
		return err
	}
	file.DropAccounts()
	p.chainID, p.checkpointLifetimeMs = file.ChainID(), file.CheckpointLifetimeMs
	p.keyring.init()
	engine := engineapi.NewClientOver(config.Sockets, engineapi.Socket(config.Home.EngineSocket()))
	defer engine.Close()
	if p.engine = engine; config.WrapEngine != nil {
		p.engine = config.WrapEngine(p.engine)
	}
	if p.FS == nil {
		p.FS = vfs.Default
	}

	tasks, ctx := errgroup.WithContext(ctx)
	if p.Settings.Signer.Listen != "" {
		serve, err := p.listenForSigner(ctx)
		if err != nil {
			return err
		}
		tasks.Go(serve)
	}
	tasks.Go(func() error { return p.serveAdmin(ctx, p.adminHandler()) })
	tasks.Go(func() error { return p.serveOperator(ctx, p.adminHandler()) })
	tasks.Go(func() error { p.watchKeys(ctx); return nil })
	tasks.Go(func() error {
		inForce, err := p.awaitBeacon(ctx, file.Genesis)
		if inForce == nil {
			return err
		}
		return p.runBeacon(ctx, inForce)
	})
	return tasks.Wait()
}

func (p *process) serveAdmin(ctx context.Context, handler http.Handler) error {
	address := p.Settings.Consensus.AdminListen
	if address == "" {
		return nil
	}
	listener, err := sockets.OrSystem(p.Sockets).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("choose a free address for consensus.admin_listen: %w", err)
	}
	return localhttp.ServeAdmin(ctx, listener, address, handler)
}

// serveOperator answers commands that are given this home, on a socket where nothing else can.
func (p *process) serveOperator(ctx context.Context, handler http.Handler) (err error) {
	var listener net.Listener
	if path := p.Home.ConsensusSocket(); p.Sockets != nil {
		listener, err = p.Sockets.Listen(ctx, "unix", path)
	} else {
		listener, err = engineapi.Socket(path).Listen(ctx)
	}
	if err != nil {
		return err
	}
	return localhttp.Serve(ctx, listener, handler)
}

func (p *process) adminHandler() http.Handler {
	chain := admin.NewHandler(p.gatherer(), func() *admin.Snapshot {
		if n := p.node.Load(); n != nil {
			return n.snapshot()
		}
		return nil
	})
	mux := http.NewServeMux()
	mux.Handle("/", chain)
	mux.HandleFunc("GET /v1/validators/{key}", func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("hosted") {
			p.keyring.serveHosted(w, r)
		} else {
			chain.ServeHTTP(w, r)
		}
	})
	return mux
}

// gatherer adds the metrics of whichever node is running to those of the process.
func (p *process) gatherer() prometheus.Gatherer {
	own := prometheus.NewRegistry()
	own.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		if n := p.node.Load(); n != nil {
			return prometheus.Gatherers{own, n.metrics}.Gather()
		}
		return own.Gather()
	})
}
