package state

import (
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
)

// A thread that waits in a read keeps its processor for some milliseconds, so goroutines alone put few reads in
// flight. While the files are cold, the kernel is therefore told of many reads before any is made. That costs a
// call for each, which warm files are spared.
const (
	// slowRead is more than a read of the kernel's cache takes, and less than one of any disk.
	slowRead = 60 * time.Microsecond
	// Files are called cold once slow reads outweigh quick ones by coldScore, and stay so for coldFor.
	slowScore, coldScore = 8, 48
	coldFor              = 10 * time.Second
	// By these they are called cool, which takes only one slow read in a hundred.
	rareSlowScore, coolScore = 100, 2000
	// One account in probeEvery gets no hint, so its reads show whether the files are still cold.
	probeEvery = 128
	// hintedAccounts is how many accounts are named at a time.
	hintedAccounts = 2048
	// Each that is missing gets a goroutine, up to coldSharesMax, for the waits that do give up the processor.
	coldSharesMax = 512
)

// chill says whether a store's files are being read from the disk.
type chill struct {
	slowness // Of many reads.

	rare slowness // Of even a few.
}

func (c *chill) cold() bool { return c.holds() }

func (c *chill) cool() bool { return c.cold() || c.rare.holds() }

// note takes the start of a read that had no hint.
func (c *chill) note(began time.Time) {
	slow := time.Since(began) >= slowRead
	c.weigh(began, slow, slowScore, coldScore)
	c.rare.weigh(began, slow, rareSlowScore, coolScore)
}

// slowness says whether slow reads have lately outweighed quick ones.
type slowness struct {
	score atomic.Int32
	until atomic.Pointer[time.Time]
}

func (s *slowness) holds() bool {
	until := s.until.Load()
	return until != nil && time.Now().Before(*until)
}

func (s *slowness) weigh(began time.Time, slow bool, weight, scoreMax int32) {
	if !slow {
		if s.score.Load() > 0 {
			s.score.Add(-1)
		}
	} else if s.score.Add(weight) >= scoreMax {
		s.until.Store(new(began.Add(coldFor)))
		s.score.Store(0)
	}
}

func isProbe(key *Key) bool { return key[keyBytes-1]%probeEvery == 0 }

// fetchAll is [cursor.fetch] on many goroutines. arenas may be nil, and otherwise gives one for each of so many.
func (s source) fetchAll(accounts []account, arenas func(shares int) []arena) error {
	for len(accounts) > 0 {
		some, shares, hinted := accounts, sharesFor(len(accounts)), s.chill.cold()
		if hinted {
			some = accounts[:min(len(accounts), hintedAccounts)]
			shares = max(sharesFor(len(some)), min(s.hintAll(some), coldSharesMax))
		}
		var memory []arena
		if arenas != nil {
			memory = arenas(shares)
		}
		err := s.inShares(len(some), shares, func(c *cursor, share, from, to int) {
			if c.hinted = hinted; memory == nil {
				c.fetch(some[from:to], nil)
			} else {
				c.fetch(some[from:to], &memory[share])
			}
		})
		if accounts = accounts[len(some):]; err != nil {
			return err
		}
	}
	return nil
}

// hintAll returns how many of the accounts need a read.
func (s source) hintAll(accounts []account) int {
	var missing atomic.Int64
	_ = s.inShares(len(accounts), sharesFor(len(accounts)), func(c *cursor, _, from, to int) { // It reads nothing.
		missing.Add(int64(c.hint(accounts[from:to])))
	})
	return int(missing.Load())
}

// hint starts the reads that some accounts are likely to need, and returns how many need any. It guesses the size of a
// leaf from that of its tip.
func (c *cursor) hint(all []account) (missing int) {
	for i := range all {
		key, needed := &all[i].key, 0
		want := func(kind int, span rowstore.Span) {
			if needed = 1; !isProbe(key) {
				c.disk.Hint(kind, span)
			}
		}
		tip := subtreeOf(*key, residentDepth)
		if !c.bandCache.renew(bandKey(key, residentDepth)) {
			want(kindBucket, c.bucketsOf(tip))
		}
		if c.top.splitsBuckets() && !c.bandCache.renew(bandKey(key, bucketDepth)) {
			want(kindPart, c.partsOf(subtreeOf(*key, bucketDepth)))
		}
		if !c.leafCache.renew(key.lead()) {
			depth := uint16(bucketDepth)
			for accounts := c.top.lookup(tip).Accounts >> pageBits; accounts > leafAccountsMax*5/4; accounts /= 2 {
				depth++
			}
			leaf := subtreeOf(*key, depth)
			want(kindAccount, c.accountsOf(leaf.Prefix, leaf.last()))
		}
		missing += needed
	}
	return missing
}
