package fairshare

import (
	"slices"
	"sync"
)

// A Claimant is a party that asks for a place. One that is favoured never yields to one that is not.
type Claimant[Party comparable] struct {
	Party    Party
	Favoured bool
}

// Places shares a fixed number of places. Anyone may use all that are free, but then yields to those
// who have fewer, so sitting in them shuts nobody out. It is safe for concurrent use.
type Places[Party comparable] struct {
	countMax int

	mu   sync.Mutex
	held []*place[Party] // Oldest first.
}

type place[Party comparable] struct {
	Claimant[Party]

	yield func()        // Makes the holder stop.
	left  chan struct{} // Closed once it has.
}

// NewPlaces returns places that are all free.
func NewPlaces[Party comparable](countMax int) *Places[Party] {
	return &Places[Party]{countMax: countMax}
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
		close(taken.left)
	}
}

func (ps *Places[Party]) seat(newcomer *place[Party]) (displaced *place[Party], seated bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.held) == ps.countMax {
		if displaced = ps.weakerThan(newcomer.Claimant); displaced == nil {
			return nil, false
		}
		ps.remove(displaced)
	}
	ps.held = append(ps.held, newcomer)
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

func (ps *Places[Party]) remove(p *place[Party]) {
	ps.held = slices.DeleteFunc(ps.held, func(other *place[Party]) bool { return other == p })
}
