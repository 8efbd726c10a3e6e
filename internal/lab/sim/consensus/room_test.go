package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// newBusyStage has handed off, and carries so many transfers a second on links of 150 to 400 ms.
func newBusyStage(t *testing.T, hosts int, perSecond, transferUs uint64) *stage {
	t.Helper()
	s := newStage(t, equalCast(hosts))
	s.weather, s.voteHops = weather{delayMinMs: 150, delayMaxMs: 400}, 1
	s.mine("A", "below", s.nowMs, s.nodes...)
	s.startTraffic(perSecond)
	s.eachTransferTakes(transferUs, s.nodes...)
	s.run(epochSlots)
	return s
}

func (s *stage) eachTransferTakes(us uint64, nodes ...*node) {
	for _, n := range nodes {
		n.engine.transferUs = us
	}
}

// backlog is how many transfers the last node's head chain lacks.
func (s *stage) backlog() uint64 {
	return s.ledger.traffic.waiting(s.nodes[len(s.nodes)-1].choice.HeadPayload)
}

// rounds plays some slots, and returns the longest round and the payloads that became final.
func (s *stage) rounds(slots uint64) (longestMs uint64, payloads []*ledger.Header) {
	s.t.Helper()
	watched, from := s.nodes[len(s.nodes)-1].core, len(s.audit.chain)
	position, sinceMs := watched.Status().Position, s.nowMs
	for untilMs := s.nowMs + slots*slotMs; s.nowMs < untilMs; {
		s.runUntil(s.nowMs+100, nil)
		if longestMs = max(longestMs, s.nowMs-sinceMs); watched.Status().Position != position {
			position, sinceMs = watched.Status().Position, s.nowMs
		}
	}
	s.run(0)
	for _, hash := range s.audit.chain[from:] {
		payloads = append(payloads, s.ledger.headers[s.audit.blocks[hash].Header.Payload])
	}
	return longestMs, payloads
}

// The engines can execute only 500 a second. In the second case the proposers of most blocks notice nothing themselves.
func TestRoundsStayShortWhileTheQuorumHasHalfTheProcessorTimeThatItNeeds(t *testing.T) {
	for name, starved := range map[string]int{"all nodes": 9, "four of nine": 4} {
		s := newBusyStage(t, 9, 1000, 30)
		s.eachTransferTakes(2000, s.nodes[:starved]...)
		firstMs, _ := s.rounds(10)
		before := s.backlog()
		laterMs, _ := s.rounds(30)
		carried := 1000 - (s.backlog()-before)/60
		s.eachTransferTakes(30, s.nodes...)
		s.run(5)
		if firstMs > 6000 || laterMs > 4000 || carried < 400 || s.backlog() > 2000 {
			t.Errorf("%s: rounds took up to %d ms and then %d, and carried %d a second; 10 s after the shortage %d transfers waited",
				name, firstMs, laterMs, carried, s.backlog())
		}
	}
}

func TestNothingButTheirSizeMakesBlocksSmaller(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"slow links": func(s *stage) { s.weather, s.voteHops = weather{delayMinMs: 1000, delayMaxMs: 2500}, 2 },
		"a third is dead": func(s *stage) {
			for _, n := range s.nodes[:3] {
				n.crash()
			}
		},
		"a third proposes late": func(s *stage) {
			for _, n := range s.nodes[:3] {
				n.engine.buildLagMs = 1000
			}
		},
	} {
		s := newBusyStage(t, 9, 1000, 30)
		fault(s)
		s.run(epochSlots)
		_, payloads := s.rounds(4 * epochSlots)
		full := 0
		for _, payload := range payloads {
			if payload.IsFull() {
				full++
			}
		}
		if len(payloads) < epochSlots || full > 0 {
			t.Errorf("%s: %d of %d blocks were full", name, full, len(payloads))
		}
	}
}

func TestAHealthyNetworkClimbsFromNothingToSixtyThousandASecond(t *testing.T) {
	s := newBusyStage(t, 5, 60_000, 4)
	if _, payloads := s.rounds(epochSlots); s.backlog() > 120_000 || payloads[len(payloads)-1].IsFull() {
		t.Errorf("%d transfers wait", s.backlog())
	}
}

func TestBlocksGoWholeAfterACutButNotAfterARoundThatWasOnlyLong(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(n *node, host int, on bool)
		whole bool
	}{
		"a cut": {func(n *node, host int, on bool) {
			if n.side = 0; on {
				n.side = host % 2
			}
		}, true},
		"engines that stand still": {func(n *node, _ int, on bool) { n.engine.failing = on }, false},
	} {
		s := newBusyStage(t, 6, 1000, 30)
		for _, on := range []bool{true, false} {
			for host, n := range s.nodes {
				c.fault(n, host, on)
			}
			if on {
				s.run(2 * pacemaker.StallSlots)
			}
		}
		_, payloads := s.rounds(epochSlots)
		whole := false
		for _, payload := range payloads {
			whole = whole || payload.IsFull() && payload.TransferCount == pacemaker.WholeTransfersMax
		}
		if whole != c.whole || s.backlog() > 2000 {
			t.Errorf("after %s a block went whole: %t; %d transfers wait", name, whole, s.backlog())
		}
	}
}
