package planner

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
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

// waitBehindLiars has a bad link fail every pursuit of an honest peer, among three chosen liars. It returns the longest
// time from such a failure to that peer's next turn. A liar that drips holds its own turn until it is cut short.
func waitBehindLiars(dripping bool) (longestMs uint64) {
	const honest = "chosen honest"
	names, ahead := []p2p.PeerID{honest, "chosen 1", "chosen 2", "chosen 3"}, peers.Status{HeadHeight: 50}
	p, failedMs := plannerOfSubnets(ahead, names...), uint64(0)
	for turn := range 10 * len(names) {
		pursuit := p.Step(atGenesis()).Pursue
		lead, endsMs := pursuit.Lead.Peer, p.NowMs
		if lead == honest && turn >= 2*len(names) { // By then each has failed once.
			longestMs = max(longestMs, p.NowMs-failedMs)
		}
		pull := NewPull(pursuit.Lead, 1)
		pull.Narrow()
		for _, source := range p.Orders(pull)[0].Sources {
			if source != honest || lead == honest {
				endsMs += TimeoutSlots * testSlotMs
			}
		}
		for (p.NowMs < endsMs || dripping && lead != honest) && !p.Step(atGenesis()).CutShort {
			p.NowMs += testSlotMs / 4
		}
		if p.Pursued(&pursuit.Lead, false); lead == honest {
			failedMs = p.NowMs
		}
		p.Heard(lead, &ahead)
	}
	return longestMs
}

func TestSilentLiarsDoNotLengthenEachOthersTurns(t *testing.T) {
	if waitedMs := waitBehindLiars(false); waitedMs != 3*TimeoutSlots*testSlotMs {
		t.Errorf("the honest peer waited %d ms, want one timeout for each liar", waitedMs)
	}
}

func TestKnownIssueThreeChosenLiarsThatDripKeepAnHonestPeerWaitingOverThreeEpochs(t *testing.T) {
	var symptom error
	if waitedMs := waitBehindLiars(true); waitedMs > 96_000 {
		symptom = fmt.Errorf("the honest peer waited %d ms for its turn", waitedMs)
	}
	knownissue.Shows(t, symptom)
}

func TestOnlyAChosenPeerThatHasFailedIsLeftOutAndOnlyWhereSourcesAreAskedInTurn(t *testing.T) {
	p := plannerOfSubnets(peers.Status{HeadHeight: 50}, "chosen lead", "chosen sound", "chosen failed", "caller failed")
	for _, peer := range []p2p.PeerID{"chosen lead", "chosen failed", "caller failed"} {
		failOften(p, peer)
	}
	p.NowMs += 100 * testSlotMs
	wide, narrow := NewPull(p.Claim("chosen lead"), 1), NewPull(p.Claim("chosen lead"), 1)
	narrow.Narrow()
	if asked := p.Orders(wide)[0].Sources; len(asked) != 4 {
		t.Errorf("a race is among %v", asked)
	}
	if asked := p.Orders(narrow)[0].Sources; !slices.Equal(asked, []p2p.PeerID{"chosen lead", "chosen sound", "caller failed"}) {
		t.Errorf("%v are asked in turn", asked)
	}
}
