package mempool

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// sweep needs all that was shelved to have been flushed.
func (p *Pool) sweep() error {
	finalMs := p.ledger.FinalTimeMs()
	p.mu.Lock()
	undoneFrom, shadowed, times := p.undoneFrom, p.shadowed, p.shelfTimes(finalMs)
	p.undoneFrom = noHeight
	p.mu.Unlock()
	return errors.Join(p.sweepOrphans(), p.recheck(undoneFrom), p.lap(times, shadowed))
}

func (p *Pool) sweepOrphans() (err error) {
	s := &p.shelf
	added := int(s.addedOrphans.Swap(0))
	if s.noOrphans = s.noOrphans && added == 0; s.noOrphans {
		return nil
	}
	fromFirst := s.orphans == nil
	if fromFirst {
		s.orphans = p.log.key(shelfTable, orphanMark)
	}
	var seen int
	s.orphans, seen, err = p.sweepFrom(s.orphans, noHeight, lapRows+added, false)
	s.noOrphans = fromFirst && seen == 0
	return err
}

func (p *Pool) recheck(undoneFrom uint64) (err error) {
	s := &p.shelf
	if from := p.log.key(shelfTable, max(undoneFrom, 1)); undoneFrom != noHeight && (s.recheck == nil || slices.Compare(from, s.recheck) < 0) {
		s.recheck = from
	}
	s.recheck, _, err = p.sweepFrom(s.recheck, orphanMark, recheckRows, false)
	return err
}

// lap goes as slowly as transfers expire, unless something has happened that may concern any row.
func (p *Pool) lap(now shelfTimes, shadowed bool) (err error) {
	s, last := &p.shelf, p.shelf.times
	added := int(s.added.Swap(0))
	s.rows, s.times = s.rows+added, &now
	if last != nil && s.rows == 0 && s.lap == nil {
		return nil
	}
	if last == nil || shadowed || now.outdates(*last) {
		s.restsAfter = 1 + min(s.lapped, 1) // A lap that has begun does not count.
	}
	rows := lapRows + added
	if s.restsAfter == 0 {
		elapsedMs := min(now.minedEndedMs-min(last.minedEndedMs, now.minedEndedMs), lapMs)
		rows = min(rows, int((uint64(s.rows)*elapsedMs+lapMs-1)/lapMs))
	}
	if rows == 0 {
		return nil
	} else if s.lap == nil {
		s.lap, s.rowsAtStart = p.log.key(shelfTable, 0), s.rows
	}
	var seen int
	s.lap, seen, err = p.sweepFrom(s.lap, orphanMark, rows, shadowed)
	if s.lapped += seen; s.lap == nil {
		s.rows, s.lapped, s.restsAfter = s.lapped+s.rows-s.rowsAtStart, 0, max(s.restsAfter-1, 0)
	}
	return err
}

// outdates reports whether more has become final or aged since last, or a time that had passed is yet to come.
func (t shelfTimes) outdates(last shelfTimes) bool {
	return t.endedMs != last.endedMs || t.passedMs < last.passedMs
}

// sweepFrom returns the key at which to go on, or nil at the end. It stops at a transfer that needs a charge, if there is no room for one.
func (p *Pool) sweepFrom(from []byte, belowHeight uint64, rows int, shadowed bool) (next []byte, seen int, _ error) {
	for next = from; next != nil && seen < rows; {
		var keys [][]byte
		var saved []keptRow
		cursor, err := p.log.db.NewIter(&pebble.IterOptions{LowerBound: next, UpperBound: p.log.key(shelfTable, belowHeight)})
		if err != nil {
			return nil, 0, p.log.db.Explain(err)
		}
		for next, _ = nil, cursor.First(); cursor.Valid() && next == nil; cursor.Next() {
			if len(keys) == min(lockedAtOnce, rows-seen) {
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

// lookUp asks the chain about some rows. If it has an orphan again, the block is on disk before the row is deleted for that.
func (p *Pool) lookUp(keys [][]byte, saved []keptRow) []query.Inclusion {
	found := p.ledger.Inclusions(len(saved), func(i int) (wire.Hash, uint64) { return saved[i].ID, saved[i].Transfer.ExpiresAtMs })
	for i, place := range found {
		if isOrphanKey(keys[i]) && place.Height > 0 && !place.Final && p.config.SyncLedger != nil {
			p.config.SyncLedger()
			break
		}
	}
	return found
}

// sortOut returns the orphans that should ask for a place.
func (p *Pool) sortOut(keys [][]byte, saved []keptRow, shadowed bool) (orphans []*item, stop []byte) {
	p.mu.Lock()
	moves := p.funds.moves
	p.mu.Unlock()
	finalMs := p.ledger.FinalTimeMs()
	found := p.lookUp(keys, saved)
	p.mu.Lock()
	defer p.mu.Unlock()
	nowMs, t := p.config.Clock.NowMs(), p.shelfTimes(finalMs)
	for i, key := range keys {
		id, expiresAtMs, mined := saved[i].ID, saved[i].Transfer.ExpiresAtMs, found[i].Height > 0
		switch {
		case found[i].Final || p.keeps(id):
		case expiresAtMs < t.endedMs || mined && expiresAtMs < t.minedEndedMs:
			if !mined && !isExpiredKey(key) { // Those were noted when they were shelved, and must not pass for the newest.
				p.expire(id, expiresAtMs)
			}
		case isOrphanKey(key) && mined:
			if moves < p.shelf.droppedBy {
				p.moveRow(key, orphanMark|rowOf(key), &saved[i])
				continue
			}
		case isOrphanKey(key) && expiresAtMs < t.passedMs:
			if !isExpiredKey(key) {
				p.expire(id, expiresAtMs)
				p.moveRow(key, 0, &saved[i])
			}
			continue
		case isOrphanKey(key):
			if moves == p.funds.moves {
				p.included.delete(p.kept.key(id)) // A snapshot does not name every block that it undoes.
			}
			if expiresAtMs >= nowMs && !p.has(id) && !p.fullOfTrusted() {
				orphans = append(orphans, &item{id: id, transfer: saved[i].Transfer, yields: true, orphaned: true})
			}
			p.moveRow(key, orphanMark|rowOf(key), &saved[i])
			continue
		case expiresAtMs < t.passedMs || mined && (!shadowed || !worthRelaying(expiresAtMs, nowMs)):
			p.moveRow(key, max(rowOf(key), found[i].Height), &saved[i]) // So the recheck finds it if that block is undone.
			continue
		case mined && p.kept.mined() >= 2*p.minedMax() || !mined && p.kept.waiting >= max(5*p.config.TransfersMax, minedMin):
			return orphans, key
		case p.kept.byID[p.kept.key(id)] != 0:
			continue
		default:
			c := p.charge(&saved[i], wire.MustMarshal(&saved[i]), 2) // Its new row is synced by then.
			c.offers = 0                                             // So it is offered before it can be shelved again.
			p.kept.setMined(c, mined && moves == p.funds.moves)      // Otherwise its review asks again.
		}
		p.log.set(key, nil)
	}
	return orphans, nil
}

// moveRow puts a row at another height, unless it is there already. A sync between the two writes leaves it in both places.
func (p *Pool) moveRow(key []byte, height uint64, saved *keptRow) {
	if height == rowOf(key) {
		return
	}
	p.log.set(p.log.shelfKey(height, binary.BigEndian.Uint64(key[17:]), saved.ID), wire.MustMarshal(saved))
	p.log.set(key, nil)
	if height >= orphanMark {
		p.shelf.addedOrphans.Add(1)
	} else {
		p.shelf.added.Add(1)
	}
}
