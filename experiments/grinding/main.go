// Grinding measures what an attacker gains by withholding blocks before an era's boundary.
//
// The attacker times the boundary to end its longest run of slots. Each block of a run of k may be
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
	eraSlots = 4096
	eras     = 400_000 // About a century.
)

// longestRun plays one schedule.
func longestRun(random *rand.Rand, share float64) (longest int) {
	run := 0
	for range eraSlots {
		if run++; random.Float64() >= share {
			run = 0
		}
		longest = max(longest, run)
	}
	return longest
}

// bestRun draws the longest run in so many schedules without playing them. Runs of at least n slots
// are rare and independent, so their number is Poisson, with mean schedules·slots·(1−share)·share^n.
func bestRun(random *rand.Rand, share, schedules float64) int {
	return int(math.Log(random.ExpFloat64()/(schedules*eraSlots*(1-share))) / math.Log(share))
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
	fmt.Printf("mean best of 256 schedules at 30%%: %.2f slots played, %.2f by the formula\n\n", float64(played)/200, float64(drawn)/200)

	fmt.Println("stake  seeds tried  longest run of an era, in slots: median, 99th percentile, most in a century")
	for _, share := range []float64{0.1, 0.2, 0.3, 1.0 / 3} {
		for _, bitsMax := range []int{0, 20, 40} {
			runs := make([]int, eras)
			for era := 1; era < eras; era++ {
				runs[era] = bestRun(random, share, math.Exp2(float64(min(runs[era-1], bitsMax))))
			}
			slices.Sort(runs)
			fmt.Printf("%4.0f%%  up to 2^%-3d  %d, %d, %d\n", 100*share, bitsMax, runs[eras/2], runs[eras*99/100], runs[eras-1])
		}
	}
}
