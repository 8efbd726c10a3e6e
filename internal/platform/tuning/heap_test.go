package tuning

import (
	"runtime"
	"runtime/debug"
	"testing"
)

var garbage []byte

func TestAHeapAboveItsCeilingIsNotCollectedAgainAndAgain(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const pieceBytes, garbageMB, mbPerCollectionMin = 1 << 10, 200, 5
	budget := ConsensusBudget()
	live := make([]byte, 2*budget.CeilingBytes)
	runtime.GC()
	budget.pace(2*budget.GarbageBytes, 0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range garbageMB << 20 / pieceBytes {
		garbage = make([]byte, pieceBytes)
	}
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(live)
	if collections := after.NumGC - before.NumGC; collections > garbageMB/mbPerCollectionMin {
		t.Errorf("%d MB of garbage took %d collections", garbageMB, collections)
	} else {
		t.Logf("%d collections", collections)
	}
}
