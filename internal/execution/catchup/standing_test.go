package catchup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	blockWork = 100
	headWork  = 1000 * blockWork
)

// freshSurvey is of a node whose last blocks have just been mined.
func freshSurvey() *survey {
	const nowMs = 1 << 40
	return &survey{
		now: time.Unix(1, 0), nowMs: nowMs, dueMs: nowMs + 2000, blockTimeMs: 2000, runMs: nowMs - 4000,
		head: ledger.Header{Height: 1000, TimeMs: nowMs, Difficulty: blockWork, TotalWork: headWork}, early: map[p2p.PeerID]ledger.Header{},
	}
}

// add gives the node peers, each in a new subnet, that say they are so many blocks ahead.
func (v *survey) add(count int, chosen bool, blocksAhead int) *survey {
	for range count {
		n := len(v.peers)
		v.peers = append(v.peers, peers.Peer{
			Remote: p2p.Remote{ID: p2p.PeerID(fmt.Sprint(n)), Chosen: chosen, Subnet: p2p.SubnetOf(netip.AddrFrom4([4]byte{10, 0, byte(n), 1}))},
			Status: peers.Status{Work: ledger.Work(headWork + blocksAhead*blockWork), Serving: true},
		})
	}
	return v
}

// returning says that the peers so far serve no head yet.
func (v *survey) returning() *survey {
	for i := range v.peers {
		v.peers[i].Serving = false
	}
	return v
}

func (v *survey) aged(age time.Duration) *survey {
	v.head.TimeMs, v.runMs = v.head.TimeMs-uint64(age.Milliseconds()), v.runMs-uint64(age.Milliseconds())
	return v
}

func (v *survey) proving(blocksAhead int) *survey {
	v.proved = &ledger.Header{TotalWork: ledger.Work(headWork + blocksAhead*blockWork)}
	return v
}

// failing says that the claims of the peers so far could not be proved.
func (v *survey) failing() *survey {
	v.unproved = map[p2p.PeerID]bool{}
	for _, p := range v.peers {
		v.unproved[p.ID] = true
	}
	return v
}

// onEarly puts the first peers on a checked chain that is a block heavier, and dated ahead.
func (v *survey) onEarly(count int, ahead time.Duration) *survey {
	for i := range count {
		v.peers[i].Work = headWork + blockWork
		v.early[v.peers[i].ID] = ledger.Header{TotalWork: headWork + blockWork, TimeMs: v.nowMs + uint64(ahead.Milliseconds())}
	}
	return v
}

func TestWhenANodeBeginsToServeAMinedHead(t *testing.T) {
	const never = time.Hour
	ownBlock := freshSurvey().aged(240 * time.Hour)
	ownBlock.head.TimeMs = ownBlock.nowMs
	launch := freshSurvey()
	launch.genesisMs = launch.nowMs - 4000
	oneSubnet := freshSurvey().aged(time.Hour).add(8, true, 0)
	for i := range oneSubnet.peers {
		oneSubnet.peers[i].Subnet = oneSubnet.peers[0].Subnet
	}
	for name, c := range map[string]struct {
		*survey
		after time.Duration
	}{
		"alone":                                 {freshSurvey(), never},
		"blocks are being mined":                {freshSurvey().add(1, true, 0), 0},
		"a boot node with only callers":         {freshSurvey().add(1, false, 0), dialWithin},
		"all that it hears have just come back": {freshSurvey().add(8, true, 0).returning(), examineWithin},
		"one of them has been there all along":  {freshSurvey().add(7, true, 0).returning().add(1, true, 0), 0},
		"only a caller says that it has":        {freshSurvey().add(7, true, 0).returning().add(1, false, 0), examineWithin},
		"the one that has is far behind":        {freshSurvey().add(7, true, 0).returning().add(1, true, -farBlocks), examineWithin},
		"the chain has only just begun":         {launch.add(1, true, 0).returning(), 0},
		"two stale nodes meet":                  {freshSurvey().aged(40*time.Second).add(1, true, 0), never},
		"a stale node has mined a block":        {ownBlock.add(1, true, 0), never},
		"callers flatter a stale node":          {freshSurvey().aged(time.Hour).add(50, false, 0), never},
		"one subnet flatters a stale node":      {oneSubnet, never},
		"empty nodes do not vouch for it":       {freshSurvey().aged(time.Hour).add(8, true, -1000), never},
		"the miners have quit":                  {freshSurvey().aged(time.Hour).add(3, true, 0), never},
		"half say that its old head lags":       {freshSurvey().aged(time.Hour).add(4, true, 0).add(4, true, 9999), never},
		"callers outvote the chosen":            {freshSurvey().add(2, true, 3).add(50, false, 0), never},
		"and the chosen prove their chain":      {freshSurvey().add(2, true, 3).add(50, false, 0).proving(3), never},
		"a chosen peer and callers boast":       {freshSurvey().add(2, true, 0).add(1, true, 99).add(50, false, 99), examineWithin},
		"most that it chose failed to prove":    {freshSurvey().add(5, true, 99).failing().add(3, true, 0), examineWithin},
		"they failed, but its head is old":      {freshSurvey().aged(time.Hour).add(5, true, 99).failing().add(3, true, 0), never},
		"a far heavier chain has been proved":   {freshSurvey().add(8, true, 0).proving(farBlocks), never},
	} {
		var s standing
		waited := time.Duration(0)
		for ; waited < never && s.doubt(c.survey) != ""; waited += time.Second {
			c.now = c.now.Add(time.Second)
		}
		if waited != c.after {
			t.Errorf("%s: it served after %v, want %v", name, waited, c.after)
		}
	}
}

