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
			got := hedge(t.Context(), []p2p.PeerID{"slow", "quick"}, time.Second, func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (bool, error) {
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
