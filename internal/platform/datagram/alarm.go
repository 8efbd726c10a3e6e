package datagram

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// alarmWithin is how close together two links must begin to lose.
	alarmWithin = 2 * time.Second
	// After a stall that no gap has confirmed, a socket must stay dry for waryPatience, until waryLasts has passed.
	waryPatience, waryLasts = 600 * time.Millisecond, time.Minute
)

// An alarm protects all of a host's links, so that each need not first lose a packet of its own.
// It takes a link that the host dialled to raise it, since anyone can call and feign a loss.
type alarm struct {
	until atomic.Int64 // A time.Duration.

	mu sync.Mutex
	// The last link that began to lose, and the last of those that were dialled.
	onset, dialledOnset onset
	// The first and the last of the stalls since the last gap, or zeros.
	firstStallAt, lastStallAt time.Duration
	countedAt                 time.Duration
}

type onset struct {
	name uint64
	at   time.Duration
}

func (a *alarm) noteSign(now time.Duration, isGap bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if isGap {
		a.firstStallAt, a.lastStallAt = 0, 0
		return
	}
	if now-a.lastStallAt > waryLasts {
		a.firstStallAt = now
	}
	a.lastStallAt = now
}

// patience is long where stalls have proved false, as they do if something on the way delays TCP more than UDP.
func (a *alarm) patience(now time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now-a.firstStallAt > stallLasts && now-a.lastStallAt < waryLasts {
		return waryPatience
	}
	return tickEvery
}

func (e *Endpoint) noteLoss(now time.Duration, c *Conn, isOnset bool) {
	a := &e.alarm
	a.mu.Lock()
	defer a.mu.Unlock()
	other := a.dialledOnset
	if c.isDialled() {
		other = a.onset
	}
	rings := isOnset && other.name != c.in.name && now-other.at < alarmWithin
	if isOnset {
		if a.onset = (onset{c.in.name, now}); c.isDialled() {
			a.dialledOnset = a.onset
		}
	}
	if !rings && now-a.countedAt >= remindEvery {
		a.countedAt, rings = now, e.mostLose(now)
	}
	if rings && time.Duration(a.until.Swap(int64(now+stallLasts))) <= now {
		e.count.alarms.Inc()
		go e.announceAll()
	}
}

// mostLose reports whether over half of the dialled links lose, and two at least.
func (e *Endpoint) mostLose(now time.Duration) bool {
	dialled, count := 0, 0
	for _, c := range e.all() {
		if c.isDialled() {
			if dialled++; now < time.Duration(c.losesUntil.Load()) {
				count++
			}
		}
	}
	return count > 1 && 2*count > dialled
}

func (e *Endpoint) announceAll() {
	for _, c := range e.all() {
		c.mu.Lock()
		c.announce(e.now())
		c.mu.Unlock()
	}
}
