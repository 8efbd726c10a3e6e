package receipt

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	hashBytes = len(wire.Hash{})
	// pairBytes is a hash and a number: a sibling and its count of accounts, or an account's key and its balance.
	pairBytes = hashBytes + 8
)

// VerifyBalance returns what an account held after the finalized block that the proof names. A node can
// prove an old block as well as the newest, so look at which it is.
func (v *Verifier) VerifyBalance(
	ctx context.Context, node Source, address ledger.Address, proof *rest.BalanceProof,
) (rest.Account, error) {
	leaf, at, err := v.VerifyRow(ctx, node, address.Row(), proof)
	if err != nil {
		return rest.Account{}, err
	}
	return rest.Account{Address: address, Balance: leaf.Held(address.Row()), Block: at}, nil
}

// VerifyRow is [Verifier.VerifyBalance] for any row of the state, and returns the whole leaf where it belongs.
func (v *Verifier) VerifyRow(ctx context.Context, node Source, row ledger.Row, proof *rest.BalanceProof) (Leaf, rest.BlockRef, error) {
	if _, _, err := v.VerifyState(ctx, node, proof.Block); err != nil {
		return nil, rest.BlockRef{}, err
	}
	return OpenRow(row, proof)
}

// VerifyState is [Verifier.VerifyBlock] for a proof of rows. It also returns the root of the state after the block.
func (v *Verifier) VerifyState(ctx context.Context, node Source, encoded []byte) (block ledger.Header, root wire.Hash, _ error) {
	proof, err := decode[BlockProof](encoded)
	if err == nil {
		err = proof.check()
	}
	if err == nil {
		root, err = proof.stateRoot()
	}
	if err != nil {
		return block, root, invalid(err)
	}
	// It is the header with the root that must be confirmed. An ancestor's would leave that to retired keys.
	if block = proof.Block; block.Version.RootTrails() {
		proof.Block, proof.Ancestry.Path = proof.Ancestry.Final, nil
	}
	if err := v.confirm(ctx, node, proof); err != nil {
		return ledger.Header{}, wire.Hash{}, err
	}
	return block, root, nil
}

// OpenState is [Verifier.VerifyState] for a proof from a node that is trusted. It does not check that the block is final.
func OpenState(encoded []byte) (block ledger.Header, root wire.Hash, _ error) {
	proof, err := decode[BlockProof](encoded)
	if err == nil {
		root, err = proof.stateRoot()
	}
	if err != nil {
		return block, root, invalid(err)
	}
	return proof.Block, root, nil
}

// stateRoot returns the root of the state after the proof's block. If roots trail, the finalized header must be the one that has it.
func (p *BlockProof) stateRoot() (wire.Hash, error) {
	if !p.Block.Version.RootTrails() {
		return p.Block.StateRoot, nil
	} else if p.Ancestry.Final.Height != p.Block.RootHeight() {
		return wire.Hash{}, errors.New("its finalized header does not have the root of its block's state")
	}
	return p.Ancestry.Final.StateRoot, nil
}

// VerifyExpiry checks only the proof in a receipt, which must show that the transfer with that key will never be included.
// It is for a bundle that never had enough signatures.
func (v *Verifier) VerifyExpiry(ctx context.Context, node Source, key ledger.ExpiryKey, encoded []byte) error {
	proof, err := decode[Proof](encoded)
	if err != nil || !proof.ShowsExpired(key) {
		return invalid(errors.New("its block does not show that the transfer expired"))
	}
	_, err = v.VerifyBlock(ctx, node, wire.MustMarshal(&proof.BlockProof))
	return err
}

// OpenRow is [Verifier.VerifyRow] for a proof from a node that is trusted. It does not check that the block is final.
func OpenRow(row ledger.Row, proof *rest.BalanceProof) (Leaf, rest.BlockRef, error) {
	block, root, err := OpenState(proof.Block)
	if err != nil {
		return nil, rest.BlockRef{}, err
	}
	if err := checkLeaf(root, row, proof.Siblings, proof.Leaf); err != nil {
		return nil, rest.BlockRef{}, invalid(err)
	}
	return Leaf(proof.Leaf), finalizedRef(&block), nil
}

// BalanceUnder returns the balance that a leaf gives an account, if it is that account's leaf under a state root.
func BalanceUnder(root wire.Hash, address ledger.Address, siblings, leaf []byte) (ledger.Amount, error) {
	rows, err := LeafUnder(root, address.Row(), rest.RowPath{Siblings: siblings, Leaf: leaf})
	return rows.Held(address.Row()), err
}

// LeafUnder returns a path's leaf, if that is where a row belongs under a state root.
func LeafUnder(root wire.Hash, row ledger.Row, path rest.RowPath) (Leaf, error) {
	if err := checkLeaf(root, row, path.Siblings, path.Leaf); err != nil {
		return nil, err
	}
	return path.Leaf, nil
}

// Leaf is the rows of one leaf of the state. A row can be in no leaf but its own, so one that is not there holds nothing.
type Leaf []byte

// Held returns what the row that was proved holds.
func (l Leaf) Held(row ledger.Row) ledger.Amount {
	for pair := range slices.Chunk(l, pairBytes) {
		if ledger.Row(pair) == row {
			return ledger.Amount(binary.LittleEndian.Uint64(pair[hashBytes:]))
		}
	}
	return 0
}

// Count returns that of the account whose row was proved.
func (l Leaf) Count(account ledger.Address) ledger.Count {
	return ledger.Count(l.Held(account.Row().FeedCounter()))
}

// checkLeaf hashes a leaf up to a state root, along a row's key. docs/ledger.md has the rules.
func checkLeaf(root wire.Hash, key ledger.Row, siblings, leaf []byte) error {
	if len(siblings)%pairBytes != 0 || len(siblings) > 8*hashBytes*pairBytes || len(leaf)%pairBytes != 0 {
		return errors.New("its path or its leaf has a false length")
	}
	var sum wire.Hash
	accounts := uint64(len(leaf) / pairBytes)
	if accounts > 0 {
		sum = wire.Sum("larchmont/state/leaf/v1", leaf)
	}
	// Every step is hashed, whatever the counts say. Were a count of zero taken for an empty subtree,
	// a sibling whose count wraps the sum around could hang any leaf where there is none.
	for depth := len(siblings)/pairBytes - 1; depth >= 0; depth-- {
		sibling := siblings[depth*pairBytes:][:pairBytes]
		left, right := binary.LittleEndian.AppendUint64(sum[:], accounts), sibling
		if key[depth/8]>>(7-depth%8)&1 == 1 {
			left, right = right, left
		}
		sum = wire.Sum("larchmont/state/branch/v1", left, right)
		accounts += binary.LittleEndian.Uint64(sibling[hashBytes:])
	}
	if sum != root {
		return errors.New("its leaf is not the row's under the block's state root")
	}
	return nil
}
