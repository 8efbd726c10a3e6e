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
