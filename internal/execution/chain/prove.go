package chain

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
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
	// smallTreesMax trees of outcomes are kept if they fit in the same room, for a merchant who proves a backlog.
	smallTreesMax = 256
)

// ProveAncestry ties the finalized block at a height to the newest finalization, and also returns
// that block's [ledger.AncestorLeaf]. It reads no block, so pruning does not hinder it. Below the
// snapshot that the node started from it is [ErrNoHistory], and above the finalized block [ErrNotFound].
func (c *Chain) ProveAncestry(height uint64) (leaf wire.Hash, ancestry *receipt.Ancestry, err error) {
	c.mu.RLock()
	final, encoded, err := c.final, c.meta.Proof, c.checkFinal()
	c.mu.RUnlock()
	switch {
	case err != nil:
		return leaf, nil, err
	case len(encoded) == 0:
		return leaf, nil, fmt.Errorf("%w: no proof of finality has come since its snapshot", ErrSyncing)
	case height > final.Header.Height && height != Newest:
		return leaf, nil, fmt.Errorf("a finalized block at height %d: %w", height, ErrNotFound)
	}
	ancestry = &receipt.Ancestry{Final: final.Header}
	if err := wire.Unmarshal(encoded, &ancestry.Finality); err != nil {
		return leaf, nil, err
	}
	if height >= final.Header.Height {
		return ledger.AncestorLeaf(final.Hash), ancestry, nil
	}
	if leaf, err = c.archive.AncestorLeaf(height); err == nil {
		ancestry.Path, err = c.archive.ProveAncestor(height, final.Header.Height)
	}
	if err != nil {
		return leaf, nil, fmt.Errorf("%w: %w", ErrNoHistory, err)
	}
	return leaf, ancestry, nil
}

// Newest is the height that asks [Chain.ProveAncestry] for the finalized block itself.
const Newest = math.MaxUint64

// ProveBlock proves that the block at a height is final.
func (c *Chain) ProveBlock(height uint64) (*receipt.BlockProof, error) {
	_, ancestry, err := c.ProveAncestry(height)
	if err != nil {
		return nil, err
	}
	record := c.archive.RecordAt(min(height, ancestry.Final.Height))
	if record == nil {
		return nil, fmt.Errorf("%w: block %d has been pruned", ErrNoHistory, height)
	}
	return &receipt.BlockProof{Block: record.Header, Ancestry: *ancestry}, nil
}

// Prove makes the receipt of a transfer. It is [ErrNotFound] unless a finalized block has the
// transfer, or a finalized header says that none ever will. Only a caller who gives the transfer
// as well as its id can have an expiry proved, since no block holds it.
func (c *Chain) Prove(id wire.Hash, transfer *ledger.Transfer) (*rest.Receipt, error) {
	return c.prove(id, transfer, math.MaxUint64)
}

// ProveRecent is [Chain.Prove] for the last few finalized blocks only, whose trees are built once
// and kept. So no caller can make it costly.
func (c *Chain) ProveRecent(id wire.Hash, transfer *ledger.Transfer) (*rest.Receipt, error) {
	return c.prove(id, transfer, treesMax/2)
}

func (c *Chain) prove(id wire.Hash, transfer *ledger.Transfer, depthMax uint64) (*rest.Receipt, error) {
	var expiresAtMs uint64
	if transfer != nil {
		expiresAtMs = max(transfer.ExpiresAtMs, 1) // Zero would mean not known.
	}
	final, err := c.Latest(ViewFinalized)
	if err != nil {
		return nil, err
	}
	lowest := final.Header.Height - min(final.Header.Height, depthMax)
	switch fate, err := c.TransferStatus(id, expiresAtMs); {
	case err != nil:
		return nil, err
	case !fate.Final() || fate.Block != nil && fate.Block.Header.Height < lowest:
		return nil, fmt.Errorf("a finalized transfer %s: %w", id.Short(), ErrNotFound)
	case fate.Expired:
		return c.proveExpired(id, transfer, lowest)
	default:
		return c.proveIncluded(id, fate)
	}
}

func (c *Chain) proveIncluded(id wire.Hash, fate TransferStatus) (*rest.Receipt, error) {
	final, err := c.ProveBlock(fate.Block.Header.Height)
	if err != nil {
		return nil, err
	}
	record := &archive.Record{Hash: fate.Block.Hash, Header: fate.Block.Header}
	prove := func(tree *merkle.Tree, transfer *ledger.Transfer) *rest.Receipt {
		proof := &receipt.Proof{Index: fate.Index, Path: tree.Prove(int(fate.Index)), BlockProof: *final}
		return receipt.New(c.chainID, transfer, rest.OutcomeOf(fate.Outcome), proof)
	}
	// Fewer full blocks are kept than trees, so a receipt whose tree is at hand reads only its own transfer.
	if tree, built := c.outcomeTrees.Get(record.Hash); built {
		if transfer, found := c.archive.Transfer(record, fate.Index); found && transfer.ID(c.chainID) == id {
			return prove(tree.get(), &transfer), nil
		}
	}
	block, err := c.body(c.archive.Record(record.Hash))
	if err != nil {
		return nil, err
	}
	tree := outcomeTree{leaves: len(block.Body.Transfers), get: sync.OnceValue(func() *merkle.Tree {
		return merkle.NewTree(ledger.OutcomeLeaves(block.Body.IDs(c.chainID), block.Body.Outcomes))
	})}
	return prove(c.keepTree(record.Hash, tree).get(), &block.Body.Transfers[fate.Index]), nil
}