func TestWhenANodeStopsServingAMinedHead(t *testing.T) {
	for name, c := range map[string]struct {
		*survey
		reason string
	}{
		"its peers have gone":                 {freshSurvey(), "no peers"},
		"callers boast":                       {freshSurvey().add(1, true, 0).add(50, false, 99), ""},
		"the callers of a boot node boast":    {freshSurvey().add(50, false, 99), ""},
		"a miner withholds a lucky run":       {freshSurvey().add(8, true, 0).add(6, false, 4).proving(4), ""},
		"its peers have a block first":        {freshSurvey().add(8, true, 1).proving(1), ""},
		"its peers have a proved chain":       {freshSurvey().add(8, true, 3).proving(3), "fetching"},
		"anyone has a far heavier chain":      {freshSurvey().add(8, true, 0).proving(farBlocks), "fetching"},
		"most that it chose boast":            {freshSurvey().add(5, true, 99).add(3, true, 0), ""},
		"one miner dates its block ahead":     {freshSurvey().add(8, true, 0).onEarly(1, time.Hour), ""},
		"clocks differ a little":              {freshSurvey().add(8, true, 0).onEarly(8, 3*time.Second), ""},
		"its own clock is slow":               {freshSurvey().add(8, true, 0).onEarly(5, time.Minute), "clock may be slow"},
		"a block is late":                     {freshSurvey().aged(time.Minute).add(1, true, 0), ""},
		"it is cut off with one other":        {freshSurvey().aged(time.Hour).add(1, true, 0), "cut off"},
		"the miners quit, and peers stand by": {freshSurvey().aged(time.Hour).add(3, true, 0), "may have quit"},
	} {
		s := standing{serving: true, heardSince: c.now.Add(-dialWithin)}
		if got := s.doubt(c.survey); !strings.Contains(got, c.reason) || (got == "") != (c.reason == "") {
			t.Errorf("%s: the doubt is %q, want %q", name, got, c.reason)
		}
	}
}

func TestAStreamOfBoastersDelaysANodesStartOnlyForAWhile(t *testing.T) {
	var s standing
	for second := range 60 {
		waited := time.Duration(second) * time.Second
		v := freshSurvey().add(1, true, 0).add(1+second, false, 1<<20)
		v.now = v.now.Add(waited)
		if serves := s.doubt(v) == ""; serves != (waited >= examineWithin) {
			t.Fatalf("serving after %v: %t", waited, serves)
		}
	}
}

// Hostile hosts are among those that a returning node dials, and they can be the quickest to answer.
func TestAStaleNodeWaitsForItsOtherDialsBeforeItBelievesThreeLevelPeers(t *testing.T) {
	for _, honestAfter := range []time.Duration{0, time.Second} {
		var s standing
		for waited := time.Duration(0); waited < examineWithin; waited += 100 * time.Millisecond {
			v := freshSurvey().aged(24*time.Hour).add(levelChosenMin, true, 0)
			if v.now = v.now.Add(waited); waited >= honestAfter {
				v.add(5, true, 40_000)
			}
			if doubt := s.doubt(v); doubt == "" || s.inTouch {
				t.Errorf("with honest peers %v later, it believed a head that is a day old after %v: %q", honestAfter, waited, doubt)
				break
			}
		}
	}
}

