package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// Droppers are every aggregator at once, which is more than a third of the stake would be drawn for. They drop the notarize
// votes of as many honest hosts as their own can replace, so that rounds go on and those hosts look absent. Their own
// blocks for every rank are out before any honest one, and so are voted for first wherever the ranks before have no window.

func (n *node) replacesDropped(statement beacon.Statement) bool {
	return n.conduct == dropper && statement.Kind == beacon.Notarize
}

// drops reports whether a vote is lost. The attackers come first among the hosts, and their victims next.
func (w *world) drops(voter *node, statement beacon.Statement) bool {
	if !w.attacking || w.cast.hosts[0] != dropper || statement.Kind != beacon.Notarize {
		return false
	}
	attackers := slices.Index(w.cast.hosts, honest)
	return voter.host >= attackers && voter.host < 2*attackers
}
