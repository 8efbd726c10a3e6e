package txgossip

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// In a large network each node sends its clients' transfers to the hubs of one group, and subscribes to one of those. Hubs pass
// them up to the coming proposers (gather.go), and down to their users (plumtree/carry.go).
const (
	subscribeStream = "hub-subscribe/1"
	// subscribeEvery lets one request be lost.
	subscribeEvery = plumtree.SubscriptionMs * time.Millisecond * 2 / 5
)

// A subscription is the last request that this node made of a hub.
type subscription struct {
	hub p2p.PeerID
	at  time.Time
}

// tendHubs tells the router of the node's hubs and users, and returns the hubs to stay connected to.
func (r *Gossip) tendHubs(hubs engineapi.Hubs, last *subscription) []p2p.PeerID {
	own, host := r.locate([]string{hubs.Hub}), r.config.Host
	// Under a backlog blocks hold only transfers that have had time to spread.
	wanted, needless := own, r.backlogged()
	if !needless {
		wanted = slices.Concat(own, r.locate(hubs.HubMates[:min(len(hubs.HubMates), engineapi.HubMatesMax)]))
	}
	if len(own) == 0 || !host.Connected(own[0]) {
		*last = subscription{}
	} else if due := own[0] != last.hub || time.Since(last.at) >= subscribeEvery; due && !r.behind() && r.subscriptions.ListedBy(own[0]) {
		r.subscriptions.Send(own[0], nil)
		*last = subscription{own[0], time.Now()}
	}
	var connected []plumtree.Peer
	for _, id := range wanted {
		if host.Connected(id) {
			connected = append(connected, plumtree.Peer(id))
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.router.SetHubs(connected...)
	r.router.ServeAsHub(hubs.IsHub && !needless)
	for _, id := range r.router.Users() {
		// Each message would have a lost user dialled. And if it is this hub's line that is full, it should shed its users first.
		if user := p2p.PeerID(id); !host.Connected(user) || host.IsClogged(user) {
			r.router.Unsubscribe(id)
		}
	}
	r.count.hubs.Set(float64(len(connected)))
	r.count.users.Set(float64(len(r.router.Users())))
	return wanted
}

func (r *Gossip) receiveSubscription(from p2p.PeerID, _ []byte) error {
	subnet, _ := r.config.Host.Origin(from)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.router.Subscribed(r.nowMs(), plumtree.Peer(from), subnet)
	return nil
}
