package execution

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/execution/history"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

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
