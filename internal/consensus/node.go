package consensus

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation"
	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/internal/consensus/scorecard"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// storeCacheBytes is small because blocks are read back only to serve a peer or to replay.
	storeCacheBytes = 4 << 20
	// storeMemtableBytes is five blocks at the peak. The store holds two or three of these.
	storeMemtableBytes = 2 << 20
)

// node is the parts that run the beacon chain.
type node struct {
	*process

	// file is the network file in force. While the node runs, only followEngine may touch it.
	file     *network.File
	beaconID beacon.ID
	metrics  *prometheus.Registry
	slots    beacon.Clock
	rules    registry.Rules
	keys     []*bls.SecretKey
	trusted  *catchup.Trusted
	// anonymous gives the node a new peer id for this run, in place of the home's.
	anonymous bool
	startedAt time.Time
	headStart time.Duration

	store        *store.Store
	driver       *driver.Driver
	engineClient *engineclient.Client
	host         *p2p.Host
	collector    *aggregation.Collector
	syncer       *catchup.Syncer
	gossip       *peers.Gossip
	signs        *p2p.Topic
	census       census
	scores       *scorecard.Card
}

func (p *process) newNode(file *network.File, keys []*bls.SecretKey) *node {
	genesis := file.Beacon()
	return &node{
		process: p, file: file, beaconID: beacon.NewID(p.chainID, genesis), keys: keys, metrics: prometheus.NewRegistry(),
		slots: beacon.Clock{GenesisMs: genesis.TimeMs, SlotMs: genesis.SlotMs}, rules: registry.NewRules(p.chainID, genesis.Rules),
	}
}

func (n *node) run(ctx context.Context) (err error) {
	p, file, genesis := n.process, n.file, n.file.Beacon()
	n.startedAt = time.Now()
	n.store, err = store.Open(disk.Config{
		Dir: p.Home.DataDir(home.ConsensusPart), FS: p.FS, Logger: p.Logger, CacheBytes: storeCacheBytes, MemtableBytes: storeMemtableBytes,
	}, genesis.Hash())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	signatures, err := signing.OpenLog(p.Home.SignatureLog())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, signatures.Close()) }()
	keeper, err := signing.OpenKeeper(p.Home, n.beaconID, slices.Collect(maps.Keys(byPublicKey(n.keys))), n.store.Safety())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, keeper.Close()) }()

	tasks, ctx := errgroup.WithContext(ctx)
	if err := n.openChain(file, signatures, keeper); err != nil {
		return err
	}
	if err := n.openNetwork(ctx); err != nil {
		return err
	}
	defer n.gossip.Wait()
	n.collector.SetSignal(file.Handoff.Digest())
	n.registerMetrics()
	p.node.Store(n)
	defer p.node.Store(nil)

	var outbox Outbox = networkOutbox{ctx: ctx, gossip: n.gossip, signs: n.signs, Collector: n.collector}
	if p.WrapOutbox != nil {
		outbox = p.WrapOutbox(outbox)
	}
	tasks.Go(func() error {
		return n.driver.Run(ctx, driver.World{Outbox: outbox, Collector: n.collector, Engine: n.engineClient, Fetch: n.gossip.Fetch})
	})
	tasks.Go(func() error { return n.host.Run(ctx) })
	tasks.Go(func() error { return n.collector.Run(ctx) })
	tasks.Go(func() error { n.engineClient.Run(ctx); return nil })
	tasks.Go(func() error { n.repeatWarnings(ctx); return nil })
	tasks.Go(func() error { n.syncer.Run(ctx); return nil })
	tasks.Go(func() error { n.keepScores(ctx); return nil })
	tasks.Go(func() error { return n.followEngine(ctx) })
	if p.OnNetwork != nil {
		p.OnNetwork(n.host)
	}
	return tasks.Wait()
}

