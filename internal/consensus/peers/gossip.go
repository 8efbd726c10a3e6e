package peers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// BlocksTopic carries each beacon block as a [beacon.CompactBlock].
	BlocksTopic = "beacon-blocks/2"
	// outlineBytesMax allows for all that a block can hold beside its payload.
	outlineBytesMax = beacon.BlockBytesMax - ledger.BlockBytesMax + compactblock.BytesMax
	// blocksPerSlot and blocksBurst limit what is taken from each peer. An honest one relays at most
	// two blocks a turn, but a stalled link can deliver many slots' worth at once.
	blocksPerSlot = 24
	blocksBurst   = 128
	// judgingMax bounds the decoded blocks in memory, and the cores that a flood can take.
	judgingMax = 4
	// judgingPerPeerMax keeps a few peers from filling the line of blocks that wait for those places.
	judgingPerPeerMax = 8
	// An aggregator spends this much of its uplink on the copies of one block and its parity, and this much in a second. A larger
	// block goes to fewer hosts, whose gossip reaches the rest. The first covers the 3,500 transfers that follow a long gap, which has
	// left the line idle. The second covers two blocks a second at the peak, and is half of the narrowest line that the runbook allows.
	pushedBytesMax, pushedBytesPerSecond = 1536 << 10, 1_250_000
	// blindedBackupsMax is the last backup whose transfers are left with the engine, which has room for few. A third of the
	// stake has many backups in each round, and theirs must not push out a block that is about to be executed.
	blindedBackupsMax = 2
	// compactWithin frees a proposer from an engine that hangs. Its round is long over by then.
	compactWithin = 20 * time.Second
)

// Receiver is what becomes of the blocks that peers gossip. An error that wraps
// [p2p.ErrMisbehaved] bans the peer, except from Filled.
type Receiver interface {
	// Gossiped takes a block that came whole, and reports whether to relay it.
	Gossiped(ctx context.Context, from p2p.PeerID, block *beacon.Block) (relay bool, err error)
	// GossipedCompact takes a compact block, and reports whether to relay it and reconstruct it.
	GossipedCompact(ctx context.Context, from p2p.PeerID, compact *beacon.CompactBlock) (relay bool, err error)
	// Reconstructed takes a block whose payload has been checked against its header, and may be blinded.
	Reconstructed(ctx context.Context, block *beacon.Block) error
	// Needless reports whether a block has come, by any way, or has lost already.
	Needless(header *beacon.Header) bool
	// FarBehind reports whether new blocks are of no use to the node yet.
	FarBehind() bool
	// HasRoom is [compactblock.Job.HasRoom].
	HasRoom(bytes int) bool
	// Fetch has a block fetched whole.
	Fetch(block wire.Hash)
}

// GossipConfig is what gossip works with.
type GossipConfig struct {
	Compact  compactblock.Config
	Slots    beacon.Clock
	Signer   custody.Signer // It seals the compact forms of this node's blocks.
	Receiver Receiver
	Logger   *slog.Logger
	// Targets returns the hosts, beside the mesh, to which new blocks are pushed. It may be nil.
	Targets func() []p2p.PeerID
	// Group returns those that are sent this node's part of each block's parity. It may be nil.
	Group func() []p2p.PeerID
	// Aggregators returns the hosts that push blocks to this node or will push its own on, with each one's place in its group. It may be nil.
	Aggregators func() map[p2p.PeerID]int
}

// Gossip spreads blocks. One with more than a few transfers goes compact, and is passed on before it is reconstructed.
type Gossip struct {
	config   GossipConfig
	topic    *p2p.Topic
	exchange *compactblock.Exchange
	judging  chan struct{}
	tasks    sync.WaitGroup

	mu             sync.Mutex
	reconstructing map[wire.Hash]reconstruction // By the block's hash.
}

type reconstruction struct {
	payload wire.Hash
	putOff  bool // A fetch has waited for it.
}

