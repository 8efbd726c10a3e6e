package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAnAccountsBlocksComeInOrderFromBothIndexes(t *testing.T) {
	db, err := disk.Open(disk.Config{Dir: "store", FS: vfs.NewMem()})
	mustDo(t, err)
	defer db.Close()
	const first, accounts = 4000, 40 // The heights cross a long segment's end.
	a, random := New(db), rand.New(rand.NewPCG(1, 2))
	var chain []Indexed
	for step := range 1500 {
		batch := a.NewBatch()
		for len(chain) > 0 && random.IntN(4) == 0 {
			batch.RemoveCanonical(chain[len(chain)-1].Block, nil)
			chain = chain[:len(chain)-1]
		}
		// Only the header says how large a block is. Some stretches have none that is dense.
		header := ledger.Header{Height: first + uint64(len(chain)), Version: []ledger.Version{ledger.NewestVersion, ledger.Version2}[random.IntN(4)/3]}
		header.TransferCount = uint32(denseTransfersMin - random.IntN(2) - len(chain)/100%2)
		paid := ledger.Transfer{Payer: ledger.Address{byte(random.IntN(accounts))}, Payee: ledger.Address{byte(random.IntN(3))}}
		block := Indexed{
			Block:  &ledger.Block{Header: header, Body: ledger.Body{Transfers: []ledger.Transfer{paid}, Outcomes: make([]ledger.Outcome, 1)}},
			Before: map[ledger.Address]ledger.Amount{paid.Payer: ledger.Amount(step)}, IDs: []wire.Hash{{1}},
		}
		batch.Index(block)
		batch.Commit()
		if chain = append(chain, block); step%50 == 0 {
			a = New(db)
		}

		address, from := ledger.Address{byte(random.IntN(accounts))}, random.IntN(len(chain))
		to, countMax := from+random.IntN(len(chain)-from), 1+random.IntN(300)
		var got, want []Touch
		for _, block := range chain[from : to+1] {
			if before, changed := block.Before[address]; slices.Contains(block.Block.Accounts(), address) && len(want) < countMax {
				want = append(want, Touch{Height: block.Block.Header.Height, Changed: changed, Before: before})
			}
		}
		frozen := a.Freeze()
		frozen.Touches(address, first+uint64(from), first+uint64(to), func(touch Touch) bool {
			got = append(got, touch)
			return len(got) < countMax
		})
		if frozen.Release(); !slices.Equal(got, want) {
			t.Fatalf("step %d: from %d to %d, got %v, want %v", step, from, to, got, want)
		}
	}
	dense, keep := countRows(a, tableDense), chain[len(chain)/2].Block.Header
	batch := a.NewBatch()
	batch.Prune(keep.Height, &keep)
	if batch.Commit(); dense == 0 || countRows(a, tableDense) > dense*3/4 {
		t.Errorf("of %d dense rows, pruning half has left %d", dense, countRows(a, tableDense))
	}
}
