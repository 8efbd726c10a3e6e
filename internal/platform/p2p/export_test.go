package p2p

import (
	"io"
	"sync/atomic"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// HearGossipOnlyBy has a host take gossip by one protocol, and do nothing with it but count its bytes.
func (h *Host) HearGossipOnlyBy(only protocol.ID, bytes *atomic.Int64) {
	for _, name := range pubsub.GossipSubDefaultProtocols {
		h.libp2p.RemoveStreamHandler(name)
	}
	h.libp2p.SetStreamHandler(only, func(stream network.Stream) { _, _ = io.Copy(io.Discard, countingReader{stream, bytes}) })
}