// outcomeTree is built by the first caller who needs it, while the others wait.
type outcomeTree struct {
	leaves int
	get    func() *merkle.Tree
}

// keepTree returns the block's tree that is kept already, if there is one.
func (c *Chain) keepTree(block wire.Hash, tree outcomeTree) outcomeTree {
	if earlier, found, _ := c.outcomeTrees.PeekOrAdd(block, tree); found {
		return earlier
	}
	room := treesMax * ledger.TransfersMax
	for _, hash := range slices.Backward(c.outcomeTrees.Keys()) {
		kept, _ := c.outcomeTrees.Peek(hash)
		if room -= kept.leaves; room < 0 {
			c.outcomeTrees.Remove(hash)
		}
	}
	return tree
}

// gapTree is a header's gaps, ready to be proved.
type gapTree struct {
	gaps ledger.Gaps
	tree *merkle.Tree
}

func (c *Chain) proveExpired(id wire.Hash, transfer *ledger.Transfer, lowest uint64) (*rest.Receipt, error) {
	key, status := ledger.ExpiryKeyOf(transfer.ExpiresAtMs, id), c.Status()
	// Cursors rise along the chain, so the first that is past the key belongs to the header that covers it.
	first, last := max(status.HistoryFrom+1, lowest)-1, status.Finalized.Height
	height := first + uint64(sort.Search(int(last+1-first), func(i int) bool {
		record := c.archive.RecordAt(first + uint64(i))
		return record != nil && record.Header.Expiries.Cursor.Compare(key) > 0
	}))
	if height < lowest || height > last {
		return nil, fmt.Errorf("a finalized header that covers the expiry of %s: %w", id.Short(), ErrNotFound)
	}
	final, err := c.ProveBlock(height)
	if err != nil {
		return nil, err
	}
	header, pruned := &final.Block, fmt.Errorf("%w: the blocks around that expiry have been pruned", ErrNoHistory)
	parent := c.archive.Record(header.Parent)
	if parent == nil {
		return nil, pruned
	}
	load := sync.OnceValue(func() gapTree {
		gaps := c.Gaps(parent.Header.Expiries.Cursor, header.TimeMs, height)
		return gapTree{gaps: gaps, tree: merkle.NewTree(gaps.Leaves())}
	})
	if earlier, found, _ := c.gapTrees.PeekOrAdd(header.Hash(), load); found {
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
	return receipt.New(c.chainID, transfer, rest.Expired, proof), nil
}

// EraChanges returns what a light client needs to follow up to countMax eras, starting with from.
// It also returns the era that this node knows to be in force.
func (c *Chain) EraChanges(from uint64, countMax int) (changes []*beacon.EraChange, current uint64, err error) {
	c.mu.RLock()
	current, encoded := c.eras, c.meta.Proof
	c.mu.RUnlock()
	// A node that started from a checkpoint lacks the first eras, so its count of them says too little.
	if newest := new(beacon.FinalityProof); wire.Unmarshal(encoded, newest) == nil {
		current = max(current, uint64(newest.Era()))
	}
	for c.archive.Era(current) != nil {
		current++
	}
	if from >= current {
		return nil, current, nil
	}
	set, err := c.setOf(from)
	for era := from; err == nil && era < current && len(changes) < countMax; era++ {
		var proof *beacon.EraProof
		if proof, err = c.eraProof(era); err == nil {
			changes, set = append(changes, proof.ChangeFrom(&set)), proof.Next
		}
	}
	if len(changes) == 0 {
		return nil, current, err
	}
	return changes, current, nil
}

func (c *Chain) setOf(era uint64) (beacon.Set, error) {
	if era > 0 {
		proof, err := c.eraProof(era - 1)
		return proof.Next, err
	}
	if settings := c.Settings(); settings != nil && settings.Beacon != nil {
		return beacon.GenesisSet(settings.Beacon), nil
	}
	return beacon.Set{}, fmt.Errorf("the first validators: %w", ErrNotFound)
}

func (c *Chain) eraProof(era uint64) (*beacon.EraProof, error) {
	proof := new(beacon.EraProof)
	encoded, err := c.Era(era)
	if err == nil {
		err = wire.Unmarshal(encoded, proof)
	}
	return proof, err
}
