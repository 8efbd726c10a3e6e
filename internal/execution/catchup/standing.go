package catchup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// farBlocks is a lead that a miner with 30% of the hash rate has about 1% of the time, (3/7)^6, if blocks
	// travel quickly. journal/review-miner.md has the figures for when they do not.
	farBlocks = 6
	// For waryFor after such a lead has stopped a node, it takes waryBlocks to stop it against the word of its peers.
	waryBlocks = 4 * farBlocks
	waryFor    = time.Hour
	// A head is fresh if it is at most freshBlocks block times old, and the first of its last
	// freshRunBlocks at most freshRunAge. One block is not enough, since a stale node may have mined it.
	freshBlocks    = 5
	freshRunBlocks = 3
	freshRunAge    = 12
	// quietBlocks without a block, which chance alone never brings, show a node that it may be cut off.
	quietBlocks = 60
	// blockTimeMinMs stands in for a block time so short that the network's delay would outlast it.
	blockTimeMinMs = 1000
	// levelChosenMin peers that the node chose can vouch for a head that is not fresh, as when miners have quit.
	levelChosenMin = 3

	// examineWithin is the longest that unproved claims delay a node's start, however many there are.
	examineWithin = 10 * time.Second
	// chosenWithin is the same for the claims of peers that the node chose, while those have not failed.
	// A claim may never be put to the proof, and a liar can draw the proof out.
	chosenWithin = time.Minute
	// dialWithin is how long a node gives its own dials before it makes do with callers, or with
	// the word of whoever answered first.
	dialWithin = 3 * time.Second
)

// A survey is what is known, at one moment, of where a node and its peers stand on the mined chain.
type survey struct {
	now                       time.Time // Monotonic.
	nowMs, dueMs, blockTimeMs uint64
	rule                      handoff.Rule
	head                      ledger.Header
	// runMs is the time of the first of the head's last freshRunBlocks.
	runMs uint64
	peers []peers.Peer
	// proved is the tip of the heaviest chain whose headers have been checked and are due, or nil.
	proved *ledger.Header
	// early holds, for some peers, a checked header of theirs that was not yet due.
	early map[p2p.PeerID]ledger.Header
	// unproved holds the peers whose last claim could not be proved.
	unproved map[p2p.PeerID]bool
}

// witnesses returns the peers whose word counts, one for each subnet. Anyone can call, under any number
// of identities, so callers count only for a node that has chosen none, such as a network's first.
func witnesses(all []peers.Peer) []peers.Peer {
	chosen := slices.ContainsFunc(all, func(p peers.Peer) bool { return p.Chosen })
	bySubnet := map[p2p.Subnet]peers.Peer{}
	for _, p := range all {
		if other, taken := bySubnet[p.Subnet]; p.Chosen == chosen && (!taken || p.Work > other.Work) {
			bySubnet[p.Subnet] = p
		}
	}
	return slices.Collect(maps.Values(bySubnet))
}

// saidHandedOff reports whether most of the peers that the node chose say that their heads are payloads, on another
// terminal block than ours if we have one. They need not be final, since the handoff goes ahead even while too little
// stake is online to settle it.
func saidHandedOff(all []peers.Peer, terminal *ledger.Header) bool {
	var ours ledger.Ref
	if terminal != nil {
		ours = terminal.Ref()
	}
	return most(witnesses(all), func(p *peers.Peer) bool { return p.Chosen && p.Head != p.LastWork && p.LastWork != ours })
}

func count(all []peers.Peer, is func(*peers.Peer) bool) (n int) {
	for i := range all {
		if is(&all[i]) {
			n++
		}
	}
	return n
}

func most(all []peers.Peer, are func(*peers.Peer) bool) bool { return 2*count(all, are) > len(all) }

// lead is how many blocks' work a total is ahead of the head, or behind it if negative.
func (v *survey) lead(total ledger.Work) float64 {
	theirs, ours := v.rule.Counted(total), v.rule.Counted(v.head.TotalWork)
	if theirs < ours {
		return -float64(ours-theirs) / float64(max(v.head.Difficulty, 1))
	}
	return float64(theirs-ours) / float64(max(v.head.Difficulty, 1))
}

// ahead is false of a peer on a sibling of the head, which may have a little more work and still lose to it.
func (v *survey) ahead(p *peers.Peer) bool {
	lead := v.lead(p.Work)
	return lead > 0.5 || lead > 0 && v.rule.Counted(p.Work) == v.rule.Threshold
}

// level reports whether a peer that the node chose stands with it.
func (v *survey) level(p *peers.Peer) bool {
	return p.Chosen && !v.ahead(p) && v.lead(p.Work) > -farBlocks
}

// within reports whether a time is at most so many block times ago.
func (v *survey) within(timeMs, blocks uint64) bool {
	return timeMs+v.spanMs(blocks) >= v.nowMs
}

func (v *survey) spanMs(blocks uint64) uint64 { return blocks * max(v.blockTimeMs, blockTimeMinMs) }

