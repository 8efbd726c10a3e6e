// Grinding measures what an attacker gains by withholding blocks before a seed is taken.
//
// The attacker times an era's boundary so that the seed is taken at the end of a run of its first ranks. Each
// block of a run of k may be made or withheld, which gives it 2^k seeds. It takes the one that has the longest
// such run in the next era, and does so again, or else the one with the longest run anywhere, to hold transfers back.
// The figures grant it both in every era.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	eraRounds = 4096 * 8 / 3 // A round takes three turns, and a slot has eight.
	eras      = 400_000      // About a century.
	bitsMax   = 40           // It tries at most 2^40 seeds.
)

// longestRun plays one schedule. It returns the longest run that ends on a multiple of every.
func longestRun(random *rand.Rand, share float64, every int) (longest int) {
	run := 0
	for round := 1; round <= eraRounds; round++ {
		if run++; random.Float64() >= share {
			run = 0
		}
		if round%every == 0 {
			longest = max(longest, run)
		}
	}
	return longest
}

// bestRun draws the same for the best of so many schedules, without playing them. Runs of at least n rounds are rare
// and independent, so their number is Poisson, with mean schedules·places·share^n.
func bestRun(random *rand.Rand, share, schedules float64, every int) int {
	places := eraRounds / float64(every) * (1 - math.Pow(share, float64(every)))
	return int(math.Log(random.ExpFloat64()/(schedules*places)) / math.Log(share))
}

// century returns the longest run of each era, sorted, if a seed can be taken after every so many rounds.
func century(random *rand.Rand, share float64, every int, grinds bool) []int {
	runs, bits := make([]int, eras), 0
	for era := range runs {
		seeds := math.Exp2(float64(bits))
		runs[era] = bestRun(random, share, seeds, 1)
		if grinds && every == 1 {
			bits = min(runs[era], bitsMax)
		} else if grinds {
			bits = min(bestRun(random, share, seeds, every), bitsMax)
		}
	}
	slices.Sort(runs)
	return runs
}

func main() {
	random := rand.New(rand.NewPCG(1, 0))
	for _, every := range []int{1, 16} {
		var played, drawn int
		for range 200 {
			best := 0
			for range 256 {
				best = max(best, longestRun(random, 0.3, every))
			}
			played, drawn = played+best, drawn+bestRun(random, 0.3, 256, every)
		}
		fmt.Printf("mean best of 256 schedules at 30%%, ending on a multiple of %d: %.2f rounds played, %.2f by the formula\n",
			every, float64(played)/200, float64(drawn)/200)
	}

	fmt.Println("\nthe longest run of an era, in rounds: median, 99th percentile, most in a century")
	fmt.Println("stake  no withholding  seed after any round  every 16th  every 32nd")
	for _, share := range []float64{0.1, 0.2, 0.3, 1.0 / 3} {
		fmt.Printf("%4.0f%%", 100*share)
		for i, every := range []int{1, 1, 16, 32} {
			runs := century(random, share, every, i > 0)
			fmt.Printf("      %2d, %2d, %2d", runs[eras/2], runs[eras*99/100], runs[eras-1])
		}
		fmt.Println()
	}
}
