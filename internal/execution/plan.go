package execution

import (
	"context"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// watchNetwork offers the chain each new version of the network file. One that is refused changes nothing.
func (n *node) watchNetwork(ctx context.Context) {
	refusals := uint64(0)
	n.Home.WatchNetwork(ctx, n.stamp, func() {
		file, err := home.ReadNetwork(n.Home.NetworkFile())
		if err == nil && file.ChainID() != n.chain.ChainID() {
			err = fmt.Errorf("it is for chain %s, and this node follows %s",
				file.ChainID().Short(), n.chain.ChainID().Short())
		} else if err == nil {
			if err = n.chain.SetSettings(file.Handoff); err != nil {
				refusals++
				n.refusal.Store(&rest.Refusal{Number: refusals, Digest: file.Handoff.Digest(), Reason: err.Error()})
			}
		}
		if err != nil {
			n.Logger.Error("refused the changed network file, and kept the old settings", "why", err)
		}
	})
}

// planWarning says what peers claim about a plan that this node has missed. Anyone can make such a
// claim, so it changes nothing that the node does. But a node on the old rules can
// verify no finality, and this is all that it will ever hear.
func (n *node) planWarning() string {
	if n.chain.Status().Finalized != nil {
		return ""
	}
	all, digest, settled := n.peers.All(), n.chain.Digest(), 0
	for _, peer := range all {
		if peer.Digest != digest && peer.Finalized.Height > 0 {
			settled++
		}
	}
	// Nodes on the old rules keep most of their connections for each other, so a majority is too much to ask.
	const shareMin = 8
	if settled == 0 || settled*shareMin < len(all) {
		return ""
	}
	return fmt.Sprintf("%d of %d peers say that the network has switched to stake under another network file than "+
		"this node's. If so, this node is not on the real chain: get the current file from its publisher, and run "+
		"`larchmont network install` with it", settled, len(all))
}
