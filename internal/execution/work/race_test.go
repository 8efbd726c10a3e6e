package work

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	raceBlockTimeMs = 1500
	raceHashesPerMs = 1e6
	raceDifficulty  = raceBlockTimeMs * raceHashesPerMs
	raceBlocks      = 3000
	honestMiners    = 20
	attacker        = honestMiners
	attackerShare   = 0.33
	// inViewMax blocks are more than are ever on their way at once.
	inViewMax = 48
	// aheadMaxMs is how far ahead of their clocks nodes take a block.
	aheadMaxMs = 2000
)

// A tactic is how the attacker departs from honest mining.
type tactic struct {
	backdates, postdates, withholds bool
	// replaces has it mine a sibling of an honest tip, with the most difficulty that it may, if that would probably win.
	replaces bool
	// plain has it mine like the rest, but for hearing of blocks at once.
	plain bool
}

type raceBlock struct {
	ledger.Header
	parent *raceBlock
	miner  int
	weight ledger.Work
	sentMs float64 // Infinite while it is withheld.
}

// A race is miners who hear of each other's blocks after a delay, and an attacker who hears at once.
type race struct {
	tactic
	delayMs float64
	// wholeIntervals has honest miners charge the whole time since the parent, as a rule without [Charge] would.
	wholeIntervals bool

	nowMs  float64
	blocks []*raceBlock
}

// tip returns the best block that a miner knows, and when it first knew one of that height.
func (r *race) tip(miner int) (best *raceBlock, sinceMs float64) {
	heardMs := func(b *raceBlock) float64 {
		switch {
		case b.miner == miner:
			return min(b.sentMs, r.nowMs)
		case miner == attacker:
			return b.sentMs
		}
		return b.sentMs + r.delayMs
	}
	for first := max(len(r.blocks)-inViewMax, 0); best == nil; first = max(first-inViewMax, 0) {
		for _, b := range r.blocks[first:] {
			if heardMs(b) <= r.nowMs && (best == nil || b.weight > best.weight) {
				best = b
			}
		}
	}
	sinceMs = heardMs(best)
	for _, b := range r.blocks[max(len(r.blocks)-inViewMax, 0):] {
		if b.Height == best.Height {
			sinceMs = min(sinceMs, heardMs(b))
		}
	}
	return best, sinceMs
}

func (r *race) template(miner int) *raceBlock {
	parent, sinceMs := r.tip(miner)
	if miner == attacker && r.replaces && parent.miner != attacker && parent.parent != nil {
		b := &raceBlock{Header: parent.Header, parent: parent.parent, miner: miner, sentMs: r.nowMs}
		Charge(&b.parent.Header, &b.Header, 1, raceBlockTimeMs)
		if b.TotalWork+b.Difficulty/100 > parent.weight {
			return b
		}
	}
	b := &raceBlock{parent: parent, miner: miner, sentMs: r.nowMs}
	b.Height, b.TimeMs = parent.Height+1, uint64(r.nowMs)
	hashedMs := uint64(r.nowMs - sinceMs)
	if r.wholeIntervals {
		hashedMs = math.MaxUint64
	}
	if miner == attacker && r.backdates {
		b.TimeMs = 0
	}
	if miner == attacker && r.postdates {
		b.TimeMs, hashedMs = b.TimeMs+aheadMaxMs, math.MaxUint64
	}
	if miner == attacker && r.withholds {
		b.sentMs = math.Inf(1)
	}
	b.TimeMs = max(b.TimeMs, parent.TimeMs+1)
	Charge(&parent.Header, &b.Header, hashedMs, raceBlockTimeMs)
	return b
}

// answer is selfish mining, after Eyal and Sirer: the attacker shows just enough to match an honest
// block, or everything once its lead is down to one.
func (r *race) answer(honest *raceBlock) {
	private, _ := r.tip(attacker)
	for b := private; b.miner == attacker && math.IsInf(b.sentMs, 1); b = b.parent {
		if b.Height <= honest.Height || private.Height == honest.Height+1 {
			b.sentMs = r.nowMs
		}
	}
}

// An outcome is the winning chain's work over all that was hashed, the attacker's part of that work, and
// the chain's mean difficulty over the one that takes a block time to meet.
type outcome struct{ share, attackers, difficulty float64 }

func (r *race) run(t *testing.T) (o outcome) {
	random := rand.New(rand.NewPCG(1, 2))
	r.nowMs = r.delayMs // By then everyone has heard of the first block.
	r.blocks = []*raceBlock{{Header: ledger.Header{Height: 1, Difficulty: raceDifficulty}}}
	for len(r.blocks) < raceBlocks {
		// Seals are drawn for an easier puzzle than any miner's, and then thinned out.
		easiest := float64(r.blocks[len(r.blocks)-1].Difficulty) / 3
		r.nowMs += random.ExpFloat64() * easiest / raceHashesPerMs
		miner := random.IntN(honestMiners)
		if random.Float64() < attackerShare && r.tactic != (tactic{}) {
			miner = attacker
		}
		if b := r.template(miner); random.Float64()*float64(b.Difficulty) < easiest {
			if err := Check(&b.parent.Header, &b.Header, raceBlockTimeMs); err != nil {
				t.Fatal(err)
			}
			b.Nonce = uint64(len(r.blocks))
			b.weight = handoff.Rule{}.Weight(&b.Header)
			if r.blocks = append(r.blocks, b); miner != attacker {
				r.answer(b)
			}
		}
	}
	best, _ := r.tip(attacker)
	total := float64(best.TotalWork)
	for b := best; b.parent != nil; b = b.parent {
		if b.miner == attacker {
			o.attackers += float64(b.Difficulty) / total
		}
	}
	o.share, o.difficulty = total/r.nowMs/raceHashesPerMs, total/float64(best.Height-1)/raceDifficulty
	return o
}

