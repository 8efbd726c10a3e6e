package work

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestDifficultyIsTheExpectedNumberOfHashes(t *testing.T) {
	const difficulty, blocks = 200, 2000
	var hashes uint64
	for height := range uint64(blocks) {
		h := ledger.Header{Height: height, Difficulty: difficulty}
		for !Search(&h, 50) {
		}
		if !Sealed(h.Hash(), h.Difficulty) {
			t.Fatalf("Search sealed a header whose hash, %s, does not pass", h.Hash())
		}
		hashes += h.Nonce + 1
	}
	if mean := float64(hashes) / blocks; mean < 0.93*difficulty || mean > 1.07*difficulty {
		t.Errorf("a seal took %.1f hashes on average, want about %d", mean, difficulty)
	}
	if Sealed([32]byte{}, 0) {
		t.Error("a difficulty of zero passed")
	}
}

// mine simulates miners who stamp a template with the time at which they start on it, and start a
// new one every second. It returns the last header and the mean real interval.
func mine(random *rand.Rand, parent ledger.Header, blockTimeMs uint64, hashesPerS float64, blocks int) (ledger.Header, float64) {
	startMs := float64(parent.TimeMs)
	nowMs := startMs
	for mined := 0; mined < blocks; {
		timeMs := max(uint64(nowMs), parent.TimeMs+1)
		difficulty := Difficulty(&parent, timeMs, blockTimeMs)
		solveMs := random.ExpFloat64() * float64(difficulty) / hashesPerS * 1000
		if nowMs += min(solveMs, 1000); solveMs <= 1000 {
			parent = ledger.Header{Height: parent.Height + 1, TimeMs: timeMs, Difficulty: difficulty}
			mined++
		}
	}
	return parent, (nowMs - startMs) / float64(blocks)
}

func TestBlockTimeSettlesAndRecoversFromAChangeOfHashRate(t *testing.T) {
	for _, blockTimeMs := range []uint64{700, 2000, 3000} {
		for _, hashesPerS := range []float64{100, 5000, 1e12} {
			for _, factor := range []float64{1, 25, 1.0 / 25} {
				random := rand.New(rand.NewPCG(blockTimeMs, uint64(hashesPerS)))
				head := ledger.Header{Height: 1, Difficulty: ledger.Work(max(hashesPerS/factor*float64(blockTimeMs)/1000, 1))}
				// After a rise the blocks come quickly, so more of them fit in the time of 120.
				for blocks := 0; blocks < 120 || head.TimeMs < 120*blockTimeMs; blocks++ {
					head, _ = mine(random, head, blockTimeMs, hashesPerS, 1)
				}
				if ratio := float64(head.Difficulty) / hashesPerS * 1000 / float64(blockTimeMs); ratio < 0.5 || ratio > 2 {
					t.Errorf("%d ms, %g H/s after a change by %g: difficulty is off by %.2f after 120 block times", blockTimeMs, hashesPerS, factor, ratio)
				}
				_, meanMs := mine(random, head, blockTimeMs, hashesPerS, 2000)
				t.Logf("%d ms, %g H/s, change %g: mean interval %.0f ms", blockTimeMs, hashesPerS, factor, meanMs)
				if math.Abs(meanMs/float64(blockTimeMs)-1) > 0.08 {
					t.Errorf("%d ms, %g H/s: blocks came %.0f ms apart", blockTimeMs, hashesPerS, meanMs)
				}
			}
		}
	}
}

func TestExtremeHeadersNeitherOverflowNorStall(t *testing.T) {
	top := ledger.Header{Height: 1, Difficulty: math.MaxUint64, TotalWork: math.MaxUint64}
	child := ledger.Header{TimeMs: 1, Difficulty: Difficulty(&top, 1, 1000), TotalWork: math.MaxUint64 - 1}
	if child.Difficulty != math.MaxUint64 || Check(&top, &child, 1000) == nil {
		t.Errorf("difficulty %d: it must saturate, and total work must not wrap", child.Difficulty)
	}
	bottom := ledger.Header{Height: 1, Difficulty: 1}
	if fast, slow := Difficulty(&bottom, 1, 1000), Difficulty(&bottom, math.MaxUint64, 1000); fast != 2 || slow != 1 {
		t.Errorf("from difficulty 1: %d after a fast block and %d after a slow one, want 2 and 1", fast, slow)
	}
	if after := Difficulty(&ledger.Header{Height: 1, Difficulty: 1000}, 1e9, 1000); after < 690 {
		t.Errorf("one late block took difficulty from 1000 to %d", after)
	}
}
