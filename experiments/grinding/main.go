// Grinding measures what an attacker gains by withholding blocks before an era's boundary.
//
// The attacker times the boundary to end its longest run of first ranks. Each block of a run of k may be
// made or withheld, which gives it 2^k seeds, and it takes the one with the longest run in the next
// era. Then it does so again.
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
)

// longestRun plays one schedule.
func longestRun(random *rand.Rand, share float64) (longest int) {
	run := 0
	for range eraRounds {
		if run++; random.Float64() >= share {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}

// bestRun draws the longest run in so many schedules without playing them. Runs of at least n rounds
// are rare and independent, so their number is Poisson, with mean schedules·rounds·(1−share)·share^n.
func bestRun(random *rand.Rand, share, schedules float64) int {
	return int(math.Log(random.ExpFloat64()/(schedules*eraRounds*(1-share))) / math.Log(share))
}

// seconds is how long the attacker can make a run last. It shows each block as the votes for an honest backup
// begin: after the gap, its own window, the backup's trip, and the patience that unfinalized rounds bring
// (rule 6 of docs/consensus.md).
func seconds(rounds int) (total float64) {
	for round := range rounds {
		excess := max(round-1, 0) // Finality trails by two rounds when the run begins.
		total += 0.75 + 1 + 0.75 + 2*float64(min(min(excess, 2)+excess/8, 8))
	}
	return total
}

func main() {
	random := rand.New(rand.NewPCG(1, 0))
	var played, drawn int
	for range 200 {
		best := 0
		for range 256 {
			best = max(best, longestRun(random, 0.3))
		}
		played, drawn = played+best, drawn+bestRun(random, 0.3, 256)
	}
	fmt.Printf("mean best of 256 schedules at 30%%: %.2f rounds played, %.2f by the formula\n\n", float64(played)/200, float64(drawn)/200)

	fmt.Println("stake  seeds tried  longest run of an era, in rounds (seconds): median, 99th percentile, most in a century")
	for _, share := range []float64{0.1, 0.2, 0.3, 1.0 / 3} {
		for _, bitsMax := range []int{0, 20, 40} {
			runs := make([]int, eras)
			for era := 1; era < eras; era++ {
				runs[era] = bestRun(random, share, math.Exp2(float64(min(runs[era-1], bitsMax))))
			}
			slices.Sort(runs)
			fmt.Printf("%4.0f%%  up to 2^%-3d", 100*share, bitsMax)
			for _, run := range []int{runs[eras/2], runs[eras*99/100], runs[eras-1]} {
				fmt.Printf("  %d (%.0f)", run, seconds(run))
			}
			fmt.Println()
		}
	}
}
