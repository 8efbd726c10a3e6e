package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// A transfer that is two hops from the proposer misses blocks that it could have made in one. So
// in a small network a node that is about to propose asks the hosts that are not its peers to send
// it their clients' transfers too. Nothing depends on it: whatever is gathered also comes by relay.
const (
	// sourcesMax is the most hosts that a proposer asks. If it knows more it asks none, since a
	// sample would bring too few transfers to shorten the longest waits.
	sourcesMax = 48
	// gatherersMax bounds the links that others can add to a node by asking, which anyone may.
	gatherersMax = 16

	// dialAhead allows for a handshake on a slow link, and askAhead for a round trip.
	dialAhead = 20 * time.Second
	askAhead  = 4 * time.Second
	askEvery  = time.Second
	askLasts  = 3 * time.Second
)

// gather asks around before each of this node's proposals, until ctx ends.
func (r *Relay) gather(ctx context.Context) {
	held := map[p2p.PeerID]func(){}
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			r.hold(held, nil)
			return
		case <-ticker.C:
		}
		var sources []p2p.PeerID
		proposalMs := r.config.NextProposalMs()
		ahead := r.config.Clock.Until(proposalMs)
		if proposalMs != 0 && ahead > -askEvery && ahead < dialAhead {
			sources = r.config.Host.Strangers(sourcesMax)
		}
		r.hold(held, sources)
		for _, id := range sources {
			if ahead < askAhead && r.config.Host.Connected(id) {
				r.asks.Send(id, nil)
			}
		}
	}
}

// hold keeps connections to exactly these hosts.
func (r *Relay) hold(held map[p2p.PeerID]func(), wanted []p2p.PeerID) {
	for id, release := range held {
		if !slices.Contains(wanted, id) {
			release()
			delete(held, id)
		}
	}
	for _, id := range wanted {
		if held[id] == nil {
			held[id] = r.config.Host.Protect(id)
		}
	}
}

// receiveAsk takes a request, which is an empty message.
func (r *Relay) receiveAsk(from p2p.PeerID, message []byte) error {
	if len(message) > 0 {
		return fmt.Errorf("%w: a request for transfers has no content", p2p.ErrMisbehaved)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLapsed()
	if _, known := r.gatherers[from]; known || len(r.gatherers) < gatherersMax {
		r.gatherers[from] = time.Now().Add(askLasts)
	}
	return nil
}

// currentGatherers returns those who have lately asked and, not being peers, would get nothing otherwise.
func (r *Relay) currentGatherers() []p2p.PeerID {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetLapsed()
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.gatherers)), func(id p2p.PeerID) bool { return r.links[id] != nil })
}

// forgetLapsed requires mu.
func (r *Relay) forgetLapsed() {
	now := time.Now()
	maps.DeleteFunc(r.gatherers, func(_ p2p.PeerID, lapsesAt time.Time) bool { return lapsesAt.Before(now) })
}
