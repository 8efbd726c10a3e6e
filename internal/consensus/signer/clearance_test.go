package signer

import (
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/custody"
	"github.com/larchmont-pay/larchmont/internal/consensus/signing"
	"github.com/larchmont-pay/larchmont/internal/consensus/startup"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestASignerKeepsTheLatestClearanceUntilATwinIsFound(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		b, keys := newBench(t, 1), []bls.PublicKey{key}
		in := func(round beacon.Round) startup.Clearance {
			return startup.Clearance{Position: beacon.Position{Round: round}, Keys: keys}
		}
		f := b.fronts[0]
		b.must(signing.BeginProbation(b.config.Home, keys))
		stop, _ := b.start()
		s := b.served(f)
		b.must(s.KeepClearance(in(5)))
		b.must(s.KeepClearance(in(4)))
		_, err := s.Sign(t.Context(), custody.Reveal{}, key) // The signer has then taken all that came before.
		b.must(err)
		for _, want := range []startup.Clearance{in(5), {}} {
			if stop(); want.Keys == nil {
				b.must(signing.LeaveToTwin(b.config.Home, keys))
			}
			stop, _ = b.start()
			p2ptest.Await(t, "the next run calls", func() bool { return f.Session() != s })
			if s = f.Session(); !reflect.DeepEqual(s.Clearance(), want) {
				t.Errorf("it names %v, and not %v", s.Clearance(), want)
			}
		}
	})
}
