package rest

import (
	"encoding/json"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func FuzzADecodedTransferIsWellFormedAndSurvivesEncoding(f *testing.F) {
	good, _ := json.Marshal(ledger.Transfer{Amount: 5, Fee: 1, Memo: []byte{1}})
	if _, problem := DecodeTransfer(good); problem != nil {
		f.Fatal(problem)
	}
	f.Add(good)
	f.Add([]byte(`{"payer":null,"amount":"18446744073709551616"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		transfer, problem := DecodeTransfer(body)
		if problem != nil {
			if problem.Retryable || problem.Status != 400 && problem.Status != 422 {
				t.Errorf("%+v", problem)
			}
			return
		}
		encoded, _ := json.Marshal(transfer)
		again, problem := DecodeTransfer(encoded)
		if transfer.Check() != nil || problem != nil || again.ID(wire.Hash{}) != transfer.ID(wire.Hash{}) || again.Signature != transfer.Signature {
			t.Errorf("%s became %s: %v", body, encoded, problem)
		}
	})
}
