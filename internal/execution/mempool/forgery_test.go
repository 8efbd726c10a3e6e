package mempool

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestOfAPeersBatchOnlyTheForgeryIsRefused(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	batch := []ledger.Transfer{b.signed(1, nil), b.signed(2, nil), b.signed(3, nil)}
	batch[1].Signature[0]++
	errs := b.AddRemote(batch)
	if errs[0] != nil || errs[2] != nil || !errors.Is(errs[1], ledger.ErrBadSignature) || b.Has(b.id(batch[1])) {
		t.Errorf("got %v, and %d wait", errs, b.Len())
	}
}

func TestOfAClientsBatchOnlyTheForgeryIsRefused(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	genuine, forged := b.signed(1, nil), b.signed(2, nil)
	forged.Signature[0]++
	checked, errs := b.CheckAll([]*ledger.Transfer{&genuine, &forged})
	if checked[0] == nil || errs[0] != nil || checked[1] != nil || !errors.Is(errs[1], ledger.ErrBadSignature) {
		t.Errorf("got %v", errs)
	}
}