// A node starts on a fork that is being mined. The peers that it chose are far ahead, and their proof is slow.
func TestAFreshHeadIsKeptBackUntilTheClaimsOfMostChosenPeersHaveFailed(t *testing.T) {
	var s standing
	v := freshSurvey().add(4, true, 5000).add(3, true, 0)
	for waited := time.Duration(0); waited < time.Hour; waited += time.Second {
		if v.now = v.now.Add(time.Second); s.doubt(v) == "" || s.inTouch {
			t.Fatalf("after %v it serves, or takes transfers, though no proof has failed", waited)
		}
	}
	s.doubt(v.failing())
	if v.now = v.now.Add(examineWithin); s.doubt(v) != "" {
		t.Errorf("after they have failed: %s", s.doubt(v))
	}
}

// The node is twice on the lesser side of a cut, where blocks are still mined.
func TestAProvedLeadStopsANodeHoweverLatelyAnotherDid(t *testing.T) {
	healed := func(lead int) *survey { return freshSurvey().add(6, true, 0).add(2, true, lead).proving(lead) }
	var s standing
	for _, lead := range []int{0, 10, 0, 23} {
		if doubt := s.doubt(healed(lead)); (doubt == "") != (lead == 0) {
			t.Errorf("with a lead of %d, the doubt is %q", lead, doubt)
		}
	}
}

func TestWhenANodeThatDoubtsItsMinedHeadTakesTransfers(t *testing.T) {
	for name, c := range map[string]struct {
		*survey
		afterServing, afterAStart bool
	}{
		"its peers have gone":           {freshSurvey(), false, false},
		"a lead is proved":              {freshSurvey().add(1, true, 0).proving(farBlocks), true, false},
		"it has long been left behind":  {freshSurvey().aged(time.Hour).add(8, true, 900).proving(900), false, false},
		"its own clock is slow":         {freshSurvey().add(8, true, 0).onEarly(5, time.Minute), false, false},
		"it is cut off with one other":  {freshSurvey().aged(time.Hour).add(1, true, 0), false, false},
		"its peers have no newer block": {freshSurvey().aged(time.Hour).add(3, true, 0), true, true},
	} {
		for served, want := range map[bool]bool{true: c.afterServing, false: c.afterAStart} {
			s := standing{serving: served, served: served, heardSince: c.now.Add(-dialWithin)}
			if doubt := s.doubt(c.survey); doubt == "" || s.inTouch != want {
				t.Errorf("%s, and it has served: %t: the doubt is %q, and it takes transfers: %t", name, served, doubt, s.inTouch)
			}
		}
	}
}

// A miner can show a private lead again and again. That stops a node for as long as the lead lasts, and no longer.
func TestANodeIsStoppedExactlyWhileAFarHeavierChainIsProved(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s, v := standing{serving: true}, freshSurvey().add(8, true, 0)
	for range 10_000 {
		lead := random.IntN(2 * farBlocks)
		if v.now = v.now.Add(time.Second); s.doubt(v.proving(lead)) != "" != (lead >= farBlocks) {
			t.Fatalf("with a lead of %d, the doubt is %q", lead, s.doubt(v))
		}
	}
}

// The miner has a third of the hash rate, proves its private chain by headers, and begins again whenever it
// falls behind. Honest blocks take half a block time to travel, which it is spared.
func TestAMinerThatShowsItsLuckyRunsKeepsANodeFromTakingTransfersOnlyRarely(t *testing.T) {
	const blockTime, step, span = 2 * time.Second, 200 * time.Millisecond, 6 * time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	wait := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	s, v := standing{serving: true, served: true}, freshSurvey().add(8, true, 0)
	var honestAt, minedAt, ownAt, stopped time.Duration
	for at, lead := time.Duration(0), 0; at < span; at += step {
		for ; honestAt <= at; honestAt += blockTime/2 + wait(blockTime) {
			lead, minedAt = max(lead-1, 0), honestAt
		}
		for ; ownAt <= at; ownAt += wait(2 * blockTime) {
			lead++
		}
		v.now, v.head.TimeMs = v.now.Add(step), v.nowMs-uint64((at-minedAt).Milliseconds())
		if s.doubt(v.proving(lead)); !s.inTouch {
			stopped += step
		}
	}
	share := 100 * stopped.Seconds() / span.Seconds()
	if t.Logf("it refused transfers %.2f%% of the time", share); share > 1 {
		t.Fail()
	}
}

