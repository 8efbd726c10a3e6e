package tuning

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

const lookEvery = time.Second

// Run adjusts the runtime until ctx ends: the heap keeps to its budget, and an idle process uses
// only one of the cores that it was given. If tuning is turned off, it returns at once.
func Run(ctx context.Context, budget Budget) {
	// This switch leaves the runtime as Go ships it, which makes a profile easier to read. It is not the default, since the
	// node then takes more processor time and memory than docs/memory.md allows. Use it when profiling, or if you suspect
	// the tuning. Its gain was not measured; journal/node-cost.md has what a node costs.
	if os.Getenv("LARCHMONT_TUNING") == "off" {
		return
	}
	cores := coreChooser{given: runtime.GOMAXPROCS(0)}
	lookedAt, used := time.Now(), cpuTime()
	for range await.Ticks(ctx, lookEvery) {
		budget.pace()
		now, total := time.Now(), cpuTime()
		if count := cores.choose(float64(total-used) / float64(now.Sub(lookedAt))); count != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(count)
		}
		lookedAt, used = now, total
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
