// Command hunt plays seeds until one breaks a promise, and prints it. TestPlantedBugsAreCaught
// builds it over a core with a bug; unlike larchmont-lab, it links in a second.
package main

import (
	"flag"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
)

func main() {
	const runs = 200 // As many as larchmont-lab simulate plays by default.
	rules := flag.Uint("rules", 0, "the version that the genesis names, if any")
	promise := flag.String("promise", "", "pass over seeds that break another promise first")
	flag.Parse()
	for seed := uint64(1); seed <= runs; seed++ {
		broken := consensus.Run(consensus.Options{Seed: seed, Rules: uint32(*rules)}).Broken
		if broken != nil && (*promise == "" || broken.Promise == *promise) {
			fmt.Printf("%v (seed %d)\n", broken, seed)
			return
		}
	}
	fmt.Println("every promise held")
}
