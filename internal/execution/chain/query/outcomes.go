package query

import (
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/readiness"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// outcomeBlocksMin blocks are kept for callers who are slow to wake, or who ask again.
	outcomeBlocksMin = 3
	// outcomeBlocksMax and outcomeTransfersMax bound the blocks that one finalization may add.
	outcomeBlocksMax, outcomeTransfersMax = 32, 2 * ledger.TransfersMax
)

// Outcomes is the transfers of the newest finalized blocks. Nearly every caller waits for one of those, and
// this answers it with no reading of the store. It is immutable, and may be used after the store has been closed.
type Outcomes struct {
	blocks []finalBlock // Newest first, with no gap.
}

type finalBlock struct {
	*indexedBlock
	issuer *receipt.Issuer // Nil if the node has no proof of finality.
}

type indexedBlock struct {
	tag    BlockTag
	body   *ledger.Body
	places *archive.IDSet
	tree   func() *merkle.Tree
}

// Outcomes returns those of the finalized blocks above a height, and of a few before them that last has. It reports
// whether all above that height are there, which they are not if they are too many, or one is mined or cannot be read.
func (r *Reader) Outcomes(above uint64, last Outcomes) (next Outcomes, whole bool) {
	m := r.Now()
	defer m.Close()
	if m.checkFinalAt(m.finalHeight()) != nil {
		return Outcomes{}, false
	}
	height := m.Final.Header.Height
	for transfers := 0; transfers < outcomeTransfersMax && len(next.blocks) < outcomeBlocksMax && height > 0; height-- {
		var block finalBlock
		if i := slices.IndexFunc(last.blocks, func(b finalBlock) bool { return b.tag.Header.Height == height }); i >= 0 &&
			len(next.blocks) < outcomeBlocksMin {
			block.indexedBlock = last.blocks[i].indexedBlock
		} else if height > above {
			block.indexedBlock = m.index(height)
		}
		if block.indexedBlock == nil {
			break
		}
		if len(block.body.Transfers) > 0 {
			if proof, err := m.proveBlock(height); err == nil {
				block.issuer = receipt.NewIssuer(m.Meta.ChainID, proof)
			}
		}
		next.blocks, transfers = append(next.blocks, block), transfers+len(block.body.Transfers)
	}
	return next, height <= above
}

func (m *Moment) index(height uint64) *indexedBlock {
	record := m.RecordAt(height)
	if record == nil || record.Header.Kind == ledger.KindWork {
		return nil // All of those become final at once, with the first payload, whose receipts would wait for them.
	}
	block, tag, err := m.tagged(record)
	if err != nil || tag.View != ViewFinalized {
		return nil
	}
	ids := block.Body.IDs(m.Meta.ChainID)
	return &indexedBlock{tag: tag, body: &block.Body, places: archive.NewIDSet(ids), tree: sync.OnceValue(func() *merkle.Tree {
		return merkle.NewTree(ledger.OutcomeLeaves(ids, block.Body.Outcomes))
	})}
}

// Outcome is a transfer that a finalized block has applied or declined. Nobody may change what it points to.
type Outcome struct {
	TransferStatus
	Transfer *ledger.Transfer
	id       wire.Hash
	block    finalBlock
}

// Find looks a transfer up. That it is not here is no verdict.
func (o Outcomes) Find(id wire.Hash) (_ Outcome, found bool) {
	for _, block := range o.blocks {
		if i := block.places.Index(id); i >= 0 {
			status := TransferStatus{Block: &block.tag, Index: uint32(i), Outcome: block.body.Outcomes[i]}
			return Outcome{TransferStatus: status, Transfer: &block.body.Transfers[i], id: id, block: block}, true
		}
	}
	return Outcome{}, false
}

// Receipt is nil if the node had no proof of finality.
func (o *Outcome) Receipt() *rest.Receipt {
	if o.block.issuer == nil {
		return nil
	}
	return o.block.issuer.Issue(o.id, o.Transfer, rest.OutcomeOf(o.Outcome), o.Index, o.block.tree().Prove(int(o.Index)))
}

// ServesFinal is that of [Status].
func (r *Reader) ServesFinal() bool { return r.peek().require(readiness.HistoryOnly) == nil }

// NamesFinal is that of [Status].
func (r *Reader) NamesFinal() bool { return r.peek().require(readiness.FinalOnly) == nil }
