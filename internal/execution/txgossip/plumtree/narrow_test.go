package plumtree

import (
	"fmt"
	"testing"
)

func TestANarrowedRouterQuietsAllButTwoPeersUntilItIsWidened(t *testing.T) {
	r, quiet := New(DefaultPolicy(), 1), map[Peer]bool{}
	for i := range 12 {
		r.Join(Peer(fmt.Sprint(i)), uint64(i), true, false)
	}
	for _, step := range []struct {
		narrow bool
		want   int
	}{{true, narrowUpstreams}, {false, DefaultPolicy().Upstreams}} {
		r.Narrow(step.narrow)
		out, _ := r.Beat(0)
		for _, e := range out {
			quiet[e.To] = e.Message.Quiet
		}
		heard := 0
		for _, is := range quiet {
			if !is {
				heard++
			}
		}
		if len(quiet) != 12 || heard != step.want {
			t.Errorf("narrow %t: %d of %d peers are asked for transfers, want %d", step.narrow, heard, len(quiet), step.want)
		}
	}
}
