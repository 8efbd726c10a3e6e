package core

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A rival is a chain that the node has missed, and peers that answer each fetch at once with one block.
type rival struct {
	*bench
	blocks  map[wire.Hash]*beacon.Block
	tip     *beacon.Block
	fetches int
}

func newRival(t *testing.T, missed int) *rival {
	r := &rival{bench: newBench(t), blocks: map[wire.Hash]*beacon.Block{}}
	r.tip = r.opener(r.genesis, 1)
	r.receive(r.tip)
	for range missed {
		r.grow()
	}
	return r
}

func (r *rival) grow() *beacon.Block {
	r.tip = r.opener(r.tip, r.tip.Header.Slot+1)
	r.blocks[r.tip.Header.Hash()] = r.tip
	return r.tip
}

func (r *rival) serve(out Output) {
	for asked := actions[Fetch](out); len(asked) > 0; asked = asked[1:] {
		if block := r.blocks[asked[0].Block]; block != nil {
			r.fetches++
			asked = append(asked, actions[Fetch](r.offer(block, Fetched))...)
		}
	}
}

// gossip brings the chain's next block in its slot.
func (r *rival) gossip() {
	r.serve(r.at(r.grow().Header.Slot))
	r.serve(r.offer(r.tip, Gossiped))
}

func (r *rival) connected() bool { return r.core.tree.nodes[r.tip.Header.Hash()] != nil }

func TestAGapThatFitsTheInboxIsFetchedAtOnce(t *testing.T) {
	r := newRival(t, heldMax-1)
	if r.gossip(); !r.connected() || r.fetches != heldMax-1 {
		t.Errorf("after %d fetches, connected is %t", r.fetches, r.connected())
	}
}

func TestALongWalkGoesDownOneBlockInASlotAndOnlyOnce(t *testing.T) {
	const missed = 150
	r := newRival(t, missed)
	if r.gossip(); r.fetches != gossipSlots+1 {
		t.Errorf("%d blocks were fetched in the first slot", r.fetches)
	}
	for r.fetches < missed-1 {
		before := r.fetches
		if r.gossip(); r.fetches != before+1 {
			t.Fatalf("%d fetches were followed by %d in a slot", before, r.fetches-before)
		}
	}
	r.gossip() // It brings the lowest block.
	if r.gossip(); !r.connected() || r.fetches > 2*len(r.blocks) {
		t.Errorf("after %d fetches for %d blocks, connected is %t", r.fetches, len(r.blocks), r.connected())
	}
}

// No peer need have it as its head, so ranges may never bring it.
func TestACertifiedBlockIsFetchedHoweverLongItsChain(t *testing.T) {
	const missed = 150
	r := newRival(t, missed)
	slot := r.tip.Header.Slot
	r.at(slot)
	r.serve(r.vote(certificate(notarize(r.tip))))
	// The news comes at once, and the rest at a block in a slot (rule 15, "Limits"). The way up takes no time.
	for range missed - (gossipSlots + 2) {
		slot++
		r.serve(r.at(slot))
	}
	if !r.connected() {
		t.Errorf("it is missing after %d fetches", r.fetches)
	}
}

func TestALongWalkDoesNotHoldUpTheParentOfAnotherBlock(t *testing.T) {
	r := newRival(t, 150)
	r.gossip()
	parent := r.opener(r.blocks[r.tip.Header.Parent], r.tip.Header.Slot+1, ranked(2))
	orphan := r.block(parent, r.tip.Header.Slot+2)
	r.serve(r.at(orphan.Header.Slot))
	if fetches := actions[Fetch](r.offer(orphan, Gossiped)); len(fetches) != 1 || fetches[0].Block != parent.Header.Hash() {
		t.Errorf("fetches %v, want the parent", fetches)
	}
}
