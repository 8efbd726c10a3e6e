package route

import (
	"slices"
	"testing"
)

func TestACertificateGoesToEveryHostOnlyFromOneThatCouldNotMakeIt(t *testing.T) {
	neighbours := []Peer{"no host"}
	for i := 1; i < 12; i++ {
		neighbours = append(neighbours, peer(i))
	}
	for made, want := range map[bool]int{true: 1 + 4, false: len(neighbours) - 1} {
		b := newBench(t, 12, DefaultPolicy())
		if b.SetPeers(neighbours, nil); made {
			b.shares(notarize, 1, 2, 3, 4, 5, 6, 7, 8)
		} else {
			b.Receive(peer(1), single(Result, b.sign(notarize, 1, 2, 3, 4, 5, 6, 7, 8)))
		}
		if got := receivers(b.Take(), Result); len(got) != want || !slices.Contains(got, "no host") {
			t.Errorf("it made the certificate: %t, and sent it to %v", made, got)
		}
	}
}
