package plumtree

import "testing"

func TestEagerPeersThatNewcomersDisplaceGoOneAtATime(t *testing.T) {
	b, ids := newBench(), names(2*DefaultPolicy().Upstreams)
	newcomers, sitting := ids[:len(ids)/2], ids[len(ids)/2:]
	for rank, id := range sitting {
		b.Join(id, string(id), uint64(len(newcomers)+rank), false, false)
	}
	p := b.transfer()
	b.push(sitting[0], p)
	b.push(sitting[1], p)
	b.pass(compareAfterMs + 2*BeatMs)
	for rank, id := range newcomers {
		b.Join(id, string(id), uint64(rank), false, false)
	}
	for want := 2; want >= 0; want-- {
		b.pass(4 * BeatMs)
		staying := 0
		for _, id := range sitting {
			if !b.to(id).Quiet {
				staying++
			}
		}
		if staying != want || b.to(newcomers[0]).Quiet {
			t.Fatalf("at %d ms %d still offer transfers, want %d beside the newcomers", b.nowMs, staying, want)
		}
		b.pass(retireEveryMs)
	}
}
