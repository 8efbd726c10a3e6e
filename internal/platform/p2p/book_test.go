package p2p

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

// sybil is one of any number of identities in four subnets.
func sybil(n int) contact {
	return contact{id: PeerID(fmt.Sprint("sybil ", n)), subnet: SubnetOf(netip.AddrFrom4([4]byte{byte(1 + n%4)}))}
}

func sybilsAmong(entries []*entry) (count int) {
	for _, e := range entries {
		if strings.HasPrefix(string(e.id), "sybil") {
			count++
		}
	}
	return count
}

func TestAFewSubnetsCannotOwnABootNodesReferrals(t *testing.T) {
	boot := newTable("boot", PeersTargetDefault)
	for n := range 1000 {
		boot.admit(numbered(n), 0, dawn)
	}
	for n := range 2000 {
		boot.admit(sybil(n), 0, dawn)
	}
	referred := 0
	for range 100 {
		referred += sybilsAmong(boot.referrals("newcomer", 0))
	}
	if held := sybilsAmong(boot.matching(func(*entry) bool { return true })); held > 32 || referred > 32 {
		t.Errorf("the attacker has %d of %d addresses, and %d of 1,600 referrals", held, len(boot.entries), referred)
	}
}

func TestNewcomersDisplaceSquattersFromAFewSubnets(t *testing.T) {
	table := newTable("self", PeersTargetDefault)
	for n := range 100 {
		table.admit(sybil(n), 0, dawn)
	}
	admitted := 0
	for n := range 100 {
		if table.admit(numbered(n), 0, dawn) {
			admitted++
		}
		table.admit(sybil(100+n), 0, dawn)
	}
	squatters := sybilsAmong(table.matching((*entry).isPeer))
	if admitted != 20 || squatters != 4 || len(table.unwanted) != 8 {
		t.Errorf("%d newcomers got in, and %d squatters stayed", admitted, squatters)
	}
}

func TestASubnetGetsOneChosenPlaceWhateverItSaysOfItsAddresses(t *testing.T) {
	table := newTable("self", PeersTargetDefault)
	truth := map[PeerID]contact{}
	for n := range 100 {
		table.admit(sybil(n), 0, dawn)
		truth[sybil(n).id], truth[sybil(100+n).id] = sybil(n), sybil(100+n)
		table.hear(named(sybil(100+n).id), 0, sybil(n).subnet)
	}
	step := func() {
		table.appointStandIns(dawn)
		for _, c := range table.nextDials(dawn) {
			if actual, found := truth[c.id]; found {
				c = actual
			}
			table.meet(c, 0)
			table.joined(c.id, dawn)
		}
		table.appointStandIns(dawn)
	}
	for range 5 {
		step()
	}
	for n := range 4 {
		table.hear(numbered(n), 0, numbered(-1).subnet)
	}
	for range 30 {
		step()
	}
	if chosen := table.matching((*entry).isChosen); len(chosen) != 8 || sybilsAmong(chosen) != 4 {
		t.Errorf("%d of %d chosen peers are the attacker's", sybilsAmong(chosen), len(chosen))
	}
}

func TestACallerIsChosenOnlyWhileThereIsNobodyToDial(t *testing.T) {
	table := newTable("self", 2)
	table.admit(numbered(0), 0, dawn)
	caller := table.entries[numbered(0).id]
	if table.appointStandIns(dawn); !caller.isChosen() {
		t.Error("the only peer was not chosen")
	}
	table.hear(numbered(1), 0, Subnet{})
	welcomeAll(table, dawn)
	if table.appointStandIns(dawn); caller.isChosen() || !caller.isPeer() {
		t.Error("the caller did not give way to a host that was dialled")
	}
}

func TestAUselessChosenPeerIsDismissedOnlyIfItCanBeSpared(t *testing.T) {
	for target, wantKept := range map[int]int{2: 0, 4: 1} {
		table := newTable("self", target)
		table.hear(numbered(0), 0, Subnet{})
		if table.dismiss(welcomeAll(table, dawn)[0], dawn); len(table.peerIDs()) != wantKept {
			t.Errorf("aiming at %d peers, it kept %d", target, len(table.peerIDs()))
		}
	}
}

func TestSavedPeersOutlastAnOutageAtTheStart(t *testing.T) {
	table, now := newTable("self", PeersTargetDefault), dawn
	table.addBootNode(numbered(0))
	table.recall(numbered(1))
	for range 3600 {
		for _, c := range table.nextDials(now) {
			table.unreachable(c.id, now)
		}
		now = now.Add(time.Second)
	}
	if !slices.ContainsFunc(table.worthSaving(), func(e *entry) bool { return e.id == numbered(1).id }) {
		t.Error("the peer would not be saved again")
	}
	if !slices.Contains(welcomeAll(table, now.Add(redialSlowlyEvery)), numbered(1).id) {
		t.Error("the peer is no longer dialled")
	}
}

// Everyone has called this host first, as they do a network's first node. The attacker's subnets
// give it addresses at which a dial hangs, and a new one before each has ended.
func TestDialsThatNeverEndDoNotKeepHonestCallersFromStandingIn(t *testing.T) {
	for _, hanging := range []bool{false, true} {
		table, now := newTable("self", 16), dawn
		table.hear(named("hostile"), 0, Subnet{})
		welcomeAll(table, now)
		for n := range 3 {
			table.admit(numbered(n), 0, now)
		}
		for round := range 20 {
			if hanging {
				table.hear(numbered(100+round), 0, Subnet{})
			}
			table.nextDials(now)
			table.turnedAway(numbered(99+round).id, now)
			table.appointStandIns(now)
			now = now.Add(time.Second)
		}
		if chosen, _ := table.tally((*entry).isChosen); chosen != 4 {
			t.Errorf("with dials hanging (%t), %d peers count as chosen, want the hostile one and 3 more", hanging, chosen)
		}
	}
}
