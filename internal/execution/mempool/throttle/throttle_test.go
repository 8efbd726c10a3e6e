package throttle

import (
	"fmt"
	"testing"
	"time"
)

func atEachSize(t *testing.T, test func(t *testing.T, nodes int)) {
	for _, nodes := range []int{4, 44, 3200} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) { test(t, nodes) })
	}
}

// starve has blocks carry 1,000 in each 2.3 s.
func (n *network) starve() (carriedPerSecond int) {
	n.capacity, n.blockMax = 800, 1000
	return 435
}

func (n *network) recover() { n.capacity, n.blockMax = 20_000, 16_384 }

func healthyNetwork(nodes, perSecond int) *network {
	n := newNetwork(nodes)
	n.recover()
	n.play(15, perSecond, 0)
	return n
}

func TestAnOverloadIsCarriedInFullWithABacklogOfSeconds(t *testing.T) {
	atEachSize(t, func(t *testing.T, nodes int) {
		for _, c := range []struct{ least, suggested int }{{650, 0}, {2000, 0}, {0, 1000}} {
			n := healthyNetwork(nodes, 400)
			most := n.starve()
			n.play(90, c.least, c.suggested)
			secondsMax := 7
			if nodes == 3200 {
				secondsMax = 18 // Their least shares add up, until the backlog is long enough to shrink them.
			}
			if f := n.play(46, c.least, c.suggested); f.carriedPerSecond < most*95/100 || f.backlogMax > secondsMax*most {
				t.Errorf("offered %+v, it carried %d of %d a second, and %d waited", c, f.carriedPerSecond, most, f.backlogMax)
			}
		}
	})
}

func TestAFewWhoPayTheSuggestedFeeAreNeverRefused(t *testing.T) {
	atEachSize(t, func(t *testing.T, nodes int) {
		n := healthyNetwork(nodes, 400)
		n.starve()
		if f := n.play(60, 2000, 100); f.bidsRefused > 0 || f.refused == 0 {
			t.Errorf("%d were refused, %d of them at the suggested fee", f.refused, f.bidsRefused)
		}
	})
}

func TestSoonAfterAnOverloadNobodyIsRefused(t *testing.T) {
	atEachSize(t, func(t *testing.T, nodes int) {
		n := healthyNetwork(nodes, 1000)
		n.starve()
		n.play(45, 1000, 0)
		n.recover()
		n.play(15, 1000, 0)
		if f := n.play(20, 1000, 0); f.refused > 0 || f.waitMax > 5*time.Second {
			t.Errorf("from 15 s afterwards %d were refused, and one waited %s", f.refused, f.waitMax)
		}
	})
}

func TestWhatTheNetworkCanSoonCarryIsNotRefused(t *testing.T) {
	for name, play := range map[string]func(*network) (refused int){
		"twenty times the load for 8 s": func(n *network) int { return n.play(8, 10_000, 0).refused },
		"slow mined blocks":             func(n *network) int { n.mined, n.roundMin = true, 6*time.Second; return n.play(400, 1000, 0).refused },
		"rounds of 7 s with room":       func(n *network) int { n.roundMin = 7 * time.Second; return n.play(120, 1000, 0).refused },
		"a lost round":                  func(n *network) int { return n.stop(6) },
		"an outage":                     func(n *network) int { return n.stop(35) },
	} {
		t.Run(name, func(t *testing.T) {
			atEachSize(t, func(t *testing.T, nodes int) {
				n := healthyNetwork(nodes, 500)
				if refused := play(n) + n.play(30, 1000, 0).refused; refused > 0 {
					t.Errorf("%d were refused", refused)
				}
			})
		})
	}
}

// Blocks are full then, and hold far less than five seconds' worth of the backlog.
func TestAnOutagesBacklogIsNoOverloadWhileBlocksClearIt(t *testing.T) {
	atEachSize(t, func(t *testing.T, nodes int) {
		n := healthyNetwork(nodes, 1000)
		n.capacity, n.blockMax = 6000, 4000 // They carry 2,400 a second.
		if refused := n.stop(40) + n.play(40, 1000, 0).refused; refused > 0 || len(n.waiting) > 4000 {
			t.Errorf("%d were refused, and %d still wait", refused, len(n.waiting))
		}
	})
}

// Nodes that return pass on what they had kept, so for a moment much more arrives than clients send.
func TestALongOutagesBacklogIsNoFloodWhileItSpreads(t *testing.T) {
	node, backlog := New(Config{BacklogMax: 40_960}), 50_000
	for second, carried := range []int{0, 500, 2000, 6000, 8000, 8000, 8000, 8000} {
		now := time.Duration(second+1) * time.Second
		node.Block(now, carried, carried > 0)
		node.Arrived(3000, false)
		backlog += 3000 - carried
		if node.Update(now, backlog, false); node.Limits() {
			t.Fatalf("it limits clients %s after the outage", now)
		}
	}
}

// Such a node may be behind because it is busy, while the others make blocks.
func TestASlowNodeDoesNotTakeALongRoundForAnOutage(t *testing.T) {
	for _, slow := range []bool{false, true} {
		node := New(Config{BacklogMax: 40_960})
		node.Block(0, 1000, false)
		for second := 1; second <= 40; second++ {
			now := time.Duration(second) * time.Second
			node.Update(now, 1000*second, slow)
			if want := slow && now > OutageAfter && now <= overloadedOutageAfter; node.Limits() != want {
				t.Errorf("slow %t: after %s without a block, want limits %t", slow, now, want)
			}
		}
	}
}

func TestEachRankTakesWhatThoseAboveItLeave(t *testing.T) {
	r := ration{perSecond: 100}
	var taken [OutbidsAll]int
	for now := time.Duration(0); now < 100*time.Second; now += 25 * time.Millisecond { // Each rank asks 40 times a second.
		for rank := range OutbidsAll {
			if r.covers(now, rank) {
				r.spend(1)
				taken[rank]++
			}
		}
	}
	if taken[Outbids] != 4000 || taken[Fresh] != 4000 || taken[Retried] < 1900 || taken[Retried] > 2100 || taken[HeavyPayer] > 0 {
		t.Errorf("in 100 s they took %v", taken)
	}
}

// An idle chain's blocks say nothing of what they can carry, and nothing carries more than arrives while a burst does.
func TestABurstThatBlocksWillClearIsNoOverloadButAFloodIs(t *testing.T) {
	atEachSize(t, func(t *testing.T, nodes int) {
		for _, c := range []struct{ before, seconds, perSecond, capacity int }{
			{0, 2, 68_000, 20_000}, {0, 2, 68_000, 5000}, {0, 4, 40_000, 20_000}, {1000, 1, 150_000, 20_000},
		} {
			n := healthyNetwork(nodes, c.before)
			n.capacity = c.capacity
			if refused := n.play(c.seconds, c.perSecond, 0).refused + n.play(60, 100, 0).refused; refused > 0 || len(n.waiting) > 1000 {
				t.Errorf("after a burst of %+v, %d were refused, and %d still wait", c, refused, len(n.waiting))
			}
		}
		if f := healthyNetwork(nodes, 0).play(9, 25_000, 0); f.refused == 0 {
			t.Errorf("none of a flood was refused, and %d waited", f.backlogMax)
		}
	})
}
