package tuning

import (
	"context"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const lookEvery = time.Second

// Run adjusts the runtime until ctx ends: the heap keeps to its budget, and an idle process uses
// only one of the cores that it was given. If tuning is turned off, it returns at once.
func Run(ctx context.Context, budget Budget) {
	// This switch leaves the runtime as Go ships it, which makes a profile easier to read. It is not the default, since the
	// node then takes more processor time and memory than its budget allows. Use it when profiling, or if you suspect
	// the tuning. Its gain was not measured; journal/node-cost.md has what a node costs.
	if os.Getenv("LARCHMONT_TUNING") == "off" {
		return
	}
	bottom := growInHugePages(budget.CeilingBytes / 4 * 3)
	var pages sync.WaitGroup
	defer pages.Wait()
	pages.Go(func() { gatherPages(ctx, bottom) })
	cores := newCoreChooser(runtime.GOMAXPROCS(0))
	lookedAt, used, allocated := time.Now(), cpuTime(), allocatedBytes()
	var gauge pressure
	var lately uint64
	for looks := time.Tick(lookEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-hurried:
			useCores(cores.hurry())
			continue
		case <-looks:
		}
		before := allocated
		allocated = allocatedBytes()
		lately = max(allocated-before, lately-lately/4) // Most is allocated for blocks, which may come seconds apart.
		budget.times(Scale()).pace(budget.garbageFor(allocated-before, min(Scale(), garbageScaleMax)), lately)
		now, total := time.Now(), cpuTime()
		useCores(cores.choose(float64(total-used) / float64(now.Sub(lookedAt))))
		underPressure.Store(gauge.look(readSchedule(os.DirFS("/")), now.Sub(lookedAt)))
		lookedAt, used = now, total
	}
}

func useCores(count int) {
	if count != runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(count)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
