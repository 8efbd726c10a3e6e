package bls

import (
	"errors"
	"fmt"
	"slices"
)

// DepositMemoSize is the length of a deposit's memo: a key, then its proof of possession.
const DepositMemoSize = PublicKeySize + SignatureSize

const depositDomain = "larchmont/deposit/v1"

// ErrBadDeposit reports a memo that does not register a validator.
var ErrBadDeposit = errors.New("not a valid deposit memo")

// ParseDepositMemo returns the key that memo registers, once it has checked
// the key and its proof against the chain and the payer.
func ParseDepositMemo(memo []byte, chainID, payer [32]byte) (PublicKey, error) {
	if len(memo) != DepositMemoSize {
		return PublicKey{}, fmt.Errorf("%w: it has %d bytes, not %d", ErrBadDeposit, len(memo), DepositMemoSize)
	}
	public := PublicKey(memo[:PublicKeySize])
	key, err := public.Parse()
	if err != nil {
		return PublicKey{}, fmt.Errorf("%w: %w", ErrBadDeposit, err)
	}
	proof, err := Signature(memo[PublicKeySize:]).Parse()
	if err != nil || !proof.verify(key, depositMessage(public, chainID, payer), possessionSuite) {
		return PublicKey{}, fmt.Errorf("%w: its proof is not for this key, chain and payer", ErrBadDeposit)
	}
	return public, nil
}

func depositMessage(key PublicKey, chainID, payer [32]byte) []byte {
	return slices.Concat([]byte(depositDomain), chainID[:], payer[:], key[:])
}
