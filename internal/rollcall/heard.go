package rollcall

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// returnersDivisor allows for absent validators who come back between the drafting of a genesis and its installation. If a
// single one were enough, nodes that install late would refuse almost any honest file, which the early ones had taken.
const returnersDivisor = 20

// Heard returns those of a genesis's validators that have been heard in the last day. It is nil if the roll was of another genesis.
func Heard(heard rest.Heard, genesis *network.Beacon) map[bls.PublicKey]bool {
	if heard.Genesis != genesis.Hash() {
		return nil
	}
	keys := map[bls.PublicKey]bool{}
	for i, v := range genesis.Validators {
		if beacon.Bitmap(heard.Validators).Has(i) {
			keys[v.Key] = true
		}
	}
	return keys
}

// A Witness judges the files that draw a node's beacon genesis again. Each drawing starts a new roll, so it remembers the rolls
// of the last day: signers could otherwise leave out with a second file those whom the first had to keep.
type Witness struct {
	mu      sync.Mutex
	heardMs map[network.Validator]uint64 // When a roll last had each as heard.
	// departures grow by at most one with each genesis that the operator installs.
	departures []departure
}

// CheckRedraw refuses a section that draws the beacon genesis again without validators who are there, since its signers
// could otherwise keep only their friends. A node that has had no roll, which is then nil, cannot tell.
func (w *Witness) CheckRedraw(roll *Roll, old, next *network.Handoff) error {
	if !next.Redraws(old) {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case roll != nil && roll.Heard.Genesis == old.BeaconHash():
		w.note(roll, old.Beacon)
	case w.heardMs != nil, roll != nil && !roll.Heard.Genesis.IsZero():
		// Those who joined with that genesis have had no chance to be heard.
		return errors.New("the consensus process has not yet called the roll of the beacon genesis that this file draws again; " +
			"see that it runs, and install the file in a minute")
	}
	seated := map[network.Validator]bool{}
	for _, v := range next.Beacon.Validators {
		seated[v] = true
	}
	excused := returners(roll, old.Beacon, next.Beacon)
	var all, leftOut ledger.Amount
	var example bls.PublicKey
	for v := range w.heardMs {
		if all += v.Stake; !seated[v] && !excused[v.Key] {
			leftOut, example = leftOut+v.Stake, v.Key
		}
	}
	if roll != nil && !roll.VotesHeard {
		all += w.keptUnheard(old.Beacon, seated)
	}
	if leftOut > all/returnersDivisor {
		return fmt.Errorf("the new beacon genesis leaves out %.1f%% of the stake that this node has heard in the last day, such as %s; "+
			"see `larchmont handoff roll-call`, and tell the file's signers; but if that stake came back only after the network "+
			"had gone on without it, stop the node, install the file and start again", 100*float64(leftOut)/float64(all), example)
	}
	return nil
}

// returners are the node's own validators, if it hears no votes on the old chain and the new one has begun. It may have come back
// to a chain that the others have left, and to hear itself shows nothing. If it was there all along, the others judge that.
func returners(roll *Roll, old, next *network.Beacon) map[bls.PublicKey]bool {
	if roll == nil || roll.VotesHeard || roll.TakenAtMs < next.TimeMs {
		return nil
	}
	return Heard(rest.Heard{Genesis: roll.Heard.Genesis, Validators: roll.Own}, old)
}

// keptUnheard is the stake that a file keeps, though it has not been heard. In a stall that counts towards the whole, since
// installing that very file takes a validator off the old chain. A late node would otherwise hear few but the returners.
func (w *Witness) keptUnheard(genesis *network.Beacon, seated map[network.Validator]bool) (stake ledger.Amount) {
	for _, v := range genesis.Validators {
		if _, heard := w.heardMs[v]; seated[v] && !heard {
			stake += v.Stake
		}
	}
	return stake
}

// note adds those whom a roll has heard, and forgets those whom none has for a day.
func (w *Witness) note(roll *Roll, genesis *network.Beacon) {
	const dayMs = 24 * 3_600_000
	if w.heardMs == nil {
		w.heardMs = map[network.Validator]uint64{}
	}
	// One that is dated ahead was taken on a fast clock.
	maps.DeleteFunc(w.heardMs, func(_ network.Validator, ms uint64) bool {
		return ms+dayMs <= roll.TakenAtMs || ms > roll.TakenAtMs+dayMs
	})
	heard := Heard(roll.Heard, genesis)
	for _, v := range genesis.Validators {
		if heard[v.Key] {
			w.heardMs[v] = roll.TakenAtMs
		}
	}
}
