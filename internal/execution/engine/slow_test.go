package engine

import (
	"iter"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestANodeIsSlowWhileItsPayloadsAreSlowForTheirSize(t *testing.T) {
	var e Engine
	for i, c := range []struct {
		took      time.Duration
		transfers uint32
		slow      bool
	}{
		{time.Minute, 10, true}, {time.Second, ledger.TransfersMax, false}, {time.Second, ledger.TransfersMax, false},
		{time.Second, 4000, true}, {time.Second, 1000, true}, {slowAfter / 3, 1000, true}, {slowAfter / 3, 0, false},
	} {
		if e.executions.note(c.took, c.transfers); e.Slow() != c.slow {
			t.Errorf("after payload %d it is slow: %t", i, e.Slow())
		}
	}
}

func TestOnePauseDoesNotShowThatANodeIsStarved(t *testing.T) {
	var e Engine
	for i, c := range []struct {
		took    time.Duration
		starved bool
	}{{time.Minute, false}, {slowAfter / 10, false}, {time.Second, false}, {time.Second, true}, {0, true}, {0, false}} {
		if e.executions.note(c.took, 1000); e.Starved() != c.starved {
			t.Errorf("after payload %d it is starved: %t", i, e.Starved())
		}
	}
}

func TestABuildThatIsLateAsksForHelpBeforeItEnds(t *testing.T) {
	s := newScene(t)
	terminal, hurried := s.terminal(), make(chan struct{})
	s.node.Take(terminal)
	s.engine = New(s.node.Chain, func(uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
		select {
		case <-hurried:
		case <-time.After(time.Minute):
			t.Error("it did not")
		}
		return s.All()
	}, s)
	s.engine.Hurry = func() { close(hurried) }
	if _, err := s.getPayload(terminal); err != nil {
		t.Fatal(err)
	}
}
