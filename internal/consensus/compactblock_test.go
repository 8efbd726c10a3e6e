package consensus_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/consensus"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fillPools gives each node enough transfers for its blocks to go short, and a few that only it has.
func (c *cluster) fillPools() {
	for i, n := range c.nodes {
		pool := make([]ledger.Transfer, compactblock.WholeMax+10)
		for j := range pool {
			pool[j].Amount = ledger.Amount(i + j)
		}
		n.Change(func(s *engineState) { s.Pool = pool })
	}
}

// withholder keeps its node's blocks to itself.
type withholder struct {
	consensus.Outbox

	blocks chan *beacon.Block
}

func (w withholder) PublishBlock(block *beacon.Block) {
	select {
	case w.blocks <- block:
	default:
	}
}

// stranger joins the blocks' topic as a peer of one node, and serves nothing.
func (c *cluster) stranger(n *node, hear func(message []byte)) *p2p.Topic {
	config := p2ptest.Config(n.host.Load())
	config.ChainID, config.Layer = c.file.ChainID(), string(home.ConsensusPart)
	host := p2ptest.New(c, config)
	topic, err := host.Join(p2p.TopicConfig{Name: peers.BlocksTopic, Handle: func(_ context.Context, _ p2p.PeerID, message []byte) p2p.Verdict {
		hear(message)
		return p2p.Ignore
	}})
	c.must(err)
	p2ptest.Start(c, host.Run)
	p2ptest.Await(c, "the stranger has a peer", func() bool { return len(topic.Peers()) > 0 })
	return topic
}

func TestAWithheldBlockIsRelayedIncompleteAndIsNeverExecutedWhileOthersAreFinalized(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.fillPools()
		honest, cheat, made := c.nodes[:2], c.nodes[2], make(chan *beacon.Block, 1)
		cheat.config.WrapOutbox = func(next consensus.Outbox) consensus.Outbox { return withholder{next, made} }
		c.start(c.nodes...)
		c.awaitSettling(honest...)

		var relayed atomic.Bool
		const mark = 77
		c.stranger(honest[0], func(message []byte) {
			var outline beacon.CompactBlock
			if wire.Unmarshal(message, &outline) == nil && outline.Block.Header.Signal[0] == mark && outline.Block.Header.Signal[1] == 0 {
				relayed.Store(true)
			}
		})
		topic, secret := c.stranger(honest[0], func([]byte) {}), bls.KeyFromSeed([32]byte{2})
		id := beacon.NewID(c.file.ChainID(), c.file.Beacon())
		var withheld []wire.Hash
		for !relayed.Load() { // Until the gossip mesh has formed.
			outline := beacon.CompactBlock{Block: *<-made}
			if outline.Block.Payload() == nil {
				continue
			}
			payload := *outline.Block.Payload()
			payload.Body.Transfers = append([]ledger.Transfer{{Fee: 1}}, payload.Body.Transfers...) // Nobody has that one.
			payload.Header.BodyHash = payload.Body.Hash()
			header := &outline.Block.Header
			header.Payload, header.Signal = payload.Header.Hash(), wire.Hash{mark}
			payload, outline.ShortIDs = compactblock.Compact(c.file.ChainID(), &payload)
			root := header.Root(id)
			outline.Block.Payloads, outline.Block.Signature = []ledger.Block{payload}, secret.Sign(root[:])
			root = outline.Root(id)
			outline.Seal, withheld = secret.Sign(root[:]), append(withheld, header.Payload)
			c.must(topic.Publish(t.Context(), wire.MustMarshal(&outline)))
		}

		for range 3 {
			c.awaitSettling(honest...)
		}
		for _, n := range honest {
			n.Change(func(s *engineState) {
				for _, hash := range withheld {
					if _, offered := s.Payloads[hash]; offered {
						t.Error("an engine was given a withheld payload")
					}
				}
			})
		}
	})
}
