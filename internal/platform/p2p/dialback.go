package p2p

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// A host that gets no calls may be behind a firewall, or only in a network where everyone has enough peers. So it asks
// peers to dial it, as in libp2p's AutoNAT. Unlike there, the answer says nothing: the asker sees the call for itself, and
// so cannot use the service to scan another's network.
const (
	// dialBackEvery is how often a host with no recent call asks one peer.
	dialBackEvery = 15 * time.Second
	// callVouchesFor is how long one call shows that the host can be dialled.
	callVouchesFor = 30 * time.Minute
	// dialBacksMin must all bring no call, so that one lost packet or idle peer raises no alarm.
	dialBacksMin = 3
	// dialBackTakes is how long every answer takes, whatever became of the dial.
	dialBackTakes    = 10 * time.Second
	dialBackBytesMax = 512
)

type dialBack struct {
	service *Service
	called  atomic.Bool  // Since the last look.
	inVain  atomic.Int32 // Dials that peers have made since the last call.
}

// Unreachable reports whether peers have tried to dial the host at its [Host.Address], and none has got through.
func (h *Host) Unreachable() bool { return h.dialBack.inVain.Load() >= dialBacksMin }

func (h *Host) openDialBack() {
	h.libp2p.Network().Notify(&network.NotifyBundle{ConnectedF: func(_ network.Network, conn network.Conn) {
		if conn.Stat().Direction == network.DirInbound {
			h.dialBack.called.Store(true)
		}
	}})
	h.dialBack.service = h.Serve(ServiceConfig{
		Name: "dial-back/1", RequestBytesMax: dialBackBytesMax,
		PerSecond: 1 / dialBackEvery.Seconds(), Burst: 1, ConcurrentMax: placesMin, Handle: h.answerDialBack,
	})
}

// checkReach keeps [Host.Unreachable] true to the facts, until the host closes.
func (h *Host) checkReach() {
	var vouchedUntil time.Time
	for d := &h.dialBack; await.Sleep(h.life, dialBackEvery); {
		if d.called.Swap(false) {
			d.inVain.Store(0)
			vouchedUntil = time.Now().Add(callVouchesFor)
		}
		if time.Now().Before(vouchedUntil) {
			continue
		}
		chosen := slices.DeleteFunc(h.Peers(), func(id PeerID) bool { return !h.Chose(id) })
		if len(chosen) == 0 {
			continue
		}
		// A peer that is busy, or too old to know the service, has not tried.
		_, err := d.service.Request(h.life, chosen[rand.N(len(chosen))], []byte(h.Address()))
		if err == nil && !d.called.Load() {
			d.inVain.Store(min(d.inVain.Load()+1, dialBacksMin))
		}
	}
}

func (h *Host) answerDialBack(ctx context.Context, from PeerID, address []byte) ([]byte, error) {
	asker, err := parseContact(string(address))
	if err != nil || asker.id != from {
		return nil, fmt.Errorf("%w: it asked to be dialled at an address that is not its own", ErrMisbehaved)
	}
	// The swarm would return the connection that it has, so this goes to its transport.
	carrier := h.libp2p.Network().(*swarm.Swarm).TransportForDialing(asker.location)
	if carrier == nil || !h.isPeer(from) {
		return nil, ErrRefused
	}
	ctx, cancel := context.WithTimeout(ctx, dialBackTakes)
	defer cancel()
	if h.reach.allows(ctx, from, asker.location) { // Otherwise the asker rightly learns that this host cannot reach it.
		if conn, err := carrier.Dial(ctx, asker.location, from); err == nil {
			_ = conn.Close()
		}
	}
	<-ctx.Done()
	return nil, nil
}
