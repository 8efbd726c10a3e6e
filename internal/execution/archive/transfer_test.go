package archive

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestEachTransferIsReadFromItsPartsWhereverThoseAreCut(t *testing.T) {
	g := newGuarded(t, 1)
	// The offsets alone take two parts, and the memos move the cuts through every field.
	block := g.child(g.chain, 1, make([]signed, partBytes/offsetBytes+100)).Block
	for i := range block.Body.Transfers {
		block.Body.Transfers[i] = ledger.Transfer{Amount: ledger.Amount(i + 1), Memo: bytes.Repeat([]byte{byte(i)}, i%7+1)}
	}
	record := &Record{Hash: block.Header.Hash(), Header: block.Header}
	batch := g.NewBatch()
	batch.putBody(record.Ref(), wire.MustMarshal(&block.Body))
	batch.Commit()
	for i, want := range block.Body.Transfers {
		if got, found := g.Transfer(record, uint32(i)); !found || !reflect.DeepEqual(got, want) {
			t.Fatalf("transfer %d is %+v (found: %v), want %+v", i, got, found, want)
		}
	}
	if _, found := g.Transfer(record, block.Header.TransferCount); found {
		t.Error("a transfer was found after the last")
	}
	batch = g.NewBatch()
	batch.deleteBody(record.Ref())
	batch.Commit()
	if _, found := g.Transfer(record, 0); found {
		t.Error("a transfer was found in a body that has gone")
	}
}
