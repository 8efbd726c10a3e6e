package consensus

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// CI plays hundreds of seeds through larchmont-lab simulate. These few keep the test quick.
func TestEveryPromiseHoldsAndASeedReplaysExactly(t *testing.T) {
	for _, options := range []Options{{Seed: 1}, {Seed: 2, AttackersStay: true}, {Seed: 2, AttackersStay: true, Version: OldestVersion, Upgrade: true}} {
		first := Run(options)
		if first.Broken != nil {
			t.Fatalf("seed %d: %v", options.Seed, first.Broken)
		}
		var trace strings.Builder
		options.Trace = &trace
		if again := Run(options); again.Digest != first.Digest || again.WaitMs != first.WaitMs || !maps.Equal(again.Counts, first.Counts) {
			t.Errorf("seed %d played differently the second time", options.Seed)
		}
		if first.Counts["final blocks"] == 0 || !strings.Contains(trace.String(), "healing") {
			t.Errorf("seed %d did nothing: %v", options.Seed, first.Counts)
		}
	}
}

func TestFaultyHostsStayBelowAThirdOfEverySet(t *testing.T) {
	withFaults := 0
	for seed := range uint64(500) {
		c := drawCast(rand.New(rand.NewPCG(seed, 0)), 2*genesisMs)
		in, out := c.worstCase(func(host int) bool { return c.hosts[host] != honest })
		if 3*in >= in+out {
			t.Fatalf("seed %d: faulty hosts can hold %d of %d", seed, in, in+out)
		}
		if in > 0 {
			withFaults++
		}
	}
	if withFaults < 400 {
		t.Errorf("only %d of 500 casts have a faulty host", withFaults)
	}
}

func TestExactlyTwoThirdsFinalizeAndOneFewerMakeNoMoreBlocks(t *testing.T) {
	s := newStage(t, equalCast(9))
	for _, n := range s.nodes[6:] {
		n.crash()
	}
	s.run(epochSlots)
	watched := s.nodes[0]
	if watched.choice.Finalized.Slot < epochSlots/2 {
		t.Fatalf("six of nine do not finalize:\n%s", s.status())
	}
	s.nodes[5].crash()
	s.run(2)
	stalled := watched.choice.Finalized
	s.run(4)
	made := len(s.audit.blocks)
	s.run(4 * epochSlots)
	if watched.choice.Finalized != stalled || len(s.audit.blocks) != made || !watched.choice.Syncing.IsZero() {
		t.Fatalf("five of nine must stay in touch, and make and finalize no block; they made %d:\n%s", len(s.audit.blocks)-made, s.status())
	}
	returned := s.clock().SlotAt(s.nowMs)
	s.nodes[5].start()
	if s.run(epochSlots); watched.choice.Finalized.Slot <= returned {
		t.Fatalf("finality did not come back with the sixth:\n%s", s.status())
	}
}

func TestANetworkWhoseNodesAllStartAfterGenesisFinalizes(t *testing.T) {
	s := newStage(t, equalCast(4))
	for _, n := range s.nodes {
		n.crash()
		n.disk, n.disksLost = replay(s.genesis, nil), 1
		s.after(s.between(20*slotMs, 25*slotMs), n.start)
	}
	s.run(25 + epochSlots)
	s.wantSettledOn("no payload")
}

func TestMergeCase13TheNetworkGoesOnWithoutInvalidOrUnfoundedTransitions(t *testing.T) {
	c := equalCast(4)
	c.hosts[0] = forger
	s := newStage(t, c)
	s.attacking = true
	s.nodes[1].engine.lax = true
	for _, n := range s.nodes {
		n.engine.learn(s.named["below"])
	}
	s.run(6 * epochSlots)
	s.wantSettledOn("no payload")
	if s.counts["payloads left pending"] == 0 || s.counts["transitions that only the core refused"] == 0 {
		t.Fatalf("the forger tried too little: %v", s.counts)
	}
	s.mine("A", "below", s.nowMs, s.nodes...)
	s.run(2 * epochSlots)
	s.wantSettledOn("A")
}

func TestMergeCase14AThresholdCrossedBeforeTheBeaconChainIsReadyIsTakenOnceItIs(t *testing.T) {
	s := newStage(t, equalCast(4))
	s.mine("A", "below", genesisMs-100*slotMs, s.nodes...)
	s.nodes[2].crash()
	s.nodes[3].crash()
	s.run(2 * epochSlots)
	if final := s.nodes[0].choice.Finalized; final.Slot != 0 {
		t.Fatalf("half the stake finalized %s", final)
	}
	s.nodes[2].start()
	s.nodes[3].start()
	s.run(epochSlots)
	s.wantSettledOn("A")
}

