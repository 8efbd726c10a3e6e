package mempool

import (
	"errors"
	"slices"
	"strconv"
	"sync"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// A reorg can undo more transfers than the pool has places, and an orphan that gets one can lose it again. So every
// orphan is kept in a file beside the journal until the chain includes it or it expires, whether it is in the pool or not.
// Each upkeep reviews some of those files in rotation, and lets in what there is room for by then.

const (
	orphansSuffix = ".orphans"
	// reviewedMax is about how many orphans one upkeep reads. It is more than blocks take meanwhile.
	reviewedMax = ledger.TransfersMax
	// reviewedPerFileMin is what a small file counts as, for the cost of opening it.
	reviewedPerFileMin = 32
	// restUpkeeps pass before a file that gave the pool nothing is read again.
	restUpkeeps = 4
)

// orphanFile is never changed, and holds a block's worth of transfers at most.
type orphanFile struct {
	number uint64
	dueAt  uint64 // In reviews.
}

// orphanFiles is safe for concurrent use, but only one goroutine may review.
type orphanFiles struct {
	journal *journal // For its folder and its format.
	reviews uint64

	mu   sync.Mutex // Guards all below.
	last uint64
	// early files are those whose blocks the chain may still show. A review would take their transfers for included.
	early []orphanFile
	line  []orphanFile
}

func openOrphanFiles(j *journal) (*orphanFiles, error) {
	o := &orphanFiles{journal: j}
	numbers, err := j.list(orphansSuffix)
	for _, o.last = range numbers {
		o.line = append(o.line, orphanFile{number: o.last})
	}
	return o, j.fail(err)
}

func (o *orphanFiles) path(f orphanFile) string {
	return o.journal.fs.PathJoin(o.journal.dir, strconv.FormatUint(f.number, 10)+orphansSuffix)
}

// save returns once the transfers are on disk. The caller must put the files in line.
func (o *orphanFiles) save(transfers []savedTransfer) (files []orphanFile, _ error) {
	if len(transfers) == 0 {
		return nil, nil
	}
	for some := range slices.Chunk(transfers, ledger.TransfersMax) {
		o.mu.Lock()
		o.last++
		f := orphanFile{number: o.last}
		o.mu.Unlock()
		if err := o.write(f, some); err != nil {
			return nil, o.journal.fail(err)
		}
		files = append(files, f)
	}
	return files, o.journal.fail(o.journal.syncDir(o.journal.dir))
}

func (o *orphanFiles) write(f orphanFile, transfers []savedTransfer) (err error) {
	file, err := o.journal.fs.Create(o.path(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := wal.NewWriter(file)
	for chunk := range slices.Chunk(transfers, recordItemsMax) {
		if _, err := writer.WriteRecord(wire.MustMarshal(&record{ChainID: o.journal.chainID, Transfers: chunk})); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (o *orphanFiles) read(f orphanFile) (transfers []savedTransfer, _ error) {
	err := o.journal.replay(o.path(f), func(r *record) { transfers = append(transfers, r.Transfers...) })
	return transfers, o.journal.fail(err)
}

func (o *orphanFiles) hold(files []orphanFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.early = append(o.early, files...)
}

// release is for when the chain has announced a change, and so shows all that it has done until then.
func (o *orphanFiles) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.line, o.early = append(o.line, o.early...), nil
}

func (o *orphanFiles) enqueue(files []orphanFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.line = append(o.line, files...)
}

// next takes the first file that is due out of the line.
func (o *orphanFiles) next() (_ orphanFile, found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	i := slices.IndexFunc(o.line, func(f orphanFile) bool { return f.dueAt <= o.reviews })
	if i < 0 {
		return orphanFile{}, false
	}
	f := o.line[i]
	o.line = slices.Delete(o.line, i, i+1)
	return f, true
}

// SaveOrphans keeps the transfers of blocks that are about to leave the head chain, until they are included again or expire.
// [Pool.HeadMoved] must follow, but need not name all of those blocks. After an error the blocks must stay.
func (p *Pool) SaveOrphans(blocks []blocktree.Contents) error {
	p.mu.Lock()
	passedMs := p.passedMs()
	p.mu.Unlock()
	var live []savedTransfer
	for _, contents := range slices.Backward(blocks) {
		for i := range contents.Block.Body.Transfers {
			if t := &contents.Block.Body.Transfers[i]; t.ExpiresAtMs >= passedMs {
				live = append(live, savedTransfer{Local: true, Transfer: *t})
			}
		}
	}
	files, err := p.orphans.save(live)
	p.orphans.hold(files)
	return err
}

// reviewOrphans reads the files whose turn it is. Those that are half done with are replaced by what is left of them.
func (p *Pool) reviewOrphans() error {
	o := p.orphans
	o.reviews++
	var kept, spent []orphanFile
	var left, taken []savedTransfer
	for budget := reviewedMax; budget > 0; {
		f, found := o.next()
		if !found {
			break
		}
		all, err := o.read(f)
		if err != nil {
			return err
		}
		budget -= max(len(all), reviewedPerFileMin)
		owed, entered := p.review(all)
		taken = append(taken, entered...)
		if 2*len(owed) <= len(all) {
			spent, left = append(spent, f), append(left, owed...)
			continue
		} else if len(entered) == 0 {
			f.dueAt = o.reviews + restUpkeeps
		}
		kept = append(kept, f)
	}
	p.saveTaken(taken) // Their files keep them only until they expire, and the journal remembers that too.
	if o.enqueue(kept); len(spent) == 0 {
		return nil
	}
	files, err := o.save(left)
	o.enqueue(files)
	// The others may be in blocks that the chain has not yet saved.
	if err := errors.Join(err, p.syncChain()); err != nil {
		return err
	}
	for _, f := range spent {
		if err := p.config.FS.Remove(o.path(f)); err != nil {
			return p.journal.fail(err)
		}
	}
	return nil
}

// review returns the orphans that are neither included nor expired, and those of them that have entered the pool.
// One that has lapsed only by the clock, which may be wrong, stays on disk.
func (p *Pool) review(all []savedTransfer) (owed, entered []savedTransfer) {
	p.mu.Lock()
	passedMs := p.passedMs()
	p.mu.Unlock()
	nowMs := p.config.Clock.NowMs()
	for _, saved := range all {
		if saved.Transfer.ExpiresAtMs < passedMs {
			continue
		}
		e := &item{id: saved.Transfer.ID(p.config.ChainID), transfer: saved.Transfer}
		if p.ledger.Includes(e.id, e.transfer.ExpiresAtMs) {
			p.reoffer(e, true) // It is still waiting if the chain has it by a snapshot.
			continue
		}
		owed = append(owed, saved)
		if e.transfer.ExpiresAtMs >= nowMs && p.reenter(e) {
			entered = append(entered, saved)
		}
	}
	return owed, entered
}

// reenter gives an orphan a free place. It asks again and again, so it may displace only a payer who lacks the money,
// and only if its own has it. It must be able to do that much, since it may be what funds all who are waiting.
func (p *Pool) reenter(e *item) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	shutOut := func() bool {
		_, held := p.waiting.find(e.id)
		return held != nil || p.fullOfTrusted() || p.full() && p.waiting.doubts(e.transfer.Payer)
	}
	// The balances are read without the lock.
	if shutOut() || p.full() && (!p.funded(&e.transfer) || !p.auditNextVictims() || shutOut()) {
		return false
	}
	p.included.delete(p.waiting.key(e.id)) // The pool may not have been shown its block.
	return p.placeOrphan(e, !p.full() && !p.waiting.holdsFor(e.transfer.Payer))
}

// funded reads the balance of a payer who is short only once for each head.
func (p *Pool) funded(t *ledger.Transfer) bool {
	if p.covers(p.funds.floor(t.Payer), t) || !p.funds.wasShort(t.Payer) && p.covers(p.readBalance(t.Payer), t) {
		return true
	}
	p.funds.noteShort(t.Payer)
	return false
}

// placeOrphan counts it as local, since the pool no longer knows which came from its own clients.
func (p *Pool) placeOrphan(e *item, doubted bool) bool {
	e.offerAt, e.local = tenthsOf(p.uptimeMs()+orphanOfferDelayMs), true
	if !p.reinsert(e) {
		return false
	}
	if doubted {
		p.waiting.doubtAfresh(e.transfer.Payer)
	}
	return true
}
