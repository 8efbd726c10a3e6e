package query

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// treesMax is how many full blocks' trees of each kind are kept. Merchants ask for their receipts
	// together, as a block becomes final, so each tree is built about once.
	treesMax = 8
	// recentBlocks are those that [Reader.ProveRecent] serves. So many trees stay, however large they are.
	recentBlocks = treesMax/2 + 1
	// smallTreesMax trees of outcomes are kept if they fit in the same room, for a merchant who proves a backlog.
	smallTreesMax = 256
)

// Newest is the height that asks [Reader.ProveAncestry] for the finalized block itself.
const Newest = math.MaxUint64

// ProveAncestry ties the finalized block at a height to the newest finalization, and also returns
// that block's [ledger.AncestorLeaf]. It reads no block, so pruning does not hinder it. Below the
// snapshot that the node started from it is [blocktree.ErrNoHistory], and above the finalized block [blocktree.ErrNotFound].
func (r *Reader) ProveAncestry(height uint64) (leaf wire.Hash, ancestry *receipt.Ancestry, err error) {
	m := r.Now()
	defer m.Close()
	return m.proveAncestry(height)
}

func (m *Moment) proveAncestry(height uint64) (leaf wire.Hash, ancestry *receipt.Ancestry, err error) {
	final, encoded, err := m.Final, m.Meta.Proof, m.checkFinalAt(height)
	switch {
	case err != nil:
		return leaf, nil, err
	case len(encoded) == 0:
		return leaf, nil, fmt.Errorf("%w: no proof of finality has come since its snapshot", readiness.ErrSyncing)
	case height > final.Header.Height && height != Newest:
		return leaf, nil, fmt.Errorf("a finalized block at height %d: %w", height, blocktree.ErrNotFound)
	}
	ancestry = &receipt.Ancestry{Final: final.Header}
	if err := wire.Unmarshal(encoded, &ancestry.Finality); err != nil {
		return leaf, nil, err
	}
	if height >= final.Header.Height {
		return ledger.AncestorLeaf(final.Hash), ancestry, nil
	}
	if leaf, err = m.Archive.AncestorLeaf(height); err == nil {
		ancestry.Path, err = m.Archive.ProveAncestor(height, final.Header.Height)
	}
	if err != nil {
		return leaf, nil, fmt.Errorf("%w: %w", blocktree.ErrNoHistory, err)
	}
	return leaf, ancestry, nil
}

// ProveBlock proves that the block at a height is final.
func (r *Reader) ProveBlock(height uint64) (*receipt.BlockProof, error) {
	m := r.Now()
	defer m.Close()
	return m.proveBlock(height)
}

func (m *Moment) proveBlock(height uint64) (*receipt.BlockProof, error) {
	_, ancestry, err := m.proveAncestry(height)
	if err != nil {
		return nil, err
	}
	record := m.RecordAt(min(height, ancestry.Final.Height))
	if record == nil {
		return nil, fmt.Errorf("%w: block %d has been pruned", blocktree.ErrNoHistory, height)
	}
	return &receipt.BlockProof{Block: record.Header, Ancestry: *ancestry}, nil
}

// Prove makes the receipt of a transfer. It is [blocktree.ErrNotFound] unless a finalized block has the
// transfer, or a finalized header says that none ever will. Only a caller who gives the transfer
// as well as its id can have an expiry proved, since no block holds it.
func (r *Reader) Prove(id wire.Hash, transfer *ledger.Transfer) (*rest.Receipt, error) {
	return r.prove(id, transfer, math.MaxUint64)
}

// ProveRecent is [Reader.Prove] for the last few finalized blocks only, whose trees are built once
// and kept. So no caller can make it costly.
func (r *Reader) ProveRecent(id wire.Hash, transfer *ledger.Transfer) (*rest.Receipt, error) {
	return r.prove(id, transfer, recentBlocks-1)
}

