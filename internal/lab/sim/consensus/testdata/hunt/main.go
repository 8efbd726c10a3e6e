// Command hunt plays seeds until one breaks a promise, and prints it. TestPlantedBugsAreCaught
// builds it over a core with a bug; unlike larchmont-lab, it links in a second.
package main

import (
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
)

func main() {
	const runs = 200 // As many as larchmont-lab simulate plays by default.
	for seed := uint64(1); seed <= runs; seed++ {
		if broken := consensus.Run(consensus.Options{Seed: seed}).Broken; broken != nil {
			fmt.Printf("%v (seed %d)\n", broken, seed)
			return
		}
	}
	fmt.Println("every promise held")
}
