package tuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// EngineGarbageBytes and ConsensusGarbageBytes are some seconds' worth at 1,000 transfers a second.
	EngineGarbageBytes    = 48 << 20
	ConsensusGarbageBytes = 16 << 20

	// percentMin keeps the collector's share of the work bounded, however large the heap gets.
	percentMin = 25
	// percentMax bounds the mistake when the heap grows suddenly, between two looks.
	percentMax = 100
	lookEvery  = time.Second
)

// PaceCollector has the collector run whenever about that much has been allocated, until ctx ends.
// An operator's GOGC overrides it.
//
// Go's default lets the heap grow to twice what is live. Most of an engine's heap is the state's
// tree and waiting transfers, which stay, so doubling them wastes the most memory just when a
// backlog makes it scarce. A memory limit would not do instead: once what is live comes near it
// the collector takes half of the processor, and votes come late.
func PaceCollector(ctx context.Context, garbageBytes uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		// Setting it stops the world, if briefly.
		if percent := percentFor(garbageBytes, samples[0].Value.Uint64()); percent != samples[1].Value.Uint64() {
			debug.SetGCPercent(int(percent))
		}
	}
}

func percentFor(garbageBytes, liveBytes uint64) uint64 {
	return min(max(100*garbageBytes/max(liveBytes, 1), percentMin), percentMax)
}
