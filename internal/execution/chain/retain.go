package chain

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// RetentionMin is the replay guard's hour, and ten minutes in which a payer can still be told that
	// a transfer has expired.
	RetentionMin = ledger.LifetimeMaxMs*time.Millisecond + 10*time.Minute
	// pruneBlocks is how many heights go at once. Each round leaves range deletions for reads to step over.
	pruneBlocks = 256

	// DefaultSnapshotEveryBlocks divides the heights at which nodes keep snapshots. It is four minutes of
	// staked blocks, so that a snapshot stays on offer for long enough to be chosen, and its fetch begun.
	DefaultSnapshotEveryBlocks = 320
	// offeredMax of the newest snapshots are kept whether or not anyone reads them.
	offeredMax = 2
	// An older snapshot is kept while peers read it, since fetching a large state takes hours. Keeping it keeps
	// every file that has been replaced since, which in the end is a second copy of the whole state. So readers
	// may keep only so many snapshots, and only for so long.
	leasedMax      = 4
	readersMax     = 256
	leaseIdle      = 10 * time.Minute
	leasedAgeMaxMs = 24 * 60 * 60 * 1000
	// Old snapshots go once the free disk is less than this and a share of the state, which is room for some flushes.
	spareDiskBytes = 1 << 30
	spareDiskShare = 8
	// buriedBlocks is how deep a work block must be before its snapshot is worth offering. That is
	// no finality: whoever fetches it must have their own reason to trust the block.
	buriedBlocks = 32
)

// prune drops finalized history that is older than the retention. What is not final may have to be
// undone, so it stays, and a node in the work era keeps everything. Age counts back from the cursor
// of expiries, which is the finalized time unless there is a backlog of them.
func (c *Chain) prune() {
	if c.config.Retention == 0 || c.final == nil || c.backfilling() {
		return
	}
	keep := c.archive.RecordAt(c.meta.From + pruneBlocks)
	if keep == nil || keep.Header.TimeMs+uint64(c.config.Retention.Milliseconds()) > c.final.Header.Expiries.Cursor.AtMs {
		return
	}
	if c.retained.any(func(p *retainedSnapshot) bool {
		newest := p.Header.Height+c.config.SnapshotEveryBlocks > c.final.Header.Height
		return (newest || c.inUse(p)) && !c.reachesBack(&p.Header, &keep.Header)
	}) {
		return // Whoever fetches that snapshot will want the hour before it, and all since.
	}
	meta := c.meta
	meta.From, meta.FromMs, meta.BackfillTo = keep.Header.Height, keep.Header.TimeMs, keep.Header.Height
	batch := c.archive.NewBatch()
	batch.Prune(c.meta.From, &keep.Header)
	batch.SetMeta(&meta)
	c.publish(func() {
		batch.Commit()
		c.meta = meta
	})
	c.log.Debug("pruned history", "below", meta.From)
}

// spareDisk gives up old snapshots before they fill the disk. Their readers can go to other peers.
func (c *Chain) spareDisk() {
	old := func(p *retainedSnapshot) bool {
		return p.Header.Height+(offeredMax+1)*c.config.SnapshotEveryBlocks < c.tip.Header.Height
	}
	if !c.retained.any(old) {
		return
	}
	usage, err := c.config.DB.FS().GetDiskUsage(c.config.DB.Path(""))
	if err != nil || usage.AvailBytes >= spareDiskBytes+c.state.Bytes()/spareDiskShare {
		return // Not every file system can say.
	}
	c.log.Warn("the disk is nearly full, so old snapshots are no longer kept for peers", "free_mib", usage.AvailBytes>>20)
	c.retained.keep(func(p *retainedSnapshot) bool { return !old(p) })
}

// retainedSnapshot holds the accounts as they were after a canonical block. None survives a restart.
type retainedSnapshot struct {
	*archive.Record
	accounts *state.Snapshot
	offered  bool
}

// A snapshotLease is the one snapshot that a reader is keeping.
type snapshotLease struct {
	block  wire.Hash
	readAt time.Time // Monotonic.
}