func TestMergeCase15ATerminalBlockTimedAtOrPastASlotIsTakenByALaterOne(t *testing.T) {
	const terminalSlot = beacon.Slot(6)
	s := newStage(t, equalCast(4))
	s.mine("A", "below", s.clock().StartMs(terminalSlot), s.nodes...)
	s.run(epochSlots)
	s.wantSettledOn("A")
	for _, hash := range s.audit.chain[1:] {
		if header := s.audit.blocks[hash].Header; header.Payload.IsZero() != (header.Turn() <= terminalSlot.FirstTurn()) {
			t.Errorf("slot %d has payload %s", header.Slot, header.Payload.Short())
		}
	}
}

// When a round went to the opener with the earliest date, this median was over 20 s.
func TestAttackersWhoBackdateTheirBlocksDoNotShutOutHonestProposers(t *testing.T) {
	waits, err := MeasureWaits(Steady{
		Seed: 1, Slots: 60, Hosts: 10, Attackers: 3, Attack: "ambush", LinkMinMs: 300, LinkMaxMs: 800, VoteHops: 1,
	})
	if err != nil || waits.P50Ms > 4*slotMs {
		t.Errorf("got %+v, %v", waits, err)
	}
}

// With recent dates it lasts longer, which is a known issue.
func TestARunOfBackdatedFirstRanksHoldsTransfersBackForUnderThreeEpochs(t *testing.T) {
	waits, err := MeasureWaits(Steady{
		Seed: 1, Slots: 16, Hosts: 10, Attackers: 3, Attack: "linger", LinkMinMs: 300, LinkMaxMs: 800, VoteHops: 2,
	})
	if err != nil || waits.MaxMs > LivenessMs {
		t.Errorf("got %+v, %v", waits, err)
	}
	if waits.MaxMs < stolenRounds*slotMs {
		t.Errorf("the run lasted only %d ms, so the attack has failed and this shows nothing", waits.MaxMs)
	}
}

// A slow test plays more schedules.
func TestABlockShownToOneNodeIsOfferedToTheRest(t *testing.T) { playWhisper(t, 1) }

func TestAbsentProposersCostNothingAndDroppedVotesLittle(t *testing.T) {
	p99 := func(s Steady) uint64 {
		s.Seed, s.Slots, s.Hosts, s.LinkMinMs, s.LinkMaxMs, s.VoteHops = 1, 100, 10, 140, 180, 1
		waits, err := MeasureWaits(s)
		if err != nil {
			t.Fatal(err)
		}
		return waits.P99Ms
	}
	if all, some := p99(Steady{}), p99(Steady{Down: 3}); some > all+all/20 {
		t.Errorf("the p99 wait is %d ms with all up, and %d with 30%% down", all, some)
	}
	if dropped := p99(Steady{Attackers: 3, Attack: "drop"}); dropped > 3*slotMs {
		t.Errorf("with votes dropped it is %d ms", dropped)
	}
}

func playWhisper(t *testing.T, seed uint64) {
	t.Helper()
	waits, err := MeasureWaits(Steady{
		Seed: seed, Slots: 100, Hosts: 10, Attackers: 3, Attack: "whisper", WhisperMs: 25_000, LinkMinMs: 50, LinkMaxMs: 200, VoteHops: 2,
	})
	if err != nil || waits.MaxMs > epochMs/2 {
		t.Errorf("got %+v, %v", waits, err)
	}
	if waits.MaxMs < 2*slotMs {
		t.Errorf("nobody waited over %d ms, so the attack has failed and this shows nothing", waits.MaxMs)
	}
}

// Under version 3 each is convicted by its first two blocks, and is then passed over.
func TestAnEquivocatorSpoilsOnlyAFewRounds(t *testing.T) {
	if spoiled := playEquivocator(t, ledger.Version3).counts["double proposals"]; spoiled > 3 {
		t.Errorf("it had %d rounds", spoiled)
	}
}

// Under version 4 it keeps its seat, and doubling its rank is all that limits it.
func TestAnEquivocatorThatIsNeverSlashedHoldsFinalityUpForLessThanAnEpoch(t *testing.T) {
	s := playEquivocator(t, ledger.NewestVersion)
	for range 100 {
		before := s.nodes[1].choice.Finalized
		if !s.runUntil(s.nowMs+epochMs/2, func() bool { return s.nodes[1].choice.Finalized != before }) {
			t.Fatalf("nothing became final in half an epoch: %v", s.audit.broken)
		}
	}
	if s.counts["final evidence"] > 0 {
		t.Error("it was slashed")
	}
}

func playEquivocator(t *testing.T, version ledger.Version) *stage {
	c := equalCast(7)
	c.version, c.hosts[0], c.withdrawalDelaySlots = version, equivocator, 1_000_000
	s := newStage(t, c)
	s.mine("A", "below", s.nowMs, s.nodes...)
	s.attacking = true
	s.run(6 * epochSlots)
	if s.wantSettledOn("A"); len(s.audit.sets) != 1 || s.counts["double proposals"] == 0 {
		t.Fatal("the offender has left the set, or never offended, so this shows nothing")
	}
	return s
}
