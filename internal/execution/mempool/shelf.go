package mempool

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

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
//     no charges, so that no fork can use up the room of this node's clients.
//
// A sweep goes round the shelf all the time. It deletes what is final or has finally expired, and gives a charge back to
// what needs a block or an offer again. When blocks are undone, a second sweep begins at their height.
const (
	// lapRows and recheckRows are what each of the two sweeps looks at in an upkeep.
	lapRows, recheckRows = 4096, backlogFree
	// expiredBytesMax is some nine million transfers. Nobody has paid for those, so beyond it they keep their charges.
	expiredBytesMax = 2 << 30
	noHeight        = everyRow
	// orphanMark is added to the index in an orphan's key, so that it never replaces the row of a client's transfer.
	orphanMark = 1 << 63
)

// shelf is where the sweeps have got to. Only the upkeep uses it, but for added.
type shelf struct {
	lap, recheck []byte       // The next keys. Nil means that the sweep is not going on.
	added        atomic.Int64 // Since the last sweep.
	isEmpty      bool
}

// minedMax is how many mined transfers keep their charges.
func (p *Pool) minedMax() int { return max(p.config.TransfersMax/2, minedMin) }

// shelfKey has the id, since another fork may have had another transfer in that place.
func (l *log) shelfKey(height, index uint64, id wire.Hash) []byte {
	return append(appendNumber(l.key(shelfTable, height), index), id[:8]...)
}

func isExpiredKey(key []byte) bool { return binary.BigEndian.Uint64(key[9:]) == 0 }

func isOrphanKey(key []byte) bool { return binary.BigEndian.Uint64(key[17:]) >= orphanMark }

// SaveOrphans shelves the transfers of blocks that are about to leave the head chain, and returns once they are on disk.
func (p *Pool) SaveOrphans(blocks []blocktree.Contents) error {
	saved := 0
	for _, contents := range blocks {
		for i, id := range contents.IDs {
			key := p.log.shelfKey(contents.Block.Header.Height, orphanMark+uint64(i), id)
			p.log.set(key, wire.MustMarshal(&keptRow{ID: id, Transfer: contents.Block.Body.Transfers[i]}))
		}
		saved += len(contents.IDs)
	}
	if saved == 0 {
		return nil
	}
	err := p.log.sync(everyRow)
	p.shelf.added.Add(int64(saved))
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

// sweep needs all that was shelved to have been flushed.
func (p *Pool) sweep() error {
	p.mu.Lock()
	undoneFrom, shadowed := p.undoneFrom, p.shadowed
	p.undoneFrom = noHeight
	p.mu.Unlock()
	s, first := &p.shelf, p.log.key(shelfTable, 0)
	added := int(s.added.Swap(0))
	if s.isEmpty = s.isEmpty && added == 0; s.isEmpty {
		return nil
	}
	if from := p.log.key(shelfTable, max(undoneFrom, 1)); undoneFrom != noHeight && (s.recheck == nil || slices.Compare(from, s.recheck) < 0) {
		s.recheck = from
	}
	if s.recheck != nil {
		next, _, err := p.sweepFrom(s.recheck, recheckRows, false)
		if s.recheck = next; err != nil {
			return err
		}
	}
	from := s.lap
	if from == nil {
		from = first
	}
	next, seen, err := p.sweepFrom(from, lapRows+added, shadowed)
	s.lap, s.isEmpty = next, seen == 0 && slices.Equal(from, first)
	return err
}

// sweepFrom returns the key at which to go on, or nil at the end. It stops at a transfer that needs a charge, if there is no room for one.
func (p *Pool) sweepFrom(from []byte, rows int, shadowed bool) (next []byte, seen int, _ error) {
	for next = from; next != nil && seen < rows; {
		var keys [][]byte
		var saved []keptRow
		cursor, err := p.log.db.NewIter(&pebble.IterOptions{LowerBound: next, UpperBound: p.log.key(shelfTable, noHeight)})
		if err != nil {
			return nil, 0, p.log.db.Explain(err)
		}
		for next, _ = nil, cursor.First(); cursor.Valid() && next == nil; cursor.Next() {
			if len(keys) == lockedAtOnce {
				next = slices.Clone(cursor.Key())
				continue
			}
			keys, saved = append(keys, slices.Clone(cursor.Key())), append(saved, keptRow{})
			if err := wire.Unmarshal(cursor.Value(), &saved[len(saved)-1]); err != nil {
				return nil, 0, errors.Join(p.log.db.Corrupt(err), cursor.Close())
			}
		}
		if err := cursor.Close(); err != nil {
			return nil, 0, p.log.db.Explain(err)
		}
		if seen += len(keys); len(keys) > 0 {
			orphans, stop := p.sortOut(keys, saved, shadowed)
			if p.readmit(orphans); stop != nil {
				return stop, seen, nil
			}
		}
	}
	return next, seen, nil
}

// sortOut returns the orphans that should ask for a place.
func (p *Pool) sortOut(keys [][]byte, saved []keptRow, shadowed bool) (orphans []*item, stop []byte) {
	p.mu.Lock()
	moves := p.funds.moves
	p.mu.Unlock()
	finalMs := p.ledger.FinalTimeMs()
	found := p.ledger.Inclusions(len(saved), func(i int) (wire.Hash, uint64) { return saved[i].ID, saved[i].Transfer.ExpiresAtMs })
	p.mu.Lock()
	defer p.mu.Unlock()
	nowMs, passedMs := p.config.Clock.NowMs(), p.passedMs()
	endedMs, minedEndedMs := p.endedMs(finalMs)
	for i := range saved {
		id, expiresAtMs, mined := saved[i].ID, saved[i].Transfer.ExpiresAtMs, found[i].Height > 0
		switch {
		case found[i].Final || p.keeps(id):
		case expiresAtMs < endedMs || mined && expiresAtMs < minedEndedMs:
			if !mined && !isExpiredKey(keys[i]) { // Those were noted when they were shelved, and must not pass for the newest.
				p.expire(id, expiresAtMs)
			}
		case isOrphanKey(keys[i]):
			if !mined && moves == p.funds.moves {
				p.included.delete(p.kept.key(id)) // A snapshot does not name every block that it undoes.
			}
			if !mined && expiresAtMs >= nowMs && !p.has(id) && !p.fullOfTrusted() {
				orphans = append(orphans, &item{id: id, transfer: saved[i].Transfer, yields: true, orphaned: true})
			}
			continue
		case expiresAtMs < passedMs || mined && (!shadowed || !worthRelaying(expiresAtMs, nowMs)):
			continue
		case mined && p.kept.mined() >= 2*p.minedMax() || !mined && p.kept.waiting >= max(5*p.config.TransfersMax, minedMin):
			return orphans, keys[i]
		case p.kept.byID[p.kept.key(id)] != 0:
			continue
		default:
			c := p.charge(&saved[i], wire.MustMarshal(&saved[i]), 2) // Its new row is synced by then.
			c.offers = 0                                             // So it is offered before it can be shelved again.
			p.kept.setMined(c, mined && moves == p.funds.moves)      // Otherwise its review asks again.
		}
		p.log.set(keys[i], nil)
	}
	return orphans, nil
}
