package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// shardItemsMin is the least work that is worth a cursor and a goroutine.
	shardItemsMin = 256
	// shardsMax does not follow the number of processors. A cold disk wants several reads
	// in flight even from one, and more readers than this fight over the block cache.
	shardsMax = 8
)

// cursor reads one state: the disk as it was when the cursor was opened, and the
// steps from there. Commits neither wait for it nor disturb it. It is fastest in
// key order, and is for one goroutine.
//
// After a failure its reads return nothing, and close returns the error. So no
// result may be used before close has returned nil.
type cursor struct {
	db    *disk.DB
	slot  slot
	steps []step
	// Accounts and summaries are far apart, and an iterator is quick only when it
	// moves a short way.
	accounts, summaries *pebble.Iterator
	key                 []byte
	err                 error
}

func openCursor(db *disk.DB, from pebble.Reader, s slot, steps []step) (*cursor, error) {
	accounts, err := from.NewIter(kindBounds(s, kindLeaf))
	if err != nil {
		return nil, db.Explain(err)
	}
	return &cursor{db: db, slot: s, steps: steps, accounts: accounts}, nil
}

func kindBounds(s slot, kind byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: s.key(kind), UpperBound: s.key(kind + 1)}
}

func (c *cursor) close() error {
	c.fail(c.accounts.Close())
	if c.summaries != nil {
		c.fail(c.summaries.Close())
	}
	return c.err
}

func (c *cursor) fail(err error) {
	if c.err == nil {
		c.err = c.db.Explain(err)
	}
}

func (c *cursor) corrupt(format string, args ...any) {
	c.fail(c.db.Corrupt(fmt.Errorf(format, args...)))
}

// scan returns the rows from first to last. It uses the memory of buffer, if they fit.
func (c *cursor) scan(buffer rows, first, last ledger.Address) rows {
	if c.err != nil {
		return nil
	}
	found := buffer[:0]
	// The leaf that holds first may begin before it.
	c.key = append(c.slot.leafKey(c.key, &first), 0)
	more := c.accounts.SeekLT(c.key) || c.accounts.Error() == nil && c.accounts.First()
	for c.key = c.slot.leafKey(c.key, &last); more && bytes.Compare(c.accounts.Key(), c.key) <= 0; more = c.accounts.Next() {
		found = append(found, c.current().between(&first, &last)...)
	}
	return c.patched(found, &first, &last)
}

// probe is like scan, but reads only the leaf on disk that begins at first, and so may find too
// few rows. Asking for an exact key lets the store pass over the tables that lack it.
func (c *cursor) probe(buffer rows, first, last ledger.Address) rows {
	if c.err != nil {
		return nil
	}
	found := buffer[:0]
	if c.key = c.slot.leafKey(c.key, &first); c.accounts.SeekPrefixGE(c.key) {
		found = append(found, c.current().between(&first, &last)...)
	}
	return c.patched(found, &first, &last)
}

// current returns the leaf at which the iterator stands.
func (c *cursor) current() rows {
	leaf := c.accounts.Value()
	if len(leaf)%rowBytes != 0 {
		c.corrupt("leaf %x has %d bytes", c.accounts.Key(), len(leaf))
		return nil
	}
	return leaf
}

// patched ends a read of the disk, by taking the steps from there.
func (c *cursor) patched(found rows, first, last *ledger.Address) rows {
	c.fail(c.accounts.Error())
	for _, s := range c.steps {
		if changes := between(s.accounts, first, last); len(changes) > 0 {
			found = found.patch(make(rows, 0, len(found)+len(changes)*rowBytes), changes, s.undo)
		}
	}
	return found
}

// rows returns all the accounts of a subtree whose summary counts that many.
func (c *cursor) rows(buffer rows, at Subtree, accounts uint64) rows {
	buffer = slices.Grow(buffer[:0], int(accounts)*rowBytes)
	// A leaf is one on disk too, unless a step has split or merged it. Whatever a probe finds
	// is right, so the count says whether it has found everything.
	if accounts > 0 && isLeaf(at, accounts) {
		if found := c.probe(buffer, at.Prefix, at.last()); uint64(found.count()) == accounts {
			return found
		}
	}
	found := c.scan(buffer, at.Prefix, at.last())
	if uint64(found.count()) != accounts {
		c.corrupt("subtree %s has %d accounts, and its summary says %d", at, found.count(), accounts)
		return nil
	}
	return found
}

func (c *cursor) balance(address ledger.Address) ledger.Amount {
	return c.scan(nil, address, address).balanceOf(address)
}

// summary returns that of a subtree which is not inside a leaf. top is the state's tree.
func (c *cursor) summary(top *tree, at Subtree) Summary {
	if at.Depth <= bucketDepth {
		return top.lookup(at)
	}
	for _, s := range slices.Backward(c.steps) {
		if i, found := sort.Find(len(s.summaries), func(i int) int { return compareStored(at, s.summaries[i].at) }); found {
			return s.summaries[i].result(s.undo)
		}
	}
	if c.summaries == nil && c.err == nil {
		var err error
		c.summaries, err = c.accounts.Clone(pebble.CloneOptions{IterOptions: kindBounds(c.slot, kindPart)})
		c.fail(err)
	}
	if c.err != nil {
		return Summary{}
	}
	c.key = c.slot.summaryKey(c.key, at)
	if !c.summaries.SeekGE(c.key) || !bytes.Equal(c.summaries.Key(), c.key) {
		c.fail(c.summaries.Error())
		return Summary{}
	}
	summary, err := decodeSummary(c.summaries.Value())
	if err != nil {
		c.corrupt("subtree %s: %w", at, err)
	}
	return summary
}

// leafOf returns the leaf in which an address belongs.
func (c *cursor) leafOf(top *tree, address ledger.Address) (Subtree, Summary) {
	for at := subtreeOf(address, bucketDepth); ; at = at.child(sideOf(address[:], at.Depth)) {
		if summary := c.summary(top, at); isLeaf(at, summary.Accounts) {
			return at, summary
		}
	}
}

// withCursor runs read on a new cursor.
func withCursor(open func() (*cursor, error), read func(*cursor)) error {
	c, err := open()
	if err != nil {
		return err
	}
	read(c)
	return c.close()
}

func shardsFor(count int) int { return max(1, min(shardsMax, count/shardItemsMin)) }

// inShards divides items 0 to count-1 into runs, and gives each run a goroutine
// and a cursor. It returns the results in order.
func inShards[T any](open func() (*cursor, error), count int, read func(c *cursor, shard, from, to int) T) ([]T, error) {
	results := make([]T, shardsFor(count))
	run := func(shard int) error {
		return withCursor(open, func(c *cursor) {
			results[shard] = read(c, shard, count*shard/len(results), count*(shard+1)/len(results))
		})
	}
	var group errgroup.Group
	for shard := 1; shard < len(results); shard++ {
		group.Go(func() error { return run(shard) })
	}
	return results, errors.Join(run(0), group.Wait())
}
