package snapshot

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/branch"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// DefaultEveryBlocks divides the heights at which nodes keep snapshots. It is four minutes of
	// staked blocks, so that a snapshot stays on offer for long enough to be chosen, and its fetch begun.
	DefaultEveryBlocks = 320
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

// Shelf holds the accounts as they were after a few canonical blocks. None survives a restart, but see [Rebuild].
// Follow, Offer, OfferGenesis, Withdraw, SpareDisk and Clear are for the chain's one writer. Anyone may call the rest.
type Shelf struct {
	everyBlocks uint64
	clock       clock.Clock
	leases      *lru.Cache[string, lease]  // By reader.
	held        atomic.Pointer[[]retained] // Lowest first. The writer replaces the list, and never changes one.
	genesis     atomic.Pointer[genesisFile]
}

type retained struct {
	*archive.Record
	accounts *state.Snapshot
	offered  bool
}

// A lease is the one snapshot that a reader is keeping.
type lease struct {
	block  wire.Hash
	readAt time.Time // Monotonic.
}

// NewShelf keeps a snapshot at each multiple of everyBlocks. Zero means the default.
func NewShelf(everyBlocks uint64, clock clock.Clock) *Shelf {
	s := &Shelf{everyBlocks: cmp.Or(everyBlocks, DefaultEveryBlocks), clock: clock}
	s.leases, _ = lru.New[string, lease](readersMax) // Only a size below one is refused.
	s.held.Store(new([]retained))
	return s
}

// Offered lists the finalized or buried blocks whose accounts a peer can fetch, newest first.
// All nodes keep the same heights, so one snapshot can be fetched from many.
func (s *Shelf) Offered() (headers []ledger.Header) {
	for _, r := range slices.Backward(*s.held.Load()) {
		if r.offered {
			headers = append(headers, r.Header)
		}
	}
	if g := s.genesis.Load(); g != nil {
		headers = append(headers, g.block)
	}
	return headers
}

// Lasting narrows a peer's offers, newest first, to those that are sure of a place, since places go to the oldest.
// Whoever reads one of those keeps it until it is a day old. The newest of them is an old one only while every place
// is taken, and when its day ends they are all free.
func Lasting(offers []ledger.Ref) []ledger.Ref { return offers[max(len(offers)-leasedMax, 0):] }

// IsDueAt reports whether nodes keep a snapshot at a height.
func (s *Shelf) IsDueAt(height uint64) bool { return height%s.everyBlocks == 0 }

// Due returns the newest block at which nodes keep a snapshot and whose root is final, or nil if there is none.
// The tree has a finalized block.
func (s *Shelf) Due(t *blocktree.Tree) *archive.Record {
	newest := t.Final.Header.StateHeight()
	if newest < s.everyBlocks {
		return nil
	}
	return t.RecordAt(newest - newest%s.everyBlocks)
}

// OffersFrom reports whether a snapshot at that height, or a later one, is on offer.
func (s *Shelf) OffersFrom(height uint64) bool {
	return slices.ContainsFunc(*s.held.Load(), func(r retained) bool { return r.offered && r.Header.Height >= height })
}