// The same miner dates its whole private chain at the fork. While it is far ahead it replaces each honest block with
// its own, at once, so that the head always looks old. One time in four its sibling loses, and it must publish two.
func TestAMinerThatKeepsTheHeadBackdatedKeepsANodeFromTakingTransfersOnlyRarely(t *testing.T) {
	const blockTime, step, span = 2 * time.Second, 200 * time.Millisecond, 6 * time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	wait := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	s, v := standing{serving: true, served: true}, freshSurvey().add(8, true, 0)
	var honestAt, datedAt, forkAt, ownAt, stopped time.Duration
	for at, lead := time.Duration(0), ledger.Work(0); at < span; at += step {
		for ; honestAt <= at; honestAt += blockTime/2 + wait(blockTime) {
			v.head.TotalWork += blockWork
			switch lead, datedAt = max(lead, 1)-1, honestAt; {
			case lead == 0:
				forkAt = honestAt
			case lead >= farBlocks:
				if datedAt = forkAt; random.IntN(4) == 0 {
					lead, v.head.TotalWork = lead-1, v.head.TotalWork+blockWork
				}
			}
		}
		for ; ownAt <= at; ownAt += wait(2 * blockTime) {
			lead++
		}
		for i := range v.peers {
			v.peers[i].Work = v.head.TotalWork
		}
		v.now, v.head.TimeMs = v.now.Add(step), v.nowMs-uint64((at-datedAt).Milliseconds())
		v.proved = &ledger.Header{TotalWork: v.head.TotalWork + lead*blockWork}
		if s.doubt(v); !s.inTouch {
			stopped += step
		}
	}
	share := 100 * stopped.Seconds() / span.Seconds()
	if t.Logf("it refused transfers %.2f%% of the time", share); share > 1 {
		t.Fail()
	}
}

func TestANodeThatWasLatelyStoppedByOneProofStillStopsOnBetterEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		*survey
		later time.Duration
		stops bool
	}{
		"the same again":           {freshSurvey().add(8, true, 0).proving(farBlocks), time.Minute, true},
		"the same, an hour later":  {freshSurvey().add(8, true, 0).proving(farBlocks), time.Hour, true},
		"a lead beyond luck":       {freshSurvey().add(8, true, 0).proving(4 * farBlocks), time.Minute, true},
		"its head is old":          {freshSurvey().aged(11*time.Second).add(8, true, 0).proving(farBlocks), time.Minute, true},
		"half its peers are ahead": {freshSurvey().add(4, true, 0).add(4, true, 6).proving(farBlocks), time.Minute, true},
		"only callers are level":   {freshSurvey().add(8, false, 0).proving(farBlocks), time.Minute, true},
	} {
		s := standing{serving: true}
		s.doubt(freshSurvey().add(8, true, 0).proving(farBlocks))
		s.doubt(freshSurvey().add(8, true, 0))
		if c.now = c.now.Add(c.later); s.doubt(c.survey) != "" != c.stops {
			t.Errorf("%s: it should stop: %t", name, c.stops)
		}
	}
}

// The node has just the same survey if the other miners have quit.
func TestKnownIssueEnginesThatAreCutOffWithMinersServeTheirFork(t *testing.T) {
	var s standing
	var symptom error
	if s.doubt(freshSurvey().add(3, true, 0)) == "" {
		symptom = errors.New("it serves a fresh head, while a heavier chain may be growing behind a cut")
	}
	knownissue.Shows(t, symptom)
}

// heardAt is the survey of a node that has those peers then, and a block that has just been mined.
func heardAt(all []peers.Peer, now time.Time) *survey {
	v := freshSurvey()
	v.peers, v.now, v.nowMs = all, now, v.nowMs+uint64(now.UnixMilli())
	v.head.TimeMs = v.nowMs
	return v
}

func TestStalePeersDoNotOutvoteTheWordThatAHandoffIsFinal(t *testing.T) {
	settled, stale := freshSurvey().add(3, true, 0).peers, freshSurvey().add(4, true, -40).peers
	for i := range settled {
		settled[i].Head, settled[i].Finalized = ledger.Ref{Height: 1002}, ledger.Ref{Height: 1001}
	}
	for heardFor, kept := range map[time.Duration]bool{time.Second: false, dialWithin: true} {
		var word handoffWord
		now := time.Unix(1, 0)
		if word.handedOff(heardAt(settled, now)); !word.handedOff(heardAt(settled, now.Add(heardFor))) {
			t.Fatal("it does not take their word")
		}
		if word.handedOff(heardAt(nil, now.Add(time.Minute))); word.handedOff(heardAt(stale, now.Add(2*time.Minute))) != kept {
			t.Errorf("heard for %v, the word should be kept: %t", heardFor, kept)
		}
		if word.handedOff(heardAt(stale, now.Add(2*settledKeptFor))) {
			t.Error("liars have stopped it for good")
		}
	}
}

