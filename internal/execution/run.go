package execution

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/catchup"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/dashboard"
	"github.com/larchmont-pay/larchmont/internal/execution/engine"
	"github.com/larchmont-pay/larchmont/internal/execution/filegossip"
	"github.com/larchmont-pay/larchmont/internal/execution/history"
	"github.com/larchmont-pay/larchmont/internal/execution/httpapi"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/sparecopy"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/internal/rollcall"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// writeBufferScaleMax bounds the log that a start must replay.
const writeBufferScaleMax = 4

// node is the parts of one engine.
type node struct {
	Config
	network *network.File                // The one that the engine started with.
	started *network.Revision            // Of network.
	stamp   home.NetworkStamp            // Of network.
	refusal atomic.Pointer[rest.Refusal] // Of the last network file that was refused.
	// notFollowed is why the node has not installed the newest file by itself. Either pointer or error may be nil.
	notFollowed atomic.Pointer[error]
	isolated    atomic.Bool // See [node.noteIsolation].
	witness     rollcall.Witness
	templates   atomic.Int32 // Those that are being built.
	metrics     *prometheus.Registry
	closers     []func() error // Run last first.

	public, operator, local, admin net.Listener // admin may be nil.

	revisions  *revisions.Store
	fileGossip *filegossip.Gossip
	host       *p2p.Host
	chain      *chain.Chain
	pool       *mempool.Pool
	engine     *engine.Engine
	txGossip   *txgossip.Gossip
	peers      *peers.Set
	syncer     *catchup.Syncer
	api        *httpapi.Server
	db         *disk.DB
	history    *history.Exchange
}

// Run is the engine process. It returns nil once ctx has ended and all is closed.
func Run(ctx context.Context, config Config) (err error) {
	n := newNode(config)
	defer func() { err = errors.Join(err, n.close()) }()
	for _, step := range []func(context.Context) error{n.enterHome, n.listen, n.openChain, n.checkMining, n.assemble, n.run} {
		if err := step(ctx); err != nil {
			if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
				return nil
			}
			return err
		}
	}
	return nil
}

// BuildGenesis makes the store of a home's network file, and closes it. [disk.Clone] can then copy
// Home.DataDir(home.EnginePart) to other homes far faster than each could build its own.
func BuildGenesis(ctx context.Context, config Config) (err error) {
	n := newNode(config)
	defer func() { err = errors.Join(err, n.close()) }()
	if err := n.enterHome(ctx); err != nil {
		return err
	}
	return n.openChain(ctx)
}

func newNode(config Config) *node {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	config.Scale = max(config.Scale, 1)
	defaults := home.DefaultSettings()
	if size := &config.Settings.Engine.PoolTransfers; *size == defaults.Engine.PoolTransfers {
		*size *= config.Scale
	}
	if size := &config.Settings.API.MemoryMB; *size == defaults.API.MemoryMB {
		*size *= config.Scale
	}
	return &node{Config: config, metrics: prometheus.NewRegistry()}
}

func (n *node) onClose(closer func()) {
	n.closers = append(n.closers, func() error { closer(); return nil })
}

func (n *node) close() (err error) {
	for i := len(n.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, n.closers[i]())
	}
	return err
}

func (n *node) enterHome(ctx context.Context) error {
	release, err := n.Home.LockToRun(ctx, home.EnginePart, n.Logger)
	if err != nil {
		return err
	}
	n.onClose(release)
	if err := backup.AdmitStart(n.Home, n.Settings); err != nil {
		return err
	}
	return n.openNetwork()
}

