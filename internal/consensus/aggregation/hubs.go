package aggregation

import (
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// hubStream carries the address of the sender's engine. Package route says what a hub is for.
	hubStream       = "hub/1"
	addressBytesMax = 512
	// An address is repeated every hubSlots, and lapses after twice that.
	hubSlots = 8
)

// Hubs are addresses of engines, for this node's engine to use.
type Hubs struct {
	Own string   // Where to send its clients' transfers, or empty.
	All []string // Where to gather transfers before a proposal.
	// Aggregators are the consensus processes beside those engines. They have dialled this node if it is about to propose.
	Aggregators []p2p.PeerID
}

type hubWord struct {
	from    route.Peer
	address string
	at      time.Time
}

// hubBook is what the loop has heard and said of hubs.
type hubBook struct {
	heard  map[route.Peer]hubWord
	toldAt map[route.Peer]time.Time
}

func (c *Collector) receiveHub(from p2p.PeerID, address []byte) error {
	if _, err := p2p.AddressPeer(string(address)); err != nil {
		return err
	}
	select {
	case c.hubWords <- hubWord{from: route.Peer(from), address: string(address), at: time.Now()}:
	case <-c.stopped:
	}
	return nil
}

func (l *loop) hearHub(word hubWord) {
	if l.router.MayBeHub(word.from) {
		l.book.heard[word.from] = word
	}
}

// tendHubs tells this node's users where its engine is, and returns the hubs that it knows.
func (l *loop) tendHubs() (hubs Hubs) {
	every := hubSlots * time.Duration(l.config.Slots.SlotMs) * time.Millisecond
	maps.DeleteFunc(l.book.toldAt, func(_ route.Peer, at time.Time) bool { return time.Since(at) >= every })
	maps.DeleteFunc(l.book.heard, func(_ route.Peer, word hubWord) bool { return time.Since(word.at) >= 2*every })
	if address := l.config.EngineAddress; address != nil && address() != "" {
		for _, user := range l.router.HubUsers() {
			if _, told := l.book.toldAt[user]; !told && l.hubs.ListedBy(p2p.PeerID(user)) {
				l.book.toldAt[user] = time.Now()
				l.hubs.Send(p2p.PeerID(user), []byte(address()))
			}
		}
	}
	for _, word := range l.book.heard {
		hubs.All, hubs.Aggregators = append(hubs.All, word.address), append(hubs.Aggregators, p2p.PeerID(word.from))
	}
	slices.Sort(hubs.All)
	hubs.Own = l.book.heard[l.router.OwnHub()].address
	return hubs
}
