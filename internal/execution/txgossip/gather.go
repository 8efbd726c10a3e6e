package txgossip

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// A transfer that is several hops from the proposer misses blocks that it could have made. So a node
// that is about to propose asks hosts that are not its peers to send it their clients' transfers. In a
// small network that is every host. In a large one it is a sample, and they and its peers also send what
// they hear early: some one of them hears nearly every transfer within two hops. Nothing depends on
// it: whatever is gathered also comes by gossip.
const (
	// dialAhead allows for a handshake on a slow link, and askAhead for a round trip.
	dialAhead = 20 * time.Second
	askAhead  = 4 * time.Second
	askEvery  = time.Second

	// A request is the time of the proposal, little-endian, or zero if only clients' transfers are wanted.
	askBytes = 8
)

// gather asks around before each of this node's proposals, until ctx ends.
func (r *Gossip) gather(ctx context.Context) {
	protected := map[p2p.PeerID]func(){}
	for range await.Ticks(ctx, askEvery) {
		proposalMs := r.config.NextProposalMs()
		ahead := r.config.Clock.Until(proposalMs)
		if proposalMs == 0 || ahead <= -askEvery || ahead >= dialAhead {
			r.config.Host.ProtectOnly(protected, nil)
			continue
		}
		sources := r.config.Host.Strangers(plumtree.SourcesMax)
		r.config.Host.ProtectOnly(protected, sources)
		if ahead < askAhead {
			r.ask(sources, proposalMs)
		}
	}
	r.config.Host.ProtectOnly(protected, nil)
}

func (r *Gossip) ask(sources []p2p.PeerID, proposalMs uint64) {
	request := make([]byte, askBytes)
	if len(sources) > plumtree.SourcesAllMax {
		binary.LittleEndian.PutUint64(request, proposalMs)
	}
	for _, id := range slices.Concat(sources, r.config.Host.Peers()) {
		if r.config.Host.Connected(id) {
			r.asks.Send(id, request)
		}
	}
}

func (r *Gossip) receiveAsk(from p2p.PeerID, request []byte) error {
	if len(request) != askBytes {
		return fmt.Errorf("%w: a request for transfers has %d bytes, not %d", p2p.ErrMisbehaved, len(request), askBytes)
	}
	proposalMs, clockMs := binary.LittleEndian.Uint64(request), r.config.Clock.NowMs()
	aheadMs := min(max(proposalMs, clockMs)-clockMs, uint64(dialAhead.Milliseconds()))
	subnet, _ := r.config.Host.Origin(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	r.router.Asked(nowMs, plumtree.Peer(from), subnet, nowMs+aheadMs)
	return nil
}
