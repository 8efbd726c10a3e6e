package txgossip

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// bundlesStream carries nothing. By listing it among its protocols, a host says that it can decode bundles.
const bundlesStream = "bundles/1"

// spareOldPeer takes the bundles out of a message for the first release, which bans whoever sends one.
// Its legacy miners outlast the change of version, and still have clients' transfers to pass on.
func (r *Gossip) spareOldPeer(e plumtree.Envelope) {
	isBundle := func(p plumtree.Push) bool { return ledger.EncodesBundle(p.Encoded) }
	if to := p2p.PeerID(e.To); slices.ContainsFunc(e.Message.Pushes, isBundle) && r.stream.ListedBy(to) && !r.bundles.ListedBy(to) {
		e.Message.Pushes = slices.DeleteFunc(e.Message.Pushes, isBundle)
	}
}
