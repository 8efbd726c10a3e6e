package archive

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// An accountIndex lists the blocks that name each account, in segments of heights. The store rewrites a segment again and
// again while it grows, and a search must ask every segment. So large blocks have an index of their own, with short ones.
// journal/writing-less.md has the figures.
type accountIndex struct {
	table       byte
	segmentBits uint8
}

var (
	// A segment of 4,096 blocks is a little over an hour.
	sparseAccounts = accountIndex{tableAccounts, 12}
	denseAccounts  = accountIndex{tableDense, 5}
)

// denseTransfersMin makes a short segment a few megabytes at least.
const denseTransfersMin = 2048

// accountIndexOf leaves the blocks of the versions that release 8cc7da15 knows where it put them.
func accountIndexOf(header *ledger.Header) accountIndex {
	if header.Version.TransfersMax() > ledger.TransfersMax && header.TransferCount >= denseTransfersMin {
		return denseAccounts
	}
	return sparseAccounts
}

// from returns the first key of the segment that has a height.
func (x accountIndex) from(height uint64) []byte { return numberKey(x.table, height>>x.segmentBits) }

func (x accountIndex) appendKey(key []byte, address *ledger.Address, height uint64) []byte {
	key = append(binary.BigEndian.AppendUint64(append(key, x.table), height>>x.segmentBits), address[:]...)
	return binary.BigEndian.AppendUint16(key, uint16(height&(1<<x.segmentBits-1)))
}

// indexAccounts lists every account that a block names. A balance can end where it began, so the
// changed accounts would be too few for a feed.
func (b *Batch) indexAccounts(blocks []Indexed) {
	var mentions []mention
	for block := range blocks {
		addresses, header := blocks[block].Block.Accounts(), &blocks[block].Block.Header
		mentions = slices.Grow(mentions, len(addresses))
		for i := range addresses {
			mentions = append(mentions, mentionOf((*[32]byte)(&addresses[i]), block, i))
		}
		if accountIndexOf(header) == denseAccounts && header.Height >= b.archive.denseBelow.Load() {
			b.archive.denseBelow.Store(header.Height + 1)
		}
	}
	slices.SortFunc(mentions, compareMentions)
	var key, value []byte
	for _, m := range slices.CompactFunc(mentions, func(a, b mention) bool { return compareMentions(a, b) == 0 }) {
		header := &blocks[m.block].Block.Header
		key, value = accountIndexOf(header).appendKey(key[:0], (*ledger.Address)(m.name), header.Height), value[:0]
		if balance, changed := blocks[m.block].Before[*m.name]; changed {
			value = binary.LittleEndian.AppendUint64(value, uint64(balance))
		}
		b.set(key, value)
	}
}

func (b *Batch) removeAccounts(block *ledger.Block) {
	for _, address := range block.Accounts() {
		b.delete(accountIndexOf(&block.Header).appendKey(nil, &address, block.Header.Height))
	}
}

// findDenseEnd sets denseBelow at a start.
func (a *Archive) findDenseEnd() {
	rows, err := a.in.NewIter(&pebble.IterOptions{LowerBound: []byte{tableDense}, UpperBound: []byte{tableDense + 1}})
	if a.must(err); rows.Last() {
		a.denseBelow.Store((numberAt(rows.Key()) + 1) << denseAccounts.segmentBits)
	}
	a.must(rows.Close())
}

// Touch is a canonical block that names an account.
type Touch struct {
	Height uint64
	// Changed says that the block is known to have moved the balance away from Before.
	Changed bool
	Before  ledger.Amount
}

// touches reads one index's blocks for an account, in order.
type touches struct {
	accountIndex
	archive    *Archive
	rows       *pebble.Iterator
	address    *ledger.Address
	next, last uint64
	key        []byte
	passed     int // Segments.
}

func (a *Archive) touchesIn(x accountIndex, address *ledger.Address, first, last uint64) *touches {
	t := &touches{accountIndex: x, archive: a, address: address, next: first, last: last}
	if first <= last {
		var err error
		t.rows, err = a.in.NewIter(&pebble.IterOptions{LowerBound: x.from(first), UpperBound: numberKey(x.table, last>>x.segmentBits+1)})
		a.must(err)
	}
	return t
}

func (t *touches) read() (touch Touch, found bool) {
	for t.next <= t.last {
		if t.key = t.appendKey(t.key[:0], t.address, t.next); !t.rows.SeekGE(t.key) {
			break
		}
		key := t.rows.Key()
		if end := len(key) - 2; !bytes.HasPrefix(t.key, key[:end]) {
			t.next, t.passed = max(numberAt(key), t.next>>t.segmentBits+1)<<t.segmentBits, t.passed+1
			continue
		}
		value, err := t.rows.ValueAndErr()
		t.archive.must(err)
		touch.Height = numberAt(key)<<t.segmentBits | uint64(binary.BigEndian.Uint16(key[len(key)-2:]))
		if touch.Changed = len(value) > 0; touch.Changed {
			touch.Before = ledger.Amount(binary.LittleEndian.Uint64(value))
		}
		t.next = touch.Height + 1
		return touch, touch.Height <= t.last
	}
	if t.rows != nil {
		t.archive.must(t.rows.Error())
	}
	return touch, false
}

func (t *touches) close() {
	if t.rows != nil {
		t.archive.must(t.rows.Close())
	}
}

// Touches visits the blocks from height first to last that name an account, until visit returns false. It returns how
// many short segments it has asked, each of which cost a read.
func (a *Archive) Touches(address ledger.Address, first, last uint64, visit func(Touch) bool) (reads int) {
	denseFirst, denseBelow := first, a.denseBelow.Load()
	if first >= denseBelow {
		denseFirst = last + 1
	}
	sparse, dense := a.touchesIn(sparseAccounts, &address, first, last), a.touchesIn(denseAccounts, &address, denseFirst, last)
	defer sparse.close()
	defer dense.close()
	small, hasSmall := sparse.read()
	large, hasLarge := dense.read()
	for hasSmall || hasLarge {
		if hasSmall && (!hasLarge || small.Height < large.Height) {
			if !visit(small) {
				break
			}
			small, hasSmall = sparse.read()
		} else {
			if !visit(large) {
				break
			}
			large, hasLarge = dense.read()
		}
	}
	return dense.passed
}
