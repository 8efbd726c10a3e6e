package strangers

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/security/noise"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	fillCount = 124
	fillBytes = 4 << 20
)

// fillStreams opens all the streams that it can to one target, on protocols that are read slowly, and
// writes until each stream's window is full. What a node has not read yet, it holds in memory.
func fillStreams(ctx context.Context, s *stranger) {
	target := s.Targets[rand.N(len(s.Targets))]
	for layer, slow := range map[home.Part]protocol.ID{
		home.EnginePart: "/larchmont/gather/2", home.ConsensusPart: "/larchmont/beacon-eras/1",
	} {
		victim, err := peer.AddrInfoFromString(target.address(layer))
		if err != nil {
			continue
		}
		raw, err := s.rawHost(layer)
		if err != nil {
			continue
		}
		s.tasks.Go(func() {
			defer func() { _ = raw.Close() }()
			if raw.Connect(ctx, *victim) == nil {
				s.note(target.Node, "connections accepted")
				s.fill(ctx, raw, victim.ID, slow)
			}
			<-ctx.Done()
		})
	}
	s.every(ctx, siegeLasts, s.retire)
}

func (s *stranger) fill(ctx context.Context, raw host.Host, victim peer.ID, name protocol.ID) {
	// Each of these is a well-formed message of eight bytes, so none earns a ban.
	messages := bytes.Repeat([]byte{8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, fillBytes/12)
	for i := 0; i < fillCount && sleep(ctx, 2*time.Millisecond); i++ {
		if stream, err := raw.NewStream(ctx, victim, name); err == nil {
			s.tasks.Go(func() { _, _ = stream.Write(messages) })
		}
	}
}

// rawHost is plain libp2p, since the node's own package would not misuse streams so.
func (s *stranger) rawHost(layer home.Part) (host.Host, error) {
	seed := identity(s.number)
	key, _, err := crypto.GenerateEd25519Key(bytes.NewReader(seed[:]))
	if err != nil {
		return nil, err
	}
	carrier := libp2p.DefaultTransports
	if s.sockets != nil {
		carrier = libp2p.Transport(func(upgrader transport.Upgrader, limits network.ResourceManager) transport.Transport {
			return p2p.TransportOver(s.sockets, upgrader, limits)
		})
	}
	return libp2p.New(libp2p.Identity(key), carrier, libp2p.NoListenAddrs, libp2p.DisableMetrics(),
		libp2p.ResourceManager(&network.NullResourceManager{}),
		libp2p.Security(fmt.Sprintf("/larchmont/%x/%s/noise", [32]byte(s.ChainID), layer), noise.New))
}
