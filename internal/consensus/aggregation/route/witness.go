package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// A host that is unsure of its clock needs the here votes of those who stayed up (rule 16, "Clocks"), though to it they
// look long out of date. A signature does not show when it was made, so it takes a share only from the host that signs
// with those keys: the connection proves who sent it, and an honest host sends none that is old.
//
// While hosts are few, all shares come that way. Among many, the host asks the others in turn. It asks with [Listen],
// which no host sends otherwise. So from a host that also means "I am unsure of my clock, and am no witness".

// askSlots is how long a host is kept connected to be asked, and how long a request stands.
const askSlots = 3

// Doubt is what the node thinks of its own clock.
type Doubt struct {
	// Unsure says that it has rebooted or jumped, and that nobody has confirmed its clock since.
	Unsure bool
	// Asking says that it needs to hear from witnesses.
	Asking bool
}

// Word is what a host has just said itself to a node that is unsure of its clock.
type Word struct {
	Keys   []bls.PublicKey
	Unsure bool
	// Signed says that the keys have signed a here vote for Slot.
	Signed bool
	Slot   beacon.Slot
	// InReach marks the router's own word, once a slot: these are all the keys whose hosts are connected.
	InReach bool
}

type witnessing struct {
	doubt       Doubt
	askingSince beacon.Slot
	askOrder    []Peer               // Nil until it is needed for the present roster.
	askedIn     map[Peer]beacon.Slot // Those asked in this slot.
	askers      map[Peer]beacon.Slot // When each host's request lapses.

	// unlocated are members with no known host, in whose name a peer has sent a here vote since the asking began.
	unlocated  map[bls.PublicKey]bool
	nextReport beacon.Slot
}

// SetDoubt begins or ends the search for witnesses.
func (r *Router) SetDoubt(doubt Doubt) {
	if doubt.Asking && !r.doubt.Asking {
		r.askingSince, r.unlocated = r.slot(), make(map[bls.PublicKey]bool)
	}
	r.doubt = doubt
}

// toAsk returns the hosts whose turn it is to be asked. The order is private and drawn by stake, so that the first few
// are a fair sample.
func (r *Router) toAsk() (hosts []Peer) {
	if !r.doubt.Asking {
		return nil
	}
	if r.askOrder == nil {
		r.askOrder = r.roster.race("larchmont/witnesses/v1", r.Checker.BeaconID, r.Seed, r.roster.hosts)
	}
	begun := int(max(r.slot(), r.askingSince)-r.askingSince) + 1
	for i := range min(min(begun, askSlots)*beacon.HostsAskedPerSlot, len(r.askOrder)) {
		hosts = append(hosts, r.askOrder[(max(begun-askSlots, 0)*beacon.HostsAskedPerSlot+i)%len(r.askOrder)])
	}
	return hosts
}

// toTell returns the hosts that have asked one that is no witness. It may have no here vote to send them, as when its
// keys have no record, and they would then wait out a long hearing for it.
func (r *Router) toTell() []Peer {
	if !r.doubt.Unsure {
		return nil
	}
	return slices.Sorted(maps.Keys(r.askers))
}

func (r *Router) askWitnesses() {
	maps.DeleteFunc(r.askers, func(_ Peer, lapses beacon.Slot) bool { return lapses <= r.slot() })
	maps.DeleteFunc(r.askedIn, func(_ Peer, slot beacon.Slot) bool { return slot != r.slot() })
	var to []Peer
	for _, peer := range r.reachable(append(r.toAsk(), r.toTell()...)) {
		if _, asked := r.askedIn[peer]; !asked {
			r.askedIn[peer], to = r.slot(), append(to, peer)
		}
	}
	r.send(to, Message{Purpose: Listen})
	if r.doubt.Asking && r.slot() >= r.nextReport {
		r.reportReach()
	}
}

// reportReach names the validators that seem to be up, so that a hearing does not take their silence for absence.
func (r *Router) reportReach() {
	word := Word{InReach: true}
	for i, member := range r.committee().Members {
		if h := r.roster.byMember[i]; r.unlocated[member.Key] || h != nil && r.connected[h.peer] {
			word.Keys = append(word.Keys, member.Key)
		}
	}
	r.out.Words = append(r.out.Words, word)
	r.nextReport = r.slot() + 1
}

// noteUnlocated looks at a here vote from a peer with no record, which may be a witness whose record is yet to be fetched.
// The vote is not checked, since a replay would pass, and all that it can do is to prolong the hearing to its limit.
func (r *Router) noteUnlocated(signers beacon.Bitmap) {
	for i := range signers.All() {
		if r.roster.byMember[i] == nil {
			r.unlocated[r.committee().Members[i].Key] = true
		}
	}
}

// receiveAsk notes that a host is unsure of its clock.
func (r *Router) receiveAsk(sender *host) {
	if sender.peer == r.Self {
		return
	}
	lapses := r.slot() + askSlots
	if r.doubt.Unsure && r.askers[sender.peer] != lapses {
		r.out.Words = append(r.out.Words, Word{Keys: r.keysOf(sender.members), Unsure: true})
	}
	r.askers[sender.peer] = lapses
}

// answerAskers sends a here vote to the hosts that have asked, unless it goes to them anyway.
func (r *Router) answerAskers(vote beacon.Vote) {
	if vote.Statement.Kind == beacon.Here && !r.everyoneAggregates() {
		r.sendShare(slices.Sorted(maps.Keys(r.askers)), ForFinal, vote)
	}
}

// sendShare sends a vote of ours. While we are unsure of our clock, a here vote is preceded by word of that.
func (r *Router) sendShare(to []Peer, purpose Purpose, vote beacon.Vote) {
	if r.doubt.Unsure && vote.Statement.Kind == beacon.Here {
		r.send(to, Message{Purpose: Listen})
	}
	r.send(to, single(purpose, vote))
}

// hearWitness reports a host's own here vote, whatever its slot and round. A host that has just connected sends all
// that it awaits, oldest first, so that many are checked in a slot.
func (r *Router) hearWitness(sender *host, vote *beacon.Vote) error {
	if r.doubt.Asking && vote.Statement.Kind == beacon.Here && sender == nil {
		r.noteUnlocated(vote.Signers)
	}
	if !r.doubt.Unsure || vote.Statement.Kind != beacon.Here || sender == nil || sender.peer == r.Self ||
		!sender.members.Covers(vote.Signers) || r.barred(sender) {
		return nil
	}
	_, account := r.accountOf(sender.peer)
	if account.checked++; account.checked > pendingMax {
		return nil
	}
	if err := r.Checker.Vote(r.committee(), vote); err != nil {
		return err
	}
	_, unsure := r.askers[sender.peer]
	r.out.Words = append(r.out.Words, Word{Keys: r.keysOf(vote.Signers), Unsure: unsure, Signed: true, Slot: vote.Statement.Slot})
	return nil
}

func (r *Router) keysOf(members beacon.Bitmap) (keys []bls.PublicKey) {
	for i := range members.All() {
		keys = append(keys, r.committee().Members[i].Key)
	}
	return keys
}