// listen finds a port that is in use before the store is opened, which can take a while.
func (n *node) listen(ctx context.Context) (err error) {
	if n.Settings.Engine.PoolTransfers < 1 {
		return errors.New("engine.pool_transfers must be at least 1")
	}
	if err := n.openPort(ctx); err != nil {
		return err
	}
	_ = n.public.Close() // Until the engine can answer, clients are refused, and so go to another node.
	if n.local, err = n.listenLocally(ctx, n.Home.EngineSocket()); err != nil {
		return err
	}
	n.onClose(func() { _ = n.local.Close() })
	if n.operator, err = n.listenLocally(ctx, n.Home.APISocket()); err != nil {
		return err
	}
	n.onClose(func() { _ = n.operator.Close() })
	if address := n.Settings.Engine.AdminListen; address != "" {
		if n.admin, err = n.listenOn(ctx, "engine.admin_listen", address); err != nil {
			return err
		}
	}
	hostConfig, err := p2p.ConfigFor(n.Home, home.EnginePart, n.Settings.Engine.P2P, n.started.ChainID())
	if err != nil {
		return err
	}
	hostConfig.Logger, hostConfig.Metrics, hostConfig.CountAs = n.Logger, n.metrics, n.CountAs
	hostConfig.Sockets, hostConfig.Scale = n.Sockets, n.Scale
	hostConfig.BulkBytesPerSecond = n.Settings.Engine.ServeMbitS * 1e6 / 8
	if n.host, err = p2p.New(hostConfig); err != nil {
		return err
	}
	n.onClose(n.host.Close)
	return nil
}

// openPort lets clients in, unless the engine has been told to stop.
func (n *node) openPort(ctx context.Context) (err error) {
	if err = ctx.Err(); err == nil {
		n.public, err = n.listenOn(ctx, "api.listen", n.Settings.API.Listen)
	}
	return err
}

func (n *node) listenLocally(ctx context.Context, path string) (net.Listener, error) {
	if n.Sockets != nil {
		return n.Sockets.Listen(ctx, "unix", path)
	}
	return engineapi.Socket(path).Listen(ctx)
}

func (n *node) listenOn(ctx context.Context, setting, address string) (net.Listener, error) {
	if address == "" {
		return nil, fmt.Errorf("%s is empty; give it a host and port in %s", setting, n.Home.SettingsFile())
	}
	listener, err := sockets.OrSystem(n.Sockets).Listen(ctx, "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s: the port of %s is in use; stop what holds it, or choose another in %s", setting, address, n.Home.SettingsFile())
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w; correct it in %s", setting, err, n.Home.SettingsFile())
	}
	n.onClose(func() { _ = listener.Close() }) // Its server has closed it, if that got to run.
	return listener, nil
}

func (n *node) openChain(ctx context.Context) error {
	store := chain.StoreConfig(n.Home.DataDir(home.EnginePart))
	store.FS, store.Logger, store.CacheBytes = n.FS, n.Logger, int64(n.Settings.Engine.CacheMB)<<20
	store.MemtableBytes = tuning.Stagger(store.MemtableBytes * int64(min(n.Scale, writeBufferScaleMax)))
	db, err := disk.Open(store)
	if err != nil {
		return err
	}
	n.db, n.closers = db, append(n.closers, db.Close)
	watermark, err := query.OpenWatermark(n.Home.WatermarkFile(), n.started.ChainID())
	if err != nil {
		return err
	}
	n.closers = append(n.closers, watermark.Close)
	if watermark.Exported, err = query.WatermarkHeight(n.Home.ExportedFile(), n.started.ChainID()); err != nil {
		n.Logger.Warn("cannot tell whether this home has made an export, so it catches up before it answers", "error", err)
	}
	spare := sparecopy.Open(n.FS, n.Home.SpareBlocksDir(), n.started.ChainID(), n.Logger)
	n.onClose(spare.Close)
	n.chain, err = chain.Open(ctx, chain.Config{
		DB: db, Spare: spare, Network: n.network, Clock: n.Clock, Logger: n.Logger, Retention: n.Settings.History.Duration,
		Verified: func(ids []wire.Hash, transfers []ledger.Transfer) []bool { return n.pool.VerifiedAll(ids, transfers) },
		MayFund:  func(account ledger.Address) bool { return n.pool.MayFund(account) },
		BeforeDrop: func(dropped []blocktree.Contents, added ...blocktree.Contents) error {
			return n.pool.SaveOrphans(dropped, added...)
		},
		OnHeadChange:  n.headMoved,
		Scale:         n.Scale,
		UnderPressure: tuning.UnderPressure,
		OrphansMax:    n.Settings.Engine.PoolTransfers,

		StateLogBytes:  int(tuning.Stagger(state.DefaultLogBytes * int64(n.Scale))),
		PeeringRenewed: true, Watermark: watermark, RetentionBytes: uint64(n.Settings.HistoryGB) * 1e9,
		GenesisFile: n.openGenesisFile(), Guarded: true, GiveUpHistoryBelow: n.Settings.Engine.GiveUpHistoryBelow,
		Excused: n.Home.ReadRejoin().Names,
	})
	if errors.Is(err, handoff.ErrWrongGenesis) {
		return fmt.Errorf("%w%s", err, n.wayBack())
	} else if err != nil {
		return err
	}
	n.onClose(n.chain.Close)
	n.network.DropAccounts()
	return n.revisions.SetInstalled(n.started) // Only now has the chain accepted it.
}

