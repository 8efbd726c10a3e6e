package rest

import (
	"bytes"
	"encoding/json"
	"reflect"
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
	f.Add(bytes.Replace(good, []byte(`"fee":"1"`), []byte(` "\u0066ee" : "\u0031" `), 1))
	f.Add(bytes.Replace(good, []byte(`"01"`), []byte(`null`), 1))
	if _, problem := DecodeTransfer(bytes.Replace(good, []byte(`"fee"`), []byte(`"fee":"9","fee"`), 1)); problem == nil {
		f.Error("a transfer with two fees passed")
	}
	f.Add([]byte(`{"payer":null,"amount":"18446744073709551616"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		transfer, problem := DecodeTransfer(body)
		if problem != nil {
			if problem.Retryable || problem.Status != 400 && problem.Status != 422 {
				t.Errorf("%+v", problem)
			}
			return
		}
		var standard ledger.Transfer
		if err := json.Unmarshal(body, &standard); err != nil || !reflect.DeepEqual(standard, transfer) {
			t.Errorf("%s was read as %+v, and by package json as %+v: %v", body, transfer, standard, err)
		}
		encoded, _ := json.Marshal(transfer)
		again, problem := DecodeTransfer(encoded)
		if transfer.Check() != nil || problem != nil || again.ID(wire.Hash{}) != transfer.ID(wire.Hash{}) || again.Signature != transfer.Signature {
			t.Errorf("%s became %s: %v", body, encoded, problem)
		}
	})
}
