package state

import (
	"sync/atomic"
	"time"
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
	// One account in probeEvery gets no hint, so its reads show whether the files are still cold.
	probeEvery = 128
	// Cold files get more goroutines, for the systems that take no hints.
	coldSharesMax, coldShareItemsMin = 128, 4
)

// chill says whether a store's files are being read from the disk: whether slow reads have lately outweighed quick ones.
type chill struct {
	score atomic.Int32
	// since is when the score last left zero, and until when the files will stop being cold.
	since, until atomic.Pointer[time.Time]
}

func (c *chill) cold() bool {
	until := c.until.Load()
	return until != nil && time.Now().Before(*until)
}

// begin returns the start of a read that is to be timed, and otherwise zero. One that has had a hint says nothing.
func (*chill) begin(timed bool) (began time.Time) {
	if timed {
		began = time.Now()
	}
	return began
}

func (c *chill) end(began time.Time) {
	switch {
	case began.IsZero():
	case time.Since(began) < slowRead:
		if c.score.Load() > 0 {
			c.score.Add(-1)
		}
	default:
		c.noteSlow(began)
	}
}

// noteSlow is not convinced by reads that were all under way together, since one pause of the process slows them all.
func (c *chill) noteSlow(began time.Time) {
	score := c.score.Add(slowScore)
	if score <= slowScore {
		c.since.Store(new(time.Now()))
	} else if since := c.since.Load(); score >= coldScore && since != nil && !began.Before(*since) {
		c.until.Store(new(began.Add(coldFor)))
		c.score.Store(0)
	}
}

// hint starts the reads below a key's bucket, which has about so many accounts. It guesses the leaf's depth from that.
func (c *cursor) hint(key *Key, accounts uint64) {
	if accounts == 0 || isProbe(key) {
		return
	} else if accounts > leafAccountsMax {
		c.disk.Hint(kindPart, c.partsOf(subtreeOf(*key, bucketDepth)))
	}
	depth := uint16(bucketDepth)
	for ; accounts > leafAccountsMax*5/4; accounts /= 2 {
		depth++
	}
	leaf := subtreeOf(*key, depth)
	c.disk.Hint(kindAccount, c.accountsOf(leaf.Prefix, leaf.last()))
}

func isProbe(key *Key) bool { return key[keyBytes-1]%probeEvery == 0 }
