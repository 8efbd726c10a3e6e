package httpapi

import (
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/httpapi/admission"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file makes a status true before it is given. One that is not final says that the transfer is on disk, if the mempool
// keeps it for a client, and one that has expired says that its expiry is. Pending also says that a peer holds the transfer.

const (
	// holderWait is how long after a transfer was taken a call waits for a peer to hold it. It allows for several peers that
	// are silent, and for a slow link.
	holderWait = rest.HeadWait
	// holderWaitMin allows one more question at the end of a long wait, since the search may have stopped long before.
	holderWaitMin = 500 * time.Millisecond
)

// awaitKept comes before each answer, and outside any turn.
func (s *Server) awaitKept(c *call, inquiries ...*inquiry) error {
	unheld, err := s.awaitHolders(c, inquiries)
	if err != nil {
		return err
	}
	s.sync(inquiries) // Those that no peer holds are kept all the same.
	for _, q := range unheld {
		q.err = s.noHolder()
	}
	return nil
}

// awaitHolders returns the pending transfers that no peer has owned to in time. One that becomes final meanwhile waits no longer.
// If there is no room to wait it returns at once, so that some is left for the caller's other calls.
func (s *Server) awaitHolders(c *call, inquiries []*inquiry) (unheld []*inquiry, _ error) {
	var over <-chan time.Time
	for last := false; ; {
		_, finalized := s.watches.latest()
		_, unheld, changed := s.splitByHolder(inquiries, s.Pool.AwaitHolders)
		if inquiries = unheld; len(unheld) == 0 || last || over == nil && !c.MayWait(admission.Priority) {
			return unheld, nil
		}
		if over == nil {
			left := holderWaitMin
			for _, q := range unheld {
				left = max(left, holderWait-time.Since(q.takenAt))
			}
			over = time.After(left)
		}
		select {
		case <-changed:
			continue
		case <-finalized:
		case <-over:
			last = true
		case <-s.stopping:
			last = true
		case <-c.r.Context().Done():
			last = true
		}
		if err := s.readAll(c, unheld); err != nil {
			return nil, err
		}
	}
}

func (q *inquiry) isPending() bool { return q.err == nil && q.status.Status == rest.Pending }

func (s *Server) needingHolders(inquiries []*inquiry) []*inquiry {
	if pending := those(inquiries, (*inquiry).isPending); len(pending) > 0 && s.HasOtherNodes != nil && s.HasOtherNodes() {
		return pending
	}
	return nil
}

// splitByHolder parts the answers that can be given from those that would call a transfer pending which only this node has.
func (s *Server) splitByHolder(
	inquiries []*inquiry, ask func([]wire.Hash) ([]bool, <-chan struct{}),
) (ready, unheld []*inquiry, changed <-chan struct{}) {
	pending := s.needingHolders(inquiries)
	if len(pending) == 0 {
		return inquiries, nil, nil
	}
	onlyHere, changed := ask(idsOf(pending))
	for _, q := range inquiries {
		lacksHolder := q.isPending() && onlyHere[0]
		if q.isPending() {
			onlyHere = onlyHere[1:]
		}
		if lacksHolder {
			unheld = append(unheld, q)
		} else {
			ready = append(ready, q)
		}
	}
	return ready, unheld, changed
}

// noHolder has a code on which the clients of every release turn to another node. In a backlog the peers are probably
// just slow or full, and after busy a client tries one more node, where after syncing it would try them all.
func (s *Server) noHolder() error {
	code := rest.CodeSyncing
	if s.Pool.Backlogged() {
		code = rest.CodeBusy
	}
	return rest.NewProblem(code, "this node keeps the transfer and offers it to its peers, but none of them holds it yet, "+
		"so it could be lost with this node's disk; %s, to another node if you can", noVerdict)
}

// sync returns once the transfers, or their expiries, are on disk.
func (s *Server) sync(inquiries []*inquiry) {
	promised := those(inquiries, func(q *inquiry) bool {
		return q.err == nil && (!q.status.Final || q.status.Reason == rest.ReasonExpired)
	})
	if len(promised) == 0 {
		return
	}
	err := s.Pool.Sync(idsOf(promised)...)
	for _, q := range promised {
		q.err = err
	}
}

func idsOf(inquiries []*inquiry) []wire.Hash {
	ids := make([]wire.Hash, len(inquiries))
	for i, q := range inquiries {
		ids[i] = q.id
	}
	return ids
}
