//go:build !race

// These waits need the virtual clock. All sockets are in memory.

package p2p_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestTwoHostsWithOneIdentityBothSaySoUntilOneStops(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		witness := p2ptest.New(t, p2ptest.Config())
		p2ptest.Start(t, witness.Run)
		config := p2ptest.Config(witness)
		original := p2ptest.New(t, config)
		p2ptest.Start(t, original.Run)
		time.Sleep(time.Minute)
		copied := p2ptest.New(t, config)
		stop := p2ptest.Start(t, copied.Run)
		for range 20 {
			time.Sleep(10 * time.Second)
			if original.Copy() != p2p.NewerCopy || copied.Copy() != p2p.OlderCopy || witness.Copy() != p2p.NoCopy {
				t.Fatalf("the original says %d, the copy %d, and their peer %d", original.Copy(), copied.Copy(), witness.Copy())
			}
		}
		stop()
		if time.Sleep(25 * time.Second); original.Copy() != p2p.NoCopy {
			t.Error("the original still reports a copy that has stopped")
		}
	})
}

func TestAPeerCannotInventACopy(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		liar := p2ptest.New(t, p2ptest.Config())
		host := p2ptest.New(t, p2ptest.Config(liar))
		prover := liar.Serve(p2p.ServiceConfig{Name: "same-id-proof/1", RequestBytesMax: 32, ResponseBytesMax: 40})
		asked := make(chan struct{}, 100)
		// It has the host prove the host's own challenge, and one that differs by a bit.
		liar.Serve(p2p.ServiceConfig{
			Name: "same-id/1", RequestBytesMax: 32, ResponseBytesMax: 80,
			Handle: func(ctx context.Context, from p2p.PeerID, challenge []byte) ([]byte, error) {
				own, _ := prover.Request(ctx, from, challenge)
				challenge[0] ^= 1
				altered, err := prover.Request(ctx, from, challenge)
				if len(altered) > 0 {
					asked <- struct{}{}
				}
				return slices.Concat(own, altered), err
			},
		})
		p2ptest.Start(t, liar.Run)
		p2ptest.Start(t, host.Run)
		time.Sleep(5 * time.Second)
		if _, err := prover.Request(t.Context(), host.ID(), make([]byte, 32)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(10 * time.Second); len(asked) == 0 || host.Copy() != p2p.NoCopy {
			t.Errorf("after %d false proofs, the host says %d", len(asked), host.Copy())
		}
	})
}