// openChain makes the parts that need no peers.
func (n *node) openChain(file *network.File, signatures *signing.Log, keeper *signing.Keeper) (err error) {
	if len(n.keys) > 0 && n.Settings.FeeAccount == (ledger.Address{}) {
		n.Logger.Warn("no fee_account is set, so the fees of this node's blocks will be lost")
	}
	state, err := registry.Genesis(file.Beacon())
	if err != nil {
		return err
	}
	config := driver.Config{
		Core: core.Config{
			Checker: beacon.NewChecker(n.beaconID), Clock: n.slots, Rules: n.rules,
			Handoff: handoff.RuleOf(file.Handoff), Overruling: n.firstOverruling,
		},
		Genesis: core.Genesis(state), Store: n.store, Signatures: signatures, Keeper: keeper,
		HeadStart: n.headStart, Keys: n.keys, FeeAccount: n.Settings.FeeAccount, Signal: file.Handoff.Digest(),
		Agreed: n.Home.ReadAgreedClock(), ReadAgreed: n.Home.ReadAgreedClock, KeepAgreed: n.Home.WriteAgreedClock,
		Clock: n.Clock, Uptime: n.Uptime, Logger: n.Logger, Metrics: driver.NewMetrics(n.metrics),
	}
	config.Core.KnownVersion = n.knownVersion()
	keys := slices.Collect(maps.Keys(byPublicKey(n.keys)))
	if config.Core.Imported, config.Core.ImportedByKey, err = signing.Imported(n.Home, n.beaconID, keys); err != nil {
		return err
	}
	n.scores = scorecard.Open(n.Home.ScorecardFile(), n.beaconID, keys)
	if path := n.Settings.Consensus.Checkpoint; path != "" {
		if !filepath.IsAbs(path) {
			path = filepath.Join(string(n.Home), path)
		}
		if n.trusted, err = catchup.ReadTrusted(path, n.store); err != nil {
			return err
		}
		config.TrustedEra = n.trusted.Era
	}
	if n.driver, err = driver.New(config); err != nil {
		return err
	}
	n.warnIfTrustIsStale()
	n.engineClient = engineclient.New(engineclient.Config{
		Engine: n.engine, Store: n.store, Logger: n.Logger, OnResults: n.driver.Executed, Report: n.report,
	}, n.configuration(file.Handoff, n.firstOverruling))
	return nil
}

// warnIfTrustIsStale speaks up when the newest set that the node trusts may have been paid out,
// and so could sign a false chain at no cost.
func (n *node) warnIfTrustIsStale() {
	trustedSlot := n.driver.View().Finalized.Header.Slot
	if n.trusted != nil {
		trustedSlot = max(trustedSlot, n.trusted.AnchorSlot)
	}
	if slot := n.slots.SlotAt(n.Clock.NowMs()); slot > trustedSlot+beacon.Slot(n.rules.WithdrawalDelaySlots) {
		n.Logger.Warn("what this node knows is older than the withdrawal delay, so former validators could mislead it; "+
			"set consensus.checkpoint to a recent era proof from a node that you trust", "known_slot", trustedSlot, "slot", slot)
	}
}

// openNetwork makes the host, and the parts that register with it.
func (n *node) openNetwork(ctx context.Context) error {
	config, err := p2p.ConfigFor(n.Home, home.ConsensusPart, n.Settings.Consensus.P2P, n.chainID)
	if err != nil {
		return err
	}
	if n.anonymous {
		config.Identity = p2p.NewIdentity()
	}
	config.Logger, config.Metrics, config.CountAs, config.Sockets = n.Logger, n.metrics, n.CountAs, n.Sockets
	config.BulkBytesPerSecond = n.Settings.Engine.ServeMbitS * 1e6 / 8
	if n.host, err = p2p.New(config); err != nil {
		return err
	}
	n.syncer = catchup.New(catchup.Config{
		Host: n.host, Store: n.store, Driver: n.driver, Checker: beacon.NewChecker(n.beaconID),
		Slots: n.slots, Trusted: n.trusted, Clock: n.Clock, Logger: n.Logger,
	})
	n.gossip, err = peers.JoinGossip(peers.GossipConfig{
		Compact:  compactblock.Config{Host: n.host, ChainID: n.chainID, Find: n.engine.FindTransfers, Clock: n.Clock, Metrics: n.metrics},
		BeaconID: n.beaconID, Slots: n.slots, Keys: n.keys, Receiver: n.syncer, Logger: n.Logger,
	})
	if err == nil {
		n.signs, err = peers.JoinSigns(n.host, n.driver.GossipedSign)
	}
	if err == nil {
		n.collector, err = aggregation.New(aggregation.Config{
			Host: n.host, BeaconID: n.beaconID, Slots: n.slots, Keys: n.keys, ClaimOnceVoting: true,
			FS: n.FS, Dir: n.Home.DataDir(home.ConsensusPart), Clock: n.Clock, Logger: n.Logger,
			OnAggregate: func(vote beacon.CheckedVote) {
				n.driver.Collected(ctx, vote)
				n.scores.CountVotes(vote.Vote(), n.driver.View().Verifier.Newest())
			},
			OnEvidence: func(evidence beacon.Evidence) { n.driver.FoundEvidence(ctx, evidence) },
		})
	}
	if err != nil {
		n.host.Close()
	}
	return err
}

// networkOutbox sends blocks and signs of life by gossip, and votes to be collected.
type networkOutbox struct {
	*aggregation.Collector

	ctx    context.Context
	gossip *peers.Gossip
	signs  *p2p.Topic
}

func (o networkOutbox) PublishBlock(block *beacon.Block) { o.gossip.Publish(o.ctx, block) }

// PublishSign ignores a failure, since the core asks again for as long as the sign is not final.
func (o networkOutbox) PublishSign(sign *beacon.SignOfLife) {
	_ = o.signs.Publish(o.ctx, wire.MustMarshal(sign))
}
