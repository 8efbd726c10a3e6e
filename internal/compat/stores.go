package compat

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// EngineMigrations bring an engine's store to the present format. None changes a block or an account, which
// [OpenUnmigrated] relies on.
func EngineMigrations() []disk.Migration {
	return []disk.Migration{{
		// No row changes. The waiting transfers leave this store's folder, so a release that looks for them there must refuse it.
		From: "engine/10", To: "engine/11",
		Step: func(pebble.Reader, *pebble.Batch, []byte) ([]byte, error) { return nil, nil },
	}, {
		// Every block so far stays in the [RowIndex].
		From: "engine/11", To: "engine/12",
		Step: func(_ pebble.Reader, batch *pebble.Batch, _ []byte) ([]byte, error) {
			return nil, batch.Set([]byte{tableExtent}, wire.MustMarshal(&Extent{Last: math.MaxUint64, UntilMs: math.MaxUint64}), nil)
		},
	}}
}

// OpenUnmigrated opens an engine's store for a command that only reads it, so that the release that wrote it can still run it.
func OpenUnmigrated(store disk.Config) (*disk.DB, error) {
	store.Migrations = nil
	if errors.Is(disk.CheckFormat(store), disk.ErrFormat) {
		for _, migration := range EngineMigrations() {
			earlier := store
			if earlier.Format = migration.From; disk.CheckFormat(earlier) == nil {
				return disk.Open(earlier)
			}
		}
	}
	return disk.Open(store)
}
