package pool

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// includedGenerationMax is half a minute at the peak: longer than any relayed copy lags.
	includedGenerationMax = 2 * ledger.TransfersMax
	expiredGenerationMax  = 1 << 16
	// candidatesMax leaves a builder enough to fill a block after passing over as many again.
	candidatesMax = 2 * ledger.TransfersMax
	outboxMax     = ledger.TransfersMax
)

// Ledger is what the pool asks of the head chain. It never asks while holding its own lock.
type Ledger interface {
	TipBalance(ledger.Address) ledger.Amount
	Includes(id wire.Hash, expiresAtMs uint64) bool
}

// Config is what a pool needs.
type Config struct {
	ChainID      wire.Hash
	MinFee       ledger.Amount
	TransfersMax int
	Clock        clock.Clock
	FS           vfs.FS
	Dir          string // For the journal.
}

// Pool is safe for concurrent use.
type Pool struct {
	config  Config
	ledger  Ledger
	journal *journal
	seed    maphash.Seed
	wake    chan struct{}

	mu         sync.Mutex // Guards all below.
	waiting    *queues
	checking   map[wire.Hash]uint64 // Fingerprints of the signatures that some caller is verifying now.
	included   *recent              // Fingerprints of the signatures lately included in the head chain.
	expired    *recent              // The expiries of transfers that left unincluded.
	funds      funds
	outbox     []*entry
	headTimeMs uint64
}

// Open loads what an earlier run left in the journal. Call [Pool.Run] next.
func Open(config Config, head Ledger) (*Pool, error) {
	p := &Pool{
		config:   config,
		ledger:   head,
		seed:     maphash.MakeSeed(),
		wake:     make(chan struct{}, 1),
		waiting:  newQueues(),
		checking: map[wire.Hash]uint64{},
		included: newRecent(includedGenerationMax),
		funds:    funds{floors: newRecent(fundsGenerationMax)},
		expired:  newRecent(expiredGenerationMax),
	}
	var err error
	if p.journal, err = openJournal(config.FS, config.Dir, p.restore); err != nil {
		return nil, err
	}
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
	return len(p.waiting.byID)
}

// Has reports whether the transfer is waiting, or was lately included.
func (p *Pool) Has(id wire.Hash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.has(id)
}

func (p *Pool) has(id wire.Hash) bool {
	if p.waiting.byID[id] != nil {
		return true
	}
	_, included := p.included.get(id)
	return included
}

// Get returns a waiting transfer.
func (p *Pool) Get(id wire.Hash) (ledger.Transfer, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e := p.waiting.byID[id]; e != nil {
		return e.transfer, true
	}
	return ledger.Transfer{}, false
}

// Expiry returns the expiry of a transfer that is waiting, or that expired lately.
func (p *Pool) Expiry(id wire.Hash) (expiresAtMs uint64, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e := p.waiting.byID[id]; e != nil {
		return e.transfer.ExpiresAtMs, true
	}
	return p.expired.get(id)
}

// NoteExpired remembers the expiry of a rightly signed transfer that came too late to be taken.
func (p *Pool) NoteExpired(id wire.Hash, expiresAtMs uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expired.put(id, expiresAtMs)
}

// Verified reports whether this very signature is known to be good for id.
func (p *Pool) Verified(id wire.Hash, signature *ledger.Signature) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e := p.waiting.byID[id]; e != nil {
		return e.transfer.Signature == *signature
	}
	fingerprint, ok := p.included.get(id)
	return ok && fingerprint == p.fingerprint(signature)
}

// Candidates yields the transfers that a block of that time may include, fairest first, so a
// builder may stop anywhere. It must still pass over any that its parent's chain holds or whose
// fee is not covered, and must not change them. The pool is not locked while it yields.
func (p *Pool) Candidates(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		for _, e := range p.liveAt(timeMs) {
			if !yield(e.id, &e.transfer) {
				return
			}
		}
	}
}

