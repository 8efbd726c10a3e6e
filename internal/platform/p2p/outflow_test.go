package p2p

import (
	"net/netip"
	"testing"
	"time"
)

const (
	fullBlockBytes = 2_800_000
	// budgetBytes is what the default pace sends within sentWithin.
	budgetBytes = 12_500_000
)

func subnetNumber(n int) Subnet { return SubnetOf(netip.AddrFrom4([4]byte{60, byte(n), 0, 1})) }

func TestNoMoreAnswersAreBegunThanCanEndInTime(t *testing.T) {
	o, now := newOutflow(), time.Now()
	for n := range 8 {
		if begun := o.admit(now, subnetNumber(n), fullBlockBytes, budgetBytes); begun != (n < 4) {
			t.Fatalf("with %d full blocks before it, one more was begun: %t", n, begun)
		}
	}
	if !o.admit(now, subnetNumber(8), 300_000, budgetBytes) {
		t.Error("a small answer was turned away, though its share would bring it in time")
	}
	if !newOutflow().admit(now, subnetNumber(0), 2*budgetBytes, budgetBytes) {
		t.Error("an answer that has the pace to itself was turned away")
	}
}

// Each stranger holds its answer for as long as it can, and asks again the moment that it ends.
func TestSubnetsThatAskWithoutPauseCannotKeepAFullBlockFromAnother(t *testing.T) {
	for _, bytes := range []int{fullBlockBytes, 2_500_000, 2_000_000} {
		const strangers = 6
		o, began := newOutflow(), time.Now()
		var endsAt [strangers]time.Time
		for now, served := began, false; !served; now = now.Add(time.Second) {
			for n := range strangers {
				if endsAt[n].Equal(now) {
					o.release(subnetNumber(n), bytes)
				}
				if !endsAt[n].After(now) && o.admit(now, subnetNumber(n), bytes, budgetBytes) {
					endsAt[n] = now.Add(requestTimeout)
				}
			}
			waited := now.Sub(began)
			served = waited%(5*time.Second) == 2*time.Second && o.admit(now, subnetNumber(strangers), fullBlockBytes, budgetBytes)
			if waited > 3*requestTimeout {
				t.Fatalf("beside answers of %d bytes it is still turned away after %v", bytes, waited)
			}
		}
	}
}
