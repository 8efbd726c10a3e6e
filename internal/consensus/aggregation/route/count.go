package route

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// openedMax is rule 15 ("Limits"): the statements of one kind that a host may be first to name in one slot.
	openedMax = 2 * beacon.TurnsPerSlot
	// heldMax is the tallies that hold partials of one host. An honest one needs about fifteen.
	heldMax = 48
	// strangersMax is the votes checked in a slot, and the tallies held, for all peers without a record together.
	strangersMax = 128
	// barSlots is how long the validators of a host that forged go unheard, under whatever name.
	barSlots = 256
	// dutySlots is how long after its last partial a node still counts as aggregating for its group.
	dutySlots = 4
)

// strangers is the account that peers without a record share, since they can be made up at will.
const strangers Peer = ""

// counting is the router's state as an aggregator, for one era.
type counting struct {
	tallies     []*tally // Oldest first.
	byKey       map[tallyKey]*tally
	accounts    map[Peer]*account
	barredUntil []beacon.Slot // By member.

	groupUntil beacon.Slot
}

// account bounds what one sender can make us hold and check.
type account struct {
	held    []*tally // Oldest first.
	slot    beacon.Slot
	opened  [beacon.Here + 1]int // In that slot, by kind.
	checked int                  // In that slot.
	offers  int                  // Answered in that slot.

	unsignedSums, lateSums int // Passed on in that slot, if the account is our own.
}

func newCounting(committee *beacon.Committee) counting {
	return counting{
		byKey:       make(map[tallyKey]*tally),
		accounts:    make(map[Peer]*account),
		barredUntil: make([]beacon.Slot, committee.Size()),
	}
}

func (r *Router) aggregatingGroup() bool { return r.slot() < r.groupUntil }

// timely reports whether a vote is near enough to our position to be kept (rule 15, "Limits").
func (r *Router) timely(s beacon.Statement) bool {
	round := s.Position.Round
	return max(round, r.round)-min(round, r.round) <= beacon.NearRounds && (s.Kind != beacon.Here || r.fresh(s.Slot))
}

// keeps reports whether a tally is still of use. Quick rounds leave one behind before its participation sample is due.
func (r *Router) keeps(t *tally) bool {
	s := t.statement
	return r.timely(s) || s.Kind == beacon.Notarize && r.certified(s) && !r.stale(s) && r.since(t.openedMs) < r.Clock.SlotMs
}

func (r *Router) fresh(slot beacon.Slot) bool {
	return slot <= r.slot()+1 && r.slot() <= slot+beacon.FreshSlots
}

// receivePartial takes a host's word for its signature until the sum matters. A
// stranger has nothing to lose by lying, so its signature is checked at once.
func (r *Router) receivePartial(from Peer, purpose Purpose, vote *beacon.Vote) error {
	sender := r.roster.byPeer[from]
	key := tallyKey{statement: vote.Statement, purpose: purpose}
	t := r.byKey[key]
	if !r.timely(vote.Statement) && (t == nil || !r.keeps(t)) || r.barred(sender) || purpose == ForGroup && !r.ofOurGroup(vote.Signers) {
		return nil
	}
	p := &partial{
		source:    source{peer: from, ownShare: sender != nil && sender.members.Covers(vote.Signers)},
		vote:      *vote,
		stake:     r.committee().Stake(vote.Signers),
		straddles: r.roster.straddles(vote.Signers),
	}
	if t != nil && t.bySource[p.source] != nil && t.bySource[p.source].stake >= p.stake {
		if t.sentUp != nil {
			t.schedule(r.nowMs + r.Clock.SlotMs/4) // Its sender saw no result, so the final aggregators may have changed.
		}
		return nil
	}
	if admitted, err := r.admit(p, t); !admitted {
		return err
	}
	if t == nil {
		t = r.openTally(key)
	}
	t.put(r.committee(), p)
	t.changedMs = r.nowMs
	r.noteHolder(from, t)
	if purpose == ForGroup && p.ownShare && from != r.Self {
		r.voters[from] = r.slot() + dutySlots
	}
	r.advance(t)
	r.lookForOffence(t, p)
	return nil
}

