package consensus

import (
	"bytes"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func (w *world) vote(statement beacon.Statement, signers beacon.Bitmap) *beacon.Vote {
	return &beacon.Vote{Statement: statement, Signers: signers, Signature: kernel.SignAll(signers, statement.Root(w.checker.BeaconID))}
}

func depositMemo(key bls.PublicKey, payer [32]byte) []byte { return slices.Concat(key[:], payer[:]) }

func parseDepositMemo(memo []byte, _, payer [32]byte) (bls.PublicKey, error) {
	key, proved := bytes.CutSuffix(memo, payer[:])
	if !proved || len(key) != bls.PublicKeySize {
		return bls.PublicKey{}, bls.ErrBadDeposit
	}
	return bls.PublicKey(key), nil
}
