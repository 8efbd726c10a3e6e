package engine

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
)

func TestOnlyALargeMachineBuildsLargeBlocks(t *testing.T) {
	for _, c := range []struct{ scale, asked, want int }{{0, 0, 16384}, {1, 65536, 16384}, {2, 65536, 32768}, {8, 65536, 65536}, {8, 64, 64}} {
		if got := (&Engine{Scale: c.scale}).room(engineapi.PayloadRequest{TransfersMax: uint32(c.asked)}); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestInABacklogTheSmallestMachineCarriesTenThousandASecondInBlocksThreeSecondsApart(t *testing.T) {
	e := &Engine{Scale: 1, Backlogged: func() bool { return true }}
	for asked, want := range map[uint32]int{65536: 32768, 4096: 4096} {
		if got := e.room(engineapi.PayloadRequest{TransfersMax: asked}); got != want {
			t.Errorf("asked for %d, it has room for %d", asked, got)
		}
	}
}