// JoinGossip subscribes the host to blocks. Call [Gossip.Wait] once the host has closed.
func JoinGossip(config GossipConfig) (_ *Gossip, err error) {
	pushes := rate.NewLimiter(pushedBytesPerSecond, pushedBytesMax)
	config.Compact.MayPush = func(bytes int) bool { return pushes.AllowN(time.Now(), bytes) }
	if config.Aggregators != nil {
		config.Compact.IsAggregator = func(id p2p.PeerID) bool {
			_, is := config.Aggregators()[id]
			return is
		}
	}
	g := &Gossip{
		config: config, exchange: compactblock.New(config.Compact),
		judging: make(chan struct{}, judgingMax), reconstructing: map[wire.Hash]reconstruction{},
	}
	g.topic, err = config.Compact.Host.Join(p2p.TopicConfig{
		Name: BlocksTopic, MessageBytesMax: outlineBytesMax,
		PerSecond: blocksPerSlot * 1000 / float64(config.Slots.SlotMs), Burst: blocksBurst,
		JudgingPerPeerMax: judgingPerPeerMax, Handle: g.judge,
	})
	return g, err
}

// Run keeps the node out of the topic while it is far behind, until ctx ends. To ignore the blocks would not do: each
// comes from several peers, on the line that catching up needs, and those peers count on the node to relay it.
func (g *Gossip) Run(ctx context.Context) error {
	for range await.Ticks(ctx, time.Duration(g.config.Slots.SlotMs)*time.Millisecond/beacon.TurnsPerSlot) {
		if g.config.Receiver.FarBehind() {
			g.topic.Leave()
		} else if err := g.topic.Rejoin(); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// Wait returns once no block is being published or reconstructed.
func (g *Gossip) Wait() {
	g.tasks.Wait()
	g.exchange.Close()
}

// Publish sends every peer a block of one of this node's validators. It does not block.
func (g *Gossip) Publish(ctx context.Context, block *beacon.Block) {
	g.tasks.Go(func() { g.publish(ctx, block) })
}

func (g *Gossip) publish(ctx context.Context, block *beacon.Block) {
	compact, err := g.compact(ctx, block)
	if err == nil && !compact.Whole() {
		compact.Seal, err = g.config.Signer.Sign(ctx, compact, block.Header.Proposer)
		g.exchange.Offer(block.Payload())
	}
	if err != nil {
		g.config.Logger.Warn("could not seal our block", "block", block.Header.Ref(), "why", err)
		return
	}
	if err := g.topic.Publish(ctx, wire.MustMarshal(compact)); err != nil && ctx.Err() == nil {
		g.config.Logger.Warn("could not publish our block", "block", block.Header.Ref(), "why", err)
	}
	if compactblock.HasParity(len(compact.ShortIDs)) {
		g.sendParity(ctx, block.Payload())
	}
}

// sendParity does nothing in a network without group aggregators, where blocks travel no faster than transfers.
func (g *Gossip) sendParity(ctx context.Context, payload *ledger.Block) {
	if g.config.Aggregators == nil || len(g.config.Aggregators()) == 0 {
		return
	}
	if payload.IsBlinded() {
		ctx, cancel := context.WithTimeout(ctx, compactWithin)
		defer cancel()
		read, err := g.config.Compact.Engine.ReadPayload(ctx, &engineapi.Excerpt{Payload: payload.Header.Hash()})
		if err != nil {
			return // Hosts will wait for the transfers.
		}
		payload = &read.Block
	}
	g.exchange.SendParity(payload, g.config.Aggregators())
}

// compact returns a block as it is to be gossiped, but for its seal.
func (g *Gossip) compact(ctx context.Context, block *beacon.Block) (*beacon.CompactBlock, error) {
	payload := block.Payload()
	if payload == nil {
		return &beacon.CompactBlock{Block: *block}, nil
	}
	if !payload.IsBlinded() {
		compact, shortIDs := compactblock.Compact(g.config.Compact.ChainID, payload)
		return &beacon.CompactBlock{Block: *block.WithPayload(&compact), ShortIDs: shortIDs}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, compactWithin)
	defer cancel()
	read, err := g.config.Compact.Engine.ReadPayload(ctx, &engineapi.Excerpt{Payload: block.Header.Payload, Compact: true})
	if err != nil {
		return nil, err
	}
	return &beacon.CompactBlock{Block: *block.WithPayload(&read.Block), ShortIDs: read.ShortIDs}, nil
}

// Fetch has a block fetched whole, unless reconstructing it should be quicker. The core asks again in each
// slot. A proposer can keep a reconstruction advancing that it will never let end, so only a busy line puts it off again.
func (g *Gossip) Fetch(block wire.Hash) {
	g.mu.Lock()
	r, filling := g.reconstructing[block]
	if filling {
		g.reconstructing[block] = reconstruction{payload: r.payload, putOff: true}
	}
	g.mu.Unlock()
	if waits := filling && (!r.putOff && g.exchange.Advancing(r.payload) || g.exchange.Flowing(r.payload)); !waits {
		g.config.Receiver.Fetch(block)
	}
}

func (g *Gossip) judge(ctx context.Context, from p2p.PeerID, encoded []byte) p2p.Verdict {
	select {
	case g.judging <- struct{}{}:
		defer func() { <-g.judging }()
	case <-ctx.Done():
		return p2p.Ignore
	}
	// A block is judged even if its sender has just been banned: any later copy will count as a duplicate.
	switch relay, err := g.receive(ctx, from, encoded); {
	case errors.Is(err, p2p.ErrMisbehaved):
		g.config.Logger.Debug("a peer gossiped a forged block", "peer", from, "why", err)
		return p2p.Reject
	case relay:
		return p2p.Accept
	default:
		return p2p.Ignore
	}
}

func (g *Gossip) receive(ctx context.Context, from p2p.PeerID, encoded []byte) (relay bool, err error) {
	compact, err := decodeCompact(encoded)
	if err != nil {
		return false, fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	if compact.Whole() {
		if relay, err = g.config.Receiver.Gossiped(ctx, from, &compact.Block); relay {
			g.push(encoded)
		}
		return relay, err
	}
	if compact.Block.Payload().Header.TimeMs != g.config.Slots.TurnStartMs(compact.Block.Header.Turn()) {
		return false, nil // It is invalid, and its time would let it crowd out newer blocks while it was filled.
	}
	if relay, err = g.config.Receiver.GossipedCompact(ctx, from, compact); relay {
		g.reconstruct(ctx, from, compact)
		g.exchange.Invite(compact.Block.Header.Payload, g.push(encoded))
		if g.config.Group != nil {
			g.exchange.PassParity(compact.Block.Header.Payload, shuffled(g.config.Group()))
		}
	}
	return relay, err
}

// push sends a block to as many of the targets as the budget allows, and returns those.
func (g *Gossip) push(encoded []byte) []p2p.PeerID {
	if g.config.Targets == nil {
		return nil
	}
	targets := slices.DeleteFunc(shuffled(g.config.Targets()), func(p2p.PeerID) bool { return !g.config.Compact.MayPush(len(encoded)) })
	if len(targets) > 0 {
		g.topic.Push(targets, encoded)
	}
	return targets
}

// shuffled returns a copy, so that a budget which runs out does not always leave out the same hosts.
func shuffled(hosts []p2p.PeerID) []p2p.PeerID {
	hosts = slices.Clone(hosts)
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

func decodeCompact(encoded []byte) (*beacon.CompactBlock, error) {
	compact, err := decodeAs[beacon.CompactBlock](encoded)
	switch payload := compact.Block.Payload(); {
	case err != nil:
		return nil, err
	case compact.Whole() != (compact.Seal == bls.Signature{}), payload == nil && !compact.Whole():
		return nil, errors.New("short ids, a seal and a payload must come together")
	case payload == nil:
		return compact, nil
	default:
		return compact, compactblock.Check(payload, compact.ShortIDs)
	}
}

// reconstruct does not wait. Rule 15 ("Limits") bounds how often it is called, and the exchange how many run at once.
func (g *Gossip) reconstruct(ctx context.Context, from p2p.PeerID, compact *beacon.CompactBlock) {
	block, receiver := compact.Block, g.config.Receiver
	hash := block.Header.Hash()
	needless := func() bool { return receiver.Needless(&block.Header) }
	backup := max(int(block.Header.Rank)-int(beacon.FirstRank), 0)
	finish := g.exchange.Begin(compactblock.Job{
		Block: block.Payload(), ShortIDs: compact.ShortIDs, Sender: from, Backup: backup, Needless: needless,
		MayBlind: backup <= blindedBackupsMax, HasRoom: receiver.HasRoom,
	})
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reconstructing[hash] = reconstruction{payload: block.Header.Payload}
	g.tasks.Go(func() {
		payload, err := finish(ctx)
		if err == nil {
			err = receiver.Reconstructed(ctx, block.WithPayload(payload))
		}
		g.mu.Lock()
		delete(g.reconstructing, hash)
		g.mu.Unlock()
		if errors.Is(err, ledger.ErrWrongBody) { // Two transfers share a short id, or the proposer lied.
			receiver.Fetch(hash)
		}
		if err != nil && ctx.Err() == nil && !needless() {
			g.config.Logger.Info("could not reconstruct a compact block; it will be fetched if it is needed",
				"block", block.Header.Ref(), "why", err)
		}
	})
}
