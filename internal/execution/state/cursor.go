package state

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	// shareItemsMin is the least work that is worth a cursor and a goroutine.
	shareItemsMin = 128
	// sharesMax does not follow the number of processors. Small shares leave none waiting long for the last.
	sharesMax = 16
)

// source is one state: the disk as it was at some moment, and the steps from there. Commits neither
// wait for its readers nor disturb them.
type source struct {
	db    *disk.DB
	disk  *rowstore.Version
	steps []step
	top   *tree
	chill *chill // Nil unless blocks are made on it.
}

// cursor reads a source, on one goroutine. It checks each leaf and band against the hash above it,
// so no fault of the disk or of the code that keeps it can pass for a balance.
//
// After a failure its reads return nothing. So no result may be used before [source.read] has returned nil.
type cursor struct {
	source
	err error
	// bands holds the last that was read at each level.
	bands []*band
	// timed says that the kernel has had no hint of the next read, whose time therefore shows whether the files are cold.
	timed    bool
	hasher   hasher
	expected []expectation

	// The rest is memory that is used again.
	buffer     rowstore.Buffer
	key, parts []byte
	all, spare rows
	summary    Summary
	sealing    sealerMemory
}

// An expectation is a check that waits for its hashes.
type expectation struct {
	what          string
	at            Subtree
	found, stored *Summary
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

// read runs use on a cursor, and returns the first failure that it met.
func (s source) read(use func(*cursor)) error {
	c, _ := cursors.Get().(*cursor)
	c.source, c.err, c.timed = s, nil, false
	for _, b := range c.bands {
		b.root = Subtree{}
	}
	use(c)
	err := c.err
	c.source = source{}
	cursors.Put(c)
	return err
}

// inShares divides items 0 to count-1 into runs, and gives each run a goroutine and a cursor.
func (s source) inShares(count int, use func(c *cursor, share, from, to int)) error {
	shares := max(1, min(sharesMax, count/shareItemsMin))
	if s.chill.cold() {
		shares = max(1, min(coldSharesMax, count/coldShareItemsMin))
	}
	run := func(share int) error {
		return s.read(func(c *cursor) { use(c, share, count*share/shares, count*(share+1)/shares) })
	}
	var group errgroup.Group
	for share := 1; share < shares; share++ {
		group.Go(func() error { return run(share) })
	}
	return errors.Join(run(0), group.Wait())
}

func (c *cursor) corrupt(format string, args ...any) {
	if c.err == nil {
		c.err = c.db.Corrupt(fmt.Errorf(format, args...))
	}
}

func (c *cursor) expect(what string, at Subtree, found, stored *Summary) {
	c.expected = append(c.expected, expectation{what, at, found, stored})
}

// settle does the hashes and the checks that have been put off.
func (c *cursor) settle() {
	c.hasher.run()
	for i := range c.expected {
		if e := &c.expected[i]; *e.found != *e.stored {
			c.corrupt("the %s of subtree %s hash to %v, and its summary is %v", e.what, e.at, *e.found, *e.stored)
		}
	}
	c.expected = c.expected[:0]
}

// read appends to out some rows as they are on disk.
func (c *cursor) read(out []byte, kind int, span rowstore.Span) []byte {
	if c.err != nil {
		return nil
	}
	defer c.chill.end(c.chill.begin(c.timed))
	out, err := c.disk.Range(out, kind, span.First, span.Last, &c.buffer)
	c.err = c.db.Explain(err)
	return out
}

// accountsOf, bucketsOf and partsOf each return a span that lasts until the next.
func (c *cursor) accountsOf(first, last Key) rowstore.Span {
	c.key = append(append(c.key[:0], first[:]...), last[:]...)
	return rowstore.Span{First: c.key[:keyBytes], Last: c.key[keyBytes:]}
}

func (c *cursor) bucketsOf(tip Subtree) rowstore.Span {
	c.key = append(c.key[:0], tip.Prefix[0], tip.Prefix[1], 0x00, tip.Prefix[0], tip.Prefix[1], 0xFF)
	return rowstore.Span{First: c.key[:bucketKeyBytes], Last: c.key[bucketKeyBytes:]}
}

func (c *cursor) partsOf(root Subtree) rowstore.Span {
	first, last := partsUnder(root)
	c.key = appendPartKey(appendPartKey(c.key[:0], &first), &last)
	return rowstore.Span{First: c.key[:partKeyBytes], Last: c.key[partKeyBytes:]}
}

// scan returns the accounts from first to last. It uses the memory of buffer, if they fit.
func (c *cursor) scan(buffer rows, first, last Key) rows {
	found := rows(c.read(buffer[:0], kindAccount, c.accountsOf(first, last)))
	for _, s := range c.steps {
		if changes := between(s.accounts, &first, &last); len(changes) > 0 {
			c.spare = found.patch(c.spare[:0], changes, s.undo)
			found = append(found[:0], c.spare...)
		}
	}
	return found
}

// rows returns all the accounts of a subtree with that summary. It uses the memory of buffer, if they fit.
func (c *cursor) rows(buffer rows, at Subtree, summary Summary) rows {
	if summary.Accounts == 0 {
		return buffer[:0]
	}
	found := c.scan(buffer, at.Prefix, at.last())
	if hashed := summarize(at, found, func(Subtree, Summary) {}); hashed != summary || c.err != nil {
		c.corrupt("the accounts of subtree %s hash to %v, and its summary is %v", at, hashed, summary)
		return nil
	}
	return found
}

// halves returns the summaries below a branch, which the caller has come down to from its tip or above.
func (c *cursor) halves(at Subtree, summary Summary) [2]Summary {
	switch {
	case summary.Accounts == 0:
		return [2]Summary{}
	case at.Depth < residentDepth:
		return [2]Summary{c.top.lookup(at.child(0)), c.top.lookup(at.child(1))}
	}
	level := 0
	if at.Depth >= bucketDepth {
		level = 1 + bandOf(at.Depth+1)
	}
	if level == len(c.bands) {
		c.bands = append(c.bands, new(band))
	}
	b := c.bands[level]
	switch c.summary = summary; {
	case b.root == at:
	case at.Depth == residentDepth:
		c.readBuckets(b, at, &c.summary)
		c.settle()
	case hasParts(at.Depth):
		c.readParts(b, at, &c.summary)
		c.settle()
	}
	if c.err != nil {
		return [2]Summary{}
	}
	return b.halves(at)
}

// find returns the leaf in which a key belongs.
func (c *cursor) find(key Key) (at Subtree, summary Summary) {
	at = subtreeOf(key, residentDepth)
	for summary = c.top.lookup(at); !isLeaf(at, summary.Accounts); {
		side := sideOf(key[:], at.Depth)
		at, summary = at.child(side), c.halves(at, summary)[side]
	}
	return at, summary
}

func (c *cursor) balance(key Key) ledger.Amount {
	at, summary := c.find(key)
	c.all = c.rows(c.all, at, summary)
	return c.all.balanceOf(key)
}
