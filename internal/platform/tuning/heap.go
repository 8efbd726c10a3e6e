package tuning

import (
	"cmp"
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// Budget is what a process's heap may take beyond what is live.
type Budget struct {
	// GarbageBytes may be allocated between collections.
	GarbageBytes uint64
	// CeilingBytes, of all that Go has mapped, is where it collects sooner and gives freed pages back at once.
	CeilingBytes uint64
	// RoomBytes may be allocated between collections above the ceiling.
	RoomBytes uint64
	// BusyCeilingBytes is how far the ceiling gives way to a process that would otherwise collect more than once in busyLooks.
	BusyCeilingBytes uint64
	// ScaleMax, unless zero, bounds how far the budget grows with the machine.
	ScaleMax int
}

// EngineBudget allows some seconds' garbage at 1,000 transfers a second. journal/node-cost.md has the whole budget.
func EngineBudget() Budget {
	return Budget{GarbageBytes: 40 << 20, CeilingBytes: 335 << 20, RoomBytes: 20 << 20, BusyCeilingBytes: 390 << 20}
}

// ConsensusBudget is smaller, as what is live there is. Only an aggregator passes the ceiling, with its hundreds of
// connections. Every vote waits for it, so it keeps its whole allowance.
//
// Bodies stay in the engine, so a large machine gives it little more to hold. And between two looks only the ceiling
// bounds a heap that strangers make grow, to four times what is live.
func ConsensusBudget() Budget {
	return Budget{GarbageBytes: 10 << 20, CeilingBytes: 80 << 20, RoomBytes: 20 << 20, ScaleMax: garbageScaleMax}
}

// WebhooksBudget keeps a process that serves 40,000 accounts well within 200 MB.
func WebhooksBudget() Budget {
	return Budget{GarbageBytes: 20 << 20, CeilingBytes: 100 << 20, RoomBytes: 10 << 20}
}

const (
	// scannedPerGarbageMax keeps the collector's share of the work bounded, however large the heap gets.
	scannedPerGarbageMax = 4
	// garbagePerStackByte does the same for thousands of long polls, whose stacks are slow to scan. The ceiling still holds.
	garbagePerStackByte = 4
	// runtimeMarginPercent of its limit is what Go's collector keeps clear of.
	runtimeMarginPercent = 3
	// percentMax bounds the mistake when the heap grows suddenly, between two looks.
	percentMax = 300
	// Under load the allowance grows to what is allocated in garbageLooks, as far as busyGarbageMax times itself on the smallest machine.
	garbageLooks, busyGarbageMax = 20, 2
	// busyLooks is how many looks' garbage the ceiling gives way for. With a crowd's stacks a collection takes a tenth of a second.
	busyLooks = 3
	// garbageScaleMax bounds that on a large machine, since strangers too can make a process allocate.
	garbageScaleMax = 2
)

// percentFor turns an allowance of garbage into a value for GOGC.
//
// Go's default lets the heap grow to twice what is live. Most of an engine's heap is waiting
// transfers and recent blocks, so doubling them wastes the most just when a backlog makes memory scarce.
func percentFor(garbageBytes, liveBytes, scannedBytes uint64) uint64 {
	garbageBytes = max(garbageBytes, scannedBytes/scannedPerGarbageMax)
	return min(100*garbageBytes/max(liveBytes, 1)+1, percentMax)
}

// limitFor rises above the ceiling with what is needed. Once that came near a fixed limit, the
// collector would take half of the processor, and votes would come late.
//
// A fixed room has the same fault in a busy process. A backlog adds blocks and waiting calls to what is live, which leaves
// less room and makes each collection longer, and the time that this takes from blocks adds to the backlog.
func (b Budget) limitFor(neededBytes, scannedBytes, allocatedBytes uint64) uint64 {
	neededBytes += neededBytes * runtimeMarginPercent / 100
	least := neededBytes + max(b.RoomBytes, scannedBytes/scannedPerGarbageMax)
	return max(b.CeilingBytes, least, min(neededBytes+busyLooks*allocatedBytes, b.BusyCeilingBytes))
}

// garbageFor is the allowance of a process that has allocated so much since the last look. A collection costs much
// the same however little it frees, so a busy process is allowed more.
func (b Budget) garbageFor(allocatedBytes uint64, scale int) uint64 {
	return b.GarbageBytes * min(max(garbageLooks*allocatedBytes/b.GarbageBytes, 1), busyGarbageMax*uint64(scale))
}

func (b Budget) times(scale int) Budget {
	by := uint64(min(scale, cmp.Or(b.ScaleMax, scale)))
	return Budget{
		GarbageBytes: b.GarbageBytes * by, CeilingBytes: b.CeilingBytes * by, RoomBytes: b.RoomBytes * by, BusyCeilingBytes: b.BusyCeilingBytes * by,
	}
}

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// pace leaves alone whatever the operator has set. Each change stops the world, if briefly, so it makes none in vain.
func (b Budget) pace(garbageBytes, allocatedBytes uint64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	live, scanned, percentNow, limitNow := value(0), value(1), value(2), value(3)
	overhead := value(4) - value(5) - value(6) - value(7)

	garbage := max(garbageBytes, garbagePerStackByte*value(8))
	if percent := percentFor(garbage, live, scanned); percent != percentNow && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(percent))
	}
	if limit := b.limitFor(live+overhead, scanned, allocatedBytes); limit != limitNow && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
}
