package peers

import (
	"context"
	"errors"
	"log/slog"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// BlocksTopic carries beacon blocks with their payloads.
	BlocksTopic = "beacon-blocks/1"
	// blocksPerSlot and blocksBurst limit what is taken from each peer. An honest one relays at most
	// two blocks a slot, but a stalled link can deliver many slots' worth at once.
	blocksPerSlot = 8
	blocksBurst   = 64
	// judgingMax bounds the decoded blocks in memory, and the cores that a flood can take.
	judgingMax = 4
)

// GossipConfig says what becomes of the blocks that peers gossip.
type GossipConfig struct {
	Host   *p2p.Host // Not yet running.
	Slots  beacon.Clock
	Logger *slog.Logger
	// OnBlock reports whether to relay a block. An error that wraps [p2p.ErrMisbehaved] bans the peer.
	OnBlock func(ctx context.Context, from p2p.PeerID, block *beacon.Block) (relay bool, err error)
}

// Gossip spreads blocks.
type Gossip struct {
	config  GossipConfig
	topic   *p2p.Topic
	judging chan struct{}
}

// JoinGossip subscribes the host to blocks.
func JoinGossip(config GossipConfig) (_ *Gossip, err error) {
	g := &Gossip{config: config, judging: make(chan struct{}, judgingMax)}
	g.topic, err = config.Host.Join(p2p.TopicConfig{
		Name: BlocksTopic, MessageBytesMax: beacon.BlockBytesMax,
		PerSecond: blocksPerSlot * 1000 / float64(config.Slots.SlotMs), Burst: blocksBurst,
		Handle: g.judge,
	})
	return g, err
}

// Publish sends a block to every peer.
func (g *Gossip) Publish(ctx context.Context, block *beacon.Block) {
	encoded, err := wire.Marshal(block)
	if err == nil {
		err = g.topic.Publish(ctx, encoded)
	}
	if err != nil && ctx.Err() == nil {
		g.config.Logger.Warn("could not publish our block", "block", block.Header.Ref(), "why", err)
	}
}

func (g *Gossip) judge(ctx context.Context, from p2p.PeerID, encoded []byte) p2p.Verdict {
	select {
	case g.judging <- struct{}{}:
		defer func() { <-g.judging }()
	case <-ctx.Done():
		return p2p.Ignore
	}
	if g.config.Host.Banned(from) { // For something that it sent just before this.
		return p2p.Ignore
	}
	block := new(beacon.Block)
	if wire.Unmarshal(encoded, block) != nil {
		return p2p.Reject
	}
	switch relay, err := g.config.OnBlock(ctx, from, block); {
	case errors.Is(err, p2p.ErrMisbehaved):
		g.config.Logger.Debug("a peer gossiped a forged block", "peer", from, "why", err)
		return p2p.Reject
	case relay:
		return p2p.Accept
	default:
		return p2p.Ignore
	}
}
