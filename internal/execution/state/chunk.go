package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// ChunkAccountsMax makes 2,048 chunks of 760 KB out of 39 million accounts.
	ChunkAccountsMax = 32768
	// ChunkBytesMax is above the encoding of any chunk.
	ChunkBytesMax = ChunkAccountsMax*rowBytes + keyBits*summaryBytes + 64
)

// ErrBadChunk means that a chunk is not part of the state, so its sender is at fault.
var ErrBadChunk = errors.New("bad state chunk")

// Chunk is all the accounts of a subtree, with the proof that it belongs under a
// root. The chunks of a state are its largest subtrees of at most
// [ChunkAccountsMax] accounts, so every node cuts it alike, and a peer cannot stall
// an import by dripping tiny ones.
type Chunk struct {
	Subtree Subtree
	// Siblings are those of the subtrees on the way down from the root.
	Siblings []Summary `ssz-max:"256"`
	// Rows are the accounts in order, each a key and a little-endian balance.
	Rows []byte `ssz-max:"1310720"`
}

// verifiedChunk is a chunk that belongs under a root, and the rows for the summaries that it implies.
type verifiedChunk struct {
	*Chunk
	summaries     summaryRows
	accountsTotal uint64
}

// Verify checks the chunk, which may be hostile, against a state root.
func (c *Chunk) Verify(root wire.Hash) error {
	_, err := c.verify(root)
	return err
}

func (c *Chunk) verify(root wire.Hash) (*verifiedChunk, error) {
	if err := c.checkForm(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadChunk, err)
	}
	verified := &verifiedChunk{Chunk: c}
	summary := summarize(c.Subtree, c.Rows, verified.summaries.add)
	for depth := c.Subtree.Depth; depth > 0; depth-- {
		verified.summaries.add(subtreeOf(c.Subtree.Prefix, depth), summary)
		var halves [2]Summary
		side := sideOf(c.Subtree.Prefix[:], depth-1)
		halves[side], halves[1-side] = summary, c.Siblings[depth-1]
		if summary = join(halves[0], halves[1]); summary.Accounts <= ChunkAccountsMax {
			return nil, fmt.Errorf("%w: %s is only a part of a chunk", ErrBadChunk, c.Subtree)
		}
	}
	if summary.Hash != root {
		return nil, fmt.Errorf("%w: %s leads to root %s, not %s", ErrBadChunk, c.Subtree, summary.Hash.Short(), root.Short())
	}
	verified.accountsTotal = summary.Accounts
	return verified, nil
}

func (c *Chunk) checkForm() error {
	all := rows(c.Rows)
	if !c.Subtree.valid() || len(c.Siblings) != int(c.Subtree.Depth) {
		return errors.New("its proof does not fit its subtree")
	}
	if len(all) == 0 || len(all)%rowBytes != 0 || all.count() > ChunkAccountsMax {
		return fmt.Errorf("it has %d bytes of accounts", len(all))
	}
	last := c.Subtree.last()
	if bytes.Compare(all.key(0), c.Subtree.Prefix[:]) < 0 || bytes.Compare(all.key(all.count()-1), last[:]) > 0 {
		return errors.New("it has an account outside its subtree")
	}
	for i := range all.count() {
		if all.balance(i) == 0 || (i > 0 && bytes.Compare(all.key(i-1), all.key(i)) >= 0) {
			return fmt.Errorf("account %d is empty or out of order", i)
		}
	}
	return nil
}

// sibling returns the subtree that Siblings[depth-1] summarizes.
func (c *Chunk) sibling(depth uint16) Subtree {
	return subtreeOf(c.Subtree.Prefix, depth-1).child(1 - sideOf(c.Subtree.Prefix[:], depth-1))
}
