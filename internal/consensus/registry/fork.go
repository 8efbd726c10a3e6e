package registry

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// From version 4 on, the only offence is a fork: two certificates that conflict. A third of the stake has then signed
// both, and loses everything. A key cannot prove what it never signed, so under any wider rule a lost record or a second
// copy could cost an honest stake (journal/slash-only-forks.md).

// showsFork reports whether each of the evidence's two votes has a quorum of its era.
//
// A set that the evidence brings only names the signers, and is never weighed. Anybody could make one up in which a lone
// offender has all the stake.
func (s Slashing) showsFork(evidence *beacon.Evidence) bool {
	if len(evidence.Votes) != 2 {
		return false
	}
	for _, set := range [...]*beacon.Committee{s.at.tables.previous, s.at.tables.current, s.at.tables.next} {
		if set != nil && set.Era == evidence.Era() {
			signers := evidence.Signers(set)
			return set.IsQuorum(set.Pick(signers[0])) && set.IsQuorum(set.Pick(signers[1]))
		}
	}
	return s.wereQuorums(evidence.Era(), evidence.Signers(nil))
}

// wereQuorums weighs two groups of an era whose set the registry no longer keeps.
//
// The roll has all who were in a set within the withdrawal delay, and says in which era each joined. Of those who left it
// says only in which slot. So this tries each set that there has been between the era's last joiner and the next.
func (s Slashing) wereQuorums(era beacon.Era, groups [2][]bls.PublicKey) bool {
	signed := make(map[bls.PublicKey][2]ledger.Amount, len(groups[0]))
	for i, group := range groups {
		for _, key := range group {
			if v, weights := s.records[key], signed[key]; v != nil {
				weights[i] = v.weight()
				signed[key] = weights
			}
		}
	}
	var members []*Validator
	from, until := beacon.Slot(0), never
	for _, v := range s.records {
		_, signer := signed[v.Key]
		switch {
		case !v.Joined:
		case v.FirstSet.Era > era:
			until = min(until, s.at.countsFrom(v))
		case signer || !v.Slashed: // The roll does not say when an offender lost its seat.
			members, from = append(members, v), max(from, s.at.countsFrom(v))
		}
	}
	leftIn := func(v *Validator) beacon.Slot {
		if v.Stage != Left {
			return never
		}
		return v.SinceSlot
	}
	// Going back in time, the set grows by those who left.
	slices.SortFunc(members, func(a, b *Validator) int { return cmp.Compare(leftIn(b), leftIn(a)) })
	var total, first, second ledger.Amount
	for i, v := range members {
		total, first, second = total+v.weight(), first+signed[v.Key][0], second+signed[v.Key][1]
		began := from
		if i+1 < len(members) {
			began = max(from, leftIn(members[i+1]))
		}
		if began < min(leftIn(v), until) && min(first, second) >= total-total/3 {
			return true
		}
	}
	return false
}
