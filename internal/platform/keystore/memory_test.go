package keystore

import (
	"runtime"
	"testing"
)

// At the standard cost each takes 256 MiB, and a whole node may take 600 MB.
func TestSeparateSaltsAreStretchedOneAtATime(t *testing.T) {
	const eachBytes = 32 << 20
	var kdfs []module[kdfParams]
	for range 4 {
		kdf := folderKDF(t.TempDir(), Standard)
		kdf.Params.N = eachBytes / 128 / standardR
		kdfs = append(kdfs, kdf)
	}
	var before, now runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	newOpener().stretchAll(kdfs, "open sesame", func(done, _ int) {
		if runtime.ReadMemStats(&now); now.HeapAlloc > before.HeapAlloc+eachBytes/2 {
			t.Errorf("with %d done, others hold %d MB", done, now.HeapAlloc>>20)
		}
	})
}
