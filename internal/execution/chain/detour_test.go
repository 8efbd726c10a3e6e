package chain_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// detourSlots is the wait before a deep rival is judged.
	detourSlots = 15
	// A fork of small blocks is a long way off at this depth.
	longDepth = 260
)

// deepRivals gives a node a terminal block, and stored rivals on one fork that parts at genesis. Each has a transition block.
func deepRivals(t *testing.T, depth, count int) (node *chaintest.Node, own *ledger.Block, transitions []*ledger.Block) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(uint64(depth))
	node, maker := net.Node(settings), net.Node(settings)
	own, fork := chaintest.Last(mined(node, depth)), mined(maker, depth-1)
	node.Take(fork[1:]...)
	for range count {
		rival := maker.Mine(chaintest.Last(fork))
		node.Take(rival)
		transitions = append(transitions, maker.Propose(rival))
	}
	return node, own, transitions
}

// propose asks about a transition block as the consensus layer does. It reports whether the node undid its chain.
func propose(node *chaintest.Node, transition *ledger.Block) (undid bool, err error) {
	before := len(node.Dropped)
	_, _ = node.WorkBlock(transition.Header.Parent) // The payload is offered whatever the answer.
	err = node.Import(transition)
	return len(node.Dropped) > before, err
}

func forged(transition *ledger.Block, n int) *ledger.Block {
	return chaintest.Altered(transition, func(b *ledger.Block) { b.Header.StateRoot[0] += byte(1 + n) })
}

func TestAProposerThatNamesADeepRivalInEachTurnHasNothingUndone(t *testing.T) {
	node, own, transitions := deepRivals(t, longDepth, 5)
	for slot := range detourSlots {
		undid, err := propose(node, transitions[slot%len(transitions)])
		if wantError(t, err, readiness.ErrSyncing); undid {
			t.Fatal("the chain was undone")
		}
		node.WantHead(own)
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
	node.Propose(own)
}

// A healed cut needs one short detour, and must not wait for it.
func TestOnlyTheFirstOfManyRivalsOnAShortForkIsJudgedAtOnce(t *testing.T) {
	node, own, transitions := deepRivals(t, 60, 5)
	for slot := range detourSlots {
		undid, err := propose(node, forged(transitions[slot%len(transitions)], slot))
		if node.WantHead(own); undid != (slot == 0) {
			t.Fatalf("slot %d: the chain was undone: %v (%v)", slot, undid, err)
		}
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
	_, err := propose(node, transitions[1])
	check(t, err)
}

// After an even cut, each side's chain is the heavier by turns, and only then is it asked for.
func TestADeepRivalKeepsItsPlaceWhileItIsNotAskedForAndHoldsUpNoOther(t *testing.T) {
	node, _, transitions := deepRivals(t, longDepth, 2)
	for _, transition := range transitions {
		_, err := propose(node, transition)
		wantError(t, err, readiness.ErrSyncing)
	}
	node.Network.NowMs.Add(detourSlots * chaintest.SlotMs)
	_, err := propose(node, transitions[1])
	check(t, err)
}

// The attacker's rival is asked for first, and with a new invalid payload in every slot.
func TestDeepRivalsThatAreStillAskedForAreJudgedInTurnWithAPauseBetween(t *testing.T) {
	node, _, transitions := deepRivals(t, longDepth, 2)
	for slot := range 2*detourSlots + 1 {
		undid, err := propose(node, forged(transitions[0], slot))
		if undid != (slot == detourSlots) {
			t.Fatalf("slot %d: the chain was undone for the first rival: %v (%v)", slot, undid, err)
		} else if undid {
			wantError(t, err, blocktree.ErrInvalid)
		}
		if _, err := propose(node, transitions[1]); (err == nil) != (slot == 2*detourSlots) {
			t.Fatalf("slot %d: the second rival's payload: %v", slot, err)
		}
		node.Network.NowMs.Add(chaintest.SlotMs)
	}
	node.MustFollow(transitions[1], nil)
	node.WantHead(transitions[1])
}

func TestTheWaitForADeepRivalRunsDuringAStallAndEndsInOneJourney(t *testing.T) {
	for name, c := range map[string]struct {
		stalledSlots, waitSlots int
		recovered               bool
	}{
		"a long cut": {100, 0, false}, "a short one": {5, detourSlots - 5, false}, "a stall that has ended": {100, detourSlots, true},
	} {
		t.Run(name, func(t *testing.T) {
			node, own, transitions := deepRivals(t, longDepth, 1)
			check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: own.Header.Hash(), Stalled: true}))
			node.Network.NowMs.Add(uint64(c.stalledSlots) * chaintest.SlotMs)
			choice := engineapi.ForkChoice{Head: own.Header.Hash(), Wanted: transitions[0].Header.Hash(), Stalled: !c.recovered}
			check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: choice.Head, Stalled: choice.Stalled}))
			for range c.waitSlots {
				_, err := propose(node, transitions[0])
				wantError(t, err, readiness.ErrSyncing)
				node.Network.NowMs.Add(chaintest.SlotMs)
			}
			_, err := propose(node, transitions[0])
			check(t, err)
			check(t, node.Choose(t.Context(), choice)) // It was sent during the journey.
			if node.MustFollow(transitions[0], nil); len(node.Dropped) != longDepth {
				t.Errorf("%d blocks were undone, on a chain of %d", len(node.Dropped), longDepth)
			}
		})
	}
}

