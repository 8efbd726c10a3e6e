package mempool

import (
	"errors"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// includedGenerationMax is a minute at the peak, and several seconds of full blocks. That is longer than a
	// relayed copy lags, and a client who asks again within it costs no check of a signature.
	includedGenerationMax = 4 * ledger.TransfersMax
	expiredGenerationMax  = 1 << 16
	outboxMax             = ledger.TransfersMax
	// refusedGenerationMax is as many as a legacy node offers.
	refusedGenerationMax = 1 << 17
)

// Ledger is what the pool asks of the head chain. It never asks while holding its own lock.
type Ledger interface {
	TipBalance(ledger.Address) ledger.Amount
	Includes(id wire.Hash, expiresAtMs uint64) bool
}

// Config is what a pool needs.
type Config struct {
	ChainID      wire.Hash
	MinFee       ledger.Amount  // The genesis's.
	Version      ledger.Version // The head's, as the pool opens.
	TransfersMax int            // One with a memo counts as two.
	Clock        clock.Clock
	FS           vfs.FS
	Dir          string // For the journal.
	// Unfinalized returns how many blocks the head is past the finalized one, or zero before the handoff. It may be nil.
	Unfinalized func() uint64
	// SyncChain returns once every block that the pool has heard of is on disk. It may be nil.
	SyncChain func() error
	// Resent hears of each transfer that a client sends when it is already waiting or included. It may be nil.
	Resent func(wire.Hash, *ledger.Transfer)
}

// Pool is safe for concurrent use.
type Pool struct {
	config    Config
	ledger    Ledger
	journal   *journal
	orphans   *orphanFiles
	seed      maphash.Seed
	wake      chan struct{}
	opened    time.Time    // Monotonic.
	bytes     atomic.Int64 // As of the last insertion or upkeep.
	suggested atomic.Uint64
	minFee    atomic.Uint64 // Written under mu.

	mu         sync.Mutex // Guards all below.
	waiting    *queues
	checking   map[wire.Hash]uint64 // Fingerprints of the signatures that some caller is verifying now.
	included   *recent[uint64]      // Fingerprints of the signatures lately included in the head chain, by the ids' keys.
	expired    *recent[wire.Hash]   // The expiries of transfers that left unincluded.
	refused    *recent[uint64]      // The expiries of relayed transfers that may be long included, by the ids' keys.
	evicted    []wire.Hash          // Since the last [Pool.saveTaken].
	funds      funds
	outbox     []ledger.Transfer
	late       []wire.Hash // The ids for [Pool.TakeOverdue].
	headHeight uint64
	headTimeMs uint64
	skipped    bool      // Whether the head has passed blocks that the pool was not shown.
	movedAt    time.Time // When the last block came, on the monotonic clock.
	ceiling    int       // See pace.go, for this and the next two.
	strainedAt time.Time
	heldBack   bool            // Whether a transfer has been paced since the last upkeep.
	blockSizes [soonBlocks]int // The transfers in the last blocks, by height.

	blockPrices [soonBlocks]bucket // Likewise. See price.go.

	roomFrom     [soonBlocks]bucket // Likewise. See overdue.go, for this and the next two.
	earnedOffers int
	crowded      bool // Whether more wait than the next few blocks will take, even if they raise no fee.
}

// Open loads what an earlier run left in the journal. Call [Pool.Run] next.
func Open(config Config, head Ledger) (*Pool, error) {
	p := &Pool{
		config:   config,
		ledger:   head,
		opened:   config.Clock.Mono(),
		seed:     maphash.MakeSeed(),
		wake:     make(chan struct{}, 1),
		waiting:  newQueues(config.MinFee),
		ceiling:  backlogFree,
		checking: map[wire.Hash]uint64{},
		included: newRecent[uint64](includedGenerationMax),
		expired:  newRecent[wire.Hash](expiredGenerationMax),
		refused:  newRecent[uint64](refusedGenerationMax),
	}
	p.minFee.Store(uint64(config.MinFee))
	p.followVersion(config.Version)
	p.funds = newFunds(p.waiting.key)
	var lapsed []*item
	ended := map[wire.Hash]bool{} // Those whose expiry or eviction is the journal's last word on them.
	var err error
	p.journal, err = openJournal(config.FS, config.Dir, config.ChainID, func(r *record) { lapsed = append(lapsed, p.restore(r, ended)...) })
	if err != nil {
		return nil, err
	}
	for _, e := range lapsed {
		if _, held := p.waiting.find(e.id); held == nil && !ended[e.id] && !p.full() {
			p.reinsert(e)
		}
	}
	if p.orphans, err = openOrphanFiles(p.journal); err == nil {
		err = p.reviewOrphans()
	}
	if err != nil {
		return nil, errors.Join(err, p.journal.close())
	}
	p.auditAll()
	p.suggest()
	return p, nil
}

