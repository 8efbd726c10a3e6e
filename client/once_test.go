package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAPrunedNodesEmptyListDoesNotCutAnArchiveShort(t *testing.T) {
	simulate(t, func(ctx context.Context, t *testing.T, v vectors) {
		paid := paidAt(time.Now(), 500)
		pruned := saying(rest.Feed{HistoryMissing: &rest.HistoryGap{BelowHeight: 100}})
		archive := late(2*hedgeDelay, receipted(0, paid))
		names := []ledger.Name{{Payer: *paid.Payer, Payee: shop, Reference: invoice}}
		if found, err := v.connect(t, trusting, pruned, archive).PaymentsUnder(ctx, names, func(wire.Hash) bool { return false }); len(found) != 1 {
			t.Errorf("beside an archive: %v, %v", found, err)
		}
		endless := late(time.Second, saying(rest.Feed{HasMore: true, NextCursor: "1-0"}))
		if found, err := v.connect(t, trusting, pruned, endless, fake{}).PaymentsUnder(ctx, names, func(wire.Hash) bool { return false }); len(found) > 0 || errors.Join(err, ctx.Err()) != nil {
			t.Errorf("beside nodes that never end: %v, %v", found, err)
		}
	})
}
