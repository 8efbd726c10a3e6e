package aggregation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// hubStream carries the address of the sender's engine. Package route says what a hub is for.
	hubStream       = "hub/1"
	addressBytesMax = 512
	// matesStream carries those of the other hubs of the sender's group, with a space between. A node without validators hears from one only.
	matesStream   = "hub-mates/1"
	matesBytesMax = engineapi.HubMatesMax * (addressBytesMax + 1)
	// An address is repeated every hubSlots, and lapses after twice that.
	hubSlots = 8
)

// Hubs are addresses of engines, for this node's engine to use.
type Hubs struct {
	engineapi.Hubs

	// Aggregators are the consensus processes beside those engines, with their places in their groups. They have dialled
	// this node if it is about to propose.
	Aggregators map[p2p.PeerID]int
}

// A hubWord has an address, or else mates.
type hubWord struct {
	from    route.Peer
	address string
	mates   []string
	place   int // Its sender's, which the loop looks up.
	at      time.Time
}

// hubBook is what the loop has heard and said of hubs.
type hubBook struct {
	heard  map[route.Peer]hubWord
	toldAt map[route.Peer]time.Time
	mates  hubWord  // The last from this node's own hub.
	told   []string // This node's mates, as it last told them.
}

func (c *Collector) receiveHub(from p2p.PeerID, address []byte) error {
	if _, err := p2p.AddressPeer(string(address)); err != nil {
		return err
	}
	c.passOn(hubWord{from: route.Peer(from), address: string(address), at: time.Now()})
	return nil
}

func (c *Collector) receiveMates(from p2p.PeerID, message []byte) error {
	mates := strings.Fields(string(message))
	if len(mates) > engineapi.HubMatesMax {
		return fmt.Errorf("%w: a hub has %d mates at most, not %d", p2p.ErrMisbehaved, engineapi.HubMatesMax, len(mates))
	}
	for _, address := range mates {
		if _, err := p2p.AddressPeer(address); err != nil {
			return err
		}
	}
	c.passOn(hubWord{from: route.Peer(from), mates: mates, at: time.Now()})
	return nil
}

func (c *Collector) passOn(word hubWord) {
	select {
	case c.hubWords <- word:
	case <-c.stopped:
	}
}

func (l *loop) hearHub(word hubWord) {
	switch place, mayBeHub := l.router.HubPlace(word.from); {
	case word.address != "" && mayBeHub:
		word.place = place
		l.book.heard[word.from] = word
	case word.address == "" && word.from == l.router.OwnHub():
		l.book.mates = word
	}
}

// tendHubs tells this node's users where its engine is, and returns the hubs that it knows.
func (l *loop) tendHubs() (hubs Hubs) {
	every := hubSlots * time.Duration(l.config.Slots.SlotMs) * time.Millisecond
	maps.DeleteFunc(l.book.toldAt, func(_ route.Peer, at time.Time) bool { return time.Since(at) >= every })
	maps.DeleteFunc(l.book.heard, func(_ route.Peer, word hubWord) bool { return time.Since(word.at) >= 2*every })
	hubs.Aggregators = map[p2p.PeerID]int{}
	for _, word := range l.book.heard {
		hubs.All, hubs.Aggregators[p2p.PeerID(word.from)] = append(hubs.All, word.address), word.place
	}
	slices.Sort(hubs.All)
	own := l.router.OwnHub()
	hubs.Hub = l.book.heard[own].address
	// A host hears from all its group's aggregators itself.
	for _, mate := range l.router.GroupHubs() {
		if word, heard := l.book.heard[mate]; heard && mate != own && len(hubs.HubMates) < engineapi.HubMatesMax {
			hubs.HubMates = append(hubs.HubMates, word.address)
		}
	}
	if hubs.HubMates == nil && time.Since(l.book.mates.at) < 2*every {
		hubs.HubMates = l.book.mates.mates
	}
	if address := l.config.EngineAddress; address != nil && address() != "" {
		hubs.IsHub = l.router.IsHub()
		l.tellUsers(address(), hubs.HubMates)
	}
	return hubs
}

func (l *loop) tellUsers(address string, mates []string) {
	changed := !slices.Equal(mates, l.book.told)
	l.book.told = mates
	for _, user := range l.router.HubUsers() {
		_, told := l.book.toldAt[user]
		id := p2p.PeerID(user)
		if told && !changed || !l.hubs.ListedBy(id) {
			continue
		}
		if !told {
			l.book.toldAt[user] = time.Now()
			l.hubs.Send(id, []byte(address))
		}
		if l.router.Informs(user) && l.mates.ListedBy(id) {
			l.mates.Send(id, []byte(strings.Join(mates, " ")))
		}
	}
}
