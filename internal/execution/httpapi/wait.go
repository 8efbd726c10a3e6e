package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	waitMax = 5 * time.Minute
	// hangUpCheckInterval is how long a client that has gone may still count against its share of waits.
	hangUpCheckInterval = 10 * time.Second
	// finalizedBlocksMax is the most blocks worth reading to find which calls a finalization concerns.
	finalizedBlocksMax = 32
)

// errHeld is what a handler returns when it has left the answer to [Server.answerHeld].
var errHeld = errors.New("the call is held")

// mayWait runs a handler that may [Server.hold] its call, which is nil without ?wait=. The wait is
// counted first, so that a call which is refused for it changes nothing.
func (s *Server) mayWait(handle func(http.ResponseWriter, *http.Request, *heldCall) error) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		text := query(r, "wait")
		if text == "" {
			return handle(w, r, nil)
		}
		wait, err := time.ParseDuration(text)
		if err != nil || wait < 0 {
			return rest.NewProblem(rest.CodeMalformed, "wait is %.24q; give a time with its unit, such as 30s", text)
		} else if wait == 0 {
			return handle(w, r, nil)
		}
		conn := connectionOf(r)
		if err := s.clients.openWait(conn.client); err != nil {
			return err
		}
		defer func() {
			if !errors.Is(err, errHeld) {
				s.clients.closeWait(conn.client)
			}
		}()
		return handle(w, r, &heldCall{conn: conn, arrived: time.Now(), wait: min(wait, waitMax)})
	}
}

// hold takes the connection from net/http, until the status is final or the time is up.
func (s *Server) hold(w http.ResponseWriter, r *http.Request, call *heldCall) error {
	_, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	// The request's own string would keep its whole first line in memory.
	methods := []string{http.MethodPost, http.MethodGet, http.MethodHead}
	call.method = methods[slices.Index(methods, r.Method)]
	unread := buffers.Reader.Buffered() > 0 || call.method != http.MethodPost && r.ContentLength != 0
	call.last = unread || r.Close || !r.ProtoAtLeast(1, 1)

	// The status is read again once the call is listed, so that no finalization can slip between.
	held := s.held.add(call, min(call.wait, hangUpCheckInterval))
	status, err := s.statusOf(call.id, call.expiresAtMs)
	if !held {
		s.answer(call, status, err)
	} else if settled(status, err) {
		s.held.wake(call)
	}
	return errHeld
}

// settled is false in a spell of syncing, which is usually over sooner than the client could start again elsewhere.
func settled(status rest.TransferStatus, err error) bool {
	return status.Final || hasCode(err, rest.CodeHistoryUnavailable)
}

// answerHeld answers each held call when its time comes, and all of them when ctx ends.
func (s *Server) answerHeld(ctx context.Context) {
	var height uint64
	for {
		changed := s.Chain.Changed()
		if status := s.Chain.Status(); status.Finalized != nil && status.ServesFinal && status.Finalized.Height > height {
			s.wakeFinalized(height, status.Finalized)
			height = status.Finalized.Height
		}
		for _, call := range s.held.takeDue() {
			s.review(call, false)
		}
		select {
		case <-changed:
		case <-s.held.woken:
		case <-ctx.Done():
			s.held.close()
			for _, call := range s.held.all() {
				s.review(call, true)
			}
			return
		}
	}
}

func (s *Server) wakeFinalized(previous uint64, final *ledger.Header) {
	calls := s.held.all()
	if len(calls) == 0 {
		return
	}
	included := make(map[wire.Hash]bool, len(calls))
	for _, call := range calls {
		included[call.id] = false
	}
	unsure := final.Height-previous > finalizedBlocksMax
	for height := previous + 1; height <= final.Height && !unsure; height++ {
		block := s.Chain.Block(s.Chain.HashAt(height))
		if unsure = block == nil; unsure {
			break
		}
		for _, id := range block.Body.IDs(s.Chain.ChainID()) {
			if _, awaited := included[id]; awaited {
				included[id] = true
			}
		}
	}
	for _, call := range calls {
		if unsure || included[call.id] || s.expiredBy(call, final.TimeMs) {
			s.held.wake(call)
		}
	}
}

func (s *Server) expiredBy(call *heldCall, timeMs uint64) bool {
	expiresAtMs, known := call.expiresAtMs, call.expiresAtMs != 0
	if !known {
		expiresAtMs, known = s.Pool.Expiry(call.id)
	}
	return known && expiresAtMs < timeMs
}

// review reads the status from the chain, so a mistake in waking can delay an answer but not falsify one.
func (s *Server) review(call *heldCall, stopping bool) {
	status, err := s.statusOf(call.id, call.expiresAtMs)
	left := call.wait - time.Since(call.arrived)
	if !settled(status, err) && !stopping && left > 0 && !call.conn.hungUp() {
		call.timer.Reset(min(left, hangUpCheckInterval))
		return
	}
	s.held.remove(call)
	call.last = call.last || stopping
	s.answer(call, status, err)
}

// answer never waits for the client. It gives the connection back to net/http, if that has a place for it.
func (s *Server) answer(call *heldCall, status rest.TransferStatus, err error) {
	s.clients.closeWait(call.conn.client)
	name, code := "getTransfer", http.StatusOK
	if call.method == http.MethodPost {
		name, code = "sendTransfer", submittedCode(status)
		if status.Final {
			s.waited.Observe(time.Since(call.arrived).Seconds())
		}
	}
	reply := &draft{header: http.Header{allowOriginHeader: anyOrigin}}
	if err == nil {
		s.attachReceipt(&status, call.wish)
		err = writeJSON(reply, code, &status)
	}
	s.conclude(name, reply, err)

	kept := !call.last && s.places.readmit(call.conn)
	if !call.conn.writeAtOnce(reply.encode(call.method, kept)) || !kept || !s.reentrance.send(call.conn) {
		s.places.follow(call.conn, http.StateClosed)
		_ = call.conn.Close()
	}
}