// onEarlyChain reports whether a peer has taken a heavier block that is dated further ahead than the
// clocks of honest nodes could explain.
func (v *survey) onEarlyChain(p *peers.Peer) bool {
	header, found := v.early[p.ID]
	return found && header.TimeMs > v.dueMs+uint64(clock.Tolerance.Milliseconds()) &&
		v.lead(header.TotalWork) > 0 && p.Work >= header.TotalWork
}

// behind says what shows that there is a better head than ours, if anything does.
//
// Proved headers alone must be far ahead, or any miner could stop a node by showing a block or two and
// withholding their bodies. A claim that is not proved counts for nothing here.
func (v *survey) behind(heard []peers.Peer, farLead float64) string {
	if most(heard, v.onEarlyChain) {
		return "most of its peers are on a heavier chain that is dated ahead of this machine's clock; " +
			"the clock may be slow, so set it right (check NTP), and the node will catch up by itself"
	}
	if v.proved != nil {
		if lead := v.lead(v.proved.TotalWork); lead >= farLead || lead > 2 && most(heard, v.ahead) {
			return fetchingUpTo(v.proved)
		}
	}
	return ""
}

// standing decides whether a node may call its best mined block the head. It does no I/O.
//
// That no peer is ahead proves nothing, since they may all be as stale as we are. So the head must also
// be fresh, which takes real work, or else several peers of the node's own choosing must stand level with it.
type standing struct {
	serving bool
	// heardSince is when there came to be peers, and levelSince when the node could first have served.
	heardSince, levelSince time.Time
	// contradicted says that a proof is stopping the node against the word of its peers. waryUntil is from
	// the last time that one did.
	contradicted bool
	waryUntil    time.Time
	// work is the head's at the last look, and grewAt when that last rose.
	work   ledger.Work
	grewAt time.Time
}

// growing reports whether the head is fresh, or has at least come as lately as a fresh one would have. A miner with a
// long lead can replace each honest block with a backdated one, and so keep the head looking old.
func (s *standing) growing(v *survey) bool {
	if s.work != 0 && v.head.TotalWork > s.work {
		s.grewAt = v.now
	}
	s.work = v.head.TotalWork
	lately := time.Duration(v.spanMs(freshBlocks)) * time.Millisecond
	return v.within(v.head.TimeMs, freshBlocks) || v.now.Before(s.grewAt.Add(lately))
}

// behind is [survey.behind] for a node that remembers false alarms.
//
// A miner's private chain is farBlocks ahead every few minutes, and showing its headers costs nothing more. If
// the chain is growing and most chosen peers stand with it, such a lead therefore stops the node only once in a
// while, for as long as it lasts. The chain is fetched all the same.
func (s *standing) behind(v *survey, heard []peers.Peer) string {
	vouched := s.growing(v) && most(heard, v.level) && count(heard, v.level) >= levelChosenMin
	if vouched && !s.contradicted && v.now.Before(s.waryUntil) {
		return v.behind(heard, waryBlocks)
	}
	reason := v.behind(heard, farBlocks)
	if s.contradicted = reason != "" && (vouched || s.contradicted); s.contradicted {
		s.waryUntil = v.now.Add(waryFor)
	}
	return reason
}

// doubt returns why the head may not be served, or nothing.
func (s *standing) doubt(v *survey) string {
	heard := witnesses(v.peers)
	if len(heard) == 0 {
		*s = standing{}
		return "no peers"
	}
	s.heardSince = cmp.Or(s.heardSince, v.now)
	reason := cmp.Or(s.behind(v, heard), s.unvouched(v, heard))
	s.serving = reason == ""
	return reason
}

func (s *standing) unvouched(v *survey, heard []peers.Peer) string {
	level := count(heard, v.level)
	fresh := v.within(v.head.TimeMs, freshBlocks) && v.within(v.runMs, freshRunAge)
	if s.serving {
		fresh = v.within(v.head.TimeMs, quietBlocks)
	}
	if !fresh && level < levelChosenMin {
		return fmt.Sprintf("too few blocks have been mined lately, and fewer than %d peers that it chose are at "+
			"its height; it may be cut off, or the clock may be fast", levelChosenMin)
	}
	if s.serving {
		return ""
	}
	// In a small network strangers may be most of the witnesses, and must not keep a fresh head from being served.
	pending := func(p *peers.Peer) bool {
		return v.ahead(p) && !v.unproved[p.ID] && v.now.Sub(s.heardSince) < chosenWithin
	}
	if most(heard, pending) || !fresh && most(heard, v.ahead) {
		return "most of its peers say that they are ahead of it"
	}
	s.levelSince = cmp.Or(s.levelSince, v.now)
	switch {
	case !heard[0].Chosen && v.now.Sub(s.heardSince) < dialWithin:
		return "it has only callers for peers, and is still dialling"
	case !fresh && v.now.Sub(s.heardSince) < dialWithin:
		return "its head is old, and it is still dialling"
	case count(v.peers, v.ahead) > 0 && v.now.Sub(s.levelSince) < examineWithin, !fresh && count(heard, pending) > 0:
		return "looking into a peer's claim of more work"
	}
	return ""
}
