package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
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
	// A head is fresh if it is at most freshBlocks block times old, and the first of its last
	// freshRunBlocks at most freshRunAge. One block is not enough, since a stale node may have mined it.
	freshBlocks    = 5
	freshRunBlocks = 3
	freshRunAge    = 12
	// quietBlocks without a block, which chance alone never brings, show a node that it may be cut off.
	quietBlocks = 60
	// blockTimeMinMs stands in for a block time so short that the network's delay would outlast it.
	blockTimeMinMs = 1000
	// levelChosenMin peers that the node chose show that it is in touch, though its head is old. They do not vouch for it.
	levelChosenMin = 3

	// examineWithin is the longest that unproved claims delay a node's start, however many there are.
	examineWithin = 10 * time.Second
	// callersWithin is the same where callers are the witnesses, and most of them claim more. They can come back
	// under new names, so their claims need never stay failed.
	callersWithin = time.Minute
	// rivalShare of the hash rate on the node's own chain makes an unproved chain worth waiting for.
	rivalShare = 0.5
	// A minority's claim is awaited for proofGrace, and beyond that for as long as proofShare of the hash rate would have taken
	// to make the work that has been shown. An honest proof comes far faster than it was mined, or the node could never catch up.
	proofGrace, proofShare = 10 * time.Minute, 0.1
	// dialWithin is how long a node gives its own dials before it makes do with callers, or with
	// the word of whoever answered first.
	dialWithin = 3 * time.Second
)