func (r *Reader) prove(id wire.Hash, transfer *ledger.Transfer, depthMax uint64) (*rest.Receipt, error) {
	m := r.Now()
	defer m.Close()
	var expiresAtMs uint64
	if transfer != nil {
		expiresAtMs = max(transfer.ExpiresAtMs, 1) // Zero would mean not known.
	}
	final := m.finalHeight()
	if err := m.checkFinalAt(final); err != nil {
		return nil, err
	}
	lowest := final - min(final, depthMax)
	switch status, err := m.transferStatus(id, expiresAtMs); {
	case err != nil:
		return nil, err
	case !status.Final() || status.Block != nil && status.Block.Header.Height < lowest:
		return nil, fmt.Errorf("a finalized transfer %s: %w", id.Short(), blocktree.ErrNotFound)
	case status.Expired:
		return m.proveExpired(id, transfer, lowest)
	default:
		return m.proveIncluded(id, status)
	}
}

func (m *Moment) proveIncluded(id wire.Hash, status TransferStatus) (*rest.Receipt, error) {
	final, err := m.proveBlock(status.Block.Header.Height)
	if err != nil {
		return nil, err
	}
	record := &archive.Record{Hash: status.Block.Hash, Header: status.Block.Header}
	prove := func(tree *merkle.Tree, transfer *ledger.Transfer) *rest.Receipt {
		proof := &receipt.Proof{Index: status.Index, Path: tree.Prove(int(status.Index)), BlockProof: *final}
		return receipt.New(m.Meta.ChainID, transfer, rest.OutcomeOf(status.Outcome), proof)
	}
	// Fewer full blocks are kept than trees, so a receipt whose tree is at hand reads only its own transfer.
	if tree, built := m.reader.outcomeTrees.Get(record.Hash); built {
		if transfer, found := m.Archive.Transfer(record, status.Index); found && transfer.ID(m.Meta.ChainID) == id {
			return prove(tree.get(), &transfer), nil
		}
	}
	block, err := m.body(m.Record(record.Hash))
	if err != nil {
		return nil, err
	}
	return prove(m.treeOf(record.Hash, block), &block.Body.Transfers[status.Index]), nil
}

func (m *Moment) treeOf(hash wire.Hash, block *ledger.Block) *merkle.Tree {
	chainID := m.Meta.ChainID
	return m.keepTree(hash, outcomeTree{leaves: len(block.Body.Transfers), get: sync.OnceValue(func() *merkle.Tree {
		return merkle.NewTree(ledger.OutcomeLeaves(block.Body.IDs(chainID), block.Body.Outcomes))
	})}).get()
}

// outcomeTree is built by the first caller who needs it, while the others wait.
type outcomeTree struct {
	leaves int
	get    func() *merkle.Tree
}

// keepTree returns the block's tree that is kept already, if there is one.
func (m *Moment) keepTree(block wire.Hash, tree outcomeTree) outcomeTree {
	if earlier, found, _ := m.reader.outcomeTrees.PeekOrAdd(block, tree); found {
		return earlier
	}
	room := treesMax * ledger.TransfersMax
	hashes := m.reader.outcomeTrees.Keys()
	for i, hash := range slices.Backward(hashes) {
		kept, _ := m.reader.outcomeTrees.Peek(hash)
		if room -= kept.leaves; room < 0 && i < len(hashes)-recentBlocks {
			m.reader.outcomeTrees.Remove(hash)
		}
	}
	return tree
}

// gapTree is a header's gaps, ready to be proved.
type gapTree struct {
	gaps ledger.Gaps
	tree *merkle.Tree
}

