package consensus

import (
	"bytes"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// hashScheme stands in for BLS. Anyone could forge it; nobody in the simulation tries.
type hashScheme struct{}

func sign(signer []byte, root wire.Hash) (signature bls.Signature) {
	sum := wire.Sum("", root[:], signer)
	copy(signature[:], sum[:])
	return signature
}

func (hashScheme) SignedBy(key bls.PublicKey, root wire.Hash, signature bls.Signature) bool {
	return signature == sign(key[:], root)
}

func (hashScheme) SignedByAll(_ *beacon.Committee, signers beacon.Bitmap, root wire.Hash, signature bls.Signature) bool {
	return signature == sign(signers, root)
}

func (w *world) vote(statement beacon.Statement, signers beacon.Bitmap) *beacon.Vote {
	return &beacon.Vote{Statement: statement, Signers: signers, Signature: sign(signers, statement.Root(w.checker.BeaconID))}
}

func depositMemo(key bls.PublicKey, payer [32]byte) []byte { return slices.Concat(key[:], payer[:]) }

func parseDepositMemo(memo []byte, _, payer [32]byte) (bls.PublicKey, error) {
	key, proved := bytes.CutSuffix(memo, payer[:])
	if !proved || len(key) != bls.PublicKeySize {
		return bls.PublicKey{}, bls.ErrBadDeposit
	}
	return bls.PublicKey(key), nil
}
