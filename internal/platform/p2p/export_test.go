package p2p

import (
	"io"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	ma "github.com/multiformats/go-multiaddr"
	"google.golang.org/protobuf/encoding/protodelim"
)

// HearGossipOnlyBy has a host take gossip by one protocol, and do nothing with it but count its bytes.
func (h *Host) HearGossipOnlyBy(only protocol.ID, bytes *atomic.Int64) {
	for _, name := range pubsub.GossipSubDefaultProtocols {
		h.libp2p.RemoveStreamHandler(name)
	}
	h.libp2p.SetStreamHandler(only, func(stream network.Stream) { _, _ = io.Copy(io.Discard, countingReader{stream, bytes}) })
}

// Greet asks another host to take this one, which need not be running, as a peer.
func (h *Host) Greet(other *Host) { _, _ = h.sayHello(other.self) }

// Relocate replaces the address that is on file for another host, as that host can by announcing one.
func (h *Host) Relocate(id PeerID, location string) {
	h.libp2p.Peerstore().ClearAddrs(id)
	h.libp2p.Peerstore().AddAddr(id, ma.StringCast(location), time.Hour)
}

// SendGossipPacket writes a packet on a stream of its own.
func (h *Host) SendGossipPacket(to PeerID, packet *pubsubpb.RPC) {
	if stream, err := h.open(h.life, to, pubsub.GossipSubID_v13); err == nil {
		_, _ = protodelim.MarshalTo(stream, packet)
	}
}

// AskAndNotRead sends an empty request, reads only the answer's status, and returns whether it was begun. The caller hangs up.
func (h *Host) AskAndNotRead(to PeerID, service string) (begun bool, hangUp func()) {
	stream, err := h.open(h.life, to, h.protocol(service))
	if err != nil {
		return false, func() {}
	}
	var status [1]byte
	if _, err = stream.Write(appendFrame(nil, nil)); err == nil {
		_, err = stream.Read(status[:])
	}
	return err == nil && status[0] == statusOK, func() { _ = stream.Reset() }
}

// ResetGossipTo ends the stream on which gossip is sent to a host, and leaves the connection open.
func (h *Host) ResetGossipTo(id PeerID) {
	if stream, found := h.audience.streams.Load(id); found {
		_ = stream.(*audienceStream).Reset()
	}
}

// CloseIdleTransients does what a running host does every few seconds.
func (h *Host) CloseIdleTransients() { (&manager{Host: h}).closeIdleTransients() }