func (m *Moment) proveExpired(id wire.Hash, transfer *ledger.Transfer, lowest uint64) (*rest.Receipt, error) {
	key := ledger.ExpiryKeyOf(transfer.ExpiresAtMs, id)
	// Cursors rise along the chain, so the first that is past the key belongs to the header that covers it.
	first, last := max(m.Meta.From+1, lowest)-1, m.Final.Header.Height
	height := first + uint64(sort.Search(int(last+1-first), func(i int) bool {
		record := m.RecordAt(first + uint64(i))
		return record != nil && record.Header.Expiries.Cursor.Compare(key) > 0
	}))
	if height < lowest || height > last {
		return nil, fmt.Errorf("a finalized header that covers the expiry of %s: %w", id.Short(), blocktree.ErrNotFound)
	}
	final, err := m.proveBlock(height)
	if err != nil {
		return nil, err
	}
	header, pruned := &final.Block, fmt.Errorf("%w: the blocks around that expiry have been pruned", blocktree.ErrNoHistory)
	parent := m.Record(header.Parent)
	if parent == nil {
		return nil, pruned
	}
	load := sync.OnceValue(func() gapTree {
		gaps := m.reader.gaps(header.Version, parent.Header.Expiries.Cursor, header.TimeMs, height)
		return gapTree{gaps: gaps, tree: merkle.NewTree(gaps.Leaves())}
	})
	if earlier, found, _ := m.reader.gapTrees.PeekOrAdd(header.Hash(), load); found {
		load = earlier
	}
	end, _ := slices.BinarySearchFunc(load().gaps, key, ledger.ExpiryKey.Compare)
	if end == 0 || end == len(load().gaps) {
		return nil, pruned
	}
	proof := &receipt.Proof{
		Index: uint32(end - 1), Gap: load().gaps.At(end - 1), Path: load().tree.Prove(end - 1), BlockProof: *final,
	}
	// At the edge of its history a node may hold only some of the header's keys, and so the wrong tree.
	if !proof.ShowsExpired(key) {
		return nil, pruned
	}
	return receipt.New(m.Meta.ChainID, transfer, rest.Expired, proof), nil
}

// EraChanges returns what a light client needs to follow up to countMax eras, starting with from.
// It also returns the era that this node knows to be in force.
func (r *Reader) EraChanges(from uint64, countMax int) (changes []*beacon.EraChange, current uint64, err error) {
	m := r.now.Load()
	current, encoded := m.signals.Eras, m.Meta.Proof
	// A node that started from a checkpoint lacks the first eras, so its count of them says too little.
	if newest := new(beacon.FinalityProof); wire.Unmarshal(encoded, newest) == nil {
		current = max(current, uint64(newest.Era()))
	}
	for r.config.Archive.Era(m.Launch(), current) != nil {
		current++
	}
	if from >= current {
		return nil, current, nil
	}
	set, err := r.setOf(from)
	for era := from; err == nil && era < current && len(changes) < countMax; era++ {
		var proof *beacon.EraProof
		if proof, err = r.eraProof(era); err == nil {
			changes, set = append(changes, proof.ChangeFrom(&set)), proof.Next
		}
	}
	if len(changes) == 0 {
		return nil, current, err
	}
	return changes, current, nil
}

// Era returns the encoded proof that closes an era, or [blocktree.ErrNotFound].
func (r *Reader) Era(era uint64) ([]byte, error) {
	if proof := r.config.Archive.Era(r.Launch(), era); proof != nil {
		return proof, nil
	}
	return nil, fmt.Errorf("the proof that closes era %d: %w", era, blocktree.ErrNotFound)
}

// Launch is the [blocktree.Plan.Launch] of the settings in force.
func (r *Reader) Launch() []byte { return r.now.Load().Launch() }

func (r *Reader) setOf(era uint64) (beacon.Set, error) {
	if era > 0 {
		proof, err := r.eraProof(era - 1)
		return proof.Next, err
	}
	if settings := r.Settings(); settings != nil && settings.Beacon != nil {
		return beacon.GenesisSet(settings.Beacon), nil
	}
	return beacon.Set{}, fmt.Errorf("the first validators: %w", blocktree.ErrNotFound)
}

func (r *Reader) eraProof(era uint64) (*beacon.EraProof, error) {
	proof := new(beacon.EraProof)
	encoded, err := r.Era(era)
	if err == nil {
		err = wire.Unmarshal(encoded, proof)
	}
	return proof, err
}
