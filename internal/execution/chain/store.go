package chain

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// StoreConfig is how an engine opens its store. The benchmarks use it too, so that they
// measure what a node runs. The caller adds the file system and the logger.
func StoreConfig(dir string) disk.Config {
	return disk.Config{Dir: dir, Format: Format, MemtableBytes: 16 << 20, Replaceable: archive.BodiesTable}
}

// Audit recomputes the newest state here from all of its accounts. The chain moves on meanwhile.
func (c *Chain) Audit(ctx context.Context) (state.Audit, error) {
	return c.state.Committed().Audit(ctx)
}
