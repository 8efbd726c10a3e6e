package headers

import (
	"errors"
	"math"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	blockTimeMs = 1000
	difficulty  = 8
)

var anyTime = Terms{BlockTimeMs: blockTimeMs, DueMs: math.MaxUint64}

func child(parent *ledger.Header, change func(*ledger.Header)) ledger.Header {
	h := ledger.Header{
		Parent: parent.Hash(), Height: parent.Height + 1, TimeMs: parent.TimeMs + blockTimeMs,
		Difficulty: difficulty, TotalWork: parent.TotalWork + difficulty, TransferCount: 2,
	}
	change(&h)
	if h.Kind == ledger.KindWork && h.Nonce == 0 {
		work.Search(&h, 1<<20)
	}
	return h
}

// mine returns a chain in which each header is at the index of its height.
func mine(height int) []ledger.Header {
	line := []ledger.Header{{Difficulty: difficulty, TotalWork: difficulty}}
	for i := range height {
		line = append(line, child(&line[i], func(*ledger.Header) {}))
	}
	return line
}

// prove walks from the last header to the first, which is held.
func prove(line []ledger.Header, terms Terms) (*Chain, error) {
	w, err := Begin(&line[len(line)-1], terms)
	for i := len(line) - 2; i > 0 && err == nil; i-- {
		err = w.Step(&line[i])
	}
	if err != nil {
		return nil, err
	}
	return w.Join(&line[0])
}

func staked(h *ledger.Header) {
	h.Kind, h.Difficulty, h.TotalWork = ledger.KindStaked, 0, h.TotalWork-difficulty
}

func TestAHeaderThatBreaksAnyRuleProvesNothing(t *testing.T) {
	line := mine(3)
	for name, change := range map[string]func(*ledger.Header){
		"another parent":   func(h *ledger.Header) { h.Parent[0]++ },
		"a false height":   func(h *ledger.Header) { h.Height++ },
		"an earlier time":  func(h *ledger.Header) { h.TimeMs -= blockTimeMs },
		"an easier puzzle": func(h *ledger.Header) { h.Difficulty, h.TotalWork = 1, h.TotalWork-difficulty+1 },
		"a false total":    func(h *ledger.Header) { h.TotalWork++ },
		"an unknown kind":  func(h *ledger.Header) { staked(h); h.Kind = 9 },
		"a payload's work": func(h *ledger.Header) { staked(h); h.TotalWork++ },
		"a payload's seal": func(h *ledger.Header) { staked(h); h.Nonce = 1 },
		"no seal": func(h *ledger.Header) {
			for h.Nonce = 1; work.Sealed(h.Hash(), h.Difficulty); {
				h.Nonce++
			}
		},
	} {
		if _, err := prove(append(line[:4:4], child(&line[3], change)), anyTime); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A payload has no difficulty, so the rule would give its work child a difficulty of one.
func TestAWorkHeaderOnAPayloadIsNotFreeWork(t *testing.T) {
	line := mine(3)
	line = append(line, child(&line[3], staked))
	if _, err := prove(line, anyTime); err != nil {
		t.Fatal(err)
	}
	free := child(&line[4], func(h *ledger.Header) { h.Difficulty, h.TotalWork = 1, line[4].TotalWork+1 })
	if _, err := prove(append(line, free), anyTime); !errors.Is(err, ErrInvalid) {
		t.Fatal(err)
	}
}

func TestAChainEndsAtTheLastBlockThatIsDueAndNotPastATerminalBlock(t *testing.T) {
	line := mine(10)
	for tip, terms := range map[int]Terms{
		10: anyTime,
		7:  {DueMs: line[7].TimeMs},
		0:  {DueMs: line[0].TimeMs},
		5:  {DueMs: math.MaxUint64, Rule: handoff.Rule{Threshold: line[5].TotalWork}},
		4:  {DueMs: math.MaxUint64, Rule: handoff.Rule{Pinned: line[4].Hash()}},
	} {
		terms.BlockTimeMs = blockTimeMs
		chain, err := prove(line, terms)
		if err != nil {
			t.Fatal(err)
		}
		if *chain.Tip() != line[tip] || chain.Blocks() != uint64(tip) || chain.Transfers() != 2*uint64(tip) || *chain.Claimed() != line[10] {
			t.Errorf("%d blocks up to %s, want %d", chain.Blocks(), chain.Tip().Ref(), tip)
		}
	}
}

func TestALongChainIsKeptAsOneHashForEachSegment(t *testing.T) {
	line := mine(2*SegmentMax + 5)
	chain, err := prove(line, anyTime)
	if err != nil {
		t.Fatal(err)
	}
	segments, first := chain.Segments()
	height := uint32(0)
	for _, segment := range segments {
		if height += segment.Count; segment.Newest != line[height].Hash() {
			t.Errorf("a segment of %d does not end at height %d", segment.Count, height)
		}
	}
	if len(segments) != 3 || int(height) != len(line)-1 || len(first) != 5 || first[0] != line[5] || first[4] != line[1] {
		t.Errorf("%d segments up to height %d, and %d headers kept", len(segments), height, len(first))
	}
}