func (r *Router) openTally(key tallyKey) *tally {
	t := &tally{
		tallyKey: key, openedMs: r.nowMs,
		bySource: make(map[source]*partial), claimed: beacon.NewBitmap(r.committee().Size()),
	}
	r.tallies, r.byKey[key] = append(r.tallies, t), t
	return t
}

// admit applies the sender's limits. The tally is nil if the partial would open one.
func (r *Router) admit(p *partial, t *tally) (bool, error) {
	switch name, account := r.accountOf(p.peer); {
	case p.peer == r.Self:
		return true, nil
	case name == strangers:
		repeats := func(held *partial) bool { return held.verified && held.vote.Signers.Covers(p.vote.Signers) }
		if account.checked >= strangersMax || t != nil && (len(t.partials) >= r.committee().Size()+strangersMax || slices.ContainsFunc(t.partials, repeats)) {
			return false, nil
		}
		account.checked++
		checked, err := r.Checker.Checked(r.committee(), p.vote)
		if err == nil {
			p.verified, p.checked = true, &checked
		}
		return p.verified, err
	case t == nil:
		account.opened[p.vote.Statement.Kind]++
		return account.opened[p.vote.Statement.Kind] <= openedMax, nil
	}
	return true, nil
}

func (r *Router) accountOf(peer Peer) (Peer, *account) {
	if peer != r.Self && r.roster.byPeer[peer] == nil {
		peer = strangers
	}
	a := r.accounts[peer]
	if a == nil {
		a = new(account)
		r.accounts[peer] = a
	}
	if a.slot != r.slot() {
		*a = account{held: a.held, slot: r.slot()}
	}
	return peer, a
}

// noteHolder notes that a tally holds a peer's partial. A peer over its limit loses its own oldest.
func (r *Router) noteHolder(peer Peer, t *tally) {
	name, a := r.accountOf(peer)
	a.held = append(slices.DeleteFunc(a.held, func(held *tally) bool { return held == t || held.partials == nil }), t)
	if len(a.held) <= heldMax || name == strangers && len(a.held) <= strangersMax {
		return
	}
	oldest := a.held[0]
	a.held = slices.Delete(a.held, 0, 1)
	for _, p := range slices.Clone(oldest.partials) {
		if owner, _ := r.accountOf(p.peer); owner == name {
			oldest.remove(r.committee(), p)
		}
	}
}

// prune drops the tallies that are empty or no longer timely, and idle accounts.
func (r *Router) prune() {
	before := len(r.tallies)
	r.tallies = slices.DeleteFunc(r.tallies, func(t *tally) bool {
		if len(t.partials) > 0 && r.keeps(t) && (t.purpose != Shares || r.awaited(t.statement) != nil) {
			return false
		}
		delete(r.byKey, t.tallyKey)
		*t = tally{}
		return true
	})
	if len(r.tallies) < before {
		for peer, a := range r.accounts {
			if a.slot < r.slot() && !slices.ContainsFunc(a.held, func(t *tally) bool { return t.partials != nil }) {
				delete(r.accounts, peer)
			}
		}
	}
	r.pruneResults()
	r.pruneVoters()
	r.pruneSubscribers()
}

// advance acts on a tally that has just been sent something.
func (r *Router) advance(t *tally) {
	switch t.purpose {
	case ForGroup:
		r.scheduleGroup(t)
	case ForTeller:
		r.maybeTell(t)
	default:
		if needed, open := r.stakeNeeded(t.statement); open {
			if sum := r.sum(t, needed); sum != nil {
				r.acceptResult(r.Self, *sum.checked, t.purpose == RowSum)
			}
		}
	}
}

// stakeNeeded returns the stake at which a sum of a statement's votes would be news, if any would.
func (r *Router) stakeNeeded(s beacon.Statement) (needed ledger.Amount, open bool) {
	known := r.results[s].weight
	if s.Kind == beacon.Here && known == light {
		return r.blockingStake(), true
	}
	return r.committee().Quorum(), known < quorum
}

