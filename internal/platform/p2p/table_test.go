package p2p

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

var dawn = time.Unix(1_800_000_000, 0)

func numbered(n int) contact { return named(PeerID(fmt.Sprint("host ", n))) }

func named(id PeerID) contact { return contact{id: id, subnet: subnetOfItsOwn([]byte(id))} }

func nobody(PeerID) bool { return false }

// welcomeAll plays hosts that all have room, and returns who was dialled.
func welcomeAll(t *table, now time.Time) []PeerID {
	var ids []PeerID
	for _, c := range t.nextDials(now) {
		t.joined(c.id, now)
		ids = append(ids, c.id)
	}
	slices.Sort(ids)
	return ids
}

func TestLostPeersAreRedialledAfterBeingReplacedAndDisplaceTheirStandIns(t *testing.T) {
	table := newTable("self", 8)
	for n := range 40 {
		table.hear(numbered(n), 0, Subnet{})
	}
	original := welcomeAll(table, dawn)
	if len(original) != 4 {
		t.Fatalf("dialled %d hosts, want 4", len(original))
	}
	now, lost := dawn.Add(time.Minute), original[:2]
	for _, id := range lost {
		table.disconnected(id, now)
	}
	for range 600 {
		redialled := 0
		for _, c := range table.nextDials(now) {
			if slices.Contains(lost, c.id) {
				redialled++
				table.unreachable(c.id, now)
			} else {
				table.joined(c.id, now)
			}
		}
		if redialled != 2 || len(table.peerIDs()) != 4 {
			t.Fatalf("redialled %d and has %d peers, want 2 and 4", redialled, len(table.peerIDs()))
		}
		now = now.Add(time.Second)
	}
	welcomeAll(table, now)
	if _, drop := table.nextDrop(now, nobody); drop {
		t.Fatal("dropped a stand-in before the returning peers had settled")
	}
	for range 5 {
		table.nextDrop(now.Add(table.grace), nobody)
	}
	if got := slices.Sorted(slices.Values(table.peerIDs())); !slices.Equal(got, original) {
		t.Fatalf("kept %q, want %q", got, original)
	}
}

func TestCallersCannotTakeThePlacesOfChosenPeersNorOtherForksAllPlaces(t *testing.T) {
	table := newTable("self", 8)
	admitted := map[uint8]int{}
	for n := range 200 {
		forkID := uint8(1 - n/100)
		if table.admit(numbered(n), forkID, dawn) {
			admitted[forkID]++
		}
	}
	if admitted[1] != 6 || admitted[0] != 6 {
		t.Fatalf("admitted %v by fork, want 6 of each", admitted)
	}
	if dials := table.nextDials(dawn); len(dials) < 4 {
		t.Fatalf("dials %d hosts of its own choice, want 4 or more", len(dials))
	}
}

func TestASmallForkFindsItself(t *testing.T) {
	boot, small := newTable("boot", 8), newTable("self", 8)
	small.forkID = 1
	for n := range 500 {
		boot.meet(numbered(n), uint8(n/495))
	}
	for _, e := range boot.referrals("self", 1) {
		small.hear(e.contact, e.forkID, Subnet{})
	}
	welcomeAll(small, dawn)
	for range 5 {
		small.nextDrop(dawn.Add(time.Hour), nobody)
	}
	if all, sameFork := small.tally((*entry).isPeer); all != 4 || sameFork < 2 {
		t.Fatalf("has %d peers, %d of its fork; want 4, and 2 or more", all, sameFork)
	}
}

func TestHearsayIsBoundedAndNeverMovesAKnownHost(t *testing.T) {
	table := newTable("self", 8)
	known := numbered(-1)
	known.location, _ = parseLocation("10.0.0.1:1")
	table.admit(known, 0, dawn)
	table.hear(numbered(-1), 1, Subnet{})
	for n := range 3 * contactsMax {
		table.hear(numbered(n), 0, Subnet{})
	}
	if e := table.entries[known.id]; len(table.entries) > contactsMax || e == nil || !e.location.Equal(known.location) {
		t.Fatalf("holds %d hosts, and the peer as %+v", len(table.entries), e)
	}
}

