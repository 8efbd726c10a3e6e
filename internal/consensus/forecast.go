package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

const (
	// gatherRounds is up to half a minute's worth, which leaves the engine time to dial those it gathers from.
	gatherRounds = 40
	// dialRounds leaves an aggregator time for a handshake with each proposer, and that proposer's engine time for one with its hub.
	dialRounds = 24
	// backupsForecast covers all but one round in thirty while a third of the stake is down.
	backupsForecast = 2
)

// forecast lists who is likely to open the next few rounds. Where a rank has not voted lately, the next is listed too,
// since it will propose at the same moment. With a twelfth of the stake down, such rounds would otherwise set the p99.
func (n *node) forecast(rounds int) (openings []core.Opening) {
	view, online := n.driver.View(), n.collector.Status().Online
	committee, position := view.Verifier.Newest(), view.Head.Position
	absent := func(key bls.PublicKey) bool {
		index, member := committee.Index(key)
		return member && !online.Has(index)
	}
	for _, opening := range view.Forecast(n.rules, n.slots.TurnAt(n.Clock.NowMs()), rounds) {
		position, openings = position.NextRound(), append(openings, opening)
		duty := beacon.Duty{Slot: opening.Turn.Slot(), Position: position, Rank: beacon.FirstRank}
		for absent(opening.Proposer) && duty.Rank < beacon.FirstRank+backupsForecast {
			duty.Rank++
			opening.Proposer = view.HeadState.Proposer(n.rules, duty)
			openings = append(openings, opening)
		}
	}
	return openings
}

// nextProposalMs returns about when this node will next open a round, if that is soon.
func (n *node) nextProposalMs() uint64 {
	keys := n.driver.Keys()
	if len(keys) == 0 {
		return 0
	}
	for _, opening := range n.forecast(gatherRounds) {
		if slices.Contains(keys, opening.Proposer) {
			return n.slots.TurnStartMs(opening.Turn)
		}
	}
	return 0
}

func (n *node) comingProposers() (keys []bls.PublicKey) {
	for _, opening := range n.forecast(dialRounds) {
		keys = append(keys, opening.Proposer)
	}
	return keys
}
