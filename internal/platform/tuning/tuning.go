package tuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const lookEvery = time.Second

// Run adjusts the runtime until ctx ends. The collector runs whenever about garbageBytes have been
// allocated, unless the operator has set GOGC; and an idle process uses one core, of those that it was given.
func Run(ctx context.Context, garbageBytes uint64) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/gogc:percent"}}
	cores := coreChooser{given: runtime.GOMAXPROCS(0)}
	lookedAt, used := time.Now(), cpuTime()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// Each setting stops the world, if briefly, so it is made only when it changes.
		metrics.Read(heap)
		percent := percentFor(garbageBytes, heap[0].Value.Uint64(), heap[1].Value.Uint64())
		if percent != heap[2].Value.Uint64() && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(int(percent))
		}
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
