package chain

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Checked is a block whose body matches its header, and whose checks that need no parent are done.
type Checked struct {
	blocktree.Contents
	Hash wire.Hash
	// fault is a rule that the block breaks. It waits for the block's turn, when the parent is known
	// and the verdict can name the latest valid ancestor.
	fault error
	// builtOn marks a terminal block that a payload extends, which is executed whatever that costs.
	builtOn bool
	// putOff marks one that waits for that; see [Chain.isLateRival].
	putOff bool
}

// Check does the part of an import that needs no parent: hashes, the seal and the signatures.
// Calls may run side by side and ahead of [Chain.ImportChecked], which is how a range is pipelined.
// It fails only with [ledger.ErrWrongBody]; any other fault is for ImportChecked to report.
func (c *Chain) Check(block *ledger.Block) (*Checked, error) {
	return c.check(block, runtime.GOMAXPROCS(0))
}

// CheckAhead is [Chain.Check] for a block that must wait for others anyway. It takes longer, on one
// processor, and so keeps that one busy while an earlier block commits, which only one can do.
func (c *Chain) CheckAhead(block *ledger.Block) (*Checked, error) { return c.check(block, 1) }

// CheckFinal is [Chain.Check] for a block that the caller knows to lie under a finalized one. A quorum has checked
// its signatures, so they are left out.
func (c *Chain) CheckFinal(block *ledger.Block) (*Checked, error) {
	checked, err := c.checkBody(block)
	if err == nil {
		checked.fault = checkShape(checked)
	}
	return checked, err
}

func (c *Chain) check(block *ledger.Block, processors int) (*Checked, error) {
	checked, err := c.checkBody(block)
	if err != nil {
		return nil, err
	}
	if c.archive.Record(checked.Hash) != nil {
		return checked, nil // Only blocks that pass are stored.
	}
	if checked.fault = checkShape(checked); checked.fault == nil {
		checked.fault = c.checkSignatures(checked.Contents, processors)
	}
	return checked, nil
}

func (c *Chain) checkBody(block *ledger.Block) (*Checked, error) {
	var ids []wire.Hash
	var hashing sync.WaitGroup
	if hash := func() { ids = block.Body.IDs(c.chainID) }; len(block.Body.Transfers) > smallTransfersMax {
		hashing.Go(hash)
	} else {
		hash()
	}
	err := block.CheckBody()
	if hashing.Wait(); err != nil {
		return nil, err
	}
	return &Checked{Contents: blocktree.Contents{Block: block, IDs: ids}, Hash: block.Header.Hash()}, nil
}

func checkShape(checked *Checked) error {
	header, body := &checked.Block.Header, &checked.Block.Body
	if err := headers.CheckAlone(header, checked.Hash); err != nil {
		return err
	}
	if header.Kind == ledger.KindWork && (len(body.Requests) > 0 || len(body.Withdrawals) > 0) {
		return errors.New("a work block has no stake requests or withdrawals")
	}
	if len(body.Outcomes) != len(body.Transfers) || int(header.TransferCount) != len(body.Transfers) {
		return fmt.Errorf("it has %d transfers and %d outcomes, and its header counts %d", len(body.Transfers), len(body.Outcomes), header.TransferCount)
	}
	if weight, limit := body.Weight(), header.Version.TransfersMax(); weight > limit {
		return fmt.Errorf("its transfers weigh %d, and its version allows %d", weight, limit)
	} else if weight != int(header.Weight()) {
		return fmt.Errorf("its transfers weigh %d, and its header says %d", weight, header.Weight())
	}
	if merkle.Root(ledger.OutcomeLeaves(checked.IDs, body.Outcomes)) != header.OutcomesRoot {
		return errors.New("its outcomes root is not that of its transfers")
	}
	seen := archive.NewIDSet(checked.IDs)
	for i, id := range checked.IDs {
		if seen.Index(id) != i {
			return fmt.Errorf("it includes transfer %s twice", id)
		}
	}
	return nil
}

// Unchecked is a [Config].Verified that vouches for every signature. It is for whoever has just made them.
func Unchecked(ids []wire.Hash, _ []ledger.Transfer) []bool {
	return slices.Repeat([]bool{true}, len(ids))
}

func (c *Chain) checkSignatures(contents blocktree.Contents, processors int) error {
	transfers := contents.Block.Body.Transfers
	var unknown []int
	for i, known := range c.config.Verified(contents.IDs, transfers) {
		if !known {
			unknown = append(unknown, i)
		}
	}
	return checkSignaturesAt(contents, unknown, processors)
}

func checkSignaturesAt(contents blocktree.Contents, unknown []int, processors int) error {
	transfers := contents.Block.Body.Transfers
	return parallel.InShares(processors, len(unknown), func(from, to int) error {
		var batch ledger.SignatureBatch
		for _, i := range unknown[from:to] {
			batch.Add(&transfers[i], contents.IDs[i])
		}
		if all, _ := batch.Verify(); !all {
			return fmt.Errorf("one of transfers %d to %d has a %w", unknown[from], unknown[to-1], ledger.ErrBadSignature)
		}
		return nil
	})
}
