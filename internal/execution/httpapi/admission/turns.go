package admission

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// turnsMax leaves work for two cores while some calls wait for the disk.
	turnsMax = 4
	// callOverhead is about what net/http spends on a call outside its turn.
	callOverhead = 50 * time.Microsecond
)

// turns lets only a few calls work at once. Go has no priorities: with hundreds of calls ready to
// run, a block would wait behind all of them after each 10 ms of its own execution.
type turns struct {
	count int

	mu      sync.Mutex
	free    int // It is zero while anyone waits.
	waiting map[*timeShare]struct{}
	// level is the time used by the subnet that was served last. One that returns from a rest begins
	// there, so that nobody saves up time.
	level time.Duration
}

// timeShare is one client's place in line. The lists hold channels, each closed to give a turn.
type timeShare struct {
	used             time.Duration
	urgent, ordinary list.List
	subnet           *subnetTime
}

// subnetTime is what a subnet's clients have used together. Its level is to them what [turns.level] is to subnets.
type subnetTime struct{ used, level time.Duration }

func (s *timeShare) len() int { return s.urgent.Len() + s.ordinary.Len() }

func newTurns(count int) *turns {
	return &turns{count: count, free: count, waiting: map[*timeShare]struct{}{}}
}

// take waits for a turn, and reports false if ctx ends first. An urgent call goes before the other
// calls of its own client, but before nobody else's.
func (t *turns) take(ctx context.Context, s *timeShare, urgent bool) bool {
	t.mu.Lock()
	s.used, s.subnet.used = max(s.used, s.subnet.level), max(s.subnet.used, t.level)
	if t.free > 0 {
		t.free--
		t.serve(s)
		t.mu.Unlock()
		return true
	}
	line, given := &s.ordinary, make(chan struct{})
	if urgent {
		line = &s.urgent
	}
	entry := line.PushBack(given)
	t.waiting[s] = struct{}{}
	t.mu.Unlock()

	select {
	case <-given:
		return true
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-given:
		t.pass()
	default:
		t.drop(s, line, entry)
	}
	return false
}

// finish ends a turn, and charges its client for the time spent.
func (t *turns) finish(s *timeShare, spent time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.used += spent + callOverhead
	s.subnet.used += spent + callOverhead
	t.pass()
}

func (t *turns) pass() {
	var next *timeShare
	for s := range t.waiting {
		if next == nil || cmp.Or(s.subnet.used-next.subnet.used, s.used-next.used) < 0 {
			next = s
		}
	}
	if next == nil {
		t.free++
		return
	}
	line := &next.urgent
	if line.Len() == 0 {
		line = &next.ordinary
	}
	t.serve(next)
	close(t.drop(next, line, line.Front()))
}

func (t *turns) serve(s *timeShare) {
	t.level, s.subnet.level = max(t.level, s.subnet.used), max(s.subnet.level, s.used)
}

func (t *turns) drop(s *timeShare, line *list.List, entry *list.Element) chan struct{} {
	given := line.Remove(entry).(chan struct{})
	if s.len() == 0 {
		delete(t.waiting, s)
	}
	return given
}

func (t *turns) queued(s *timeShare) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return s.len()
}

// takeAll waits for the calls that are working, and lets no other begin.
func (t *turns) takeAll(ctx context.Context) {
	for range t.count {
		t.take(ctx, &timeShare{subnet: new(subnetTime)}, true)
	}
}
