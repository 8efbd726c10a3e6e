package consensus

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/consensus/admin"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signer"
	"github.com/larchmont-pay/larchmont/internal/consensus/twin"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// signerProcess has a consensus process's keys, record and lock, and no chain.
type signerProcess struct {
	process

	config signer.Config
	// adoption is nil until the first run.
	adoption atomic.Pointer[admin.Adoption]
}

// RunSigner is `larchmont signer`. It returns nil once ctx has ended and all is closed.
func RunSigner(ctx context.Context, config Config) error {
	nodes, err := config.Settings.Signer.ParseNodes()
	if err != nil || len(nodes) == 0 {
		return errors.Join(err, errors.New("set signer.nodes to the nodes to serve, each as ID@HOST:PORT; `larchmont signer id` prints a home's id"))
	}
	release, err := config.Home.Lock(home.ConsensusPart) // A node would sign with the same keys.
	if err != nil {
		return err
	}
	defer release()
	seed, err := config.Home.PeerSeed(home.SignerPart)
	if err != nil {
		return err
	}
	p, metrics := &signerProcess{process: process{Config: config}}, prometheus.NewRegistry()
	p.keyring.init()
	p.config = signer.Config{
		Home: p.Home, Identity: seed, Nodes: nodes, Faults: func() []rest.KeyFault { return p.keyring.faults(p.Home) },
		Fees: p.keyring.fees.Load, Sockets: p.Sockets, Clock: p.Clock, Logger: p.Logger, Metrics: signer.NewMetrics(metrics),
		OnAdoption: func(refusal string) { p.adoption.Store(&admin.Adoption{Refusal: refusal}) },
	}
	metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "larchmont_disk_free_bytes", Help: "Free space on the disk that holds the home."}, p.diskFreeBytes))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{p.gatherer(), metrics}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /v1/validators/{key}", p.serveHosted)
	mux.HandleFunc("GET /v1/adoption", func(w http.ResponseWriter, _ *http.Request) {
		cmp.Or(p.adoption.Load(), &admin.Adoption{Refusal: "the signer is starting, so try again soon"}).Serve(w)
	})

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.serveAdmin(ctx, mux) })
	tasks.Go(func() error { return p.serveOperator(ctx, mux) })
	tasks.Go(func() error { p.watchKeys(ctx); return nil })
	tasks.Go(func() error { return p.serveNodes(ctx) })
	return tasks.Wait()
}

// diskFreeBytes is for the alert on a node's disks, since a signer that cannot write its record signs nothing.
func (p *signerProcess) diskFreeBytes() float64 {
	usage, err := vfs.Default.GetDiskUsage(string(p.Home))
	if err != nil {
		return math.NaN()
	}
	return float64(usage.AvailBytes)
}

// serveNodes begins a new run whenever the keys or the beacon genesis change, or the clock jumps.
func (p *signerProcess) serveNodes(ctx context.Context) error {
	p.keyring.awaitRead(ctx)
	for ctx.Err() == nil {
		file, err := home.ReadNetwork(p.Home.NetworkFile())
		if err != nil {
			return err
		}
		err = p.untilKeysChange(ctx, func(ctx context.Context) error { return p.serveChain(ctx, file) })
		if found, ok := errors.AsType[*twin.Error](err); ok {
			p.giveUp(found)
		} else if errors.Is(err, signer.ErrClockJumped) {
			p.Logger.Warn("starting again", "why", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// serveChain returns once the home's network file names another beacon chain than this one does, if not before.
func (p *signerProcess) serveChain(ctx context.Context, file *network.File) error {
	tasks, ctx := errgroup.WithContext(ctx)
	ctx, stop := context.WithCancel(ctx)
	defer func() { stop(); _ = tasks.Wait() }()
	tasks.Go(func() error {
		p.Home.WatchNetwork(ctx, home.NetworkStamp{}, func() {
			// One that cannot be read may be half way through a copy.
			if next, err := home.ReadNetwork(p.Home.NetworkFile()); err == nil && next.Handoff.BeaconHash() != file.Handoff.BeaconHash() {
				stop()
			}
		})
		return nil
	})
	genesis := file.Beacon()
	if genesis == nil {
		p.Logger.Info("waiting for a network file that has a beacon genesis; copy a node's network.json to this home")
		signer.Wait(ctx, p.config)
		return tasks.Wait()
	}
	config := p.config
	config.BeaconID, config.Slots = beacon.NewID(file.ChainID(), genesis), beacon.Clock{GenesisMs: genesis.TimeMs, SlotMs: genesis.SlotMs}
	var err error
	if config.FirstSet, err = beacon.NewCommittee(beacon.GenesisSet(genesis)); err != nil {
		return err
	}
	if config.Trusted, err = p.readCheckpoint(config.BeaconID, file.Handoff, nil); err != nil {
		return err
	}
	secrets, marks := p.keyring.beginRun()
	config.Keyring, config.Marks = custody.NewKeyring(config.BeaconID, secrets...), marks
	p.Logger.Info("calling the nodes", "keys", len(config.Keyring.Keys()), "nodes", len(config.Nodes))
	tasks.Go(func() error { return signer.Serve(ctx, config) })
	return tasks.Wait()
}

// serveHosted tells `validator export` when a key has been dropped. The rest of a validator is known only to nodes.
func (p *signerProcess) serveHosted(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("current") {
		http.Error(w, "this is a signer, which has no chain; ask one of its nodes", http.StatusMisdirectedRequest)
		return
	}
	p.keyring.serveHosted(w, r)
}
