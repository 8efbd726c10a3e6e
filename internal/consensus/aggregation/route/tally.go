package route

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// partial is a share or an aggregate as one peer sent it.
type partial struct {
	source
	vote  beacon.Vote
	stake ledger.Amount
	// verified is set only by a check of this partial alone: two bad signatures can cancel in a sum.
	verified bool
	// checked is the result of that check. A share that came by exchange has none.
	checked *beacon.CheckedVote
	// straddles says that its signers are of more than one group.
	straddles bool
}

// source tells a peer's own share from its group's aggregate, since it may send both.
type source struct {
	peer     Peer
	ownShare bool
}

type tallyKey struct {
	statement beacon.Statement
	purpose   Purpose // ForFinal, ForGroup, Shares, ForTeller or RowSum.
}

// tally holds what an aggregator has been sent for one statement. No partial
// displaces another peer's, so a forgery cannot keep out the real thing.
type tally struct {
	tallyKey
	openedMs, changedMs uint64
	partials            []*partial
	bySource            map[source]*partial

	// claimed is the union of the partials' signers. Nothing is verified until its stake could matter.
	claimed      beacon.Bitmap
	claimedStake ledger.Amount

	// counted says that it has been published as a participation sample.
	counted bool

	// sentUp is the aggregate that a group aggregator last passed on, and dueMs when it next will, or zero.
	sentUp *partial
	dueMs  uint64
	enough bool // It has come to hold its group's or row's part of a quorum.
}

// put adds a partial, in place of any earlier one from its source.
func (t *tally) put(committee *beacon.Committee, p *partial) {
	if earlier := t.bySource[p.source]; earlier != nil {
		t.remove(committee, earlier)
	}
	if sum := t.sentUp; sum != nil && p.ownShare && sum.vote.Signers.Overlaps(p.vote.Signers) && !sum.vote.Signers.Covers(p.vote.Signers) {
		t.sentUp = nil // A key has joined its host's share, which can never be added to a sum that holds the old one.
	}
	t.partials, t.bySource[p.source] = append(t.partials, p), p
	for i := range p.vote.Signers.All() {
		if !t.claimed.Has(i) {
			t.claimed.Add(i)
			t.claimedStake += committee.Members[i].Stake
		}
	}
}

func (t *tally) remove(committee *beacon.Committee, p *partial) {
	t.partials = slices.DeleteFunc(t.partials, func(other *partial) bool { return other == p })
	delete(t.bySource, p.source)
	clear(t.claimed)
	for _, kept := range t.partials {
		merge(t.claimed, kept.vote.Signers)
	}
	t.claimedStake = committee.Stake(t.claimed)
}

// pack picks partials that can be added, largest first. An honest host signs its
// keys as one share, so a valid aggregate holds all of that share or none of it:
// whatever is picked first, every honest share that is here ends up counted.
//
// A group aggregator's sum is different, since another valid aggregate can hold a part of it. One partial with a
// signer from every group would overlap all the sums. So the partials are also packed without those that
// straddle groups, and then each displaces at most one sum, and a smaller one.
//
// A host signs a second share when one of its keys is adopted, and any sum that holds the first overlaps that. So the
// hosts' own shares are also packed alone.
func (t *tally) pack() (picked []*partial, stake ledger.Amount) {
	try := func(first *partial, leftOut func(*partial) bool) {
		if others, more := t.packFrom(first, slices.DeleteFunc(slices.Clone(t.partials), leftOut)); more > stake {
			picked, stake = others, more
		}
	}
	picked, stake = t.packFrom(t.sentUp, slices.Clone(t.partials))
	if straddles := func(p *partial) bool { return p.straddles }; slices.ContainsFunc(picked, straddles) {
		try(t.sentUp, straddles)
	}
	if stake < t.claimedStake {
		try(nil, func(p *partial) bool { return !p.ownShare })
	}
	return picked, stake
}

// packFrom begins with a sum, if it is given one, which saves adding its shares again.
func (t *tally) packFrom(first *partial, candidates []*partial) (picked []*partial, stake ledger.Amount) {
	slices.SortStableFunc(candidates, largestFirst)
	if first != nil {
		candidates = slices.Insert(candidates, 0, first)
	}
	signers := make(beacon.Bitmap, len(t.claimed))
	for _, p := range candidates {
		if !signers.Overlaps(p.vote.Signers) {
			merge(signers, p.vote.Signers)
			picked, stake = append(picked, p), stake+p.stake
		}
	}
	return picked, stake
}

func largestFirst(a, b *partial) int { return cmp.Compare(b.stake, a.stake) }

// displacers returns the unchecked partials that overlap one which [tally.pack] would come to later.
func (t *tally) displacers() (found []*partial) {
	later := make(beacon.Bitmap, len(t.claimed))
	for _, p := range slices.Backward(slices.SortedStableFunc(slices.Values(t.partials), largestFirst)) {
		if !p.verified && later.Overlaps(p.vote.Signers) {
			found = append(found, p)
		}
		merge(later, p.vote.Signers)
	}
	return found
}

// merge is [beacon.Bitmap.Union] in place, for bitmaps of one set.
func merge(into, from beacon.Bitmap) {
	for i, eight := range from {
		into[i] |= eight
	}
}