func TestAShortForkThatHasJustBeenFetchedIsExecutedInOneJourney(t *testing.T) {
	const depth = 60
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(depth)
	node, maker := net.Node(settings), net.Node(settings)
	mined(node, depth)
	fork := mined(maker, depth)
	transition := maker.Propose(chaintest.Last(fork))
	_, err := propose(node, transition)
	wantError(t, err, blocktree.ErrUnknownParent)
	net.NowMs.Add(chaintest.SlotMs)
	node.Take(fork[1:]...)
	_, err = propose(node, transition)
	check(t, err)
	if node.MustFollow(transition, nil); len(node.Dropped) != depth {
		t.Errorf("%d blocks were undone, on a chain of %d", len(node.Dropped), depth)
	}
}

func TestTheTipStaysOnANotarizedRivalOnlyWhileItsPayloadIsWanted(t *testing.T) {
	node, own, transitions := deepRivals(t, longDepth, 1)
	header := &transitions[0].Header
	choice := engineapi.ForkChoice{
		Head: own.Header.Hash(), Wanted: header.Hash(), Certified: handoff.Certified{Parent: header.Parent, TotalWork: header.TotalWork},
	}
	check(t, node.Choose(t.Context(), choice))
	_, err := node.WorkBlock(header.Parent)
	check(t, err)
	if check(t, node.Choose(t.Context(), choice)); len(node.Dropped) != longDepth {
		t.Errorf("%d blocks were undone, on a chain of %d", len(node.Dropped), longDepth)
	}
	check(t, node.Choose(t.Context(), engineapi.ForkChoice{Head: choice.Head, Certified: choice.Certified}))
	node.WantHead(own)
}

func TestADeepRivalThatAQuorumHasNotarizedIsJudgedAtOnce(t *testing.T) {
	node, _, transitions := deepRivals(t, longDepth, 2)
	_, err := propose(node, transitions[0])
	wantError(t, err, readiness.ErrSyncing)
	header := transitions[1].Header
	check(t, node.Choose(context.Background(), engineapi.ForkChoice{Certified: handoff.Certified{Parent: header.Parent, TotalWork: header.TotalWork}}))
	_, err = propose(node, transitions[1])
	check(t, err)
}

