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
	added := int(p.shelf.added.Swap(0))
	p.shelf.isEmpty = p.shelf.isEmpty && added == 0
	return errors.Join(p.sweepOrphans(), p.recheck(undoneFrom), p.lap(times, shadowed, lapRows+added), p.trim(times.minedEndedMs, lapRows+added))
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
	s.orphans, seen, err = p.sweepFrom(s.orphans, pass{belowHeight: noHeight, rows: lapRows + added})
	s.noOrphans = fromFirst && seen == 0
	return err
}

func (p *Pool) recheck(undoneFrom uint64) (err error) {
	s := &p.shelf
	if from := p.log.key(shelfTable, max(undoneFrom, 1)); undoneFrom != noHeight && (s.recheck == nil || slices.Compare(from, s.recheck) < 0) {
		s.recheck = from
	}
	s.recheck, _, err = p.sweepFrom(s.recheck, pass{belowHeight: orphanMark, rows: recheckRows})
	return err
}

// lap goes round only after something has happened that may concern any row. A time that has aged concerns only the expired.
func (p *Pool) lap(now shelfTimes, shadowed bool, rows int) (err error) {
	s, last := &p.shelf, p.shelf.times
	if s.times = &now; last == nil || shadowed || now.finalMs != last.finalMs || now.passedMs < last.passedMs {
		s.owedBelow = orphanMark
	} else if now.endedMs != last.endedMs {
		s.owedBelow = max(s.owedBelow, 1)
	}
	if s.lap == nil && s.owedBelow > 0 && !s.isEmpty {
		s.lap, s.lapBelow, s.owedBelow, s.isEmpty = p.log.key(shelfTable, 0), s.owedBelow, 0, s.owedBelow == orphanMark
	}
	var seen int
	s.lap, seen, err = p.sweepFrom(s.lap, pass{belowHeight: s.lapBelow, rows: rows, shadowed: shadowed})
	s.isEmpty = s.isEmpty && seen == 0
	return err
}

// trim deletes mined transfers as they expire. It stops at the first that lives, and those behind it lie in later
// blocks, so none stays for much over an hour after its own.
func (p *Pool) trim(endedMs uint64, rows int) (err error) {
	s := &p.shelf
	if s.trim == nil && !s.isEmpty && (endedMs >= s.trimmedMs+trimEveryMs || endedMs < s.trimmedMs) {
		s.trim, s.trimmedMs = p.log.key(shelfTable, 1), endedMs
	}
	s.trim, _, err = p.sweepFrom(s.trim, pass{belowHeight: orphanMark, rows: rows, expiredByMs: max(endedMs, 1)})
	return err
}

// A pass is how far a sweep goes in one upkeep.
type pass struct {
	belowHeight uint64
	rows        int
	// expiredByMs, unless zero, ends the sweep at the first transfer that has not expired by then.
	expiredByMs uint64
	shadowed    bool
}

// sweepFrom returns the key at which to go on, or nil at the end. It stops at a transfer that needs a charge, if there is no room for one.
func (p *Pool) sweepFrom(from []byte, how pass) (next []byte, seen int, err error) {
	for next = from; next != nil && seen < how.rows; {
		var keys [][]byte
		var saved []keptRow
		if keys, saved, next, err = p.log.readShelf(next, how, min(lockedAtOnce, how.rows-seen)); err != nil {
			return nil, 0, err
		}
		seen += len(keys)
		if keys, saved = p.withoutWaitingOrphans(keys, saved); len(keys) > 0 {
			orphans, stop := p.sortOut(keys, saved, how.shadowed)
			if p.readmit(orphans); stop != nil {
				return stop, seen, nil
			}
		}
	}
	return next, seen, nil
}

func (l *log) readShelf(from []byte, how pass, rowsMax int) (keys [][]byte, saved []keptRow, next []byte, _ error) {
	cursor, err := l.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: l.key(shelfTable, how.belowHeight)})
	if err != nil {
		return nil, nil, nil, l.db.Explain(err)
	}
	for cursor.First(); cursor.Valid(); cursor.Next() {
		if len(keys) == rowsMax {
			next = slices.Clone(cursor.Key())
			break
		}
		saved = append(saved, keptRow{})
		row := &saved[len(keys)]
		if err := wire.Unmarshal(cursor.Value(), row); err != nil {
			return nil, nil, nil, errors.Join(l.db.Corrupt(err), cursor.Close())
		} else if how.expiredByMs != 0 && row.Transfer.ExpiresAtMs >= how.expiredByMs {
			break
		}
		keys = append(keys, slices.Clone(cursor.Key()))
	}
	return keys, saved[:len(keys)], next, l.db.Explain(cursor.Close())
}

// withoutWaitingOrphans leaves out those that have places, since no block has them and they need nothing.
func (p *Pool) withoutWaitingOrphans(keys [][]byte, saved []keptRow) ([][]byte, []keptRow) {
	p.mu.Lock()
	defer p.mu.Unlock()
	left := 0
	for i, key := range keys {
		if _, e := p.waiting.find(saved[i].ID); e == nil || rowOf(key) < orphanMark {
			keys[left], saved[left] = key, saved[i]
			left++
		}
	}
	return keys[:left], saved[:left]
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
		case !mined && expiresAtMs < t.passedMs:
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
		case p.kept.byID.at(p.kept.key(id)) != 0:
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
