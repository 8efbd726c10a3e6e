package fairshare

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// A party yields even its only place to one that has lately sat for turnLasts less. Few requests last
	// longer, so that parties which each ask once do not displace one another.
	turnLasts = 30 * time.Second
	// Half of a party's time in places is forgotten in each satHalfLife.
	satHalfLife = 5 * time.Minute
)

// A Claimant is a party that asks for a place. One that is favoured never yields to one that is not.
type Claimant[Party comparable] struct {
	Party    Party
	Favoured bool
}

// Places shares a fixed number of places. Anyone may use all that are free, but then yields to those
// who have fewer, or have lately had less time in them, so sitting in them shuts nobody out. It is safe for concurrent use.
type Places[Party comparable] struct {
	countMax int

	mu   sync.Mutex
	held []*place[Party] // Oldest first.
	sat  *simplelru.LRU[Party, sitting]
}

// A sitting is how long a party had lately held places, at some time.
type sitting struct {
	lasted time.Duration
	at     time.Time
}

type place[Party comparable] struct {
	Claimant[Party]

	since time.Time
	yield func()        // Makes the holder stop.
	left  chan struct{} // Closed once it has.
}

// NewPlaces returns places that are all free.
func NewPlaces[Party comparable](countMax int) *Places[Party] {
	sat, _ := simplelru.NewLRU[Party, sitting](partiesMax, nil) // It fails only for a size below 1.
	return &Places[Party]{countMax: countMax, sat: sat}
}

// Take returns the function that gives the place up, or nil if the claimant has its share. yield is
// called if another needs the place, and must make the holder leave soon: that other waits for it.
func (ps *Places[Party]) Take(claimant Claimant[Party], yield func()) (leave func()) {
	taken := &place[Party]{Claimant: claimant, yield: yield, left: make(chan struct{})}
	displaced, seated := ps.seat(taken)
	if !seated {
		return nil
	}
	if displaced != nil {
		displaced.yield()
		<-displaced.left
	}
	return func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.remove(taken)
		ps.sat.Add(claimant.Party, sitting{ps.lately(claimant.Party) + time.Since(taken.since), time.Now()})
		close(taken.left)
	}
}

func (ps *Places[Party]) seat(newcomer *place[Party]) (displaced *place[Party], seated bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.held) == ps.countMax {
		if displaced = ps.weakerThan(newcomer.Claimant); displaced == nil {
			displaced = ps.outstaying(newcomer.Claimant)
		}
		if displaced == nil {
			return nil, false
		}
		ps.remove(displaced)
	}
	newcomer.since, ps.held = time.Now(), append(ps.held, newcomer)
	return displaced, true
}

// weakerThan returns the place with the weakest claim, if it is weaker than the newcomer's would be.
func (ps *Places[Party]) weakerThan(newcomer Claimant[Party]) (weakest *place[Party]) {
	counts := map[Claimant[Party]]int{newcomer: 1}
	for _, p := range ps.held {
		counts[p.Claimant]++
	}
	than := newcomer
	for _, p := range slices.Backward(ps.held) { // The youngest has had the least work done for it.
		if p.Favoured == than.Favoured && counts[p.Claimant] > counts[than] || than.Favoured && !p.Favoured {
			weakest, than = p, p.Claimant
		}
	}
	return weakest
}

// outstaying returns the place of the party that has lately sat longest, if that is a turn more than a newcomer that has
// no place. Otherwise as many parties as there are places could keep them all for good.
func (ps *Places[Party]) outstaying(newcomer Claimant[Party]) (longest *place[Party]) {
	than := ps.lately(newcomer.Party) + turnLasts
	for _, p := range ps.held {
		if p.Party == newcomer.Party {
			return nil
		}
		if lasted := ps.lately(p.Party) + time.Since(p.since); lasted > than && p.Favoured == newcomer.Favoured {
			longest, than = p, lasted
		}
	}
	return longest
}

func (ps *Places[Party]) lately(party Party) time.Duration {
	last, _ := ps.sat.Peek(party)
	return time.Duration(float64(last.lasted) * math.Exp2(-float64(time.Since(last.at))/float64(satHalfLife)))
}

func (ps *Places[Party]) remove(p *place[Party]) {
	ps.held = slices.DeleteFunc(ps.held, func(other *place[Party]) bool { return other == p })
}
