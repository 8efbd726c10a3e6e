package receipts

import (
	"bytes"
	"cmp"
	"fmt"
	"sync/atomic"
)

// Receipt is a receipt's JSON. Once it is verified, every field is proved.
type Receipt struct {
	ChainID  hexBytes `json:"chain_id"`
	ID       hexBytes
	Transfer Signed
	Outcome  string
	Block    struct {
		View   string
		Height uint64
		Hash   hexBytes
		TimeMs uint64 `json:"time_ms"`
	}
	Era   uint64
	Proof hexBytes
}

// Node decodes the JSON that a node serves at a path. It is not trusted.
type Node func(path string, answer any) error

// Verifier believes only the newest validators that it knows. It is safe for concurrent use.
type Verifier struct {
	chainID []byte
	newest  atomic.Pointer[set]
}

// NewVerifier begins from the validators in the text of a network file.
func NewVerifier(chainID, networkFile []byte) (*Verifier, error) {
	first, err := firstSet(chainID, networkFile)
	v := &Verifier{chainID: chainID}
	v.newest.Store(first)
	return v, err
}

// Verify returns nil if the receipt is true, and [ErrFalse] if it or the node has lied.
func (v *Verifier) Verify(node Node, r *Receipt) error {
	block, a, err := v.checkPaths(r)
	if err != nil {
		return err
	}
	if believed, err := v.checkFinality(node, a.finality); believed || err != nil {
		return err
	}
	// Its signers have retired, so the block must be tied to a newer finalization.
	var renewal struct{ Leaf, Proof hexBytes }
	if err := node(fmt.Sprint("/v1/finality?height=", block.height()), &renewal); err != nil {
		return err
	}
	if a, err = readAncestry(renewal.Proof); err != nil {
		return err
	}
	if !a.holds(renewal.Leaf, block.height()) {
		return falsely("the renewal's path does not hold its leaf")
	}
	believed, err := v.checkFinality(node, a.finality)
	switch {
	case err != nil:
		return err
	case !believed:
		return fmt.Errorf("the node is still in era %d", a.certified.era())
	case !bytes.Equal(renewal.Leaf, leaf(block.hash())):
		return falsely("another block is final at height %d", block.height())
	}
	return nil
}

// checkFinality neither believes nor refutes the finalization of an era that has ended.
func (v *Verifier) checkFinality(node Node, f *finality) (believed bool, err error) {
	s, err := v.reach(node, f.certified.era())
	if err != nil {
		return false, err
	}
	if f.certified.era() < s.era {
		return bytes.Equal(f.final, s.openedBy), nil
	}
	err = s.check(f)
	return err == nil, err
}

// reach follows the changes of validators until it has the set of that era, or of a later one.
func (v *Verifier) reach(node Node, era uint64) (*set, error) {
	for {
		known := v.newest.Load()
		if known.era >= era {
			return known, nil
		}
		var answer struct{ Changes []hexBytes }
		if err := node(fmt.Sprint("/v1/eras?from=", known.era), &answer); err != nil {
			return nil, err
		}
		if len(answer.Changes) == 0 {
			return nil, fmt.Errorf("the node has no proof that era %d has ended", known.era)
		}
		next, err := known.next(answer.Changes[0])
		if err != nil {
			return nil, err
		}
		v.newest.CompareAndSwap(known, next)
	}
}

// checkPaths checks all of a receipt but the signature on its finalization.
func (v *Verifier) checkPaths(r *Receipt) (ledgerHeader, *ancestry, error) {
	if !bytes.Equal(r.ChainID, v.chainID) || !r.Transfer.Has(v.chainID, r.ID) {
		return nil, nil, falsely("the payer signed no such transfer for this chain")
	}
	const gapAt, pathAt, blockAt, fixedSize = 4, 52, 56, 60
	fields, err := variableFields(r.Proof, fixedSize, pathAt, blockAt)
	if err != nil {
		return nil, nil, err
	}
	path, blockProof := fields[0], fields[1]
	if fields, err = variableFields(blockProof, ledgerHeaderSize+offsetSize, ledgerHeaderSize); err != nil {
		return nil, nil, err
	}
	a, err := readAncestry(fields[0])
	if err != nil {
		return nil, nil, err
	}
	block, label := ledgerHeader(blockProof[:ledgerHeaderSize]), &r.Block
	switch {
	case !r.outcomeHolds(block, uint64(le.Uint32(r.Proof)), r.Proof[gapAt:pathAt], path):
		return nil, nil, falsely("the block does not say that the transfer was %s", r.Outcome)
	case label.View != "finalized" || label.Height != block.height() || label.TimeMs != block.timeMs() ||
		!bytes.Equal(label.Hash, block.hash()) || r.Era != a.certified.era():
		return nil, nil, falsely("the block and era in the text are not those in the proof")
	case !a.holds(leaf(block.hash()), block.height()):
		return nil, nil, falsely("the block is no ancestor of the final one")
	}
	return block, a, nil
}

func (r *Receipt) outcomeHolds(block ledgerHeader, index uint64, gap, path []byte) bool {
	if r.Outcome == "expired" {
		const idPrefixSize = 16
		key := append(numbers(r.Transfer.ExpiresAtMs), r.ID[:idPrefixSize]...)
		return precedes(gap[:len(key)], key) && precedes(key, gap[len(key):]) &&
			inTree(leaf(gap), index, block.gapCount(), path, block.gapsRoot())
	}
	code, known := map[string]byte{"applied": 0, "declined": 1}[r.Outcome]
	return known && isZero(gap) && inTree(leaf(r.ID, []byte{code}), index, block.transferCount(), path, block.outcomesRoot())
}

// precedes orders transfers' keys: by the expiry, and then by the bytes of the id.
func precedes(a, b []byte) bool {
	return cmp.Or(cmp.Compare(le.Uint64(a), le.Uint64(b)), bytes.Compare(a[8:], b[8:])) < 0
}
