package catchup

import (
	"math"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
)

const (
	offerersMax = 1024
	// chosenCreditDoublings makes the offer of a peer that this node chose worth those of eight subnets of callers.
	chosenCreditDoublings = 3
)

// offerers counts, by subnet, the offers of snapshots that nobody then served. Only the duty that is running changes it.
type offerers struct {
	broken *lru.Cache[planner.Source, int]
}

func newOfferers() offerers {
	broken, _ := lru.New[planner.Source, int](offerersMax) // It fails only for a size below 1.
	return offerers{broken}
}

// credit is the weight of a source's offer of a snapshot. It halves with each that was not kept, so
// however many subnets lie, the offer of those that tell the truth is soon the one that is tried.
func (o offerers) credit(from planner.Source) float64 {
	broken, _ := o.broken.Peek(from)
	if from.Chosen {
		broken -= chosenCreditDoublings
	}
	return math.Ldexp(1, -min(broken, 1000)) // It never rounds to zero.
}

func (o offerers) brokeOffer(offerers []peers.Peer, halvings int) {
	for _, p := range offerers {
		broken, _ := o.broken.Peek(sourceOf(&p))
		o.broken.Add(sourceOf(&p), broken+halvings)
	}
}
