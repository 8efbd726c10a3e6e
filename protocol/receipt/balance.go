package receipt

import (
	"bytes"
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
	header, err := v.VerifyBlock(ctx, node, proof.Block)
	if err != nil {
		return rest.Account{}, err
	}
	balance, err := BalanceUnder(header.StateRoot, address, proof.Siblings, proof.Leaf)
	if err != nil {
		return rest.Account{}, invalid(err)
	}
	at := rest.BlockRef{View: rest.ViewFinalized, Height: header.Height, Hash: header.Hash(), TimeMs: header.TimeMs}
	return rest.Account{Address: address, Balance: balance, Block: at}, nil
}

// BalanceUnder hashes a leaf up to a state root, along the account's key, and returns the balance that the
// leaf gives it. An account can be in no other leaf, so one that is not there holds nothing. docs/state.md has the rules.
func BalanceUnder(root wire.Hash, address ledger.Address, siblings, leaf []byte) (ledger.Amount, error) {
	if len(siblings)%pairBytes != 0 || len(siblings) > 8*hashBytes*pairBytes || len(leaf)%pairBytes != 0 {
		return 0, errors.New("its path or its leaf has a false length")
	}
	key := wire.Sum("larchmont/state/key/v1", address[:])
	key[0] = address[0]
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
		return 0, errors.New("its leaf is not the account's under the block's state root")
	}
	for row := range slices.Chunk(leaf, pairBytes) {
		if bytes.HasPrefix(row, key[:]) {
			return ledger.Amount(binary.LittleEndian.Uint64(row[hashBytes:])), nil
		}
	}
	return 0, nil
}
