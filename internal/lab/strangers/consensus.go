package strangers

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The consensus layer's requests and answers, as internal/consensus/peers defines them.
type (
	rangeRequest struct {
		FromHeight uint64
		Count      uint32
	}
	rangeAnswer struct {
		Blocks        [][]byte      `ssz-max:"64,7225344"`
		Finalizations []beacon.Vote `ssz-max:"1"`
	}
	checkpointRequest struct{ AboveHeight uint64 }
)

// A falseBeacon gives every peer one status, whether asked or not, and keeps what they answer.
type falseBeacon struct {
	*guise

	heard sync.Map // The last *peers.Status of each peer.
}

func newFalseBeacon(ctx context.Context, g *guise, claim func() *peers.Status) *falseBeacon {
	b := &falseBeacon{guise: g}
	statuses := serve(g, "beacon-status/1", func(context.Context, p2p.PeerID, *peers.Status) any { return claim() })
	g.atEachPeer(ctx, beat, func(ctx context.Context, peer p2p.PeerID) {
		if theirs := ask[peers.Status](ctx, statuses, peer, claim()); theirs != nil {
			b.heard.Store(peer, theirs)
		}
	})
	return b
}

// leader returns the peer that has finalized the most, and how much.
func (b *falseBeacon) leader() (leader p2p.PeerID, finalizedHeight uint64) {
	b.heard.Range(func(peer, heard any) bool {
		if height := heard.(*peers.Status).FinalizedHeight; height >= finalizedHeight {
			leader, finalizedHeight = peer.(p2p.PeerID), height
		}
		return true
	})
	return leader, finalizedHeight
}

// boast claims a head far beyond anybody's, and blocks from a height on.
func boast(oldestHeight uint64) func() *peers.Status {
	return func() *peers.Status {
		return &peers.Status{
			TimeMs: uint64(time.Now().UnixMilli()), Head: wire.Hash{1}, HeadHeight: 1 << 50,
			HeadPosition: beacon.Position{Era: 1 << 40}, OldestHeight: oldestHeight, Vouches: true,
		}
	}
}