// unblock deals with tallies whose partials name enough stake, but overlap so that too few can be added.
//
// Signatures are checked only when a sum is large enough to matter. So a forged partial that names one
// key of each of many hosts would displace all their shares, keep the sum too small, and never be found
// out. Honest group aggregators' sums overlap too, but only until the next one comes a moment later, and so the
// partials that could displace another are checked on a tick and not as they arrive.
func (r *Router) unblock() {
	for _, t := range slices.Clone(r.tallies) {
		needed, open := r.stakeNeeded(t.statement)
		if t.purpose == ForGroup {
			needed = r.groupStake()/3 + 1 // Less than that is not passed on.
		}
		if !open || t.purpose.IsShortcut() || t.claimedStake < needed || r.since(t.changedMs) < r.Clock.SlotMs/8 && r.since(t.openedMs) < r.Clock.SlotMs/2 {
			continue
		}
		before := len(t.partials)
		for _, p := range t.displacers() {
			r.genuine(t, p)
		}
		if len(t.partials) < before {
			r.advance(t)
		}
	}
}

// blockingStake is the least stake that leaves the rest no quorum.
func (r *Router) blockingStake() ledger.Amount {
	return r.committee().Total() - r.committee().Quorum() + 1
}

// sum returns the largest verified aggregate of a tally, or nil if that is short
// of the needed stake. It costs one check unless some partial is bad.
func (r *Router) sum(t *tally, needed ledger.Amount) *partial {
	for t.claimedStake >= needed {
		picked, stake := t.pack()
		if stake < needed {
			break
		}
		if checked := r.addAndVerify(picked); checked != nil {
			return &partial{vote: checked.Vote(), stake: stake, verified: true, checked: checked}
		}
		before := len(t.partials)
		if r.expel(t, picked); len(t.partials) == before {
			break // Each is good, but their keys cancel. Any honest share will mend that.
		}
	}
	return nil
}

// addAndVerify returns the sum of some partial aggregates, or nil if its signature is bad.
func (r *Router) addAndVerify(partials []*partial) *beacon.CheckedVote {
	if len(partials) == 1 && partials[0].checked != nil {
		return partials[0].checked
	}
	vote := beacon.Vote{Statement: partials[0].vote.Statement, Signers: beacon.NewBitmap(r.committee().Size())}
	signatures := make([]bls.Signature, len(partials))
	for i, p := range partials {
		signatures[i] = p.vote.Signature
		merge(vote.Signers, p.vote.Signers)
	}
	var err error
	if vote.Signature, err = r.Add(signatures); err != nil {
		return nil
	}
	checked, err := r.Checker.Checked(r.committee(), vote)
	if err != nil {
		return nil
	}
	if len(partials) == 1 {
		partials[0].verified, partials[0].checked = true, &checked
	}
	return &checked
}

// expel bisects partials whose sum is bad. It removes only those that are bad alone.
func (r *Router) expel(t *tally, partials []*partial) {
	if len(partials) == 1 {
		t.remove(r.committee(), partials[0])
		r.ban(partials[0].peer, beacon.ErrBadSignature)
		return
	}
	for half := range slices.Chunk(partials, (len(partials)+1)/2) {
		if r.addAndVerify(half) == nil {
			r.expel(t, half)
		}
	}
}

func (r *Router) ban(peer Peer, reason error) {
	if peer == r.Self {
		panic("route: our own vote is invalid: " + reason.Error())
	}
	r.out.Bans = append(r.out.Bans, Ban{Peer: peer, Reason: reason})
	if forger := r.roster.byPeer[peer]; forger != nil {
		for i := range forger.members.All() {
			r.barredUntil[i] = r.slot() + barSlots
		}
	}
}

func (r *Router) barred(sender *host) bool {
	if sender == nil || sender.peer == r.Self {
		return false
	}
	for i := range sender.members.All() {
		if r.slot() < r.barredUntil[i] {
			return true
		}
	}
	return false
}
