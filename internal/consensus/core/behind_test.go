package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// missedRounds makes a chain with an opener in each slot from one on, and moves the clock to its end.
func (b *bench) missedRounds(parent *beacon.Block, from beacon.Slot, count int) (chain []*beacon.Block) {
	for i := range beacon.Slot(count) {
		parent = b.opener(parent, from+i)
		chain = append(chain, parent)
	}
	b.at(parent.Header.Slot)
	return chain
}

func TestOnlyAFinalizationManyRoundsAndSlotsAheadStopsFetchesByHash(t *testing.T) {
	for name, c := range map[string]struct {
		from           beacon.Slot
		rounds, rivals int
		statement      func(*beacon.Block) beacon.Statement
		want           Gap
	}{
		"a few rounds": {2, gapRoundsMin - 1, 0, finalize, Gap{}},
		"a short gap":  {2, farSlots, 0, finalize, Gap{Rounds: farSlots}},
		"a long gap":   {2, farSlots + 1, 0, finalize, Gap{Rounds: farSlots + 1, Far: true}},
		"one beside late blocks of its own round": {2, 40, 39, finalize, Gap{Rounds: 40, Far: true}},
		"one that is only notarized":              {2, 40, 0, notarize, Gap{}},
		"the first rounds after a stall":          {100, gapRoundsMin - 1, 0, finalize, Gap{}},
	} {
		b := newBench(t)
		own := b.opener(b.genesis, 1)
		b.receive(own)
		chain := b.missedRounds(own, c.from, c.rounds)
		for i := range c.rivals {
			b.offer(b.opener(b.genesis, beacon.Slot(2+i), ranked(beacon.Rank(2+i))), Fetched)
		}
		fetches := actions[Fetch](b.vote(certificate(c.statement(chain[len(chain)-1]))))
		if got := b.core.Gap(); got != c.want || (len(fetches) == 0) != c.want.Far {
			t.Errorf("%s: the gap is %+v, and %d blocks are fetched", name, got, len(fetches))
		}
	}
}

func TestANodeStaysFarBehindUntilItIsNearAndThenFetchesAgain(t *testing.T) {
	b := newBench(t)
	chain := b.missedRounds(b.genesis, 1, 40)
	b.vote(certificate(finalize(chain[len(chain)-1])))
	for i, block := range chain[:len(chain)-nearSlots] {
		fetches, near := actions[Fetch](b.offer(block, Fetched)), i == len(chain)-nearSlots-1
		if gap := b.core.Gap(); gap.Far == near || (len(fetches) > 0) != near {
			t.Fatalf("after block %d the gap is %+v, and %d blocks are fetched", i, gap, len(fetches))
		}
	}
}

func TestAnEngineIsSlowOnceItHasBeenBehindFinalityForLongAndUntilItHasTimeToSpare(t *testing.T) {
	b := newBench(t)
	want := func(afterMs uint64, slow bool, when string) {
		t.Helper()
		b.nowMs += afterMs
		if b.step(Tick{}); b.core.Status().SlowEngine != slow {
			t.Fatalf("%s, slow is %t", when, !slow)
		}
	}
	block := b.opener(b.genesis, 1, extending(terminalBlock().Hash()))
	finalizeUnexecuted := func() {
		block = b.opener(block, block.Header.Slot+1)
		b.nowMs = max(b.nowMs, b.config.Clock.StartMs(block.Header.Slot))
		b.offer(block, Fetched)
		b.vote(certificate(finalize(block)))
	}
	b.receive(block)
	b.judge(block, ledger.Valid)

	finalizeUnexecuted()
	want((nearSlots-1)*slotMs, false, "in a hiccup")
	b.judge(block, ledger.Valid)
	want(nearSlots*slotMs, false, "after it")

	finalizeUnexecuted()
	want((nearSlots-1)*slotMs, false, "with the first hiccup paid off")
	want(slotMs, true, "long behind")
	for range 3 {
		b.judge(block, ledger.Valid)
		want(slotMs/2, true, "with no time to spare")
		finalizeUnexecuted()
		want(slotMs/2, true, "behind again")
	}
	b.judge(block, ledger.Valid)
	want(slotMs, false, "a slot level")
}