// A survey is what is known, at one moment, of where a node and its peers stand on the mined chain.
type survey struct {
	now                       time.Time // Monotonic.
	nowMs, dueMs, blockTimeMs uint64
	genesisMs                 uint64
	rule                      handoff.Rule
	head                      ledger.Header
	// legacy says that the node is on the old rules.
	legacy bool
	// runMs is the time of the first of the head's last freshRunBlocks.
	runMs uint64
	// resumed says that mining has lately begun again on the head's chain, after freshRunAge without a block.
	resumed bool
	peers   []peers.Peer
	// proved is the tip of the heaviest chain whose headers have been checked and are due, or nil.
	proved *ledger.Header
	// shown is the work in each proof that is not yet whole.
	shown []planner.Shown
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

// handoffWord is what the peers that the node chose say of a handoff.
type handoffWord struct {
	// settledMs is when most of them last said that one was final, or zero if that has since been contradicted.
	settledMs uint64
}

// handedOff reports whether most of those peers say that their heads are payloads. They need not be final, since the
// handoff goes ahead even while too little stake is online to settle it.
//
// One that is final stays so, and stale peers, who know nothing either way, cannot outvote that. But the word is
// not proved, so it ends as soon as most peers stand with the node on a block that was mined since, and after an hour in any case.
func (w *handoffWord) handedOff(v *survey) bool {
	heard := witnesses(v.peers)
	miningOn := func(p *peers.Peer) bool { return p.Head == p.LastWork && v.lead(p.Work) > -farBlocks }
	if most(heard, func(p *peers.Peer) bool { return p.Chosen && p.Finalized.Height > 0 }) {
		w.settledMs = v.nowMs
	} else if v.head.TimeMs > w.settledMs && most(heard, miningOn) || v.nowMs > w.settledMs+ledger.LifetimeMaxMs {
		w.settledMs = 0
	}
	return w.settledMs > 0 || most(heard, func(p *peers.Peer) bool { return p.Chosen && p.Head != p.LastWork })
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

// vouches reports whether a peer serves a head that is not far behind the node's.
func (v *survey) vouches(p peers.Peer) bool { return p.Serving && v.lead(p.Work) > -farBlocks }

// within reports whether a time is at most so many block times ago.
func (v *survey) within(timeMs, blocks uint64) bool {
	return timeMs+v.spanMs(blocks) >= v.nowMs
}

func (v *survey) spanMs(blocks uint64) uint64 { return blocks * max(v.blockTimeMs, blockTimeMinMs) }

// rivalUntilMs is until when the work in some unfinished proof amounts to rivalShare of the hash rate, from the date
// of its oldest header on. To show the same work again, or under a new name, does not make that later.
func (v *survey) rivalUntilMs() (untilMs float64) {
	for _, shown := range v.shown {
		if shown.SinceMs <= v.dueMs {
			blocks := shown.Hashes / float64(max(v.head.Difficulty, 1))
			untilMs = max(untilMs, float64(shown.SinceMs)+blocks*float64(v.spanMs(1))/rivalShare)
		}
	}
	return untilMs
}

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
func (v *survey) behind(heard []peers.Peer) string {
	if most(heard, v.onEarlyChain) {
		return "most of its peers are on a heavier chain that is dated ahead of this machine's clock; " +
			"the clock may be slow, so set it right (check NTP), and the node will catch up by itself"
	}
	if v.proved != nil {
		if lead := v.lead(v.proved.TotalWork); lead >= farBlocks || lead > 2 && most(heard, v.ahead) {
			return fetchingUpTo(v.proved)
		}
	}
	return ""
}

// standing decides whether a node may call its best mined block the head. It does no I/O.
//
// That no peer is ahead proves nothing, since they may all be as stale as we are. So the head must also
// be fresh, which takes real work.
type standing struct {
	// serving says that the head may be served, and served that one has been since there came to be peers.
	serving, served bool
	// inTouch says that the node may take transfers, whether or not it is serving.
	inTouch bool
	// heardSince is when there came to be peers, and levelSince when the node could first have served.
	heardSince, levelSince time.Time
	// rivalUntilMs is the latest of any survey. It outlasts a proof that a slow line draws out or breaks off.
	rivalUntilMs float64
	proofs       proofWait
}

// proofWait is how long claims of more work have been pending at one head, and the most blocks' work that a proof has shown.
type proofWait struct {
	head        ledger.Work
	notedAt     time.Time
	waited      time.Duration
	shownBlocks float64
}

// note takes a survey, and reports whether a claim is pending that is still worth waiting for.
func (w *proofWait) note(v *survey, pending bool) bool {
	if w.head != v.head.TotalWork {
		*w = proofWait{head: v.head.TotalWork}
	}
	if pending {
		w.waited += min(v.now.Sub(cmp.Or(w.notedAt, v.now)), examineWithin) // Any more, and the process was paused.
	}
	w.notedAt = v.now
	for _, shown := range v.shown {
		w.shownBlocks = max(w.shownBlocks, shown.Hashes/float64(max(v.head.Difficulty, 1)))
	}
	return pending && float64((w.waited-proofGrace).Milliseconds()) < w.shownBlocks*float64(v.spanMs(1))/proofShare
}

// doubt returns why the head may not be served, or nothing.
func (s *standing) doubt(v *survey) string {
	heard := witnesses(v.peers)
	if len(heard) == 0 {
		*s = standing{}
		return "no peers"
	}
	s.heardSince, s.rivalUntilMs = cmp.Or(s.heardSince, v.now), max(s.rivalUntilMs, v.rivalUntilMs())
	reason := cmp.Or(v.behind(heard), s.unvouched(v, heard))
	s.serving = reason == ""
	s.served = s.served || s.serving
	// A miner can show a private lead again and again, or keep the head backdated. That must not stop payments.
	near := v.within(v.head.TimeMs, quietBlocks) || count(heard, v.level) >= levelChosenMin
	s.inTouch = s.serving || reason == minersQuit || s.served && near && !most(heard, v.onEarlyChain) || v.onlyPassesOn(heard)
	return reason
}

// onlyPassesOn reports whether a node on the old rules has all the mined blocks of a peer who has handed off. Its
// clients' transfers go to such peers, so it takes them however long or stale its own shadow chain is.
//
// One is enough, since the node keeps each transfer, and serves no head on that word. It must also have peers of its
// own choosing, most of whom do not say that it is far behind.
func (v *survey) onlyPassesOn(heard []peers.Peer) bool {
	return v.legacy && heard[0].Chosen && v.behind(heard) == "" &&
		!most(heard, func(p *peers.Peer) bool { return v.lead(p.Work) >= farBlocks }) &&
		count(v.peers, func(p *peers.Peer) bool { return p.Head != p.LastWork && !v.ahead(p) }) > 0
}

// justBack reports whether the node has only just found peers, and may have missed blocks before that.
//
// A fresh head does not show that it has missed none. Nodes that return together mine on their old head, and may find
// each other first, however short their absence. Only one that was there when the chain began has not been away.
func (s *standing) justBack(v *survey) bool {
	heardFor := v.now.Sub(s.heardSince)
	return !s.served && heardFor < examineWithin && !v.within(v.genesisMs+uint64(heardFor.Milliseconds()), freshBlocks)
}

// minersQuit is the doubt about an old head that the node's peers share. They may all be cut off together.
const minersQuit = "too few blocks have been mined lately, and its peers are at its height; " +
	"the miners may have quit, or it is cut off with those peers"

func (s *standing) unvouched(v *survey, heard []peers.Peer) string {
	fresh := v.within(v.head.TimeMs, freshBlocks) && v.within(v.runMs, freshRunAge)
	if s.serving {
		fresh = v.within(v.head.TimeMs, quietBlocks)
	}
	// A proof may take any time on a slow line, so a chosen peer's claim counts until it has failed.
	pending := func(p *peers.Peer) bool {
		return v.ahead(p) && !v.unproved[p.ID] && (p.Chosen || v.now.Sub(s.heardSince) < callersWithin)
	}
	awaitsProof := s.proofs.note(v, count(heard, pending) > 0)
	switch {
	case fresh && s.serving:
		return ""
	case most(heard, pending), (!fresh || float64(v.nowMs) < s.rivalUntilMs) && most(heard, v.ahead):
		return "most of its peers say that they are ahead of it"
	case fresh && v.resumed && v.now.Sub(s.heardSince) < examineWithin:
		// Even a peer that serves may have sat out that gap on the same old head.
		return "mining has only just resumed on its chain, and it is waiting for more peers"
	case fresh:
	case count(heard, v.level) >= levelChosenMin && (s.served || !awaitsProof) && v.now.Sub(s.heardSince) >= dialWithin:
		// A node that has served saw the blocks stop, so it does not wait for a minority's proof, which may be dripped.
		return minersQuit
	default:
		return "too few blocks have been mined lately; it may be cut off, or the clock may be fast"
	}
	s.levelSince = cmp.Or(s.levelSince, v.now)
	switch {
	case !heard[0].Chosen && v.now.Sub(s.heardSince) < dialWithin:
		return "it has only callers for peers, and is still dialling"
	case s.justBack(v) && !slices.ContainsFunc(heard, v.vouches):
		return "its peers have only just come back too, and it is waiting for more"
	case count(v.peers, v.ahead) > 0 && v.now.Sub(s.levelSince) < examineWithin:
		return "looking into a peer's claim of more work"
	}
	return ""
}
