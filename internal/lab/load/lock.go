package load

import "sync"

const mutexWaitersMax = 256

// crowdLock is a mutex for hundreds of thousands of goroutines. When Go 1.26 shrinks the stack of one
// that waits for a [sync.Mutex], it walks all who wait behind it, so a flood of merchants once kept
// the collector at it for 25 s. All but a few therefore wait on a channel, which has no such cost.
type crowdLock struct {
	admitted chan struct{}
	mutex    sync.Mutex
}

func newCrowdLock() *crowdLock { return &crowdLock{admitted: make(chan struct{}, mutexWaitersMax)} }

func (l *crowdLock) Lock() {
	l.admitted <- struct{}{}
	l.mutex.Lock()
}

func (l *crowdLock) Unlock() {
	l.mutex.Unlock()
	<-l.admitted
}
