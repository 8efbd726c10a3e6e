package route

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The exchange is the last resort, for when every aggregator is hostile or cut off. It is push-pull
// gossip (anti-entropy, after Demers and others, 1987) among the hosts whose votes are unanswered.
//
// Each host picks a few partners in private, so nobody can know whom to silence. In turn it tells them
// which shares of a statement it holds, and each side sends some that the other lacks. Every host thus
// comes to hold every share, and the first to hold a quorum's makes the certificate. That costs each
// host one signature check for every other host, which is why aggregators are tried first.
const (
	// MessageBytesMax is above the encoding of any message.
	MessageBytesMax = sharesBytesMax + 2<<10

	sharesBytesMax = 22 << 10
	sharesMax      = 64 // The `ssz-max` tag of [Message] repeats it.
	// voteBytes is above the encoding of a vote without its bitmap.
	voteBytes = 170

	partnersMax = 8
	// offersPerSlot is how often a host makes an offer for each statement.
	offersPerSlot = 8
	// offersAnsweredMax is how many offers of one host are answered in a slot.
	offersAnsweredMax = 4 * offersPerSlot
	// exchangedHereSlots thins out the here votes that are exchanged. They are cast every slot for
	// as long as there is no quorum, which may be for days.
	exchangedHereSlots = 8
)

type exchanging struct {
	partners   []Peer // Oldest first. Empty unless we have widened all the way.
	replacedMs uint64 // When a partner was last replaced.
	offeredMs  uint64
}

// exchange makes our offers, if they are due.
func (r *Router) exchange() {
	if r.width < widthMax || r.everyoneAggregates() || r.roster.byPeer[r.Self] == nil {
		r.partners = nil
		return
	}
	r.choosePartners()
	partners := r.reachable(r.partners)
	if len(partners) == 0 || r.since(r.offeredMs) < r.Clock.SlotMs/offersPerSlot*9/10 {
		return
	}
	r.offeredMs = r.nowMs
	for _, own := range slices.Clone(r.pending) {
		if r.since(own.castMs) < r.timeoutMs() {
			continue // The reserves may yet answer it.
		}
		if pool := r.pool(own.vote.Statement); pool != nil {
			r.send([]Peer{partners[r.random.IntN(len(partners))]}, single(Offer, pool.holdings()))
		}
	}
}

// choosePartners replaces one partner every other slot, an unreachable one if there is any, so that
// an unlucky draw does not last. Partners are drawn by stake, which unlike hosts cannot be multiplied.
func (r *Router) choosePartners() {
	if len(r.partners) > 0 && r.since(r.replacedMs) < 2*r.Clock.SlotMs {
		return
	}
	r.replacedMs = r.nowMs
	if reachable := r.reachable(r.partners); len(reachable) == partnersMax {
		r.partners = reachable[1:]
	} else {
		r.partners = reachable
	}
	for tries := 0; len(r.partners) < partnersMax && tries < 8*partnersMax; tries++ {
		unit := ledger.Amount(r.random.Uint64N(uint64(r.committee().Total())))
		if h := r.roster.byMember[r.committee().Owner(unit)]; h != nil && h.peer != r.Self && !slices.Contains(r.partners, h.peer) {
			r.partners = append(r.partners, h.peer)
		}
	}
}

// pool returns the shares that we have gathered of a statement, or nil if we do not exchange it. We do
// so only for what we have signed ourselves and await, so no peer can make us hold or check anything else.
func (r *Router) pool(s beacon.Statement) *tally {
	own := r.awaited(s)
	if own == nil || !r.timely(s) || s.Kind == beacon.Here && s.Slot%exchangedHereSlots != 0 {
		return nil
	}
	key := tallyKey{statement: s, purpose: Shares}
	if r.byKey[key] == nil {
		r.addShare(r.openTally(key), r.Self, own.vote)
	}
	return r.byKey[key]
}

func (t *tally) holdings() beacon.Vote {
	return beacon.Vote{Statement: t.statement, Signers: slices.Clone(t.claimed)}
}

func (r *Router) addShare(pool *tally, signer Peer, share beacon.Vote) *partial {
	p := &partial{source: source{peer: signer, ownShare: true}, vote: share, stake: r.committee().Stake(share.Signers), verified: true}
	pool.put(r.committee(), p)
	return p
}

// receiveOffer sends a host some shares that it lacks, and asks for those that we lack.
func (r *Router) receiveOffer(from Peer, purpose Purpose, theirs *beacon.Vote) {
	if r.roster.byPeer[from] == nil {
		return
	}
	_, account := r.accountOf(from)
	if account.offers++; account.offers > offersAnsweredMax {
		return
	}
	r.answerLateSender(from, theirs.Statement)
	pool := r.pool(theirs.Statement)
	if pool == nil {
		return
	}
	var lacking []beacon.Vote
	for _, p := range pool.partials {
		if !theirs.Signers.Covers(p.vote.Signers) {
			lacking = append(lacking, p.vote)
		}
	}
	if len(lacking) > 0 {
		// A random few, since the host is asking others at the same time.
		r.random.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
		count := min(len(lacking), sharesMax, sharesBytesMax/(voteBytes+len(pool.claimed)))
		r.send([]Peer{from}, Message{Purpose: Shares, Votes: lacking[:count]})
	}
	if purpose == Offer && !pool.claimed.Covers(theirs.Signers) {
		r.send([]Peer{from}, single(Ask, pool.holdings()))
	}
}

// receiveShares checks each new share by itself, since we will pass it on in our own name.
//
// It takes only the share of one host. If it took sums, an attacker could add its own key to an honest
// share, and whoever had the attacker's share already could then use neither.
func (r *Router) receiveShares(from Peer, shares []beacon.Vote) error {
	sender := r.roster.byPeer[from]
	pool := r.pool(shares[0].Statement)
	if sender == nil || r.barred(sender) || pool == nil {
		return nil
	}
	defer r.advance(pool)
	for _, share := range shares {
		if err := share.Check(r.committee()); err != nil {
			return err
		}
		signer := r.roster.hostOf(share.Signers)
		if share.Statement != pool.statement || signer == nil || !pool.lacks(signer.peer, share.Signers) {
			continue
		}
		if err := r.Checker.Vote(r.committee(), &share); err != nil {
			return err
		}
		r.lookForOffence(pool, r.addShare(pool, signer.peer, share))
	}
	return nil
}

// lacks reports whether a host's share is new, or is the one held with more keys, as after one is adopted.
func (t *tally) lacks(signer Peer, share beacon.Bitmap) bool {
	held := t.bySource[source{peer: signer, ownShare: true}]
	if held == nil {
		return !t.claimed.Overlaps(share)
	}
	return share.Covers(held.vote.Signers) && !t.claimed.Covers(share)
}
