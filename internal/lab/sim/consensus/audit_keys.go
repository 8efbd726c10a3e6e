package consensus

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file is the audit of what version 4 changes: waivers, and which signatures cost a stake.

func (a *audit) waives(s beacon.Statement) bool {
	return s.Kind == beacon.Here && s.Slot%4 == 0 && a.sets[s.Position.Era].Version >= ledger.Version4
}

// signsUnrecorded reports whether a key of the set signs a vote, and has no record even so.
func (a *audit) signsUnrecorded(n *node, vote core.Sign) bool {
	return slices.ContainsFunc(n.unrecorded, func(key bls.PublicKey) bool {
		_, member := a.sets[vote.Statement.Position.Era].Index(key)
		return member && !slices.Contains(vote.Except, key)
	})
}

// waiver checks that one is on the record, comes only from keys that have a record, and meets no finalize of theirs.
func (a *audit) waiver(n *node, vote core.Sign) {
	s, safety := vote.Statement, n.disk.durableSafety
	if safety.Position != s.Position || !slices.Contains(safety.Notarized, beacon.Ref{}) {
		a.fail("durable", "%s sent the waiver %s before its record was synced", n.name, s)
	}
	if a.signsUnrecorded(n, vote) {
		a.fail("no_double_vote", "%s signed the waiver %s with a key that has no record", n.name, s)
	}
	a.unslashable(n, beacon.Statement{Kind: beacon.Here, Position: s.Position}, false)
	set := a.sets[s.Position.Era]
	a.waivers[s.Position] = a.waivers[s.Position].Union(set.Pick(n.keys).Without(set.Pick(vote.Except)))
	a.w.counts["waivers"]++
}

// joins reports whether a key votes in a round where it gets no record. That must be a notarize, in a round that over a third
// of the stake has waived. Attackers are taken to have waived every round.
func (a *audit) joins(n *node, vote core.Sign) bool {
	s, set := vote.Statement, a.sets[vote.Statement.Position.Era]
	if set.Version < ledger.Version4 || !a.signsUnrecorded(n, vote) {
		return false
	}
	waived := a.waivers[s.Position]
	for _, other := range a.w.nodes {
		if other.conduct.attacks() {
			waived = waived.Union(set.Pick(other.keys))
		}
	}
	if s.Kind != beacon.Notarize || 3*set.Stake(waived) <= set.Total() {
		a.fail("no_double_vote", "%s signed %s with no record, where %d of %d stake has waived", n.name, s, set.Stake(waived), set.Total())
	}
	a.w.counts["votes in a waived round with no record"]++
	return true
}

// oneBlockATurn admits a second block only where it costs nothing, and the node cannot know of the first: that was signed
// ahead of time, and the record has been lost since.
func (a *audit) oneBlockATurn(n *node, key proposalKey, header *beacon.Header) {
	disksLost, ahead := a.signedAhead[key]
	switch earlier, proposed := a.proposals[key]; {
	case !proposed || earlier == header.Hash():
	case ahead && disksLost < n.disksLost && a.sets[header.Position.Era].Version >= ledger.Version4:
		a.w.counts["second blocks in a turn that was used ahead of time"]++
	default:
		a.fail("no_double_vote", "%s published two blocks in one turn of slot %d", n.name, header.Slot)
	}
	a.proposals[key] = header.Hash()
	if delete(a.signedAhead, key); key.turn > a.w.clock().TurnAt(a.w.nowMs+toleranceMs) {
		a.signedAhead[key] = n.disksLost
	}
}

// onlyForks checks that a final block of version 4 convicts nobody for less than two certificates.
func (a *audit) onlyForks(block *beacon.Block) {
	if a.sets[block.Header.Position.Era].Version < ledger.Version4 {
		return
	}
	for _, evidence := range block.Body.Evidence {
		set := a.sets[evidence.Era()]
		short := func(vote beacon.Vote) bool { return 3*set.Stake(vote.Signers) < 2*set.Total() }
		if len(evidence.Votes) != 2 || slices.ContainsFunc(evidence.Votes, short) {
			a.fail("no_double_vote", "final block %s slashes for less than a fork", block.Header.Ref())
		}
	}
}