func (p *Pool) liveAt(timeMs uint64) []*entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	live := make([]*entry, 0, min(len(p.waiting.byID), candidatesMax))
	for e := range p.waiting.inTurn() {
		if len(live) == candidatesMax {
			break
		}
		if e.transfer.LiveAt(timeMs) {
			live = append(live, e)
		}
	}
	return live
}

// Outbox signals that [Pool.TakeOutbox] has something.
func (p *Pool) Outbox() <-chan struct{} { return p.wake }

// TakeOutbox returns the transfers that peers should be sent now: those just submitted by clients,
// and those that have waited so long that they may have been lost on the way.
func (p *Pool) TakeOutbox() []ledger.Transfer {
	p.mu.Lock()
	defer p.mu.Unlock()
	transfers := make([]ledger.Transfer, len(p.outbox))
	for i, e := range p.outbox {
		transfers[i] = e.transfer
	}
	p.outbox = nil
	return transfers
}

// HeadMoved follows the head chain: its transfers leave, and those of the blocks that left it
// return. Removed blocks come highest first. A long reorganisation may come in pieces, as long as all removals come first.
func (p *Pool) HeadMoved(removed, added []chain.Contents) {
	var orphans []*entry
	for _, contents := range slices.Backward(removed) {
		for i, id := range contents.IDs {
			orphans = append(orphans, &entry{id: id, transfer: contents.Block.Body.Transfers[i]})
		}
	}

	p.mu.Lock()
	p.funds.moved(len(removed) > 0)
	for _, e := range orphans {
		p.included.delete(e.id)
	}
	for _, contents := range added {
		p.include(contents.Block, contents.IDs)
	}
	returned := p.takeBack(orphans)
	p.mu.Unlock()
	p.journal.append(returned)
}

func (p *Pool) include(block *ledger.Block, ids []wire.Hash) {
	p.headTimeMs = block.Header.TimeMs
	for i, id := range ids {
		p.included.put(id, p.fingerprint(&block.Body.Transfers[i].Signature))
		p.funds.spend(&block.Body.Transfers[i])
		if e := p.waiting.byID[id]; e != nil {
			p.waiting.serve(e)
		}
	}
}

// takeBack asks for no funds: what paid for an orphan may be an orphan too, and on its way back.
func (p *Pool) takeBack(orphans []*entry) (returned []savedTransfer) {
	offerMs := p.config.Clock.NowMs() + orphanOfferDelayMs
	for _, e := range orphans {
		e.offerMs = offerMs
		if e.transfer.ExpiresAtMs < p.headTimeMs {
			p.expired.put(e.id, e.transfer.ExpiresAtMs)
		} else if !p.has(e.id) && p.insert(e) == nil {
			returned = append(returned, savedTransfer{Transfer: e.transfer})
		}
	}
	return returned
}

func (p *Pool) insert(e *entry) error {
	if len(p.waiting.byID) >= p.config.TransfersMax && !p.waiting.displace(e.transfer.Payer) {
		return ErrFull
	}
	p.waiting.add(e)
	return nil
}

// restore takes one record of the journal. Its signatures were checked before it was written.
func (p *Pool) restore(r *record) {
	for _, gone := range r.Expired {
		p.expired.put(gone.ID, gone.ExpiresAtMs)
	}
	nowMs := p.config.Clock.NowMs()
	for _, saved := range r.Transfers {
		e := &entry{id: saved.Transfer.ID(p.config.ChainID), transfer: saved.Transfer, local: saved.Local}
		if held := p.waiting.byID[e.id]; held != nil {
			held.local = held.local || e.local
			continue
		}
		if !p.ledger.Includes(e.id, e.transfer.ExpiresAtMs) {
			e.scheduleOffer(nowMs)
			_ = p.insert(e) // Full only if the limit was lowered, and then the excess must go.
		}
	}
}
