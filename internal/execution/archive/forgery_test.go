package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestAStoredBodyThatDecodesButIsNotItsHeadersCountsAsDamaged(t *testing.T) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	block := new(ledger.Block)
	block.CommitBody(nil)
	block.Body.Withdrawals = []ledger.Withdrawal{{Amount: 1}}
	record := &Record{Hash: block.Header.Hash(), Header: block.Header}
	batch := New(db).NewBatch()
	batch.PutBlock(record, block)
	batch.Commit()
	if restarted := New(db); restarted.Block(record) != nil || !restarted.IsDamaged(record.Hash) {
		t.Error("it was served")
	}
}
