package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/receipt"
)

// neighbours finds addresses whose keys share a bucket, so many that it splits.
func neighbours(count int) (found []ledger.Address) {
	for i := uint64(0); len(found) < count; i++ {
		var address ledger.Address
		binary.BigEndian.PutUint64(address[1:], i)
		if key := keyOf(address); subtreeOf(key, bucketDepth).Prefix == (Key{}) {
			found = append(found, address)
		}
	}
	return found
}

func TestEveryBalanceAndAbsenceIsProvedWhereverTheDiskIs(t *testing.T) {
	store, crowd := hashingStore(t, vfs.NewMem(), bankOnly()), neighbours(2*leafAccountsMax)
	inCrowd := func(i int) ledger.Address { return crowd[i] }
	views, models := []*View{store.Committed()}, []model{{bank: bankBalance}}
	for _, changes := range []model{span(scattered, 0, 20, 5), span(inCrowd, 0, 100, 7), span(inCrowd, 10, 90, 0)} {
		view, m := extend(t, views[len(views)-1], models[len(models)-1], changes)
		views, models = append(views, view), append(models, m)
	}
	for _, committed := range views {
		commit(t, committed, false)
		must(t, store.slots[store.slot].Flush())
		for i, view := range views {
			for _, address := range append([]ledger.Address{bank, scattered(1), scattered(99)}, crowd...) {
				siblings, leaf, err := view.Prove(address)
				must(t, err)
				if got, err := receipt.BalanceUnder(view.Root(), address, siblings, leaf); err != nil || got != models[i][address] {
					t.Fatalf("in state %d, %s is proved to hold %s (%v), want %s", i, address, got, err, models[i][address])
				}
			}
		}
	}
}

func TestNoProofGivesAFalseBalance(t *testing.T) {
	genesis := bankOnly()
	genesis.Filler = network.Filler{Count: 100, Balance: 3}
	view, unused := hashingStore(t, vfs.NewMem(), genesis).Committed(), scattered(1)
	refused := func(lie string, address ledger.Address, siblings, leaf []byte) {
		if got, err := receipt.BalanceUnder(view.Root(), address, siblings, leaf); err == nil {
			t.Errorf("%s proves %s", lie, got)
		}
	}
	siblings, leaf, err := view.Prove(bank)
	must(t, err)
	for i := range len(siblings) + len(leaf) {
		both := slices.Concat(siblings, leaf)
		both[i] ^= 1
		refused("a flipped bit", bank, both[:len(siblings)], both[len(siblings):])
	}
	for end := 0; end <= len(siblings); end += summaryBytes {
		refused("a path that ends in nothing", bank, siblings[:end], nil)
	}
	refused("another's leaf", genesis.Filler.Address(1), siblings, leaf)
	refused("an endless path", bank, bytes.Repeat(siblings, 20), leaf)

	toNothing, _, err := view.Prove(unused)
	must(t, err)
	refused("another's absence", bank, toNothing, nil)
	invented := rows{}.append(keyOf(unused), 1000)
	refused("a count that wraps around", unused, Summary{Accounts: math.MaxUint64}.appendTo(toNothing), invented)
}
