// Command hunt plays seeds until one breaks a promise, and prints it. TestPlantedBugsAreCaught
// builds it over a core with a bug; unlike larchmont-lab, it links in a second.
package main

import (
	"flag"
	"fmt"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/consensus"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func main() {
	const runs = 200 // As many as larchmont-lab simulate plays by default.
	rules := flag.Uint("rules", uint(ledger.NewestVersion.Number()), "the version of the rules")
	promise := flag.String("promise", "", "pass over seeds that break another promise first")
	flag.Parse()
	for seed := uint64(1); seed <= runs; seed++ {
		broken := consensus.Run(consensus.Options{Seed: seed, Version: ledger.Version(*rules - 1)}).Broken
		if broken != nil && (*promise == "" || broken.Promise == *promise) {
			fmt.Printf("%v (seed %d)\n", broken, seed)
			return
		}
	}
	fmt.Println("every promise held")
}
