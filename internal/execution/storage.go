package execution

import (
	"context"
	"math"

	"github.com/larchmont-pay/larchmont/internal/execution/history"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// snapshotBeyond is the gap that the node would rather jump than replay. A snapshot replaces all the
// history held, so an archive that has any replays, for as long as its peers can supply the blocks.
func (n *node) snapshotBeyond() uint64 {
	if n.Settings.Engine.SnapshotBeyond == 0 && n.Settings.IsArchive() && n.chain.Status().Tip.Height > 0 {
		return math.MaxUint32
	}
	return n.Settings.Engine.SnapshotBeyond
}

// tendHistory says what disk the node will need. On an archive it then rebuilds what is missing, until ctx ends.
func (n *node) tendHistory(ctx context.Context) {
	storage := history.Forecast(n.chain.Footprint())
	n.Logger.Info("disk: " + storage.String())
	usage, err := n.FS.GetDiskUsage(n.Home.DataDir(home.EnginePart))
	if err == nil && usage.AvailBytes+storage.StateBytes+storage.HistoryBytes < storage.NeededBytes {
		n.Logger.Warn("the disk is smaller than that; add space, or lower history or history_gb in node.toml",
			"free_gb", usage.AvailBytes/1e9)
	}
	if n.Settings.IsArchive() {
		n.history.Rebuild(ctx)
	}
}