// The whole network starts in one instant, and every host knows only one boot
// node. Each round is one exchange of hellos.
func TestAFullNetworkFormsFromOneHelloEachToTheBootNode(t *testing.T) {
	const size = 3200
	tables := map[PeerID]*table{}
	for n := range size {
		table := newTable(numbered(n).id, PeersTargetDefault)
		table.addBootNode(numbered(0))
		tables[table.self] = table
	}
	hellos := map[PeerID]int{}
	rounds := 0
	for busy := true; busy; rounds++ {
		busy = false
		for _, caller := range tables {
			for _, c := range caller.nextDials(dawn) {
				busy = true
				hellos[c.id]++
				for _, e := range tables[c.id].referrals(caller.self, 0) {
					caller.hear(e.contact, 0, Subnet{})
				}
				caller.meet(c, 0)
				if tables[c.id].admit(named(caller.self), 0, dawn) {
					caller.joined(c.id, dawn)
				} else {
					caller.turnedAway(c.id, dawn)
				}
			}
		}
	}
	hops := map[PeerID]int{numbered(size - 1).id: 0}
	farthest := 0
	for queue := []PeerID{numbered(size - 1).id}; len(queue) > 0; queue = queue[1:] {
		for _, id := range tables[queue[0]].peerIDs() {
			if _, seen := hops[id]; !seen {
				farthest = hops[queue[0]] + 1
				hops[id], queue = farthest, append(queue, id)
			}
		}
	}
	t.Logf("%d rounds, %d hops across, %d hellos to the boot node", rounds, farthest, hellos[numbered(0).id])
	if len(hops) != size || farthest > 6 || hellos[numbered(0).id] >= size {
		t.Fatalf("reached %d of %d hosts", len(hops), size)
	}
}

// A refusal takes less time than a greeting, so several rounds of dials can pass before the first honest host has joined.
func TestHostsCannotOutrankThoseDialledBeforeThemByFailingQuickly(t *testing.T) {
	for name, fail := range map[string]func(*table, PeerID, time.Time){
		"they refuse":           (*table).unreachable,
		"they join and hang up": func(table *table, id PeerID, now time.Time) { table.joined(id, now); table.disconnected(id, now) },
	} {
		t.Run(name, func(t *testing.T) {
			table, now := newTable("self", 16), dawn
			var honest, hostile []PeerID
			for n := range 14 {
				table.recall(numbered(n))
			}
			// Of the first eight that are drawn, two are hostile. So are all the others in the file.
			for dials := table.nextDials(now); len(dials) > 0; dials = table.nextDials(now) {
				now = now.Add(manageGap)
				for _, c := range dials {
					if len(honest) < 6 {
						honest = append(honest, c.id)
						continue
					}
					hostile = append(hostile, c.id)
					fail(table, c.id, now)
				}
			}
			now = now.Add(100 * time.Millisecond)
			for _, id := range honest {
				table.joined(id, now)
			}
			for _, id := range hostile {
				table.admit(named(id), 0, now)
			}
			for range hostile {
				if id, _ := table.nextDrop(now.Add(table.grace), nobody); slices.Contains(honest, id) {
					t.Errorf("%q was drawn first and answered, and has lost its place", string(id))
				}
			}
		})
	}
}

func TestHostsWhosePeersReturnTogetherDropTheirStandInsAtDifferentTimes(t *testing.T) {
	const hosts = 300
	dropsIn := map[int]int{}
	for range hosts {
		table := newTable("self", 2)
		table.hear(numbered(0), 0, Subnet{})
		lost := welcomeAll(table, dawn)[0]
		table.disconnected(lost, dawn)
		table.hear(numbered(1), 0, Subnet{})
		welcomeAll(table, dawn.Add(time.Minute))
		for second := range 60 {
			if _, drop := table.nextDrop(dawn.Add(time.Minute+time.Duration(second)*time.Second), nobody); drop {
				dropsIn[second]++
			}
		}
	}
	dropped := 0
	for second, count := range dropsIn {
		if dropped += count; second < 15 || count > hosts/5 {
			t.Errorf("%d of %d hosts dropped theirs after %d s", count, hosts, second)
		}
	}
	if dropped != hosts {
		t.Errorf("only %d of %d hosts dropped theirs", dropped, hosts)
	}
}
