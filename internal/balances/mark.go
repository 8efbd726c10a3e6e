package balances

import (
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// markHome lets the node tell payers their outcomes after the validators have gone. The export is whole even if the home
// cannot be written, as on a disk that is mounted to be read.
func (e *exporter) markHome(height uint64) {
	if err := home.WriteFile(e.Home.ExportedFile(), query.WatermarkText(height, e.network.ChainID()), 0o600); err != nil && e.Logger != nil {
		e.Logger.Warn("this home could not be marked as exported, so its node will not answer payers without validators", "error", err)
	}
}