func TestDelayDoesNotDragTheDifficultyDown(t *testing.T) {
	for _, delayMs := range []float64{0, 500, 1500, 3000} {
		got, without := (&race{delayMs: delayMs}).run(t), (&race{delayMs: delayMs, wholeIntervals: true}).run(t)
		t.Logf("delay %.0f ms: %.2f, and with whole intervals %.2f", delayMs, got, without)
		// That is the share if each block costs the delay and then a block time.
		if ideal := raceBlockTimeMs / (raceBlockTimeMs + delayMs); got.difficulty < 0.8 || got.share < 0.95*ideal {
			t.Errorf("delay %.0f ms: difficulty %.2f and share %.2f, want 1 and %.2f", delayMs, got.difficulty, got.share, ideal)
		}
		if delayMs >= raceBlockTimeMs && without.difficulty > 0.5 {
			t.Errorf("delay %.0f ms: the race does not show the fall that Charge prevents", delayMs)
		}
	}
}

func TestAThirdOfTheMinersNeitherGainFromChargingNorUpsetTheDifficulty(t *testing.T) {
	for _, tactic := range []tactic{
		{backdates: true}, {postdates: true},
		{withholds: true}, {withholds: true, backdates: true}, {withholds: true, postdates: true},
	} {
		for _, delayMs := range []float64{500, 1500} {
			got := (&race{tactic: tactic, delayMs: delayMs}).run(t)
			without := (&race{tactic: tactic, delayMs: delayMs, wholeIntervals: true}).run(t)
			t.Logf("%+v, delay %.0f ms: %.2f, and with whole intervals %.2f", tactic, delayMs, got, without)
			upset := got.difficulty < 0.3 || got.difficulty > 3
			if upset || got.attackers > without.attackers+0.03 || got.share < without.share {
				t.Errorf("%+v, delay %.0f ms: %+v, and with whole intervals %+v", tactic, delayMs, got, without)
			}
		}
	}
}

func TestAChargeIsNeverEasierThanTheWholeIntervalNorHarderThanAnInstant(t *testing.T) {
	parent := ledger.Header{Height: 1, Difficulty: 1600, TotalWork: 1600}
	for hashedMs, want := range map[uint64]ledger.Work{0: 1625, 1066: 1600, 6000: 1506, math.MaxUint64: 1506} {
		h := ledger.Header{TimeMs: 5000}
		if Charge(&parent, &h, hashedMs, 1000); h.Difficulty != want || Check(&parent, &h, 1000) != nil {
			t.Errorf("after %d ms: difficulty %d, want %d", hashedMs, h.Difficulty, want)
		}
	}
	for _, difficulty := range []ledger.Work{1505, 1626} {
		if Check(&parent, &ledger.Header{TimeMs: 5000, Difficulty: difficulty, TotalWork: 1600 + difficulty}, 1000) == nil {
			t.Errorf("difficulty %d passed", difficulty)
		}
	}
}

// A miner chooses its own block's weight. If work alone decided between siblings, a third of the miners could undo an
// honest block with each of their own, and make 41 to 46% of the chain.
func TestAMinerThatOutweighsItsSiblingsGainsLittle(t *testing.T) {
	for _, delayMs := range []float64{0, 500, 1500} {
		got := (&race{tactic: tactic{replaces: true}, delayMs: delayMs}).run(t)
		plain := (&race{tactic: tactic{plain: true}, delayMs: delayMs}).run(t)
		t.Logf("delay %.0f ms: %.2f, and without the tactic %.2f", delayMs, got, plain)
		if got.attackers > min(plain.attackers+0.06, attackerShare/(1-attackerShare)) {
			t.Errorf("delay %.0f ms: the attacker has %.2f of the chain, not %.2f", delayMs, got.attackers, plain.attackers)
		}
	}
}

// deepUndoings counts how often a third of the miners overtake 60 honest blocks or more, if each of their own is
// harder than the last by a factor, and they begin again when 20 behind. Bahack described it in 2013.
func deepUndoings(factor float64, blockTimes int) (count int) {
	random := rand.New(rand.NewPCG(1, 2))
	for passed := 0.0; passed < float64(blockTimes); {
		for honest, private, difficulty := 0.0, 0.0, factor; honest-private <= 20; {
			rate := attackerShare/difficulty + 1 - attackerShare
			if passed += 1 / rate; random.Float64()*rate >= attackerShare/difficulty {
				honest++
			} else if private, difficulty = private+difficulty, difficulty*factor; private > honest && honest >= 60 {
				count++
				break
			}
		}
	}
	return count
}

func TestRaisingTheDifficultyOfAPrivateForkSeldomUndoesDeepBlocks(t *testing.T) {
	const blockTimes = 10_000_000
	factor := float64(Difficulty(&ledger.Header{Height: 1, Difficulty: raceDifficulty}, 1, raceBlockTimeMs)) / raceDifficulty
	got, steady, before := deepUndoings(factor, blockTimes), deepUndoings(1, blockTimes), deepUndoings(16.0/15, blockTimes)
	t.Logf("%d times, against %d at a steady difficulty, and %d if each block may be a fifteenth harder", got, steady, before)
	if got > before/8 {
		t.Errorf("%d times, against %d if each block may be a fifteenth harder", got, before)
	}
}
