package route

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// few is a network of 30 hosts and 34 listeners, each with 12 neighbours, whose messages arrive in the order of their sending.
type few struct {
	*bench
	routers []*Router
	dead    map[Peer]bool

	messages  int
	certified map[Peer]bool
}

const fewHosts, fewNodes = 30, 64

func newFew(t *testing.T, frugal func(node int) bool) *few {
	f := &few{bench: newBench(t, fewHosts, DefaultPolicy()), dead: map[Peer]bool{}}
	for i := range fewNodes {
		config := f.Config
		config.Self, config.Seed, config.Checker = peer(i), uint64(i), beacon.Checker{Scheme: trusting{}}
		r := New(config, f.roster, f.nowMs)
		var neighbours []Peer
		for _, step := range []int{1, 5, 11, 19, 26, 31} {
			neighbours = append(neighbours, peer((i+step)%fewNodes), peer((i+fewNodes-step)%fewNodes))
		}
		r.SetPressure(true, !frugal(i))
		r.SetPeers(neighbours, f.allHosts())
		f.routers = append(f.routers, r)
	}
	f.pass(0)
	return f
}

func (f *few) pass(ms uint64) {
	for _, r := range f.routers {
		r.SetTime(r.nowMs + ms)
		r.Tick()
	}
	f.deliver()
}

func (f *few) deliver() {
	for more := true; more; {
		outputs := make([]Output, fewNodes)
		for i, r := range f.routers {
			if outputs[i] = r.Take(); len(outputs[i].Aggregates) > 0 {
				f.certified[r.Self] = true
			}
		}
		more = slices.ContainsFunc(outputs, func(out Output) bool { return len(out.Sends) > 0 })
		for from, out := range outputs {
			for _, send := range out.Sends {
				for _, r := range f.routers {
					if slices.Contains(send.To, r.Self) && !f.dead[r.Self] && !f.dead[peer(from)] {
						f.messages++
						r.Receive(peer(from), send.Message)
					}
				}
			}
		}
	}
}

func (f *few) vote() {
	f.messages, f.certified = 0, map[Peer]bool{}
	for i, r := range f.routers[:fewHosts] {
		r.Cast(f.sign(notarize, i))
	}
	f.deliver()
}

func TestFrugalNodesMakeACertificateWithAThirdOfTheMessages(t *testing.T) {
	usual, frugal := newFew(t, func(int) bool { return false }), newFew(t, func(int) bool { return true })
	usual.vote()
	if frugal.vote(); len(frugal.certified) != fewNodes || 3*frugal.messages > usual.messages {
		t.Errorf("%d nodes have the certificate after %d messages, where it usually takes %d", len(frugal.certified), frugal.messages, usual.messages)
	}
}

func TestNodesNeedNotAgreeOnBeingFrugal(t *testing.T) {
	aggregators := newFew(t, func(int) bool { return true }).routers[0].aggregators(ForFinal)
	for name, frugal := range map[string]func(int) bool{
		"every other node":        func(i int) bool { return i%2 == 0 },
		"the hosts":               func(i int) bool { return i < fewHosts },
		"the listeners":           func(i int) bool { return i >= fewHosts },
		"the aggregators":         func(i int) bool { return slices.Contains(aggregators, peer(i)) },
		"all but the aggregators": func(i int) bool { return !slices.Contains(aggregators, peer(i)) },
	} {
		f := newFew(t, frugal)
		if f.vote(); len(f.certified) != fewNodes {
			t.Errorf("with %s frugal, only %d nodes have the certificate", name, len(f.certified))
		}
	}
}

func TestFrugalHostsGoRoundAggregatorsThatAreSilent(t *testing.T) {
	for _, silent := range []int{4, 8} {
		f := newFew(t, func(int) bool { return true })
		for _, aggregator := range f.terms(0)[0].final[:silent] {
			f.dead[aggregator] = true
		}
		f.vote()
		for range silent / 4 * 3 {
			f.pass(f.routers[0].timeoutMs() / 2)
		}
		for _, r := range f.routers {
			if !f.dead[r.Self] && !f.certified[r.Self] {
				t.Errorf("with %d silent, node %s has no certificate", silent, r.Self)
			}
		}
	}
}
