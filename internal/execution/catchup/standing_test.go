package catchup

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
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
func TestEnginesThatAreCutOffWithMinersServeTheirFork(t *testing.T) {
	var s standing
	if s.doubt(freshSurvey().add(3, true, 0)) != "" {
		t.Error("it doubts a fresh head that all its peers share")
	}
}

// heardAfter is the survey of a node that has those peers so much later, and a block that has just been mined.
func heardAfter(all []peers.Peer, later time.Duration) *survey {
	v := freshSurvey()
	v.peers, v.nowMs = all, v.nowMs+uint64(later.Milliseconds())
	v.head.TimeMs = v.nowMs
	return v
}

func sayFinal(all []peers.Peer) []peers.Peer {
	for i := range all {
		all[i].Head, all[i].Finalized = ledger.Ref{Height: 1002}, ledger.Ref{Height: 1001}
	}
	return all
}

func TestARestartedLegacyNodeTakesTransfersOnAStaleShadowChainOfAnyLength(t *testing.T) {
	for _, c := range []struct {
		legacy, chosen, handedOff bool
		peersAhead                int
		want                      bool
	}{
		{true, true, true, -farBlocks, true}, {true, true, true, -500, true}, {true, true, true, 3, false},
		{false, true, true, -farBlocks, false}, {true, false, true, -farBlocks, false}, {true, true, false, -farBlocks, false},
	} {
		v := freshSurvey().add(5, c.chosen, c.peersAhead).aged(time.Minute)
		if v.legacy = c.legacy; c.handedOff {
			v.peers = sayFinal(v.peers)
		}
		var s standing
		if doubt := s.doubt(v); doubt == "" || s.inTouch != c.want {
			t.Errorf("%+v: in touch is %t, and the doubt %q", c, s.inTouch, doubt)
		}
	}
}

func TestARestartedLegacyNodeWithOneUpgradedPeerTakesTransfersAsAShadowBlockArrives(t *testing.T) {
	for _, chosen := range []bool{true, false} {
		// One legacy peer has the next shadow block first, and four do not.
		v := freshSurvey().add(1, chosen, 0).add(1, true, 1).add(4, true, 0).aged(time.Minute)
		v.legacy = true
		v.peers[0] = sayFinal(v.peers[:1])[0]
		s := standing{heardSince: v.now.Add(-time.Minute)}
		if doubt := s.doubt(v); doubt == "" || !s.inTouch {
			t.Errorf("chosen %t: in touch is %t, and the doubt %q", chosen, s.inTouch, doubt)
		}
	}
}

func TestACallersWordOfAHandoffDoesNotPutALegacyNodeThatIsFarBehindInTouch(t *testing.T) {
	v := freshSurvey().add(1, false, 0).add(5, true, 500).aged(time.Minute)
	v.legacy = true
	v.peers[0] = sayFinal(v.peers[:1])[0]
	var s standing
	if doubt := s.doubt(v); doubt == "" || s.inTouch {
		t.Errorf("in touch is %t, and the doubt %q", s.inTouch, doubt)
	}
}

func TestStalePeersDoNotOutvoteTheWordThatAHandoffIsFinal(t *testing.T) {
	all := freshSurvey().add(3, true, 0).add(4, true, -40).add(4, true, 0).peers
	settled, stale, level := sayFinal(all[:3]), all[3:7], all[7:]
	var word handoffWord
	if !word.handedOff(heardAfter(settled, 0)) {
		t.Fatal("it does not take their word")
	}
	for name, later := range map[string]*survey{
		"no peers": heardAfter(nil, time.Minute), "stale peers": heardAfter(stale, 2*time.Minute),
		"stale peers beside them": heardAfter(all[:7], 2*time.Minute), "nothing has been mined": heardAfter(level, time.Minute).aged(time.Minute),
	} {
		if !word.handedOff(later) {
			t.Fatalf("with %s it forgets their word", name)
		}
	}
	if other := word; word.handedOff(heardAfter(level, 3*time.Minute)) || other.handedOff(heardAfter(stale, 2*time.Hour)) {
		t.Error("liars have stopped it for good")
	}
}

// They answer first, or stay while the others restart. A node with no beacon genesis takes no transfers on their word.
func TestLiarsHoldANodeOnlyUntilMostOfItsPeersMineOn(t *testing.T) {
	for liars := 1; liars <= 3; liars++ {
		all := freshSurvey().add(8, true, 0).peers
		sayFinal(all[:liars])
		for _, later := range [][]peers.Peer{all, all[liars:]} {
			var word handoffWord
			if word.handedOff(heardAfter(later, 0)) || !word.handedOff(heardAfter(all[:liars], 0)) || word.handedOff(heardAfter(later, time.Second)) {
				t.Errorf("among %d peers, the word of %d counts otherwise", len(later), liars)
			}
		}
	}
}

// An honest peer may be days ahead on a slow line, and an override made meanwhile would undo those days.
func TestANodeThatHasJustStartedWaitsForOnePeersProofOnlyWhileThatShowsWork(t *testing.T) {
	const never = 24 * 3600
	for name, c := range map[string]struct {
		blocksAtOnce, blocksPerSecond float64
		reconnects                    bool
		quitAfterS                    int
	}{
		"it is dripped":                {quitAfterS: 600},
		"under one name after another": {reconnects: true, quitAfterS: 666},
		"it begins with some old work": {blocksAtOnce: 30, quitAfterS: 1200},
		"it comes at a trickle":        {blocksPerSecond: 0.1, quitAfterS: never},
	} {
		var s standing
		v, second := freshSurvey().aged(time.Hour).add(7, true, 0).add(1, true, 999_999), 0
		for ; second < never; second++ {
			v.shown = []planner.Shown{{Hashes: (c.blocksAtOnce + c.blocksPerSecond*float64(second)) * blockWork}}
			between := c.reconnects && second%10 == 9
			v.unproved = map[p2p.PeerID]bool{v.peers[7].ID: between}
			if s.doubt(v) == minersQuit && s.inTouch && !between {
				break
			}
			v.now = v.now.Add(time.Second)
		}
		if second != c.quitAfterS {
			t.Errorf("%s: it says that the miners have quit after %d s, want %d", name, second, c.quitAfterS)
		}
	}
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
