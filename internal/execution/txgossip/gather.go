package txgossip

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// A transfer that is several hops from the proposer misses blocks that it could have made. So a node
// that is about to propose asks hosts that are not its peers to send it their clients' transfers. In a
// small network that is every host. In a large one it is a sample, and they and its peers also send what
// they hear early: some one of them hears nearly every transfer within two hops. In the largest, the sample
// includes the hubs, three of which hear each transfer in a single hop. Nothing depends on
// it: whatever is gathered also comes by gossip.
const (
	// dialAhead allows for a handshake on a slow link, and askAhead for a round trip.
	dialAhead = 20 * time.Second
	askAhead  = 4 * time.Second
	askEvery  = time.Second

	// A request is the time of the proposal, little-endian. Its top bit says that only clients' transfers are wanted.
	askBytes = 8
	ownOnly  = 1 << 63
)

// gather keeps in touch with this node's hubs, and asks around before each of its proposals, until ctx ends.
func (r *Gossip) gather(ctx context.Context) {
	protected := map[p2p.PeerID]func(){}
	defer r.config.Host.ProtectOnly(protected, nil)
	var subscribed subscription
	for range await.Ticks(ctx, askEvery) {
		var hubs engineapi.Hubs
		if r.config.Hubs != nil {
			hubs = r.config.Hubs()
		}
		own, proposalMs := r.tendHubs(hubs, &subscribed), r.config.NextProposalMs()
		ahead := r.config.Clock.Until(proposalMs)
		// Under a backlog the block will be full without asking, and each stranger costs a handshake.
		if proposalMs == 0 || r.backlogged() || ahead <= -askEvery || ahead >= dialAhead {
			r.config.Host.ProtectOnly(protected, own)
			continue
		}
		sources := r.sources(r.locate(hubs.All))
		r.config.Host.ProtectOnly(protected, append(own, sources...))
		if ahead < askAhead {
			r.ask(sources, proposalMs)
		}
	}
}

// locate makes hosts ready to be dialled, and passes over what is no other host's address.
func (r *Gossip) locate(addresses []string) (hosts []p2p.PeerID) {
	for _, address := range addresses {
		id, err := p2p.AddressPeer(address)
		if err != nil || id == r.config.Host.ID() {
			continue
		}
		if hosts = append(hosts, id); !r.config.Host.Connected(id) { // A hub could name a peer of ours, at a false place.
			_, _ = r.config.Host.Learn(address) // It has just been parsed.
		}
	}
	return hosts
}

// sources adds strangers to the hubs. Anyone can find the hubs and crowd them, so they never replace over half of those.
func (r *Gossip) sources(hubs []p2p.PeerID) []p2p.PeerID {
	return append(hubs, r.config.Host.Strangers(max(plumtree.SourcesMax-len(hubs), plumtree.SourcesMax/2))...)
}

func (r *Gossip) ask(sources []p2p.PeerID, proposalMs uint64) {
	if len(sources) <= plumtree.SourcesAllMax {
		proposalMs |= ownOnly
	}
	request := binary.LittleEndian.AppendUint64(nil, proposalMs)
	hosts := slices.Concat(sources, r.config.Host.Peers())
	slices.Sort(hosts)
	for _, id := range slices.Compact(hosts) {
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
	asked := r.router.Asked
	if proposalMs&ownOnly != 0 {
		asked = r.router.AskedForOwn
	}
	aheadMs := min(max(proposalMs&^ownOnly, clockMs)-clockMs, uint64(dialAhead.Milliseconds()))
	subnet, _ := r.config.Host.Origin(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	asked(nowMs, plumtree.Peer(from), subnet, nowMs+aheadMs)
	return nil
}