// Offer adds a rebuilt snapshot, which then goes as any other would. The caller closes it once the shelf no longer holds it.
func (s *Shelf) Offer(t *blocktree.Tree, rebuilt *Rebuilt) {
	if !t.IsCanonical(rebuilt.Record) {
		return
	}
	held := append(slices.Clone(*s.held.Load()), retained{Record: rebuilt.Record, accounts: rebuilt.accounts, offered: true})
	slices.SortFunc(held, func(a, b retained) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	s.held.Store(&held)
}

// Holds reports whether a rebuilt snapshot is still on offer.
func (s *Shelf) Holds(rebuilt *Rebuilt) bool {
	return slices.ContainsFunc(*s.held.Load(), func(r retained) bool { return r.accounts == rebuilt.accounts })
}

// Withdraw ends the offer of a rebuilt snapshot.
func (s *Shelf) Withdraw(rebuilt *Rebuilt) {
	s.keep(func(r *retained) bool { return r.accounts != rebuilt.accounts })
}

// Accounts returns the accounts after one of those blocks. They stay the shelf's to close, and
// reading them fails once it has. [Shelf.Lease] puts that off.
func (s *Shelf) Accounts(block wire.Hash) (*state.Snapshot, error) {
	for _, r := range *s.held.Load() {
		if r.offered && r.Hash == block {
			return r.accounts, nil
		}
	}
	return nil, fmt.Errorf("a snapshot at block %s: %w", block.Short(), blocktree.ErrNotFound)
}

// Lease keeps a snapshot for a while, in place of whichever its reader had before. Call it for each read.
func (s *Shelf) Lease(block wire.Hash, reader string) {
	s.leases.Add(reader, lease{block: block, readAt: s.clock.Mono()})
}

// Renew prolongs a reader's lease, if it has not run out. Call it when the reader asks for blocks:
// after a snapshot that took hours, it needs all those since, which the lease keeps from being pruned.
func (s *Shelf) Renew(reader string) {
	if l, found := s.leases.Peek(reader); found && s.clock.Since(l.readAt) < leaseIdle {
		s.Lease(l.block, reader)
	}
}

func (s *Shelf) inUse(t *blocktree.Tree, r *retained) bool {
	reads := func(l lease) bool { return l.block == r.Hash && s.clock.Since(l.readAt) < leaseIdle }
	return t.Tip.Header.TimeMs < r.Header.TimeMs+leasedAgeMaxMs && slices.ContainsFunc(s.leases.Values(), reads)
}

// Follow is told of each finalization, and of each commit with the nodes that it made canonical.
func (s *Shelf) Follow(t *blocktree.Tree, added branch.Nodes) error {
	due := slices.IndexFunc(added, func(n *branch.Node) bool {
		return n.Accounts != nil && s.IsDueAt(n.Header.Height)
	})
	offered, lent := 0, 0
	s.keep(func(r *retained) bool {
		if !t.IsCanonical(r.Record) {
			return false
		}
		buried := r.Header.Kind == ledger.KindWork && r.Header.Height+buriedBlocks <= t.Tip.Header.Height
		if r.offered = r.offered || buried || t.Final != nil && r.Header.RootHeight() <= t.Final.Header.Height; r.offered {
			offered++
		}
		// While nothing is being finalized, a new snapshot replaces the one that is waiting to become final.
		return r.offered || due < 0 || t.Final != nil && r.Header.Height <= t.Final.Header.Height
	})
	s.keep(func(r *retained) bool {
		if offered--; offered < offeredMax {
			return true
		}
		if !s.inUse(t, r) {
			return false
		}
		lent++
		return lent <= leasedMax
	})
	if due < 0 {
		return nil
	}
	accounts, err := added[due].Accounts.Pin()
	if err == nil {
		s.held.Store(new(append(*s.held.Load(), retained{Record: added[due].Record, accounts: accounts})))
	}
	return err
}

// NeedsBefore reports whether whoever fetches the newest snapshot, or one that is in use, will want blocks from
// before oldest: the hour before the snapshot, and all since. The newest counts even if it is not held, since a
// stall would have it rebuilt. The tree has a finalized block.
func (s *Shelf) NeedsBefore(t *blocktree.Tree, oldest *ledger.Header) bool {
	if due := s.Due(t); due != nil && !ReachesBack(&due.Header, oldest) {
		return true
	}
	return slices.ContainsFunc(*s.held.Load(), func(r retained) bool { return s.inUse(t, &r) && !ReachesBack(&r.Header, oldest) })
}

// SpareDisk gives up old snapshots before they fill the disk. Their readers can go to other peers.
func (s *Shelf) SpareDisk(t *blocktree.Tree, db *disk.DB, accounts *state.Store) {
	old := func(r retained) bool { return r.Header.Height+(offeredMax+1)*s.everyBlocks < t.Tip.Header.Height }
	if slices.ContainsFunc(*s.held.Load(), old) && isNearlyFull(db, accounts) {
		db.Logger().Warn("the disk is nearly full, so old snapshots are no longer kept for peers")
		s.keep(func(r *retained) bool { return !old(*r) })
	}
}

func isNearlyFull(db *disk.DB, accounts *state.Store) bool {
	usage, err := db.FS().GetDiskUsage(db.Path("")) // Not every file system can say.
	return err == nil && usage.AvailBytes < spareDiskBytes+accounts.Bytes()/spareDiskShare
}

// Clear closes every snapshot.
func (s *Shelf) Clear() { s.keep(func(*retained) bool { return false }) }

// keep passes a copy of each snapshot to wanted, which may change it, and closes those that are not wanted.
func (s *Shelf) keep(wanted func(*retained) bool) {
	var kept []retained
	for _, r := range *s.held.Load() {
		if wanted(&r) {
			kept = append(kept, r)
		} else {
			_ = r.accounts.Close() // Nothing was written through it.
		}
	}
	s.held.Store(&kept)
}