// Close syncs the journal. Nothing may use the pool after it.
func (p *Pool) Close() error { return p.journal.close() }

// fingerprint stands for a signature in 8 bytes. The seed is secret, so a forger can only guess.
func (p *Pool) fingerprint(signature *ledger.Signature) uint64 {
	return maphash.Bytes(p.seed, signature[:])
}

// Len is the number of transfers waiting.
func (p *Pool) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waiting.len()
}

// Bytes is about the memory that the waiting transfers take. It takes no lock.
func (p *Pool) Bytes() int { return int(p.bytes.Load()) }

// Has reports whether the transfer is waiting, or was lately included.
func (p *Pool) Has(id wire.Hash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.has(id)
}

// Needless reports whether a transfer that a peer offers is known to be waiting or included. The chain can be asked only
// with the expiry, so one from long ago is fetched once. It is asked each time, since a reorg may have undone the inclusion.
func (p *Pool) Needless(id wire.Hash) bool {
	p.mu.Lock()
	has := p.has(id)
	expiresAtMs, refused := p.refused.get(p.waiting.key(id))
	p.mu.Unlock()
	return has || refused && p.ledger.Includes(id, expiresAtMs)
}

func (p *Pool) has(id wire.Hash) bool {
	if _, e := p.waiting.find(id); e != nil {
		return true
	}
	_, included := p.included.get(p.waiting.key(id))
	return included
}

// Get returns a waiting transfer.
func (p *Pool) Get(id wire.Hash) (ledger.Transfer, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, e := p.waiting.find(id); e != nil {
		return p.waiting.item(e).transfer, true
	}
	return ledger.Transfer{}, false
}

// Expiry returns the expiry of a transfer that is waiting, or that expired lately.
func (p *Pool) Expiry(id wire.Hash) (expiresAtMs uint64, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, e := p.waiting.find(id); e != nil {
		return e.expiresAtMs, true
	}
	return p.expired.get(id)
}

// NoteExpired remembers the expiry of a rightly signed transfer that came too late to be taken.
func (p *Pool) NoteExpired(id wire.Hash, expiresAtMs uint64) {
	p.mu.Lock()
	saved := p.expire(id, expiresAtMs)
	p.mu.Unlock()
	p.journal.appendExpired([]savedExpiry{saved})
}

// expire remembers an expiry, and returns it for the journal.
func (p *Pool) expire(id wire.Hash, expiresAtMs uint64) savedExpiry {
	p.expired.put(id, expiresAtMs)
	return savedExpiry{ID: id, ExpiresAtMs: expiresAtMs, Generation: p.expired.generation}
}

// saveTaken journals transfers that have entered, and then those that have been evicted and are still out.
func (p *Pool) saveTaken(taken []savedTransfer) {
	p.journal.append(taken)
	var out []savedExpiry
	p.mu.Lock()
	for _, id := range p.evicted {
		if _, e := p.waiting.find(id); e == nil {
			out = append(out, savedExpiry{ID: id, Evicted: true})
		}
	}
	p.evicted = nil
	p.mu.Unlock()
	p.journal.appendExpired(out)
}

// Verified reports whether this very signature is known to be good for id.
func (p *Pool) Verified(id wire.Hash, signature *ledger.Signature) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, e := p.waiting.find(id); e != nil {
		return e.signature == *signature
	}
	fingerprint, ok := p.included.get(p.waiting.key(id))
	return ok && fingerprint == p.fingerprint(signature)
}

// Submitted returns the ids of up to count of the waiting transfers that this node's own clients gave it, in
// the order in which blocks would take them.
func (p *Pool) Submitted(count int) (ids []wire.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.waiting.inTurn() {
		if len(ids) == count {
			break
		} else if e.local {
			ids = append(ids, e.id)
		}
	}
	return ids
}

// Outbox signals that [Pool.TakeOutbox] or [Pool.TakeOverdue] has something.
func (p *Pool) Outbox() <-chan struct{} { return p.wake }

// TakeOutbox returns the transfers that clients have just submitted, which peers should be sent now.
func (p *Pool) TakeOutbox() []ledger.Transfer {
	p.mu.Lock()
	defer p.mu.Unlock()
	transfers := p.outbox
	p.outbox = nil
	return transfers
}

