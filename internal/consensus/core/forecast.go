package core

import (
	"cmp"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// Opening is one line of a [Status.Forecast].
type Opening struct {
	Proposer bls.PublicKey
	Turn     beacon.Turn
}

// Forecast lists who would open the next few rounds and when, if each first rank made its block on time.
func (s Status) Forecast(rules registry.Rules, now beacon.Turn, rounds int) []Opening {
	openings, position, turn := make([]Opening, rounds), s.Head.Position, s.Head.Turn()
	for i := range openings {
		position, turn = position.NextRound(), max(turn+cmp.Or(s.PaceTurns, pacemaker.OpenerGapTurns), now)
		duty := beacon.Duty{Slot: turn.Slot(), Position: position, Rank: beacon.FirstRank}
		openings[i] = Opening{Proposer: s.HeadState.Proposer(rules, duty), Turn: turn}
	}
	return openings
}