// A valid payload leaves the tip on its fork, and the way back comes with the next fork choice. That can outlast the pause.
func TestThePauseAfterADetourRunsFromWhenTheChainIsBack(t *testing.T) {
	for _, wayBackSlots := range []uint64{0, 2 * detourSlots} {
		node, own, transitions := deepRivals(t, longDepth, 2)
		for _, transition := range transitions {
			_, err := propose(node, transition)
			wantError(t, err, readiness.ErrSyncing)
		}
		node.Take(transitions[0])
		node.Network.NowMs.Add(wayBackSlots * chaintest.SlotMs)
		check(t, node.Choose(context.Background(), engineapi.ForkChoice{}))
		node.WantHead(own)
		for slot := range detourSlots + 1 {
			if undid, err := propose(node, transitions[1]); undid != (slot == detourSlots) {
				t.Fatalf("%d slots after a way back of %d, the chain was undone: %v (%v)", slot, wayBackSlots, undid, err)
			}
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
	}
}

// One detour has left a valid payload on the deep fork, and the node has gone back. A child of that payload is then passed off as
// a transition block. In the control it comes as what it is, as when two chains take the lead by turns, and must not wait.
func TestAPayloadOnADeepForkThatIsNamedAsATerminalBlockBuysNoFurtherDetour(t *testing.T) {
	for _, named := range []string{"never", "once it is stored", "while it is being judged"} {
		net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(longDepth)
		node, maker := net.Node(settings), net.Node(settings)
		own, fork := chaintest.Last(mined(node, longDepth)), mined(maker, longDepth)
		first := maker.Propose(chaintest.Last(fork))
		node.Take(fork[1:]...)
		if named == "while it is being judged" {
			_, _ = node.WorkBlock(first.Header.Hash())
		}
		node.Take(first)
		node.MustFollow(node.Propose(own), nil)
		if named == "once it is stored" {
			_, _ = node.WorkBlock(first.Header.Hash())
		}
		second, before := maker.Propose(first), len(node.Dropped)
		if err := node.Import(second); (err == nil) != (named == "never") || (err == nil) != (len(node.Dropped) > before) {
			t.Errorf("its parent was named %s, and %d blocks were undone: %v", named, len(node.Dropped)-before, err)
		}
		node.Take(second) // An attacker may have named an honest block, which must still have its turn.
	}
}

// Nothing bounds the depth, and the engine does nothing else meanwhile. With full blocks this one would take over 96 s.
func TestKnownIssueARivalThatIsAskedForLongEnoughHasTheWholeChainUndone(t *testing.T) {
	node, own, transitions := deepRivals(t, longDepth, 1)
	wantError(t, node.Insist(func() error {
		_, err := propose(node, forged(transitions[0], 0))
		return err
	}), blocktree.ErrInvalid)
	if len(node.Dropped) >= 2*longDepth {
		t.Errorf("%d blocks were undone, which is more than one journey there and back", len(node.Dropped))
	}
	var symptom error
	if node.WantHead(own); len(node.Dropped) >= longDepth {
		symptom = fmt.Errorf("an invalid payload that nobody had voted for had %d blocks undone", len(node.Dropped))
	}
	knownissue.Shows(t, symptom)
}

// judgedInThreeEpochs asks for each rival once a slot. The last is the one that a split network needs.
// The others are its siblings, which an attacker keeps asking for with the payloads that spoil makes.
func judgedInThreeEpochs(node *chaintest.Node, transitions []*ledger.Block, spoil func(*ledger.Block, int) *ledger.Block) bool {
	const threeEpochsMs = 48 * chaintest.SlotMs
	now, hostile := &node.Network.NowMs, len(transitions)-1
	for slot, end := 0, now.Load()+threeEpochsMs; now.Load() < end; slot++ {
		for _, transition := range transitions[:hostile] {
			_, _ = propose(node, spoil(transition, slot))
		}
		if _, err := propose(node, transitions[hostile]); err == nil {
			return now.Load() < end
		}
		now.Add(chaintest.SlotMs)
	}
	return false
}

func TestRivalsThatAreQuickToJudgeDoNotHoldANeededOneUpForThreeEpochs(t *testing.T) {
	if node, _, transitions := deepRivals(t, 20, 5); !judgedInThreeEpochs(node, transitions, forged) {
		t.Error("behind four others, a rival on a short fork was not judged in three epochs")
	}
}

// Each of these rivals takes 8 s to judge.
func TestKnownIssueRivalsThatAreSlowToJudgeHoldANeededOneUpForThreeEpochs(t *testing.T) {
	node, _, transitions := deepRivals(t, 60, 5)
	node.UndoMs = 35
	var symptom error
	if !judgedInThreeEpochs(node, transitions, forged) {
		symptom = errors.New("behind four others, a rival was not judged in three epochs")
	}
	check(t, node.Insist(func() error {
		_, err := propose(node, chaintest.Last(transitions))
		return err
	}))
	knownissue.Shows(t, symptom)
}

// A place in line is a terminal block's, and the attacker's payloads on it are always asked about first. The valid one
// misses the turn that is given at once, and must be judged in the next. In the control the attacker builds on a sibling.
func TestForgedPayloadsOnTheNeededRivalDoNotTakeItsTurns(t *testing.T) {
	for name, c := range map[string]struct{ target, older, slotsMax int }{
		"control":                    {0, 0, detourSlots},
		"a new one in each slot":     {1, 0, detourSlots},
		"older ones are asked again": {1, 20, detourSlots},
		"more than one turn judges":  {1, 50, 2 * detourSlots},
	} {
		node, own, transitions := deepRivals(t, 20, 2)
		for slot := 0; ; slot++ {
			_, _ = propose(node, forged(transitions[c.target], c.older+slot))
			for n := range c.older {
				_, _ = propose(node, forged(transitions[c.target], n))
			}
			node.WantHead(own)
			if _, err := propose(node, transitions[1]); !errors.Is(err, readiness.ErrSyncing) {
				check(t, err)
				break
			} else if slot == c.slotsMax {
				t.Errorf("%s: a valid payload was asked about in %d slots, and not judged", name, slot)
				break
			}
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
		node.Take(transitions[1])
		node.MustFollow(transitions[1], nil)
		node.WantHead(transitions[1])
	}
}

// The fork arrives so many slots after its rival was first asked about, and storing it takes one more.
// If another detour has just ended, the pause still holds.
func TestTheWaitForADeepRivalRunsWhileItsForkIsFetched(t *testing.T) {
	for name, c := range map[string]struct {
		fetchSlots, waitSlots int
		afterAnother          bool
	}{
		"control":              {0, detourSlots, false},
		"a short fetch":        {5, detourSlots - 6, false},
		"a long fetch":         {3 * detourSlots, 0, false},
		"after another detour": {3 * detourSlots, detourSlots - 1, true},
	} {
		node, _, others := deepRivals(t, longDepth, 1)
		maker := node.Network.Node(chaintest.ThresholdAt(longDepth))
		fork := mined(maker, longDepth)
		transition := maker.Propose(chaintest.Last(fork))
		for range c.fetchSlots {
			_, err := propose(node, transition)
			wantError(t, err, blocktree.ErrUnknownParent)
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
		if c.afterAnother {
			wantError(t, node.Insist(func() error {
				_, err := propose(node, forged(others[0], 0))
				return err
			}), blocktree.ErrInvalid)
		}
		node.Take(fork[1:]...)
		for slot := range c.waitSlots + 1 {
			if undid, err := propose(node, transition); undid != (slot == c.waitSlots) || undid != (err == nil) {
				t.Errorf("%s: %d slots after the fork had come, the chain was undone: %v (%v)", name, slot, undid, err)
				break
			}
			node.Network.NowMs.Add(chaintest.SlotMs)
		}
	}
}

// The question about the terminal block comes before its payload. If that took the turn, each would have a journey of its own.
func TestARivalWhoseWaitEndedDuringItsFetchIsJudgedInOneJourneyWithItsPayload(t *testing.T) {
	net, settings := chaintest.NewNetwork(t), chaintest.ThresholdAt(longDepth)
	node, maker := net.Node(settings), net.Node(settings)
	own, fork := chaintest.Last(mined(node, longDepth)), mined(maker, longDepth)
	payload := forged(maker.Propose(chaintest.Last(fork)), 0)
	_, _ = propose(node, payload)
	net.NowMs.Add(detourSlots * chaintest.SlotMs)
	node.Take(fork[1:]...)
	_, err := propose(node, payload)
	wantError(t, err, blocktree.ErrInvalid)
	if node.WantHead(own); len(node.Dropped) > 2*longDepth {
		t.Errorf("%d blocks were undone", len(node.Dropped))
	}
}
