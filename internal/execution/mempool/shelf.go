package mempool

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The shelf is the part of the log that has no index in memory, and so counts against nobody's room. It holds the
// transfers that need nothing for now, but may not be deleted yet:
//
//   - Those in blocks that are not final, beyond [Pool.minedMax]. Before the handoff that can be an hour of blocks.
//     Their keys are their places in the chain, so each is there once, and an undone block's lie together.
//   - Those whose expiry has passed, but not by finalized time. A stall can leave days of them. They lie at height zero.
//   - Orphans, which are the transfers of undone blocks, whoever sent them. They get places as those come free, but
//     no charges, so that no fork can use up the room of this node's clients. They lie after all others. One that is
//     mined again is deleted, since it is shelved anew if that block is undone too.
//
// The sweeps in sweep.go delete what is final or has finally expired, and give a charge or a place back to what needs one. Each
// does work in proportion to what has changed, so a shelf that only waits for finality costs next to nothing.
const (
	// lapRows and recheckRows are the most that a sweep looks at in an upkeep.
	lapRows, recheckRows = 4096, backlogFree
	trimEveryMs          = 10_000
	// expiredBytesMax is some nine million transfers. Nobody has paid for those, so beyond it they keep their charges.
	expiredBytesMax = 2 << 30
	noHeight        = everyRow
	// orphanMark is added to the index in an orphan's key, so that it never replaces the row of a client's transfer.
	// It is added to the height as well, until the orphan has expired.
	orphanMark = 1 << 63
)

// shelf is where the sweeps have got to. Only the upkeep uses the fields that do not say otherwise.
type shelf struct {
	// These are the sweeps' next keys, or nil between two rounds. Only the last looks at orphans.
	lap, trim, recheck, orphans []byte
	added, addedOrphans         atomic.Int64 // Since the last sweep.
	isEmpty, noOrphans          bool         // The first leaves the orphans out.
	// lapBelow is the height at which this lap ends, and owedBelow that of the next, or zero if none is needed.
	lapBelow, owedBelow uint64
	trimmedMs           uint64
	times               *shelfTimes // As of the last sweep.
	// droppedBy is the count of the head's moves from which the chain no longer shows the blocks that were last given to
	// [Pool.SaveOrphans]. Until then their transfers seem mined, and must not be deleted for that. Pool.mu guards it.
	droppedBy uint64
}

// shelfTimes are the finalized time, and those of [Pool.passedMs] and [Pool.endedMs].
type shelfTimes struct{ finalMs, passedMs, endedMs, minedEndedMs uint64 }

func (p *Pool) shelfTimes(finalMs uint64) (t shelfTimes) {
	t.finalMs, t.passedMs = finalMs, p.passedMs()
	t.endedMs, t.minedEndedMs = p.endedMs(finalMs)
	return t
}

// minedMax is how many mined transfers keep their charges.
func (p *Pool) minedMax() int { return max(p.config.TransfersMax/2, minedMin) }

// shelfKey has the id, since another fork may have had another transfer in that place.
func (l *log) shelfKey(height, index uint64, id wire.Hash) []byte {
	return append(appendNumber(l.key(shelfTable, height), index), id[:8]...)
}

func isExpiredKey(key []byte) bool { return rowOf(key) == 0 }

func isOrphanKey(key []byte) bool { return binary.BigEndian.Uint64(key[17:]) >= orphanMark }

// SaveOrphans shelves the transfers of blocks that are about to leave the head chain, and returns once they are on disk.
// It leaves out those of the blocks that join the chain in the same commit. [Pool.HeadMoved] must follow once the chain shows the change.
func (p *Pool) SaveOrphans(dropped []blocktree.Contents, added ...blocktree.Contents) error {
	if len(dropped) == 0 {
		return nil
	}
	p.mu.Lock()
	p.shelf.droppedBy = p.funds.moves + 1
	p.mu.Unlock()
	staying, saved := map[wire.Hash]bool{}, 0
	for _, contents := range added {
		for _, id := range contents.IDs {
			staying[id] = true
		}
	}
	for _, contents := range dropped {
		for i, id := range contents.IDs {
			if !staying[id] {
				key := p.log.shelfKey(orphanMark+contents.Block.Header.Height, orphanMark+uint64(i), id)
				p.log.set(key, wire.MustMarshal(&keptRow{ID: id, Transfer: contents.Block.Body.Transfers[i]}))
				saved++
			}
		}
	}
	if saved == 0 {
		return nil
	}
	err := p.log.sync(everyRow)
	p.shelf.addedOrphans.Add(int64(saved))
	return err
}

func (l *log) hasRoomForExpired() bool {
	bytes, err := l.db.EstimateDiskUsage(l.key(shelfTable, 0), l.key(shelfTable, 1))
	return err == nil && bytes < expiredBytesMax
}

// leaver is a charge on its way to the shelf.
type leaver struct {
	slot  slot
	row   uint64
	place query.Inclusion
}

// shelve passes over a charge whose row has yet to be synced. It must be asleep, and is then reviewed again.
func (p *Pool) shelve(leavers []leaver) {
	roomForExpired := len(leavers) > 0 && p.log.hasRoomForExpired()
	for _, l := range leavers {
		index := uint64(l.place.Index)
		if l.place.Height == 0 {
			if index = l.row; !roomForExpired {
				continue
			}
		}
		if saved := p.log.read(l.row); saved != nil {
			p.log.set(p.log.shelfKey(l.place.Height, index, saved.ID), wire.MustMarshal(saved))
			p.shelf.added.Add(1)
			p.mu.Lock()
			p.discharge(l.slot)
			p.mu.Unlock()
		}
	}
}