// inUse requires both c.turn and c.retained.mu.
func (c *Chain) inUse(p *retainedSnapshot) bool {
	now := c.config.Clock.Mono()
	return c.tip.Header.TimeMs < p.Header.TimeMs+leasedAgeMaxMs &&
		slices.ContainsFunc(c.snapshotLeases.Values(), func(l snapshotLease) bool { return l.block == p.Hash && now.Sub(l.readAt) < leaseIdle })
}

type retainedSnapshots struct {
	mu  sync.Mutex
	all []*retainedSnapshot // Lowest first.
}

func (p *retainedSnapshots) any(matches func(*retainedSnapshot) bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.all, matches)
}

func (p *retainedSnapshots) keep(wanted func(*retainedSnapshot) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.all = slices.DeleteFunc(p.all, func(pin *retainedSnapshot) bool {
		if wanted(pin) {
			return false
		}
		_ = pin.accounts.Close() // Nothing was written through it.
		return true
	})
}

// retainSnapshots follows a commit that made these nodes canonical, or a finalization.
func (c *Chain) retainSnapshots(linked nodes) {
	due := slices.IndexFunc(linked, func(n *node) bool { return n.view != nil && n.Header.Height%c.config.SnapshotEveryBlocks == 0 })
	offered := 0
	c.retained.keep(func(p *retainedSnapshot) bool {
		if !c.archive.IsCanonical(p.Record) {
			return false
		}
		buried := p.Header.Kind == ledger.KindWork && p.Header.Height+buriedBlocks <= c.tip.Header.Height
		if p.offered = p.offered || buried || c.final != nil && p.Header.Height <= c.final.Header.Height; p.offered {
			offered++
		}
		// While nothing is being finalized, a new snapshot replaces the one that is waiting to become final.
		return p.offered || due < 0
	})
	lent := 0
	c.retained.keep(func(p *retainedSnapshot) bool {
		if offered--; offered < offeredMax {
			return true
		}
		if !c.inUse(p) {
			return false
		}
		lent++
		return lent <= leasedMax
	})
	if due >= 0 {
		accounts, err := linked[due].view.Pin()
		c.must(err)
		c.retained.mu.Lock()
		defer c.retained.mu.Unlock()
		c.retained.all = append(c.retained.all, &retainedSnapshot{Record: linked[due].Record, accounts: accounts})
	}
}

// Snapshots lists the finalized or buried blocks whose accounts a peer can fetch, newest first.
// All nodes keep the same heights, so one snapshot can be fetched from many.
func (c *Chain) Snapshots() []ledger.Header {
	c.retained.mu.Lock()
	defer c.retained.mu.Unlock()
	var headers []ledger.Header
	for _, p := range slices.Backward(c.retained.all) {
		if p.offered {
			headers = append(headers, p.Header)
		}
	}
	return headers
}

// Snapshot returns the accounts after one of those blocks. They stay the chain's to close, and
// reading them fails once it has. [Chain.LeaseSnapshot] puts that off.
func (c *Chain) Snapshot(block wire.Hash) (*state.Snapshot, error) {
	c.retained.mu.Lock()
	defer c.retained.mu.Unlock()
	for _, p := range c.retained.all {
		if p.offered && p.Hash == block {
			return p.accounts, nil
		}
	}
	return nil, fmt.Errorf("a snapshot at block %s: %w", block.Short(), ErrNotFound)
}

// LeaseSnapshot keeps a snapshot for a while, in place of whichever its reader had before. Call it for each read.
func (c *Chain) LeaseSnapshot(block wire.Hash, reader string) {
	c.snapshotLeases.Add(reader, snapshotLease{block: block, readAt: c.config.Clock.Mono()})
}

// RenewSnapshotLease prolongs a reader's lease, if it has not run out. Call it when the reader asks for blocks:
// after a snapshot that took hours, it needs all those since, which the lease keeps from being pruned.
func (c *Chain) RenewSnapshotLease(reader string) {
	if l, found := c.snapshotLeases.Peek(reader); found && c.config.Clock.Since(l.readAt) < leaseIdle {
		c.LeaseSnapshot(l.block, reader)
	}
}
