package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// issuedLeadMax is how fast the clock that dated a request is taken to be, at worst. It covers a wrong time zone.
const issuedLeadMax = 24 * time.Hour

// formerSeries returns where an earlier version saved a transfer that this run must stand by, if there is one. Those versions
// filed a request with no reference under its transfer's terms, which differ with a sponsor, and which other requests may share.
func (dir payments) formerSeries(in intent) string {
	if in.request == nil {
		return ""
	} else if in.formerSeries != "" || len(dir.mayPayRequest(in.series(), in)) > 0 {
		return in.formerSeries
	}
	step := ledger.Step{Kind: ledger.StepPay, From: in.payer, To: in.request.Payee, Amount: in.request.Amount}
	for _, order := range []client.Order{in.Order, *in.request, {Memo: in.Memo, Steps: []ledger.Step{step}}} {
		series := intent{Order: order, chainID: in.chainID, payer: in.payer}.series()
		if slices.ContainsFunc(dir.mayPayRequest(series, in), func(path string) bool { return !in.again || dir.lacksOutcome(path, in) }) {
			return series
		}
	}
	return ""
}

// mayPayRequest returns the files of a series, but for those whose transfers were rejected or do not fit the request's times.
func (dir payments) mayPayRequest(series string, in intent) (paths []string) {
	folder := filepath.Join(string(dir), series)
	if _, err := os.ReadDir(folder); err != nil && exists(folder) {
		return []string{folder} // A run that meets an unreadable series refuses.
	}
	names, _ := fs.Glob(os.DirFS(folder), "[0-9]*.json") // The pattern is well formed.
	for _, name := range names {
		transfer, err := readTransfer(filepath.Join(folder, name))
		id, expiry := transfer.ID(in.chainID), time.UnixMilli(int64(transfer.ExpiresAtMs))
		unfit := expiry.Before(in.request.Issued.Add(-issuedLeadMax)) || !in.Expires.IsZero() && expiry.After(in.Expires)
		if err != nil || !transfer.Verify(id) || !unfit && !dir.wasShown(id, shownRejected) {
			paths = append(paths, filepath.Join(folder, name))
		}
	}
	return paths
}

// mayBeAnotherRequest reports whether the transfers of the series could have been signed for another request than this.
func (in intent) mayBeAnotherRequest() bool {
	return in.formerSeries != "" && (in.request.Label != "" || !in.request.Issued.IsZero() || !in.Expires.IsZero())
}
