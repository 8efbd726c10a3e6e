package fetch

import (
	"testing"
	"time"
)

// After a shared outage, most of a returner's chosen peers are as far behind as it is.
func TestCallersGetTheFirstPiecesThatChosenPeersHaveNoRoomFor(t *testing.T) {
	play(t, "two chosen and six callers", 100*mb, func(t *testing.T, w *world) {
		far := func(p *peer) { p.delay = 600 * ms }
		peers := append(several(2, "chosen one", far), several(6, "caller", far)...)
		if !w.pull(16, 200*kb, 200*kb, peers...) || time.Since(w.began) > 900*ms {
			t.Errorf("16 pieces took %s, want one round trip", time.Since(w.began))
		}
		for _, p := range peers {
			if asked := p.asked.Load(); asked != 2 {
				t.Errorf("%s was asked for %d pieces, want 2", p.name, asked)
			}
		}
	})
}

func TestALonePeerGetsMoreThanTwoPiecesOnlyOnceOthersHaveHadTimeToConnect(t *testing.T) {
	play(t, "one peer", 100*mb, func(t *testing.T, w *world) {
		lone := &peer{name: "lone", delay: 600 * ms}
		for after, want := range map[time.Duration]int32{100 * ms: 2, 300 * ms: 8} {
			time.AfterFunc(after, func() {
				if asked := lone.asked.Load(); asked != want {
					t.Errorf("after %s it was asked for %d pieces, want %d", after, asked, want)
				}
			})
		}
		if !w.pull(8, 200*kb, 200*kb, lone) {
			t.Error("not every piece came")
		}
	})
}

// The first peer to connect is asked for the headers, and the others come a moment later.
func TestAQuickAnswerOfHeadersDoesNotGetTheFirstPeerAllTheFirstPieces(t *testing.T) {
	play(t, "one peer", 100*mb, func(t *testing.T, w *world) {
		first := &peer{name: "first", delay: 280 * ms}
		w.get(Want{Need: Next}, 29*kb, first)
		time.AfterFunc(100*ms, func() {
			if pieces := first.asked.Load() - 1; pieces != 2 {
				t.Errorf("it was asked for %d pieces at once, want 2", pieces)
			}
		})
		if !w.pull(8, 200*kb, 200*kb, first) {
			t.Error("not every piece came")
		}
	})
}
