package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

func TestASecondPeerIsAskedOnlyIfTheFirstAnswerIsNotFlowing(t *testing.T) {
	for bytesPerSlot, want := range map[int64]p2p.PeerID{flowingBytes: "slow", flowingBytes / 4: "quick"} {
		synctest.Test(t, func(t *testing.T) {
			got := hedge(t.Context(), []p2p.PeerID{"slow", "quick"}, time.Second, timeoutFor(time.Second), func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (bool, error) {
				for i := 0; i < 6 && peer == "slow" && ctx.Err() == nil; i++ {
					arrived.Add(bytesPerSlot)
					time.Sleep(700 * time.Millisecond)
				}
				return true, nil
			})
			if got.from != want {
				t.Errorf("at %d bytes a slot the answer came from %q", bytesPerSlot, string(got.from))
			}
			time.Sleep(time.Second)
		})
	}
}

func TestAnOverdueAnswerIsKeptWhileItFlowsAndAnotherPeerIsAskedBesideIt(t *testing.T) {
	for name, c := range map[string]struct {
		order      []p2p.PeerID
		flowsSlots int
		want       p2p.PeerID
	}{
		"on a full line":   {[]p2p.PeerID{"slow"}, 3 * timeoutSlots, "slow"},
		"from a dripper":   {[]p2p.PeerID{"slow", "quick"}, 3 * timeoutSlots, "quick"},
		"once it dries up": {[]p2p.PeerID{"slow"}, timeoutSlots + 1, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			got := hedge(t.Context(), c.order, time.Second, timeoutFor(time.Second), func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (p2p.PeerID, error) {
				for i := 0; i < 3*timeoutSlots && peer == "slow"; i++ {
					if time.Sleep(900 * time.Millisecond); ctx.Err() != nil {
						return "", ctx.Err()
					} else if i < c.flowsSlots {
						arrived.Add(flowingBytes)
					}
				}
				return peer, nil
			})
			if got.value != c.want {
				t.Errorf("%s: the answer came from %q (%v)", name, string(got.value), got.err)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestADripperHoldsUpAnUrgentQuestionForTwoSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, order := time.Now(), []p2p.PeerID{"dripper", "honest"}
		got := hedge(t.Context(), order, time.Second, urgentSlots*time.Second, func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (bool, error) {
			for peer == "dripper" && ctx.Err() == nil {
				arrived.Add(flowingBytes)
				time.Sleep(900 * time.Millisecond)
			}
			return true, ctx.Err()
		})
		if took := time.Since(began); got.from != "honest" || took > 2*time.Second {
			t.Errorf("after %v: an answer from %q", took, string(got.from))
		}
		time.Sleep(time.Second)
	})
}
