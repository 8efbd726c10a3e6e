package tuning

const (
	// EngineGarbageBytes and ConsensusGarbageBytes are some seconds' worth at 1,000 transfers a second.
	EngineGarbageBytes    = 40 << 20
	ConsensusGarbageBytes = 10 << 20

	// scannedPerGarbageMax keeps the collector's share of the work bounded, however large the heap gets.
	scannedPerGarbageMax = 4
	// percentMax bounds the mistake when the heap grows suddenly, between two looks.
	percentMax = 100
)

// percentFor turns an allowance of garbage into a value for GOGC.
//
// Go's default lets the heap grow to twice what is live. Most of an engine's heap is the state's
// tree and waiting transfers, which stay, so doubling them wastes the most memory just when a
// backlog makes it scarce. A memory limit would not do instead: once what is live comes near it
// the collector takes half of the processor, and votes come late.
func percentFor(garbageBytes, liveBytes, scannedBytes uint64) uint64 {
	garbageBytes = max(garbageBytes, scannedBytes/scannedPerGarbageMax)
	return min(100*garbageBytes/max(liveBytes, 1)+1, percentMax)
}
