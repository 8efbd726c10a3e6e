package execution

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/history"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// tendHistory says what disk the node will need. Until ctx ends, an archive then rebuilds what is missing, and any
// other node warns when the load would cut its history short.
func (n *node) tendHistory(ctx context.Context) {
	storage := history.Forecast(n.chain.Footprint())
	if n.chain.Wanted().Accounts {
		storage.NeededBytes += n.network.Genesis.State.Accounts * state.RowBytes
	}
	n.Logger.Info("disk: " + storage.String())
	usage, err := n.FS.GetDiskUsage(n.Home.DataDir(home.EnginePart))
	if err == nil && usage.AvailBytes+storage.StateBytes+storage.HistoryBytes < storage.NeededBytes {
		n.Logger.Warn("the disk is smaller than that; add space, or after the handoff lower history or history_gb in node.toml",
			"free_gb", usage.AvailBytes/1e9)
	}
	if n.Settings.IsArchive() {
		n.history.Rebuild(ctx)
		return
	}
	warnBelowMs := storage.WindowMs
	for range await.Ticks(ctx, time.Minute) {
		if now := history.Forecast(n.chain.Footprint()); now.FallsShort() && now.KeepsMs < warnBelowMs {
			n.Logger.Warn("history will be shorter than the settings ask; to keep more, raise history_gb in node.toml", "disk", now.String())
			warnBelowMs = now.KeepsMs / 2
		}
	}
}

// openGenesisFile returns nil unless the home has the state that the genesis names. Peers can supply it too.
func (n *node) openGenesisFile() *state.File {
	if !n.network.Genesis.NamesState() {
		return nil
	}
	file, err := state.OpenFile(n.FS, n.Home.StateFile(), n.network.Genesis.State)
	if err == nil {
		n.closers = append(n.closers, file.Close)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("going on without the state file; replace or delete it", "error", err)
	}
	return file
}
