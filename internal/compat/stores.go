package compat

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// firstEngineFormat is that of the first release. Its rows are those of the second's, which [OpenUnmigrated] relies on.
const firstEngineFormat = "engine/10"

// RowsEngineFormat is that of the second release, whose indexes are a [RowIndex].
const RowsEngineFormat = "engine/11"

// EngineMigrations bring an engine's store to [RowsEngineFormat]. [RowIndex.Closed] takes it on from there.
func EngineMigrations() []disk.Migration {
	return []disk.Migration{{
		// No row changes. The waiting transfers leave this store's folder, so a release that looks for them there must refuse it.
		From: firstEngineFormat, To: RowsEngineFormat,
		Step: func(pebble.Reader, *pebble.Batch, []byte) ([]byte, error) { return nil, nil },
	}}
}

// OpenUnmigrated opens an engine's store for a command that only reads it, so that the release that wrote it can still run it.
func OpenUnmigrated(store disk.Config) (*disk.DB, error) {
	store.Migrations = nil
	if errors.Is(disk.CheckFormat(store), disk.ErrFormat) {
		first := store
		if first.Format = firstEngineFormat; disk.CheckFormat(first) == nil {
			store = first
		}
	}
	return disk.Open(store)
}