func (n *node) headMoved(move chain.HeadChange) {
	if move.Snapshot != nil {
		n.pool.HeadJumped(move.Snapshot)
	}
	n.pool.HeadMoved(move.Dropped, move.Added)
}

func (n *node) assemble(context.Context) (err error) {
	pool := mempool.Config{
		ChainID: n.started.ChainID(), MinFee: n.network.Genesis.MinFee, TransfersMax: n.Settings.Engine.PoolTransfers,
		Scale: n.Scale, Clock: n.Clock, FS: n.FS, Dir: n.Home.MempoolDir(), Logger: n.Logger,
		OldDir:      n.FS.PathJoin(n.Home.DataDir(home.EnginePart), compat.JournalFolder),
		RestoredDir: backup.RestoredMempoolDir(n.Home),
		Version:     n.chain.Status().Head.Version, OldMined: n.chain.Unfinalized(),
	}
	pool.ConfirmedMs = func() uint64 {
		if contact := n.engine.Contact(); contact != nil {
			return contact.Report.ConfirmedMs
		}
		return 0
	}
	pool.Slow = func() bool { return n.engine.Starved() }
	pool.Unfinalized = func() uint64 {
		if now := n.chain.Status(); now.Finalized != nil {
			return now.Head.Height - min(now.Finalized.Height, now.Head.Height)
		}
		return 0
	}
	pool.SyncLedger, pool.UnderPressure = n.chain.Sync, tuning.UnderPressure
	n.pool, err = mempool.Open(pool, n.chain)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, func() error {
		n.chain.Close() // A move that is still going on writes to the pool.
		return n.pool.Close()
	})
	n.engine = engine.New(n.chain, func(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
		n.txGossip.Flush()
		return n.pool.Candidates(timeMs)
	}, freshPool{n})
	n.engine.Scale, n.engine.Backlogged, n.engine.Hurry = n.Scale, n.pool.Backlogged, tuning.Hurry
	n.txGossip = txgossip.New(txgossip.Config{
		Host: n.host, Pool: n.pool, Scale: n.Scale, Clock: n.Clock, Metrics: n.metrics,
		NextProposalMs: n.engine.NextProposalMs, Shadowed: n.shadowed, Mined: n.chain.RecentTransfer, PossibleHolders: n.possibleHolders,
		Behind:    n.behind,
		FarBehind: func() bool { return n.engine.FarBehind() || n.syncer.FarBehind() },
		AtHead:    func() bool { return n.chain.Status().Syncing.IsZero() },
		Hubs:      n.engine.Hubs,
		Slow:      func() bool { return n.engine.Slow() || tuning.UnderPressure() }, Backlogged: n.relayCanWait,
		AtBlock: func() bool { return n.api.AtBlock() || n.templates.Load() > 0 || len(n.peers.Waiting()) > 0 },
	})
	n.engine.Delays, n.engine.Variant = n.delays, n.revisions.Variant
	n.engine.PeerAddress = n.host.Address()
	exchange := compactblock.New(compactblock.Config{Host: n.host, ChainID: n.chain.ChainID(), Engine: n.engine.Filler(), Clock: n.Clock, Metrics: n.metrics})
	n.onClose(exchange.Close)
	n.peers, err = peers.New(peers.Config{
		Host: n.host, Chain: n.chain, Short: exchange, Logger: n.Logger,
		UnderPressure: tuning.UnderPressure, Mines: n.Settings.Engine.HashesPerSecond > 0,
	})
	if err != nil {
		return err
	}
	n.fileGossip = filegossip.New(n.host, n.revisions, n.Logger)
	n.syncer = catchup.New(catchup.Config{
		Host: n.host, Chain: n.chain, Peers: n.peers, Logger: n.Logger, PastMissedPlan: n.mayBePastMissedPlan,
		UnderPressure: tuning.UnderPressure, Hurry: tuning.Hurry,
		TrustedBlock: n.Settings.Engine.TrustedBlock, SnapshotBeyondBlocks: n.Settings.Engine.SnapshotBeyond,
		SpareBytesPerSecond: n.Settings.Engine.SpareBytesPerSecond(),
	})
	n.history = history.New(history.Config{Host: n.host, Chain: n.chain, Peers: n.peers.All, Logger: n.Logger})
	n.api = httpapi.New(httpapi.Config{
		Dashboard: dashboard.Handler(), BorrowAncestry: n.history.BorrowAncestry, Revision: n.revisions.Installed, Files: n.revisions.Files,
		Chain: n.chain.Reader, Pool: n.pool, Contact: n.engine.Contact, Describe: n.describe, WhyStranded: n.whyStranded,
		HasOtherNodes: n.hasOtherNodes,
		Copy:          n.copyOfHome, Overloaded: n.overloaded, Limits: n.Settings.API, Scale: n.Scale, Clock: n.Clock, Logger: n.Logger, Metrics: n.metrics,
	})
	n.registerMetrics()
	return nil
}

