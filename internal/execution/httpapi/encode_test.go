package httpapi

import (
	"encoding/json"
	"net/http"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// anyValue fills every field, so that one which is added to a shape and not to encode.go is noticed.
func anyValue(t *rapid.T, v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !rapid.Bool().Draw(t, "present") {
			return
		}
		// A bundle is left to package json.
		if v.Set(reflect.New(v.Type().Elem())); v.Type() != reflect.TypeFor[*ledger.Bundle]() {
			anyValue(t, v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			anyValue(t, v.Field(i))
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			length := rapid.IntRange(0, 3).Draw(t, "length")
			v.Set(reflect.MakeSlice(v.Type(), length, length))
		}
		for i := range v.Len() {
			anyValue(t, v.Index(i))
		}
	case reflect.String:
		v.SetString(rapid.SampledFrom([]string{"", "a_word"}).Draw(t, "word"))
	case reflect.Bool:
		v.SetBool(rapid.Bool().Draw(t, "flag"))
	default:
		v.SetUint(rapid.Uint64().Draw(t, "number"))
	}
}

func TestAStatusIsEncodedAsPackageJSONWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := new(inquiry)
		anyValue(t, reflect.ValueOf(&q.status).Elem())
		for _, result := range []rest.BatchResult{{Status: &q.status}, {Problem: rest.NewProblem(rest.CodeBusy, `"<\>`)}} {
			want, err := json.Marshal(result)
			if got := roomFor(q).result("{", result); err != nil || string(got) != string(want) {
				t.Fatalf("got %s, want %s (%v)", got, want, err)
			}
		}
	})
}

func TestABlocksTransferIsEncodedAsPackageJSONWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var transfer rest.BlockTransfer
		anyValue(t, reflect.ValueOf(&transfer).Elem())
		for i := range transfer.Steps {
			transfer.Steps[i] = ledger.Step{Kind: ledger.StepPay, Amount: 1}
		}
		want, err := json.Marshal(&transfer)
		if got := (text{}).blockTransfer("", &transfer); err != nil || string(got) != string(want) {
			t.Fatalf("got %s, want %s (%v)", got, want, err)
		}
	})
}

func TestTheNewestBlocksGiveTheAnswersThatTheStoreWould(t *testing.T) {
	n := stakedNode(t, nil)
	var sent []ledger.Transfer
	var blocks []*ledger.Block
	for _, count := range []int{1, 7} {
		for i := range count {
			transfer, _ := n.sign(func(t *ledger.Transfer) { t.Amount += ledger.Amount(i%2) * opening; t.Memo = make([]byte, i) })
			n.post(transfer, "")
			sent = append(sent, transfer)
		}
		blocks = append(blocks, n.propose())
	}
	answered := make(chan reply)
	go func() { answered <- n.post(sent[0], "?wait=5m&receipt=true") }()
	n.eventually("the call waits", func() bool { return n.watches.len() == 1 })
	n.finalize(blocks[1])
	n.wantProved(decode[rest.TransferStatus](<-answered, http.StatusOK).Receipt, sent[0], rest.Applied)

	for _, transfer := range sent {
		q := &inquiry{id: transfer.ID(n.Chain.ChainID()), wantsFields: true, wish: receiptWish{wanted: true}}
		stored, _, err := n.statusOf(q.id, 0, true)
		n.check(err)
		stored.Receipt, err = n.Chain.Prove(q.id, nil)
		n.check(err)
		if !n.recall(q) || string(text{}.status("", &q.status)) != string(text{}.status("", &stored)) {
			t.Errorf("from memory %+v, and from the store %+v", q.status, stored)
		}
	}
}