// TakeOverdue returns the ids of transfers that have waited so long that they may have been lost on the way.
func (p *Pool) TakeOverdue() (ids []wire.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ids, p.late = p.late, nil
	return ids
}

// HeadMoved follows the head chain: its transfers leave, and those of the blocks that left it
// return. Removed blocks come highest first. A long reorganisation may come in pieces, as long as all removals come first.
func (p *Pool) HeadMoved(removed, added []blocktree.Contents) {
	var orphans []*item
	for _, contents := range slices.Backward(removed) {
		for i, id := range contents.IDs {
			orphans = append(orphans, &item{id: id, transfer: contents.Block.Body.Transfers[i]})
		}
	}

	p.mu.Lock()
	p.funds.moved(len(removed) > 0)
	for _, e := range orphans {
		p.included.delete(p.waiting.key(e.id))
	}
	for _, contents := range added {
		p.include(contents.Block, contents.IDs)
	}
	returned, expired := p.takeBack(orphans)
	for _, contents := range removed {
		p.doubtPayees(contents.Block)
	}
	p.mu.Unlock()
	p.orphans.release()
	p.saveTaken(returned)
	p.journal.appendExpired(expired)
}

// doubtPayees doubts all whom an orphaned block may have given their money, until the next audit has read their balances.
func (p *Pool) doubtPayees(orphan *ledger.Block) {
	for payee := range payeesOf(orphan) {
		if p.waiting.holdsFor(payee) && !p.waiting.doubts(payee) {
			p.waiting.doubtAfresh(payee)
		}
	}
}

// recheckPayees has the next audit begin with the doubted payers whom a block may have given their money.
func (p *Pool) recheckPayees(block *ledger.Block) {
	if p.waiting.doubted.first == 0 {
		return
	}
	moved := map[ledger.Address]bool{} // Each only once, since it may have hundreds of lanes.
	for payee := range payeesOf(block) {
		if p.waiting.doubts(payee) && !moved[payee] {
			moved[payee] = true
			p.waiting.doubtAfresh(payee)
		}
	}
}

func payeesOf(block *ledger.Block) iter.Seq[ledger.Address] {
	return func(yield func(ledger.Address) bool) {
		for i := range block.Body.Transfers {
			if !yield(block.Body.Transfers[i].Payee) {
				return
			}
		}
		for _, withdrawal := range block.Body.Withdrawals {
			if !yield(withdrawal.Payee) {
				return
			}
		}
		yield(block.Header.FeeAccount)
	}
}

func (p *Pool) include(block *ledger.Block, ids []wire.Hash) {
	p.followVersion(block.Header.Version)
	p.movedAt = p.config.Clock.Mono()
	p.skipped, p.headHeight = p.skipped || block.Header.Height > p.headHeight+1, block.Header.Height
	p.headTimeMs, p.blockSizes[block.Header.Height%soonBlocks] = block.Header.TimeMs, len(ids)
	p.blockPrices[block.Header.Height%soonBlocks] = p.priceOf(block, ids)
	p.roomFrom[block.Header.Height%soonBlocks] = roomFrom(block)
	p.waiting.blocks++
	p.setCredible()
	for i, id := range ids {
		p.included.put(p.waiting.key(id), p.fingerprint(&block.Body.Transfers[i].Signature))
		p.funds.spend(&block.Body.Transfers[i])
		if at, e := p.waiting.find(id); e != nil {
			if e.offers > 0 {
				p.earnedOffers = min(p.earnedOffers+offersPerInclusion, earnedOffersMax)
			}
			p.waiting.remove(at)
		}
	}
	p.noteClog(p.blockPrices[block.Header.Height%soonBlocks])
	// Each payer goes to the back of the line, in the order of its last transfer. That is done only once for each,
	// since it may have hundreds of lanes.
	var payers []ledger.Address
	listed := map[ledger.Address]bool{}
	for i := len(ids) - 1; i >= 0; i-- {
		if payer := block.Body.Transfers[i].Payer; p.waiting.holdsFor(payer) && !listed[payer] {
			payers, listed[payer] = append(payers, payer), true
		}
	}
	for _, payer := range slices.Backward(payers) {
		if p.mayBeDrained(payer) {
			p.waiting.doubtAfresh(payer)
		} else {
			p.waiting.requeue(payer, false)
		}
	}
	p.recheckPayees(block)
}

