package catchup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file has what an engine does when every store in the network has been put back. Its spare copies then stand in for a peer,
// both for itself and for its peers, which need not know of them.

// missingAfter gives the peers of a node that has just started the time to connect, and to start themselves.
const missingAfter = 20 * time.Second

// header returns that of a block in the store or among the spare copies, or nil.
func (s *server) header(hash wire.Hash) *ledger.Header {
	if header, found := s.chain.Header(hash); found {
		return &header
	} else if ref, found := s.chain.Spare().Find(hash); found {
		return s.chain.Spare().Header(ref)
	}
	return nil
}

// block likewise returns the whole of one. A stored block that the settings rule out is held back.
func (s *server) block(hash wire.Hash) *ledger.Block {
	if ref, found := s.chain.Spare().Find(hash); found && !s.chain.Has(hash) {
		return s.chain.Spare().Block(ref)
	}
	return s.chain.Stored(hash)
}

// spareHeaders returns the start of a span, as far as the spare copies and the store have it.
func (s *Syncer) spareHeaders(ctx context.Context, wanted span) []ledger.Header {
	if _, found := s.chain.Spare().Find(wanted.Newest); !found {
		return nil
	}
	list, _ := s.server.headers(ctx, &wanted) // It cannot fail.
	return list.Headers
}

// spareBlocks likewise returns blocks, which have passed the same checks as a peer's.
func (s *Syncer) spareBlocks(ctx context.Context, wanted span) []*ledger.Block {
	if _, found := s.chain.Spare().Find(wanted.Newest); !found {
		return nil
	}
	list, _ := s.server.blocks(ctx, &wanted) // It cannot fail.
	if checkBlocks(wanted, 1, list.Blocks) != nil {
		return nil
	}
	return list.Blocks
}

// fetchWantedBody executes a payload whose body was lost, if some peer's store or spare copies have it. The consensus layer
// has asked for just that, and asks again until it has a verdict.
func (s *Syncer) fetchWantedBody(ctx context.Context) {
	header := s.chain.TakeWantedBody()
	if header == nil || s.chain.Has(header.Hash()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, repairWithin)
	defer cancel()
	blocks, err := s.fetchBlocks(ctx, holders(header), span{Newest: header.Hash(), Count: 1}, 1)
	if err == nil {
		err = s.chain.Import(blocks[0])
	}
	if err != nil {
		s.log.Debug("could not fetch the body of a blinded payload", "block", header.Ref(), "reason", err)
	}
}

// spareLead is the best mined chain that the store has lost. No peer may know of it, and its payments may have been deep.
func (f *follower) spareLead(head *ledger.Header) planner.Leads {
	mined := f.chain.Spare().Newer().Mined
	if mined == nil || f.spareTried || mined.TotalWork <= head.TotalWork {
		return nil
	}
	return planner.Leads{{Ref: mined.Ref()}}
}

// noteSpareLead leaves that chain alone once it has been judged, since the engine may have been stopped in order to be rid of it.
func (f *follower) noteSpareLead(end planner.Ended) {
	if mined := f.chain.Spare().Newer().Mined; mined != nil && end.Hash == mined.Hash() && !errors.Is(end.Err, errUnavailable) {
		f.spareTried = true
	}
}

// approach catches up with the last block that this engine itself knew to be final, when no headers lead there from the newest.
// The engine may have been behind its consensus process, which can supply the rest, but only for some 2,000 blocks.
func (d *syncTasks) approach(ctx context.Context, final *ledger.Header) error {
	own := d.chain.Spare().Newer().Final
	if own == nil || own.Height >= final.Height || own.Height <= d.chain.Status().Floor || d.chain.Has(own.Hash()) {
		return errUnavailable
	}
	return d.pursue(ctx, planner.Lead{Ref: own.Ref(), Final: own})
}

// A vigil tells an engine that is catching up with finality from one that cannot.
type vigil struct {
	// unavailable says that the last replay ended with every source asked in vain. The duty sets it.
	unavailable atomic.Bool
	// The tip has stood here since then. Only [Syncer.Run] uses these.
	tip      ledger.Ref
	since    time.Time
	loggedAt time.Time
}

// missing says so if no copy of some final block can be found. The node cannot know of copies that are out of its reach.
func (d *syncTasks) missing(final *ledger.Header, peers int) readiness.Reason {
	v, at := &d.vigil, d.chain.Status()
	tip := at.Tip.Ref()
	if final == nil || v.since.IsZero() || tip != v.tip || d.Progress().Unit == Accounts {
		v.tip, v.since = tip, time.Now()
	}
	asked := v.unavailable.Load() || peers == 0 && d.done == nil
	if final == nil || !asked || time.Since(v.since) < missingAfter {
		return readiness.Reason{}
	}
	why := readiness.Behind.Becausef("final blocks are missing: it is at height %d, and neither its spare copies nor its %d peers have "+
		"all the blocks up to %d; connect a node that has them, or restore a newer backup, since otherwise they are lost", tip.Height, peers, final.Height)
	if time.Since(v.loggedAt) >= time.Minute {
		v.loggedAt = time.Now()
		d.log.Error("cannot catch up", "why", why.Text)
	}
	return why
}
