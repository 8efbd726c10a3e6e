package archive

import (
	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/internal/execution/archive/runs"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// Touch is a canonical block that names an account.
type Touch = compat.Touch

// pagesPerRead of a run cost about as much as one read of the store.
const pagesPerRead = 4

// Touches visits the blocks from height first to last that name an account, until visit returns false. It returns what
// that has cost, in reads of the store. The only error is [runs.ErrRebuilding].
func (a *Archive) Touches(address ledger.Address, first, last uint64, visit func(Touch) bool) (reads int, err error) {
	wanted, old, more := runs.Stretch{First: first, Last: last}, a.rows.Load(), true
	inRuns := func(within runs.Stretch) {
		if more && err == nil {
			var pages int
			pages, err = a.view().Search(runs.Accounts, (*[32]byte)(&address), within, func(e runs.Entry) bool {
				more = visit(Touch{Height: e.Height, Changed: e.HasValue, Before: ledger.Amount(e.Value)})
				return more
			})
			reads += pages / pagesPerRead
		}
	}
	if !old.Exists() || first > old.Last {
		inRuns(wanted)
		return reads, err
	}
	if inRuns(wanted.Below(old.First)); more && err == nil {
		rowReads, failure := old.Touches(a.in, &address, first, last, func(touch Touch) bool {
			more = visit(touch)
			return more
		})
		a.must(failure)
		reads += rowReads
	}
	inRuns(wanted.From(old.Last + 1))
	return reads, err
}
