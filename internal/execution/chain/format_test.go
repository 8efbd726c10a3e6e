package chain_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestAStoreThatIsOpenedForAnExportKeepsItsFormat(t *testing.T) {
	for format, want := range map[string]error{"engine/9": disk.ErrFormat, "engine/10": nil, "engine/11": nil, chain.Format: nil} {
		written := disk.Config{Dir: "engine", FS: vfs.NewMem(), Format: format}
		db, err := disk.Open(written)
		if err != nil || db.Close() != nil {
			t.Fatal(err)
		}
		store := chain.StoreConfig(written.Dir)
		store.FS = written.FS
		if db, err = compat.OpenUnmigrated(store); err == nil {
			err = db.Close()
		}
		if refusal := disk.CheckFormat(written); !errors.Is(err, want) || refusal != nil {
			t.Errorf("%s opens with %v, and its release then says %v", format, err, refusal)
		}
	}
}
