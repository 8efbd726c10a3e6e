package tuning

import "testing"

func TestGarbageIsAFixedAllowanceUnlessThereIsMuchToScan(t *testing.T) {
	for _, c := range []struct{ liveMB, scannedMB, want uint64 }{
		{0, 0, percentMax}, {10, 10, percentMax}, {100, 50, 41}, {400, 50, 11}, {8000, 50, 1}, {4000, 4000, 26},
	} {
		if got := percentFor(40<<20, c.liveMB<<20, c.scannedMB<<20); got != c.want {
			t.Errorf("with %d MB live and %d to scan, the heap may grow by %d%%, want %d%%", c.liveMB, c.scannedMB, got, c.want)
		}
	}
}

func TestTheMemoryLimitAlwaysLeavesRoomForGarbage(t *testing.T) {
	budget := Budget{GarbageBytes: 40, CeilingBytes: 300, RoomBytes: 20}
	for _, c := range []struct{ needed, scanned, want uint64 }{{0, 0, 300}, {270, 50, 300}, {280, 50, 308}, {340, 50, 370}, {4000, 4000, 5120}} {
		if got := budget.limitFor(c.needed, c.scanned, 0); got != c.want {
			t.Errorf("with %d needed and %d to scan, the limit is %d, want %d", c.needed, c.scanned, got, c.want)
		}
	}
}

func TestABusyProcessHasRoomForSomeSecondsGarbageUpToItsSecondCeiling(t *testing.T) {
	budget := Budget{GarbageBytes: 40, CeilingBytes: 300, RoomBytes: 20, BusyCeilingBytes: 400}
	for _, c := range []struct{ needed, allocated, want uint64 }{{200, 30, 300}, {300, 5, 329}, {300, 25, 384}, {300, 5000, 400}, {500, 70, 535}} {
		if got := budget.limitFor(c.needed, 0, c.allocated); got != c.want {
			t.Errorf("with %d needed and %d allocated in a second, the limit is %d, want %d", c.needed, c.allocated, got, c.want)
		}
	}
}

func TestCoresComeBackAtOnceAndGoOnlyAfterACalm(t *testing.T) {
	c := coreChooser{given: 4}
	for range 2 {
		for look := 1; look < calmLooksMin; look++ {
			if got := c.choose(busyCores / 2); got != 4 {
				t.Fatalf("%d cores after %d calm looks", got, look)
			}
		}
		if calm, busy := c.choose(busyCores/2), c.choose(2*busyCores); calm != 1 || busy != 4 {
			t.Fatalf("%d cores when calm, and %d when busy", calm, busy)
		}
	}
}

func TestOnlyABusyProcessIsAllowedMoreGarbage(t *testing.T) {
	for _, c := range []struct {
		perSecond uint64
		scale     int
		want      uint64
	}{{0, 1, 40}, {3, 8, 40}, {10, 1, 80}, {10, 8, 200}, {1000, 8, 640}} {
		if got := (Budget{GarbageBytes: 40}).garbageFor(c.perSecond, c.scale); got != c.want {
			t.Errorf("at %d a second and a scale of %d it is allowed %d, want %d", c.perSecond, c.scale, got, c.want)
		}
	}
}

func TestALargeMachineRaisesTheConsensusLimitNoFurtherThanItsGarbage(t *testing.T) {
	const neededBytes, scale = 30 << 20, 8
	limit := func(b Budget, scale int) uint64 { return b.times(scale).limitFor(neededBytes, 0, 0) }
	if got, want := limit(ConsensusBudget(), scale), garbageScaleMax*limit(ConsensusBudget(), 1); got != want {
		t.Errorf("its limit is %d MB, want %d", got>>20, want>>20)
	}
	if got, want := limit(EngineBudget(), scale), scale*limit(EngineBudget(), 1); got != want {
		t.Errorf("the engine's limit is %d MB, want %d", got>>20, want>>20)
	}
}