// overloaded reports whether this node is short of processor time, or the network is.
func (n *node) overloaded() bool { return n.engine.Slow() || n.pool.Throttled() }

// relayCanWait reports whether transfers wait for seconds anyway, and the node has no time to spare. While blocks are mined they do.
func (n *node) relayCanWait() bool {
	return n.pool.Throttled() || tuning.UnderPressure() && n.chain.Status().Phase == handoff.PhaseWork
}

func (n *node) delays() (stallMs uint64, pressed bool) {
	return n.txGossip.StallMs(), tuning.UnderPressure()
}

// freshPool is the pool as one who fills a block sees it: with what the gossip has yet to hand over.
type freshPool struct{ *node }

func (p freshPool) Search(search compactblock.Search) {
	p.txGossip.Flush()
	p.pool.Search(search)
}

func (n *node) run(ctx context.Context) error {
	if err := n.openPort(ctx); err != nil {
		return err
	}
	head := n.chain.Head()
	n.Logger.Info("engine started", "url", "http://"+n.public.Addr().String(), "chain", n.chain.ChainID().Short(),
		"head", head.Ref(), "waiting_transfers", n.pool.Len(), "peer_address", n.host.Address())
	var served engineapi.Engine = n.engine
	if n.WrapEngine != nil {
		served = n.WrapEngine(served)
	}
	if n.OnNetwork != nil {
		n.OnNetwork(n.host)
	}

	parts, ctx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{n.chain.Run, n.pool.Run, n.host.Run, n.txGossip.Run, n.peers.Run, n.syncer.Run} {
		parts.Go(func() error { return run(ctx) })
	}
	for _, run := range []func(context.Context){
		n.mine, n.watchNetwork, n.watchRevisions, n.followPlans, n.fileGossip.Run, n.narrate, n.tendHistory,
	} {
		parts.Go(func() error { run(ctx); return nil })
	}
	parts.Go(func() error { return n.api.Serve(ctx, n.public, n.operator) })
	parts.Go(func() error {
		calls := engineapi.Preferring(engineapi.Timed(engineapi.NewHandler(served), n.metrics), n.api.Prefer)
		return localhttp.Serve(ctx, n.local, backup.Handler(n.db, backup.MempoolHandler(n.pool.Store(), calls)))
	})
	if n.admin != nil {
		parts.Go(func() error {
			return localhttp.ServeAdmin(ctx, n.admin, n.Settings.Engine.AdminListen, n.adminHandler())
		})
	}
	err := parts.Wait()
	n.Logger.Info("engine stopped")
	return err
}

func (n *node) mine(ctx context.Context) {
	if n.Mine != nil {
		n.Mine(ctx, mining{n})
		return
	}
	miner.Run(ctx, mining{n}, float64(n.Settings.Engine.HashesPerSecond), n.Logger)
}

func (n *node) adminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
