package apply_test

import (
	"math/rand/v2"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// BenchmarkOnALargeState times what reads the state, on 2 GB of it. Every account is drawn anew.
func BenchmarkOnALargeState(b *testing.B) {
	db, err := disk.Open(disk.Config{Dir: b.TempDir()})
	must(b, err)
	defer db.Close()
	store, err := state.Open(db)
	must(b, err)
	filler := network.Filler{Count: 50_000_000, Balance: 1000}
	built, err := store.BuildGenesis(b.Context(), &network.Genesis{Filler: filler})
	must(b, err)
	view, err := built.Finish(db.NewBatch())
	must(b, err)
	anyone := func() ledger.Address { return filler.Address(rand.Uint64N(filler.Count)) }

	b.Run("proof", func(b *testing.B) {
		for b.Loop() {
			_, _, err := view.Prove(anyone())
			must(b, err)
		}
	})
	b.Run("balance", func(b *testing.B) {
		for b.Loop() {
			_, err := view.Balance(anyone())
			must(b, err)
		}
	})
	for name, draw := range map[string]func() ledger.Transfer{
		"transfers": func() ledger.Transfer { return pay(anyone(), anyone(), 5, 1) },
		"bundles": func() ledger.Transfer {
			from := anyone()
			return bundle(from, payStep(from, anyone(), 5), ledger.Step{Kind: ledger.StepHold, From: from, To: anyone(), Amount: 5, DeadlineMs: 9000})
		},
	} {
		b.Run(name, func(b *testing.B) {
			transfers := make([]ledger.Transfer, 2000)
			for b.Loop() {
				for i := range transfers {
					transfers[i] = draw()
				}
				executor := apply.New(store.Committed(), staked)
				must(b, executor.Prefetch(transfers))
				for i := range transfers {
					if outcome, err := executor.Transfer(&transfers[i]); err != nil || outcome != ledger.Applied {
						b.Fatalf("got %s, %v", outcome, err)
					}
				}
				next, err := executor.Seal()
				must(b, err)
				must(b, store.Commit(db.NewBatch(), next, false))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(transfers)), "µs/each")
		})
	}
}