// The liar answers first, or stays while the others restart. A node with no beacon genesis takes no transfers on that word.
func TestTheWordOfOneLiarThatAHandoffIsFinalEndsWhenHonestPeersCome(t *testing.T) {
	all := freshSurvey().add(8, true, 0).peers
	all[0].Head, all[0].Finalized = ledger.Ref{Height: 1002}, ledger.Ref{Height: 1001}
	for _, aloneFor := range []time.Duration{time.Second, 2 * dialWithin} {
		var word handoffWord
		now := time.Unix(1, 0)
		word.handedOff(heardAt(all[:1], now))
		if word.handedOff(heardAt(all[:1], now.Add(aloneFor))); word.handedOff(heardAt(all, now.Add(time.Minute))) {
			t.Errorf("after %v with the liar alone, seven honest peers do not outvote it", aloneFor)
		}
	}
}

// Two say so while they are the node's only peers. If they are liars, the peers that come later stand on the chain that it mines.
func TestTheWordOfTwoThatAHandoffIsFinalEndsWhenTwiceAsManyMineOn(t *testing.T) {
	for name, c := range map[string]struct {
		later, ahead int
		quiet, kept  bool
	}{
		"four mine on":           {later: 4},
		"three mine on":          {later: 3, kept: true},
		"six are stale":          {later: 6, ahead: -40, kept: true},
		"nothing has been mined": {later: 6, quiet: true, kept: true},
	} {
		all := freshSurvey().add(2, true, 0).add(c.later, true, c.ahead).peers
		for i := range 2 {
			all[i].Head, all[i].Finalized = ledger.Ref{Height: 1002}, ledger.Ref{Height: 1001}
		}
		var word handoffWord
		now := time.Unix(1, 0)
		word.handedOff(heardAt(all[:2], now))
		word.handedOff(heardAt(all[:2], now.Add(dialWithin)))
		later := heardAt(all, now.Add(time.Minute))
		if c.quiet {
			later.aged(time.Minute)
		}
		if word.handedOff(later) != c.kept {
			t.Errorf("%s: the word should be kept: %t", name, c.kept)
		}
	}
}

// The three were alone with the node for a moment, and have gone. Five honest peers are all that it finds.
func TestKnownIssueLiarsWhoWereOnceMostOfItsPeersHoldANodeForAnHour(t *testing.T) {
	all := freshSurvey().add(8, true, 0).peers
	for i := range 3 {
		all[i].Head, all[i].Finalized = ledger.Ref{Height: 1002}, ledger.Ref{Height: 1001}
	}
	var word handoffWord
	now := time.Unix(1, 0)
	word.handedOff(heardAt(all[:3], now))
	word.handedOff(heardAt(all[:3], now.Add(dialWithin)))
	var symptom error
	if word.handedOff(heardAt(all[3:], now.Add(settledKeptFor))) {
		symptom = errors.New("after an hour among honest peers it still takes the handoff for final")
	}
	knownissue.Shows(t, symptom)
}

func TestKnownIssueOnePeersClaimHidesThatTheMinersHaveQuitFromANodeThatHasJustStarted(t *testing.T) {
	v := freshSurvey().aged(time.Hour).add(7, true, 0).add(1, true, 9999)
	s := standing{heardSince: v.now.Add(-time.Hour)}
	var symptom error
	if doubt := s.doubt(v); doubt != minersQuit && !s.inTouch {
		symptom = fmt.Errorf("after an hour it takes no transfers, and says %q", doubt)
	}
	knownissue.Shows(t, symptom)
}

// The miners have quit, and one chosen peer claims more work and drips its proof. An override needs that cause.
// A node that has just started may be any distance behind that peer, and waits.
func TestOnePeersClaimDoesNotHideThatTheMinersHaveQuitFromANodeThatSawThemGo(t *testing.T) {
	for _, served := range []bool{true, false} {
		v := freshSurvey().aged(time.Hour).add(7, true, 0).add(1, true, 9999)
		s := standing{served: served, heardSince: v.now.Add(-time.Hour)}
		if doubt := s.doubt(v); doubt == "" || (doubt == minersQuit) != served {
			t.Errorf("it has served: %t, and its doubt is %q", served, doubt)
		}
	}
}

// The node has chosen nobody, as a network's first has not. Strangers come back under new names, so no claim stays failed.
func TestCallersKeepAFreshHeadBackOnlyForAWhile(t *testing.T) {
	for name, strangers := range map[string]int{"a minority": 1, "most": 3} {
		var s standing
		v := freshSurvey().add(2, false, 0).add(strangers, false, 99)
		for range 71 {
			s.doubt(v)
			v.now = v.now.Add(time.Second)
		}
		if doubt := s.doubt(v); doubt != "" {
			t.Errorf("%s: after 70 s: %s", name, doubt)
		}
	}
}
