package core

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// predecessorRounds is twelve seconds' worth, which allows for a handshake on a slow link.
const predecessorRounds = 16

// Opening is one line of a [Status.Forecast].
type Opening struct {
	// Proposer has the first rank, and Backup the second.
	Proposer, Backup bls.PublicKey
	Turn             beacon.Turn
}

// Forecast lists who would open the next few rounds and when, if each first rank made its block on time.
func (s Status) Forecast(rules registry.Rules, now beacon.Turn, rounds int) []Opening {
	openings, position, turn := make([]Opening, rounds), s.Head.Position, s.Head.Turn()
	for i := range openings {
		position, turn = position.NextRound(), max(turn+openerGapTurns, now)
		drawn := func(rank beacon.Rank) bls.PublicKey {
			return s.HeadState.Proposer(rules, beacon.Duty{Slot: turn.Slot(), Position: position, Rank: rank})
		}
		openings[i] = Opening{Proposer: drawn(beacon.FirstRank), Backup: drawn(beacon.FirstRank + 1), Turn: turn}
	}
	return openings
}

// Predecessors returns the validators whose blocks one of these keys is likely to build on soon.
//
// A proposer cannot begin until it has its parent. Gossip brings that in about one interval between blocks, and
// one time in twenty takes half as long again, which every transfer then waits for. A connection to the parent's
// proposer brings it in one hop.
func (s Status) Predecessors(rules registry.Rules, now beacon.Turn, keys []bls.PublicKey) (found []bls.PublicKey) {
	if len(keys) == 0 {
		return nil
	}
	before := Opening{Proposer: s.Head.Proposer, Backup: s.Head.Proposer}
	for _, opening := range s.Forecast(rules, now, predecessorRounds) {
		if slices.Contains(keys, opening.Proposer) || slices.Contains(keys, opening.Backup) {
			found = append(found, before.Proposer, before.Backup)
		}
		before = opening
	}
	return found
}
