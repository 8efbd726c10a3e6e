package balances

import (
	"cmp"
	"context"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// LapsingHolds are the open holds whose deadlines will pass before a new chain takes bundles. Their takers can then capture
// nothing, and the money returns to their owners.
type LapsingHolds struct {
	// Holds are in the order of their deadlines, which are all before BeforeMs.
	Holds    []LapsingHold `json:"holds"`
	BeforeMs uint64        `json:"before_ms"`
	// FromHeight is the oldest block that was searched. The state has only a hash of a hold's terms, so any that
	// an older block or an earlier chain opened is missing.
	FromHeight uint64 `json:"from_height"`
}

// LapsingHold is a hold, and the reference of the transfer that opened it.
type LapsingHold struct {
	ledger.Hold
	Reference ledger.Reference `json:"reference"`
}

// find goes back from a block for as far as the node has blocks that may hold bundles.
func (l *LapsingHolds) find(ctx context.Context, history *archive.Archive, from *archive.Record, accounts *state.View) error {
	l.Holds, l.FromHeight = []LapsingHold{}, from.Header.Height+1
	for record := from; record != nil && record.Header.Version.HasBundles() && ctx.Err() == nil; record = history.Record(record.Header.Parent) {
		if header := &record.Header; header.Weight() > header.TransferCount { // It has bundles.
			block := history.Block(record)
			if block == nil {
				break
			} else if err := l.add(block, accounts.Draft()); err != nil {
				return err
			}
		}
		l.FromHeight = record.Header.Height
	}
	slices.SortStableFunc(l.Holds, func(a, b LapsingHold) int { return cmp.Compare(a.DeadlineMs, b.DeadlineMs) })
	return ctx.Err()
}

func (l *LapsingHolds) add(block *ledger.Block, accounts *state.Draft) error {
	for i := range block.Body.Transfers {
		transfer := &block.Body.Transfers[i]
		for _, hold := range transfer.Opens() {
			if hold.DeadlineMs >= l.BeforeMs {
				continue
			} else if held, err := accounts.Held(hold.Row()); err != nil {
				return err
			} else if held > 0 {
				l.Holds = append(l.Holds, LapsingHold{hold, transfer.Reference})
			}
		}
	}
	return accounts.Prove()
}
