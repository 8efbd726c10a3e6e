package race

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// bubbles counts those that are running, and keeps how many processors there were before the first.
var bubbles struct {
	sync.Mutex
	running, processors int
}

// Bubble is [synctest.Test] that is safe under the race detector. There the test binary has one processor
// while any bubble runs, so a test on the real clock should not run in parallel with one.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if Detector {
		enter()
		defer leave()
	}
	synctest.Test(t, test)
}

func enter() {
	bubbles.Lock()
	defer bubbles.Unlock()
	if bubbles.running++; bubbles.running == 1 {
		bubbles.processors = runtime.GOMAXPROCS(1)
	}
}

func leave() {
	bubbles.Lock()
	defer bubbles.Unlock()
	if bubbles.running--; bubbles.running == 0 {
		runtime.GOMAXPROCS(bubbles.processors)
	}
}
