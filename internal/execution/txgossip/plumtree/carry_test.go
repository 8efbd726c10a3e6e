package plumtree

import (
	"fmt"
	"slices"
	"testing"
)

// newHub returns a hub with one peer and some users, each in a subnet of its own.
func newHub(users int) *bench {
	b := newBench("peer")
	b.ServeAsHub(true)
	for i := range users {
		b.Subscribed(b.nowMs, userName(i), fmt.Sprint(i))
	}
	return b
}

func userName(i int) Peer { return Peer(fmt.Sprint("user", i)) }

// feed gives a router, for a while, so many transfers in each beat from an origin and so many that have come far. It returns the first kind.
func (b *bench) feed(ms uint64, firstHand, hearsay int) (keys []Key) {
	for range ms / BeatMs {
		for i := range firstHand + hearsay {
			p := b.transfer()
			if p.Encoded = append(p.Encoded, make([]byte, 164)...); i < firstHand {
				p.Hops, keys = 0, append(keys, p.Key)
			}
			b.push("origin", p)
		}
		b.pass(BeatMs)
	}
	return keys
}

func (b *bench) pushedTo(id Peer) (keys []Key) {
	for _, p := range b.to(id).Pushes {
		keys = append(keys, p.Key)
	}
	return keys
}

func TestABusyHubPushesItsUsersWhatItHearsAtFirstHandAndNoMore(t *testing.T) {
	b := newHub(2)
	if b.feed(2000, 1, 4); len(b.pushedTo(userName(0))) > 0 {
		t.Error("it carried transfers at a load whose blocks travel whole")
	}
	b.feed(2000, 0, 47)
	want := b.feed(1000, 3, 47)
	unjudged := b.transfer()
	unjudged.Hops = 0
	b.push("origin", unjudged)
	b.Refuse(b.TakeArrivals()[0])
	b.pass(busyRestMs)
	for i := range 2 {
		if got := b.pushedTo(userName(i)); !slices.Equal(got, want) {
			t.Errorf("user %d was pushed %d transfers, want the %d from the origin", i, len(got), len(want))
		}
	}
	b.feed(SubscriptionMs, 0, 47)
	if b.feed(1000, 3, 47); len(b.pushedTo(userName(0))) > len(want) {
		t.Error("a subscription did not lapse")
	}
}

func TestAHubKeepsToItsBudgetAndServesItsOldestUsers(t *testing.T) {
	const seconds = 5
	b := newHub(usersMax)
	b.feed(2000, 0, 50)
	want, bytes := b.feed(seconds*1000, 50, 0), 0
	b.pass(busyRestMs)
	for i := range usersMax {
		bytes += b.to(userName(i)).Size()
	}
	if bytes > (seconds+2)*carriedBytesPerSecond || bytes < seconds*carriedBytesPerSecond {
		t.Errorf("it sent %d bytes in %d s", bytes, seconds)
	}
	if !slices.Equal(b.pushedTo(userName(0)), want) {
		t.Error("its oldest user went without some")
	}
}

func TestOnlyAHubTakesUsersAndOnlyAFewFromOneSubnet(t *testing.T) {
	b := newBench()
	if b.Subscribed(0, "early", "subnet"); len(b.Users()) > 0 {
		t.Error("a node that is no hub took a user")
	}
	b.ServeAsHub(true)
	for i := range 2 * usersMax {
		b.Subscribed(0, userName(i), "crowded")
	}
	if len(b.Users()) != subnetUsersMax {
		t.Errorf("one subnet has %d places", len(b.Users()))
	}
	for i := range 2 * usersMax {
		b.Subscribed(0, userName(i), fmt.Sprint(i))
	}
	if len(b.Users()) != usersMax {
		t.Errorf("it has %d users", len(b.Users()))
	}
	if b.ServeAsHub(false); len(b.Users()) > 0 {
		t.Error("it kept its users after its term")
	}
}