// mayBeDrained reports whether a payer who has just spent may lack the money for what it still has waiting.
// If its balance has been forgotten, that is supposed only of one who is ahead of others by its fee.
func (p *Pool) mayBeDrained(payer ledger.Address) bool {
	held := p.waiting.held(payer)
	if p.funds.knows(payer) {
		return !held.backedBy(p.funds.floor(payer))
	}
	return held.amounts > 0 || p.waiting.doubts(payer)
}

// takeBack asks for no funds: what paid for an orphan may be an orphan too, and on its way back.
// But the money may also exist only on the fork that was left, so a payer who had nothing else waiting is
// doubted until its balance has been read, and displaces only the doubted.
// Those that find no place come later, from [Pool.reviewOrphans].
func (p *Pool) takeBack(orphans []*item) (returned []savedTransfer, expired []savedExpiry) {
	passedMs := p.passedMs()
	for _, e := range orphans {
		newcomer := p.waiting.held(e.transfer.Payer).count == 0
		if e.transfer.ExpiresAtMs < passedMs {
			expired = append(expired, p.expire(e.id, e.transfer.ExpiresAtMs))
		} else if !p.has(e.id) && (!newcomer || !p.fullOfTrusted()) && p.placeOrphan(e, newcomer) {
			returned = append(returned, savedTransfer{Local: true, Transfer: e.transfer})
		}
	}
	return returned, expired
}

// passedMs is the time that both the chain and the clock have reached. Either alone may be far ahead.
func (p *Pool) passedMs() uint64 { return min(p.headTimeMs, p.config.Clock.NowMs()) }

func (p *Pool) full() bool { return p.waiting.places() >= p.config.TransfersMax }

func (p *Pool) fullOfTrusted() bool { return p.full() && p.waiting.doubted.last == 0 }

func (p *Pool) insert(e *item) error {
	for p.full() {
		victim := p.waiting.victim(e)
		if victim == 0 {
			return ErrFull
		}
		p.evicted = append(p.evicted, p.waiting.entries.at(victim).id)
		p.waiting.remove(victim)
	}
	if !p.waiting.add(e) {
		return ErrFull
	}
	p.bytes.Store(int64(p.waiting.bytes()))
	return nil
}

// reinsert takes a transfer whose payer's balance has not been read. So its fee displaces nobody,
// and puts it ahead of others only once the next audit has found the money.
func (p *Pool) reinsert(e *item) bool {
	if e.bucket = p.waiting.lowest; !p.full() {
		e.bucket = p.waiting.bucketFor(&e.transfer, math.MaxUint64)
	}
	if p.insert(e) != nil {
		return false
	}
	if e.bucket > p.waiting.lowest {
		p.waiting.doubtAfresh(e.transfer.Payer)
	}
	return true
}

// restore takes one record of the journal. Its signatures were checked before it was written.
//
// The journal also has transfers that have left the pool, so more may ask for a place than there are. Each fee counts
// as it did when it came, so that the same ones give way. Those that have lapsed by the clock, which may be wrong,
// are returned, to have whatever room is left, unless they are in ended once all is read. Such a one would expire
// now, long after it left, and push newer expiries out.
func (p *Pool) restore(r *record, ended map[wire.Hash]bool) (lapsed []*item) {
	for _, gone := range r.Expired {
		if ended[gone.ID] = true; !gone.Evicted {
			p.expired.putBack(gone.Generation, gone.ID, gone.ExpiresAtMs)
		}
	}
	for _, saved := range r.Transfers {
		e := &item{id: saved.Transfer.ID(p.config.ChainID), transfer: saved.Transfer, schedule: schedule{local: saved.Local}}
		delete(ended, e.id)
		if _, held := p.waiting.find(e.id); held != nil {
			held.local = held.local || e.local
			continue
		}
		if p.ledger.Includes(e.id, e.transfer.ExpiresAtMs) {
			continue
		}
		if e.scheduleOffer(p.uptimeMs()); e.transfer.ExpiresAtMs < p.config.Clock.NowMs() {
			lapsed = append(lapsed, e)
		} else if e.bucket = p.backedBucket(&e.transfer); e.bucket > p.waiting.lowest {
			_ = p.insert(e) // One that finds no place had given way before.
		} else {
			p.reinsert(e)
		}
	}
	return lapsed
}

// backedBucket reads the payer's balance only if the fee is above the minimum.
func (p *Pool) backedBucket(t *ledger.Transfer) bucket {
	if bucketOf(t.Fee) > p.waiting.lowest && !p.funds.knows(t.Payer) {
		p.funds.learn(t.Payer, p.ledger.TipBalance(t.Payer))
	}
	return p.waiting.bucketFor(t, p.funds.floor(t.Payer))
}
