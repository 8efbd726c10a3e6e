package httpapi

import (
	"net"
	"net/http"
	"sync"
)

// places bounds the connections that net/http serves, each of which has buffers and goroutines.
// One client may use them all while nobody else wants one. When none is free, a newcomer displaces
// an idle connection, or else the stalest of a client who has more than the newcomer's. So
// connections that are merely kept open shut nobody out, from however many addresses.
type places struct {
	max int

	mu    sync.Mutex
	taken map[*connection]place
	clock uint64 // Counts changes, to order them.
}

type place struct {
	idle  bool
	since uint64
}

func newPlaces(placesMax int) *places {
	return &places{max: placesMax, taken: map[*connection]place{}}
}

// admit seats a new connection. The caller must close the one that it displaced.
func (p *places) admit(c *connection) (displaced *connection, admitted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= p.max {
		displaced = p.weakest()
		if displaced == nil || !p.taken[displaced].idle && displaced.client.places <= c.client.places {
			return nil, false
		}
		p.unseat(displaced)
	}
	p.seat(c, false)
	return displaced, true
}

// readmit seats a connection whose held call is over. It leaves a quarter of the places free: a
// client that is told to connect again loses less than one whose connection is closed as it calls.
func (p *places) readmit(c *connection) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.taken) >= p.max-p.max/4 {
		return false
	}
	p.seat(c, true)
	return true
}

// follow is told by net/http what becomes of each connection.
func (p *places) follow(conn net.Conn, state http.ConnState) {
	c, _ := conn.(*connection)
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, seated := p.taken[c]; !seated {
		return
	}
	switch state {
	case http.StateNew:
	case http.StateActive:
		p.mark(c, false)
	case http.StateIdle:
		c.lines.Store(0)
		p.mark(c, true)
	case http.StateHijacked, http.StateClosed:
		p.unseat(c)
	}
}

func (p *places) weakest() (weakest *connection) {
	var its place
	for c, at := range p.taken {
		var weaker bool
		switch {
		case weakest == nil:
			weaker = true
		case at.idle != its.idle:
			weaker = at.idle
		case c.client.places != weakest.client.places:
			weaker = c.client.places > weakest.client.places
		default:
			weaker = at.since < its.since
		}
		if weaker {
			weakest, its = c, at
		}
	}
	return weakest
}

func (p *places) seat(c *connection, idle bool) {
	c.client.places++
	c.lines.Store(0)
	p.mark(c, idle)
}

func (p *places) mark(c *connection, idle bool) {
	p.clock++
	p.taken[c] = place{idle: idle, since: p.clock}
}

func (p *places) unseat(c *connection) {
	c.client.places--
	delete(p.taken, c)
}

// closeIdle spares a stopping server the wait for those that net/http takes for new.
func (p *places) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c, at := range p.taken {
		if at.idle {
			_ = c.Close()
		}
	}
}

func (p *places) len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.taken)
}
