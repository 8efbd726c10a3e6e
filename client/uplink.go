package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// slowUpload is how long a node may take to begin its answer, before it is sent less. It allows 10 s for a body.
	slowUpload = 5 * time.Second
	windowMin  = 8
)

// uplink shares the line among the calls of one [Client.SettleAll]. Bodies that are sent together arrive together,
// so on a slow line all would come too late. Each node therefore has a window: how many transfers may be in calls
// that it has not begun to answer. That grows with each quick answer, and shrinks with each slow one.
// The windows are apart, so a node that stalls holds up only its own calls.
type uplink struct {
	mu    sync.Mutex // Guards the lanes.
	lanes []lane
}

type lane struct {
	node           Node
	window, flying int
	waiting        []*waiter // In the order in which they came.
}

// waiter is what a batch has yet to send to a node. Hundreds may wait, so only the one whose turn it is gets woken.
type waiter struct {
	left    []*payment
	allSent bool // To some node. It stays true.
	woken   sync.Cond
}

// upload is a call that has its place in a node's window.
type upload struct {
	index   int
	node    Node
	members []*payment
	// end gives the place up, when the answer begins or the call fails. Only its first call counts.
	end func(error)
	// note gives the node's later calls more time, if the error is a timeout.
	note func(error)
}

func newUplink(nodes []Node) *uplink {
	u := new(uplink)
	for _, node := range nodes {
		u.lanes = append(u.lanes, lane{node: node, window: batchTransfers})
	}
	return u
}

// admit waits until a node may be sent some of the members that are still open, and returns the others too.
// It waits only on calls that are under way, and so needs no context.
func (u *uplink) admit(i int, left []*payment) (_ upload, others []*payment) {
	u.mu.Lock()
	defer u.mu.Unlock()
	defer u.wake()
	l, w := &u.lanes[i], &waiter{left: left, woken: sync.Cond{L: &u.mu}}
	l.waiting = append(l.waiting, w)
	for l.flying+min(len(left), l.window) > l.window || l.first() != w {
		w.woken.Wait()
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(other *waiter) bool { return other == w })
	left = slices.DeleteFunc(left, (*payment).isClosed)
	// What no node has been sent goes first, so that the line carries no transfer twice while others wait.
	left = append(slices.DeleteFunc(slices.Clone(left), wasSent), slices.DeleteFunc(left, isUnsent)...)
	count, began, node := min(fitInACall(left), l.window), time.Now(), l.node
	for _, m := range left[:count] {
		m.sent = true
	}
	l.flying += count
	var once sync.Once
	end := func(err error) {
		once.Do(func() { u.change(func() { l.land(count, time.Since(began), err) }) })
	}
	note := func(err error) { u.note(i, node, err) }
	return upload{i, node, left[:count:count], end, note}, left[count:]
}

// node returns node i, with as much time as its calls have come to need.
func (u *uplink) node(i int) Node {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.lanes[i].node
}

// note gives node i's later calls more time, if the one that was made with called timed out.
func (u *uplink) note(i int, called Node, err error) {
	if later := called.after(err); later.timeout > called.timeout {
		u.change(func() { u.lanes[i].node.timeout = max(u.lanes[i].node.timeout, later.timeout) })
	}
}

func (u *uplink) change(apply func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	apply()
	u.wake()
}

// wake requires mu. What one node has been sent changes whose turn it is at the others.
func (u *uplink) wake() {
	for i := range u.lanes {
		if l := &u.lanes[i]; len(l.waiting) > 0 {
			l.first().woken.Signal()
		}
	}
}

func wasSent(m *payment) bool  { return m.sent }
func isUnsent(m *payment) bool { return !m.sent }

// first returns the waiting batch whose turn it is.
func (l *lane) first() *waiter {
	at := slices.IndexFunc(l.waiting, func(w *waiter) bool {
		w.allSent = w.allSent || !slices.ContainsFunc(w.left, isUnsent)
		return !w.allSent
	})
	return l.waiting[max(at, 0)]
}

func (l *lane) land(count int, took time.Duration, err error) {
	switch l.flying -= count; {
	case took >= slowUpload && err != nil:
		l.window = max(windowMin, min(l.window, count/4))
	case took >= slowUpload:
		l.window = max(windowMin, min(l.window, count/2))
	case took < slowUpload/2 && err == nil:
		l.window = min(l.window+count, batchesMax*batchTransfers)
	}
}
