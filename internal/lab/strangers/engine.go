package strangers

import (
	"context"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The engine's requests and answers, as internal/execution/catchup defines them.
type (
	span struct {
		Newest wire.Hash
		Count  uint32
	}
	headerList struct {
		Headers []ledger.Header `ssz-max:"1024"`
	}
	blockList struct {
		Blocks []*ledger.Block `ssz-max:"64"`
	}
)

const (
	headersMax = 1024
	blocksMax  = 64
	forgedMax  = 32 * headersMax
)

// A falseEngine hears its peers' statuses, tells them lies, and serves the empty blocks that it has forged.
type falseEngine struct {
	*guise

	statuses        *p2p.Stream
	headers, blocks *p2p.Service
	heard           sync.Map // The last peers.Status of each peer.
	forged          *lru.Cache[wire.Hash, *ledger.Block]
}

// newFalseEngine waits for headerDelay before it sends forged headers, and for blockDelay before blocks.
func newFalseEngine(g *guise, headerDelay, blockDelay time.Duration) *falseEngine {
	e := &falseEngine{guise: g}
	e.forged, _ = lru.New[wire.Hash, *ledger.Block](forgedMax) // It fails only for a size below 1.
	e.statuses = g.host.Stream(p2p.StreamConfig{
		Name: "status/1", MessageBytesMax: anyBytesMax,
		Handle: func(from p2p.PeerID, encoded []byte) error {
			var status peers.Status
			if wire.Unmarshal(encoded, &status) == nil {
				e.heard.Store(from, status)
			}
			return nil
		},
	})
	e.headers = serve(g, "headers/1", func(ctx context.Context, _ p2p.PeerID, wanted *span) any {
		list := new(headerList)
		for _, block := range e.chainFrom(wanted.Newest, min(wanted.Count, headersMax)) {
			list.Headers = append(list.Headers, block.Header)
		}
		sleep(ctx, headerDelay)
		return list
	})
	e.blocks = serve(g, "blocks/1", func(ctx context.Context, _ p2p.PeerID, wanted *span) any {
		sleep(ctx, blockDelay)
		return &blockList{Blocks: e.chainFrom(wanted.Newest, min(wanted.Count, blocksMax))}
	})
	return e
}

func (e *falseEngine) chainFrom(newest wire.Hash, count uint32) (chain []*ledger.Block) {
	for len(chain) < int(count) {
		block, found := e.forged.Peek(newest)
		if !found {
			break
		}
		chain, newest = append(chain, block), block.Header.Parent
	}
	return chain
}

// lie keeps sending each peer its own last status, as change leaves it.
func (e *falseEngine) lie(ctx context.Context, change func(context.Context, p2p.PeerID, *peers.Status)) {
	e.atEachPeer(ctx, beat, func(ctx context.Context, peer p2p.PeerID) {
		if heard, found := e.heard.Load(peer); found {
			status := heard.(peers.Status)
			status.Terminals, status.Snapshots = slices.Clone(status.Terminals), slices.Clone(status.Snapshots)
			change(ctx, peer, &status)
			e.statuses.Send(peer, wire.MustMarshal(&status))
		}
	})
}

// header fetches a real header from a peer.
func (e *falseEngine) header(ctx context.Context, peer p2p.PeerID, block wire.Hash) (_ ledger.Header, found bool) {
	list := ask[headerList](ctx, e.headers, peer, &span{Newest: block, Count: 1})
	if list == nil || len(list.Headers) == 0 {
		return ledger.Header{}, false
	}
	return list.Headers[0], true
}

// forge makes an empty child of a header. A work block has difficulty 1, which every hash meets.
func (e *falseEngine) forge(parent ledger.Header, kind ledger.Kind, timeMs uint64) ledger.Header {
	block := emptyChild(parent, kind, timeMs)
	if kind == ledger.KindWork {
		block.Header.Difficulty, block.Header.TotalWork = 1, parent.TotalWork+1
	}
	e.forged.Add(block.Header.Hash(), block)
	return block.Header
}

func emptyChild(parent ledger.Header, kind ledger.Kind, timeMs uint64) *ledger.Block {
	block := &ledger.Block{Header: ledger.Header{
		Parent: parent.Hash(), Height: parent.Height + 1, TimeMs: timeMs, Kind: kind,
		StateRoot: parent.StateRoot, TotalWork: parent.TotalWork,
	}}
	if kind == ledger.KindStaked {
		block.Header.Version = parent.Version
	}
	block.CommitBody(nil)
	return block
}

func claimWork(status *peers.Status, tip ledger.Header) {
	status.Head, status.LastWork, status.Work = tip.Ref(), tip.Ref(), tip.TotalWork
}
