package planner

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// plannerOfSubnets is [plannerOf] with a subnet for each peer.
func plannerOfSubnets(status peers.Status, names ...p2p.PeerID) *Planner {
	p := plannerOf(status, names...)
	p.config.Describe = func(id p2p.PeerID) p2p.Remote {
		subnet := p2p.SubnetOf(netip.AddrFrom4([4]byte{203, 0, byte(slices.Index(names, id)), 1}))
		return p2p.Remote{Chosen: strings.HasPrefix(string(id), "chosen"), Subnet: subnet}
	}
	p.Chosen() // It notes each peer's origin.
	return p
}

// waitBehindLiars has a bad link fail every pursuit of an honest peer, among some chosen liars. It returns the longest
// time from such a failure to that peer's next turn. A liar that drips holds its own turn until it is cut short, and
// one that is silent for a timeout.
func waitBehindLiars(t *testing.T, liars int, dripping bool) (longestMs uint64) {
	const honest = "chosen honest"
	names, ahead := []p2p.PeerID{honest}, peers.Status{HeadHeight: 50}
	for i := range liars {
		names = append(names, p2p.PeerID(fmt.Sprint("chosen ", i)))
	}
	p, failedMs, turns := plannerOfSubnets(ahead, names...), uint64(0), 0
	for ; turns < 10; p.NowMs += testSlotMs / 4 {
		actions := p.Step(atGenesis())
		for _, own := range slices.Clone(p.pursuits) {
			timedOut := p.NowMs >= own.beganMs+TimeoutSlots*testSlotMs && (own.Lead.Peer == honest || !dripping)
			if timedOut || slices.Contains(actions.CutShort, own) {
				p.Pursued(own, &own.Lead, false)
				if p.Heard(own.Lead.Peer, &ahead); own.Lead.Peer == honest {
					failedMs = p.NowMs
				}
				actions.Pursue = cmp.Or(p.Step(atGenesis()).Pursue, actions.Pursue)
			}
		}
		if actions.Pursue != nil && actions.Pursue.Lead.Peer == honest {
			longestMs, turns = max(longestMs, p.NowMs-failedMs), turns+1
		}
		if len(p.pursuits) > 4 || p.NowMs-failedMs > 1_000_000 {
			t.Fatalf("%d are pursued at once, and the honest peer has waited for %d ms", len(p.pursuits), p.NowMs-failedMs)
		}
	}
	return longestMs
}

func TestSilentLiarsDoNotLengthenEachOthersTurns(t *testing.T) {
	if waitedMs := waitBehindLiars(t, 3, false); waitedMs != 3*TimeoutSlots*testSlotMs {
		t.Errorf("the honest peer waited %d ms, want one timeout for each liar", waitedMs)
	}
}

// Four subnets can be half of a node's chosen peers.
func TestChosenLiarsThatDripKeepAnHonestPeerWaitingForUnderThreeEpochs(t *testing.T) {
	for liars := 1; liars <= 4; liars++ {
		waitedMs := waitBehindLiars(t, liars, true)
		if t.Logf("behind %d liars the honest peer waited %d ms", liars, waitedMs); waitedMs > 96_000 {
			t.Fail()
		}
	}
}

// The chain is a fork below the node's top, so only its bytes show that it is coming.
func TestNoClaimIsPursuedBesideOneThatBringsNewBlocks(t *testing.T) {
	for fresh, beside := range map[int]bool{rangeBytes: false, 0: true} {
		p := plannerOfSubnets(peers.Status{HeadHeight: 500}, "chosen 1", "chosen 2")
		lead, began := p.Step(atGenesis()).Pursue.Lead, false
		pull := NewPull(lead, 1)
		for ; p.NowMs < pursuitLastsMinMs; p.NowMs += testSlotMs {
			p.Orders(pull)
			_, _ = p.Took(pull, Taken{Source: lead, LastHeight: pull.next, Count: 1, Bytes: rangeBytes, FreshBytes: fresh})
			began = p.Step(atGenesis()).Pursue != nil || began
		}
		if began != beside {
			t.Errorf("with %d new bytes in each slot, another was pursued: %t", fresh, began)
		}
	}
}
