package route

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// groupCount is fixed, and a group follows from a key, so that neither a change
// of set nor a half-learnt directory moves a host to other group aggregators.
const groupCount = 16

// Host is a node that has proved which validators it signs for.
type Host struct {
	Peer Peer
	Keys []bls.PublicKey
}

// Roster says which peer hosts which members of one era's set. It is immutable.
type Roster struct {
	committee  *beacon.Committee
	salts      []wire.Hash // By member; see [Roster.race].
	byMember   []*host     // Nil where no host is known.
	hosts      []*host
	byPeer     map[Peer]*host
	groups     [groupCount]beacon.Bitmap // The members of each group's hosts.
	groupStake [groupCount]ledger.Amount
	located    int // Members whose host is known.
}

type host struct {
	peer    Peer
	members beacon.Bitmap
	stake   ledger.Amount
	group   int
}

// NewRoster passes over keys that are not in the set. No peer or key may be given twice. Each member
// has a salt, which must have been drawn after its key was chosen.
func NewRoster(committee *beacon.Committee, salts []wire.Hash, hosts []Host) *Roster {
	r := &Roster{
		committee: committee, salts: salts,
		byMember: make([]*host, committee.Size()), byPeer: make(map[Peer]*host, len(hosts)),
	}
	for _, given := range hosts {
		members := committee.Pick(given.Keys)
		if members.Count() == 0 {
			continue
		}
		h := &host{peer: given.Peer, members: members, stake: committee.Stake(members), group: int(given.Keys[0][bls.PublicKeySize-1]) % groupCount}
		r.hosts, r.byPeer[h.peer] = append(r.hosts, h), h
		r.groups[h.group] = r.groups[h.group].Union(members)
		r.groupStake[h.group] += h.stake
		r.located += members.Count()
		for i := range members.All() {
			r.byMember[i] = h
		}
	}
	return r
}

// hostOf returns the host that all these signers belong to, or nil.
func (r *Roster) hostOf(signers beacon.Bitmap) *host {
	for i := range signers.All() {
		if h := r.byMember[i]; h != nil && h.members.Covers(signers) {
			return h
		}
		break
	}
	return nil
}

// straddles reports whether signers are of more than one group, as no honest share or group aggregator's sum is.
func (r *Roster) straddles(signers beacon.Bitmap) bool {
	first := slices.IndexFunc(r.groups[:], signers.Overlaps)
	return first >= 0 && slices.ContainsFunc(r.groups[first+1:], signers.Overlaps)
}

// expectedHosts scales up the known hosts to the whole set, so that a node that
// has just joined a large network does not take it for a small one.
func (r *Roster) expectedHosts() int {
	return len(r.hosts) * r.committee.Size() / max(r.located, 1)
}

// ranking orders the candidates for aggregator in one term, best first.
type ranking struct {
	final   []Peer
	groups  [groupCount][]Peer
	group   []Peer   // Our own, among those.
	tellers [][]Peer // By row.
}

func (r *Roster) rank(beaconID beacon.ID, term uint64, ours int) ranking {
	rank := ranking{final: r.race("larchmont/roots/v1", beaconID, term, r.hosts)}
	for group := range rank.groups {
		inGroup := slices.DeleteFunc(slices.Clone(r.hosts), func(h *host) bool { return h.group != group })
		rank.groups[group] = r.race("larchmont/relays/v1", beaconID, term, inGroup)
	}
	rank.group = rank.groups[ours]
	return rank
}

// race is weighted rendezvous hashing. Each validator draws a finishing time for the term, so a host
// leads with chances in proportion to its stake, and the coming or going of one host leaves the
// others' order as it was. Without the salt, a depositor could try keys until it had one that wins.
func (r *Roster) race(domain string, beaconID beacon.ID, term uint64, hosts []*host) []Peer {
	type runner struct {
		peer Peer
		time float64
	}
	termBytes := binary.LittleEndian.AppendUint64(nil, term)
	runners := make([]runner, len(hosts))
	for i, h := range hosts {
		runners[i] = runner{peer: h.peer, time: math.Inf(1)}
		for index := range h.members.All() {
			member := &r.committee.Members[index]
			lot := wire.Sum(domain, beaconID[:], termBytes, member.Key[:], r.salts[index][:])
			uniform := float64(binary.LittleEndian.Uint64(lot[:])>>11+1) / (1 << 53)
			runners[i].time = min(runners[i].time, -math.Log(uniform)/float64(member.Stake))
		}
	}
	slices.SortStableFunc(runners, func(a, b runner) int { return cmp.Compare(a.time, b.time) })
	peers := make([]Peer, len(runners))
	for i, runner := range runners {
		peers[i] = runner.peer
	}
	return peers
}
